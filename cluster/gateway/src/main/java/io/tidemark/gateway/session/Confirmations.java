package io.tidemark.gateway.session;

import io.tidemark.gateway.admission.Admission;
import io.tidemark.gateway.admission.Habit;
import io.tidemark.router.Snapshot;
import io.tidemark.types.SqlException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gets a session its confirmed epochs. One confirmation covers all messages that had arrived when
 * it was asked for, so Parse and Execute, or a whole pipeline of queries, wait only once.
 */
public final class Confirmations {
  private final QueryBatcher rounds;
  private final Waiter waiter;
  private final Habit habit = new Habit();
  private @Nullable Request covering;
  private long askedNanos;

  Confirmations(QueryBatcher rounds, Waiter waiter) {
    this.rounds = rounds;
    this.waiter = waiter;
  }

  public Habit habit() {
    return habit;
  }

  /** Makes the next statement ask again, as it must after new input and after any change. */
  public void expire() {
    covering = null;
  }

  CompletableFuture<Snapshot> next(boolean queued) {
    return request(queued);
  }

  /** Completes once the gateway knows the present rights, for which it needs no epoch's rows. */
  CompletableFuture<?> rights() {
    Request request = request(false);
    return CompletableFuture.anyOf(request.lacksOnlyRows, request);
  }

  private Request request(boolean queued) {
    if (covering != null) {
      return covering;
    }
    Request request = new Request();
    covering = request;
    waiter.expect(request);
    askedNanos = rounds.pace().count(askedNanos);
    rounds.confirm(request, queued);
    return request;
  }

  private final class Request extends CompletableFuture<Snapshot> implements Admission.Applicant {
    final CompletableFuture<Void> lacksOnlyRows = new CompletableFuture<>();

    @Override
    public Habit habit() {
      return habit;
    }

    @Override
    public void awaitsRows() {
      lacksOnlyRows.complete(null);
    }

    @Override
    public void confirmed(Snapshot snapshot) {
      complete(snapshot);
      resumeSession();
    }

    @Override
    public void failed(SqlException cause) {
      completeExceptionally(cause);
      resumeSession();
    }

    private void resumeSession() {
      waiter.arrived(this);
      // Whatever the session waits for now may outlast an epoch that nobody holds.
      expire();
    }
  }
}
