package io.tidemark.worker.serving;

import io.tidemark.dataflow.graph.ViewGraph;
import io.tidemark.protocol.ServingReplicas;
import io.tidemark.protocol.ToWorker;
import io.tidemark.storage.Retention;
import io.tidemark.storage.TableId;
import io.tidemark.worker.DroppedTables;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * Works out what a serving node's store keeps: the tables that queries read, at the epochs that the
 * cluster keeps or the node's own queries hold. It belongs to the control loop.
 */
final class ServingRetention {
  /** The first notice of each change of the relations, while an epoch from before it is read. */
  private final Deque<ToWorker.Committed> waitingDrops = new ArrayDeque<>();

  private Predicate<TableId> dropped = _ -> false;

  /** Returns whether queries read a table. The others are the private state of operators. */
  static boolean isServed(TableId table) {
    return table.part() == ViewGraph.STORED_PART || table.part() == ViewGraph.SKIPPED_ROWS_PART;
  }

  Retention next(ToWorker.Committed notice, ServingReplicas.Reading reading) {
    Predicate<TableId> last =
        waitingDrops.isEmpty() ? dropped : DroppedTables.of(waitingDrops.getLast());
    if (!DroppedTables.of(notice).equals(last)) {
      waitingDrops.add(notice);
    }
    while (!waitingDrops.isEmpty() && covers(waitingDrops.getFirst(), reading)) {
      dropped = DroppedTables.of(waitingDrops.removeFirst());
    }
    return new Retention(
        notice.stamp(),
        Math.min(notice.floor(), reading.floor()),
        LongStream.concat(
                Arrays.stream(notice.pins()), reading.held().stream().mapToLong(Long::longValue))
            .distinct()
            .sorted()
            .toArray(),
        dropped.or(table -> !isServed(table)),
        reading::includes);
  }

  /**
   * A notice speaks only for the epochs that it keeps. Another would find a dropped table empty.
   */
  private static boolean covers(ToWorker.Committed notice, ServingReplicas.Reading reading) {
    return reading.floor() >= notice.floor()
        && reading.held().stream()
            .allMatch(
                epoch -> epoch >= notice.floor() || Arrays.binarySearch(notice.pins(), epoch) >= 0);
  }
}
