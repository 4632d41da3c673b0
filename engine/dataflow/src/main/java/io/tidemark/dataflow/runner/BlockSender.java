package io.tidemark.dataflow.runner;

import io.tidemark.dataflow.aggregate.AggregateInput;
import io.tidemark.dataflow.exchange.BlockEncoder;
import io.tidemark.dataflow.exchange.Outbox;
import io.tidemark.dataflow.exchange.Partitioner;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.schedule.Route;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.KeyCodec;
import java.util.Arrays;

/**
 * Sends an aggregate's rows as they are, for when their keys repeat too little to be combined. A
 * block's columns are the encoded key, the weight and then the {@link AggregateInput#arguments}.
 * See {@link BlockReceiver}.
 */
public final class BlockSender {
  static final int FIRST_ARGUMENT = 2;

  private static final int ROWS_PER_BLOCK = 128;
  private static final int MAX_ROWS = 32 << 10;
  private static final int TYPICAL_ROW_BYTES = 16;

  private final Partitioner partitioner;
  private final int fullRows;
  private final KeyCodec keyCodec;
  private final BytesVector keys = new BytesVector();
  private final LongVector weights = new LongVector();
  private final int[] arguments;
  private final Vector[] columns;
  private final BlockEncoder blocks;

  public BlockSender(
      Route route,
      OperatorNode.Grouping node,
      Outbox outbox,
      Partitioner partitioner,
      int shardCount) {
    this.partitioner = partitioner;
    fullRows = Math.min(MAX_ROWS, ROWS_PER_BLOCK * shardCount);
    keyCodec = KeyCodec.of(node.spec().keyTypes());
    arguments = AggregateInput.of(node.spec(), route.edge().pipeline().outputs()).arguments();
    columns = new Vector[FIRST_ARGUMENT + arguments.length];
    columns[0] = keys;
    columns[1] = weights;
    blocks = new BlockEncoder(columns.length, outbox, route.task().blockChannel(), route.number());
  }

  /** Takes rows that have the feed's columns, unless blocks cannot hold them. */
  public boolean add(Batch rows) {
    keys.clear();
    keyCodec.encode(rows, keys);
    weights.reset(rows.size());
    if (rows.weights() == null) {
      Arrays.fill(weights.values, 0, rows.size(), 1);
    } else {
      System.arraycopy(rows.weights(), 0, weights.values, 0, rows.size());
    }
    for (int i = 0; i < arguments.length; i++) {
      columns[FIRST_ARGUMENT + i] = rows.column(arguments[i]);
    }
    boolean added = blocks.add(columns, rows.size(), partitioner.shardsOf(keys));
    if (blocks.size() >= fullRows) {
      drain();
    }
    return added;
  }

  /** Returns the encoded keys of the rows that came last. */
  public BytesVector keys() {
    return keys;
  }

  public int size() {
    return blocks.size();
  }

  public long pendingBytes() {
    return (long) TYPICAL_ROW_BYTES * size();
  }

  public void drain() {
    blocks.drain();
  }
}
