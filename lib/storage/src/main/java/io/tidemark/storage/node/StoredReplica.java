package io.tidemark.storage.node;

import io.tidemark.storage.Delta;
import io.tidemark.storage.EpochGone;
import io.tidemark.storage.Retention;
import io.tidemark.storage.StorageFailure;
import io.tidemark.storage.TableDirectory;
import io.tidemark.storage.TableId;
import io.tidemark.storage.file.Base;
import io.tidemark.storage.file.LogReader;
import io.tidemark.storage.file.LogRecord;
import io.tidemark.storage.shard.EpochState;
import io.tidemark.storage.shard.Horizon;
import io.tidemark.storage.shard.ShardState;
import io.tidemark.storage.shard.Size;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.Stamp;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A shard's state in memory, kept in step with the node's log. Safe from any thread. */
final class StoredReplica {
  /** Repacking waits for its turn, so that the shards of a node do not all do it in one epoch. */
  private static final int REPACK_TURNS = 16;

  private static final int AVERAGED_DELTAS = 16;

  final int shard;
  final long id;
  final ShardState state;
  final InPlaceCompactor sifter;

  /** Set when its files are damaged or bloated, so that a checkpoint replaces them all. */
  volatile boolean needsRewrite;

  /** When its last checkpoint found the heap full, if it did. */
  volatile OptionalLong heapFullNanos = OptionalLong.empty();

  /** The position from which a restart needs the log. */
  volatile long neededFrom;

  /** The state's count of collections when all its segments were last replaced. */
  volatile long rewrittenAtCollections = -1;

  /** Its size after the last eviction, if that freed next to nothing. */
  volatile @Nullable Size afterUselessEviction;

  /** How long to wait after that, whatever the estimate says. */
  volatile long collectionsBetweenEvictions;

  /** About how many bytes its last deltas had. */
  volatile long usualDeltaBytes;

  private final AtomicBoolean isClaimed = new AtomicBoolean();

  /**
   * While a restart replays the log, the replica has seen only the records before this position.
   */
  private long replayedUpTo = Long.MAX_VALUE;

  private final NodeFiles files;
  private @Nullable Retention awaited;
  private long changes;
  private long changesAtLastVisit = -1;

  StoredReplica(Base base, ShardState state, NodeFiles files, TableDirectory directory) {
    state.listIn(directory);
    this.shard = base.shard();
    this.id = base.replica();
    this.neededFrom = base.logPosition();
    this.state = state;
    this.files = files;
    this.sifter = new InPlaceCompactor(this, state, files);
  }

  /** Runs a checkpoint, an eviction or a load, unless another is running. */
  void ifUnclaimed(Runnable work) {
    if (isClaimed.compareAndSet(false, true)) {
      try {
        work.run();
      } finally {
        isClaimed.set(false);
      }
    }
  }

  boolean isClaimed() {
    return isClaimed.get();
  }

  synchronized Delta seal(Stamp stamp, Retention retention) {
    EpochState predecessor = state.head();
    byte[] sealed = state.seal(stamp);
    collectAndLog(predecessor, sealed, retention);
    return new Delta(shard, predecessor.stamp(), stamp, sealed);
  }

  synchronized void apply(Delta delta, Retention retention) {
    if (delta.shard() != shard) {
      throw new InvariantViolation(
          "shard %d got a delta of shard %d".formatted(shard, delta.shard()));
    }
    EpochState predecessor = state.head();
    state.apply(delta.predecessor(), delta.stamp(), delta.changes());
    collectAndLog(predecessor, delta.changes(), retention);
  }

  /** Takes in a record of another node's log. */
  synchronized void copy(LogRecord.Append record) {
    EpochState predecessor = state.head();
    advance(record);
    log(predecessor, record.changes());
  }

  synchronized void beginReplay() {
    replayedUpTo = neededFrom;
  }

  synchronized void endReplay() {
    replayedUpTo = Long.MAX_VALUE;
  }

  /** Takes in a record of this node's log, unless damage has broken the chain before it. */
  synchronized void replay(LogRecord record, long position) {
    replayedUpTo = position + 1;
    switch (record) {
      case LogRecord.Append append -> {
        if (append.predecessor().equals(state.head().stamp())) {
          advance(append);
          state.head().logPosition = position;
        }
      }
      case LogRecord.RollBack rollBack ->
          state.rollBackTo(Math.max(rollBack.epoch(), state.horizon().epoch()));
    }
  }

  synchronized void rollBackTo(long epoch, Retention retention) {
    if (epoch < retention.committed().epoch() && state.find(retention.committed()) != null) {
      throw new InvariantViolation(
          "shard %d cannot roll back to epoch %d: %s is committed"
              .formatted(shard, epoch, retention.committed()));
    }
    if (state.rollBackTo(epoch)) {
      files.append(new LogRecord.RollBack(id, epoch));
    }
  }

