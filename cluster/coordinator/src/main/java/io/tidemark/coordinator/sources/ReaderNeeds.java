package io.tidemark.coordinator.sources;

import io.tidemark.connectors.SourceReader;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.plan.source.NeededRecords;
import io.tidemark.protocol.SourceProgress;
import java.util.Arrays;

/** What a reader has to know of a source's past, to tell whether the log still goes on from it. */
public final class ReaderNeeds {
  private ReaderNeeds() {}

  /** Returns the marks of those partitions that go on from where they are. */
  public static int[] marksAt(SourceProgress progress, long[] starts) {
    int[] marks = progress.marks().clone();
    Arrays.setAll(marks, p -> starts[p] == progress.offsets()[p] ? marks[p] : SourceReader.NO_MARK);
    return marks;
  }

  /**
   * A delete matters only if the tables have its key, so none does from before the first read.
   * After that read a key may come from any partition, also one that has had no record so far.
   */
  public static NeededRecords neededRecords(
      Relation.Source source,
      boolean hasViews,
      SourceProgress progress,
      long[] starts,
      long completeMillis,
      long nowMillis) {
    if (!Upserts.feed(source)) {
      return NeededRecords.events(
          hasViews, progress.deletesGoneMillis(), source.gaps().compacted());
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
        nowMillis,
        Math.max(completeMillis, progress.beganMillis()),
        progress.deletesGoneMillis(),
        firstOffsets,
        source.gaps().compacted());
  }
}
