package io.tidemark.sql.bind.query;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.plan.WindowCall;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.sql.logical.LogicalNodes;
import io.tidemark.sql.subquery.Subqueries;
import io.tidemark.types.SqlException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Plans one ASOF JOIN, as a window over the rows of both sides. Its partitions are the join's keys,
 * its order is the time, and the rows of the right side are marked.
 */
final class AsOfJoin {
  private static final Set<String> INEQUALITIES = Set.of(">=", ">", "<=", "<");

  private final LogicalNode left;
  private final LogicalNode right;
  private final Set<ColumnRef> leftColumns;
  private final Set<ColumnRef> rightColumns;
  private final boolean keepsUnmatched;
  private final Binding binding;

  /** The columns of the union, by what each side puts into them. */
  private final Map<Sides, ColumnRef> columns = new LinkedHashMap<>();

  // What a row must meet to match any other.
  private final List<Expr> leftConditions = new ArrayList<>();
  private final List<Expr> rightConditions = new ArrayList<>();

  private record Sides(Expr left, Expr right) {}

  AsOfJoin(LogicalNode left, LogicalNode right, boolean keepsUnmatched, Binding binding) {
    this.left = left;
    this.right = right;
    this.keepsUnmatched = keepsUnmatched;
    this.binding = binding;
    leftColumns = LogicalNodes.columns(left);
    rightColumns = LogicalNodes.columns(right);
  }

  /** Returns the joined rows, which have the columns of both sides. */
  LogicalNode on(List<Expr> conditions) {
    List<Expr.Call> inequalities = new ArrayList<>();
    for (Expr condition : Exprs.conjuncts(conditions)) {
      if (Subqueries.occurIn(condition)) {
        throw SqlException.unsupported("a subquery in the ON clause of an ASOF JOIN");
      } else if (!reads(condition, leftColumns)) {
        rightConditions.add(condition);
      } else if (!reads(condition, rightColumns)) {
        leftConditions.add(condition);
      } else if (condition instanceof Expr.Call call && INEQUALITIES.contains(call.function())) {
        inequalities.add(call);
      } else if (condition instanceof Expr.Call call
          && Set.of("=", Exprs.NOT_DISTINCT).contains(call.function())) {
        columnFor(compared(call));
      } else {
        throw misuse();
      }
    }
    if (inequalities.size() != 1) {
      throw misuse();
    }
    return nearest(List.copyOf(columns.values()), inequalities.getFirst());
  }

  private LogicalNode nearest(List<ColumnRef> keys, Expr.Call inequality) {
    boolean looksBack =
        inequality.function().startsWith(">")
            == reads(inequality.arguments().getFirst(), leftColumns);
    Sides times = compared(inequality);
    // A left row that cannot match has no time, which puts it beyond all right rows.
    ColumnRef time =
        columnFor(
            keepsUnmatched && !leftConditions.isEmpty()
                ? new Sides(Exprs.when(Exprs.and(leftConditions), times.left), times.right)
                : times);
    ColumnRef isRight = columnFor(new Sides(Exprs.FALSE, Exprs.TRUE));
    boolean rightRowsFirst = looksBack == inequality.function().endsWith("=");
    List<LogicalNode.Order> order =
        List.of(
            new LogicalNode.Order(time, false, looksBack),
            new LogicalNode.Order(isRight, rightRowsFirst, false));

    Map<ColumnRef, WindowCall> calls = new LinkedHashMap<>();
    UnaryOperator<ColumnRef> ofMatch =
        column -> {
          ColumnRef result = binding.ids().next(column.type());
          calls.put(
              result,
              new WindowCall(
                  looksBack ? WindowCall.Function.PREVIOUS_MARKED : WindowCall.Function.NEXT_MARKED,
                  List.of(column, isRight),
                  WindowCall.Frame.DEFAULT,
                  column.type()));
          return result;
        };
    Map<ColumnRef, Expr> outputs = new LinkedHashMap<>();
    for (ColumnRef own : leftColumns) {
      outputs.put(own, carrier(new Sides(own, Exprs.nullOf(own.type())), Sides::left));
    }
    for (ColumnRef own : rightColumns) {
      outputs.put(
          own, ofMatch.apply(carrier(new Sides(Exprs.nullOf(own.type()), own), Sides::right)));
    }
    List<Expr> wanted = new ArrayList<>(List.of(Exprs.not(isRight)));
    if (!keepsUnmatched) {
      wanted.add(Exprs.isNotNull(ofMatch.apply(isRight)));
    }
    LogicalNode window = new LogicalNode.Window(union(), keys, order, order.size(), calls);
    return LogicalNodes.extend(LogicalNodes.filter(window, wanted), outputs);
  }

  private LogicalNode union() {
    return new LogicalNode.Union(
        List.of(
            new LogicalNode.Branch(
                keepsUnmatched ? left : LogicalNodes.filter(left, leftConditions),
                columns.keySet().stream().map(Sides::left).toList()),
            new LogicalNode.Branch(
                LogicalNodes.filter(right, rightConditions),
                columns.keySet().stream().map(Sides::right).toList())),
        List.copyOf(columns.values()));
  }

  /**
   * Returns a comparison's operands in one type, and leaves out the right rows with a NULL there.
   */
  private Sides compared(Expr.Call comparison) {
    List<Expr> operands = binding.typing().unify(comparison.arguments(), "ASOF JOIN");
    List<Expr> pair = reads(operands.getFirst(), leftColumns) ? operands : operands.reversed();
    if (reads(pair.getFirst(), rightColumns) || reads(pair.getLast(), leftColumns)) {
      throw misuse();
    }
    if (!comparison.function().equals(Exprs.NOT_DISTINCT)) {
      rightConditions.add(Exprs.isNotNull(pair.getLast()));
    }
    return new Sides(pair.getFirst(), pair.getLast());
  }

  /** Returns the column that has one side's value. A key or a time needs no second one. */
  private ColumnRef carrier(Sides alone, Function<Sides, Expr> side) {
    return columnFor(
        columns.keySet().stream()
            .filter(each -> side.apply(each).equals(side.apply(alone)))
            .findFirst()
            .orElse(alone));
  }

  private ColumnRef columnFor(Sides values) {
    return columns.computeIfAbsent(values, _ -> binding.ids().next(values.left.type()));
  }

  private static boolean reads(Expr value, Set<ColumnRef> side) {
    return !Collections.disjoint(Exprs.columnUses(value), side);
  }

  private static SqlException misuse() {
    return SqlException.unsupported(
        "an ASOF JOIN that does not compare its two sides by exactly one of >=, >, <= and <, and otherwise only by equalities,");
  }
}
