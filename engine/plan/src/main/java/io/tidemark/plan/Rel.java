package io.tidemark.plan;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A relational plan, the same for views and queries. Relations are multisets of rows. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Rel {
  /** Returns the types of the output columns. */
  List<SqlType> types();

  List<Rel> inputs();

  /** All columns of a relation of the catalog. */
  record Scan(RelationId relation, List<SqlType> types) implements Rel {
    @Override
    public List<Rel> inputs() {
      return List.of();
    }
  }

  /** Rows of expressions that read no columns. */
  record Values(List<List<Expr>> rows, List<SqlType> types) implements Rel {
    @Override
    public List<Rel> inputs() {
      return List.of();
    }
  }

  /** An operator with one input. */
  sealed interface Unary extends Rel {
    Rel input();

    @Override
    default List<Rel> inputs() {
      return List.of(input());
    }

    @Override
    default List<SqlType> types() {
      return input().types();
    }
  }

  /** The rows for which the condition is true. */
  record Filter(Rel input, Expr condition) implements Unary {}

  /** One output column for each expression. */
  record Project(Rel input, List<Expr> expressions) implements Unary {
    @Override
    public List<SqlType> types() {
      return expressions.stream().map(Expr::type).toList();
    }
  }

  /** UNION ALL of inputs with equal types. */
  record Union(List<Rel> inputs) implements Rel {
    @Override
    public List<SqlType> types() {
      return inputs.getFirst().types();
    }
  }

  /** The key columns, then the calls. Without keys there is exactly one row, even for no input. */
  record Aggregate(Rel input, List<Integer> keys, List<AggregateCall> calls) implements Unary {
    @Override
    public List<SqlType> types() {
      List<SqlType> inputTypes = input.types();
      return Stream.concat(
              keys.stream().map(inputTypes::get), calls.stream().map(AggregateCall::type))
          .toList();
    }
  }

  /**
   * An equi-join, with no keys for a cross join. Paired keys have the same kind of type.
   *
   * @param nullsMatch whether NULL keys equal each other, as in set operations
   * @param condition a further condition for a match, over the left columns and then the right
   */
  record Join(
      JoinKind kind,
      Rel left,
      Rel right,
      List<Integer> leftKeys,
      List<Integer> rightKeys,
      boolean nullsMatch,
      @Nullable Expr condition)
      implements Rel {
    @Override
    public List<Rel> inputs() {
      return List.of(left, right);
    }

    @Override
    public List<SqlType> types() {
      return kind == JoinKind.SEMI || kind == JoinKind.ANTI
          ? left.types()
          : Stream.concat(left.types().stream(), right.types().stream()).toList();
    }
  }

  /** How a join treats rows with and without a match. */
  enum JoinKind {
    INNER,
    LEFT,
    FULL,
    /** The left rows that have a match. */
    SEMI,
    /** The left rows that have none. */
    ANTI
  }

  /**
   * The rows of each partition whose place lies in {@code (offset, offset + limit]}. Ties in {@code
   * order} are broken by the remaining columns.
   *
   * @param emitsPlace whether the place follows the input's columns as a bigint
   */
  record TopN(
      Rel input,
      List<Integer> partition,
      List<SortKey> order,
      Ranking ranking,
      long offset,
      long limit,
      boolean emitsPlace)
      implements Unary {
    @Override
    public List<SqlType> types() {
      return emitsPlace
          ? Stream.concat(input.types().stream(), Stream.of(SqlType.BIGINT)).toList()
          : input.types();
    }
  }

  /** Each row as often as a bigint column says, which is not negative. */
  record Repeat(Rel input, int times) implements Unary {}

  /**
   * Each row once for each position in its longest array. An element, or NULL past its end, takes
   * the place of each of the arrays, and the position follows as a bigint that counts from 1.
   *
   * @param outer whether a row without elements is kept, with NULLs
   */
  record Unnest(Rel input, List<Integer> arrays, boolean outer) implements Unary {
    @Override
    public List<SqlType> types() {
      List<SqlType> types = new ArrayList<>(input.types());
      arrays.forEach(array -> types.set(array, requireNonNull(types.get(array).element())));
      types.add(SqlType.BIGINT);
      return List.copyOf(types);
    }
  }

  /**
   * The input's columns and then one for each call.
   *
   * @param peerKeys how many of the sort keys tell peers apart. The others only break ties.
   */
  record Window(
      Rel input, List<Integer> partition, List<SortKey> order, int peerKeys, List<WindowCall> calls)
      implements Unary {
    @Override
    public List<SqlType> types() {
      return Stream.concat(input.types().stream(), calls.stream().map(WindowCall::type)).toList();
    }
  }

  /** How {@link TopN} numbers rows that tie. */
  enum Ranking {
    ROW_NUMBER,
    RANK,
    DENSE_RANK
  }

  /**
   * ORDER BY, OFFSET and LIMIT of a query. Projections above it keep the order. A view's plan has
   * {@link TopN} instead.
   */
  record Sort(Rel input, List<SortKey> order, @Nullable Expr offset, @Nullable Expr limit)
      implements Unary {}
}
