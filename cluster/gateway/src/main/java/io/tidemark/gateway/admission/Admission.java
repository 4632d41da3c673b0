package io.tidemark.gateway.admission;

import static java.util.Objects.requireNonNull;

import io.tidemark.router.Cluster;
import io.tidemark.router.Pressure;
import io.tidemark.router.Snapshot;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.CpuShare;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The queue in which one event loop's new statements wait for their turn, oldest first. It belongs
 * to that loop.
 *
 * <p>A refusal costs nearly as much as a short query's answer, so overload is met by waiting. A
 * connection has one statement at a time, which bounds the queue and slows the clients. Only a
 * statement that has waited long is refused, so no client can be refused more often than that.
 */
public final class Admission {
  @SuppressWarnings("StaticAssignmentOfThrowable") // It has no stack trace, and never changes.
  public static final SqlException REFUSAL =
      new SqlException(SqlState.INSUFFICIENT_RESOURCES, "overloaded; try again later");

  /** What {@link #serve} returns once nothing waits. */
  public static final long EMPTY = -1;

  static final long MAX_WAIT_NANOS = Duration.ofSeconds(1).toNanos();

  /** After this long, the loop sends its answers and looks at its sockets again. */
  private static final long SLICE_NANOS = 1_000_000;

  private static final long MAX_REST_NANOS = Duration.ofMillis(20).toNanos();

  /**
   * Twice what can be owed. If such a rest has not paid, the loop's time goes to work that does not
   * queue, such as open transactions, and that must not starve the queue.
   */
  private static final long FUTILE_REST_NANOS = Duration.ofMillis(100).toNanos();

  private static final long STRAINED_REST_NANOS = Duration.ofMillis(2).toNanos();

  /** Statements that were confirmed together. */
  private record Group(long sinceNanos, Iterator<Cluster.Confirmation> statements) {}

  private final Clock clock;
  private final Supplier<Pressure> pressure;
  private final double cpuBudget;
  private final Queue<Group> waiting = new ArrayDeque<>();
  private @Nullable Snapshot confirmed;
  private Snapshot.@Nullable Hold hold;

  /** Null while ingest is not behind. */
  private @Nullable CpuShare share;

  private long countedCpuNanos;

  /** How long the queue has rested for the budget since it last started a statement. */
  private long restedNanos;

  /** So many of the oldest groups start whatever is owed. */
  private int excusedGroups;

  /**
   * Makes the queue of a loop that may use {@code cpuBudget} of a CPU while ingest is behind. All
   * of its CPU time counts, since most goes to its sockets.
   */
  public Admission(Clock clock, Supplier<Pressure> pressure, double cpuBudget) {
    this.clock = clock;
    this.pressure = pressure;
    this.cpuBudget = Math.min(1, cpuBudget);
  }

  /** Queues statements. Those that wait already will read this epoch too, if it is newer. */
  public void add(List<Cluster.Confirmation> statements, Snapshot epoch) {
    if (confirmed == null || epoch.epoch() > confirmed.epoch()) {
      release();
      confirmed = epoch;
      hold = epoch.hold();
    }
    waiting.add(new Group(clock.nanos(), statements.iterator()));
  }

  /**
   * Starts or refuses statements for one slice of time.
   *
   * @return how long to rest before the next slice, or {@link #EMPTY}
   */
  public long serve() {
    Pressure now = pressure.get();
    long startNanos = clock.nanos();
    long nanos = startNanos;
    long owedNanos = owed(now, startNanos);
    if (restedNanos >= FUTILE_REST_NANOS) {
      excusedGroups = waiting.size();
    }
    for (Group group = waiting.peek(); group != null; group = waiting.peek()) {
      if (!group.statements.hasNext()) {
        waiting.remove();
        excusedGroups = Math.max(0, excusedGroups - 1);
      } else if (nanos - startNanos > SLICE_NANOS) {
        return 0;
      } else if (nanos - group.sinceNanos > MAX_WAIT_NANOS) {
        group.statements.next().failed(REFUSAL);
      } else if (now == Pressure.STRAINED) {
        return STRAINED_REST_NANOS;
      } else if (owedNanos > 0 && excusedGroups == 0) {
        long restNanos = Math.min(owedNanos, MAX_REST_NANOS);
        restedNanos += restNanos;
        return restNanos;
      } else {
        restedNanos = 0;
        group.statements.next().confirmed(requireNonNull(confirmed));
      }
      nanos = clock.nanos();
    }
    release();
    return EMPTY;
  }

  /** Returns how long the loop must rest to be within its budget again. */
  private long owed(Pressure now, long nowNanos) {
    if (now == Pressure.NONE || cpuBudget == 1) {
      share = null;
      return 0;
    }
    long cpuNanos = clock.threadCpuNanos();
    if (share == null) {
      share = new CpuShare(cpuBudget, nowNanos);
    } else {
      share.spend(cpuNanos - countedCpuNanos, nowNanos);
    }
    countedCpuNanos = cpuNanos;
    return share.owedNanos(nowNanos);
  }

  private void release() {
    if (hold != null) {
      hold.close();
    }
    hold = null;
    confirmed = null;
  }
}
