package io.tidemark.worker.sources;

import io.tidemark.connectors.Connectors;
import io.tidemark.protocol.EpochResult;
import io.tidemark.runtime.Clock;
import io.tidemark.types.Stamp;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets all lanes of a worker read from one {@link WorkerSources}, though each meets a barrier in
 * its own time. The first lane at a barrier ends reading for the epoch. The last poll that is still
 * under way then notes the offsets and opens the next epoch, so no lane ever waits for another.
 */
public final class SharedSources {
  /** What to do once no poll is under way. It opens an epoch, or has no stamp. */
  private record Turn(@Nullable Stamp stamp, Consumer<WorkerSources> action) {}

  private final WorkerSources workerSources;
  private final AtomicReferenceArray<Runnable> wakers;
  private final Deque<Turn> turns = new ArrayDeque<>();
  private final Map<Stamp, List<EpochResult.Reading>> readings = new HashMap<>();
  private Stamp requested = Stamp.ORIGIN;
  private @Nullable Stamp open;
  private int polls;

  public SharedSources(Connectors connectors, Clock clock, int lanes) {
    wakers = new AtomicReferenceArray<>(lanes);
    workerSources = new WorkerSources(connectors, clock, lanes, this::wakeLanes);
  }

  /** Sets what tells a lane that there may be something to read. Any thread may run it. */
  public void onArrival(int lane, Runnable waker) {
    wakers.set(lane, waker);
  }

  /** Has the epoch opened by the action, unless another lane has asked for that already. */
  public synchronized void turnTo(Stamp stamp, Consumer<WorkerSources> opener) {
    if (isAfter(stamp, requested)) {
      requested = stamp;
      turns.add(new Turn(stamp, opener));
      takeTurns();
    }
  }

  /** Returns whether some lane has ended the reading for an epoch. */
  public synchronized boolean hasEnded(Stamp stamp) {
    return isAfter(requested, stamp);
  }

  private static boolean isAfter(Stamp one, Stamp other) {
    return one.generation() > other.generation()
        || (one.generation() == other.generation() && one.epoch() > other.epoch());
  }

  /**
   * Returns where the readers stood at an epoch's end, to one of the lanes that have turned from
   * it. The others get nothing.
   */
  public synchronized List<EpochResult.Reading> takeReadings(Stamp stamp) {
    List<EpochResult.Reading> taken = readings.remove(stamp);
    return taken == null ? List.of() : taken;
  }

  /** Closes all readers. */
  public synchronized void clear() {
    turns.add(new Turn(null, WorkerSources::clear));
    takeTurns();
  }

  /**
   * Returns the sources for one poll, which {@link #leave} ends, or null if it is not in this
   * epoch.
   */
  public synchronized @Nullable WorkerSources enter(Stamp stamp) {
    if (!turns.isEmpty() || !stamp.equals(open)) {
      return null;
    }
    polls++;
    return workerSources;
  }

  /** Ends a poll, and returns when the lane has to poll again even if it is not woken. */
  public synchronized Polling leave() {
    polls--;
    takeTurns();
    return workerSources.polling();
  }

  private void takeTurns() {
    if (polls > 0 || turns.isEmpty()) {
      return;
    }
    for (Turn turn = turns.poll(); turn != null; turn = turns.poll()) {
      if (open != null && turn.stamp != null && open.generation() == turn.stamp.generation()) {
        readings.put(open, workerSources.readings());
      } else {
        readings.clear();
      }
      open = turn.stamp;
      turn.action.accept(workerSources);
    }
    wakeLanes();
  }

  private void wakeLanes() {
    for (int lane = 0; lane < wakers.length(); lane++) {
      Runnable waker = wakers.get(lane);
      if (waker != null) {
        waker.run();
      }
    }
  }
}
