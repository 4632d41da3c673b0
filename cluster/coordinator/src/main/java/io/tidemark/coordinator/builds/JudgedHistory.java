package io.tidemark.coordinator.builds;

import io.tidemark.coordinator.sources.History;
import io.tidemark.coordinator.sources.Offsets;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.LateEvents;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Watermark;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.Lookback;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.protocol.WatermarkProgress;
import io.tidemark.types.RelationId;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** In which part of each source's log a replay finds the same events late, as of one commit. */
record JudgedHistory(Catalog catalog, CommittedEpoch epoch) {
  /** Returns the offsets before which events or their verdicts are gone by now. */
  long[] replayableFrom(RelationId source, int partitions, History history) {
    WatermarkProgress progress = epoch.watermarkOf(source);
    SourceProgress read = epoch.sources().get(source);
    long[] known =
        Offsets.later(
            Offsets.later(new long[partitions], progress.lookback().readFrom()),
            progress.verdicts().forgottenBefore());
    return (read == null ? history : history.ofLog(read.identity())).readableFrom(known);
  }

  /** Returns whether the commit allows for all that is gone, which a view's start waits for. */
  boolean isCurrent(Relation.View view, RelationId source, long[] origins, History history) {
    return !judges(view, source)
        || Offsets.behind(
                readFrom(source, origins), replayableFrom(source, origins.length, history))
            .isEmpty();
  }

  /** Returns the earliest offsets from which a view can count a source's events. */
  long[] countsFrom(Relation.View view, RelationId source, long[] origins) {
    long[] first = origins.clone();
    if (judges(view, source)) {
      Lookback lookback = epoch.watermarkOf(source).lookback();
      Offsets.behind(origins, lookback.readFrom())
          .forEach(p -> first[p] = lookback.judgedFrom()[p]);
    }
    return first;
  }

  /** Returns where a view must begin to read, to count from some offsets on. */
  long[] readsFrom(Relation.View view, RelationId source, long[] origins, long[] first) {
    return judges(view, source) ? Offsets.earlier(first, readFrom(source, origins)) : first;
  }

  private long[] readFrom(RelationId source, long[] origins) {
    return Offsets.later(origins, epoch.watermarkOf(source).lookback().readFrom());
  }

  /** Returns why a new view that has read up to some offsets cannot know which events were late. */
  Optional<String> whyUnjudged(Relation.View view, Map<RelationId, long[]> offsets) {
    for (Map.Entry<RelationId, long[]> own : offsets.entrySet()) {
      String cause = judges(view, own.getKey()) ? loss(view, own.getKey(), own.getValue()) : null;
      if (cause != null) {
        return Optional.of(doubt(view, own.getKey()) + cause);
      }
    }
    return Optional.empty();
  }

  private @Nullable String loss(Relation.View view, RelationId source, long[] offsets) {
    WatermarkProgress progress = epoch.watermarkOf(source);
    if (!progress.verdicts().areWholeFrom(offsets)) {
      return "; it forgot some during the backfill, so try again";
    }
    SourceProgress read = epoch.sources().get(source);
    // Any other view fails where it meets such a hole.
    return read != null
            && read.connector().hasMetCompaction()
            && LongStream.of(progress.lookback().distances()).anyMatch(distance -> distance > 0)
            && BackfillStarts.acceptsLoss(catalog.buildOf(view.id()).orElseThrow(), view)
        ? ", since compaction has removed others; read the topic through a new source"
        : null;
  }

  String doubt(Relation.View view, RelationId source) {
    return "source %s no longer knows which of the events that \"%s\" needs were late"
        .formatted(catalog.get(source).name(), view.name());
  }

  private boolean judges(Relation.View view, RelationId source) {
    return LateEvents.areSkippedBy(view) && Watermark.isIn(catalog.get(source));
  }
}
