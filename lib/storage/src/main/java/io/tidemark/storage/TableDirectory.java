package io.tidemark.storage;

import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/**
 * Which of a store's replicas have ever had rows of each table, and when each table last changed in
 * any of them. It speaks for a replica at every epoch that the replica has held before the question
 * was asked. Safe from any thread.
 */
public final class TableDirectory {
  private final Map<TableId, Entry> entries = new ConcurrentHashMap<>();

  /** Nothing is known of changes up to this epoch, since a replica came whole or a table went. */
  private final AtomicLong unknownUntil = new AtomicLong();

  /** Earlier epochs may have tables that have been forgotten. */
  private final AtomicLong completeFrom = new AtomicLong();

  private final Predicate<TableId> isKept;

  private static final class Entry {
    /** Replaced and never changed, since all lanes read it in every epoch. */
    volatile BitSet shards = new BitSet();

    volatile long changedEpoch;
  }

  public TableDirectory() {
    this(_ -> true);
  }

  /** Takes the tables whose changes the store keeps. Any shard may have rows of the others. */
  public TableDirectory(Predicate<TableId> isKept) {
    this.isKept = isKept;
  }

  /**
   * Notes that a replica has come with everything up to an epoch. Its tables are noted as changed.
   */
  public void replicaAdded(long epoch) {
    unknownUntil.accumulateAndGet(epoch, Math::max);
  }

  /** Notes that an epoch changes a table. Call it before that epoch can be read. */
  public void changed(TableId table, int shard, long epoch) {
    Entry entry = entries.get(table);
    if (entry != null && entry.changedEpoch >= epoch && entry.shards.get(shard)) {
      return;
    }
    entry = entries.computeIfAbsent(table, _ -> new Entry());
    synchronized (entry) {
      if (!entry.shards.get(shard)) {
        BitSet more = BitSet.valueOf(entry.shards.toLongArray());
        more.set(shard);
        entry.shards = more;
      }
      if (epoch > entry.changedEpoch) {
        entry.changedEpoch = epoch;
      }
    }
  }

  /** Forgets a table whose relation no epoch from this one on has. */
  public void dropped(TableId table, long epoch) {
    replicaAdded(epoch);
    completeFrom.accumulateAndGet(epoch, Math::max);
    entries.remove(table);
  }

  /**
   * Adds those of so many shards to a set whose replicas may have rows of the table at an epoch.
   */
  public void addShardsWith(TableId table, long epoch, int shardCount, BitSet shards) {
    if (table.inRuns()) {
      addShardsWith(table.pages(), epoch, shardCount, shards);
      addShardsWith(table.longRows(), epoch, shardCount, shards);
      return;
    }
    Entry entry = entries.get(table);
    if (epoch < completeFrom.get() || !isKept.test(table)) {
      shards.set(0, shardCount);
    } else if (entry != null) {
      shards.or(entry.shards);
    }
  }

  /** Returns an epoch after which the table has changed in no replica. It may not be committed. */
  public long lastChange(TableId table) {
    if (table.inRuns()) {
      return Math.max(lastChange(table.pages()), lastChange(table.longRows()));
    }
    Entry entry = entries.get(table);
    return Math.max(unknownUntil.get(), entry == null ? 0 : entry.changedEpoch);
  }
}
