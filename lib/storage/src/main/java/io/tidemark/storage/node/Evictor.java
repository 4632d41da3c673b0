package io.tidemark.storage.node;

import io.tidemark.runtime.Loop;
import io.tidemark.storage.StorageFailure;
import io.tidemark.storage.memory.Budget;
import io.tidemark.storage.shard.Checkpoint;
import io.tidemark.storage.shard.Size;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps memory within the budget. Pinned versions go to disk first, and then the replicas that are
 * largest lose the rows that were changed longest ago. Safe from any thread.
 */
final class Evictor {
  /** Less than this share of the rows' memory is not worth a checkpoint. */
  private static final int ROW_BYTES_PER_USEFUL_BYTE = 8;

  private static final int ROW_BYTES_PER_PINNED_BYTE = 32;

  private static final int FIRST_RETRY_COLLECTIONS = 32;

  /** A replica is cut to this share of the average, and then grows as far past the average. */
  private static final double KEPT_SHARE = 0.5;

  private final Budget budget;
  private final NodeFiles files;
  private final Checkpointer checkpointer;
  private final Supplier<List<StoredReplica>> replicas;
  private final Loop loop;
  private final AtomicBoolean isScheduled = new AtomicBoolean();

  Evictor(
      Budget budget,
      NodeFiles files,
      Checkpointer checkpointer,
      Supplier<List<StoredReplica>> replicas,
      Loop loop) {
    this.budget = budget;
    this.files = files;
    this.checkpointer = checkpointer;
    this.replicas = replicas;
    this.loop = loop;
  }

  /** Starts eviction if it is due, and helps with it if it is behind. The caller holds no lock. */
  void keepUp() {
    if (budget.needsEviction()) {
      wake();
      if (budget.needsEvictionNow()) {
        evictOne();
      }
    }
  }

  /** Brings evicted tables back, as far as there is plenty of room for them. */
  void reload() {
    for (StoredReplica replica : replicas.get()) {
      if (replica.state.size().hasPartialTables() && budget.hasRoomToReload(0)) {
        try {
          replica.ifUnclaimed(() -> files.attempt(replica.state.spiller::reload));
        } catch (StorageFailure e) {
          files.fail(e);
        }
      }
    }
  }

  private void wake() {
    if (!isScheduled.get() && isScheduled.compareAndSet(false, true)) {
      loop.execute(() -> {
        isScheduled.set(false);
        if (budget.needsEviction() && evictOne()) {
          wake();
        }
      });
    }
  }

  /** Tells whether there was anything to do. */
  private boolean evictOne() {
    List<StoredReplica> all = replicas.get();
    long rowMemory = all.stream().mapToLong(replica -> replica.state.size().rowMemory()).sum();
    long pinnedMemory =
        all.stream().mapToLong(replica -> replica.state.size().pinnedMemory()).sum();
    boolean pinsFirst = pinnedMemory > rowMemory / ROW_BYTES_PER_PINNED_BYTE;
    StoredReplica victim =
        best(all, pinsFirst ? replica -> replica.state.size().pinnedMemory() : Evictor::gain);
    if (victim == null || files.failure() != null) {
      return false;
    }
    if (!checkpointer.fits(victim)) {
      // Rows that are on disk already can still leave. For the others, the sources have to wait.
      victim.ifUnclaimed(() -> evictRows(victim, (long) (KEPT_SHARE * rowMemory / all.size())));
      return false;
    }
    victim.ifUnclaimed(() -> {
      checkpointer.write(victim, Checkpoint.Reason.SPILL, () -> {});
      // New pins could otherwise keep eviction from ever getting to the rows.
      if (!pinsFirst || budget.pressure(0) >= 1) {
        evictRows(victim, (long) (KEPT_SHARE * rowMemory / all.size()));
      }
    });
    return true;
  }

  private static void evictRows(StoredReplica replica, long keptBytes) {
    Size before = replica.state.size();
    replica.state.spiller.evict(keptBytes);
    Size after = replica.state.size();
    boolean wasUseful =
        before.rowMemory() - after.rowMemory() > before.rowMemory() / ROW_BYTES_PER_USEFUL_BYTE;
    replica.afterUselessEviction = wasUseful ? null : after;
    replica.collectionsBetweenEvictions =
        wasUseful ? 0 : 2 * replica.collectionsBetweenEvictions + FIRST_RETRY_COLLECTIONS;
  }

  private static @Nullable StoredReplica best(
      List<StoredReplica> all, ToLongFunction<StoredReplica> score) {
    StoredReplica best = null;
    long bestScore = 0;
    for (StoredReplica replica : all) {
      long candidate = replica.isClaimed() ? 0 : score.applyAsLong(replica);
      if (candidate > bestScore) {
        best = replica;
        bestScore = candidate;
      }
    }
    return best;
  }

  /**
   * A few keys that change often make the estimate too low, so each replica is worth one try, and
   * further ones ever more rarely.
   */
  private static long gain(StoredReplica replica) {
    Size size = replica.state.size();
    Size useless = replica.afterUselessEviction;
    long least = size.rowMemory() / ROW_BYTES_PER_USEFUL_BYTE;
    boolean isWorthTrying =
        useless == null
            || size.rowMemory() > 2 * useless.rowMemory()
            || size.collections() - useless.collections() > replica.collectionsBetweenEvictions
            || (size.collections() != useless.collections() && size.evictableMemory() > 2 * least);
    return isWorthTrying ? size.evictableMemory() + least : 0;
  }
}
