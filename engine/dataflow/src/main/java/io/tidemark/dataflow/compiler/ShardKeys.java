package io.tidemark.dataflow.compiler;

import io.tidemark.dataflow.exchange.Distribution;
import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.graph.NodeInput;
import io.tidemark.plan.Expr;
import io.tidemark.plan.SortKey;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.ViewOptions;
import io.tidemark.types.SqlType;
import java.util.List;

/**
 * Chooses the shards of stored groups and of indexes. Few shards keep together the rows that one
 * read wants, and many spread the work. There are no statistics, so the choice must suit a column
 * with three values as well as one with millions: hence {@linkplain Distribution.Banded bands}.
 */
final class ShardKeys {
  private ShardKeys() {}

  /** Places the groups of an aggregate that is its view's table. */
  static Distribution ofGroups(
      Relation.View view, List<Edge> rows, List<Integer> keys, boolean inBands) {
    String wanted = view.options().get(ViewOptions.SHARD_BY);
    if (keys.size() < 2 || ViewOptions.ALL_COLUMNS.equals(wanted)) {
      return new Distribution.ByColumns(keys);
    }
    Distribution byFirst = new Distribution.ByColumns(keys.subList(0, 1));
    if (wanted != null || new NodeInput(rows, byFirst).isInPlace()) {
      return byFirst;
    }
    if (!inBands) {
      return upToIdentifier(rows, keys);
    }
    // Only the present period gets events, so periods would spread no work.
    return keys.stream().skip(1).allMatch(key -> rows.stream().allMatch(row -> isPeriod(row, key)))
        ? byFirst
        : new Distribution.Banded(1, keys.size(), 0);
  }

  /**
   * Places an index in one band, so that a range of it is found in a few shards. An ascending first
   * column picks the shard there, so that a look-up reads one.
   */
  static Distribution ofIndex(Relation.View index, SortKey first, Edge rows, boolean inBands) {
    if (rows.satisfies(Distribution.singleton())) {
      return Distribution.singleton();
    }

    boolean ascending = !first.descending() && !first.nullsFirst();
    if (!inBands) {
      return ascending
          ? new Distribution.ByColumns(List.of(first.column()))
          : new Distribution.Unmoved();
    }
    return new Distribution.Banded(0, ascending ? 1 : Integer.MAX_VALUE, index.id().value());
  }

  /** Takes a bigint or a uuid that is copied from the input to have many values. */
  private static Distribution upToIdentifier(List<Edge> rows, List<Integer> keys) {
    for (int length = 1; length < keys.size(); length++) {
      Distribution prefix = new Distribution.ByColumns(List.copyOf(keys.subList(0, length)));
      int last = keys.get(length - 1);
      if (new NodeInput(rows, prefix).isInPlace()
          || rows.stream().allMatch(edge -> isIdentifier(edge, last))) {
        return prefix;
      }
    }
    return new Distribution.ByColumns(keys);
  }

  private static boolean isIdentifier(Edge rows, int column) {
    SqlType.Kind kind = rows.pipeline().types().get(column).kind();
    return rows.pipeline().originOf(column) >= 0
        && (kind == SqlType.Kind.BIGINT || kind == SqlType.Kind.UUID);
  }

  private static boolean isPeriod(Edge rows, int column) {
    return switch (rows.pipeline().outputs().get(column)) {
      case Expr.Call call when List.of("date_trunc", "date_bin").contains(call.function()) -> true;
      case Expr other -> other.type().kind() == SqlType.Kind.DATE;
    };
  }
}
