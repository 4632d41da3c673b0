package io.tidemark.router;

import io.tidemark.protocol.Outcome;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Loop;
import io.tidemark.types.SqlException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Waits until every later query, on any gateway, sees something. It belongs to the client's loop.
 */
final class Visibility {
  private final Clock clock;
  private final Loop loop;
  private final EpochFeed feed;
  private final EpochConfirmer confirmer;
  private final List<Wait> waits = new ArrayList<>();

  /** A wait, which fails with {@code onTimeout} after a while unless that is null. */
  private record Wait(
      Predicate<EpochSnapshot> condition,
      long sinceNanos,
      Outcome.@Nullable Failed onTimeout,
      CompletableFuture<Void> result) {}

  private static final long PATIENCE_NANOS = Duration.ofSeconds(20).toNanos();

  Visibility(Clock clock, Loop loop, EpochFeed feed, EpochConfirmer confirmer) {
    this.clock = clock;
    this.loop = loop;
    this.feed = feed;
    this.confirmer = confirmer;
  }

  /** Completes once a confirmed epoch meets the condition. Safe from any thread. */
  CompletableFuture<Void> await(
      Predicate<EpochSnapshot> condition, Outcome.@Nullable Failed onTimeout) {
    Wait wait = new Wait(condition, clock.nanos(), onTimeout, new CompletableFuture<>());
    loop.execute(() -> {
      if (!proceed(wait)) {
        waits.add(wait);
      }
    });
    return wait.result;
  }

  void check() {
    List<Wait> due = List.copyOf(waits);
    waits.clear();
    due.stream().filter(wait -> !proceed(wait)).forEach(waits::add);
  }

  /** Returns false if the wait goes on. */
  private boolean proceed(Wait wait) {
    EpochSnapshot newest = feed.newest();
    try {
      if (wait.onTimeout != null && clock.nanos() - wait.sinceNanos > PATIENCE_NANOS) {
        throw wait.onTimeout.toException();
      }
      if (wait.result.isDone() || newest == null || !wait.condition.test(newest)) {
        return wait.result.isDone();
      }
    } catch (SqlException e) {
      wait.result.completeExceptionally(e);
      return true;
    }
    // The round starts after this, so it tells a majority of that epoch or of a later one.
    confirmer.confirm(
        loop,
        new Cluster.Confirmation() {
          @Override
          public void confirmed(Snapshot snapshot) {
            wait.result.complete(null);
          }

          @Override
          public void failed(SqlException cause) {
            waits.add(wait);
          }
        });
    return true;
  }
}
