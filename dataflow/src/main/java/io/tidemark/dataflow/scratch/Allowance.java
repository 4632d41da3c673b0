package io.tidemark.dataflow.scratch;

import io.tidemark.types.RelationId;

/**
 * What one operator may still emit in its turn: a multiple of its input, and then its view's
 * budget.
 */
public final class Allowance {
  /** What a row costs on its way, besides its bytes. */
  public static final int ROW_OVERHEAD_BYTES = 32;

  /** Output within this multiple of the input is bounded as the input is, and needs no budget. */
  private static final int FREE_GROWTH = 8;

  private final FanOutBudget budget;
  private final RelationId view;
  private long freeBytes;

  public Allowance(FanOutBudget budget, RelationId view) {
    this.budget = budget;
    this.view = view;
  }

  public void beginTurn() {
    freeBytes = 0;
  }

  public void countInput(long bytes) {
    freeBytes += FREE_GROWTH * bytes;
  }

  public long available() {
    return freeBytes + budget.available(view);
  }

  public boolean isLeft() {
    return freeBytes > 0 || available() > 0;
  }

  public boolean tryPay(long bytes) {
    boolean covered = bytes <= freeBytes || budget.trySpend(view, bytes - freeBytes);
    freeBytes = covered ? Math.max(0, freeBytes - bytes) : freeBytes;
    return covered;
  }

  /** Counts bytes even if they were not available, and returns whether any are left. */
  public boolean pay(long bytes) {
    if (bytes > freeBytes) {
      budget.spend(view, bytes - freeBytes);
    }
    freeBytes = Math.max(0, freeBytes - bytes);
    return isLeft();
  }
}
