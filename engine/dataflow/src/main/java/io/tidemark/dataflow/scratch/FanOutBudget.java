package io.tidemark.dataflow.scratch;

import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * How many bytes the joins and expiring rows of all lanes may emit in one stage, whose output waits
 * on the heap for the next. A view may take as much as it leaves, so none shuts out the others.
 *
 * <p>Bytes say little about time, since rows may lie on disk or meet code that is not compiled yet.
 * So a view's large bursts also have only so much of each lane's time.
 */
public final class FanOutBudget {
  /** Later stages and the replicas take some three times as long, and three epochs may queue. */
  private static final long TURN_NANOS = Duration.ofMillis(50).toNanos();

  /** However slow a machine is, it does not make reads wait for less than this. */
  private static final long UNTIMED_BYTES = 1 << 20;

  /**
   * What a slowed view may emit in all. A join makes a whole page in each shard however small its
   * turn is, and all workers may send theirs to one group.
   */
  private static final long MAX_SLOWED_BYTES = Runtime.getRuntime().maxMemory() / 128;

  private final long totalBytes;
  private final LongSupplier clockNanos;
  private final Map<RelationId, Long> nanosByView = new HashMap<>();
  private final Map<RelationId, Long> spentByView = new HashMap<>();
  private long spentBytes;
  private int lanesAtWork;
  private volatile Predicate<RelationId> inflating = _ -> false;

  private volatile double share = 1;
  private volatile Slowed slowed = new Slowed(List.of(), 0);

  private record Slowed(List<RelationId> views, long turnBytes) {}

  /** Makes a budget for which no time passes. */
  public FanOutBudget(long totalBytes) {
    this(totalBytes, () -> 0);
  }

  public FanOutBudget(long totalBytes, LongSupplier clockNanos) {
    this.totalBytes = totalBytes;
    this.clockNanos = clockNanos;
  }

  /** Names the views in which the size of an operator's output says little about its cost. */
  public void distrust(Predicate<RelationId> views) {
    inflating = views;
  }

  /** Names the views whose operators may emit only so much in a turn, and must watch the time. */
  public void slow(List<RelationId> views, long turnBytes) {
    if (!views.equals(slowed.views)) {
      slowed = new Slowed(views, turnBytes);
    }
  }

  /** Shrinks all budgets to a share, for as long as epochs take too long. */
  public void pace(double newShare) {
    share = newShare;
  }

  /** Returns what the pace leaves of a budget. */
  public long paced(long bytes) {
    return (long) Math.ceil(share * bytes);
  }

  boolean isSlowed(RelationId view) {
    return slowed.views.contains(view);
  }

  /** Returns how much a view may do in one turn, given how much others may. */
  public long turnBytes(RelationId view, long usualBytes) {
    return paced(isSlowed(view) ? Math.min(usualBytes, slowed.turnBytes) : usualBytes);
  }

  boolean inflates(RelationId view) {
    return inflating.test(view);
  }

  public long nanos() {
    return clockNanos.getAsLong();
  }

  synchronized void spendTime(RelationId view, long nanos) {
    nanosByView.merge(view, nanos, Long::sum);
  }

  /** Tells whether a view's burst may go on in a turn that has spent this long on it. */
  synchronized boolean hasTime(RelationId view, long turnNanos) {
    return (spentByView.getOrDefault(view, 0L) < UNTIMED_BYTES && !isSlowed(view))
        || (turnNanos < TURN_NANOS
            && nanosByView.getOrDefault(view, 0L) < TURN_NANOS * Math.max(1, lanesAtWork));
  }

  public synchronized void enter() {
    lanesAtWork++;
  }

  /** The stage is over, and the budget whole again, once all lanes have left. */
  public synchronized void leave() {
    if (--lanesAtWork == 0) {
      spentByView.clear();
      nanosByView.clear();
      spentBytes = 0;
    }
  }

  public synchronized long available(RelationId view) {
    long own = spentByView.getOrDefault(view, 0L);
    long left = (paced(totalBytes) - spentBytes - own) / 2;
    return Math.max(0, isSlowed(view) ? Math.min(left, paced(MAX_SLOWED_BYTES) - own) : left);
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
