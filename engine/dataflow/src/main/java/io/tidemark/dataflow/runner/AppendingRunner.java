package io.tidemark.dataflow.runner;

import io.tidemark.dataflow.bytes.Words;
import io.tidemark.dataflow.exchange.PartitionedChanges;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.layout.Chunks;
import io.tidemark.storage.format.Counts;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.Varints;
import java.util.List;

/** Adds rows to a view that is stored in chunks. */
public final class AppendingRunner implements NodeRunner {
  private final OperatorNode.Appending node;
  private final Chunks format;
  private final PartitionedChanges changes;
  private final BytesVector counterKey = new BytesVector();
  private final BytesVector counter = new BytesVector();
  private final BytesVector keys = new BytesVector();
  private final BytesVector chunks = new BytesVector();
  private final byte[] number = new byte[Varints.MAX_BYTES];

  public AppendingRunner(OperatorNode.Appending node) {
    this.node = node;
    format = new Chunks(node.input().types(), node.input().key());
    changes = new PartitionedChanges(node.input().types(), node.input().placement().shardColumns());
    counterKey.add(new byte[1]);
  }

  @Override
  public void run(Turn turn, List<Records> inputs, ActiveRoutes activeRoutes) {
    changes.load(inputs.getFirst());
    counter.clear();
    turn.state().get(node.counter(), counterKey, counter);
    long count = Counts.read(counter, 0);
    keys.clear();
    chunks.clear();
    for (int key = 0; key < changes.partitions().size; key++) {
      for (int row = changes.first[key]; row != PartitionedChanges.NONE; ) {
        row = format.append(inputs.getFirst(), row, changes.next, chunks);
        Words.appendJoined(
            keys, changes.partitions(), key, number, 0, Varints.write(number, 0, ++count));
      }
    }
    counter.clear();
    Counts.append(counter, count);
    turn.state().put(node.counter(), counterKey, counter);
    turn.state().put(node.table(), keys, chunks);
    activeRoutes.countWritten(inputs.getFirst().size());
    if (activeRoutes.isListening()) {
      activeRoutes.publish(format, keys, chunks);
    }
  }
}
