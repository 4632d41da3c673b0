package io.tidemark.query.planning;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.query.operator.Expressions;
import io.tidemark.query.operator.HashJoin;
import io.tidemark.query.operator.RowSource;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** Chooses which side of a join streams, and whether the other is looked up or held whole. */
final class JoinPlanner {
  private final Layouts layouts;
  private final RowEstimates estimates;
  private final Trace trace;
  private final BiFunction<Rel, BitSet, RowSource.Factory> inputs;

  JoinPlanner(
      Layouts layouts,
      RowEstimates estimates,
      Trace trace,
      BiFunction<Rel, BitSet, RowSource.Factory> inputs) {
    this.layouts = layouts;
    this.estimates = estimates;
    this.trace = trace;
    this.inputs = inputs;
  }

  RowSource.Factory plan(Rel.Join join, BitSet needed) {
    if (join.kind() == Rel.JoinKind.INNER && isBetterReversed(join)) {
      return reversed(join, needed);
    }
    if (join.kind() == Rel.JoinKind.SEMI && join.condition() == null) {
      Rel.Join inner = asInnerJoin(join);
      if (looksUpLeft(inner) && estimates.of(join.right()) < estimates.of(join.left())) {
        return reversed(inner, needed);
      }
    }
    return inOrder(join, needed);
  }

  private boolean isBetterReversed(Rel.Join join) {
    boolean looksUpRight = lookup(join).isPresent();
    if (looksUpLeft(join) != looksUpRight) {
      return !looksUpRight;
    }
    double left = estimates.of(join.left());
    double right = estimates.of(join.right());
    // The smaller side should be the one that asks for keys, or else the one that is held.
    return looksUpRight ? right < left : left < right;
  }

  private boolean looksUpLeft(Rel.Join join) {
    return lookup(mirror(join)).isPresent();
  }

  /** Returns how to look up the right rows, if they would otherwise be scanned. */
  private Optional<KeyAccess> lookup(Rel.Join join) {
    if (join.kind() == Rel.JoinKind.FULL || join.nullsMatch()) {
      return Optional.empty();
    }
    return ScanChain.of(join.right(), layouts)
        .flatMap(chain -> KeyAccess.find(chain, join.rightKeys(), join.leftKeys()));
  }

  private RowSource.Factory inOrder(Rel.Join join, BitSet needed) {
    Optional<KeyAccess> lookup = lookup(join);
    String label =
        "%s join (%s)"
            .formatted(
                lookup.isPresent() ? "Look-up" : "Hash",
                join.kind().name().toLowerCase(Locale.ROOT));
    return trace.operator(label, () -> inOrder(join, lookup, needed));
  }

  private RowSource.Factory inOrder(Rel.Join join, Optional<KeyAccess> lookup, BitSet needed) {
    HashJoin.Plan plan = new HashJoin.Plan(join, lookup.isPresent(), needed);
    BitSet rightColumns = plan.rightShape().needed();
    RowSource.Factory left = inputs.apply(join.left(), plan.leftShape().needed());
    RowSource.Factory right =
        lookup
            .map(access -> access.plan(rightColumns, trace))
            .orElseGet(() -> inputs.apply(join.right(), rightColumns));
    return execution ->
        new HashJoin(execution, plan, left.create(execution), right.create(execution));
  }

  private RowSource.Factory reversed(Rel.Join join, BitSet needed) {
    Rel.Join mirror = mirror(join);
    Rel.Project wanted = new Rel.Project(mirror, columnsInMirror(join));
    return Steps.over(wanted, needed, inOrder(mirror, Steps.inputColumns(wanted, needed)));
  }

  /** Returns a join of the left rows with each of the right's keys once. */
  private static Rel.Join asInnerJoin(Rel.Join semi) {
    return new Rel.Join(
        Rel.JoinKind.INNER,
        semi.left(),
        new Rel.Aggregate(semi.right(), semi.rightKeys(), List.of()),
        semi.leftKeys(),
        IntStream.range(0, semi.rightKeys().size()).boxed().toList(),
        semi.nullsMatch(),
        null);
  }

  private static Rel.Join mirror(Rel.Join join) {
    Expr condition = join.condition();
    return new Rel.Join(
        join.kind(),
        join.right(),
        join.left(),
        join.rightKeys(),
        join.leftKeys(),
        join.nullsMatch(),
        condition == null ? null : condition.substitute(columnsInMirror(join)));
  }

  /** Returns where each of an inner join's columns is once its sides have changed places. */
  private static List<Expr> columnsInMirror(Rel.Join join) {
    List<SqlType> rightTypes = join.right().types();
    List<Expr> columns =
        new ArrayList<>(Expressions.references(rightTypes.size(), join.left().types()));
    columns.addAll(Expressions.references(0, rightTypes));
    return columns;
  }
}
