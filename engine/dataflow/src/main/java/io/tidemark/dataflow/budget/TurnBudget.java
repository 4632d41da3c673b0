package io.tidemark.dataflow.budget;

import io.tidemark.types.BytesVector;
import io.tidemark.types.HeapGuard;
import io.tidemark.types.RelationId;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What one piece of work may still do in its turn, which is one shard of one epoch. A multiple of
 * its input is free. The rest is charged to its view's account with the {@link EpochScheduler}, and
 * needs time to be left. It belongs to one lane.
 */
public final class TurnBudget {
  /** What a row costs on its way, besides its bytes. */
  public static final int ROW_OVERHEAD_BYTES = 32;

  /** How many times its bytes a row costs that also enters or leaves an ordered table. */
  public static final int ORDERED_ROW_COST = 4;

  /** One lane does all of a turn, and often stores its output too, while the epoch waits. */
  public static final long MAX_TURN_BYTES = 8 << 20;

  /** Output within this multiple of the input is bounded as the input is, and needs no budget. */
  private static final int FREE_GROWTH = 8;

  /** Many times a large input would not fit the heap. */
  private static final long MAX_FREE_GROWTH_BYTES = Runtime.getRuntime().maxMemory() / 32;

  /** In a view that inflates rows, more goes through a backlog, which can stop at any point. */
  private static final long MAX_INFLATED_BYTES = 8 << 10;

  /** Rows that are added up as they are made cost at least one part in so many of their bytes. */
  private static final int MAX_SHRINKING = 16;

  private final EpochScheduler scheduler;
  private final RelationId view;
  private final Priority priority;
  private final boolean inflates;
  private boolean slowed;
  private long freeBytes;
  private long turnBytes;
  private long turnNanos;
  private long paidNanos;
  private @Nullable LongSupplier madeBytes;
  private long madeBefore;

  /** Makes one for an operator's bursts. */
  public TurnBudget(EpochScheduler scheduler, RelationId view) {
    this(scheduler, view, Priority.BURST);
  }

  public TurnBudget(EpochScheduler scheduler, RelationId view, Priority priority) {
    this.scheduler = scheduler;
    this.view = view;
    this.priority = priority;
    // Other work pays for what its rows have become, and not for what they were.
    inflates = priority == Priority.BURST && scheduler.inflates(view);
  }

  /**
   * Has the work pay only for what is left of its output, so that time and not bytes end its turn
   * if an aggregate adds that up.
   *
   * @param made rises by what the lane holds for later operators
   */
  public void payForWhatIsLeft(LongSupplier made) {
    madeBytes = made;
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
    beginTurn(MAX_TURN_BYTES);
  }

  /** Begins a turn of at most so many bytes besides the free ones. A slowed view gets fewer. */
  public void beginTurn(long maxBytes) {
    beginTurn(scheduler.turnBytes(view, maxBytes), 0, scheduler.isSlowed(view));
  }

  private void beginTurn(long maxBytes, long debtBytes, boolean nowSlowed) {
    freeBytes = 0;
    slowed = nowSlowed;
    turnBytes = scheduler.shareOf(maxBytes) - debtBytes;
    turnNanos = 0;
    paidNanos = scheduler.nanos();
    madeBefore = madeBytes == null ? 0 : madeBytes.getAsLong();
  }

  /**
   * Begins a turn of work that feeds a slowed view. One wide row can cost many turns, so it first
   * makes up for what is {@linkplain #debtBytes owed}.
   */
  public void beginSlowedTurn(long maxBytes, long debtBytes) {
    beginTurn(maxBytes, debtBytes, true);
  }

  /** Returns by how much the turn is overdrawn. */
  public long debtBytes() {
    return Math.max(0, -turnBytes);
  }

  /** Returns whether the view has lately been too much for an epoch. */
  public boolean isSlowed() {
    return scheduler.isSlowed(view);
  }

  /** Returns whether the size of the output says little about what becomes of it. */
  public boolean inflates() {
    return inflates;
  }

  public void countInput(long bytes) {
    long room = slowed || HeapGuard.isCrowded() ? 0 : MAX_FREE_GROWTH_BYTES;
    freeBytes += Math.min(FREE_GROWTH * bytes, 2 * bytes + room);
  }

  /** Takes steps for as long as the budget lasts. There must be work for the first. */
  public void spendOn(PendingWork work) {
    boolean isPending = true;
    while (isPending && isLeft()) {
      isPending = work.step(this);
    }
  }

  /** Returns how many bytes are left, whether there is time for them or not. */
  public long available() {
    return freeBytes
        + (HeapGuard.isCrowded() ? 0 : Math.clamp(turnBytes, 0, scheduler.available(view)));
  }

  public boolean isLeft() {
    // Only a healthy operator's free bytes are sure to take little time.
    boolean isTimed = slowed || priority != Priority.BURST;
    if ((inflates && HeapGuard.hasTakenMuch()) || (isTimed && !hasTime())) {
      return false;
    }
    return freeBytes > 0 || (available() > 0 && hasTime());
  }

  private boolean hasTime() {
    return scheduler.hasTime(priority, view, turnNanos);
  }

  /** Tells whether so many bytes are available, and there is time for them. */
  public boolean covers(long bytes) {
    return bytes <= freeBytes || (bytes <= available() && hasTime());
  }

  public boolean tryPay(long bytes) {
    if ((inflates || slowed) && bytes > MAX_INFLATED_BYTES) {
      return false;
    }
    long excess = Math.max(0, bytes - freeBytes);
    boolean covered = excess == 0 || (excess <= turnBytes && scheduler.trySpend(view, excess));
    if (covered) {
      turnBytes -= excess;
      freeBytes -= bytes - excess;
    }
    return covered;
  }

  /** Counts bytes even if they were not available, and returns whether any are left. */
  public boolean pay(long outputBytes) {
    long bytes = leftOf(outputBytes);
    long nanos = scheduler.nanos() - paidNanos;
    long excess = Math.max(0, bytes - freeBytes);
    paidNanos += nanos;
    if (excess > 0 || slowed || priority != Priority.BURST) {
      turnNanos += nanos;
      turnBytes -= excess;
      scheduler.spend(view, excess, priority, nanos);
    }
    freeBytes -= bytes - excess;
    return isLeft();
  }

  private long leftOf(long bytes) {
    if (madeBytes == null || slowed || inflates) {
      return bytes;
    }
    long made = madeBytes.getAsLong() - madeBefore;
    madeBefore += made;
    // Free bytes are not timed.
    return freeBytes > 0
        ? bytes
        : Math.clamp(ORDERED_ROW_COST * made, bytes / MAX_SHRINKING, bytes);
  }
}
