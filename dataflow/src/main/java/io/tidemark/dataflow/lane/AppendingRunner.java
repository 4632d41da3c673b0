package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.bytes.Counts;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.Node;
import io.tidemark.dataflow.layout.RowReader;
import io.tidemark.types.BytesVector;
import java.util.List;

/** Adds rows to a view that is stored in chunks. */
final class AppendingRunner implements NodeRunner {
  /** Scans are paced by stored keys, so one must not stand for very many rows. */
  private static final int MAX_CHUNK_ROWS = 32;

  private static final int MAX_CHUNK_BYTES = 4096;

  private final Node.Appending node;
  private final RowReader reader;
  private final BytesVector counterKey = new BytesVector();
  private final BytesVector counter = new BytesVector();
  private final BytesVector keys = new BytesVector();
  private final BytesVector chunks = new BytesVector();

  AppendingRunner(Node.Appending node, RowReader reader) {
    this.node = node;
    this.reader = reader;
    counterKey.add(new byte[1]);
  }

  @Override
  public void run(Turn turn, List<Records> inputs, Audience audience) {
    Records records = inputs.getFirst();
    counter.clear();
    turn.state().get(node.counter(), counterKey, counter);
    long count = Counts.read(counter, 0);
    keys.clear();
    chunks.clear();
    chunks.reserveBytes(Records.room(records.keys, records.values));
    for (int row = 0; row < records.size(); ) {
      int end = chunks.used;
      for (int last = Math.min(records.size(), row + MAX_CHUNK_ROWS);
          row < last && end - chunks.used < MAX_CHUNK_BYTES;
          row++) {
        end = Records.write(chunks.data, end, 0, records.keys, records.values, row);
      }
      chunks.addWritten(end - chunks.used);
      Counts.append(keys, ++count);
    }
    counter.clear();
    Counts.append(counter, count);
    turn.state().put(node.counter(), counterKey, counter);
    turn.state().put(node.table(), keys, chunks);
    if (audience.isListening()) {
      audience.publish(reader, keys, chunks);
    }
  }
}
