package io.tidemark.worker.sources;

import io.tidemark.connectors.Connectors;
import io.tidemark.protocol.EpochResult;
import io.tidemark.protocol.ReadingPermit;
import io.tidemark.protocol.Unread;
import io.tidemark.runtime.Clock;
import io.tidemark.types.RelationId;
import io.tidemark.types.Stamp;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets all lanes of a worker read from one {@link WorkerSources}, though each meets a barrier in
 * its own time. The first lane at a barrier ends reading for the epoch. The last poll that is still
 * under way then notes the offsets and opens the next epoch, so no lane ever waits for another.
 */
public final class SharedSources {
  private static final long BACKLOG_REFRESH_NANOS = Duration.ofMillis(20).toNanos();

  /** What to do once no poll is under way. It opens an epoch, or has no stamp. */
  private record Turn(@Nullable Stamp stamp, Consumer<WorkerSources> action) {}

  private record Backlog(long generation, long nanos, SortedMap<RelationId, Unread> unread) {}

  private final Clock clock;
  private final WorkerSources workerSources;
  private final AtomicReferenceArray<Runnable> wakers;
  private final Deque<Turn> turns = new ArrayDeque<>();
  private final Map<Stamp, List<EpochResult.Reading>> readings = new HashMap<>();
  private Stamp requested = Stamp.ORIGIN;
  private @Nullable Stamp open;
  private int polls;

  /** Whether events were read, or an epoch opened, since the backlog was noted. */
  private boolean hasMoved;

  private volatile Backlog backlog = new Backlog(-1, 0, Collections.emptySortedMap());

  public SharedSources(Connectors connectors, Clock clock, int lanes) {
    this.clock = clock;
    wakers = new AtomicReferenceArray<>(lanes);
    workerSources = new WorkerSources(connectors, clock, lanes, this::wakeLanes);
  }

  /** Sets what tells a lane that there may be something to read. Any thread may run it. */
  public void onArrival(int lane, Runnable waker) {
    wakers.set(lane, waker);
  }

  /** Has the epoch opened by the action, unless another lane has asked for that already. */
  public synchronized void turnTo(Stamp stamp, Consumer<WorkerSources> opener) {
    if (stamp.generation() > requested.generation()
        || (stamp.generation() == requested.generation() && stamp.epoch() > requested.epoch())) {
      requested = stamp;
      turns.add(new Turn(stamp, opener));
      takeTurns();
    }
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
  public synchronized Polling leave(int events) {
    polls--;
    hasMoved |= events > 0;
    if (open != null
        && ((events == 0 && hasMoved)
            || backlog.generation != open.generation()
            || clock.nanos() - backlog.nanos > BACKLOG_REFRESH_NANOS)) {
      hasMoved = events > 0;
      backlog = new Backlog(open.generation(), clock.nanos(), workerSources.unread());
    }
    takeTurns();
    return workerSources.polling();
  }

  /** Returns each source's backlog as a recent poll of the generation left it. It takes no lock. */
  public SortedMap<RelationId, Unread> unread(long generation) {
    Backlog latest = backlog;
    return latest.generation == generation ? latest.unread : Collections.emptySortedMap();
  }

  /** Lets the open epoch's permits begin anew, unless this one has expired. */
  public void renew(ReadingPermit permit) {
    workerSources.renew(permit);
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
      hasMoved = true;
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
