package io.tidemark.dataflow.budget;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.tidemark.plan.state.CatchUp;
import io.tidemark.types.HeapGuard;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * Shares one worker's epoch among the work that can wait. The epoch has one deadline, which the
 * coordinator sets, and work gives way by its {@link Priority} as that nears.
 *
 * <p>Each stage also has one bound in bytes, since its output waits on the heap, and costs later
 * stages and the replicas time that no clock here sees. Each view has one account, and may take as
 * many bytes as it leaves, so none shuts out the others. Operators draw on it through a {@link
 * TurnBudget}. Safe from any thread.
 */
public final class EpochScheduler {
  /**
   * How long one view keeps a lane at a time. Later stages and the replicas take some three times
   * as long, and three epochs may queue.
   */
  public static final long SLICE_NANOS = Duration.ofMillis(50).toNanos();

  /** However late an epoch is, all work gets this much of a turn, so that none starves. */
  private static final long LEAST_TURN_NANOS = Duration.ofMillis(2).toNanos();

  /** However slow a machine is, a smaller burst makes no reads wait. */
  private static final long UNTIMED_BYTES = 1 << 20;

  /**
   * What a slowed view may emit in all. A join makes a whole page in each shard however small its
   * turn is, and all workers may send theirs to one group.
   */
  private static final long MAX_SLOWED_BYTES = Runtime.getRuntime().maxMemory() / 128;

  private static final double LEAST_SHARE = 1.0 / 16;
  private static final double GROWTH = 1.5;

  private final long stageBytes;
  private final WorkClock clock;
  private final Map<RelationId, Account> accounts = new ConcurrentHashMap<>();
  private final Map<RelationId, Integer> pacedRows = new ConcurrentHashMap<>();

  // By paced view, how many logs have asked for their share in this epoch, and in the last.
  private Multiset<RelationId> logs = HashMultiset.create();
  private Multiset<RelationId> lastLogs = HashMultiset.create();

  private long spentBytes;
  private final TidyingRoom room = new TidyingRoom(this::nanos);
  private int lanesAtWork;
  private volatile long startNanos;
  private volatile long deadlineNanos = Long.MAX_VALUE;
  private volatile double share = 1;
  private volatile Predicate<RelationId> inflating = _ -> false;
  private volatile Slowed slowed = new Slowed(List.of(), 0);

  private record Slowed(List<RelationId> views, long turnBytes) {}

  /** What one view has used in the stage that is running, on all lanes. */
  private static final class Account {
    final HeapGuard.Account heap = new HeapGuard.Account();
    long bytes;
    long burstNanos;
    long pacedNanos;
  }

  /** Makes a scheduler for which no time passes. */
  public EpochScheduler(long stageBytes) {
    this(stageBytes, WorkClock.STILL);
  }

  public EpochScheduler(long stageBytes, WorkClock clock) {
    this.stageBytes = stageBytes;
    this.clock = clock;
  }

  /** Starts an epoch whose stages should all have ended after so long. */
  public synchronized void beginEpoch(long nanos) {
    startNanos = nanos();
    deadlineNanos = nanos;
    pacedRows.clear();
    lastLogs = logs;
    logs = HashMultiset.create();
  }

  /**
   * Ends it. Rows that have been sent must be taken whatever the time is, so the bounds in bytes
   * shrink if they have made the epoch overrun its deadline by half, and otherwise grow back.
   */
  public void endEpoch(long changedBytes) {
    double factor = GROWTH * Math.min(1, (double) deadlineNanos / Math.max(1, elapsedNanos()));
    if (factor > 1 || changedBytes >= UNTIMED_BYTES) {
      setShare(share * factor);
    }
  }

  public TidyingRoom room() {
    return room;
  }

  /** Returns the share of the usual bounds in bytes that fits an epoch just now. */
  public double share() {
    return share;
  }

  /** Sets that share, within its limits. */
  public void setShare(double wanted) {
    share = Math.clamp(wanted, LEAST_SHARE, 1);
  }

  public long nanos() {
    return clock.nanos().getAsLong();
  }

  public WorkClock clock() {
    return clock;
  }

  private long elapsedNanos() {
    return nanos() - startNanos;
  }

