package io.tidemark.router;

import io.tidemark.protocol.Outcome;
import io.tidemark.protocol.RequestId;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Platform;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests that must take effect once, again and again until their outcome arrives. Receivers
 * recognise repeats by the id. It belongs to the client's loop.
 */
final class Requester {
  private static final long GIVE_UP_NANOS = Duration.ofSeconds(20).toNanos();

  private final Clock clock;
  private final long client;
  private final long resendNanos;
  private final NavigableMap<Long, Open> open = new TreeMap<>();
  private long sequence;

  private static final class Open {
    final Consumer<RequestId> send;
    final Outcome.Failed onSilence;
    final CompletableFuture<byte[]> result;
    long heardNanos;
    long sentNanos;
    int sendings;
    boolean underWay;

    Open(
        Consumer<RequestId> send,
        Outcome.Failed onSilence,
        CompletableFuture<byte[]> result,
        long nowNanos) {
      this.send = send;
      this.onSilence = onSilence;
      this.result = result;
      this.heardNanos = nowNanos;
    }
  }

  Requester(Platform platform, long client, Duration resendAfter) {
    this.clock = platform.clock();
    this.client = client;
    this.resendNanos = resendAfter.toNanos();
  }

  /** Returns the request's sequence number. */
  long submit(
      Consumer<RequestId> send, Outcome.Failed onSilence, CompletableFuture<byte[]> result) {
    Open request = new Open(send, onSilence, result, clock.nanos());
    open.put(++sequence, request);
    send(sequence, request);
    return sequence;
  }

  /** Takes word of a request, and returns its future if that is the final word and the first. */
  @Nullable CompletableFuture<byte[]> settle(RequestId id, Outcome outcome) {
    Open request = id.client() == client ? open.get(id.sequence()) : null;
    if (request == null) {
      return null;
    }
    request.heardNanos = clock.nanos();
    if (outcome instanceof Outcome.Pending) {
      request.underWay = true;
      return null;
    }
    open.remove(id.sequence());
    return request.result;
  }

  /** Fails a request whose receiver has dropped it, unless another sending may yet run. */
  void decline(RequestId id, Outcome.Failed reason) {
    Open request = id.client() == client ? open.get(id.sequence()) : null;
    if (request != null && request.sendings == 1) {
      open.remove(id.sequence());
      request.result.completeExceptionally(reason.toException());
    }
  }

  void tick() {
    long now = clock.nanos();
    new TreeMap<>(open)
        .forEach((number, request) -> {
          if (now - request.heardNanos > GIVE_UP_NANOS) {
            open.remove(number);
            request.result.completeExceptionally(request.onSilence.toException());
          } else if (now - request.sentNanos > resendNanos) {
            send(number, request);
          }
        });
  }

  /** Has all open requests sent again soon, because their receiver has changed. */
  void resendWithin(Duration delay) {
    long sentNanos = clock.nanos() + delay.toNanos() - resendNanos;
    open.values().forEach(request -> request.sentNanos = sentNanos);
  }

  private void send(long number, Open request) {
    request.sentNanos = clock.nanos();
    request.sendings++;
    // A build may take hours, and the receipts of all later requests must not wait for its end.
    List<Long> underWay = new ArrayList<>();
    long settledBelow = number;
    for (Map.Entry<Long, Open> earlier : open.headMap(number).entrySet()) {
      if (!earlier.getValue().underWay) {
        settledBelow = earlier.getKey();
        break;
      }
      underWay.add(earlier.getKey());
    }
    request.send.accept(new RequestId(client, number, settledBelow, List.copyOf(underWay)));
  }
}
