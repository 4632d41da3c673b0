package io.tidemark.coordinator.sources;

import io.tidemark.plan.source.RejectedOffsets;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.ViewError;
import io.tidemark.protocol.BackfillProgress;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.EpochResult;
import io.tidemark.protocol.ReplayAudit;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Carries the sources' lists of rejected offsets, and the replays' audits, into the next epoch. */
public final class RejectionLists {
  private RejectionLists() {}

  /** Returns whether a source's list has to be made from the stored rejected events. */
  public static boolean isMissing(@Nullable SourceProgress committed) {
    return committed != null && committed.rejected() == null;
  }

  /** Returns the list of a source that an earlier release has read up to these offsets. */
  public static RejectedOffsets fromStored(
      RelationId source, long[] offsets, List<EpochResult> results, List<RelationStatus> errors) {
    List<RejectedOffsets> parts =
        results.stream()
            .flatMap(result -> Stream.ofNullable(result.storedRejections().get(source)))
            .toList();
    long counted =
        RelationStatus.all(ViewError.class, errors)
            .filter(error -> error.view().equals(source))
            .mapToLong(ViewError::rows)
            .sum();
    long stored = parts.stream().mapToLong(RejectedOffsets::count).sum();
    if (counted > stored || parts.stream().anyMatch(part -> !part.isListed())) {
      return RejectedOffsets.unlisted(offsets, Math.max(counted, stored));
    }
    RejectedOffsets all = parts.stream().reduce(RejectedOffsets.NONE, RejectedOffsets::plus);
    // Release 0.1.0 counted none, and kept those of a dropped source under its name.
    return counted == stored ? all : all.doubtfulBefore(offsets);
  }

  /** Returns the rejections that a view which is level should have met, less those that it has. */
  public static RejectedOffsets.Tally owed(
      BackfillProgress progress, RelationId source, RejectedOffsets list) {
    ReplayAudit audit = progress.audits().get(source);
    if (audit == null) {
      return RejectedOffsets.Tally.ZERO;
    }
    return audit.owed().equals(RejectedOffsets.Tally.ZERO)
        ? ViewCuts.owed(list, progress.cuts().get(source))
        : audit.owed();
  }

  /** Returns a replay's audit after an epoch, or null if it has none. */
  public static @Nullable ReplayAudit audit(
      CommittedEpoch previous,
      RelationId source,
      EpochPlan.Replay replay,
      Stream<EpochResult.Reading> readings) {
    EpochPlan.Judging judging = replay.judging();
    long[] from = judging.auditedFrom();
    if (from == null) {
      return null;
    }
    ReplayAudit audit = previous.replayAudit(replay.view(), source);
    SourceProgress before = previous.sources().get(source);
    RejectedOffsets list = before == null ? null : before.rejected();
    RejectedOffsets.Tally owed =
        audit != null
            ? audit.owed()
            : before == null || list == null
                ? RejectedOffsets.Tally.ZERO
                : list.tallyFrom(
                    from, before.origins(), judging.rejected(), judging.judgedBefore());
    return new ReplayAudit(
        from, readings.map(EpochResult.Reading::owed).reduce(owed, RejectedOffsets.Tally::plus));
  }
}