  /** Returns whether the epoch has time left for work of some priority. */
  public boolean hasTime(Priority priority) {
    return elapsedNanos() < priority.nanosOf(deadlineNanos);
  }

  /** Returns whether a view may go on with a turn that has lasted this long. */
  synchronized boolean hasTime(Priority priority, RelationId view, long turnNanos) {
    if (priority.isPaced()) {
      // A least turn in each shard would add up, since such a view has input in all of them.
      return accountOf(view).pacedNanos < SLICE_NANOS / 2 || hasTime(priority);
    }
    if (priority != Priority.BURST) {
      return turnNanos < LEAST_TURN_NANOS || hasTime(priority);
    }
    Account account = accountOf(view);
    return (isSlowed(view) ? account.burstNanos < LEAST_TURN_NANOS : account.bytes < UNTIMED_BYTES)
        || (hasTime(priority)
            && turnNanos < SLICE_NANOS
            && account.burstNanos < SLICE_NANOS * Math.max(1, lanesAtWork));
  }

  /**
   * Grants a paced view up to so many more rows of input, of those that it may have in an epoch.
   */
  public synchronized int admit(CatchUp paced, int rows) {
    int granted =
        Math.clamp(paced.rows() - (long) pacedRows.getOrDefault(paced.view(), 0), 0, rows);
    pacedRows.merge(paced.view(), granted, Integer::sum);
    return granted;
  }

  /**
   * Returns one log's share of the rows that a paced view may still have, if as many logs ask in
   * this epoch as in the last.
   */
  public synchronized int shareOfLog(CatchUp paced) {
    int waiting = lastLogs.count(paced.view()) - logs.add(paced.view(), 1);
    return Math.ceilDiv(
        paced.rows() - pacedRows.getOrDefault(paced.view(), 0), Math.max(1, waiting));
  }

  /** Names the views in which the size of an operator's output says little about its cost. */
  public void distrust(Predicate<RelationId> views) {
    inflating = views;
  }

  boolean inflates(RelationId view) {
    return inflating.test(view);
  }

  /** Names the views whose operators may emit only so much in a turn, and must watch the time. */
  public void slow(List<RelationId> views, long turnBytes) {
    if (!views.equals(slowed.views) || turnBytes != slowed.turnBytes) {
      slowed = new Slowed(views, turnBytes);
    }
  }

  boolean isSlowed(RelationId view) {
    return slowed.views.contains(view);
  }

  /** Returns how much a view may do in one turn, given how much others may. */
  long turnBytes(RelationId view, long usualBytes) {
    return isSlowed(view) ? Math.min(usualBytes, slowed.turnBytes) : usualBytes;
  }

  /** Returns the {@linkplain #share share} of a bound. */
  long shareOf(long bytes) {
    return (long) Math.ceil(share * bytes);
  }

  /** Notes that a lane has begun the stage. */
  public synchronized void enter() {
    lanesAtWork++;
  }

  /** The stage is over, and all accounts are settled, once all lanes have left. */
  public synchronized void leave() {
    if (--lanesAtWork == 0) {
      accounts.clear();
      spentBytes = 0;
    }
  }

  /** Returns what a view has asked of the heap in this stage. */
  public HeapGuard.Account heapOf(RelationId view) {
    return accountOf(view).heap;
  }

  private Account accountOf(RelationId view) {
    return accounts.computeIfAbsent(view, _ -> new Account());
  }

  synchronized long available(RelationId view) {
    long own = accountOf(view).bytes;
    long left = (shareOf(stageBytes) - spentBytes - own) / 2;
    return Math.max(0, isSlowed(view) ? Math.min(left, shareOf(MAX_SLOWED_BYTES) - own) : left);
  }

  synchronized boolean trySpend(RelationId view, long bytes) {
    boolean covered = bytes <= available(view);
    if (covered) {
      spend(view, bytes, Priority.BURST, 0);
    }
    return covered;
  }

  /** Charges a view even for what was not available. */
  synchronized void spend(RelationId view, long bytes, Priority priority, long nanos) {
    Account account = accountOf(view);
    account.bytes += bytes;
    account.burstNanos += priority == Priority.BURST ? nanos : 0;
    account.pacedNanos += priority.isPaced() ? nanos : 0;
    spentBytes += bytes;
  }
}
