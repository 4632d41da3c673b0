package io.tidemark.dataflow.reuse;

import io.tidemark.dataflow.graph.SeveredRows;
import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.dataflow.rewrite.AggregateJoinRewrite;
import io.tidemark.dataflow.rewrite.ReuseErrorMasking;
import io.tidemark.dataflow.time.TimeCondition;
import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Rels;
import io.tidemark.types.RelationId;
import io.tidemark.types.codec.KeyCodec;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Changes a part of an old plan so that it neither reads a relation nor fails a row unless the new
 * query does. Its operators keep the state that they had.
 *
 * @param named the relations that the new query reads
 * @param retracts tells whether the rows of a part of the old plan can be retracted
 */
record ReusePruning(Set<RelationId> named, Predicate<Rel> retracts) {
  /**
   * What the new query does with an operator's rows.
   *
   * @param needed the columns that it reads
   * @param guards conditions without which a row has no part in its result
   * @param confined those of the columns whose errors stay with their row or group, and so go away
   *     with it
   */
  record Use(BitSet needed, List<Expr> guards, BitSet confined) {
    Use {
      guards = guards.stream().filter(guard -> !TimeCondition.mentionsNow(guard)).toList();
    }

    /** Returns the use by an operator that reads some more columns itself. */
    Use and(BitSet read, List<Expr> otherGuards) {
      BitSet all = (BitSet) needed.clone();
      all.or(read);
      return new Use(all, otherGuards, without(confined, read));
    }
  }

  Rel of(Rel rel, Use use) {
    return switch (rel) {
      case Rel.Project project -> project(project, use);
      case Rel.Filter(Rel input, Expr condition) ->
          new Rel.Filter(
              of(input, use.and(ExprTrees.columnsRead(List.of(condition)), use.guards)),
              ReuseErrorMasking.guarded(condition, use.guards));
      case Rel.Union _ -> withInputs(rel, use);
      case Rel.Aggregate aggregate -> withInputs(rel, useOfRows(aggregate, use));
      case Rel.TopN top -> withInputs(rel, useOfRows(top, use));
      case Rel.Join join -> join(join, use);
      default -> rel;
    };
  }

  private Rel withInputs(Rel rel, Use use) {
    return Rels.withInputs(rel, rel.inputs().stream().map(input -> of(input, use)).toList());
  }

  private Rel project(Rel.Project project, Use use) {
    List<Expr> expressions = project.expressions();
    List<Expr> guards = ExprTrees.substitute(use.guards, expressions);
    List<Expr> outputs = new ArrayList<>(expressions);
    for (int i = 0; i < outputs.size(); i++) {
      if (!use.needed.get(i)) {
        outputs.set(i, ReuseErrorMasking.caught(outputs.get(i)));
      } else if (!use.confined.get(i)) {
        outputs.set(i, ReuseErrorMasking.guarded(outputs.get(i), guards));
      }
    }
    BitSet read = readBy(expressions, use.needed);
    BitSet confined = without(read, readBy(expressions, without(use.needed, use.confined)));
    return new Rel.Project(
        of(project.input(), new Use(read, guards, confined)), List.copyOf(outputs));
  }

  private static Use useOfRows(Rel.Aggregate aggregate, Use use) {
    List<Integer> keys = aggregate.keys();
    BitSet arguments = new BitSet();
    use.needed.stream()
        .filter(column -> column >= keys.size())
        .mapToObj(column -> aggregate.calls().get(column - keys.size()))
        .flatMapToInt(call -> IntStream.of(call.argument(), call.filter()))
        .filter(column -> column != AggregateCall.NONE)
        .forEach(arguments::set);
    List<Expr> guards = onWholeGroups(use.guards, setOf(IntStream.range(0, keys.size())));
    // A failed group is known only by the keys that its bytes give back exactly.
    boolean hidesFailedGroups =
        ExprTrees.columnsRead(guards).stream()
            .allMatch(key -> KeyCodec.isLossless(aggregate.types().get(key)));
    List<Expr> columns = ExprTrees.columnsOf(aggregate.input().types());
    return new Use(arguments, List.of(), hidesFailedGroups ? arguments : new BitSet())
        .and(
            setOf(keys.stream().mapToInt(key -> key)),
            ExprTrees.substitute(guards, keys.stream().map(columns::get).toList()));
  }

