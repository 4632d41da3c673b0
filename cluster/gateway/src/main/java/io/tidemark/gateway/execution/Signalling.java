package io.tidemark.gateway.execution;

import io.tidemark.gateway.futures.ClientFutures;
import io.tidemark.plan.rights.SessionOrder;
import io.tidemark.query.Step;
import io.tidemark.router.Cluster;
import io.tidemark.types.Batch;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Passes a query's rows on, after cancelling or terminating the sessions that one column names. */
final class Signalling implements Execution {
  private final Execution rows;
  private final Cluster cluster;
  private final SessionOrder.Verb verb;
  private final int column;
  private @Nullable Batch waiting;
  private CompletableFuture<Set<Integer>> signalled = CompletableFuture.completedFuture(Set.of());

  Signalling(Execution rows, Cluster cluster, SessionOrder.Verb verb, int column) {
    this.rows = rows;
    this.cluster = cluster;
    this.verb = verb;
    this.column = column;
  }

  @Override
  public Step next() {
    Batch batch = waiting;
    if (batch == null) {
      Step step = rows.next();
      if (!(step instanceof Step.Rows(Batch next))) {
        return step;
      }
      waiting = batch = next;
      LongVector pids = (LongVector) next.column(column);
      List<Integer> named =
          IntStream.range(0, next.size())
              .filter(row -> !pids.isNull(row))
              .mapToObj(row -> (int) pids.values[row])
              .toList();
      signalled = cluster.signal(new SessionOrder(verb, named));
    }
    if (!signalled.isDone()) {
      return new Step.Wait(signalled);
    }
    waiting = null;
    return new Step.Rows(withResults(batch, ClientFutures.result(signalled)));
  }

  private Batch withResults(Batch batch, Set<Integer> found) {
    LongVector pids = (LongVector) batch.column(column);
    LongVector results = new LongVector();
    for (int row = 0; row < batch.size(); row++) {
      if (pids.isNull(row)) {
        results.addNull();
      } else {
        results.add(found.contains((int) pids.values[row]) ? 1 : 0);
      }
    }
    Vector[] columns = batch.columns().clone();
    columns[column] = results;
    return new Batch(columns, batch.size());
  }

  @Override
  public String tag(long rowsSent) {
    return rows.tag(rowsSent);
  }

  @Override
  public void close() {
    rows.close();
  }
}
