package io.tidemark.sql.logical;

import io.tidemark.expression.function.Functions;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.plan.Rel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Keeps a correlated subquery from failing for outer rows that do not need it. It is computed for
 * its domain, the distinct values of a copy of the outer rows. That is the only part of a join's
 * right side that has the columns of its left.
 */
public final class Domains {
  private Domains() {}

  /** Returns a join whose right side may leave out the left rows that fail some conditions. */
  public static LogicalNode.Join narrowed(LogicalNode.Join join, List<Expr> conditions) {
    if (conditions.isEmpty() || join.kind() == Rel.JoinKind.FULL) {
      return join;
    }
    Set<ColumnRef> outer = LogicalNodes.columns(join.left());
    // What a subquery has counted of events must outlast a change of the conditions. If those
    // filter events themselves, such a change needs history anyway.
    boolean countsEvents = anyOwn(join.right(), outer, Domains::isEvents);
    return anyOwn(join.right(), outer, Domains::mayFail)
            && (!countsEvents || passesEvents(join.left()))
        ? new LogicalNode.Join(
            join.kind(),
            join.left(),
            narrowed(join.right(), join.left(), outer, conditions),
            join.conditions())
        : join;
  }

  private static boolean isDomain(LogicalNode node, Set<ColumnRef> outer) {
    return node instanceof LogicalNode.Aggregate aggregate
        && aggregate.input() instanceof LogicalNode.Extend keys
        && !Collections.disjoint(LogicalNodes.columns(keys.input()), outer);
  }

  /** Tests the operators of a subquery, without those of its domain. */
  private static boolean anyOwn(
      LogicalNode node, Set<ColumnRef> outer, Predicate<LogicalNode> test) {
    return !isDomain(node, outer)
        && (test.test(node)
            || LogicalNodes.inputs(node).stream().anyMatch(input -> anyOwn(input, outer, test)));
  }

  private static boolean mayFail(LogicalNode node) {
    return LogicalNodes.expressions(node).anyMatch(Failures::arePossible);
  }

  private static boolean isEvents(LogicalNode node) {
    return node instanceof LogicalNode.Scan scan && scan.events();
  }

  private static boolean passesEvents(LogicalNode node) {
    return (node instanceof LogicalNode.Extend || node instanceof LogicalNode.Filter)
        ? passesEvents(LogicalNodes.inputs(node).getFirst())
        : isEvents(node);
  }

  private static LogicalNode narrowed(
      LogicalNode node, LogicalNode left, Set<ColumnRef> outer, List<Expr> conditions) {
    if (!isDomain(node, outer)) {
      return LogicalNodes.mapInputs(node, input -> narrowed(input, left, outer, conditions));
    }
    return LogicalNodes.mapInputs(
        node, keys -> LogicalNodes.mapInputs(keys, copy -> filtered(copy, left, conditions)));
  }

  private static LogicalNode filtered(LogicalNode copy, LogicalNode left, List<Expr> conditions) {
    Set<ColumnRef> columns = LogicalNodes.columns(copy);
    List<Expr> tests = new ArrayList<>();
    for (Expr written : conditions) {
      Expr condition = overCopy(written, left, columns);
      // Among rows that tie, the copy is only known to agree with the left on the outer values.
      if (Exprs.readsOnly(condition, columns)
          && !Exprs.anyMatch(condition, Domains::varies)
          && Sorts.withoutTies(copy, Exprs.columns(List.of(condition))).equals(copy)) {
        tests.add(needed(condition));
      }
    }
    return LogicalNodes.filter(copy, tests);
  }

  /** Writes out the computed columns that the copy goes without. */
  private static Expr overCopy(Expr condition, LogicalNode left, Set<ColumnRef> columns) {
    if (Exprs.readsOnly(condition, columns)) {
      return condition;
    }
    return switch (left) {
      case LogicalNode.Extend(var input, var definitions)
          when Exprs.canInline(condition, definitions) ->
          overCopy(Exprs.substitute(condition, definitions), input, columns);
      case LogicalNode.Join join -> overCopy(condition, join.left(), columns);
      case LogicalNode.Ordered note -> overCopy(condition, note.input(), columns);
      default -> condition;
    };
  }

  private static boolean varies(Expr expr) {
    return expr instanceof Expr.Call call
        && (call.function().equals("now") || SessionFunctions.hasEffect(call.function()));
  }

  /** A row whose condition fails stays in, and raises that error on the left. */
  private static Expr needed(Expr condition) {
    return condition instanceof Expr.Call call && call.function().equals(Functions.IS_NEEDED)
        ? condition
        : Exprs.test(Functions.IS_NEEDED, Failures.valueOrNull(Exprs.test("is true", condition)));
  }
}
