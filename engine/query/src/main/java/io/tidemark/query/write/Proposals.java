package io.tidemark.query.write;

import io.tidemark.dataflow.bytes.KeyTable;
import io.tidemark.plan.OnConflict;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.query.wire.WireReader;
import io.tidemark.query.wire.WireWriter;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.types.Batch;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;

/** The rows of INSERT statements that have the same ON CONFLICT clause, in order. */
record Proposals(OnConflict action, RowLog rows) {
  Proposals(OnConflict action, WriteBudget budget) {
    this(action, new RowLog(action.proposedTypes(), budget));
  }

  static Proposals readFrom(WireReader in) {
    Proposals proposals =
        new Proposals(Codec.decode(in.readBytes(), OnConflict.class), new WriteBudget());
    proposals.rows.readFrom(in);
    return proposals;
  }

  void writeTo(WireWriter out) {
    out.writeBytes(Codec.encode(action));
    rows.writeTo(out);
  }

  void add(Relation.Table table, Batch proposed) {
    Constraints.checkNotNull(table, proposed);
    rows.add(proposed);
  }

  /** Fails if two rows have one key, which a statement that always writes may not propose. */
  void requireDistinctKeys(Relation.Table table) {
    if (rows.rowCount() > 1) {
      Constraints constraints = new Constraints(table);
      KeyTable keys = new KeyTable();
      rows.batches()
          .forEach(batch -> keys.intern(constraints.keysOf(batch), new int[batch.size()]));
      if (keys.size() < rows.rowCount()) {
        throw writtenTwice();
      }
    }
  }

  static SqlException writtenTwice() {
    return new SqlException(
        SqlState.CARDINALITY_VIOLATION,
        "ON CONFLICT DO UPDATE command cannot affect row a second time");
  }
}
