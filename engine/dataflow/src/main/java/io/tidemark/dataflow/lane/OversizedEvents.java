package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.dataflow.pipeline.PipelineRunner;
import io.tidemark.dataflow.pipeline.RowCost;
import io.tidemark.dataflow.pipeline.RowPicker;
import io.tidemark.dataflow.runner.ErrorLog;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.HeapGuard;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Fails the events of which a route makes more than its held operator can store. Their source would
 * otherwise wait at them for good, and with it all its other views. An event is never retracted, so
 * it does no harm that the limit depends on the worker.
 */
final class OversizedEvents {
  private final Pipeline pipeline;
  private final RowCost cost;
  private final RowPicker picker;
  private final long maxBytes;

  OversizedEvents(Pipeline pipeline, long maxBytes) {
    this.pipeline = pipeline;
    this.maxBytes = maxBytes;
    cost = RowCost.of(pipeline);
    picker = new RowPicker(pipeline.inputTypes(), pipeline.columnsRead());
  }

  /** Sends the other events on. */
  void send(Batch events, Sender sender, ErrorLog errors) {
    BitSet read = pipeline.columnsRead();
    BitSet oversized = new BitSet(0);
    for (int row = 0; row < events.size(); row++) {
      if (cost.of(1, stringBytes(events, row, read.stream())) > maxBytes
          && isOversized(picker.pick(events, new int[] {row}, 1))) {
        oversized.set(row);
        sender.fail(events, row, error());
      }
    }
    int[] others = IntStream.range(0, events.size()).filter(row -> !oversized.get(row)).toArray();
    if (others.length > 0) {
      errors.amongEvents(others, () -> sender.accept(picker.pick(events, others, others.length)));
    }
  }

  /**
   * The cost is only the worst case, so the event is tried alone, one value at a time. A heap that
   * others have filled says nothing about the event, and fails the epoch.
   */
  private boolean isOversized(Batch event) {
    long bytes = 0;
    for (int output = 0; output < pipeline.outputs().size() && bytes <= maxBytes; output++) {
      HeapGuard.Account outer = HeapGuard.chargeTo(new HeapGuard.Account());
      try {
        Batch made = new PipelineRunner(pipeline.select(List.of(output))).run(event);
        bytes += made.size() == 0 ? 0 : stringBytes(made, 0, IntStream.of(0));
      } catch (HeapGuard.Exhausted e) {
        if (!e.isOversized()) {
          throw e;
        }
        return true;
      } finally {
        HeapGuard.chargeTo(outer);
      }
    }
    return bytes > maxBytes;
  }

  private SqlException error() {
    return new SqlException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "the values computed from one event take more than %d MB".formatted(maxBytes >> 20));
  }

  private static long stringBytes(Batch rows, int row, IntStream columns) {
    return columns
        .mapToLong(column ->
            rows.column(column) instanceof BytesVector strings && !strings.isNull(row)
                ? strings.lengths[row]
                : 0)
        .sum();
  }
}
