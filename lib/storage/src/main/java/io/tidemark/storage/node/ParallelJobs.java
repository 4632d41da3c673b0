package io.tidemark.storage.node;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.runtime.Loop;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;

/**
 * Shares work between the calling thread and some loops. The caller waits only for items that a
 * loop has begun, so this also works in a simulation, where no loop runs until the caller returns.
 */
record ParallelJobs(List<Loop> loops) {
  <T> void forEach(List<T> items, Consumer<T> action) {
    Queue<T> left = new ConcurrentLinkedQueue<>(items);
    Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
    CountDownLatch done = new CountDownLatch(items.size());
    Runnable work =
        () -> {
          for (T item = left.poll(); item != null; item = left.poll()) {
            try {
              action.accept(item);
            } catch (RuntimeException | Error e) {
              failures.add(e);
            } finally {
              done.countDown();
            }
          }
        };
    loops.forEach(loop -> loop.execute(work));
    work.run();
    Uninterruptibles.awaitUninterruptibly(done);
    Throwable failure = failures.peek();
    if (failure != null) {
      Throwables.throwIfUnchecked(failure);
    }
  }
}
