package io.tidemark.dataflow.reuse;

import static java.util.Objects.requireNonNull;

import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.dataflow.rewrite.AggregateJoinRewrite;
import io.tidemark.dataflow.rewrite.ReuseErrorMasking;
import io.tidemark.expression.function.Functions;
import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.SortKey;
import io.tidemark.types.SqlType;
import io.tidemark.types.codec.KeyCodec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How one plan's rows follow from another's: by some conditions and then a projection, both over
 * the other plan's columns.
 */
record Derivation(List<Expr> conditions, List<Expr> outputs) {
  private static final String MISSING = "(missing)";
  private static final Set<String> COMPARISONS =
      Set.of("=", "<>", "<", "<=", ">", ">=", "in", "is null", "is not null");

  /** Returns how to get the wanted rows from those of a known plan, if that is plain to see. */
  static Optional<Derivation> of(Rel wanted, Rel known) {
    return partial(wanted, known)
        .filter(found ->
            joined(found.conditions, found.outputs).stream().noneMatch(Derivation::isMissing));
  }

  /** Some columns may be missing, which is harmless if only a dispensable condition reads them. */
  private static Optional<Derivation> partial(Rel wanted, Rel known) {
    return Match.of(wanted, known).flatMap(Match::derivation);
  }

  private static Expr missing(SqlType type) {
    return new Expr.Call(MISSING, List.of(), type);
  }

  private static boolean isMissing(Expr expr) {
    return expr.equals(missing(expr.type()))
        || expr.children().stream().anyMatch(Derivation::isMissing);
  }

  BitSet columnsRead() {
    return ExprTrees.columnsRead(joined(conditions, outputs));
  }

  /** Returns a plan of the wanted rows. */
  Rel over(Rel known) {
    return new Rel.Project(
        ExprTrees.and(conditions).<Rel>map(all -> new Rel.Filter(known, all)).orElse(known),
        outputs);
  }

  /** The filters and projections at the top of a plan, fused, and the operator below them. */
  private record Chain(Rel core, List<Expr> conditions, List<Expr> outputs) {
    static Optional<Chain> of(Rel rel) {
      Deque<Rel> above = new ArrayDeque<>();
      Rel core = rel;
      while (core instanceof Rel.Filter || core instanceof Rel.Project) {
        above.push(core);
        core = core.inputs().getFirst();
      }
      Pipeline fused = Pipeline.identity(core.types());
      for (Rel step : above) {
        fused =
            step instanceof Rel.Filter filter
                ? fused.filter(filter.condition())
                : fused.project(((Rel.Project) step).expressions());
      }
      return fused.steps().size() > 1
          ? Optional.empty()
          : Optional.of(
              new Chain(core, terms(fused.steps().getFirst().conditions()), fused.outputs()));
    }
  }

  /**
   * Two plans over the same rows. All expressions are over the known plan's core.
   *
   * @param further the conditions that only the wanted plan has
   */
  private record Match(List<Expr> further, List<Expr> wanted, List<Expr> known) {
    static Optional<Match> of(Rel wanted, Rel known) {
      Chain want = Chain.of(wanted).orElse(null);
      Chain have = Chain.of(known).orElse(null);
      Derivation core = want == null || have == null ? null : ofCores(want.core, have.core);
      if (want == null || have == null || core == null) {
        return Optional.empty();
      }
      List<Expr> all = joined(core.conditions, ExprTrees.substitute(want.conditions, core.outputs));
      // The wanted scan has the columns that were added meanwhile too.
      List<Expr> columns =
          withOneOfEqualKeys(
              have.core instanceof Rel.Scan && want.core instanceof Rel.Scan
                  ? want.core
                  : have.core);
      List<Expr> conditions =
          new ArrayList<>(new LinkedHashSet<>(ExprTrees.substitute(all, columns)));
      List<Expr> applied = ExprTrees.substitute(have.conditions, columns);
      if (!conditions.containsAll(applied)) {
        return Optional.empty();
      }
      conditions.removeAll(applied);
      conditions.removeIf(
          each -> each instanceof Expr.Call call && call.function().equals(Functions.IS_NEEDED));
      return Optional.of(
          new Match(
              conditions,
              ExprTrees.substitute(ExprTrees.substitute(want.outputs, core.outputs), columns),
              ExprTrees.substitute(have.outputs, columns)));
    }

    /** The planner repeats a condition on an inner join's key for the other side's. */
    private static List<Expr> withOneOfEqualKeys(Rel core) {
      List<Expr> columns = new ArrayList<>(ExprTrees.columnsOf(core.types()));
      if (core instanceof Rel.Join join && join.kind() == Rel.JoinKind.INNER) {
        for (int key = 0; key < join.leftKeys().size(); key++) {
          Expr left = columns.get(join.leftKeys().get(key));
          int right = join.left().types().size() + join.rightKeys().get(key);
          if (KeyCodec.isLossless(left.type()) && left.type().equals(columns.get(right).type())) {
            columns.set(right, left);
          }
        }
      }
      return columns;
    }

