package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.dataflow.ViewFailure;
import io.tidemark.dataflow.budget.EpochScheduler;
import io.tidemark.dataflow.budget.WorkClock;
import io.tidemark.dataflow.schedule.StageSchedule;
import io.tidemark.plan.catalog.SkippedRows;
import io.tidemark.plan.state.ViewWork;
import io.tidemark.types.HeapGuard;
import io.tidemark.types.RelationId;
import io.tidemark.types.WorkLimit;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Charges one lane's time and memory to the task that is at work. */
final class ViewMeter implements WorkLimit {
  /** A view whose every step is shorter holds up no epoch that is sized by time. */
  private static final long NOTICED_NANOS = 200_000;

  private static final long SAMPLE_NANOS = 1_000_000;
  private static final int QUESTIONS_PER_LOOK = 256;

  /** No pacing makes one row cheaper, so formulas that take this long for each row are stopped. */
  private static final Duration LONGEST_ROW = Duration.ofSeconds(10);

  private static final long NO_BATCH = Long.MIN_VALUE;

  private final LongSupplier clockNanos;
  private final LongSupplier cpuNanos;
  private final Function<RelationId, HeapGuard.Account> accounts;
  private final StageSchedule schedule;
  private final List<ViewFailure.Culprit> culprits;

  /** By task, since the costs were last taken. */
  private final long[] nanosByTask;

  private final long[] rowsByTask;
  private final long[] writtenByTask;
  private final BitSet charged = new BitSet();
  private final Map<RelationId, ViewWork> costs = new HashMap<>();
  private Predicate<Map<RelationId, ViewWork>> listener = _ -> true;
  private int questions;
  private long unreportedNanos;
  private long unchargedNanos;
  private long sampledNanos;
  private long sampledCpuNanos;
  private final Map<ViewFailure.Culprit, Long> nanosByOperator = new HashMap<>();
  private StageSchedule.@Nullable Task current;
  private long sinceNanos;

  /** The work on the batch that is being sent, or far below zero. */
  private long batchNanos = NO_BATCH;

  /** How many rows formulas have been given in that time. */
  private long batchRows;

  ViewMeter(
      WorkClock clock, Function<RelationId, HeapGuard.Account> accounts, StageSchedule schedule) {
    this.schedule = schedule;
    culprits = schedule.tasks().stream().map(schedule::culpritFor).toList();
    nanosByTask = new long[schedule.tasks().size()];
    rowsByTask = new long[nanosByTask.length];
    writtenByTask = new long[nanosByTask.length];
    clockNanos = clock.nanos();
    cpuNanos = clock.cpuNanos();
    this.accounts = accounts;
  }

  /** Charges a task, or with null none, from now on. Returns the one that was charged. */
  StageSchedule.@Nullable Task charge(StageSchedule.@Nullable Task task) {
    StageSchedule.Task before = current;
    var _ = countUpTo(clockNanos.getAsLong());
    current = task;
    HeapGuard.chargeTo(task == null ? null : accounts.apply(task.view()));
    return before;
  }

  /** Does the charged task's work on one batch, and fails its view if its formulas never end. */
  <T> T overBatch(Supplier<T> work) {
    long outer = batchNanos;
    long outerRows = batchRows;
    batchNanos = 0;
    batchRows = 0;
    try {
      return over(work);
    } finally {
      batchNanos = outer;
      batchRows = outerRows;
    }
  }

  /** Gives formulas the time for so many more rows. They work by column, so no one row is timed. */
  void allowFor(int rows) {
    batchRows += rows;
  }

  /** Never says so. Formulas ask between their rows, which lets a step of seconds be reported. */
  @Override
  public boolean isReached() {
    if (++questions % QUESTIONS_PER_LOOK == 0) {
      long now = clockNanos.getAsLong();
      if (now - sinceNanos > EpochScheduler.SLICE_NANOS) {
        batchNanos += countUpTo(now);
      }
      if (current != null && batchNanos / Math.max(1, batchRows) > LONGEST_ROW.toNanos()) {
        throw ViewFailure.because(
            current.culprit(),
            "its expressions take more than %d s for one row".formatted(LONGEST_ROW.toSeconds()));
      }
    }
    return false;
  }

