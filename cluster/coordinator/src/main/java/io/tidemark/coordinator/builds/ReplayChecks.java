package io.tidemark.coordinator.builds;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.OffsetSet;
import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.SourceReader;
import io.tidemark.coordinator.sources.Offsets;
import io.tidemark.coordinator.sources.ReadingChanges;
import io.tidemark.coordinator.sources.RejectionLists;
import io.tidemark.coordinator.sources.SourceState;
import io.tidemark.coordinator.sources.ViewCuts;
import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.FilePlace;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.source.RejectedOffsets;
import io.tidemark.plan.source.SourceGaps;
import io.tidemark.protocol.BackfillProgress;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.ReplayAudit;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What shows, as of one commit, that a replay counts just the events that its source has accepted.
 */
record ReplayChecks(Catalog catalog, CommittedEpoch epoch) {
  static final String TO_WAIVE_AUDIT =
      "to count the events as they read today, create the view WITH (history = 'available') or replace it WITH (history = 'discard')";

  /** Returns what a replay is told, and notes where its audit begins if it has none yet. */
  EpochPlan.Judging judging(
      RelationId view, RelationId source, long[] position, Map<RelationId, long[]> auditedFrom) {
    SourceProgress read = epoch.sources().get(source);
    RejectedOffsets rejected =
        read == null ? RejectedOffsets.NONE : requireNonNull(read.rejected());
    long[] from =
        auditedFrom.computeIfAbsent(
            source, _ -> read == null ? position : rejected.knownFrom(position, read.origins()));
    boolean mayDiffer =
        BackfillStarts.acceptsLoss(
            catalog.buildOf(view).orElseThrow(), (Relation.View) catalog.get(view));
    return new EpochPlan.Judging(
        rejected, read == null ? new long[0] : read.offsets(), mayDiffer ? null : from);
  }

  private static boolean mayHaveInherited(RejectedOffsets list) {
    return !list.isListed() || list.spans().stream().anyMatch(RejectedOffsets.Span::doubtful);
  }

  /**
   * Returns up to where a view needs every event of a log: all the way, or, if it accepts losses,
   * as far as the versions that are being replaced have read. Of files it needs all but its gaps.
   */
  long[] wholeBefore(RelationId view, RelationId stream, SourceProgress progress) {
    Build build = catalog.buildOf(view).orElseThrow();
    long[] ends =
        BackfillStarts.acceptsLoss(build, (Relation.View) catalog.get(view))
                && !FilePlace.isReadBy(catalog.get(stream))
            ? new long[0]
            : LongStream.of(progress.offsets()).map(_ -> SourceReader.UNLIMITED).toArray();
    for (RelationId old : build.discards() ? List.<RelationId>of() : build.replaces()) {
      for (RelationId source : Coverage.sourcesUnder(catalog, old)) {
        SourceProgress counted = epoch.sources().get(source);
        if (counted != null
            && counted.identity().equals(progress.identity())
            && Backfills.isReplayed(catalog, source)) {
          ends = Offsets.later(Offsets.extend(ends, counted.offsets()), counted.offsets());
        }
      }
    }
    return ends;
  }

  /** Returns why nothing could tell whether a view counts the events that its sources accepted. */
  Optional<String> whyUnchecked(Relation.View view, Map<RelationId, long[]> starts) {
    return starts.entrySet().stream()
        .filter(start -> Backfills.isReplayed(catalog, start.getKey()))
        .filter(start -> !ViewCuts.canCheck(epoch.sources().get(start.getKey()), start.getValue()))
        .findFirst()
        .map(start ->
            "source %s cannot tell which events it has rejected since \"%s\" began; %s"
                .formatted(catalog.get(start.getKey()).name(), view.name(), TO_WAIVE_AUDIT));
  }

  /** Returns why a view that has caught up does not count the events that its sources accepted. */
  Optional<String> misjudgement(
      RelationId view, Function<RelationId, SourceMonitor.@Nullable Listing> listings) {
    BackfillProgress progress = requireNonNull(epoch.builds().get(view));
    for (RelationId source : progress.audits().keySet()) {
      RejectedOffsets list = requireNonNull(requireNonNull(epoch.sources().get(source)).rejected());
      RejectedOffsets.Tally owed = RejectionLists.owed(progress, source, list);
      if (!owed.equals(RejectedOffsets.Tally.ZERO)
          && !owed.equals(passedOver(view, source, list, listings.apply(source)))) {
        return Optional.of(
            "\"%s\" %s events that source %s %s, since a schema, a column or the release has changed%s; %s"
                .formatted(
                    catalog.get(view).name(),
                    owed.count() > 0 ? "would count" : "would lack",
                    catalog.get(source).name(),
                    owed.count() > 0 ? "has rejected" : "has accepted",
                    owed.count() > 0 && mayHaveInherited(list)
                        ? ", unless it was a dropped source of that name that rejected them under release 0.1.0"
                        : "",
                    TO_WAIVE_AUDIT));
      }
    }
    return Optional.empty();
  }

  /** Returns the audited rejections that are known to lie in files which a replay does not open. */
  private RejectedOffsets.Tally passedOver(
      RelationId view,
      RelationId source,
      RejectedOffsets list,
      SourceMonitor.@Nullable Listing files) {
    if (files == null) {
      return RejectedOffsets.Tally.ZERO;
    }
    long[] from = requireNonNull(epoch.replayAudit(view, source)).from();
    List<SourceGaps.Gap> gaps = ((Relation.View) catalog.get(view)).gapsIn(source);
    return OffsetSet.of(Stream.concat(files.struck().stream(), gaps.stream()).toList())
        .gaps()
        .stream()
        .filter(gap -> ReplayAudit.covers(from, gap.partition(), gap.from()))
        .map(list::tallyWithin)
        .reduce(RejectedOffsets.Tally.ZERO, RejectedOffsets.Tally::plus);
  }

  /**
   * Returns why a view would wait for events that a source which stands has read and its log has
   * lost.
   */
  Optional<String> truncation(Relation.View view) {
    return view.backfills().stream()
        .filter(id -> Backfills.isReplayed(catalog, id))
        .filter(id -> SourceState.standstillAt(epoch, (Relation.Source) catalog.get(id)) != null)
        .filter(id -> {
          SourceProgress read = epoch.sources().get(id);
          return read != null && read.connector().isTruncated();
        })
        .findFirst()
        .map(id ->
            "the log of source %s seems to have been truncated after it was read; resume that source to find out"
                .formatted(catalog.get(id).name()));
  }

  /** Returns why a view reads values differently than its sources did. */
  Optional<String> misreading(Relation.View view, Function<RelationId, long[]> firstOffsets) {
    return view.backfills().stream()
        .filter(id -> Backfills.isReplayed(catalog, id))
        .flatMap(id -> {
          SourceProgress read = epoch.sources().get(id);
          return read == null || read.readingChange() == null
              ? Stream.<String>empty()
              : ReadingChanges.refusal(
                  catalog,
                  view,
                  (Relation.Source) catalog.get(id),
                  Offsets.extend(firstOffsets.apply(id), read.origins()),
                  read.readingChange(),
                  read.connector().notes())
                  .stream();
        })
        .findFirst();
  }
}
