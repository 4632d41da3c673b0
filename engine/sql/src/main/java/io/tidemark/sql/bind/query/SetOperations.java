package io.tidemark.sql.bind.query;

import com.google.common.collect.Streams;
import io.tidemark.expression.function.Functions;
import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.plan.Rel.JoinKind;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.BoundQuery;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.OutputColumn;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.sql.logical.LogicalNodes;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Expresses UNION, INTERSECT and EXCEPT with UNION ALL, grouping and joins. */
final class SetOperations {
  private final Binding binding;

  SetOperations(Binding binding) {
    this.binding = binding;
  }

  BoundQuery combine(String operator, boolean all, BoundQuery left, BoundQuery right) {
    if (left.outputs().size() != right.outputs().size()) {
      throw Errors.syntax("each " + operator + " query must have the same number of columns");
    }
    List<List<Expr>> pairs =
        Streams.zip(
                left.values().stream(),
                right.values().stream(),
                (first, second) -> binding.typing().unify(List.of(first, second), operator))
            .toList();
    LogicalNode.Branch first =
        new LogicalNode.Branch(left.node(), pairs.stream().map(List::getFirst).toList());
    LogicalNode.Branch second =
        new LogicalNode.Branch(right.node(), pairs.stream().map(List::getLast).toList());
    List<ColumnRef> columns = binding.ids().next(Exprs.types(first.values()));
    LogicalNode rows =
        switch (operator) {
          case "UNION" -> union(first, second, columns);
          case "INTERSECT" ->
              all
                  ? count(true, first, second, columns)
                  : compare(JoinKind.SEMI, first, second, columns);
          default ->
              all
                  ? count(false, first, second, columns)
                  : compare(JoinKind.ANTI, first, second, columns);
        };
    return new BoundQuery(
        all ? rows : LogicalNodes.distinct(rows, columns),
        OutputColumn.withValues(left.outputs(), columns));
  }

  private static LogicalNode union(
      LogicalNode.Branch first, LogicalNode.Branch second, List<ColumnRef> columns) {
    // A long chain stays one wide operator.
    List<LogicalNode.Branch> earlier =
        first.input() instanceof LogicalNode.Union union && first.values().equals(union.columns())
            ? union.branches()
            : List.of(first);
    return new LogicalNode.Union(
        Stream.concat(earlier.stream(), Stream.of(second)).toList(), columns);
  }

  private LogicalNode compare(
      JoinKind kind, LogicalNode.Branch first, LogicalNode.Branch second, List<ColumnRef> columns) {
    List<ColumnRef> rightKeys = binding.ids().next(Exprs.types(columns));
    LogicalNode left = LogicalNodes.extend(first.input(), Exprs.zip(columns, first.values()));
    LogicalNode right = LogicalNodes.extend(second.input(), Exprs.zip(rightKeys, second.values()));
    return new LogicalNode.Join(kind, left, right, Exprs.notDistinct(columns, rightKeys));
  }

  /** With ALL, the numbers of a row's copies on both sides tell how often it is in the result. */
  private LogicalNode count(
      boolean intersects,
      LogicalNode.Branch first,
      LogicalNode.Branch second,
      List<ColumnRef> columns) {
    ColumnRef isFirst = binding.ids().next(SqlType.BOOLEAN);
    LogicalNode both =
        new LogicalNode.Union(
            List.of(tagged(first, Exprs.TRUE), tagged(second, Exprs.FALSE)),
            Exprs.concat(columns, List.of(isFirst)));
    List<ColumnRef> counts = binding.ids().next(List.of(SqlType.BIGINT, SqlType.BIGINT));
    List<LogicalNode.Aggregation> calls =
        Stream.of(isFirst, Exprs.not(isFirst))
            .map(side ->
                new LogicalNode.Aggregation(AggregateCall.Function.COUNT, null, false, side))
            .toList();
    ColumnRef times = binding.ids().next(SqlType.BIGINT);
    LogicalNode counted =
        LogicalNodes.extend(
            new LogicalNode.Aggregate(both, columns, Exprs.zip(counts, calls)),
            Map.of(times, Functions.call(intersects ? "least" : "-", List.copyOf(counts))));
    return new LogicalNode.Repeat(
        LogicalNodes.filter(counted, List.of(Exprs.test(">", times, Exprs.bigint(0)))), times);
  }

  private static LogicalNode.Branch tagged(LogicalNode.Branch branch, Expr tag) {
    return new LogicalNode.Branch(branch.input(), Exprs.concat(branch.values(), List.of(tag)));
  }
}
