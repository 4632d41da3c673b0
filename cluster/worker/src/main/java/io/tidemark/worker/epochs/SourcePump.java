package io.tidemark.worker.epochs;

import static java.util.Objects.requireNonNull;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.EpochResult;
import io.tidemark.protocol.ReadingEffort;
import io.tidemark.storage.Store;
import io.tidemark.types.Stamp;
import io.tidemark.worker.context.Lane;
import io.tidemark.worker.context.Overruns;
import io.tidemark.worker.context.WorkerContext;
import io.tidemark.worker.sources.Polling;
import io.tidemark.worker.sources.WorkerSources;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Runs stage 0 on one lane: reads events for the open epoch, in bounded steps, up to its budget. It
 * sleeps until a reader has something. A barrier waits until the paced sources are at their ends.
 */
final class SourcePump {
  private static final int BUSY_EVENTS = 2048;

  /** How long it takes to get and read the answer to an epoch's last fetch. */
  private static final Duration LAST_FETCH = Duration.ofMillis(10);

  /** How long a barrier may wait for events that were fetched before it. */
  private static final long LAST_READS_NANOS = Duration.ofMillis(15).toNanos();

  /** How often one lane looks at readers that cannot wake it, while the cluster rests. */
  private static final Duration RESTING_POLL = Duration.ofMillis(60);

  private static final long FLUSH_BYTES = 4 << 20;
  private static final long LEAST_POLL_BYTES = 64 << 10;

  /**
   * An epoch's rows take about three times their bytes in each of three replicas, and cannot be
   * evicted for some seven epochs. On their way they also fill the heap several times.
   */
  private static final int STORE_BYTES_PER_EPOCH_BYTE = 128;

  /** The rows pass through the reader's own heap, however many members take them. */
  private static final int MOST_MEMBERS_PER_READER = 4;

  private final WorkerContext context;
  private final int index;
  private final Lane lane;
  private final Listener listener;

  /** Whether a step is in the lane's queue. */
  private final AtomicBoolean awake = new AtomicBoolean();

  private final CriticalShare eventShare = new CriticalShare();
  private final CriticalShare byteShare = new CriticalShare();

  /** What the barriers do that have come, oldest first. The first ends the open epoch. */
  private final Deque<Runnable> barriers = new ArrayDeque<>();

  /** Null unless the open epoch has ends to reach. */
  private @Nullable ReadingTime readingTime;

  private @Nullable WorkerEpoch open;
  private long maxEpochBytes;
  private long flushedBytes;
  private boolean timerSet;
  private int events;
  private int eventsBefore;
  private long replayed;
  private Duration epochLength = Duration.ZERO;
  private int reservedEvents;
  private long reservedBytes;

  /** Gets a pump's output, on the control loop. */
  interface Listener {
    void produced(WorkerEpoch epoch, Dataflow.Output output);

    void reachedBarrier(
        WorkerEpoch epoch,
        Dataflow.Output output,
        List<EpochResult.Reading> readings,
        ReadingEffort effort);
  }

  SourcePump(WorkerContext context, int index, Listener listener) {
    this.context = context;
    this.lane = context.lanes().get(index);
    this.index = index;
    this.listener = listener;
  }

