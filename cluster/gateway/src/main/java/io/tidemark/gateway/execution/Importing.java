package io.tidemark.gateway.execution;

import io.tidemark.gateway.futures.ClientFutures;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.source.FileCopies;
import io.tidemark.query.Step;
import io.tidemark.query.write.Transaction;
import io.tidemark.types.Batch;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** COPY FROM a URL. The next rows are decoded while the last are inserted. */
final class Importing extends FileCopy {
  private final FileCopies.Input input;
  private final Relation.Table table;
  private final Transaction writes;
  private CompletableFuture<@Nullable Batch> next;

  Importing(FileCopies.Input input, Executor executor, Relation.Table table, Transaction writes) {
    super(executor);
    this.input = input;
    this.table = table;
    this.writes = writes;
    next = start(input::next);
  }

  @Override
  public Step next() {
    CompletableFuture<?> room = writes.room();
    if (!room.isDone() || !next.isDone()) {
      return new Step.Wait(room.isDone() ? next : room);
    }
    var _ = ClientFutures.result(room);
    Batch rows = ClientFutures.result(next);
    if (rows == null) {
      return Step.DONE;
    }
    next = start(input::next);
    writes.insert(table, rows);
    count(rows);
    return new Step.Wait(next);
  }

  @Override
  void releaseFiles() {
    input.close();
  }
}
