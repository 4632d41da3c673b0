package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.dataflow.ViewFailure;
import io.tidemark.dataflow.schedule.StageSchedule;
import io.tidemark.types.HeapGuard;
import io.tidemark.types.RelationId;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Charges one lane's time and memory to the task that is at work. */
final class ViewMeter {
  /** A view whose every step is shorter holds up no epoch that is sized by time. */
  private static final long NOTICED_NANOS = 200_000;

  private final LongSupplier clockNanos;
  private final Function<RelationId, HeapGuard.Account> accounts;
  private final Function<StageSchedule.Task, ViewFailure.Culprit> culprits;
  private final Map<ViewFailure.Culprit, Long> nanosByOperator = new HashMap<>();
  private StageSchedule.@Nullable Task current;
  private long sinceNanos;

  ViewMeter(
      LongSupplier clockNanos,
      Function<RelationId, HeapGuard.Account> accounts,
      Function<StageSchedule.Task, ViewFailure.Culprit> culprits) {
    this.culprits = culprits;
    this.clockNanos = clockNanos;
    this.accounts = accounts;
  }

  /** Charges a task, or with null none, from now on. Returns the one that was charged. */
  StageSchedule.@Nullable Task charge(StageSchedule.@Nullable Task task) {
    StageSchedule.Task before = current;
    long now = clockNanos.getAsLong();
    if (before != null && now - sinceNanos > NOTICED_NANOS) {
      nanosByOperator.merge(culprits.apply(before), now - sinceNanos, Long::sum);
    }
    current = task;
    sinceNanos = now;
    HeapGuard.chargeTo(task == null ? null : accounts.apply(task.view()));
    return before;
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
