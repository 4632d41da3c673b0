package io.tidemark.storage.shard;

import io.tidemark.storage.EpochGone;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableDirectory;
import io.tidemark.storage.TableId;
import io.tidemark.storage.memory.Budget;
import io.tidemark.storage.memory.LeaderMemory;
import io.tidemark.storage.segment.SegmentStack;
import io.tidemark.storage.table.Row;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.Stamp;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.LongToDoubleFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One replica of a shard. Safe from any thread. */
public final class ShardState {
  private static final double UNKNOWN_OVERHEAD = 1.25;

  public final Spiller spiller;
  public final Archives archives;

  final Tables tables;
  final EpochChain chain;
  private final OpenEpoch open;
  final GarbageCollector collector;
  private final PinWait pinWait;
  private TableDirectory directory = new TableDirectory();
  private final TableSweepSchedule measuring;
  private final TableSweepSchedule dropping;
  private final TableSweepSchedule repacking;
  private volatile Size size = Size.NONE;
  private volatile double estimateMargin = 1;
  private long collections;
  private boolean frozen;
  private boolean awaitsDrop;

  /** Makes an empty shard at {@link Stamp#ORIGIN}. */
  public ShardState(int shard, Budget budget) {
    this(shard, budget, List.of(Stamp.ORIGIN));
  }

  ShardState(int shard, Budget budget, List<Stamp> pinsAndHorizon) {
    chain = new EpochChain(pinsAndHorizon);
    tables = new Tables(shard, budget.memory, chain.horizon().mark);
    open = new OpenEpoch(tables, budget);
    measuring = new TableSweepSchedule(tables);
    dropping = new TableSweepSchedule(tables);
    repacking = new TableSweepSchedule(tables);
    collector = new GarbageCollector(tables, chain);
    pinWait = new PinWait(tables, chain, budget);
    spiller = new Spiller(this, budget);
    archives = new Archives(this);
  }

  /** Enters its tables in a store's directory, now and with each epoch that changes them. */
  public void listIn(TableDirectory stores) {
    synchronized (tables) {
      directory = stores;
      directory.replicaAdded(head().number());
      tables.all().forEach(table -> directory.changed(table.id, tables.shard, head().number()));
    }
  }

  public EpochState head() {
    return chain.head();
  }

  public @Nullable EpochState find(Stamp stamp) {
    return chain.find(stamp);
  }

  public Size size() {
    return size;
  }

  /** Returns the segments, only to look at their sizes: they may be closed at any time. */
  public SegmentStack stack() {
    return tables.stack;
  }

  public boolean isSpilled() {
    return tables.isSpilled();
  }

  public void addTo(Holdings holdings) {
    synchronized (tables) {
      new UsageCounter(tables, chain).addTo(holdings);
    }
  }

  public ShardWriter writer() {
    return open;
  }

  public LeaderMemory newLeaderMemory() {
    return open.newLeaderMemory();
  }

  public void offerLeaderMemory(TableId table, LeaderMemory memory) {
    open.offerLeaderMemory(table, memory);
  }

  /** Has reads of all other tables fail, rather than find them empty. */
  public void restrictReads(Predicate<TableId> isReadable) {
    tables.isReadable = isReadable;
  }

  /** Returns whether it holds any of these epochs. */
  public boolean hasAny(LongPredicate epochs) {
    return chain.between(0, Long.MAX_VALUE).stream().mapToLong(EpochState::number).anyMatch(epochs);
  }

  /** Returns a reader that looks for earlier epochs first in the states that this one replaced. */
  public ShardReader reader(EpochState epoch, List<ShardState> superseded) {
    return reader(epoch, superseded, true);
  }

  private ShardReader reader(EpochState epoch, List<ShardState> superseded, boolean mayBlock) {
    return new EpochReader(tables, epoch, mayBlock) {
      @Override
      public ShardReader inMemory() {
        return reader(epoch, superseded, false);
      }

      @Override
      public ShardReader changedSince(long earlierEpoch, boolean before) {
        return open(
            earlierEpoch,
            (holder, earlier) -> new ChangeReader(holder, earlier, ShardState.this, epoch, before));
      }

      @Override
      public ShardReader at(long earlierEpoch) {
        return open(
            earlierEpoch, (holder, earlier) -> holder.reader(earlier, superseded, mayBlock));
      }

      private ShardReader open(
          long earlierEpoch, BiFunction<ShardState, EpochState, ShardReader> opener) {
        for (int i = 0; i <= superseded.size(); i++) {
          ShardState holder = i < superseded.size() ? superseded.get(i) : ShardState.this;
          List<EpochState> earlier =
              holder.chain.between(earlierEpoch - 1, Math.min(earlierEpoch, epoch.number()));
          if (!earlier.isEmpty()) {
            return opener.apply(holder, earlier.getFirst());
          }
        }
        throw new EpochGone(
            "this copy of shard %d no longer holds epoch %d".formatted(tables.shard, earlierEpoch));
      }
    };
  }

