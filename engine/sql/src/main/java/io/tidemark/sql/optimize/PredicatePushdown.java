package io.tidemark.sql.optimize;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.plan.Rel.JoinKind;
import io.tidemark.sql.logical.Domains;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.Failures;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.sql.logical.LogicalNodes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Moves each condition as close to the scans as it can go. */
final class PredicatePushdown {
  private PredicatePushdown() {}

  /** Returns a plan for the rows of the node that meet the conditions. */
  static LogicalNode push(LogicalNode node, List<Expr> given) {
    List<Expr> conditions = simplified(given);
    return switch (node) {
      case LogicalNode.Scan _, LogicalNode.Values _ -> LogicalNodes.filter(node, conditions);
      case LogicalNode.Filter filter ->
          push(filter.input(), Exprs.concat(filter.conditions(), conditions));
      case LogicalNode.Barrier barrier -> throughBarrier(barrier, conditions);
      case LogicalNode.Extend extend -> throughExtend(extend, conditions);
      case LogicalNode.Union union -> throughUnion(union, conditions);
      case LogicalNode.Join join ->
          throughJoin((LogicalNode.Join) withNarrowDomains(join, conditions), conditions);
      case LogicalNode.Aggregate aggregate ->
          through(
              node,
              conditions,
              c -> !aggregate.keys().isEmpty() && Exprs.readsOnly(c, aggregate.keys()));
      case LogicalNode.Repeat _, LogicalNode.Ordered _ -> through(node, conditions, _ -> true);
      case LogicalNode.Unnest unnest ->
          through(node, conditions, c -> Exprs.readsOnly(c, LogicalNodes.columns(unnest.input())));
      case LogicalNode.Sort sort -> through(node, conditions, _ -> !sort.dropsRows());
      case LogicalNode.Window window ->
          window
              .mark()
              .filter(mark -> conditions.contains(Exprs.not(mark)))
              .map(mark -> throughAsOfJoin(window, mark, conditions))
              .orElseGet(
                  () -> through(node, conditions, c -> Exprs.readsOnly(c, window.partition())));
      case LogicalNode.Rank rank ->
          through(
              PlaceBounds.tighten(rank, conditions),
              conditions.stream().filter(c -> !PlaceBounds.isUpperBound(rank, c)).toList(),
              c -> Exprs.readsOnly(c, rank.partition()));
    };
  }

  /** A condition that never holds replaces the others, so that none of them can fail. */
  private static List<Expr> simplified(List<Expr> given) {
    List<Expr> conditions = Exprs.conjuncts(given);
    return conditions.stream().anyMatch(Expr.Literal.class::isInstance)
        ? List.of(Exprs.FALSE)
        : conditions;
  }

  private static LogicalNode through(
      LogicalNode node, List<Expr> conditions, Predicate<Expr> passes) {
    List<Expr> staying = new ArrayList<>(conditions);
    List<Expr> passing = Exprs.take(staying, passes);
    return LogicalNodes.filter(
        LogicalNodes.mapInputs(node, input -> push(input, passing)), staying);
  }

  /** No row of the left side affects another, so they can be filtered first. */
  private static LogicalNode throughAsOfJoin(
      LogicalNode.Window window, Expr isRight, List<Expr> conditions) {
    Set<ColumnRef> inputs = LogicalNodes.columns(window.input());
    List<Expr> staying = new ArrayList<>(conditions);
    List<Expr> passing =
        Exprs.take(staying, c -> Exprs.readsOnly(c, inputs) && !c.equals(Exprs.not(isRight)));
    passing.replaceAll(c ->
        Implications.restrictedColumn(c).filter(window.partition()::contains).isPresent()
            ? c
            : Exprs.or(List.of(isRight, c)));
    return LogicalNodes.filter(
        LogicalNodes.mapInputs(window, input -> push(input, passing)), staying);
  }

  /**
   * The barrier first sinks below the operators that hide no rows, so that a condition is judged
   * with the view's computed columns written out. If what is left can fail, no condition passes:
   * one would choose the hidden rows that it fails on.
   */
  private static LogicalNode throughBarrier(LogicalNode.Barrier barrier, List<Expr> conditions) {
    LogicalNode view = barrier.input();
    boolean hidesNoRows =
        switch (view) {
          case LogicalNode.Extend _, LogicalNode.Aggregate _, LogicalNode.Window _ -> true;
          case LogicalNode.Union _ -> true;
          case LogicalNode.Sort sort -> !sort.dropsRows();
          default -> false;
        };
    if (hidesNoRows) {
      return push(LogicalNodes.mapInputs(view, LogicalNode.Barrier::new), conditions);
    }
    boolean mayFail = LogicalNodes.allExpressions(view).anyMatch(Failures::arePossible);
    return through(barrier, conditions, c -> !mayFail && Failures.tellsNothing(c));
  }

