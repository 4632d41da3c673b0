package io.tidemark.storage.shard;

import io.tidemark.storage.memory.Budget;
import io.tidemark.storage.segment.PartialRewrite;
import io.tidemark.storage.segment.Segment;
import io.tidemark.storage.segment.SegmentStack;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides what of a shard is in memory. A shard is resident while memory holds all of it, and its
 * one segment serves only restarts and exports. Once it has spilled, memory is a layer over its
 * segments: it holds all changes since the newest, and some or all of the clean rows.
 *
 * <p>One thread at a time may use it.
 */
public final class Spiller {

  private final ShardState state;
  private final Tables tables;
  private final Budget budget;
  private final Residency residency;

  Spiller(ShardState state, Budget budget) {
    this.state = state;
    this.tables = state.tables;
    this.budget = budget;
    this.residency = new Residency(tables);
  }

  /**
   * Makes a shard from its segments, checks them all, and loads what fits. It takes over the
   * caller's hold on the stack, even if it fails.
   */
  public static ShardState open(int shard, Budget budget, DiskRoom room, SegmentStack stack) {
    if (stack.segments().isEmpty()) {
      return new ShardState(shard, budget);
    }
    ShardState state = new ShardState(shard, budget, stack.stamps());
    try {
      state.spiller.restore(stack, room);
      return state;
    } catch (RuntimeException e) {
      state.close();
      throw e;
    }
  }

  /**
   * Makes a checkpoint's segment the newest, and returns the new stack, which the caller holds.
   *
   * @param archive that of the pins which the checkpoint left out, or the segment's own file again
   * @throws EpochGone if the shard has been closed
   */
  public SegmentStack install(Checkpoint checkpoint, Segment segment, @Nullable Segment archive) {
    if (archive != null) {
      archive.indexAsArchive();
    }
    if (checkpoint.spills) {
      segment.index();
    }
    synchronized (tables) {
      tables.endRead(tables.beginRead(checkpoint.horizon));
      // First, since a reader of a spilled replica asks the segments for a pin that has no archive,
      // and the new segment has left these pins out.
      if (archive != null) {
        state.archives.add(archive);
      }
      SegmentStack old = tables.stack;
      SegmentStack next = old.replacing(0, checkpoint.mergedCount, segment);
      tables.excludingReaders(() -> {
        tables.stack = next;
        tables.diskMark = checkpoint.spills ? checkpoint.horizon.mark : 0;
      });
      tables.changesOnDisk = checkpoint.horizon.changes;
      old.release();
      if (checkpoint.spills) {
        tables.all().forEach(table -> tables.replaceHistory(table, null));
      }
      residency.dropTombstones(checkpoint.horizon.mark);
      state.measure();
      return tables.stack.retain();
    }
  }

  /** Returns the segments, which the caller then holds. */
  public SegmentStack retainStack() {
    synchronized (tables) {
      return tables.stack.retain();
    }
  }

  /**
   * Puts what a sieve wrote in place of its files, and returns the new stack, which the caller
   * holds.
   *
   * @throws EpochGone if the shard has been closed
   */
  public SegmentStack install(PartialRewrite sieve, Segment written) {
    synchronized (tables) {
      tables.endRead(tables.beginRead(state.head()));
      tables.replaceStack(sieve.stackWith(written));
      state.measure();
      return tables.stack.retain();
    }
  }

  /** Evicts clean rows until about this much memory is left, if the shard has spilled. */
  public void evict(long keptBytes) {
    synchronized (tables) {
      if (tables.isSpilled()) {
        residency.evict(keptBytes, budget.smallTableBytes());
        state.measure();
      }
    }
  }

  /** Makes the tables whole for which there is room again. That may take two calls. */
  public void reload() {
    for (Table table = nextToLoad(); table != null; table = nextToLoad()) {
      SegmentStack stack = retainStack();
      try {
        residency.load(table, stack);
      } finally {
        stack.release();
      }
    }
  }

  /** A table is not whole while the undo log stands in for a row of it that was never read. */
  private @Nullable Table nextToLoad() {
    synchronized (tables) {
      for (Table table : tables.all()) {
        table.awaitsLoad = table.isPartial && budget.hasRoomToReload(residency.bytesToLoad(table));
        if (table.awaitsLoad && table.lastBlindVersion < tables.undo.start()) {
          return table;
        }
      }
      state.measure();
      return null;
    }
  }

  private void restore(SegmentStack stack, DiskRoom room) {
    tables.stack = stack;
    tables.diskMark = state.chain.horizon().mark;
    stack.check(tables.shard);
    stack.archives().forEach(Segment::indexAsArchive);
    stack.archives().forEach(state.archives::attach);
    stack
        .newest()
        .parts()
        .forEach((id, part) -> {
          Table table = tables.findOrCreate(id);
          table.isPartial = true;
          table.liveBytes = part.liveBytes();
        });
    List<Table> all = tables.all();
    long bytes = all.stream().mapToLong(residency::bytesToLoad).sum();
    boolean isPlain =
        stack.segments().size() == 1
            && state.chain.unarchivedPins().isEmpty()
            && room.allowsResident(stack.dataBytes());
    Runnable loadAll = () -> all.forEach(table -> residency.load(table, stack));
    if (isPlain && budget.loadIfRoom(bytes, loadAll)) {
      tables.diskMark = 0;
    } else {
      stack.segments().forEach(Segment::index);
      if (!budget.loadIfRoom(bytes, loadAll)) {
        Residency.smallest(all, residency::bytesToLoad, budget.smallTableBytes())
            .forEach(table -> residency.load(table, stack));
      }
    }
    state.measure();
  }
}
