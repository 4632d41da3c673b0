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
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one event loop's statements run. It belongs to that loop.
 *
 * <p>While ingest is behind or a {@linkplain Demand spike} is under way, statements keep to a share
 * of the CPU. What does not fit waits, oldest first, and the excess of a spike is refused once it
 * is late. Twice the usual rate and a sixth of all tries are always answered, so refusals cannot
 * crowd answers out. What each session {@linkplain Habit usually asks} goes ahead of a spike, and
 * is not refused with it.
 */
public final class Admission {
  @SuppressWarnings("StaticAssignmentOfThrowable") // It has no stack trace, and never changes.
  public static final SqlException REFUSAL =
      new SqlException(SqlState.INSUFFICIENT_RESOURCES, "overloaded; try again later");

  /** What {@link #serve} returns once nothing waits. */
  public static final long EMPTY = -1;

  /** Nothing waits longer, whatever the cause. */
  public static final long MAX_WAIT_NANOS = Duration.ofSeconds(5).toNanos();

  /** After this long, the loop sends its answers and looks at its sockets again. */
  public static final long SLICE_NANOS = 1_000_000;

  /** A slice follows each rest, so work that does not queue cannot starve what does. */
  private static final long MAX_REST_NANOS = 5 * SLICE_NANOS;

  /** A statement that waits for its turn. */
  public interface Applicant extends Cluster.Confirmation {
    /** Returns that of its session. */
    Habit habit();
  }

  /** Statements that were confirmed together. At least one is left. */
  private record Group(long sinceNanos, Iterator<Applicant> statements) {}

  private final Clock clock;
  private final Supplier<Pressure> pressure;
  private final double cpuBudget;
  private final LongSupplier spentElsewhere;
  private final Demand demand;
  private final Queue<Group> favoured = new ArrayDeque<>();
  private final Queue<Group> waiting = new ArrayDeque<>();
  private final Queue<Runnable> longSteps = new ArrayDeque<>();
  private int queued;
  private boolean inSpike;
  private @Nullable Snapshot confirmed;
  private Snapshot.@Nullable Hold hold;

  /** Null while statements may have whatever CPU is free. */
  private @Nullable CpuShare share;

  private long countedCpuNanos;
  private boolean rested;

  /**
   * Makes the queue of a loop whose share is {@code cpuBudget} of a CPU. All of its CPU time
   * counts, since most goes to its sockets.
   *
   * @param spentElsewhere gives the CPU time that statements have taken on other threads since it
   *     was last asked
   */
  public Admission(
      Clock clock, Supplier<Pressure> pressure, double cpuBudget, LongSupplier spentElsewhere) {
    this.clock = clock;
    this.pressure = pressure;
    this.cpuBudget = Math.min(1, cpuBudget);
    this.spentElsewhere = spentElsewhere;
    demand = new Demand(clock.nanos());
  }

  /** Queues statements. Those that wait already will read this epoch too, if it is newer. */
  public void add(List<Applicant> statements, Snapshot epoch) {
    if (confirmed == null || epoch.epoch() > confirmed.epoch()) {
      release();
      confirmed = epoch;
      hold = epoch.hold();
    }
    long nanos = clock.nanos();
    boolean wasSpike = inSpike;
    inSpike = demand.isSpike(nanos);
    // The statements that a spike finds waiting must not be refused with it either.
    for (int left = inSpike && !wasSpike ? waiting.size() : 0; left > 0; left--) {
      sort(waiting.remove(), nanos);
    }
    sort(new Group(nanos, statements.iterator()), nanos);
    queued += statements.size();
  }

  private void sort(Group group, long nowNanos) {
    List<Applicant> usual = new ArrayList<>();
    List<Applicant> others = new ArrayList<>();
    boolean scarce = isLate(favoured.peek(), nowNanos);
    group.statements.forEachRemaining(statement ->
        (demand.favours(statement.habit(), scarce, nowNanos) ? usual : others).add(statement));
    if (!usual.isEmpty()) {
      favoured.add(new Group(group.sinceNanos, usual.iterator()));
    }
    if (!others.isEmpty()) {
      waiting.add(new Group(group.sinceNanos, others.iterator()));
    }
  }

  /** Keeps the clients of a gateway that stops from being taken for a spike. */
  public void expectMoreClients() {
    demand.forgetUsualRate(clock.nanos());
  }

  /** Queues the next step of a long statement, which is never refused. */
  public void addLongStep(Runnable step) {
    longSteps.add(step);
  }

