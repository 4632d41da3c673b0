package io.tidemark.dataflow.rewrite;

import io.tidemark.dataflow.aggregate.AggregateSpec;
import io.tidemark.dataflow.graph.SeveredRows;
import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.types.SqlType;
import io.tidemark.types.codec.KeyCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Turns a join of two aggregates on their group keys into one aggregate over the union of their
 * inputs. Each key then has one row of state and one probe, where the join would have five.
 *
 * <p>Each side's rows are NULL in the other side's columns. A side's tag column is true in its own
 * rows, and their count tells whether the side has the group.
 */
public final class AggregateJoinRewrite {
  private final Rel.Join join;
  private final int keyCount;
  private final List<SqlType> unionTypes = new ArrayList<>();
  private final List<AggregateCall> calls = new ArrayList<>();

  /** An aggregate that is seen through projections, with its keys in the order of the join's. */
  private record Side(Rel.Aggregate aggregate, List<Expr> outputs, List<Integer> keyOrder) {
    static Optional<Side> of(Rel rel, List<Integer> joinKeys) {
      Rel input = rel instanceof Rel.Project project ? project.input() : rel;
      if (!(input instanceof Rel.Aggregate aggregate)) {
        return Optional.empty();
      }
      List<Expr> outputs =
          rel instanceof Rel.Project project
              ? project.expressions()
              : ExprTrees.columnsOf(rel.types());
      List<Integer> keyOrder =
          joinKeys.stream()
              .map(key -> outputs.get(key) instanceof Expr.ColumnRef column ? column.index() : -1)
              .toList();
      List<Integer> allKeys = IntStream.range(0, aggregate.keys().size()).boxed().toList();
      return !allKeys.isEmpty() && keyOrder.stream().sorted().toList().equals(allKeys)
          ? Optional.of(new Side(aggregate, outputs, keyOrder))
          : Optional.empty();
    }

    List<Expr> inputColumns() {
      return ExprTrees.columnsOf(aggregate.input().types());
    }

    List<Expr> keys() {
      return keyOrder.stream().map(aggregate.keys()::get).map(inputColumns()::get).toList();
    }

    List<SqlType> keyTypes() {
      return keys().stream().map(Expr::type).toList();
    }
  }

  /** A side's place in the merged aggregate. */
  private record Merged(int tag, Expr isPresent, List<Expr> outputs) {
    Stream<Expr> outputsIfPresent() {
      return outputs.stream().map(output -> ExprTrees.when(isPresent, output));
    }

    boolean canFail() {
      return outputs.stream().anyMatch(DeferredErrors::canFail);
    }

    Expr error() {
      return ExprTrees.when(isPresent, DeferredErrors.errorOf(outputs));
    }

    /** Returns the side as one that is missing where it fails. */
    Merged ifSound() {
      return new Merged(
          tag,
          ExprTrees.predicate("and", isPresent, ExprTrees.predicate("is null", error())),
          outputs);
    }
  }

  private AggregateJoinRewrite(Rel.Join join, List<SqlType> keyTypes) {
    this.join = join;
    keyCount = keyTypes.size();
    unionTypes.addAll(keyTypes);
  }

  /** Returns an equal plan without the join, if this rewrite finds one. */
  public static Optional<Rel> apply(Rel.Join join) {
    return apply(join, false);
  }

  /** Does the same for a view that perhaps skips the rows that fail. */
  public static Optional<Rel> apply(Rel.Join join, boolean skips) {
    // A full join keeps both sides' NULL keys as separate rows, which one group cannot.
    if (join.condition() != null
        || (join.kind() == Rel.JoinKind.FULL && !join.nullsMatch() && !hasSeveredLeft(join))) {
      return Optional.empty();
    }
    Side left = Side.of(join.left(), join.leftKeys()).orElse(null);
    Side right = Side.of(join.right(), join.rightKeys()).orElse(null);
    if (left == null
        || right == null
        || !left.keyTypes().equals(right.keyTypes())
        || !left.keyTypes().stream().allMatch(KeyCodec::isLossless)) {
      return Optional.empty();
    }
    return Optional.of(new AggregateJoinRewrite(join, left.keyTypes()).merge(left, right, skips));
  }

  public static boolean hasSeveredLeft(Rel.Join join) {
    return Side.of(join.left(), join.leftKeys())
        .filter(left -> SeveredRows.are(left.aggregate().input()))
        .isPresent();
  }

  /** Returns a join with the same merged aggregate, whose right side has no formulas. */
  public static Rel.Join withBareRight(Rel.Join join) {
    Side right = Side.of(join.right(), join.rightKeys()).orElseThrow();
    return new Rel.Join(
        join.kind(),
        join.left(),
        right.aggregate(),
        join.leftKeys(),
        right.keyOrder(),
        join.nullsMatch(),
        null);
  }

