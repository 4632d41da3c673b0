package io.tidemark.sql.logical;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.tidemark.expression.function.Functions;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.plan.Rel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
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
    boolean countsEvents = anyOwn(join.right(), outer, Domains::isEvents);
    return anyOwn(join.right(), outer, Domains::mayFail)
        ? new LogicalNode.Join(
            join.kind(),
            join.left(),
            mapDomains(
                join.right(),
                outer,
                keys ->
                    filtered(
                        keys.input(),
                        join.left(),
                        conditions,
                        countsEvents ? unusedTotals(keys) : Set.of())),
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

  /**
   * Returns the aggregates among the outer rows that a subquery does not read. A threshold on one
   * guards none of its formulas, and what it has counted of events must outlast a new threshold.
   */
  private static Set<ColumnRef> unusedTotals(LogicalNode.Extend keys) {
    return Sets.difference(
        totalsBehind(keys, LogicalNodes.columns(keys)),
        totalsBehind(keys, keys.definitions().keySet()));
  }

  /** Returns the results of aggregates from which some columns of a plan are computed. */
  private static Set<ColumnRef> totalsBehind(LogicalNode node, Set<ColumnRef> columns) {
    Set<ColumnRef> totals = new HashSet<>();
    Set<ColumnRef> read = new HashSet<>(columns);
    if (node instanceof LogicalNode.Aggregate aggregate) {
      totals.addAll(Sets.intersection(aggregate.calls().keySet(), columns));
    } else if (node instanceof LogicalNode.Extend extend) {
      read.addAll(Exprs.columns(Maps.filterKeys(extend.definitions(), columns::contains).values()));
    }
    LogicalNodes.inputs(node).forEach(input -> totals.addAll(totalsBehind(input, read)));
    return totals;
  }

  /** Replaces the copy of the outer rows below the keys of each domain. */
  private static LogicalNode mapDomains(
      LogicalNode node, Set<ColumnRef> outer, Function<LogicalNode.Extend, LogicalNode> newCopy) {
    if (!isDomain(node, outer)) {
      return LogicalNodes.mapInputs(node, input -> mapDomains(input, outer, newCopy));
    }
    return LogicalNodes.mapInputs(
        node, keys -> LogicalNodes.mapInputs(keys, _ -> newCopy.apply((LogicalNode.Extend) keys)));
  }

  private static LogicalNode filtered(
      LogicalNode copy, LogicalNode left, List<Expr> conditions, Set<ColumnRef> ignoredTotals) {
    Set<ColumnRef> columns = LogicalNodes.columns(copy);
    List<Expr> tests = new ArrayList<>();
    for (Expr written : conditions) {
      Expr condition = overCopy(written, left, columns);
      // Among rows that tie, the copy is only known to agree with the left on the outer values.
      if (Exprs.readsOnly(condition, columns)
          && !Exprs.anyMatch(condition, Domains::varies)
          && Collections.disjoint(
              ignoredTotals, totalsBehind(copy, Exprs.columns(List.of(condition))))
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
