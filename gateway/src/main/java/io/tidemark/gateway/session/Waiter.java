package io.tidemark.gateway.session;

import io.netty.channel.EventLoop;
import io.tidemark.gateway.admission.Turns;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The one thing that a session waits for. Its connection goes on when that is there. */
public final class Waiter {
  private static final Logger LOG = LoggerFactory.getLogger(Waiter.class);

  public static final CompletableFuture<?> NOW = CompletableFuture.completedFuture(true);

  private final EventLoop loop;
  private final Rounds rounds;
  private final Runnable resume;
  private @Nullable CompletableFuture<?> awaited;

  public Waiter(EventLoop loop, Rounds rounds, Runnable resume) {
    this.loop = loop;
    this.rounds = rounds;
    this.resume = resume;
  }

  /** Returns the result of a completed future, or throws its failure as clients should see it. */
  public static <T extends @Nullable Object> T result(CompletableFuture<T> future) {
    // A join would fill in a stack trace for each refusal.
    if (future.state() == Future.State.FAILED) {
      throw forClient(future.exceptionNow());
    }
    return future.join();
  }

  /** Returns the error that a client gets for a failure. */
  public static SqlException forClient(Throwable failure) {
    return switch (failure) {
      case SqlException expected -> expected;
      case CompletionException wrapper when wrapper.getCause() != null ->
          forClient(wrapper.getCause());
      case StackOverflowError _ ->
          new SqlException(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded");
      default -> {
        LOG.error("A statement failed unexpectedly", failure);
        yield new SqlException(SqlState.INTERNAL_ERROR, "internal error: " + failure);
      }
    };
  }

  public boolean isWaiting() {
    return awaited != null;
  }

  /** Returns whether the future is complete, and otherwise waits for it. */
  public boolean isReady(CompletableFuture<?> future) {
    if (future.isDone()) {
      return true;
    }
    if (!awaits(future)) {
      await(future);
    }
    return false;
  }

  /** Waits for a future. If it is complete, this just gives other connections a turn. */
  @SuppressWarnings("FutureReturnValueIgnored")
  public void await(CompletableFuture<?> future) {
    awaited = future;
    if (future.isDone()) {
      // The loop polls its sockets before scheduled tasks, but not between plain ones.
      loop.schedule(() -> arrived(future), 0, TimeUnit.NANOSECONDS);
    } else {
      future.whenComplete((_, _) -> rounds.execute(() -> arrived(future)));
    }
  }

  /** Waits for a future, and then for a turn among the loop's long statements. */
  @SuppressWarnings("FutureReturnValueIgnored")
  public void awaitTurn(CompletableFuture<?> future, Turns turns) {
    // The same future may be awaited again before the turn of an abandoned wait has come.
    CompletableFuture<?> turn = new CompletableFuture<>();
    awaited = turn;
    future.whenCompleteAsync((_, _) -> turns.execute(() -> arrived(turn)), rounds);
  }

  public void pause(Duration time) {
    CompletableFuture<?> end = new CompletableFuture<>();
    awaited = end;
    var _ = loop.schedule(() -> arrived(end), time.toNanos(), TimeUnit.NANOSECONDS);
  }

  public void yieldToOthers() {
    await(NOW);
  }

  public void stopWaiting() {
    awaited = null;
  }

  /** Waits for a future whose maker calls {@link #arrived} itself, which saves a task. */
  void expect(CompletableFuture<?> future) {
    awaited = future;
  }

  void arrived(CompletableFuture<?> future) {
    if (awaits(future)) {
      awaited = null;
      resume.run();
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean awaits(CompletableFuture<?> future) {
    return future == awaited;
  }
}
