package io.tidemark.query.write;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.query.wire.WireReader;
import io.tidemark.query.wire.WireWriter;
import io.tidemark.storage.ShardReader;
import io.tidemark.types.Batch;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Function;

/** What a transaction does to one table: it takes some rows away, and then adds others. */
record TableChange(Relation.Table table, RowLog removed, RowLog added) {
  TableChange(Relation.Table table, WriteBudget budget) {
    this(table, new RowLog(table, budget), new RowLog(table, budget));
  }

  static Relation.Table tableIn(Catalog catalog, RelationId id) {
    if (catalog.find(id).orElse(null) instanceof Relation.Table table) {
      return table;
    }
    throw dropped();
  }

  static SqlException dropped() {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE, "a table was dropped while it was being written");
  }

  static TableChange readFrom(WireReader in, Function<RelationId, Relation.Table> tables) {
    TableChange change =
        new TableChange(tables.apply(new RelationId(in.readInt())), new WriteBudget());
    change.removed.readFrom(in);
    change.added.readFrom(in);
    return change;
  }

  void writeTo(WireWriter out) {
    out.writeLong(table.id().value());
    removed.writeTo(out);
    added.writeTo(out);
  }

  /** Returns how many rows one statement that made this change reports. */
  long rowCount() {
    return Math.max(removed.rowCount(), added.rowCount());
  }

  long changedRows() {
    return removed.rowCount() + added.rowCount();
  }

  long byteCount() {
    return removed.byteCount() + added.byteCount();
  }

  /** Returns whether it is more than so many pieces of an upload. */
  boolean exceeds(int pieces) {
    return changedRows() > pieces * (long) Upload.PIECE_ROWS
        || byteCount() > pieces * (long) Upload.PIECE_BYTES;
  }

  void checkUnique(ShardReader stored) {
    new Constraints(table).checkUnique(removed.batches(), added.batches(), stored);
  }

  /** Gives each batch of weighted changes to the consumer, the retractions first. */
  void forEachBatch(Consumer<Batch> consumer) {
    removed.batches().map(TableChange::retraction).forEach(consumer);
    added.batches().forEach(consumer);
  }

  static Batch retraction(Batch rows) {
    long[] weights = new long[rows.size()];
    Arrays.fill(weights, -1);
    return new Batch(rows.columns(), rows.size(), weights);
  }
}