  /** Returns whether statements must keep to their share at present. */
  public boolean isLimited() {
    return share != null;
  }

  /** Returns whether a statement that came now would start at once. */
  public boolean hasRoom() {
    return queued == 0
        && pressure.get() != Pressure.STRAINED
        && (share == null || share.owedNanos(clock.nanos()) == 0);
  }

  /**
   * Refuses, starts and continues statements for one slice of time.
   *
   * @return how long to rest before the next slice, or {@link #EMPTY}
   */
  public long serve() {
    Pressure now = pressure.get();
    long nanos = clock.nanos();
    long owedNanos = owed(demand.isSpike(nanos) || now != Pressure.NONE, nanos);
    // Unless ingest needs the CPU, the share limits a spike's answers and delays no refusal.
    boolean urgent = !favoured.isEmpty() || isLate(waiting.peek(), nanos);
    rested = owedNanos > 0 && !rested && (now != Pressure.NONE || !urgent);
    if (rested) {
      return Math.min(owedNanos, MAX_REST_NANOS);
    }
    startOthers(startFavoured(nanos), now, owedNanos > 0);
    continueLongStatements(owedNanos > 0);
    if (queued > 0) {
      return now == Pressure.STRAINED && favoured.isEmpty() ? SLICE_NANOS : 0;
    }
    release();
    return longSteps.isEmpty() ? EMPTY : 0;
  }

  /** Returns what they leave of the slice. */
  private long startFavoured(long startNanos) {
    long nanos = startNanos;
    for (; !favoured.isEmpty() && nanos - startNanos <= SLICE_NANOS; nanos = clock.nanos()) {
      startFirst(favoured, nanos);
    }
    return SLICE_NANOS - (nanos - startNanos);
  }

  /** Refusals take nothing from the slice, and go on while no statement may start. */
  private void startOthers(long sliceNanos, Pressure now, boolean inDebt) {
    long leftNanos = sliceNanos;
    for (long nanos = clock.nanos(); !waiting.isEmpty(); ) {
      Group group = waiting.element();
      long waitedNanos = nanos - group.sinceNanos;
      if (waitedNanos > MAX_WAIT_NANOS
          || demand.refuses(waitedNanos, queued, now != Pressure.NONE, nanos)) {
        takeFirst(waiting).failed(REFUSAL);
        nanos = clock.nanos();
      } else if (leftNanos < 0
          || now == Pressure.STRAINED
          || (inDebt && now == Pressure.NONE && !isLate(group, nanos))) {
        return;
      } else {
        startFirst(waiting, nanos);
        long endNanos = clock.nanos();
        leftNanos -= endNanos - nanos;
        nanos = endNanos;
      }
    }
  }

  private void startFirst(Queue<Group> queue, long nowNanos) {
    long waitedNanos = nowNanos - queue.element().sinceNanos;
    if (waitedNanos > MAX_WAIT_NANOS) {
      takeFirst(queue).failed(REFUSAL);
    } else {
      demand.start(waitedNanos, nowNanos);
      takeFirst(queue).confirmed(requireNonNull(confirmed));
    }
  }

  private Applicant takeFirst(Queue<Group> queue) {
    Iterator<Applicant> statements = queue.element().statements;
    Applicant first = statements.next();
    if (!statements.hasNext()) {
      queue.remove();
    }
    queued--;
    return first;
  }

  private static boolean isLate(@Nullable Group group, long nowNanos) {
    return group != null && nowNanos - group.sinceNanos > Demand.LATE_NANOS;
  }

  /** They get half a slice, or one step if the rest has not paid for the last. */
  private void continueLongStatements(boolean inDebt) {
    if (!longSteps.isEmpty()) {
      long startNanos = clock.nanos();
      do {
        longSteps.remove().run();
      } while (!inDebt && !longSteps.isEmpty() && clock.nanos() - startNanos < SLICE_NANOS / 2);
    }
  }

  /** Returns how long the loop must rest to be within its share again. */
  private long owed(boolean limited, long nowNanos) {
    if (!limited || cpuBudget == 1) {
      share = null;
      return 0;
    }
    long cpuNanos = clock.threadCpuNanos();
    long elsewhereNanos = spentElsewhere.getAsLong();
    if (share == null) {
      share = new CpuShare(cpuBudget, nowNanos);
    } else {
      share.spend(cpuNanos - countedCpuNanos + elsewhereNanos, nowNanos);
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
