package io.tidemark.sql.logical;

import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.plan.Rel;
import io.tidemark.plan.WindowCall;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An operator of a logical plan. Here a {@link ColumnRef}'s index is an id that stays the same all
 * through the plan, so expressions move between operators unchanged, and a reference to a column
 * that no input supplies is a correlation. The two inputs of a join never share an id.
 */
public sealed interface LogicalNode {
  /**
   * All columns of a relation.
   *
   * @param events whether its rows are not stored, so that to read them again needs history
   */
  record Scan(RelationId relation, List<ColumnRef> columns, boolean events) implements LogicalNode {
    public Scan(RelationId relation, List<ColumnRef> columns) {
      this(relation, columns, false);
    }
  }

  /** Rows of expressions. Their order counts unless they are only the binder's means to an end. */
  record Values(List<List<Expr>> rows, List<ColumnRef> columns, boolean isOrdered)
      implements LogicalNode {
    public Values(List<List<Expr>> rows, List<ColumnRef> columns) {
      this(rows, columns, true);
    }
  }

  /** The rows for which all conditions are true. */
  record Filter(LogicalNode input, List<Expr> conditions) implements LogicalNode {}

  /** The input's columns and further ones computed from them. */
  record Extend(LogicalNode input, Map<ColumnRef, Expr> definitions) implements LogicalNode {}

  /** A join on any conditions. Lowering picks the keys. */
  record Join(Rel.JoinKind kind, LogicalNode left, LogicalNode right, List<Expr> conditions)
      implements LogicalNode {}

  /** Grouping. The keys keep their ids. */
  record Aggregate(LogicalNode input, List<ColumnRef> keys, Map<ColumnRef, Aggregation> calls)
      implements LogicalNode {}

  /** UNION ALL. */
  record Union(List<Branch> branches, List<ColumnRef> columns) implements LogicalNode {}

  /**
   * The rows whose place in their partition lies in {@code (offset, last]}, with that place.
   *
   * @param isCall whether it is a window function, whose ties have a stated order. DISTINCT ON and
   *     LIMIT leave theirs open.
   */
  record Rank(
      LogicalNode input,
      List<ColumnRef> partition,
      List<Order> order,
      Rel.Ranking ranking,
      long offset,
      long last,
      ColumnRef place,
      boolean isCall)
      implements LogicalNode {
    public static final long UNBOUNDED = Long.MAX_VALUE;

    public boolean keepsAll() {
      return offset == 0 && last == UNBOUNDED;
    }

    public Rank with(LogicalNode newInput, List<ColumnRef> newPartition) {
      return new Rank(newInput, newPartition, order, ranking, offset, last, place, isCall);
    }

    public Rank sorting(LogicalNode newInput, List<Order> newOrder) {
      return new Rank(newInput, partition, newOrder, ranking, offset, last, place, isCall);
    }

    public Rank keeping(long newOffset, long newLast) {
      return new Rank(input, partition, order, ranking, newOffset, newLast, place, isCall);
    }
  }

  /**
   * The rows of a view whose reader may not see the others. No condition that could fail passes it,
   * since the error would tell of a hidden row.
   */
  record Barrier(LogicalNode input) implements LogicalNode {}

  /** The input's columns and the results of window functions, as {@link Rel.Window} has them. */
  record Window(
      LogicalNode input,
      List<ColumnRef> partition,
      List<Order> order,
      int peerKeys,
      Map<ColumnRef, WindowCall> calls)
      implements LogicalNode {
    public Window with(LogicalNode newInput, List<ColumnRef> newPartition) {
      return new Window(newInput, newPartition, order, peerKeys, calls);
    }

    /** If this is an as-of join, returns the column that marks the rows of its right side. */
    public Optional<Expr> mark() {
      return calls.values().stream().findFirst().flatMap(WindowCall::mark);
    }
  }

  /** Each row as often as a column says. */
  record Repeat(LogicalNode input, ColumnRef times) implements LogicalNode {}

  /**
   * Each row once for each position in the longest of some arrays.
   *
   * @param elements the columns that are added, each with the array that it takes its values from
   * @param outer whether a row without elements is kept, with NULLs
   */
  record Unnest(LogicalNode input, Map<ColumnRef, Expr> elements, ColumnRef position, boolean outer)
      implements LogicalNode {}

  /** ORDER BY, OFFSET and LIMIT. */
  record Sort(LogicalNode input, List<Order> order, @Nullable Expr offset, @Nullable Expr limit)
      implements LogicalNode {
    public boolean dropsRows() {
      return offset != null || limit != null;
    }
  }

  /**
   * A note of the order that rows would have in PostgreSQL, for {@link InputOrder}. Nothing sorts
   * them, and the note is gone before a plan is decorrelated or optimised.
   *
   * @param lateral whether they are the right side of a join, and have it for each row of the left
   */
  record Ordered(LogicalNode input, List<Order> order, boolean lateral) implements LogicalNode {}

  /** One input of a union, and the values that it gives the union's columns. */
  record Branch(LogicalNode input, List<Expr> values) {}

  /** One column of an ordering. */
  record Order(ColumnRef column, boolean descending, boolean nullsFirst) {}

  /** One aggregate, with no argument for {@code count(*)}. */
  record Aggregation(
      AggregateCall.Function function,
      @Nullable Expr argument,
      boolean distinct,
      @Nullable Expr filter) {
    public static final Aggregation COUNT_ROWS = of(AggregateCall.Function.COUNT, null);

    public static Aggregation of(AggregateCall.Function function, @Nullable Expr argument) {
      return new Aggregation(function, argument, false, null);
    }

    public Stream<Expr> expressions() {
      return Stream.concat(Stream.ofNullable(argument), Stream.ofNullable(filter));
    }

    public Aggregation filtered(@Nullable Expr condition) {
      return new Aggregation(function, argument, distinct, condition);
    }

    public Aggregation map(UnaryOperator<Expr> change) {
      return new Aggregation(
          function,
          argument == null ? null : change.apply(argument),
          distinct,
          filter == null ? null : change.apply(filter));
    }
  }
}
