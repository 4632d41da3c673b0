package io.tidemark.worker.epochs;

import static java.util.Objects.requireNonNull;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.EpochResult;
import io.tidemark.protocol.Tempo;
import io.tidemark.storage.Store;
import io.tidemark.types.RelationId;
import io.tidemark.worker.Lane;
import io.tidemark.worker.WorkerContext;
import io.tidemark.worker.sources.Share;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * Runs stage 0 on one lane: reads events for the open epoch, in bounded steps, up to its budget.
 */
final class SourcePump {
  private static final int BUSY_EVENTS = 2048;

  /** How long it takes to get and read the answer to an epoch's last fetch. */
  private static final Duration LAST_FETCH = Duration.ofMillis(10);

  private static final long FLUSH_BYTES = 4 << 20;

  /**
   * An epoch's rows take about three times their bytes in each of three copies, and cannot be
   * evicted for some seven epochs. On their way they also fill the heap several times.
   */
  private static final int STORE_BYTES_PER_EPOCH_BYTE = 128;

  /** The rows pass through the reader's own heap, however many members take them. */
  private static final int MOST_MEMBERS_PER_READER = 4;

  private static final long BACKLOG_REFRESH_NANOS = Duration.ofMillis(20).toNanos();

  private final WorkerContext context;
  private final Lane lane;
  private final Share share;
  private final Tempo tempo;
  private final Listener listener;
  private @Nullable Epoch open;
  private long maxEpochBytes;
  private long flushedBytes;
  private boolean stepping;
  private int events;
  private long refreshedNanos;
  private volatile SortedMap<RelationId, Long> oldestUnreadMillis = Collections.emptySortedMap();

  /** Gets a pump's output, on the control loop. */
  interface Listener {
    void produced(Epoch epoch, Dataflow.Output output);

    void reachedBarrier(
        Epoch epoch, Dataflow.Output output, List<EpochResult.Reading> readings, int events);
  }

  SourcePump(WorkerContext context, Share share, Tempo tempo, Listener listener) {
    this.tempo = tempo;
    this.context = context;
    this.lane = context.lanes().get(share.lane());
    this.share = share;
    this.listener = listener;
    this.refreshedNanos = context.clock().nanos() - BACKLOG_REFRESH_NANOS;
  }

  /** Ends the open epoch, if there is one, and goes on with the next. */
  void turn(Epoch next) {
    // Events that wait in a broker for their fetch to fill would miss the barrier, by an epoch.
    long lastCallNanos =
        context.clock().nanos() + tempo.epoch().minus(tempo.idle()).minus(LAST_FETCH).toNanos();
    runOnLane(() -> {
      Epoch closing = open;
      if (closing != null) {
        Dataflow.Output output = closing.program.forSources(share.lane()).flush();
        List<EpochResult.Reading> readings = lane.intake().readings();
        int read = events;
        context
            .tenure()
            .onControlLoop(() -> listener.reachedBarrier(closing, output, readings, read));
      }
      open = next;
      events = 0;
      flushedBytes = 0;
      maxEpochBytes = roomInMemory() * membersPerReader(next.plan);
      lane.intake()
          .open(next.plan, next.program.catalog(), next.program.plan()::columnsRead, share);
      lane.intake().aimAt(lastCallNanos);
      if (!stepping) {
        stepping = true;
        runOnLane(this::step);
      }
    });
  }

  /** Safe from any thread. */
  SortedMap<RelationId, Long> oldestUnreadMillis() {
    return oldestUnreadMillis;
  }

  /** The leader's budget follows the pressure too, but only some epochs later. */
  private long roomInMemory() {
    Store store = context.store();
    long whole = store.memoryBudgetBytes() / STORE_BYTES_PER_EPOCH_BYTE / context.lanes().size();
    return (long) (whole * Math.max(0, 1 - store.usage().pressure()));
  }

  /** Where members outnumber partitions, a reader also fills the room of those that read none. */
  private int membersPerReader(EpochPlan plan) {
    int partitions = plan.feeds().stream().mapToInt(feed -> feed.starts().length).sum();
    return Math.clamp(share.members() / Math.max(1, partitions), 1, MOST_MEMBERS_PER_READER);
  }

  private void runOnLane(Runnable task) {
    context.tenure().run(lane.loop(), context.tenure().contained(task));
  }

  private void step() {
    if (!lane.intake().hasPartitions()) {
      stepping = false;
      oldestUnreadMillis = lane.intake().oldestUnreadMillis();
      return;
    }
    Epoch epoch = requireNonNull(open);
    Dataflow dataflow = epoch.program.forSources(share.lane());
    long bytes = flushedBytes + dataflow.pendingBytes();
    int read =
        bytes <= maxEpochBytes && events < epoch.plan.eventBudget()
            ? lane.intake().poll(dataflow, epoch.plan.eventBudget() - events)
            : 0;
    events += read;
    // Half of the room is kept for live events, which come all through the epoch.
    read += bytes <= maxEpochBytes / 2 ? lane.intake().pollReplays(dataflow) : 0;
    if (dataflow.pendingBytes() > FLUSH_BYTES) {
      flushedBytes += dataflow.pendingBytes();
      Dataflow.Output output = dataflow.flush();
      context.tenure().onControlLoop(() -> listener.produced(epoch, output));
    }
    if (context.clock().nanos() - refreshedNanos > BACKLOG_REFRESH_NANOS) {
      refreshedNanos = context.clock().nanos();
      oldestUnreadMillis = lane.intake().oldestUnreadMillis();
    }
    if (read >= BUSY_EVENTS) {
      runOnLane(this::step);
    } else {
      context.tenure().runLater(lane.loop(), tempo.idle(), context.tenure().contained(this::step));
    }
  }
}
