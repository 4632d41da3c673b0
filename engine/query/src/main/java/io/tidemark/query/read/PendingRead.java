package io.tidemark.query.read;

import io.tidemark.query.Step;
import io.tidemark.query.operator.Futures;
import io.tidemark.query.operator.ReadBuffers;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A request that a shard has been sent. Nothing tells the size of an answer before it comes, and a
 * query may have hundreds on their way. So each is charged as it arrives. One that finds no room is
 * dropped, and asked for again when its turn comes.
 */
final class PendingRead {

  private final ReadBuffers buffers;
  private final Supplier<CompletableFuture<byte[]>> request;

  /** Completes empty if the answer was dropped. */
  private CompletableFuture<Optional<byte[]>> arrival;

  PendingRead(ReadBuffers buffers, Supplier<CompletableFuture<byte[]>> request) {
    this.buffers = buffers;
    this.request = request;
    arrival = send(buffers, request.get(), false);
  }

  private static CompletableFuture<Optional<byte[]>> send(
      ReadBuffers buffers, CompletableFuture<byte[]> sent, boolean needed) {
    CompletableFuture<Optional<byte[]>> arrival =
        sent.thenApply(answer ->
            buffers.admit(answer.length, needed) ? Optional.of(answer) : Optional.empty());
    var _ = arrival.whenComplete((_, _) -> sent.cancel(false));
    return arrival;
  }

  /** Returns what to wait for, or null if the answer can be taken. */
  @Nullable Step pause() {
    if (wasDropped()) {
      arrival = send(buffers, request.get(), true);
    }
    return arrival.isDone() && !wasDropped() ? null : new Step.Wait(arrival);
  }

  private boolean wasDropped() {
    return arrival.state() == Future.State.SUCCESS && arrival.resultNow().isEmpty();
  }

  /** Returns the answer, which the caller pays for from now on, or throws the read's failure. */
  byte[] take() {
    byte[] answer = Futures.resultOf(arrival).orElseThrow();
    buffers.release(answer.length);
    return answer;
  }

  void cancel() {
    if (!arrival.cancel(false) && arrival.state() == Future.State.SUCCESS && !wasDropped()) {
      take();
    }
  }
}
