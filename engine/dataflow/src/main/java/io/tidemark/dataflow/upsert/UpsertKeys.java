package io.tidemark.dataflow.upsert;

import io.tidemark.dataflow.bytes.RowFormat;
import io.tidemark.dataflow.compiler.ViewGraphs;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.layout.Flaw;
import io.tidemark.dataflow.layout.RowReader.FailedRow;
import io.tidemark.dataflow.layout.StoredNotes;
import io.tidemark.dataflow.runner.ErrorLog;
import io.tidemark.dataflow.waiting.InputQueue;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.plan.source.KeyPrints;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardReader;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lists the {@link KeyPrints} of an upsert source's rows in one shard. */
public final class UpsertKeys {
  private static final int PAGE_ROWS = 4096;

  private final Relation.Source source;
  private final OperatorNode.Upserting node;
  private final ShardReader state;

  /** Takes a row's print, the partition of its record, and its key as text. */
  public interface Listener {
    void row(long print, int partition, Supplier<String> key);
  }

  public UpsertKeys(Relation.Source source, ShardReader state) {
    this.source = source;
    this.state = state;
    node = (OperatorNode.Upserting) ViewGraphs.of(source).nodes().getLast();
  }

  /** Returns whether records that were read have yet to reach the rows. */
  public boolean areIncomplete() {
    return InputQueue.existsBefore(node.ownTable(), state);
  }

  /**
   * Lists a page, and returns the key to go on after, or null at the end. It leaves out the rows
   * that are not known to exist. No read gets those, and their last record may be a delete.
   */
  public byte @Nullable [] list(byte @Nullable [] after, Listener listener) {
    BytesVector keys = new BytesVector();
    BytesVector values = new BytesVector();
    byte[] last =
        state.stride(node.table(), KeyRange.ALL, after, PAGE_ROWS, keys, values).lastKey();
    RowFormat format = UpsertRunner.formatOf(node, source);
    Batch rows = new Batch(format.decodeToEnds(keys, values, null, keys.size), keys.size);
    long[] partitions =
        ((LongVector) rows.column(source.columns().size() + Upserts.PARTITION)).values;
    int[] keyColumns = source.primaryKey().stream().mapToInt(Integer::intValue).toArray();
    for (int index = 0; index < keys.size; index++) {
      int row = index;
      Flaw flaw = Flaw.after(values, row, format.endOf(row));
      if (flaw == null || flaw.exists()) {
        int partition = StoredUpserts.decodePartition(partitions[row]);
        long print =
            KeyPrints.of(keys, row, partition, StoredNotes.read(values, row, format.endOf(row)));
        listener.row(
            KeyPrints.withVersion(print, values, row),
            partition,
            () -> FailedRow.shortened(ErrorLog.describe(source.types(), rows, row, keyColumns)));
      }
    }
    return last;
  }
}
