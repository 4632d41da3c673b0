package io.tidemark.sql.optimize;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.plan.Rel;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Plans an aggregate that sums distinct intervals. An accumulator's set knows them only by their
 * length, in which a month is 30 days, whereas a group keeps its key as it was written. So they are
 * grouped first, and come to a plain sum as rows of their own.
 */
final class DistinctIntervals {
  private DistinctIntervals() {}

  static boolean areSummedBy(LogicalNode.Aggregation call) {
    return call.distinct()
        && call.function() == AggregateCall.Function.SUM
        && call.argument() != null
        && call.argument().type().kind() == SqlType.Kind.INTERVAL;
  }

  /** {@code input} gives the aggregate's rows with just these values, each of them once. */
  static Rel.Aggregate plan(
      List<ColumnRef> keys,
      Map<ColumnRef, LogicalNode.Aggregation> calls,
      Function<Stream<Expr>, PlanLayout> input) {
    Map<ColumnRef, LogicalNode.Aggregation> sums =
        Maps.filterValues(calls, DistinctIntervals::areSummedBy);
    // Each other call has a filter, which is NULL in the rows that are added.
    Stream<Expr> others =
        calls.values().stream()
            .filter(call -> !areSummedBy(call))
            .flatMap(call -> Stream.concat(call.expressions(), Stream.of(filterOf(call))));
    PlanLayout rows = input.apply(Stream.concat(keys.stream(), others));
    List<Expr> columns = Exprs.concat(rows.values(), sums.keySet());
    List<Rel> branches = new ArrayList<>();
    branches.add(padded(rows, Exprs.zip(rows.values(), rows.values()), columns));
    sums.forEach((column, call) -> {
      Expr value = Exprs.when(filterOf(call), requireNonNull(call.argument()));
      PlanLayout some = input.apply(Stream.concat(keys.stream(), Stream.of(value)));
      Rel groups = new Rel.Aggregate(some.rel(), some.positionsOf(some.values()), List.of());
      Map<Expr, Expr> given =
          Exprs.zip(
              Exprs.<Expr>concat(keys, List.of(column)), Exprs.<Expr>concat(keys, List.of(value)));
      branches.add(padded(new PlanLayout(groups, some.values()), given, columns));
    });
    PlanLayout all = new PlanLayout(new Rel.Union(List.copyOf(branches)), columns);
    List<AggregateCall> lowered = new ArrayList<>();
    calls.forEach((column, call) ->
        lowered.add(
            all.lower(
                areSummedBy(call)
                    ? LogicalNode.Aggregation.of(call.function(), column)
                    : new LogicalNode.Aggregation(
                        call.function(), call.argument(), call.distinct(), filterOf(call)),
                column.type())));
    return new Rel.Aggregate(all.rel(), all.positionsOf(keys), List.copyOf(lowered));
  }

  private static Expr filterOf(LogicalNode.Aggregation call) {
    return requireNonNullElse(call.filter(), Exprs.TRUE);
  }

  /** Returns rows in which the columns that are not given one of their values are NULL. */
  private static Rel padded(PlanLayout rows, Map<Expr, Expr> given, List<Expr> columns) {
    return new Rel.Project(
        rows.rel(),
        Expr.map(
            columns,
            column ->
                given.containsKey(column)
                    ? new ColumnRef(
                        rows.positionOf(requireNonNull(given.get(column))), column.type())
                    : Exprs.nullOf(column.type())));
  }
}
