package io.tidemark.query.planning;

import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.SortKey;
import io.tidemark.query.operator.Expressions;
import io.tidemark.query.read.KeyPart;
import io.tidemark.query.read.KeySpan;
import io.tidemark.query.read.KeyValues;
import io.tidemark.types.SqlType;
import io.tidemark.types.codec.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds what a chain's conditions and a query's order say about one layout's keys. */
final class KeySpans {
  private static final Set<SqlType.Kind> COUNTABLE =
      Set.of(SqlType.Kind.SMALLINT, SqlType.Kind.INTEGER, SqlType.Kind.BIGINT, SqlType.Kind.DATE);

  private KeySpans() {}

  /** Returns the span of the keys that share their first {@code fixed} columns. */
  static KeySpan of(ScanChain chain, int fixed, Rel.@Nullable Sort sort) {
    if (!chain.layout().table().ordered()) {
      return KeySpan.ALL;
    }
    boolean forward = sort != null && follows(chain, fixed, sort, false);
    boolean backward =
        !forward && sort != null && sort.limit() != null && follows(chain, fixed, sort, true);
    return new KeySpan(
        List.of(), bounds(chain, fixed), forward || backward ? sort : null, backward);
  }

  /** Returns the span that the first bounded key column gives, whatever those before it are. */
  static KeySpan skipping(ScanChain chain) {
    List<Field> key = SortKey.fields(chain.layout().keyOrder(), chain.scan().types());
    for (int position = 0; position < key.size() && chain.layout().table().ordered(); position++) {
      KeySpan.Bounds bounds = bounds(chain, position);
      if (bounds != null) {
        return new KeySpan(
            IntStream.range(0, position).mapToObj(i -> key.get(i).at(i)).toList(),
            bounds,
            null,
            false);
      }
    }
    return KeySpan.ALL;
  }

  /** Returns the range of a table without order, if its whole key is a whole number or a date. */
  static Optional<KeyPart.Between> countable(ScanChain chain) {
    StoredLayout layout = chain.layout();
    if (layout.table().ordered() || !layout.hasWholeKey() || layout.keyColumns().size() != 1) {
      return Optional.empty();
    }
    KeySpan.Bounds bounds = bounds(chain, 0);
    if (bounds == null || bounds.least() == null || bounds.greatest() == null) {
      return Optional.empty();
    }
    List<Expr> ends =
        Stream.concat(bounds.least().values().stream(), bounds.greatest().values().stream())
            .toList();
    return ends.size() == 2
            && COUNTABLE.contains(bounds.column().type().kind())
            && ends.stream().allMatch(end -> COUNTABLE.contains(end.type().kind()))
        ? Optional.of(new KeyPart.Between(ends.getFirst(), ends.getLast()))
        : Optional.empty();
  }

  /** Rates a span, from 0 for one that spares nothing to less than 8. */
  static int merit(KeySpan span) {
    KeySpan.Bounds bounds = span.bounds();
    int ends = bounds == null ? 0 : bounds.least() != null && bounds.greatest() != null ? 2 : 1;
    return 2 * ends + (span.cut() == null ? 0 : 1);
  }

  /** Returns the column of which the expression is a copy, or a cast that a look-up can undo. */
  static Optional<Integer> storedColumn(Expr expr) {
    return switch (expr) {
      case Expr.ColumnRef column -> Optional.of(column.index());
      case Expr.Cast(Expr.ColumnRef column, SqlType type)
          when KeyValues.canLookUp(column.type(), type) ->
          Optional.of(column.index());
      default -> Optional.empty();
    };
  }

  private static KeySpan.@Nullable Bounds bounds(ScanChain chain, int position) {
    List<Field> key = SortKey.fields(chain.layout().keyOrder(), chain.scan().types());
    if (position >= key.size()) {
      return null;
    }
    Field column = key.get(position);
    KeySpan.Bound least = bound(chain.storedConditions(), column, ">", "<");
    KeySpan.Bound greatest = bound(chain.storedConditions(), column, "<", ">");
    return least == null && greatest == null ? null : new KeySpan.Bounds(column, least, greatest);
  }

  /** Finds {@code column operator value} or {@code value mirrored column}, with or without "=". */
  private static KeySpan.@Nullable Bound bound(
      List<Expr> conditions, Field column, String operator, String mirrored) {
    for (Expr condition : conditions) {
      KeySpan.Bound common =
          commonBound(condition.operands("or").toList(), column, operator, mirrored);
      if (common != null) {
        return common;
      }
      if (condition instanceof Expr.Call(String function, List<Expr> operands, SqlType _)
          && operands.size() == 2) {
        for (int side = 0; side < 2; side++) {
          String strict = side == 0 ? operator : mirrored;
          Expr value = operands.get(1 - side);
          if (List.of(strict, strict + "=", "=").contains(function)
              && storedColumn(operands.get(side)).equals(Optional.of(column.column()))
              && Expressions.isConstant(value)) {
            return new KeySpan.Bound(List.of(value), !function.equals(strict));
          }
        }
      }
    }
    return null;
  }

  /** Finds the bound in {@code a < $1 OR (a = $1 AND b > $2)}, which asks for the next page. */
  private static KeySpan.@Nullable Bound commonBound(
      List<Expr> alternatives, Field column, String operator, String mirrored) {
    if (alternatives.size() < 2) {
      return null;
    }
    List<Expr> values = new ArrayList<>();
    for (Expr alternative : alternatives) {
      KeySpan.Bound bound = bound(alternative.operands("and").toList(), column, operator, mirrored);
      if (bound == null) {
        return null;
      }
      values.addAll(bound.values());
    }
    return new KeySpan.Bound(values.stream().distinct().toList(), true);
  }

  /** Returns whether rows in the order of their keys are in the order that a sort wants. */
  private static boolean follows(ScanChain chain, int fixed, Rel.Sort sort, boolean backward) {
    List<SortKey> key = chain.layout().keyOrder();
    List<Integer> constant = chain.layout().keyColumns().subList(0, fixed);
    int position = fixed;
    for (SortKey wanted : sort.order()) {
      if (!(chain.origin(wanted.column()).orElse(null)
          instanceof Expr.ColumnRef(int column, SqlType _))) {
        return false;
      }
      if (!constant.contains(column)
          && (position >= key.size()
              || !key.get(position++)
                  .equals(
                      new SortKey(
                          column,
                          wanted.descending() ^ backward,
                          wanted.nullsFirst() ^ backward)))) {
        return false;
      }
    }
    return true;
  }
}