  /** Returns a join with the same merged aggregate, whose left side has no formulas. */
  public static Rel.Join withBareLeft(Rel.Join join) {
    Side left = Side.of(join.left(), join.leftKeys()).orElseThrow();
    return new Rel.Join(
        join.kind(),
        left.aggregate(),
        join.right(),
        left.keyOrder(),
        join.rightKeys(),
        join.nullsMatch(),
        null);
  }

  private Rel merge(Side leftSide, Side rightSide, boolean skips) {
    Merged left = add(leftSide);
    Merged right = add(rightSide);
    Rel rightRows = branch(rightSide, right.tag());
    for (int key = 0; key < keyCount && !join.nullsMatch(); key++) {
      Expr column = new Expr.ColumnRef(key, unionTypes.get(key));
      rightRows = new Rel.Filter(rightRows, ExprTrees.predicate("is not null", column));
    }
    Rel groups =
        new Rel.Aggregate(
            new Rel.Union(List.of(branch(leftSide, left.tag()), rightRows)),
            IntStream.range(0, keyCount).boxed().toList(),
            List.copyOf(calls));
    boolean full = join.kind() == Rel.JoinKind.FULL;
    List<Merged> optional =
        full ? List.of(left, right) : join.kind() == Rel.JoinKind.LEFT ? List.of(right) : List.of();
    if (skips && optional.stream().anyMatch(Merged::canFail)) {
      // A side that is skipped is missing, and must not take the other with it.
      groups =
          new Rel.Filter(
              DeferredErrors.withFailingCopies(
                  groups, DeferredErrors.first(optional.stream().map(Merged::error).toList())),
              DeferredErrors.raise(new Expr.ColumnRef(groups.types().size(), SqlType.TEXT)));
      right = right.ifSound();
      if (full) {
        left = left.ifSound();
        groups =
            new Rel.Filter(groups, ExprTrees.predicate("or", left.isPresent(), right.isPresent()));
      }
    }
    Rel withLeft = new Rel.Filter(groups, left.isPresent());
    Rel withBoth = new Rel.Filter(withLeft, right.isPresent());
    return switch (join.kind()) {
      case INNER -> project(withBoth, left.outputs().stream(), right.outputs().stream());
      case LEFT -> project(withLeft, left.outputs().stream(), right.outputsIfPresent());
      case FULL -> project(groups, left.outputsIfPresent(), right.outputsIfPresent());
      case SEMI -> new Rel.Project(withBoth, left.outputs());
      case ANTI ->
          new Rel.Project(
              new Rel.Filter(withLeft, ExprTrees.predicate("not", right.isPresent())),
              left.outputs());
    };
  }

  private static Rel project(Rel input, Stream<Expr> left, Stream<Expr> right) {
    return new Rel.Project(input, Stream.concat(left, right).toList());
  }

  /** Gives a side its tag and input columns in the union, and its calls in the aggregate. */
  private Merged add(Side side) {
    int tag = unionTypes.size();
    unionTypes.add(SqlType.BOOLEAN);
    unionTypes.addAll(side.aggregate().input().types());
    List<Expr> columns = new ArrayList<>();
    for (int key = 0; key < keyCount; key++) {
      int merged = side.keyOrder().indexOf(key);
      columns.add(new Expr.ColumnRef(merged, unionTypes.get(merged)));
    }
    side.aggregate().calls().forEach(call -> columns.add(addCall(call, tag)));
    Expr rowCount = addCall(AggregateSpec.ROW_COUNT, tag);
    return new Merged(
        tag,
        ExprTrees.predicate(">", rowCount, new Expr.Literal("0", SqlType.BIGINT)),
        ExprTrees.substitute(side.outputs(), columns));
  }

  private Expr addCall(AggregateCall call, int tag) {
    int argument =
        call.argument() == AggregateCall.NONE ? call.argument() : tag + 1 + call.argument();
    int filter = call.filter() == AggregateCall.NONE ? tag : tag + 1 + call.filter();
    calls.add(new AggregateCall(call.function(), argument, call.distinct(), filter, call.type()));
    return new Expr.ColumnRef(keyCount + calls.size() - 1, call.type());
  }

  private Rel branch(Side side, int tag) {
    List<Expr> columns = new ArrayList<>(side.keys());
    unionTypes.subList(keyCount, tag).forEach(type -> columns.add(ExprTrees.nullOf(type)));
    columns.add(ExprTrees.TRUE);
    columns.addAll(side.inputColumns());
    unionTypes.stream().skip(columns.size()).forEach(type -> columns.add(ExprTrees.nullOf(type)));
    return new Rel.Project(side.aggregate().input(), List.copyOf(columns));
  }
}
