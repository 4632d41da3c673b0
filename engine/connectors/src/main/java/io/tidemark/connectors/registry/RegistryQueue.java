package io.tidemark.connectors.registry;

import java.net.URI;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The reads, or the writes, that all sources and sinks of this process send to one registry, whose
 * quota they share. Those who ask the same before it is sent get one answer, so that none but a
 * {@link Kind#PROBE} gets an answer that is older than its question. Safe from any thread.
 */
final class RegistryQueue {
  private static final Map<List<Object>, RegistryQueue> ALL = new ConcurrentHashMap<>();
  private static final long RECENT_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int TOO_MANY_REQUESTS = 429;
  private static final int TRIES = 3;

  enum Kind {
    /** It is asked once, and goes ahead of the polls. */
    LOOK_UP,
    /** It is asked again and again, and takes turns with the like. */
    POLL,
    /** A poll for which an answer of the last second will do. */
    PROBE,
    /** The same one is sent once a second at most. */
    WRITE
  }

  /** A request, with all that may change its answer. */
  record Question(Kind kind, URI uri, String body, List<String> login) {
    @Override
    public String toString() {
      return kind + " " + uri;
    }
  }

  private static final class Turn {
    final CompletableFuture<HttpResponse<String>> answer = new CompletableFuture<>();
    volatile @Nullable Long sentNanos;

    boolean wasSentBefore(long nanos) {
      Long sent = sentNanos;
      return sent != null && sent - nanos < 0;
    }
  }

  private final RequestPace pace = new RequestPace(System.nanoTime());
  private final Lock polling = new ReentrantLock(/* fair= */ true);

  /** The last turn of each question that has yet to be sent, or was sent recently. */
  private final Map<Question, Turn> turns = new HashMap<>();

  private RegistryQueue() {}

  static RegistryQueue of(URI registry, boolean writes) {
    return ALL.computeIfAbsent(List.of(registry.getAuthority(), writes), _ -> new RegistryQueue());
  }

  boolean isSlowed() {
    return pace.isSlowed(System.nanoTime());
  }

  /** Never blocks. The answer is a 429 only if that has come several times. */
  synchronized CompletableFuture<HttpResponse<String>> ask(
      Question question, Supplier<HttpResponse<String>> send) {
    long nowNanos = System.nanoTime();
    turns.values().removeIf(turn -> turn.wasSentBefore(nowNanos - RECENT_NANOS));
    Turn last = turns.get(question);
    Long lastNanos = last == null ? null : last.sentNanos;
    if (last != null && (lastNanos == null || question.kind == Kind.PROBE)) {
      return last.answer;
    }
    long fromNanos =
        lastNanos != null && question.kind == Kind.WRITE ? lastNanos + RECENT_NANOS : nowNanos;
    Turn turn = new Turn();
    turns.put(question, turn);
    return turn.answer.completeAsync(
        () -> take(turn, question.kind, fromNanos, send), Thread::startVirtualThread);
  }

  private HttpResponse<String> take(
      Turn turn, Kind kind, long fromNanos, Supplier<HttpResponse<String>> send) {
    pause(() -> fromNanos - System.nanoTime());
    for (int tries = 1; ; tries++) {
      awaitPace(kind == Kind.POLL || kind == Kind.PROBE);
      long sentNanos = System.nanoTime();
      turn.sentNanos = sentNanos;
      HttpResponse<String> answer = send.get();
      if (answer.statusCode() != TOO_MANY_REQUESTS) {
        return answer;
      }
      pace.refused(sentNanos, System.nanoTime(), pauseSecondsIn(answer));
      if (tries == TRIES) {
        return answer;
      }
    }
  }

  private void awaitPace(boolean isPoll) {
    if (!isPoll) {
      pause(() -> pace.tryTake(System.nanoTime(), false));
      return;
    }
    polling.lock();
    try {
      pause(() -> pace.tryTake(System.nanoTime(), true));
    } finally {
      polling.unlock();
    }
  }

  private static void pause(LongSupplier nanosLeft) {
    for (long left = nanosLeft.getAsLong(); left > 0; left = nanosLeft.getAsLong()) {
      LockSupport.parkNanos(left);
    }
  }

  private static long pauseSecondsIn(HttpResponse<String> answer) {
    return answer
        .headers()
        .firstValue("Retry-After")
        .filter(seconds -> seconds.matches("\\d{1,9}"))
        .map(Long::parseLong)
        .orElse(0L);
  }
}
