package io.tidemark.dataflow.graph;

import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.expression.function.Functions;
import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Rels;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Rewrites a view's new plan so that it has the old one's aggregates and rankings word for word.
 * The planner orders and prunes their columns by what lies above, and pushes conditions below them,
 * so even a new select list would otherwise make other operators of them.
 */
final class PlanFitter {
  private final List<Rel> known = new ArrayList<>();
  private final boolean keepsApart;

  /** Makes a fitter that perhaps keeps joins from merging the old aggregates with others. */
  PlanFitter(Rel oldPlan, boolean keepsApart) {
    this.keepsApart = keepsApart;
    collect(oldPlan);
  }

  /** Notes the operators worth keeping, the outer ones first, and returns whether there are any. */
  private boolean collect(Rel rel) {
    int position = known.size();
    boolean below = false;
    for (Rel input : rel.inputs()) {
      below |= collect(input);
    }
    // A ranking of groups is soon built again from those.
    boolean worthy =
        rel instanceof Rel.Aggregate
            || (rel instanceof Rel.TopN && !below)
            || (rel instanceof Rel.Join join && AggregateJoinRewrite.apply(join).isPresent());
    if (worthy) {
      known.add(position, rel);
    }
    return worthy || below;
  }

  /** Returns a plan that reads stored rows wherever its own follow from those of a stored plan. */
  static Rel overRows(Rel rel, List<Rel> stored) {
    for (Rel old : stored) {
      Derivation found = Derivation.of(rel, old).orElse(null);
      if (found != null) {
        return found.over(KeptRows.of(harmless(old, found.columnsRead())));
      }
    }
    return Rels.withInputs(
        rel, rel.inputs().stream().map(input -> overRows(input, stored)).toList());
  }

  Rel fit(Rel rel) {
    if (rel instanceof Rel.Aggregate || rel instanceof Rel.TopN || rel instanceof Rel.Join) {
      for (Rel old : known) {
        Derivation found = Derivation.of(rel, old).orElse(null);
        if (found != null) {
          Rel kept = harmless(old, found.columnsRead());
          return found.over(
              keepsApart ? new Rel.Project(kept, ExprTrees.columnsOf(kept.types())) : kept);
        }
      }
    }
    List<Rel> inputs = rel.inputs().stream().map(this::fit).toList();
    return rel instanceof Rel.Project outer
            && !(outer.input() instanceof Rel.Project)
            && inputs.getFirst() instanceof Rel.Project inner
        ? new Rel.Project(
            inner.input(), ExprTrees.substitute(outer.expressions(), inner.expressions()))
        : Rels.withInputs(rel, inputs);
  }

  /** Returns a plan in which the columns that are kept up for nothing can fail no row. */
  private static Rel harmless(Rel rel, BitSet needed) {
    if (rel instanceof Rel.Project(Rel input, List<Expr> expressions)) {
      List<Expr> outputs = new ArrayList<>(expressions);
      for (int i = needed.nextClearBit(0); i < outputs.size(); i = needed.nextClearBit(i + 1)) {
        Expr unread = outputs.get(i);
        if (!EagerAggregation.isTotal(unread) && !isCaught(unread)) {
          outputs.set(i, new Expr.Call(Functions.VALUE_OR_NULL, List.of(unread), unread.type()));
        }
      }
      BitSet read = ExprTrees.columnsRead(needed.stream().mapToObj(expressions::get).toList());
      return new Rel.Project(harmless(input, read), List.copyOf(outputs));
    }
    BitSet read = (BitSet) needed.clone();
    switch (rel) {
      case Rel.Union _ -> {}
      case Rel.Filter filter -> read.or(ExprTrees.columnsRead(List.of(filter.condition())));
      case Rel.Aggregate(_, List<Integer> keys, List<AggregateCall> calls) -> {
        read.clear();
        keys.forEach(read::set);
        needed.stream()
            .filter(column -> column >= keys.size())
            .mapToObj(column -> calls.get(column - keys.size()))
            .flatMapToInt(call -> IntStream.of(call.argument(), call.filter()))
            .filter(column -> column != AggregateCall.NONE)
            .forEach(read::set);
      }
      case Rel.Join join -> {
        int width = join.left().types().size();
        join.leftKeys().forEach(read::set);
        join.rightKeys().forEach(key -> read.set(width + key));
        read.or(ExprTrees.columnsRead(Optional.ofNullable(join.condition()).stream().toList()));
        return Rels.withInputs(
            join,
            List.of(
                harmless(join.left(), read.get(0, width)),
                harmless(join.right(), read.get(width, Math.max(width, read.length())))));
      }
      default -> {
        return rel;
      }
    }
    return Rels.withInputs(rel, rel.inputs().stream().map(input -> harmless(input, read)).toList());
  }

  static boolean isCaught(Expr expr) {
    return expr instanceof Expr.Call call && call.function().equals(Functions.VALUE_OR_NULL);
  }
}
