package io.tidemark.router;

import io.tidemark.query.WriteResult;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Loop;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sees one write through to its result. It offers the write again if the shard could not begin it,
 * and asks after one that takes several epochs. It belongs to the client's loop.
 */
final class WriteCall {
  private static final Duration PAUSE = Duration.ofMillis(50);
  private static final long PATIENCE_NANOS = Duration.ofSeconds(20).toNanos();

  /** Has the shard answer a request exactly once. */
  interface Shard {
    CompletableFuture<byte[]> submit(byte[] request, @Nullable RelationId build);
  }

  private final Loop loop;
  private final Clock clock;
  private final Shard shard;
  private final CompletableFuture<byte[]> result;
  private long waitingSinceNanos;

  WriteCall(Loop loop, Clock clock, Shard shard, CompletableFuture<byte[]> result) {
    this.loop = loop;
    this.clock = clock;
    this.shard = shard;
    this.result = result;
    waitingSinceNanos = clock.nanos();
  }

  void start(byte[] request, @Nullable RelationId build) {
    var _ =
        shard
            .submit(request, build)
            .whenComplete((answer, failure) -> {
              if (failure != null) {
                result.completeExceptionally(failure);
              } else {
                receive(answer, request, build);
              }
            });
  }

  private void receive(byte[] answer, byte[] request, @Nullable RelationId build) {
    WriteResult reached = WriteResult.of(answer);
    switch (reached.kind()) {
      case DONE, NEEDS_SCAN -> result.complete(answer);
      case RUNNING -> loop.schedule(PAUSE, () -> start(reached.inquiry(), null));
      case LOCKED -> {
        // Every large write ends, so this waits as it would for a lock in PostgreSQL.
        waitingSinceNanos = clock.nanos();
        loop.schedule(PAUSE, () -> start(request, build));
      }
      case BUSY -> {
        if (clock.nanos() - waitingSinceNanos < PATIENCE_NANOS) {
          loop.schedule(PAUSE, () -> start(request, build));
        } else {
          result.completeExceptionally(
              new SqlException(
                  SqlState.INSUFFICIENT_RESOURCES,
                  "the workers have had no room for this write; try again later"));
        }
      }
    }
  }
}
