package io.tidemark.dataflow.window;

import io.tidemark.dataflow.bytes.RowFormat;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.join.JoinOperator;
import io.tidemark.plan.Rel;
import io.tidemark.plan.SortKey;
import io.tidemark.plan.WindowCall;
import io.tidemark.storage.ShardWriter;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.RowCodec;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Encodes the results that a row shows, and gathers rows with such results into batches. */
final class WindowOutput {
  private static final int BATCH_ROWS = 1024;

  /** No value starts with this. An error's state and message follow it. */
  private static final byte[] FAILED = {-1};

  private final RowFormat format;
  private final RowCodec codec;
  private final JoinOperator.FailedPairs failures;
  private final Vector[] computed;
  private final Vector[] results;
  private final BytesVector encoded = new BytesVector();
  private final Records pending = new Records();
  private final long[] weights = new long[BATCH_ROWS];

  WindowOutput(Rel.Window plan, List<SortKey> key, JoinOperator.FailedPairs failures) {
    this.failures = failures;
    format = RowFormat.ordered(plan.input().types(), key);
    codec = RowCodec.of(plan.calls().stream().map(WindowCall::type).toList());
    computed = Batch.vectorsOf(codec.types());
    results = Batch.vectorsOf(codec.types());
  }

  /** Returns the results of the row at a position, or the first error among them. */
  byte[] compute(List<Call> calls, long position) {
    encoded.clear();
    try {
      for (int i = 0; i < computed.length; i++) {
        computed[i].clear();
        calls.get(i).append(position, computed[i]);
      }
      codec.encodeRow(computed, 0, encoded);
    } catch (SqlException e) {
      if (e.state() != SqlState.NUMERIC_VALUE_OUT_OF_RANGE
          && e.state() != SqlState.DATETIME_FIELD_OVERFLOW) {
        throw e;
      }
      NodeWriter out = new NodeWriter(encoded);
      out.raw(FAILED);
      out.raw((e.state().name() + " " + e.getMessage()).getBytes(StandardCharsets.UTF_8));
      out.end();
    }
    return encoded.bytes(0);
  }

  /** Adds or retracts what a row shows, if anything. */
  void add(byte[] partition, Item.Row row, long weight, Consumer<Batch> output) {
    if (row.shown.length == 0) {
      return;
    }
    if (row.shown[0] == FAILED[0]) {
      fail(partition, row, weight);
      return;
    }
    weights[pending.size()] = weight;
    RowColumns.appendWhole(pending.keys, partition, row.key);
    pending.values.add(row.shown);
    if (pending.size() == BATCH_ROWS
        || pending.keys.used + pending.values.used > ShardWriter.PAGE_BYTES) {
      flush(output);
    }
  }

  private void fail(byte[] partition, Item.Row row, long weight) {
    String[] error =
        new String(row.shown, 1, row.shown.length - 1, StandardCharsets.UTF_8).split(" ", 2);
    encoded.clear();
    RowColumns.appendWhole(encoded, partition, row.key);
    failures.report(
        new Batch(format.decodeWhole(encoded, null, 1), 1, new long[] {weight}),
        0,
        new SqlException(SqlState.valueOf(error[0]), error[1]));
  }

  void flush(Consumer<Batch> output) {
    int count = pending.size();
    if (count == 0) {
      return;
    }
    for (Vector result : results) {
      result.clear();
    }
    codec.decode(pending.values, results);
    Vector[] inputs = format.decodeWhole(pending.keys, null, count);
    Vector[] columns = Arrays.copyOf(inputs, inputs.length + results.length);
    System.arraycopy(results, 0, columns, inputs.length, results.length);
    output.accept(new Batch(columns, count, weights));
    pending.clear();
  }
}
