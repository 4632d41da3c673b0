package io.tidemark.connectors.kafka;

import java.util.ArrayDeque;
import java.util.Deque;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/** Hands out the cursor that was used last, whose array is still in the CPU's cache. */
final class CursorPool {
  private final Deque<RecordCursor> spare = new ArrayDeque<>();
  private final BufferSupplier buffers = BufferSupplier.create();

  RecordCursor open(DefaultRecordBatch batch) throws UnreadableLog {
    RecordCursor cursor = spare.isEmpty() ? new RecordCursor() : spare.pop();
    cursor.open(batch, buffers);
    return cursor;
  }

  void giveBack(RecordCursor cursor) {
    spare.push(cursor);
  }
}
