package io.tidemark.storage.shard;

import io.tidemark.storage.ShardReader;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.memory.Memory;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.RelationId;
import io.tidemark.types.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One copy of a shard in memory. Safe from any thread. */
public final class ShardState {
  /**
   * Bytes of keys and values.
   *
   * @param pinnedBytes those that are kept only for pins
   * @param collections rises whenever something stops being readable
   */
  public record Size(long liveBytes, long pinnedBytes, long collections) {}

  final Tables tables;
  final Chain chain;
  private final OpenEpoch open;
  private final Collector collector;
  private volatile Size size = new Size(0, 0, 0);
  private long collections;
  private boolean frozen;

  /** Makes an empty shard at {@link Stamp#ORIGIN}. */
  public ShardState(int shard, Memory memory) {
    this(shard, memory, List.of(Stamp.ORIGIN));
  }

  ShardState(int shard, Memory memory, List<Stamp> pinsAndHorizon) {
    chain = new Chain(pinsAndHorizon);
    tables = new Tables(shard, memory, chain.horizon().mark);
    open = new OpenEpoch(tables);
    collector = new Collector(tables, chain);
  }

  public Epoch head() {
    return chain.head();
  }

  public @Nullable Epoch find(Stamp stamp) {
    return chain.find(stamp);
  }

  public Size size() {
    return size;
  }

  public ShardWriter writer() {
    return open;
  }

  public ShardReader reader(Epoch epoch) {
    return new EpochReader(tables, epoch);
  }

  /** Returns the epochs from the horizon to the head. */
  public List<Epoch> recentEpochs() {
    synchronized (tables) {
      return chain.between(chain.horizon().number() - 1, Long.MAX_VALUE);
    }
  }

  public Horizon horizon() {
    synchronized (tables) {
      return new Horizon(
          chain.horizon().number(), chain.pins().stream().mapToLong(Epoch::number).toArray());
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
      List<Epoch> discarded = chain.between(epoch, Long.MAX_VALUE);
      List<UndoRun> runs = new ArrayList<>(tables.undo.takeOpenRuns());
      for (Epoch later : discarded) {
        chain.discard(later);
        runs.addAll(later.runs);
      }
      runs.stream().filter(run -> !run.table.dropped).forEach(this::undo);
      open.takeDelta();
      measure();
      return !discarded.isEmpty();
    }
  }

  /** Frees the versions and the tables that nobody may read any more. */
  public void collect(Horizon horizon, Predicate<RelationId> isDropped) {
    unlessFrozen(() -> {
      boolean collected = collector.collect(horizon);
      for (Table table : tables.all()) {
        if (isDropped.test(table.id.relation())) {
          tables.drop(table);
          collected = true;
        }
      }
      return collected;
    });
  }

  /** Gives back the memory of deleted rows and released pins, which may take milliseconds. */
  public void repack() {
    unlessFrozen(collector::repack);
  }

  /**
   * Keeps the horizon and the pins where they are until {@link #thaw}, so that they can be written
   * to a segment while changes go on.
   */
  public SegmentWriter freeze() {
    synchronized (tables) {
      frozen = true;
      return new SegmentWriter(tables, chain.pins(), chain.horizon());
    }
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
    long live = 0;
    long pinned = 0;
    for (Table table : tables.all()) {
      live += table.liveBytes;
      pinned += table.history == null ? 0 : table.history.dataBytes();
    }
    size = new Size(live, pinned, collections);
  }

  private void unlessFrozen(BooleanSupplier collection) {
    synchronized (tables) {
      if (!frozen && !tables.isClosed() && collection.getAsBoolean()) {
        collections++;
        measure();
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
    chain.append(new Epoch(stamp, tables.undo.end(), tables.undo.takeOpenRuns()));
    measure();
  }

  /** Restores the entries that the head sees. Each key has just one, so order does not matter. */
  private void undo(UndoRun run) {
    UndoLog undo = tables.undo;
    tables.edit(
        run.table.rows,
        undo.olderThan(head().mark, run, true),
        (slot, key, position) -> run.table.restore(slot, key, undo.entry(position), undo.start()));
  }
}