  /**
   * Ends the open epoch, if there is one, and goes on with the next, which is to last this long.
   */
  void turn(WorkerEpoch next, Duration length) {
    // Events that wait in a broker for their fetch to fill would miss the barrier, by an epoch.
    long lastCallNanos = context.clock().nanos() + length.minus(LAST_FETCH).toNanos();
    atBarrier(() -> {
      WorkerEpoch closing = open;
      readWhatHasArrived();
      lane.workerSources()
          .turnTo(
              next.stamp(),
              workerSources -> {
                workerSources.open(
                    next.plan,
                    next.program.catalog(),
                    next.program.plan()::wanted,
                    reader -> reader == next.duties.member());
                workerSources.aimAt(lastCallNanos);
              });
      if (closing == null) {
        lane.workerSources().onArrival(index, this::wake);
      } else {
        finish(closing);
      }
      open = next;
      epochLength = length;
      readingTime =
          next.plan.feeds().stream().allMatch(feed -> feed.pace() == EpochPlan.Pace.FREE)
              ? null
              : new ReadingTime(next.plan.deadlineNanos(), context.clock().nanos());
      eventsBefore = events;
      events = 0;
      replayed = 0;
      eventShare.turn();
      byteShare.turn();
      reservedEvents = 0;
      reservedBytes = 0;
      flushedBytes = 0;
      maxEpochBytes = roomInMemory(next) * membersPerReader(next);
      wake();
    });
  }

  /** Ends the open epoch, which is this worker's last as a member. */
  void stop(Stamp next) {
    atBarrier(() -> {
      lane.workerSources().turnTo(next, WorkerSources::clear);
      finish(requireNonNull(open));
      open = null;
    });
  }

  private void atBarrier(Runnable action) {
    runOnLane(() -> {
      barriers.add(action);
      passBarriers();
    });
  }

  private void passBarriers() {
    while (!barriers.isEmpty() && !pollTowardsEnds() && !pollOwedShare()) {
      barriers.remove().run();
    }
  }

  /**
   * Polls if the lane has not read for half of the time by which the epoch is longer than usual,
   * and returns whether it has to go on. A slow worker would otherwise spend a backlog's epochs on
   * the rows that the others read, and its own partitions would stand still.
   */
  private boolean pollOwedShare() {
    WorkerEpoch epoch = open;
    return epoch != null
        && readingTime == null
        && 2 * epoch.stopwatch.readingNanos(index)
            < epochLength.minus(epoch.duties.timings().epoch()).toNanos()
        && poll();
  }

  /** Polls if the open epoch has ends to reach, and returns whether it has to go on after that. */
  private boolean pollTowardsEnds() {
    WorkerEpoch epoch = open;
    ReadingTime time = readingTime;
    if (epoch == null || time == null || lane.workerSources().hasEnded(epoch.stamp())) {
      return false;
    }
    long startNanos = context.clock().nanos();
    var _ = poll();
    WorkerSources workerSources = lane.workerSources().enter(epoch.stamp());
    if (workerSources == null) {
      // All lanes are woken once the turn that is under way has been taken.
      return true;
    }
    long critical;
    long others;
    try {
      critical = workerSources.offsetsToEnds(true);
      others = workerSources.offsetsToEnds(false);
    } finally {
      var _ = lane.workerSources().leave();
    }
    time.polled(startNanos, context.clock().nanos(), critical + others);
    long bytes = usedBytes(epoch);
    if ((critical > 0 && mayReadCritical(epoch, bytes))
        || (others > 0 && mayReadOthers(epoch, bytes))) {
      epoch.spentLanes.remove(index);
    } else {
      epoch.spentLanes.add(index);
    }
    if (time.isOver() || epoch.spentLanes.size() == context.lanes().size()) {
      return false;
    }
    wakeAfter(epoch.duties.timings().idle());
    return true;
  }

  /**
   * A lane that was busy with the epoch before has left this one's last fetches unread. Reading
   * them delays the commit by a few milliseconds, and leaving them would delay them by an epoch.
   */
  private void readWhatHasArrived() {
    long startNanos = context.clock().nanos();
    boolean wasFull;
    do {
      wasFull = poll();
    } while (wasFull && context.clock().nanos() - startNanos < LAST_READS_NANOS);
  }

