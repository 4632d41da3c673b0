package io.tidemark.dataflow.scratch;

import io.tidemark.types.BytesVector;
import io.tidemark.types.HeapGuard;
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

  /** Many times a large input would not fit the heap. */
  private static final long MAX_FREE_GROWTH_BYTES = Runtime.getRuntime().maxMemory() / 32;

  /** How many times its bytes a row costs that also enters or leaves an ordered table. */
  public static final int ORDERED_ROW_COST = 4;

  /** One lane does all of a turn, and often stores its output too, while the epoch waits. */
  private static final long MAX_TURN_BYTES = 8 << 20;

  /** In a view that inflates rows, more goes through a backlog, which can stop at any point. */
  private static final long MAX_INFLATED_BYTES = 8 << 10;

  private final FanOutBudget budget;
  private final boolean inflates;
  private final RelationId view;
  private boolean slowed;
  private long freeBytes;
  private long turnBytes;
  private long turnNanos;
  private long paidNanos;

  public Allowance(FanOutBudget budget, RelationId view) {
    this.budget = budget;
    this.view = view;
    inflates = budget.inflates(view);
  }

  /** Returns what some rows cost on their way. */
  public static long bytesOf(BytesVector rows) {
    long bytes = (long) ROW_OVERHEAD_BYTES * rows.size;
    for (int row = 0; row < rows.size; row++) {
      bytes += rows.lengths[row];
    }
    return bytes;
  }

  public void beginTurn() {
    freeBytes = 0;
    slowed = budget.isSlowed(view);
    turnBytes = budget.turnBytes(view, MAX_TURN_BYTES);
    turnNanos = 0;
    paidNanos = budget.nanos();
  }

  /** Returns whether the view has lately been too much for an epoch. */
  public boolean isSlowed() {
    return budget.isSlowed(view);
  }

  public void countInput(long bytes) {
    long room = slowed || HeapGuard.isCrowded() ? 0 : MAX_FREE_GROWTH_BYTES;
    freeBytes += Math.min(FREE_GROWTH * bytes, 2 * bytes + room);
  }

  public long available() {
    return freeBytes
        + (HeapGuard.isCrowded() ? 0 : Math.clamp(turnBytes, 0, budget.available(view)));
  }

  public boolean isLeft() {
    if ((inflates && HeapGuard.hasTakenMuch()) || (slowed && !budget.hasTime(view, turnNanos))) {
      return false;
    }
    return freeBytes > 0 || (available() > 0 && budget.hasTime(view, turnNanos));
  }

  /** Tells whether so many bytes are available, and there is time for them. */
  public boolean covers(long bytes) {
    return bytes <= freeBytes || (bytes <= available() && budget.hasTime(view, turnNanos));
  }

  public boolean tryPay(long bytes) {
    if ((inflates || slowed) && bytes > MAX_INFLATED_BYTES) {
      return false;
    }
    long excess = Math.max(0, bytes - freeBytes);
    boolean covered = excess == 0 || (excess <= turnBytes && budget.trySpend(view, excess));
    if (covered) {
      turnBytes -= excess;
      freeBytes -= bytes - excess;
    }
    return covered;
  }

  /** Counts bytes even if they were not available, and returns whether any are left. */
  public boolean pay(long bytes) {
    long nanos = budget.nanos() - paidNanos;
    paidNanos += nanos;
    if (bytes > freeBytes || slowed) {
      turnNanos += nanos;
      budget.spendTime(view, nanos);
    }
    if (bytes > freeBytes) {
      budget.spend(view, bytes - freeBytes);
      turnBytes -= bytes - freeBytes;
    }
    freeBytes = Math.max(0, freeBytes - bytes);
    return isLeft();
  }
}
