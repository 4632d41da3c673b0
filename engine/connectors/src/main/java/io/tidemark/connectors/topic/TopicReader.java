package io.tidemark.connectors.topic;

import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.SourceReader;
import io.tidemark.plan.source.GapReport;
import io.tidemark.plan.source.LogHoles;
import io.tidemark.plan.source.NeededRecords;
import io.tidemark.plan.source.UnfilledColumn;
import java.util.List;

/**
 * A reader that a {@link TopicMemory} steers. The defaults are those of a log that loses nothing.
 */
public interface TopicReader extends SourceReader {
  int NO_MARK = -1;

  /**
   * Returns what tells, later and to any reader, whether the log before the partition's position is
   * still the one that was read. It is {@link #NO_MARK} if the log has no such thing.
   */
  default int mark(int partition) {
    return NO_MARK;
  }

  /**
   * Right after a seek, gives the mark that belongs to the offset. If it does not fit, reading
   * fails.
   */
  default void expect(int partition, int mark) {}

  /** Returns a checksum of the last records delivered since the partition's seek, or 0 for none. */
  default long tailPrint(int partition) {
    return 0;
  }

  /** Returns that print's {@link io.tidemark.connectors.records.LastRecord}. */
  default long lastRecord(int partition) {
    return 0;
  }

  /**
   * Has reading fail if the log before these places is not the one that their marks were taken of.
   * Only what is fetched afterwards is checked.
   */
  default void expectBefore(SourceMonitor.Places places) {}

  /**
   * Has reading fail where the log may have forgotten one of these deletes. At first it needs none.
   */
  default void needs(NeededRecords deletes) {}

  /**
   * Has the reader look for holes from compaction, and heed these, until they lie before the
   * committed offsets.
   */
  default void watch(LogHoles known, long[] committed) {}

  /** Returns the holes that it was told of or has found. */
  default LogHoles holes() {
    return LogHoles.NONE;
  }

  default GapReport gaps() {
    return GapReport.NONE;
  }

  /** Returns the columns that events have had no field for since the last call. */
  default List<UnfilledColumn> takeUnfilled() {
    return List.of();
  }
}
