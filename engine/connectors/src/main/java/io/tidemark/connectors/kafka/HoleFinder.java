package io.tidemark.connectors.kafka;

import io.tidemark.plan.LogHoles;
import java.util.List;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;

/**
 * Notes the {@link LogHoles} in what a reader fetches. Until it is told to watch, it notes only
 * that there are some. Safe from any thread.
 */
final class HoleFinder {
  private volatile boolean watching;
  private volatile LogHoles all = LogHoles.NONE;

  synchronized void watch(LogHoles known, long[] committed) {
    watching = true;
    all = all.after(committed).plus(known);
  }

  LogHoles all() {
    return all;
  }

  /** Looks through the batches that a fetch from an offset has brought. */
  synchronized void search(int partition, long offset, FetchedBatches fetched, long logEnd) {
    if (fetched.all().isEmpty()) {
      return;
    }
    for (LogHoles.Hole hole : all.holes()) {
      if (hole.isUndated() && hole.partition() == partition && hole.from() <= offset) {
        add(partition, hole.from(), hole.to(), fetched.all().getFirst().maxTimestamp());
      }
    }
    if (!fetched.hasGapFrom(offset)) {
      return;
    }
    all = all.plus(LogHoles.COMPACTED);
    if (!watching) {
      return;
    }
    long from = offset;
    long millis = Long.MIN_VALUE;
    for (DefaultRecordBatch batch : fetched.all()) {
      millis = Math.max(millis, batch.maxTimestamp());
      if (FetchedBatches.hasGap(batch, from)) {
        break;
      }
      from = Math.max(from, batch.nextOffset());
    }
    add(partition, from, logEnd, millis);
  }

  private void add(int partition, long from, long to, long nextMillis) {
    all = all.plus(new LogHoles(List.of(new LogHoles.Hole(partition, from, to, nextMillis + 1))));
  }
}
