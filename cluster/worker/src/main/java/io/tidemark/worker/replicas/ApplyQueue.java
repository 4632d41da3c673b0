package io.tidemark.worker.replicas;

import io.tidemark.runtime.Loop;
import io.tidemark.storage.Delta;
import io.tidemark.worker.context.ReplicaContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The deltas that wait for a lane, oldest epoch first. Any lane takes the next, so one that is busy
 * or has lost its CPU delays no commit. A replica has at most one run of deltas here at a time.
 */
final class ApplyQueue {
  /** Waking another lane is worth it for about this much work. */
  private static final int BYTES_PER_LANE = 16 << 10;

  private final ReplicaContext context;
  private final List<Loop> loops;
  private final Consumer<List<Delta>> onApplied;
  private final Queue<List<Delta>> runs =
      new PriorityQueue<>(Comparator.comparingLong(ApplyQueue::epochOf));
  private final AtomicLong spentNanos = new AtomicLong();
  private int nextLane;

  /** The listener gets the last delta of each run that has been applied, on the control loop. */
  ApplyQueue(ReplicaContext context, Consumer<List<Delta>> onApplied) {
    this.context = context;
    loops = context.laneLoops();
    this.onApplied = onApplied;
  }

  /** Takes runs of consecutive deltas, each of one replica, on the control loop. */
  void add(List<List<Delta>> added) {
    long bytes = 0;
    for (List<Delta> run : added) {
      for (Delta delta : run) {
        bytes += delta.changes().length;
      }
    }
    synchronized (runs) {
      runs.addAll(added);
    }
    int lanes = loops.size();
    for (long left = Math.min(lanes, Math.ceilDiv(bytes, BYTES_PER_LANE)); left > 0; left--) {
      nextLane = (nextLane + 1) % lanes;
      context.scope().run(loops.get(nextLane), () -> applyBefore(Long.MAX_VALUE));
    }
  }

  /** Applies the runs that start before an epoch, on the calling lane. */
  void applyBefore(long epoch) {
    List<Delta> run = takeBefore(epoch);
    while (run != null) {
      long startNanos = context.clock().nanos();
      List<Delta> heads = new ArrayList<>();
      for (long oldest = epochOf(run);
          run != null && epochOf(run) <= oldest;
          run = takeBefore(epoch)) {
        run.forEach(delta -> context.shard(delta.shard()).apply(delta));
        heads.add(run.getLast());
      }
      spentNanos.addAndGet(context.clock().nanos() - startNanos);
      context.scope().onControlLoop(() -> onApplied.accept(heads));
    }
  }

  /** Returns how long the lanes have applied deltas since the last call. */
  long takeSpentNanos() {
    return spentNanos.getAndSet(0);
  }

  private @Nullable List<Delta> takeBefore(long epoch) {
    synchronized (runs) {
      List<Delta> next = runs.peek();
      return next == null || epochOf(next) >= epoch || context.scope().hasEnded()
          ? null
          : runs.remove();
    }
  }

  private static long epochOf(List<Delta> run) {
    return run.getFirst().stamp().epoch();
  }
}