  public List<Stamp> stamps() {
    return chain.between(-1, Long.MAX_VALUE).stream().map(EpochState::stamp).toList();
  }

  /** Returns the epochs from the horizon to the head. */
  public List<EpochState> recentEpochs() {
    synchronized (tables) {
      return chain.between(chain.horizon().number() - 1, Long.MAX_VALUE);
    }
  }

  public Horizon horizon() {
    synchronized (tables) {
      return new Horizon(
          chain.horizon().number(), chain.pins().stream().mapToLong(EpochState::number).toArray());
    }
  }

  /** Makes the open epoch the head, and returns its changes. */
  public byte[] seal(Stamp stamp) {
    synchronized (tables) {
      requireSuccessor(stamp);
      advance(stamp);
      return open.takeDelta();
    }
  }

  /** Makes a leader's changes the head. If they are damaged, nothing changes. */
  public void apply(Stamp predecessor, Stamp stamp, byte[] changes) {
    synchronized (tables) {
      requireSuccessor(stamp);
      if (!predecessor.equals(head().stamp) || tables.undo.hasOpenRuns()) {
        throw new InvariantViolation(
            "shard %d is at %s%s, but got a delta that follows %s"
                .formatted(
                    tables.shard,
                    head().stamp,
                    tables.undo.hasOpenRuns() ? " with open changes" : "",
                    predecessor));
      }
      open.apply(changes);
      advance(stamp);
    }
  }

  /** Discards the open epoch and those after this one, and tells whether the head moved. */
  public boolean rollBackTo(long epoch) {
    synchronized (tables) {
      tables.requireOpen();
      if (epoch < chain.horizon().number()) {
        throw new InvariantViolation(
            "shard %d cannot roll back to epoch %d: %s is committed"
                .formatted(tables.shard, epoch, chain.horizon().stamp));
      }
      List<EpochState> discarded = chain.between(epoch, Long.MAX_VALUE);
      List<UndoRun> runs = tables.runsOf(discarded);
      tables.undo.takeOpenRuns();
      discarded.forEach(chain::discard);
      runs.reversed().stream().filter(run -> !run.table.dropped).forEach(this::undo);
      tables.changes = head().changes;

      open.takeDelta();
      measure();
      return !discarded.isEmpty();
    }
  }

  /**
   * Collects as {@link #collect} does, but the horizon may wait at a new pin or go in steps.
   *
   * @param logShare tells how much of the log's allowance has been used since a position
   */
  public void collectGradually(
      Horizon target, Predicate<TableId> isDropped, LongToDoubleFunction logShare) {
    synchronized (tables) {
      collect(
          pinWait.limit(target, size.rowMemory(), awaitsDrop, logShare), target.epoch(), isDropped);
    }
  }

  /** Tells whether a pin waits for a checkpoint. */
  public boolean needsArchive() {
    return pinWait.needsArchive();
  }

  /** Frees the versions and the tables that nobody may read any more. */
  public void collect(Horizon horizon, Predicate<TableId> isDropped) {
    collect(horizon, horizon.epoch(), isDropped);
  }

  /**
   * A table goes only once the horizon has reached the floor. Until then, epochs that have it can
   * still be opened here, and would find it empty.
   */
  private void collect(Horizon horizon, long floor, Predicate<TableId> isDropped) {
    unlessFrozen(() -> {
      boolean collected = collector.collect(horizon);
      if (!dropping.isDue()) {
        return collected;
      }
      List<Table> dropped = tables.matching(isDropped);
      awaitsDrop = !dropped.isEmpty() && horizon.epoch() < floor;
      if (awaitsDrop) {
        return collected;
      }
      for (Table table : dropped) {
        directory.dropped(table.id, chain.horizon().number());
      }
      tables.drop(dropped);
      return collected || !dropped.isEmpty();
    });
  }

  /** Gives back the memory of deleted rows and released pins, which may take milliseconds. */
  public void repack() {
    unlessFrozen(() -> repacking.isDue() && collector.repack());
  }

  /**
   * Keeps the horizon and the pins where they are until {@link #thaw}, so that they can be written
   * to a segment while changes go on.
   */
  public Checkpoint freeze(Checkpoint.Reason reason, DiskRoom room) {
    synchronized (tables) {
      boolean isRoomy = room.allowsResident(wholeBytes());
      boolean isArchive =
          isRoomy && reason != Checkpoint.Reason.SPILL && needsArchive() && !tables.isSpilled();
      if (isArchive) {
        Horizon atPins = pinWait.forArchive();
        collect(atPins, _ -> false);
        isArchive = chain.horizon().number() == atPins.epoch();
      }
      frozen = true;
      return new Checkpoint(
          this,
          reason,
          room,
          isRoomy,
          isArchive || !isRoomy ? List.of() : archives.due(),
          isArchive);
    }
  }

