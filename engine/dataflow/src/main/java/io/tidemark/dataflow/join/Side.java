package io.tidemark.dataflow.join;

import io.tidemark.dataflow.bytes.RowFormat;
import io.tidemark.types.SqlType;
import java.util.List;

/** One input of a join. */
final class Side {
  /** When a row is emitted without a partner. */
  enum Alone {
    NEVER,
    IF_UNMATCHED,
    IF_MATCHED;

    int copies(long matches) {
      return this == (matches == 0 ? IF_UNMATCHED : IF_MATCHED) ? 1 : 0;
    }
  }

  final RowFormat format;
  final SideTable table;
  final JoinChanges changes;
  final Alone alone;

  /** Where this side's columns start in a pair. */
  final int firstColumn;

  final int width;

  Side(
      List<SqlType> types,
      List<Integer> key,
      boolean nullsMatch,
      SideTable table,
      int firstColumn,
      Alone alone) {
    this.format = new RowFormat(types, key);

    this.table = table;
    this.changes = new JoinChanges(types, key, nullsMatch, table instanceof AppendOnlySide);
    this.firstColumn = firstColumn;
    this.width = types.size();
    this.alone = alone;
  }
}