    Optional<Derivation> derivation() {
      List<Expr> conditions = inTermsOf(further, known);
      return conditions == null
          ? Optional.empty()
          : Optional.of(new Derivation(conditions, outputs()));
    }

    List<Expr> outputs() {
      return Expr.map(
          wanted, expr -> follows(expr, known) ? rewritten(expr, known) : missing(expr.type()));
    }
  }

  private static @Nullable Derivation ofCores(Rel wanted, Rel known) {
    return switch (known) {
      // Columns are only ever added at the end.
      case Rel.Scan have
          when wanted instanceof Rel.Scan want && want.relation().equals(have.relation()) ->
          new Derivation(List.of(), ExprTrees.columnsOf(want.types()));
      case Rel.Aggregate have when wanted instanceof Rel.Aggregate want ->
          Match.of(want.input(), have.input()).map(rows -> ofGroups(want, have, rows)).orElse(null);
      case Rel.TopN have when wanted instanceof Rel.TopN want ->
          Match.of(want.input(), have.input())
              .map(rows -> ofRankings(want, have, rows))
              .orElse(null);
      case Rel.Union have when wanted instanceof Rel.Union want -> ofUnions(want, have);
      case Rel.Join have when wanted instanceof Rel.Join want ->
          Optional.ofNullable(ofJoins(want, have)).or(() -> ofMirrored(want, have)).orElse(null);
      // A left join with one partner at most has just the left's rows.
      case Rel.Join have
          when have.kind() == Rel.JoinKind.LEFT && AggregateJoinRewrite.apply(have).isPresent() ->
          of(wanted, have.left()).orElse(null);
      default ->
          wanted.equals(known)
              ? new Derivation(List.of(), ExprTrees.columnsOf(known.types()))
              : null;
    };
  }

  private static @Nullable Derivation ofGroups(Rel.Aggregate want, Rel.Aggregate have, Match rows) {
    List<Object> known = new ArrayList<>(picked(rows.known, have.keys()));
    List<Object> wanted = new ArrayList<>(picked(rows.wanted, want.keys()));
    if (!Set.copyOf(known).equals(Set.copyOf(wanted))) {
      return null;
    }
    have.calls().forEach(call -> known.add(meaning(call, rows.known)));
    want.calls().forEach(call -> wanted.add(meaning(call, rows.wanted)));
    List<Expr> conditions = onKeys(rows, have.keys(), UnaryOperator.identity());
    List<Expr> outputs = new ArrayList<>();
    for (SqlType type : want.types()) {
      int column = known.indexOf(wanted.get(outputs.size()));
      outputs.add(column < 0 ? missing(type) : ExprTrees.columnsOf(have.types()).get(column));
    }
    return conditions == null ? null : new Derivation(conditions, List.copyOf(outputs));
  }

  private static List<Object> meaning(AggregateCall call, List<Expr> columns) {
    return List.of(
        call.function(),
        call.distinct(),
        call.argument() == AggregateCall.NONE ? "" : columns.get(call.argument()),
        call.filter() == AggregateCall.NONE ? "" : passing(columns.get(call.filter())));
  }

  /** Returns the terms that a filter's rows meet. IS TRUE only keeps later ones from failing. */
  private static List<Expr> passing(Expr filter) {
    return filter
        .operands("and")
        .flatMap(term ->
            term instanceof Expr.Call call && call.function().equals("is true")
                ? passing(call.arguments().getFirst()).stream()
                : Stream.of(term))
        .toList();
  }

  /** Returns the further conditions in terms of some keys, if they leave out whole groups only. */
  private static @Nullable List<Expr> onKeys(
      Match rows, List<Integer> keys, UnaryOperator<List<Expr>> positions) {
    List<Expr> conditions = inTermsOf(rows.further, picked(rows.known, keys));
    boolean whole =
        conditions != null
            && (conditions.isEmpty() || !keys.isEmpty())
            && conditions.stream().allMatch(Derivation::treatsEqualValuesAlike);
    return whole ? positions.apply(requireNonNull(conditions)) : null;
  }

  /** Returns whether an expression cannot tell values of one group apart, such as 1.0 and 1.00. */
  static boolean treatsEqualValuesAlike(Expr expr) {
    if (expr instanceof Expr.ColumnRef) {
      return KeyCodec.isLossless(expr.type());
    }
    boolean compares = expr instanceof Expr.Call call && COMPARISONS.contains(call.function());
    return expr.children().stream()
        .allMatch(child ->
            (compares && child instanceof Expr.ColumnRef) || treatsEqualValuesAlike(child));
  }

