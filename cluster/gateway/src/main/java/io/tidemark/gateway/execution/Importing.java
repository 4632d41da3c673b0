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
final class Importing implements Execution {
  private final FileCopies.Input input;
  private final FileSteps steps;
  private final Relation.Table table;
  private final Transaction writes;
  private CompletableFuture<@Nullable Batch> next;
  private long count;

  Importing(FileCopies.Input input, Executor executor, Relation.Table table, Transaction writes) {
    this.input = input;
    this.table = table;
    this.writes = writes;
    steps = new FileSteps(executor, input::close);
    next = steps.start(input::next);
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
    next = steps.start(input::next);
    writes.insert(table, rows);
    count += rows.size();
    return new Step.Wait(next);
  }

  @Override
  public String tag(long rowsSent) {
    return "COPY " + count;
  }

  @Override
  public void close() {
    var _ = steps.close();
  }
}
