package io.tidemark.client;

import io.tidemark.protocol.Placement;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a gateway's scans have only so many pages on their way at once, and makes them take turns.
 * The wait is then here, where a cancel can end it, and workers' queues stay short. Thread-safe.
 */
final class ScanQueue {
  private static final int PAGES_PER_NODE = 8;

  private final Supplier<Placement> placement;
  private final Deque<Page> waiting = new ArrayDeque<>();
  private int running;

  private record Page(Supplier<CompletableFuture<byte[]>> read, CompletableFuture<byte[]> result) {}

  ScanQueue(Supplier<Placement> placement) {
    this.placement = placement;
  }

  /** Starts the read in its turn, unless the result has been cancelled by then. */
  CompletableFuture<byte[]> add(Supplier<CompletableFuture<byte[]>> read) {
    Page page = new Page(read, new CompletableFuture<>());
    synchronized (this) {
      waiting.add(page);
    }
    startDue();
    return page.result;
  }

  private void startDue() {
    for (Page page = takeDue(); page != null; page = takeDue()) {
      CompletableFuture<byte[]> result = page.result;
      var _ =
          page.read
              .get()
              .whenComplete((answer, failure) -> {
                synchronized (this) {
                  running--;
                }
                var _ =
                    failure == null
                        ? result.complete(answer)
                        : result.completeExceptionally(failure);
                startDue();
              });
    }
  }

  private synchronized @Nullable Page takeDue() {
    while (!waiting.isEmpty() && waiting.getFirst().result.isDone()) {
      waiting.removeFirst();
    }
    int limit = PAGES_PER_NODE * Math.max(1, placement.get().addresses().size());
    if (waiting.isEmpty() || running >= limit) {
      return null;
    }
    running++;
    return waiting.removeFirst();
  }
}