  private static LogicalNode throughExtend(LogicalNode.Extend extend, List<Expr> conditions) {
    List<Expr> staying = new ArrayList<>(conditions);
    List<Expr> passing = takeInlined(staying, List.of(extend.definitions())).getFirst();
    return LogicalNodes.filter(
        new LogicalNode.Extend(push(extend.input(), passing), extend.definitions()), staying);
  }

  private static LogicalNode throughUnion(LogicalNode.Union union, List<Expr> conditions) {
    List<Map<ColumnRef, Expr>> definitions =
        union.branches().stream().map(b -> Exprs.zip(union.columns(), b.values())).toList();
    List<Expr> staying = new ArrayList<>(conditions);
    List<List<Expr>> passing = takeInlined(staying, definitions);
    List<LogicalNode.Branch> branches = new ArrayList<>();
    for (LogicalNode.Branch branch : union.branches()) {
      LogicalNode input = push(branch.input(), passing.get(branches.size()));
      branches.add(new LogicalNode.Branch(input, branch.values()));
    }
    return LogicalNodes.filter(new LogicalNode.Union(branches, union.columns()), staying);
  }

  /** Removes the conditions that stay small, and rewrites them for each set of definitions. */
  private static List<List<Expr>> takeInlined(
      List<Expr> conditions, List<Map<ColumnRef, Expr>> definitions) {
    List<Expr> passing =
        Exprs.take(conditions, c -> definitions.stream().allMatch(d -> Exprs.canInline(c, d)));
    return definitions.stream()
        .map(d -> Expr.map(passing, c -> ConstantFolding.inline(c, d)))
        .toList();
  }

  /** Covers a whole tree of inner joins, since {@link JoinOrder} takes that apart. */
  private static LogicalNode withNarrowDomains(LogicalNode node, List<Expr> above) {
    if (!(node instanceof LogicalNode.Join || node instanceof LogicalNode.Filter)) {
      return node;
    }
    List<Expr> conditions =
        Exprs.conjuncts(Exprs.concat(above, LogicalNodes.expressions(node).toList()));
    LogicalNode narrowed =
        node instanceof LogicalNode.Join join ? Domains.narrowed(join, conditions) : node;
    return node instanceof LogicalNode.Join join && join.kind() != JoinKind.INNER
        ? narrowed
        : LogicalNodes.mapInputs(narrowed, input -> withNarrowDomains(input, conditions));
  }

  private static LogicalNode throughJoin(LogicalNode.Join join, List<Expr> conditions) {
    Set<ColumnRef> left = LogicalNodes.columns(join.left());
    Set<ColumnRef> right = LogicalNodes.columns(join.right());
    boolean needsLeft = conditions.stream().anyMatch(c -> Implications.rejectsNulls(c, left));
    boolean needsRight = conditions.stream().anyMatch(c -> Implications.rejectsNulls(c, right));
    JoinKind kind = join.kind();
    if (kind == JoinKind.FULL && !needsLeft && needsRight) {
      return push(
          new LogicalNode.Join(JoinKind.LEFT, join.right(), join.left(), join.conditions()),
          conditions);
    }
    if (kind == JoinKind.FULL && needsLeft) {
      kind = JoinKind.LEFT;
    }
    if (kind == JoinKind.LEFT && needsRight) {
      kind = JoinKind.INNER;
    }
    LogicalNode.Join narrowed =
        new LogicalNode.Join(kind, join.left(), join.right(), join.conditions());
    return switch (kind) {
      case INNER -> JoinOrder.plan(narrowed, conditions);
      case FULL -> {
        // An equality becomes a key of the join only if it is a condition of its own.
        List<Expr> on = Exprs.conjuncts(join.conditions());
        yield through(
            new LogicalNode.Join(kind, join.left(), join.right(), on), conditions, _ -> false);
      }
      case LEFT, SEMI, ANTI -> throughOneSidedJoin(narrowed, conditions, left, right);
    };
  }

  private static LogicalNode throughOneSidedJoin(
      LogicalNode.Join join, List<Expr> conditions, Set<ColumnRef> left, Set<ColumnRef> right) {
    List<Expr> above = new ArrayList<>(conditions);
    List<Expr> on = new ArrayList<>(Exprs.conjuncts(join.conditions()));
    List<Expr> forLeft = Exprs.take(above, c -> Exprs.readsOnly(c, left));
    List<Expr> known = Exprs.concat(Exprs.concat(on, forLeft), Implications.known(join.left()));
    List<Expr> implied = Implications.acrossEqualities(known);
    // An error that a subquery has deferred is raised only by the pairs.
    List<Expr> forRight = Exprs.take(on, c -> Exprs.readsOnly(c, right) && !Failures.isRaise(c));
    forRight.addAll(Exprs.take(implied, c -> Exprs.readsOnly(c, right)));
    if (join.kind() == JoinKind.SEMI) {
      forLeft.addAll(Exprs.take(on, c -> Exprs.readsOnly(c, left)));
      forLeft.addAll(implied);
    }
    return LogicalNodes.filter(
        new LogicalNode.Join(
            join.kind(), push(join.left(), forLeft), push(join.right(), forRight), on),
        above);
  }
}
