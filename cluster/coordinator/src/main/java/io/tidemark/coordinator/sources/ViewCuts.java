package io.tidemark.coordinator.sources;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.source.RejectedOffsets;
import io.tidemark.plan.source.RejectedOffsets.Cut;
import io.tidemark.plan.source.RejectedOffsets.Tally;
import io.tidemark.protocol.BackfillProgress;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.EpochResult;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@linkplain Cut cuts} of the views that start after their source's origins. A replay
 * measures its own, the source stores it, and a later replay from there must come to the same.
 */
public final class ViewCuts {
  private ViewCuts() {}

  /** Returns whether a replay from these offsets can be checked for all of its events. */
  public static boolean canCheck(@Nullable SourceProgress read, long[] starts) {
    if (read == null) {
      return true;
    }
    RejectedOffsets list = requireNonNull(read.rejected());
    return Arrays.equals(list.knownFrom(starts, read.origins()), starts)
        || list.cutAt(Cut.keyOf(starts)).map(Cut::unmet).isPresent();
  }

  /** Returns a replay's cut after an epoch, or null if it has none. */
  public static @Nullable Cut measured(
      CommittedEpoch previous,
      RelationId source,
      long[] origins,
      EpochPlan.Replay replay,
      Stream<EpochResult.Reading> readings) {
    BackfillProgress progress = previous.builds().get(replay.view());
    Cut cut = progress == null ? null : progress.cuts().get(source);
    if (progress == null || !progress.offsets().containsKey(source)) {
      SourceProgress before = previous.sources().get(source);
      RejectedOffsets list = before == null ? RejectedOffsets.NONE : before.rejected();
      if (list != null && !RejectedOffsets.isWhole(replay.starts(), origins)) {
        cut = new Cut(Cut.keyOf(replay.starts()), list.tally());
      }
    }
    return cut == null || cut.unmet() == null
        ? null
        : new Cut(
            cut.start(), readings.map(EpochResult.Reading::unmet).reduce(cut.unmet(), Tally::plus));
  }

  /** Returns the rejections that earlier views from the same start have met, less a replay's. */
  static Tally owed(RejectedOffsets list, @Nullable Cut own) {
    Tally earlier = own == null ? null : list.cutAt(own.start()).map(Cut::unmet).orElse(null);
    return own == null || own.unmet() == null || earlier == null
        ? Tally.ZERO
        : own.unmet().plus(earlier.negated());
  }

  /** Returns a list with the cut of a view that is level, and that may count what it has read. */
  public static RejectedOffsets noting(RejectedOffsets list, Cut cut) {
    List<Cut> cuts = new ArrayList<>(list.cuts());
    boolean differs = cuts.removeIf(other -> other.start() == cut.start() && !other.equals(cut));
    if (!cuts.contains(cut)) {
      cuts.add(differs ? new Cut(cut.start(), null) : cut);
    }
    return list.withCuts(cuts);
  }

  /** Returns a list without the cuts at which no view starts. */
  public static RejectedOffsets needed(RejectedOffsets list, Catalog catalog, RelationId source) {
    if (list.cuts().isEmpty()) {
      return list;
    }
    List<Long> starts = catalog.startsIn(source).stream().map(Cut::keyOf).toList();
    return list.withCuts(list.cuts().stream().filter(cut -> starts.contains(cut.start())).toList());
  }
}
