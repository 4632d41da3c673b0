package io.tidemark.sql.logical;

import com.google.common.collect.Sets;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.plan.Rel.JoinKind;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Narrows {@link Domains} by the conditions that only a query can afford: those on the time, and IN
 * and EXISTS. A view would need further state for them.
 */
public final class QueryDomains {
  private QueryDomains() {}

  public static LogicalNode narrowed(LogicalNode plan) {
    LogicalNode node = LogicalNodes.mapInputs(plan, QueryDomains::narrowed);
    return switch (node) {
      case LogicalNode.Filter(var input, var conditions) -> {
        List<Expr> timed = Exprs.conjuncts(conditions).stream().filter(Domains::readsTime).toList();
        yield timed.isEmpty()
            ? node
            : new LogicalNode.Filter(
                mapJoins(input, join -> Domains.narrowedAtOneTime(join, timed)), conditions);
      }
      case LogicalNode.Join test when isTest(test) && canRepeat(test) ->
          new LogicalNode.Join(
              test.kind(),
              mapJoins(test.left(), join -> Domains.mapCopies(join, copy -> tested(copy, test))),
              test.right(),
              test.conditions());
      default -> node;
    };
  }

  private static boolean isTest(LogicalNode.Join join) {
    return join.kind() == JoinKind.SEMI || join.kind() == JoinKind.ANTI;
  }

  /** It must give the same for the copy, and not fail for rows that would never have reached it. */
  private static boolean canRepeat(LogicalNode.Join test) {
    return !Domains.mayFail(test) && isPlain(test.right(), LogicalNodes.columns(test.left()));
  }

  private static boolean isPlain(LogicalNode node, Set<ColumnRef> outer) {
    boolean choosesNoTies =
        switch (node) {
          case LogicalNode.Scan _, LogicalNode.Values _, LogicalNode.Filter _ -> true;
          case LogicalNode.Extend _, LogicalNode.Join _, LogicalNode.Union _ -> true;
          case LogicalNode.Aggregate aggregate ->
              aggregate.calls().values().stream().noneMatch(Sorts::collects);
          default -> false;
        };
    return choosesNoTies
        && !Domains.mayFail(node)
        && Collections.disjoint(LogicalNodes.columns(node), outer)
        && LogicalNodes.inputs(node).stream().allMatch(input -> isPlain(input, outer));
  }

  private static LogicalNode tested(LogicalNode copy, LogicalNode.Join test) {
    Set<ColumnRef> read =
        Sets.difference(Exprs.columns(test.conditions()), LogicalNodes.columns(test.right()));
    return LogicalNodes.columns(copy).containsAll(read) && Domains.agreesOn(copy, read)
        ? new LogicalNode.Join(test.kind(), copy, test.right(), test.conditions())
        : copy;
  }

  /**
   * Changes the joins whose left rows arrive as they are. A row that has lost its partners must
   * meet nothing on the way that can fail for that.
   */
  private static LogicalNode mapJoins(LogicalNode node, UnaryOperator<LogicalNode.Join> change) {
    return switch (node) {
      case LogicalNode.Filter _, LogicalNode.Extend _ when !Domains.mayFail(node) ->
          LogicalNodes.mapInputs(node, input -> mapJoins(input, change));
      case LogicalNode.Join join when join.kind() != JoinKind.FULL -> {
        LogicalNode.Join own = change.apply(join);
        yield Domains.mayFail(join)
            ? own
            : new LogicalNode.Join(
                own.kind(), mapJoins(own.left(), change), own.right(), own.conditions());
      }
      default -> node;
    };
  }
}
