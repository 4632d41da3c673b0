package io.tidemark.query.operator;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.query.Step;
import io.tidemark.types.Batch;
import io.tidemark.types.Vector;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The rows of a system table, which the gateway supplies. */
public final class VirtualRows implements RowSource {
  private final OperatorContext execution;
  private final Relation.Virtual table;
  private final OperatorContext.Reservation memory;
  private @Nullable CompletableFuture<Batch> rows;

  public VirtualRows(OperatorContext execution, Relation.Virtual table) {
    this.execution = execution;
    this.table = table;
    memory = execution.newReservation();
  }

  @Override
  public void open() {
    rows = execution.rowsOf(table);
  }

  @Override
  public Step next() {
    if (rows == null) {
      return Step.DONE;
    }
    if (!rows.isDone()) {
      return new Step.Wait(rows);
    }
    Batch batch = Futures.resultOf(rows);
    rows = null;
    execution.spend(batch.size());
    // A client that stops reading keeps them.
    memory.set(
        Vector.ROW_BYTES * batch.size() * batch.columns().length
            + Arrays.stream(batch.columns())
                .flatMapToLong(
                    column -> IntStream.range(0, batch.size()).mapToLong(column::memoryBytes))
                .sum());
    return batch.size() == 0 ? Step.DONE : new Step.Rows(batch);
  }
}
