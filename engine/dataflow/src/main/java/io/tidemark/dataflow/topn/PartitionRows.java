package io.tidemark.dataflow.topn;

import io.tidemark.storage.ShardReader;
import io.tidemark.types.Batch;
import java.util.function.Consumer;

/** Reads a top-N's input again, from an aggregate that keeps each partition's groups together. */
public interface PartitionRows {
  /** Hands over a partition's rows, with all changes of the open epoch applied. */
  void scan(byte[] partition, ShardReader state, Consumer<Batch> rows);
}
