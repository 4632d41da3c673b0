package io.tidemark.connectors.topic;

import static java.util.Objects.requireNonNullElse;

import io.tidemark.connectors.ProgressKeeper;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.plan.progress.StreamProgress;
import io.tidemark.plan.progress.TopicState;
import io.tidemark.plan.source.LogHoles;
import io.tidemark.plan.source.NeededRecords;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a reader has to know of a source's past, to tell whether the log still goes on from it. */
final class ReaderNeeds {
  private ReaderNeeds() {}

  /** Returns the marks of those partitions that go on from where they are. */
  static int[] marksAt(ProgressKeeper.Start start) {
    StreamProgress progress = start.progress();
    long[] starts = start.offsets();
    int[] marks = TopicState.of(progress.connector()).inTopicOf(start.source()).marks().clone();
    Arrays.setAll(marks, p -> starts[p] == progress.offsets()[p] ? marks[p] : TopicReader.NO_MARK);
    return marks;
  }

  /**
   * A delete matters only if the tables have its key, so none does from before the first read.
   * After that read a key may come from any partition, also one that has had no record so far.
   */
  static NeededRecords neededRecords(ProgressKeeper.Start start) {
    Relation.Source source = start.source();
    StreamProgress progress = start.progress();
    long[] starts = start.offsets();
    long goneMillis = TopicState.of(progress.connector()).deletesGoneMillis();
    if (!Upserts.feed(source)) {
      return NeededRecords.events(start.hasViews(), goneMillis, source.gaps().compacted());
    }
    long[] firstOffsets = new long[starts.length];
    Arrays.setAll(
        firstOffsets,
        p ->
            progress.completeMillis() <= progress.beganMillis()
                    && progress.offsets()[p] == progress.origins()[p]
                ? starts[p]
                : -1);
    return new NeededRecords(
        start.nowMillis(),
        Math.max(start.completeMillis(), progress.beganMillis()),
        goneMillis,
        firstOffsets,
        source.gaps().compacted());
  }

  /** Returns an upsert source's holes, with those of the gaps that it is about to pass. */
  static @Nullable LogHoles knownHoles(Relation.Source source, @Nullable StreamProgress committed) {
    if (!Upserts.feed(source)) {
      return null;
    }
    LogHoles skipped =
        new LogHoles(
            source.gaps().gaps().stream()
                .map(gap -> LogHoles.Hole.beforeStart(gap.partition(), gap.to()))
                .toList());
    if (committed == null) {
      return skipped;
    }
    long[] origins = committed.origins();
    long[] offsets = committed.offsets();
    long[] starts = source.gaps().past(offsets);
    return requireNonNullElse(TopicState.of(committed.connector()).holes(), LogHoles.NONE)
        .plus(skipped)
        // A reader notes this only if its first record comes before the source has caught up.
        .plus(
            new LogHoles(
                IntStream.range(0, origins.length)
                    .filter(p -> origins[p] > 0)
                    .mapToObj(p -> LogHoles.Hole.beforeStart(p, origins[p]))
                    .toList()))
        .plus(
            new LogHoles(
                IntStream.range(0, offsets.length)
                    .filter(p -> offsets[p] < starts[p] && offsets[p] > origins[p])
                    .mapToObj(p -> LogHoles.Hole.ofRetention(p, starts[p]))
                    .toList()));
  }
}
