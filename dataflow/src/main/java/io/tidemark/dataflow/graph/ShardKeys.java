package io.tidemark.dataflow.graph;

import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.plan.Relation;
import io.tidemark.plan.ViewOptions;
import io.tidemark.types.SqlType;
import java.util.List;

/**
 * Chooses how many of a stored aggregate's key columns pick the shard. Few keep together the groups
 * that one look-up wants, but spread evenly only if they have many values. There are no statistics,
 * so that is expected only of a bigint or a uuid that is copied from the input.
 */
final class ShardKeys {
  private ShardKeys() {}

  static List<Integer> of(Relation.View view, List<Edge> rows, List<Integer> keys) {
    String wanted = view.options().get(ViewOptions.SHARD_BY);
    for (int length = 1;
        length < keys.size() && !ViewOptions.ALL_COLUMNS.equals(wanted);
        length++) {
      List<Integer> prefix = keys.subList(0, length);
      if (wanted != null
          || new Input(rows, new Placement.ByColumns(prefix)).isInPlace()
          || rows.stream().allMatch(edge -> isIdentifier(edge.pipeline(), prefix.getLast()))) {
        return List.copyOf(prefix);
      }
    }
    return keys;
  }

  private static boolean isIdentifier(Pipeline rows, int column) {
    SqlType.Kind kind = rows.types().get(column).kind();
    return rows.originOf(column) >= 0 && (kind == SqlType.Kind.BIGINT || kind == SqlType.Kind.UUID);
  }
}
