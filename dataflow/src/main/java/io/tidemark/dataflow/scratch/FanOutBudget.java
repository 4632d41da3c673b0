package io.tidemark.dataflow.scratch;

import io.tidemark.types.RelationId;
import java.util.HashMap;
import java.util.Map;

/**
 * How many bytes the joins and expiring rows of all lanes may emit in one stage, whose output waits
 * on the heap for the next. A view may take as much as it leaves, so none shuts out the others.
 */
public final class FanOutBudget {
  private final long totalBytes;
  private final Map<RelationId, Long> spentByView = new HashMap<>();
  private long spentBytes;
  private int lanesAtWork;

  public FanOutBudget(long totalBytes) {
    this.totalBytes = totalBytes;
  }

  public synchronized void enter() {
    lanesAtWork++;
  }

  /** The stage is over, and the budget whole again, once all lanes have left. */
  public synchronized void leave() {
    if (--lanesAtWork == 0) {
      spentByView.clear();
      spentBytes = 0;
    }
  }

  public synchronized long available(RelationId view) {
    return Math.max(0, totalBytes - spentBytes - spentByView.getOrDefault(view, 0L)) / 2;
  }

  public synchronized boolean trySpend(RelationId view, long bytes) {
    boolean covered = bytes <= available(view);
    if (covered) {
      spend(view, bytes);
    }
    return covered;
  }

  /** Counts bytes even if they were not available. */
  public synchronized void spend(RelationId view, long bytes) {
    spentByView.merge(view, bytes, Long::sum);
    spentBytes += bytes;
  }
}