  private static Use useOfRows(Rel.TopN top, Use use) {
    BitSet partition = setOf(top.partition().stream().mapToInt(key -> key));
    BitSet read = use.needed.get(0, top.input().types().size());
    read.or(partition);
    top.order().forEach(key -> read.set(key.column()));
    return new Use(read, onWholeGroups(use.guards, partition), new BitSet());
  }

  private static List<Expr> onWholeGroups(List<Expr> guards, BitSet keys) {
    return within(guards, keys).stream().filter(Derivation::treatsEqualValuesAlike).toList();
  }

  private Rel join(Rel.Join join, Use use) {
    int width = join.left().types().size();
    int rightWidth = join.right().types().size();
    boolean inner = join.kind() == Rel.JoinKind.INNER;
    List<Expr> leftGuards =
        join.kind() == Rel.JoinKind.FULL
            ? List.of()
            : within(use.guards, ExprTrees.allColumns(width));
    List<Expr> rightColumns = new ArrayList<>(ExprTrees.columnsOf(join.left().types()));
    rightColumns.addAll(ExprTrees.columnsOf(join.right().types()));
    List<Expr> rightGuards =
        ExprTrees.substitute(
            within(
                inner ? use.guards : List.of(), setOf(IntStream.range(width, width + rightWidth))),
            rightColumns);

    BitSet read = (BitSet) use.needed.clone();
    join.leftKeys().forEach(read::set);
    join.rightKeys().forEach(key -> read.set(width + key));
    Optional<Expr> condition = Optional.ofNullable(join.condition());
    read.or(ExprTrees.columnsRead(condition.stream().toList()));
    Rel right =
        of(join.right(), new Use(read.get(width, width + rightWidth), rightGuards, new BitSet()));
    boolean hasOnlyLeftRows =
        join.kind() == Rel.JoinKind.LEFT
            && use.needed.nextSetBit(width) < 0
            && AggregateJoinRewrite.apply(join).isPresent();
    return new Rel.Join(
        join.kind(),
        of(join.left(), new Use(read.get(0, width), leftGuards, new BitSet())),
        hasOnlyLeftRows && !isHarmless(right) ? severed(right) : right,
        join.leftKeys(),
        join.rightKeys(),
        join.nullsMatch(),
        condition
            .map(all -> ReuseErrorMasking.guarded(all, inner ? use.guards : leftGuards))
            .orElse(null));
  }

  /** Returns a join of two aggregates with all of the left's rows, whose right gets no more. */
  Rel withoutRightRows(Rel.Join join) {
    return new Rel.Join(
        Rel.JoinKind.LEFT,
        join.left(),
        severed(join.right()),
        join.leftKeys(),
        join.rightKeys(),
        join.nullsMatch(),
        null);
  }

  /**
   * Returns the right's rows that have a key, from a join of two aggregates whose left gets no
   * more.
   */
  Rel withoutLeftRows(Rel.Join join) {
    Rel both =
        new Rel.Join(
            Rel.JoinKind.FULL,
            severed(join.left()),
            join.right(),
            join.leftKeys(),
            join.rightKeys(),
            false,
            null);
    List<Expr> right =
        ExprTrees.columnsOf(both.types()).subList(join.left().types().size(), both.types().size());
    return new Rel.Project(
        new Rel.Filter(
            both, ExprTrees.predicate("is not null", right.get(join.rightKeys().getFirst()))),
        right);
  }

  private boolean isHarmless(Rel unused) {
    return named.containsAll(Rels.scanned(unused))
        && Rels.expressions(unused).stream().noneMatch(ReuseErrorMasking::canFail);
  }

  /** Returns an aggregate, perhaps under a projection, that gets no rows any more. */
  private Rel severed(Rel side) {
    Rel input = side.inputs().getFirst();
    return Rels.withInputs(
        side,
        List.of(
            side instanceof Rel.Aggregate
                ? SeveredRows.of(input.types(), retracts.test(input))
                : severed(input)));
  }

  private static List<Expr> within(List<Expr> guards, BitSet columns) {
    return guards.stream()
        .filter(guard -> without(ExprTrees.columnsRead(List.of(guard)), columns).isEmpty())
        .toList();
  }

  private static BitSet readBy(List<Expr> expressions, BitSet some) {
    return ExprTrees.columnsRead(some.stream().mapToObj(expressions::get).toList());
  }

  private static BitSet setOf(IntStream columns) {
    return columns.collect(BitSet::new, BitSet::set, BitSet::or);
  }

  private static BitSet without(BitSet columns, BitSet others) {
    BitSet rest = (BitSet) columns.clone();
    rest.andNot(others);
    return rest;
  }
}
