package io.tidemark.router;

import io.tidemark.runtime.Clock;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntSupplier;

/**
 * Decides when a gateway's scans read. A scan's first pages go ahead of all others, so that a small
 * one never waits for a large one. To go on from there it needs a turn, which only a few have at a
 * time, so that they run at full speed and hold their epochs briefly. Those may take minutes, so
 * one that has waited long runs beside them. A scan that waits for its client keeps nobody from a
 * turn. Thread-safe.
 */
final class ScanQueue {
  private static final int PAGES_PER_NODE = 8;
  private static final int FIRST_PAGES_PER_NODE = 3;
  private static final int LEAST_FIRST_PAGES = 8;
  private static final int TURNS = 2;
  private static final int MAX_WAITING = 64;
  private static final int MAX_RUNNING = 16;
  private static final long PATIENCE_NANOS = Duration.ofSeconds(2).toNanos();

  /** A turn counts as used for this long, while its scan gets going. */
  private static final long START_NANOS = Duration.ofMillis(50).toNanos();

  private final Clock clock;
  private final IntSupplier nodes;
  private final Pages firstPages = new Pages();
  private final Pages laterPages = new Pages();
  private final List<Turn> running = new ArrayList<>();
  private final Deque<Turn> waiting = new ArrayDeque<>();

  private record Page(Runnable start, CompletableFuture<byte[]> result) {}

  /** Only so many pages are on their way at once. The wait is then here, where a cancel ends it. */
  private static final class Pages {
    final Deque<Page> queued = new ArrayDeque<>();
    int inFlight;
  }

  private final class Turn {
    final CompletableFuture<Boolean> given = new CompletableFuture<>();
    final List<Page> heldBack = new ArrayList<>();
    long sinceNanos = clock.nanos();
    boolean hasScan;
    boolean isRunning;
    int unanswered;

    boolean isUsed(long now) {
      return unanswered > 1 || now - sinceNanos < START_NANOS;
    }
  }

  /** The pages of one statement. */
  final class Scan {
    private final Turn turn = new Turn();
    private int pages;

    private Scan() {}

    boolean isLarge() {
      synchronized (ScanQueue.this) {
        return turn.hasScan;
      }
    }

    /**
     * Starts a read when it is due, unless the result has been cancelled by then.
     *
     * @param read is told whether the page is one of the scan's first
     */
    CompletableFuture<byte[]> add(Function<Boolean, CompletableFuture<byte[]>> read) {
      CompletableFuture<byte[]> result = new CompletableFuture<>();
      synchronized (ScanQueue.this) {
        boolean first =
            ++pages <= Math.max(LEAST_FIRST_PAGES, FIRST_PAGES_PER_NODE * nodes.getAsInt());
        Pages line = first ? firstPages : laterPages;
        Page page = new Page(() -> start(read.apply(first), result, line, turn), result);
        if (!first && !turn.hasScan) {
          askForTurn();
        }
        if (first || turn.isRunning) {
          turn.unanswered++;
          line.queued.add(page);
        } else if (waiting.contains(turn)) {
          turn.heldBack.add(page);
        } else {
          return CompletableFuture.failedFuture(refusal());
        }
      }
      advance();
      return result;
    }

    void close() {
      synchronized (ScanQueue.this) {
        if (!running.remove(turn) && !waiting.remove(turn)) {
          return;
        }
      }
      advance();
    }

    /** Takes over a turn that was given before its statement began, if there is one. */
    private void askForTurn() {
      turn.hasScan = true;
      turn.sinceNanos = clock.nanos();
      Turn reserved = running.stream().filter(other -> !other.hasScan).findFirst().orElse(null);
      if (reserved != null) {
        running.remove(reserved);
        running.add(turn);
        turn.isRunning = true;
      } else if (waiting.size() < MAX_WAITING) {
        waiting.add(turn);
      }
    }
  }

  ScanQueue(Clock clock, IntSupplier nodes) {
    this.clock = clock;
    this.nodes = nodes;
  }

  Scan newScan() {
    return new Scan();
  }

  /** Works as {@link Cluster#scanTurn} does. */
  CompletableFuture<?> scanTurn() {
    Turn turn = new Turn();
    synchronized (this) {
      if (waiting.size() >= MAX_WAITING) {
        return CompletableFuture.failedFuture(refusal());
      }
      waiting.add(turn);
    }
    advance();
    return turn.given;
  }

  synchronized boolean isIdle() {
    return waiting.isEmpty();
  }

  /** Gives turns, refuses those who have waited too long, and starts the pages that are due. */
  void advance() {
    List<Runnable> actions = new ArrayList<>();
    synchronized (this) {
      giveTurns(actions);
      takeDue(firstPages, actions);
      takeDue(laterPages, actions);
    }
    actions.forEach(Runnable::run);
  }

  private void giveTurns(List<Runnable> actions) {
    long now = clock.nanos();
    running.removeIf(turn -> !turn.hasScan && !turn.isUsed(now));
    waiting.removeIf(turn -> turn.given.isDone());
    while (!waiting.isEmpty()) {
      Turn next = waiting.getFirst();
      boolean isOverdue = now - next.sinceNanos > PATIENCE_NANOS;
      if (running.stream().filter(turn -> turn.isUsed(now)).count()
          < (isOverdue ? MAX_RUNNING : TURNS)) {
        next.isRunning = true;
        next.sinceNanos = now;
        next.unanswered += next.heldBack.size();
        laterPages.queued.addAll(next.heldBack);
        next.heldBack.clear();
        running.add(next);
        actions.add(() -> next.given.complete(true));
      } else if (isOverdue) {
        actions.add(() -> next.given.completeExceptionally(refusal()));
        next.heldBack.forEach(
            page -> actions.add(() -> page.result.completeExceptionally(refusal())));
      } else {
        return;
      }
      waiting.removeFirst();
    }
  }

  private void takeDue(Pages pages, List<Runnable> actions) {
    int limit = PAGES_PER_NODE * Math.max(1, nodes.getAsInt());
    while (!pages.queued.isEmpty() && pages.inFlight < limit) {
      Page page = pages.queued.removeFirst();
      if (!page.result.isDone()) {
        pages.inFlight++;
        actions.add(page.start);
      }
    }
  }

  private void start(
      CompletableFuture<byte[]> read, CompletableFuture<byte[]> result, Pages pages, Turn turn) {
    var _ =
        read.whenComplete((answer, failure) -> {
          synchronized (this) {
            pages.inFlight--;
            turn.unanswered--;
          }
          var _ = failure == null ? result.complete(answer) : result.completeExceptionally(failure);
          advance();
        });
  }

  private static SqlException refusal() {
    return new SqlException(
        SqlState.INSUFFICIENT_RESOURCES, "other large scans are running; try again later");
  }
}
