package io.tidemark.query.operator;

import io.tidemark.query.Cursor;
import io.tidemark.query.Step;
import io.tidemark.types.Batch;
import java.util.function.Consumer;

/**
 * One operator of one execution. Its batches may have positive weights, and have empty vectors for
 * the columns that nothing above it reads.
 */
public interface RowSource {
  /** How many rows an operator aims to put in a batch. */
  int BATCH_ROWS = 1024;

  /** Operators that repeat strings end a batch once it has this many bytes of them. */
  int BATCH_BYTES = 4 << 20;

  /** Starts afresh, whatever state an earlier run or an interrupted call has left. */
  void open();

  /** Works as {@link Cursor#next} does. After the end, it keeps returning the end. */
  Step next();

  /** Hands over batches until it must wait or has ended, and returns that step. */
  default Step drainTo(Consumer<Batch> consumer) {
    Step step = next();
    for (; step instanceof Step.Rows(Batch rows); step = next()) {
      consumer.accept(rows);
    }
    return step;
  }

  /** Makes an operator with its inputs. It is immutable, so executions share it. */
  interface Factory {
    RowSource create(OperatorContext execution);
  }
}
