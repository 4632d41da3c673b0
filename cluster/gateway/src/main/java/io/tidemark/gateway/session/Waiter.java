package io.tidemark.gateway.session;

import io.netty.channel.EventLoop;
import io.tidemark.gateway.admission.SharedWork;
import io.tidemark.gateway.futures.ClientFutures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The one thing that a session waits for. Its connection goes on when that is there. */
public final class Waiter {
  private final EventLoop loop;
  private final QueryBatcher rounds;
  private final Runnable resume;
  private @Nullable CompletableFuture<?> awaited;

  public Waiter(EventLoop loop, QueryBatcher rounds, Runnable resume) {
    this.loop = loop;
    this.rounds = rounds;
    this.resume = resume;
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
      if (future instanceof SharedWork<?> work) {
        work.addWaiter();
      }
      future.whenComplete((_, _) -> rounds.execute(() -> arrived(future)));
    }
  }

  /** Waits for a future, and then for a turn among the loop's long statements. */
  @SuppressWarnings("FutureReturnValueIgnored")
  public void awaitTurn(CompletableFuture<?> future) {
    // The same future may be awaited again before the turn of an abandoned wait has come.
    CompletableFuture<?> turn = new CompletableFuture<>();
    awaited = turn;
    future.whenCompleteAsync((_, _) -> rounds.continueLong(() -> arrived(turn)), rounds);
  }

  public void pause(Duration time) {
    CompletableFuture<?> end = new CompletableFuture<>();
    awaited = end;
    var _ = loop.schedule(() -> arrived(end), time.toNanos(), TimeUnit.NANOSECONDS);
  }

  public void yieldToOthers() {
    await(ClientFutures.NOW);
  }

  public void stopWaiting() {
    if (awaited instanceof SharedWork<?> work) {
      work.removeWaiter();
    }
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
