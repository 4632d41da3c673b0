package io.tidemark.query.planning;

import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.dataflow.rewrite.EagerAggregation;
import io.tidemark.dataflow.rewrite.UniqueKeys;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Rels;
import io.tidemark.query.operator.Expressions;
import io.tidemark.query.operator.HashJoin;
import io.tidemark.query.operator.LookupThenScan;
import io.tidemark.query.operator.RowSource;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Chooses which side of a join streams, and whether the other is looked up or held whole. */
final class JoinPlanner {
  /** So the look-ups before a change to a scan add about a fifth to its time. */
  private static final int SCANNED_ROWS_PER_LOOKUP = 64;

  /** These take a few milliseconds, as the start of a scan does. */
  private static final int LEAST_LOOKUPS = 16_384;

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
    return oriented(join) instanceof Rel.Project wanted
        ? Steps.over(
            wanted, needed, inOrder((Rel.Join) wanted.input(), Steps.inputColumns(wanted, needed)))
        : inOrder(join, needed);
  }

  /** Returns the join, or a projection of one whose right side leads, if that is better. */
  Rel oriented(Rel.Join join) {
    if (isBetterReversed(join)) {
      return new Rel.Project(mirror(join), columnsInMirror(join));
    }
    if (join.kind() == Rel.JoinKind.SEMI && join.condition() == null) {
      Rel.Join inner = asInnerJoin(join);
      if (looksUpLeft(inner) && estimates.of(join.right()) < estimates.of(join.left())) {
        return new Rel.Project(
            mirror(inner), columnsInMirror(inner).subList(0, join.types().size()));
      }
    }
    return join;
  }

  /**
   * Returns an equal plan that adds a large input up before its join with a small one, so that the
   * shards do most of the work.
   */
  Optional<Rel> aggregatedFirst(Rel.Aggregate aggregate) {
    Rel input =
        aggregate.input() instanceof Rel.Project project ? project.input() : aggregate.input();
    if (!(input instanceof Rel.Join written) || !estimates.areCounted()) {
      return Optional.empty();
    }
    Rel.Join join = isBetterReversed(written) ? mirror(written) : written;
    return estimates.of(join.right()) * SCANNED_ROWS_PER_LOOKUP < estimates.of(join.left())
        ? EagerAggregation.apply(
            aggregate, new UniqueKeys(id -> keyIn(join.right(), id), true), true)
        : Optional.empty();
  }

  private @Nullable List<Integer> keyIn(Rel side, RelationId id) {
    return layouts
        .of(id)
        .filter(layout -> layout.hasWholeKey() && Rels.scanned(side).contains(id))
        .map(StoredLayout::keyColumns)
        .orElse(null);
  }

  private boolean isBetterReversed(Rel.Join join) {
    if (join.kind() != Rel.JoinKind.INNER) {
      return false;
    }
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
    return trace.operator(label(join, lookup.isPresent()), () -> inOrder(join, lookup, needed));
  }

  static String label(Rel.Join join, boolean looksUp) {
    return "%s join (%s)"
        .formatted(looksUp ? "Look-up" : "Hash", join.kind().name().toLowerCase(Locale.ROOT));
  }

  private RowSource.Factory inOrder(Rel.Join join, Optional<KeyAccess> lookup, BitSet needed) {
    HashJoin.Plan plan = new HashJoin.Plan(join, lookup.isPresent(), needed);
    BitSet rightColumns = plan.rightShape().needed();
    RowSource.Factory left = inputs.apply(join.left(), plan.leftShape().needed());
    RowSource.Factory right =
        lookup
            .map(access -> access.plan(rightColumns, trace))
            .orElseGet(() -> inputs.apply(join.right(), rightColumns));
    Optional<Long> storedRows =
        lookup.flatMap(_ -> estimates.countOf(Rels.scanned(join.right()).first()));
    if (storedRows.isEmpty()) {
      return execution ->
          new HashJoin(execution, plan, left.create(execution), right.create(execution));
    }
    HashJoin.Plan hashed = new HashJoin.Plan(join, false, needed);
    RowSource.Factory all = inputs.apply(join.right(), rightColumns);
    return execution ->
        new LookupThenScan(
            left.create(execution),
            Math.max(LEAST_LOOKUPS, storedRows.get() / SCANNED_ROWS_PER_LOOKUP),
            rows -> new HashJoin(execution, plan, rows, right.create(execution)),
            rows -> new HashJoin(execution, hashed, rows, all.create(execution)));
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
        /* left= */ join.right(),
        /* right= */ join.left(),
        /* leftKeys= */ join.rightKeys(),
        /* rightKeys= */ join.leftKeys(),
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
