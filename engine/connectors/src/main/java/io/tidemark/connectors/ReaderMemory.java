package io.tidemark.connectors;

import io.tidemark.plan.progress.ReaderOrders;
import io.tidemark.plan.progress.ReaderReport;
import java.util.Set;

/**
 * What a connector keeps beside one cursor's offsets, since readers are closed and opened again. It
 * passes the leader's orders on to the reader, and makes the reports. Its cursor's lock guards it.
 */
public interface ReaderMemory {
  /** That of a connector whose offsets say all. */
  ReaderMemory NONE = new ReaderMemory() {};

  /** Takes the orders for the stream's own reader, which goes on from these offsets. */
  default void follow(ReaderOrders orders, long[] starts) {}

  /** Takes the same orders for a reader that replays what lies before those offsets. */
  default void followAsReplay(ReaderOrders orders, long[] starts) {}

  /** Hears that a partition is put where the orders start. */
  default void moved(int partition, ReaderOrders orders) {}

  /** Hears that a partition has stayed where the orders start, and has no reader. */
  default void rested(int partition, ReaderOrders orders) {}

  /** Returns whether a reader that has stayed at its offset may yet have delivered events. */
  default boolean movesWithinOffsets() {
    return false;
  }

  /** Forgets all other partitions. */
  default void retain(Set<Integer> partitions) {}

  /** Prepares a new reader, which has no partitions yet. */
  default void opened(SourceReader reader) {}

  /** Follows each {@link SourceReader#seek}. */
  default void sought(int partition) {}

  /** Follows each look at the reader's positions. */
  default void notePositions() {}

  /** Takes over what the reader knows, which is about to be closed. */
  default void closing() {}

  /** Returns whether the reader waits for the leader, so that a RESUME must open it again. */
  default boolean waitsForLeader() {
    return false;
  }

  /** Returns what was found in the events since the last call. It follows each poll. */
  default ReaderReport takeNews() {
    return ReaderReport.NONE;
  }

  /** Returns what has been found out about the log, wherever the cursor stands. */
  default ReaderReport findings() {
    return ReaderReport.NONE;
  }

  /**
   * Returns all that the stream's own reader has to say at a barrier, but for the news.
   *
   * @param hasPositions whether it reports the positions that were last noted
   */
  default ReaderReport report(boolean hasPositions) {
    return ReaderReport.NONE;
  }
}