  /**
   * Returns about how many bytes of rows a checkpoint of a spilled replica writes if it merges
   * nothing. It visits all rows in memory, so it is for a disk that has no room for more.
   */
  public long unsavedBytes() {
    synchronized (tables) {
      long diskMark = tables.diskMark;
      long[] bytes = {size.pinnedMemory() + shrunkBytes()};
      for (Table table : tables.all()) {
        table.rows.forEach(row -> {
          if (Row.version(row) >= diskMark) {
            bytes[0] += Math.max(Row.keyLength(row), Row.dataBytes(row));
          }
        });
      }
      return bytes[0];
    }
  }

  /** Returns about how many bytes of rows a checkpoint writes if it replaces all segments. */
  public long wholeBytes() {
    synchronized (tables) {
      return size.liveBytes() + size.pinnedBytes() + shrunkBytes();
    }
  }

  /** Returns about how large a segment with so many bytes of this shard's rows would be. */
  public long fileBytesFor(long dataBytes) {
    SegmentStack stack = tables.stack;
    double overhead =
        stack.dataBytes() < dataBytes / 2 + 1
            ? UNKNOWN_OVERHEAD
            : Math.min(UNKNOWN_OVERHEAD, (double) stack.fileBytes() / stack.dataBytes() + 0.02);
    return (long) (dataBytes * overhead * estimateMargin);
  }

  /** Takes note of whether a segment ran out of room, so that it is not tried again and again. */
  public void noteOverrun(boolean overran) {
    estimateMargin = overran ? Math.min(2, 1.1 * estimateMargin) : 1;
  }

  /**
   * Forgets a little of the overruns. Their cause may be gone, such as a pin or a burst of writes,
   * and if no other checkpoint fits, none would ever show that.
   */
  public void relaxEstimate() {
    estimateMargin = Math.max(1, 0.98 * estimateMargin);
  }

  /** A checkpoint has the rows of the horizon, which may be far more than the newest. */
  private long shrunkBytes() {
    Map<Table, Long> lost = new HashMap<>();
    for (UndoRun run : tables.runsOf(chain.between(chain.horizon().number(), Long.MAX_VALUE))) {
      lost.merge(run.table, Math.max(0, run.liveBytesBefore - run.table.liveBytes), Math::max);
    }
    return lost.values().stream().mapToLong(bytes -> bytes).sum();
  }

  public void thaw() {
    synchronized (tables) {
      frozen = false;
    }
  }

  /** Frees all memory. Readers then get {@link EpochGone}. */
  public void close() {
    synchronized (tables) {
      tables.close();
      measure();
    }
  }

  void measure() {
    size = new UsageCounter(tables, chain).measure(collections);
  }

  private void measureIfDue() {
    if (measuring.isDue()) {
      measure();
    }
  }

  private void unlessFrozen(BooleanSupplier collection) {
    synchronized (tables) {
      if (!frozen && !tables.isClosed() && collection.getAsBoolean()) {
        collections++;
        measureIfDue();
      }
    }
  }

  private void requireSuccessor(Stamp stamp) {
    tables.requireOpen();
    Stamp head = head().stamp;
    if (stamp.epoch() <= head.epoch() || stamp.generation() < head.generation()) {
      throw new InvariantViolation(
          "in shard %d, %s cannot follow %s".formatted(tables.shard, stamp, head));
    }
  }

  private void advance(Stamp stamp) {
    List<UndoRun> runs = tables.undo.takeOpenRuns();
    runs.forEach(run -> directory.changed(run.table.id, tables.shard, stamp.epoch()));
    chain.append(new EpochState(stamp, tables.undo.end(), tables.changes, runs));
    measureIfDue();
  }

  /**
   * Restores the entries that the head sees, of which each key has just one. Newest runs go first.
   */
  private void undo(UndoRun run) {
    UndoLog undo = tables.undo;
    Table table = run.table;
    table.liveBytes = run.liveBytesBefore;
    tables.edit(
        table.rows,
        undo.versionsIn(run, 0, head().mark, true),
        (slot, key, position) -> {
          long entry = undo.entry(position);
          long version = Row.version(entry);
          if (Row.isDeleted(entry)
              && version < undo.start()
              && !tables.keepsTombstone(table, key, version)) {
            table.rows.remove(slot, key);
          } else {
            table.restore(slot, key, entry);
          }
        });
  }
}
