package io.tidemark.worker.context;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.dataflow.ViewFailure;
import io.tidemark.runtime.Clock;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the views that hold epochs up, so that they are slowed, and makes those fail that go on. It
 * goes by CPU time, so a busy machine, a pause or a slow disk counts against no view. Safe from any
 * thread.
 */
public final class Overruns {
  private static final Logger LOG = LoggerFactory.getLogger(Overruns.class);

  /** Epochs are sized for a fifth of this. */
  private static final long OVERRUN_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long REMEMBERED_NANOS = Duration.ofMinutes(2).toNanos();

  /** Code that is not compiled yet, or a ranking that reads its input again, may take long once. */
  private static final int TOLERATED = 4;

  private final Clock clock;

  /** When each view's recent overruns ended. */
  private final Map<RelationId, Deque<Long>> endsByView = new HashMap<>();

  public Overruns(Clock clock) {
    this.clock = clock;
  }

  /** One lane's piece of work in an epoch. */
  public interface Watch {
    /** Ends it, on that lane, and throws if its busiest view has overrun too often. */
    void end(Dataflow.@Nullable Busiest busiest);
  }

  /** Begins a piece of work on the calling lane. */
  public Watch watch() {
    long startNanos = clock.nanos();
    long startCpuNanos = clock.threadCpuNanos();
    return busiest -> {
      if (busiest != null && busiest.nanos() > OVERRUN_NANOS) {
        double cpuShare =
            (double) (clock.threadCpuNanos() - startCpuNanos) / (clock.nanos() - startNanos);
        judge(busiest.culprit(), startNanos, (long) (cpuShare * busiest.nanos()));
      }
    };
  }

  /** Returns the views that have lately held up an epoch. */
  public synchronized List<RelationId> recent() {
    forgetOldOnes(clock.nanos());
    return List.copyOf(endsByView.keySet());
  }

  private void forgetOldOnes(long now) {
    endsByView.values().forEach(ends -> ends.removeIf(end -> now - end > REMEMBERED_NANOS));
    endsByView.values().removeIf(Deque::isEmpty);
  }

  private synchronized void judge(ViewFailure.Culprit culprit, long startNanos, long cpuNanos) {
    RelationId view = culprit.view();
    if (cpuNanos <= OVERRUN_NANOS) {
      return;
    }
    long now = clock.nanos();
    forgetOldOnes(now);
    Deque<Long> ends = endsByView.computeIfAbsent(view, _ -> new ArrayDeque<>());
    // Lanes that worked at the same time held up the same epoch.
    if (ends.isEmpty() || startNanos - ends.getLast() >= 0) {
      ends.add(now);
      LOG.warn("View {} has held up an epoch for {} ms", view, cpuNanos / 1_000_000);
    }
    if (ends.size() > TOLERATED) {
      throw ViewFailure.because(
          culprit,
          "it keeps holding up all other views, last for %d ms of one CPU in one epoch"
              .formatted(cpuNanos / 1_000_000));
    }
  }
}
