package io.tidemark.coordinator.sinks;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Sink;
import io.tidemark.plan.catalog.SinkProgress;
import io.tidemark.plan.catalog.SinkProgress.Dropped;
import io.tidemark.plan.catalog.SinkProgress.Span;
import io.tidemark.plan.catalog.SinkProgress.Stop;
import io.tidemark.protocol.Timings;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works out what the commit record of an epoch says of one sink.
 *
 * @param before what the last one said
 * @param isWhole whether the epoch is served, and the sink's input can be read at it
 * @param readsEpochBefore whether queries read the input as it was one epoch earlier, which need
 *     not have been served itself
 * @param isPublished whether this version of the sink is published in this very epoch
 * @param takesOver whether it goes on from another sink's last epoch, and so may skip no more
 */
record SinkCommit(
    long epoch,
    Relation.View view,
    SinkProgress before,
    boolean isWhole,
    boolean readsEpochBefore,
    boolean isPublished,
    boolean takesOver) {
  /**
   * Returns the progress.
   *
   * @param reportedEpoch up to which all slices say that they have been sent
   * @param history names this cluster's history, if the sink has no name for it yet
   * @param dropped the sinks of its topic that this epoch is the first to lack
   */
  SinkProgress progress(
      long reportedEpoch, @Nullable Stop stop, long history, List<Dropped> dropped) {
    boolean skips = view.id().equals(before.origin()) && !Sink.of(view).hasSnapshot();
    long skipped =
        view.building() && !takesOver && (isWhole || !skips) ? epoch : before.skippedEpoch();
    long sent = Math.max(skipped, reportedEpoch);
    SortedMap<RelationId, Long> unsent = new TreeMap<>(before.unsentBuilds());
    unsent.values().removeIf(published -> published <= sent);
    List<RelationId> builds = isPublished && !skips ? List.of(view.id()) : List.of();
    builds.forEach(version -> unsent.put(version, epoch));
    SinkProgress.Identity identity = before.identity();
    return new SinkProgress(
        before.origin(),
        view.id(),
        identity.history() == 0
            ? new SinkProgress.Identity(identity.sink(), history, identity.earlierHistories())
            : identity,
        skipped,
        sent,
        skipped == epoch ? List.of() : spans(builds),
        unsent,
        stop,
        Stream.concat(before.dropped().stream(), dropped.stream())
            .filter(other -> other.epoch() > sent)
            .toList());
  }

  /** The commit that began the second span may have ended the first, and skipped numbers. */
  private static boolean firstIsKnownIn(List<Span> spans, long epoch) {
    return !spans.isEmpty()
        && !spans.getFirst().open()
        && Timings.isKnownIn(
            spans.size() > 1 ? spans.get(1).first() - 1 : spans.getFirst().last(), epoch);
  }

  private List<Span> spans(List<RelationId> builds) {
    List<Span> spans = new ArrayList<>(before.spans());
    // The outboxes have run in this epoch, and have heard of these by now.
    while (isWhole && firstIsKnownIn(spans, epoch)) {
      spans.removeFirst();
    }
    if (readsEpochBefore) {
      spans.replaceAll(span -> new Span(span.first(), span.last(), false, span.builds()));
    }
    if (!spans.isEmpty() && spans.getLast().open()) {
      Span open = spans.removeLast();
      spans.add(
          new Span(
              open.first(),
              epoch,
              !isWhole,
              Stream.concat(open.builds().stream(), builds.stream()).toList()));
    } else if (!isWhole || !builds.isEmpty()) {
      spans.add(new Span(epoch, epoch, !isWhole, builds));
    }
    return spans;
  }
}