  /** Returns the work since the last count. */
  private long countUpTo(long now) {
    StageSchedule.Task task = current;
    long nanos = now - sinceNanos;
    long worked = withoutWaits(nanos, now);
    sinceNanos = now;
    if (task == null) {
      unchargedNanos += worked;
      return worked;
    }
    add(task, worked);
    if (nanos > NOTICED_NANOS) {
      nanosByOperator.merge(culprits.get(task.number()), nanos, Long::sum);
    }
    unreportedNanos += worked;
    if (unreportedNanos > EpochScheduler.SLICE_NANOS) {
      unreportedNanos = 0;
      if (!listener.test(costsSoFar())) {
        throw ViewFailure.because(task.culprit(), "its epoch has been given up");
      }
    }
    return worked;
  }

  /** Works as {@link Dataflow#reportCostsTo} does. */
  void reportTo(Predicate<Map<RelationId, ViewWork>> next) {
    listener = next;
  }

  /**
   * Returns about how much of a step the lane had a CPU. On a busy machine any view can seem costly
   * otherwise. The thread's own clock is too slow to read for each step.
   */
  private long withoutWaits(long stepNanos, long now) {
    if (now - sampledNanos <= SAMPLE_NANOS || stepNanos == 0) {
      return stepNanos;
    }
    long cpu = cpuNanos.getAsLong();
    if (cpu == 0) {
      return stepNanos;
    }
    long used = cpu - sampledCpuNanos;
    sampledNanos = now;
    sampledCpuNanos += used;
    return Math.clamp(used, 0, Math.max(0, stepNanos));
  }

  /** Returns a task's time since the costs were last taken. */
  long nanosOf(StageSchedule.Task task) {
    return nanosByTask[task.number()];
  }

  void add(StageSchedule.Task task, long nanos) {
    nanosByTask[task.number()] += nanos;
    charged.set(task.number());
  }

  /** Counts rows that a task takes from another relation. */
  void countInput(StageSchedule.Task task, int rows) {
    rowsByTask[task.number()] += rows;
    charged.set(task.number());
  }

  /** Counts rows that the task at work has written, if its table is a view's own. */
  void countOutput(int rows) {
    if (current != null && current.isStored() && SkippedRows.viewOf(current.view()).isEmpty()) {
      writtenByTask[current.number()] += rows;
    }
  }

  /** Works as {@link Dataflow#read} does. */
  int read(RelationId source, IntSupplier poll) {
    charge(null);
    long before = unchargedNanos;
    int events = poll.getAsInt();
    if (events > 0) {
      charge(null);
      long nanos = unchargedNanos - before;
      costs.merge(source, new ViewWork(nanos, 0, 0), ViewWork::plus);
    }
    return events;
  }

  /** Returns what each view and source has cost since the last call. */
  Map<RelationId, ViewWork> takeCosts() {
    Map<RelationId, ViewWork> taken = costsSoFar();
    for (int task = charged.nextSetBit(0); task >= 0; task = charged.nextSetBit(task + 1)) {
      nanosByTask[task] = 0;
      rowsByTask[task] = 0;
      writtenByTask[task] = 0;
    }
    charged.clear();
    costs.clear();
    unreportedNanos = 0;
    return taken;
  }

  private Map<RelationId, ViewWork> costsSoFar() {
    Map<RelationId, ViewWork> taken = new HashMap<>(costs);
    for (int task = charged.nextSetBit(0); task >= 0; task = charged.nextSetBit(task + 1)) {
      RelationId view = schedule.tasks().get(task).view();
      taken.merge(
          SkippedRows.viewOf(view).orElse(view),
          new ViewWork(nanosByTask[task], rowsByTask[task], writtenByTask[task]),
          ViewWork::plus);
    }
    return taken;
  }

  /** Works as {@link Dataflow#takeBusiest} does. */
  Dataflow.@Nullable Busiest takeBusiest() {
    if (nanosByOperator.isEmpty()) {
      return null;
    }
    Map<RelationId, Long> nanosByView = new HashMap<>();
    nanosByOperator.forEach(
        (operator, nanos) -> nanosByView.merge(operator.view(), nanos, Long::sum));
    Map.Entry<RelationId, Long> most =
        Collections.max(nanosByView.entrySet(), Map.Entry.comparingByValue());
    nanosByOperator.keySet().removeIf(operator -> !operator.view().equals(most.getKey()));
    ViewFailure.Culprit culprit =
        Collections.max(nanosByOperator.entrySet(), Map.Entry.comparingByValue()).getKey();
    nanosByOperator.clear();
    return new Dataflow.Busiest(culprit, most.getValue());
  }
}