  private static @Nullable Derivation ofRankings(Rel.TopN want, Rel.TopN have, Match rows) {
    List<Expr> columns = ExprTrees.columnsOf(have.types());
    List<Expr> conditions =
        onKeys(
            rows,
            have.partition(),
            all -> ExprTrees.substitute(all, picked(columns, have.partition())));
    List<Expr> outputs = rows.outputs();
    if (conditions == null
        || (want.emitsPlace() && !have.emitsPlace())
        || !ranks(want, rows.wanted).equals(ranks(have, rows.known))
        || !sortsAsWanted(want, have, rows)) {
      return null;
    }
    return new Derivation(
        conditions, want.emitsPlace() ? joined(outputs, List.of(columns.getLast())) : outputs);
  }

  private static List<Object> ranks(Rel.TopN top, List<Expr> columns) {
    return List.of(
        top.ranking(), top.offset(), top.limit(), Set.copyOf(picked(columns, top.partition())));
  }

  /** Row numbers may settle the wanted order's ties in any way, but ranks have to leave them. */
  private static boolean sortsAsWanted(Rel.TopN want, Rel.TopN have, Match rows) {
    List<List<Object>> wanted = deciding(want, want.order(), rows.wanted);
    if (have.ranking() != Rel.Ranking.ROW_NUMBER) {
      return wanted.equals(deciding(have, have.order(), rows.known));
    }
    List<SortKey> remaining =
        IntStream.range(0, rows.known.size())
            .mapToObj(column -> new SortKey(column, false, false))
            .toList();
    List<List<Object>> known = deciding(have, joined(have.order(), remaining), rows.known);
    // Further keys do not matter if rows that tie in all known columns look the same.
    int common = Math.min(known.size(), wanted.size());
    return known.subList(0, common).equals(wanted.subList(0, common))
        && (common == wanted.size()
            || rows.known.stream().map(Expr::type).allMatch(KeyCodec::isLossless))
        && failsOnlyIn(have.order(), rows.known, rows.wanted)
        && failsOnlyIn(want.order(), rows.wanted, rows.known);
  }

  /** A sort key is always computed, so one that only one of two rankings has must not fail. */
  private static boolean failsOnlyIn(List<SortKey> order, List<Expr> columns, List<Expr> shared) {
    return order.stream()
        .map(key -> columns.get(key.column()))
        .allMatch(value -> shared.contains(value) || !ReuseErrorMasking.canFail(value));
  }

  /** Returns the keys of an order without those that repeat the partition or another key. */
  private static List<List<Object>> deciding(
      Rel.TopN top, List<SortKey> order, List<Expr> columns) {
    Set<Expr> settled = new HashSet<>(picked(columns, top.partition()));
    List<List<Object>> keys = new ArrayList<>();
    for (SortKey key : order) {
      Expr value = columns.get(key.column());
      if (settled.add(value)) {
        keys.add(List.of(value, key.descending(), key.nullsFirst()));
      }
    }
    return keys;
  }

  private static @Nullable Derivation ofUnions(Rel.Union want, Rel.Union have) {
    if (want.inputs().size() != have.inputs().size()) {
      return null;
    }
    List<Match> branches = new ArrayList<>();
    for (int i = 0; i < want.inputs().size(); i++) {
      Match.of(want.inputs().get(i), have.inputs().get(i)).ifPresent(branches::add);
    }
    List<@Nullable List<Expr>> conditions = new ArrayList<>();
    branches.forEach(branch -> conditions.add(inTermsOf(branch.further, branch.known)));
    if (branches.size() != want.inputs().size() || new HashSet<>(conditions).size() > 1) {
      return null;
    }
    List<List<Expr>> known = columnsOf(branches, Match::known);
    List<Integer> columns =
        columnsOf(branches, Match::wanted).stream().map(known::indexOf).toList();
    List<Expr> shared = conditions.getFirst();
    return shared == null || columns.contains(-1)
        ? null
        : new Derivation(shared, picked(ExprTrees.columnsOf(have.types()), columns));
  }

  /** Returns each column of a union as its expressions in all branches. */
  private static List<List<Expr>> columnsOf(
      List<Match> branches, Function<Match, List<Expr>> side) {
    return IntStream.range(0, side.apply(branches.getFirst()).size())
        .mapToObj(
            column -> branches.stream().map(branch -> side.apply(branch).get(column)).toList())
        .toList();
  }

