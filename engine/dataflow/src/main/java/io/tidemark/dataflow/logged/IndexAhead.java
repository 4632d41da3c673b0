package io.tidemark.dataflow.logged;

import io.tidemark.dataflow.logged.ChunkLog.Home;
import io.tidemark.dataflow.logged.Chunks.Label;
import io.tidemark.plan.Rel;
import io.tidemark.plan.SortKey;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.TableId;
import io.tidemark.storage.memory.LeaderMemory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Builds an index on a replica that is about to lead its shard, so that no input waits for it. The
 * log moves on and an epoch is soon collected, so its chunks are first copied. The new leader adds
 * those that have come since. It belongs to one lane.
 */
public final class IndexAhead {
  private final LeaderMemory memory;
  private final IndexKeeper keeper;
  private final WindowIndex index;
  private final HashRanges ranges;
  private final Chunks.Page page = new Chunks.Page();
  private final Deque<Copy> copies = new ArrayDeque<>();

  private record Copy(long address, int bytes, boolean isOfBase) {}

  /** Begins on a committed epoch of a window's log, in memory that is empty and open. */
  public IndexAhead(
      Rel.Window window,
      List<SortKey> key,
      LoggedPlan plan,
      TableId table,
      ShardReader committed,
      LeaderMemory memory) {
    this.memory = memory;
    Shape shape = new Shape(window, key, plan);
    Arrivals arrivals = new Arrivals(shape);
    ChunkLog log = new ChunkLog(table);
    boolean isLogged = log.read(committed) && log.home == Home.LOG;
    Indexer indexer = new Indexer(shape, arrivals, new Results(shape));
    keeper = new IndexKeeper(shape, log, indexer, new Carries(shape, arrivals));
    index = new WindowIndex(memory, shape, log);
    index.isAhead = true;
    ranges = keeper.rangesOf(index, memory);
    memory.content = index;
    if (isLogged && copy(log.base, true) && copy(log.recent, false)) {
      index.cells.reserve(log.keys);
      index.nextBase = log.base.end;
      index.nextRecent = log.recent.end;
    } else {
      memory.clear();
    }
  }

  private boolean copy(Chunks.Queue queue, boolean isOfBase) {
    for (long number = queue.first; number < queue.end; number++) {
      if (IndexKeeper.isExhausted(memory)) {
        return false;
      }
      page.clear();
      queue.read(number, page);
      copies.add(new Copy(page.copyTo(memory), page.bytes(), isOfBase));
    }
    return true;
  }

  /**
   * Does about a millisecond of work while the memory is open, and returns whether more is left. In
   * the end the memory has the whole index, or nothing.
   */
  public boolean step() {
    if (memory.content == null) {
      return false;
    }
    Copy copy = copies.poll();
    boolean goesOn = copy != null || ranges.handOverAny();
    if ((copy != null && !add(copy)) || ranges.isRefused()) {
      memory.clear();
      return false;
    }
    return goesOn;
  }

  private boolean add(Copy copy) {
    Label label = page.load(copy.address, copy.bytes);
    memory.free(copy.address);
    if (copy.isOfBase) {
      return !IndexKeeper.isExhausted(memory) && keeper.addBase(index, label, page);
    }
    keeper.addRecent(label, page, index.origin.horizon(), ranges);
    return true;
  }
}
