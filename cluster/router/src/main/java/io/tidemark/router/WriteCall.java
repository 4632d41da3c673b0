package io.tidemark.router;

import io.tidemark.plan.state.WriteDoubt;
import io.tidemark.query.WriteResult;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Loop;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sees one write through to its result. It offers the write again if the shard could not begin it,
 * unless it has been cancelled, and asks after one that takes several epochs. It belongs to the
 * client's loop.
 */
final class WriteCall {
  private static final Duration PAUSE = Duration.ofMillis(50);
  private static final long PATIENCE_NANOS = Duration.ofSeconds(20).toNanos();

  /** It doubles whenever a write comes late, as it does while commits are slow. */
  private static final Duration FIRST_VALIDITY = Duration.ofSeconds(2);

  /** From the newest epoch that a gateway knows to a write's own: store, commit, note, send. */
  private static final int ROUND_TRIPS_BEHIND = 4;

  /** Has the shard answer a request exactly once. */
  interface Shard {
    CompletableFuture<byte[]> submit(WriteSender.Offer offer);
  }

  private final Loop loop;
  private final Clock clock;
  private final Shard shard;
  private final CompletableFuture<byte[]> result;
  private final byte[] request;
  private final @Nullable RelationId build;
  private final Permit permit;
  private final CompletableFuture<?> cancel;
  private final Duration lockTimeout;
  private OptionalLong lockedNanos = OptionalLong.empty();
  private Duration validity = FIRST_VALIDITY;
  private long waitingSinceNanos;

  WriteCall(
      Loop loop,
      Clock clock,
      Shard shard,
      byte[] request,
      @Nullable RelationId build,
      Permit permit,
      CompletableFuture<?> cancel,
      Duration lockTimeout,
      CompletableFuture<byte[]> result) {
    this.loop = loop;
    this.clock = clock;
    this.shard = shard;
    this.request = request;
    this.build = build;
    this.permit = permit;
    this.cancel = cancel;
    this.lockTimeout = lockTimeout;
    this.result = result;
    waitingSinceNanos = clock.nanos();
  }

  /** Takes the time of a round trip to a majority of the coordinators. */
  void start(Duration roundTrip) {
    lengthenValidity(roundTrip.multipliedBy(ROUND_TRIPS_BEHIND));
    offer();
  }

  private void lengthenValidity(Duration more) {
    validity = Collections.min(List.of(validity.plus(more), WriteDoubt.DELAY));
  }

  void offer() {
    if (cancel.isDone()) {
      result.completeExceptionally(Outcomes.CANCELLED.toException());
    } else {
      submit(new WriteSender.Offer(request, build, validity, cancel));
    }
  }

  private void offerAgain() {
    if (permit.equals(Permit.LASTING)) {
      offer();
      return;
    }
    var _ =
        permit
            .renew()
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure == null) {
                    offer();
                  } else {
                    result.completeExceptionally(failure);
                  }
                },
                loop);
  }

  /** A write that has begun goes on, so the question after it is never late or withdrawn. */
  private void inquire(WriteResult running) {
    submit(new WriteSender.Offer(running.inquiry(), null, null, cancel));
  }

  private void submit(WriteSender.Offer offer) {
    var _ =
        shard
            .submit(offer)
            .whenComplete((answer, failure) -> {
              if (failure == null) {
                receive(answer);
              } else if (failure instanceof SqlException error
                  && error.state() == SqlState.QUERY_CANCELED
                  && !cancel.isDone()) {
                result.completeExceptionally(
                    new SqlException(
                        SqlState.CANNOT_CONNECT_NOW,
                        "the node that was applying this large write has failed; the write had no effect"));
              } else {
                result.completeExceptionally(failure);
              }
            });
  }

  /** Every large write ends, so this waits as it would for a lock in PostgreSQL. */
  private void awaitLock() {
    waitingSinceNanos = clock.nanos();
    lockedNanos = OptionalLong.of(lockedNanos.orElse(waitingSinceNanos));
    try {
      LockTimeouts.check(lockTimeout, waitingSinceNanos - lockedNanos.getAsLong());
      loop.schedule(PAUSE, this::offerAgain);
    } catch (SqlException e) {
      result.completeExceptionally(e);
    }
  }

  private void receive(byte[] answer) {
    WriteResult reached = WriteResult.of(answer);
    switch (reached.kind()) {
      case DONE, NEEDS_SCAN -> result.complete(answer);
      case RUNNING -> loop.schedule(PAUSE, () -> inquire(reached));
      case LOCKED -> awaitLock();
      case BUSY, LATE -> {
        if (reached.kind() == WriteResult.Kind.LATE && !validity.equals(WriteDoubt.DELAY)) {
          lengthenValidity(validity);
          waitingSinceNanos = clock.nanos();
          offerAgain();
        } else if (clock.nanos() - waitingSinceNanos < PATIENCE_NANOS) {
          loop.schedule(PAUSE, this::offerAgain);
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