  private void finish(WorkerEpoch closing) {
    double roomShare = (double) usedBytes(closing) / Math.max(maxEpochBytes, LEAST_POLL_BYTES);
    ReadingEffort effort =
        new ReadingEffort(
            1,
            events,
            replayed,
            Math.max(roomShare, readingTime == null ? 0 : readingTime.share()));
    long startNanos = context.clock().nanos();
    Dataflow.Output output = closing.program.forSources(index).flush();
    closing.stopwatch.laneHasRead(index, startNanos);
    List<EpochResult.Reading> readings = lane.workerSources().takeReadings(closing.stamp());
    context.scope().onControlLoop(() -> listener.reachedBarrier(closing, output, readings, effort));
  }

  private long usedBytes(WorkerEpoch epoch) {
    return flushedBytes + epoch.program.forSources(index).pendingBytes();
  }

  /** The leader's budget follows the pressure too, but only some epochs later. */
  private long roomInMemory(WorkerEpoch epoch) {
    Store store = context.store();
    return (long)
        (wholeRoom()
            * epoch.program.plan().scheduler().share()
            * Math.max(0, 1 - store.pressure()));
  }

  private long wholeRoom() {
    return context.store().memoryBudgetBytes()
        / STORE_BYTES_PER_EPOCH_BYTE
        / context.lanes().size();
  }

  /** Where members outnumber partitions, a reader also fills the room of those that read none. */
  private int membersPerReader(WorkerEpoch epoch) {
    int partitions = epoch.plan.feeds().stream().mapToInt(feed -> feed.starts().length).sum();
    return Math.clamp(epoch.duties.members() / Math.max(1, partitions), 1, MOST_MEMBERS_PER_READER);
  }

  private void runOnLane(Runnable task) {
    context.scope().run(lane.loop(), context.scope().contained(task));
  }

  /** Safe from any thread. */
  private void wake() {
    if (!awake.get() && awake.compareAndSet(false, true)) {
      runOnLane(this::step);
    }
  }

  private void step() {
    awake.set(false);
    if (barriers.isEmpty()) {
      var _ = readingTime == null ? poll() : pollTowardsEnds();
    } else {
      passBarriers();
    }
  }

  /** Returns whether it has read so many live events that more may be waiting. */
  private boolean poll() {
    WorkerEpoch epoch = open;
    WorkerSources workerSources = epoch == null ? null : lane.workerSources().enter(epoch.stamp());
    if (epoch == null || workerSources == null) {
      return false;
    }
    long startNanos = context.clock().nanos();
    int before = events;
    Dataflow dataflow = epoch.program.forSources(index);
    int read;
    Overruns.Watch watch = lane.overruns().watch();
    Polling polling;
    int busyEvents;
    try {
      long usedBytes = usedBytes(epoch);
      busyEvents =
          Math.min(BUSY_EVENTS, workerSources.smallestBatch(dataflow, roomOfOthers(usedBytes)));
      read = read(workerSources, epoch, dataflow, usedBytes, busyEvents);
    } finally {
      polling = lane.workerSources().leave();
    }
    watch.end(dataflow.takeBusiest());
    if (dataflow.pendingBytes() > FLUSH_BYTES) {
      flushedBytes += dataflow.pendingBytes();
      Dataflow.Output output = dataflow.flush();
      context.scope().onControlLoop(() -> listener.produced(epoch, output));
    }
    epoch.stopwatch.laneHasRead(index, startNanos);
    boolean polled = polling != Polling.NEVER;
    if (read >= (polled ? busyEvents : 1)) {
      wake();
    } else if (polled && (index == 0 || !epoch.resting)) {
      pollLater(epoch, polling);
    }
    return events - before >= (polling == Polling.BY_RATE ? Math.max(1, busyEvents) : BUSY_EVENTS);
  }

  private void pollLater(WorkerEpoch epoch, Polling polling) {
    Duration pause = epoch.resting ? RESTING_POLL : epoch.duties.timings().idle();
    if (polling == Polling.BY_RATE && !epoch.resting) {
      // About half a batch gathers, at the last epoch's rate. The barrier polls in any case.
      long polls = Math.ceilDiv(2L * eventsBefore, BUSY_EVENTS);
      if (polls <= 1) {
        return;
      }
      pause = Collections.max(List.of(pause, Duration.ofNanos(epochLength.toNanos() / polls)));
    }
    wakeAfter(pause);
  }