  private static @Nullable Derivation ofJoins(Rel.Join want, Rel.Join have) {
    Derivation left = partial(want.left(), have.left()).orElse(null);
    Derivation right = partial(want.right(), have.right()).orElse(null);
    boolean inner = want.kind() == Rel.JoinKind.INNER;
    boolean narrows =
        inner
            && have.kind() == Rel.JoinKind.LEFT
            && !have.nullsMatch()
            && !have.rightKeys().isEmpty();
    if (left == null
        || right == null
        || (want.kind() != have.kind() && !narrows)
        || want.nullsMatch() != have.nullsMatch()
        // What is computed from a side that may be missing would not be NULL where it is.
        || (!inner && !right.onlyCopies())
        || (want.kind() == Rel.JoinKind.FULL && !left.onlyCopies())
        || !keyPairs(want, left.outputs, right.outputs)
            .equals(
                keyPairs(
                    have,
                    ExprTrees.columnsOf(have.left().types()),
                    ExprTrees.columnsOf(have.right().types())))) {
      return null;
    }
    List<Expr> both = ExprTrees.columnsOf(joined(have.left().types(), have.right().types()));
    List<Expr> rightColumns = both.subList(have.left().types().size(), both.size());
    List<Expr> pairs = joined(left.outputs, ExprTrees.substitute(right.outputs, rightColumns));
    List<Expr> further =
        new ArrayList<>(
            ExprTrees.substitute(
                terms(Optional.ofNullable(want.condition()).stream().toList()), pairs));
    List<Expr> applied = terms(Optional.ofNullable(have.condition()).stream().toList());
    if (!further.containsAll(applied) || (!inner && !applied.containsAll(further))) {
      return null;
    }
    further.removeAll(applied);
    List<Expr> conditions = new ArrayList<>(left.conditions);
    if (narrows) {
      conditions.add(
          ExprTrees.predicate("is not null", rightColumns.get(have.rightKeys().getFirst())));
    }
    conditions.addAll(ExprTrees.substitute(right.conditions, rightColumns));
    conditions.addAll(further);
    return new Derivation(conditions, pairs.subList(0, want.types().size()));
  }

  /** The planner may put an inner join's sides in either order. */
  private static Optional<Derivation> ofMirrored(Rel.Join want, Rel.Join have) {
    if (want.kind() != Rel.JoinKind.INNER) {
      return Optional.empty();
    }
    List<Expr> mirrored = ExprTrees.columnsOf(joined(want.right().types(), want.left().types()));
    int width = want.right().types().size();
    List<Expr> columns =
        joined(mirrored.subList(width, mirrored.size()), mirrored.subList(0, width));
    Rel.Join mirror =
        new Rel.Join(
            want.kind(),
            /* left= */ want.right(),
            /* right= */ want.left(),
            want.rightKeys(),
            want.leftKeys(),
            want.nullsMatch(),
            want.condition() == null ? null : want.condition().substitute(columns));
    return Optional.ofNullable(ofJoins(mirror, have))
        .map(found ->
            new Derivation(found.conditions, ExprTrees.substitute(columns, found.outputs)));
  }

  private static Set<List<Expr>> keyPairs(Rel.Join join, List<Expr> left, List<Expr> right) {
    return IntStream.range(0, join.leftKeys().size())
        .mapToObj(
            i -> List.of(left.get(join.leftKeys().get(i)), right.get(join.rightKeys().get(i))))
        .collect(Collectors.toSet());
  }

  private boolean onlyCopies() {
    return conditions.isEmpty() && outputs.stream().allMatch(Expr.ColumnRef.class::isInstance);
  }

  /**
   * Returns expressions over the columns that some others make, or null if those do not suffice.
   */
  private static @Nullable List<Expr> inTermsOf(List<Expr> exprs, List<Expr> columns) {
    return exprs.stream().allMatch(expr -> follows(expr, columns))
        ? Expr.map(exprs, expr -> rewritten(expr, columns))
        : null;
  }

  private static boolean follows(Expr expr, List<Expr> columns) {
    return columns.contains(expr)
        || (!(expr instanceof Expr.ColumnRef)
            && expr.children().stream().allMatch(child -> follows(child, columns)));
  }

  private static Expr rewritten(Expr expr, List<Expr> columns) {
    int column = expr instanceof Expr.Literal ? -1 : columns.indexOf(expr);
    return column >= 0
        ? new Expr.ColumnRef(column, expr.type())
        : expr.mapChildren(child -> rewritten(child, columns));
  }

  private static List<Expr> terms(List<Expr> conditions) {
    return conditions.stream().flatMap(condition -> condition.operands("and")).toList();
  }

  private static List<Expr> picked(List<Expr> columns, List<Integer> positions) {
    return positions.stream().map(columns::get).toList();
  }

  private static <T> List<T> joined(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
