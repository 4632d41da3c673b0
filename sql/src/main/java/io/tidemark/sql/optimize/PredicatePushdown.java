package io.tidemark.sql.optimize;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.plan.Rel.JoinKind;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.Failures;
import io.tidemark.sql.logical.Node;
import io.tidemark.sql.logical.Nodes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Moves each condition as close to the scans as it can go. */
final class PredicatePushdown {
  private PredicatePushdown() {}

  /** Returns a plan for the rows of the node that meet the conditions. */
  static Node push(Node node, List<Expr> given) {
    List<Expr> conditions = simplified(given);
    return switch (node) {
      case Node.Scan _, Node.Values _ -> Nodes.filter(node, conditions);
      case Node.Filter filter ->
          push(filter.input(), Exprs.concat(filter.conditions(), conditions));
      case Node.Barrier _ -> through(node, conditions, Failures::tellsNothing);
      case Node.Extend extend -> throughExtend(extend, conditions);
      case Node.Union union -> throughUnion(union, conditions);
      case Node.Join join -> throughJoin(join, conditions);
      case Node.Aggregate aggregate ->
          through(
              node,
              conditions,
              c -> !aggregate.keys().isEmpty() && Exprs.readsOnly(c, aggregate.keys()));
      case Node.Repeat _ -> through(node, conditions, _ -> true);
      case Node.Unnest unnest ->
          through(node, conditions, c -> Exprs.readsOnly(c, Nodes.columns(unnest.input())));
      case Node.Sort sort -> through(node, conditions, _ -> !sort.dropsRows());
      case Node.Window window ->
          through(node, conditions, c -> Exprs.readsOnly(c, window.partition()));
      case Node.Rank rank ->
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

  private static Node through(Node node, List<Expr> conditions, Predicate<Expr> passes) {
    List<Expr> staying = new ArrayList<>(conditions);
    List<Expr> passing = Exprs.take(staying, passes);
    return Nodes.filter(Nodes.mapInputs(node, input -> push(input, passing)), staying);
  }

  private static Node throughExtend(Node.Extend extend, List<Expr> conditions) {
    List<Expr> staying = new ArrayList<>(conditions);
    List<Expr> passing = takeInlined(staying, List.of(extend.definitions())).getFirst();
    return Nodes.filter(
        new Node.Extend(push(extend.input(), passing), extend.definitions()), staying);
  }

  private static Node throughUnion(Node.Union union, List<Expr> conditions) {
    List<Map<ColumnRef, Expr>> definitions =
        union.branches().stream().map(b -> Exprs.zip(union.columns(), b.values())).toList();
    List<Expr> staying = new ArrayList<>(conditions);
    List<List<Expr>> passing = takeInlined(staying, definitions);
    List<Node.Branch> branches = new ArrayList<>();
    for (Node.Branch branch : union.branches()) {
      Node input = push(branch.input(), passing.get(branches.size()));
      branches.add(new Node.Branch(input, branch.values()));
    }
    return Nodes.filter(new Node.Union(branches, union.columns()), staying);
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

  private static Node throughJoin(Node.Join join, List<Expr> conditions) {
    Set<ColumnRef> left = Nodes.columns(join.left());
    Set<ColumnRef> right = Nodes.columns(join.right());
    boolean needsLeft = conditions.stream().anyMatch(c -> Implications.rejectsNulls(c, left));
    boolean needsRight = conditions.stream().anyMatch(c -> Implications.rejectsNulls(c, right));
    JoinKind kind = join.kind();
    if (kind == JoinKind.FULL && !needsLeft && needsRight) {
      return push(
          new Node.Join(JoinKind.LEFT, join.right(), join.left(), join.conditions()), conditions);
    }
    if (kind == JoinKind.FULL && needsLeft) {
      kind = JoinKind.LEFT;
    }
    if (kind == JoinKind.LEFT && needsRight) {
      kind = JoinKind.INNER;
    }
    Node.Join narrowed = new Node.Join(kind, join.left(), join.right(), join.conditions());
    return switch (kind) {
      case INNER -> JoinOrder.plan(narrowed, conditions);
      case FULL -> through(narrowed, conditions, _ -> false);
      case LEFT, SEMI, ANTI -> throughOneSidedJoin(narrowed, conditions, left, right);
    };
  }

  private static Node throughOneSidedJoin(
      Node.Join join, List<Expr> conditions, Set<ColumnRef> left, Set<ColumnRef> right) {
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
    return Nodes.filter(
        new Node.Join(join.kind(), push(join.left(), forLeft), push(join.right(), forRight), on),
        above);
  }
}
