package io.tidemark.dataflow.runner;

import io.tidemark.dataflow.aggregate.AggregateInput;
import io.tidemark.dataflow.exchange.BlockDecoder;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.schedule.Route;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;

/** Turns the blocks that the {@link BlockSender}s of one route sent to a shard into batches. */
public final class BlockReceiver {
  public static final int BATCH_ROWS = 2048;

  private final int route;
  private final AggregateInput feed;
  private final BytesVector keys = new BytesVector();
  private final LongVector weights = new LongVector();
  private final Vector[] feedColumns;
  private final Vector[] columns;
  private final BlockDecoder reader;

  /** Takes an aggregate's rows with their encoded keys. The batch has only the feed's arguments. */
  public interface Receiver {
    void add(BytesVector keys, Batch rows, AggregateInput feed);
  }

  public BlockReceiver(Route route, OperatorNode.Grouping node) {
    this.route = route.number();
    feed = AggregateInput.of(node.spec(), route.edge().pipeline().outputs());
    feedColumns =
        Batch.vectorsOf(feed.columns().stream().map(node.spec().inputTypes()::get).toList());
    int[] arguments = feed.arguments();
    columns = new Vector[BlockSender.FIRST_ARGUMENT + arguments.length];
    columns[0] = keys;
    columns[1] = weights;
    for (int i = 0; i < arguments.length; i++) {
      columns[BlockSender.FIRST_ARGUMENT + i] = feedColumns[arguments[i]];
    }
    reader = new BlockDecoder(columns.length);
  }

  /** Hands over the rows of this route's blocks, and passes over the others. */
  public void unload(Records blocks, Receiver receiver) {
    for (int block = 0; block < blocks.size(); block++) {
      if (BlockDecoder.numberOf(blocks, block) == route) {
        while (reader.size() >= BATCH_ROWS || !reader.add(blocks, block)) {
          handOver(receiver);
        }
      }
    }
    if (reader.size() > 0) {
      handOver(receiver);
    }
  }

  private void handOver(Receiver receiver) {
    int rows = reader.size();
    reader.drainTo(columns);
    long[] values = weights.values;
    long others = 0;
    for (int row = 0; row < rows; row++) {
      others |= values[row] ^ 1;
    }
    receiver.add(keys, new Batch(feedColumns, rows, others == 0 ? null : values), feed);
  }
}