  /** Collects, if no delta has done so since the last call. Tells whether the replica is idle. */
  synchronized boolean collectIfIdle(Retention retention) {
    boolean idle = changes == changesAtLastVisit;
    changesAtLastVisit = changes;
    if (idle) {
      collect(retention, state::collect);
      state.repack();
    }
    return idle;
  }

  /** Returns a committed epoch no earlier than this one. */
  synchronized EpochState committedFrom(Stamp committed) {
    EpochState horizon = state.recentEpochs().getFirst();
    EpochState epoch =
        committed.epoch() < horizon.stamp().epoch() ? horizon : state.find(committed);
    if (epoch == null) {
      throw new EpochGone("this copy of shard %d does not hold %s".formatted(shard, committed));
    }
    return epoch;
  }

  /** Returns where the log holds an epoch's delta, until {@link #relogTail} moves it. */
  synchronized Logged logged(EpochState epoch) {
    return new Logged(epoch.stamp(), epoch.logPosition);
  }

  /** Returns the horizon, and the position from which the log holds all that came after it. */
  synchronized Logged tail() {
    List<EpochState> recent = state.recentEpochs();
    return new Logged(
        recent.getFirst().stamp(),
        recent.size() > 1 ? recent.get(1).logPosition : Math.min(replayedUpTo, files.log.end()));
  }

  /** Tells whether there are deltas after the horizon, and all were logged before the position. */
  synchronized boolean isStuckBefore(long position) {
    return state.recentEpochs().size() > 1 && state.head().logPosition < position;
  }

  /**
   * Logs the deltas after the horizon once more, and returns how many bytes they take. Otherwise a
   * replica that gets no more deltas would keep the log of all the others from being deleted.
   */
  synchronized long relogTail(LogReader log) {
    List<EpochState> recent = state.recentEpochs();
    long bytes = 0;
    for (EpochState epoch : recent.subList(1, recent.size())) {
      LogRecord.Append record = log.find(epoch.logPosition, id, epoch.stamp());
      if (record == null) {
        return 0;
      }
      bytes += record.changes().length;
    }
    if (!files.hasRoomFor(bytes, 0)) {
      return 0;
    }
    long start = files.log.end();
    // One at a time: while the horizon waits at a pin, they can be more than the heap holds.
    for (int i = 1; i < recent.size(); i++) {
      EpochState epoch = recent.get(i);
      LogRecord.Append record = log.find(epoch.logPosition, id, epoch.stamp());
      if (record == null) {
        throw new StorageFailure(
            "the log's record of %s is damaged".formatted(epoch.stamp()), null);
      }
      epoch.logPosition = files.append(record.after(recent.get(i - 1).logPosition));
      files.log.write();
    }
    return files.log.end() - start;
  }

  private void advance(LogRecord.Append record) {
    files.skipped.note(record.predecessor().epoch(), record.stamp().epoch());
    state.apply(record.predecessor(), record.stamp(), record.changes());
    state.collect(record.horizon(), _ -> false);
    countChange();
  }

  private void collectAndLog(EpochState predecessor, byte[] delta, Retention retention) {
    collect(
        retention,
        (target, isDropped) -> state.collectGradually(target, isDropped, files::logShareSince));
    countChange();
    files.skipped.note(predecessor.stamp().epoch(), state.head().stamp().epoch());
    log(predecessor, delta);
  }

  private void countChange() {
    if ((++changes + shard) % REPACK_TURNS == 0) {
      state.repack();
    }
  }

  private void log(EpochState predecessor, byte[] delta) {
    usualDeltaBytes = (usualDeltaBytes * (AVERAGED_DELTAS - 1) + delta.length) / AVERAGED_DELTAS;
    EpochState head = state.head();
    head.logPosition =
        files.append(
            new LogRecord.Append(
                id,
                predecessor.logPosition,
                predecessor.stamp(),
                head.stamp(),
                state.horizon(),
                delta));
  }

  /**
   * A replica that always trails the latest commit goes by an earlier one, once it reaches that.
   */
  private void collect(Retention latest, BiConsumer<Horizon, Predicate<TableId>> collector) {
    Retention usable = holds(latest) ? latest : awaited;
    if (usable != null && holds(usable)) {
      long horizon = Math.min(usable.floor(), usable.committed().epoch());
      collector.accept(new Horizon(horizon, usable.pins()), usable.isDropped());
    }
    if (awaited == null || awaited.committed().epoch() <= state.head().stamp().epoch()) {
      awaited = latest;
    }
  }

  private boolean holds(Retention retention) {
    return state.find(retention.committed()) != null;
  }

  /** An epoch, and a position in the log that goes with it. */
  record Logged(Stamp stamp, long position) {}
}