  private void wakeAfter(Duration pause) {
    if (!timerSet) {
      timerSet = true;
      context.scope().runLater(lane.loop(), pause, this::onTimer);
    }
  }

  private boolean mayReadCritical(WorkerEpoch epoch, long bytes) {
    return bytes <= maxEpochBytes && events < epoch.plan.eventBudget();
  }

  private boolean mayReadOthers(WorkerEpoch epoch, long bytes) {
    return mayReadCritical(epoch, bytes)
        && byteShare.leftForOthers(maxEpochBytes) >= 0
        && eventShare.leftForOthers(epoch.plan.eventBudget()) > 0;
  }

  private int read(
      WorkerSources workerSources,
      WorkerEpoch epoch,
      Dataflow dataflow,
      long bytes,
      int busyEvents) {
    int budget = epoch.plan.eventBudget();
    int left = budget - events;
    int leftForOthers = (int) Math.min(left, eventShare.leftForOthers(budget));
    boolean othersMayRead = mayReadOthers(epoch, bytes);
    int live = 0;
    if (mayReadCritical(epoch, bytes)) {
      live = pollLive(true, workerSources, dataflow, left, roomAfter(bytes));
    }
    if (othersMayRead) {
      // After a full batch more critical events may wait, and the lane may not have time for both.
      if (live < Math.max(1, busyEvents) || eventShare.owesOthers()) {
        live += pollLive(false, workerSources, dataflow, leftForOthers, roomOfOthers(bytes));
      }
    } else if (budget > 0 && reservedBytes <= wholeRoom() / 4) {
      live += pollReserved(workerSources, dataflow);
    }
    if (live > 0 && epoch.resting) {
      epoch.resting = false;
      context.scope().onControlLoop(context.statusChanged());
    }
    // Half of the room is kept for live events, which come all through the epoch.
    int history =
        bytes <= maxEpochBytes / 2 ? workerSources.pollReplays(dataflow, roomAfter(bytes) / 2) : 0;
    replayed += history;
    return live + history;
  }

  private int pollLive(
      boolean isCritical, WorkerSources workerSources, Dataflow dataflow, int budget, long room) {
    long bytesBefore = dataflow.pendingBytes();
    int read = workerSources.poll(isCritical, dataflow, budget, room);
    events += read;
    if (isCritical && read == 0) {
      eventShare.ranDry();
      byteShare.ranDry();
    }
    eventShare.add(isCritical, read);
    byteShare.add(isCritical, read == 0 ? 0 : dataflow.pendingBytes() - bytesBefore);
    return read;
  }

  private int pollReserved(WorkerSources workerSources, Dataflow dataflow) {
    long bytesBefore = dataflow.pendingBytes();
    int read = workerSources.pollReserved(dataflow, reservedEvents, wholeRoom() / 4);
    reservedEvents += read;
    reservedBytes += read == 0 ? 0 : dataflow.pendingBytes() - bytesBefore;
    return read;
  }

  private long roomAfter(long usedBytes) {
    return roomOfPoll(maxEpochBytes, maxEpochBytes - usedBytes);
  }

  private long roomOfOthers(long usedBytes) {
    return Math.min(
        roomAfter(usedBytes),
        roomOfPoll(byteShare.limitOfOthers(maxEpochBytes), byteShare.leftForOthers(maxEpochBytes)));
  }

  /** The last polls of an epoch may pass its room by a little, or they would get ever smaller. */
  private static long roomOfPoll(long limitBytes, long leftBytes) {
    return Math.max(leftBytes, Math.max(limitBytes / 4, LEAST_POLL_BYTES));
  }

  private void onTimer() {
    timerSet = false;
    wake();
  }
}
