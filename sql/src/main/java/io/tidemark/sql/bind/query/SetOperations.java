package io.tidemark.sql.bind.query;

import com.google.common.collect.Streams;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Rel.JoinKind;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.BoundQuery;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.Output;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.Node;
import io.tidemark.sql.logical.Nodes;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Expresses UNION, INTERSECT and EXCEPT with UNION ALL, grouping and joins. */
final class SetOperations {
  private final Binding binding;

  SetOperations(Binding binding) {
    this.binding = binding;
  }

  BoundQuery combine(String operator, boolean all, BoundQuery left, BoundQuery right) {
    if (left.outputs().size() != right.outputs().size()) {
      throw Errors.syntax("each " + operator + " query must have the same number of columns");
    }
    List<List<Expr>> pairs =
        Streams.zip(
                left.values().stream(),
                right.values().stream(),
                (first, second) -> binding.typing().unify(List.of(first, second), operator))
            .toList();
    Node.Branch first = new Node.Branch(left.node(), pairs.stream().map(List::getFirst).toList());
    Node.Branch second = new Node.Branch(right.node(), pairs.stream().map(List::getLast).toList());
    List<ColumnRef> columns = binding.ids().next(Exprs.types(first.values()));
    Node rows =
        switch (operator) {
          case "UNION" -> union(first, second, columns);
          case "INTERSECT" -> compare(JoinKind.SEMI, all, first, second, columns);
          default -> compare(JoinKind.ANTI, all, first, second, columns);
        };
    return new BoundQuery(
        all ? rows : Nodes.distinct(rows, columns), Output.withValues(left.outputs(), columns));
  }

  private static Node union(Node.Branch first, Node.Branch second, List<ColumnRef> columns) {
    // A long chain stays one wide operator.
    List<Node.Branch> earlier =
        first.input() instanceof Node.Union union && first.values().equals(union.columns())
            ? union.branches()
            : List.of(first);
    return new Node.Union(Stream.concat(earlier.stream(), Stream.of(second)).toList(), columns);
  }

  /** With ALL, equal rows are numbered, so that the nth copy matches only an nth copy. */
  private Node compare(
      JoinKind kind, boolean all, Node.Branch first, Node.Branch second, List<ColumnRef> columns) {
    if (all && binding.definesView()) {
      throw SqlException.unsupported("INTERSECT ALL or EXCEPT ALL in a materialized view");
    }
    List<ColumnRef> leftKeys = new ArrayList<>(columns);
    List<ColumnRef> rightKeys = new ArrayList<>(binding.ids().next(Exprs.types(columns)));
    Node left = Nodes.extend(first.input(), Exprs.zip(leftKeys, first.values()));
    Node right = Nodes.extend(second.input(), Exprs.zip(rightKeys, second.values()));
    if (all) {
      left = numberCopies(left, leftKeys);
      right = numberCopies(right, rightKeys);
    }
    return new Node.Join(kind, left, right, Exprs.notDistinct(leftKeys, rightKeys));
  }

  /** Adds the number's column to {@code keys}. */
  private Node numberCopies(Node rows, List<ColumnRef> keys) {
    List<ColumnRef> partition = List.copyOf(keys);
    keys.add(binding.ids().next(SqlType.BIGINT));
    return new Node.Rank(
        rows, partition, List.of(), Rel.Ranking.ROW_NUMBER, 0, Node.Rank.UNBOUNDED, keys.getLast());
  }
}
