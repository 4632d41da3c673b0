package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.aggregate.AggregateSpec;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.runner.ErrorLog;
import io.tidemark.dataflow.schedule.StageSchedule;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Defect;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.state.Evidence;
import io.tidemark.storage.ShardWriter;
import io.tidemark.types.HeapGuard;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.text.ShiftedTimes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/**
 * Gathers one lane's {@link Evidence} on the state that an earlier release has left. It must see a
 * shard before the first epoch has changed it.
 */
final class Inquiry {
  private final Catalog catalog;
  private final StageSchedule schedule;
  private final ErrorLog errors;
  private final LongSupplier clockNanos;
  private final Map<Subject, ReplayBudget> budgets = new HashMap<>();

  private record Subject(int task, Evidence wanted) {}

  Inquiry(Catalog catalog, StageSchedule schedule, ErrorLog errors, LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
    this.catalog = catalog;
    this.schedule = schedule;
    this.errors = errors;
  }

  void lookAt(ShardWriter state) {
    long replays =
        catalog
            .views()
            .flatMap(view -> view.defects().stream())
            .map(Defect::wanted)
            .filter(wanted -> wanted != null && wanted.kind() != Evidence.Kind.LONG_GROUPS)
            .count();
    for (StageSchedule.Task task : schedule.tasks()) {
      for (Defect defect : catalog.find(task.view()).map(Relation::defects).orElse(List.of())) {
        Evidence wanted = defect.wanted();
        if (wanted != null && defect.operator() == task.index() + 1) {
          Subject subject = new Subject(task.number(), wanted);
          ReplayBudget budget =
              budgets.computeIfAbsent(subject, _ -> new ReplayBudget(replays, clockNanos));
          OptionalLong found =
              gather(wanted, task, new InputReplay(catalog, schedule, state, budget), state);
          errors.addCondition(wanted.report(task.view(), defect.operator(), found));
        }
      }
    }
  }

  private static OptionalLong gather(
      Evidence wanted, StageSchedule.Task task, InputReplay replay, ShardWriter state) {
    Runnable compute =
        () -> {
          if (wanted.edge() == Evidence.CONDITION) {
            replay.pair(task);
          } else {
            replay.along(task, task.node().edges().get(wanted.edge()), _ -> {});
          }
        };
    try {
      return switch (wanted.kind()) {
        case LONG_GROUPS -> vote(LongGroups.areIn((OperatorNode.Grouping) task.node(), state));
        case OTHER_TOTALS -> compareTotals(task, replay);
        case CHANGED_ZONES -> vote(ShiftedTimes.areMetBy(compute) || !replay.isWhole());
        case COSTLY_ROWS -> {
          compute.run();
          yield vote(
              replay.failures().contains(SqlState.PROGRAM_LIMIT_EXCEEDED) || !replay.isWhole());
        }
      };
    } catch (HeapGuard.Exhausted | SqlException | ArithmeticException _) {
      // Input that is too large to compute must not keep the cluster from starting.
      return wanted.kind() == Evidence.Kind.OTHER_TOTALS ? OptionalLong.empty() : vote(true);
    }
  }

  private static OptionalLong vote(boolean confirms) {
    return OptionalLong.of(confirms ? 1 : 0);
  }

  private static OptionalLong compareTotals(StageSchedule.Task task, InputReplay replay) {
    OperatorNode.Grouping node = (OperatorNode.Grouping) task.node();
    AggregateSpec exact = node.spec().unrounded();
    TotalsChecksum checksum = new TotalsChecksum(exact);
    node.edges().forEach(edge -> replay.along(task, edge, checksum::subtractInput));
    replay.groupsOf(task, exact, checksum::addGroups);
    return replay.isWhole() && replay.failures().isEmpty()
        ? checksum.result()
        : OptionalLong.empty();
  }
}
