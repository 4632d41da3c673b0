package io.tidemark.gateway.subscribe;

import io.tidemark.types.SqlException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The updates that one subscriber has yet to send. A feed adds to it without ever waiting, and the
 * subscriber's event loop takes from it.
 */
final class Mailbox {
  private final Deque<Update> updates = new ArrayDeque<>(2);
  private CompletableFuture<Void> arrival = new CompletableFuture<>();
  private boolean sealed = true;
  private @Nullable SqlException failure;

  /** When the subscriber last took rows, or had none to take. */
  private volatile long activeNanos = System.nanoTime();

  void add(Update update) {
    synchronized (this) {
      if (failure != null) {
        return;
      }
      if (updates.isEmpty()) {
        touch();
      }
      updates.add(update.retain());
    }
    wake();
  }

  /** Puts the stream's beginning before what was added so far, and lets the subscriber start. */
  void begin(List<Update> first) {
    synchronized (this) {
      if (failure == null) {
        first.reversed().forEach(update -> updates.addFirst(update.retain()));
        sealed = false;
        touch();
      }
    }
    first.forEach(Update::release);
    wake();
  }

  /** Ends the stream at once, and lets go of all that it holds. */
  void fail(SqlException cause) {
    synchronized (this) {
      failure = Objects.requireNonNullElse(failure, cause);
      updates.forEach(Update::release);
      updates.clear();
    }
    wake();
  }

  synchronized boolean hasFailed() {
    return failure != null;
  }

  /** Returns the update that is being sent, if there is one, or throws what ended the stream. */
  synchronized @Nullable Update peek() {
    throwIfFailed();
    return sealed ? null : updates.peek();
  }

  synchronized void throwIfFailed() {
    if (failure != null) {
      throw failure;
    }
  }

  synchronized void removeFirst() {
    if (failure == null) {
      updates.remove().release();
    }
  }

  /** Returns what completes once {@link #peek} has something to say. */
  synchronized CompletableFuture<?> arrival() {
    if (arrival.isDone() && failure == null && (sealed || updates.isEmpty())) {
      arrival = new CompletableFuture<>();
    }
    return arrival;
  }

  void touch() {
    activeNanos = System.nanoTime();
  }

  /** Returns for how long rows have waited without any being taken. */
  synchronized Duration stalled() {
    return Duration.ofNanos(sealed || updates.isEmpty() ? 0 : System.nanoTime() - activeNanos);
  }

  /** Returns the oldest epoch that waits, if the subscriber is more than one update behind. */
  synchronized OptionalLong backlog() {
    return updates.size() > 1
        ? OptionalLong.of(updates.element().epoch.epoch())
        : OptionalLong.empty();
  }

  void wake() {
    CompletableFuture<Void> waiting;
    synchronized (this) {
      waiting = arrival;
    }
    waiting.complete(null);
  }
}
