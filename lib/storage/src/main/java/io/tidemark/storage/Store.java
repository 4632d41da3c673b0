package io.tidemark.storage;

import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * All replicas of shards on one node, with their files and compaction. Safe from any thread. After
 * a restart each replica is back at a head no earlier than its last sync, or, if its files are
 * damaged, at an earlier one or missing.
 */
public interface Store extends AutoCloseable {
  /** Returns the shards that have a replica here. */
  BitSet shards();

  @Nullable Shard shard(int shard);

  /** Creates an empty replica at {@link Stamp#ORIGIN}, in place of any other. */
  Shard create(int shard);

  void remove(int shard);

  /**
   * Makes durable all that was done to any replica before this call, with one fsync that concurrent
   * calls share. The future fails with {@link StorageFailure}, and then so do all later ones.
   */
  CompletableFuture<Void> sync();

  /**
   * Says what is committed and what must stay readable. The rest is collected in the background.
   */
  void retain(Retention retention);

  TableDirectory directory();

  long memoryBudgetBytes();

  /** Visits every replica, but takes no lock. */
  Usage usage();

  /** Returns {@link Usage#pressure}, without the visits. */
  double pressure();

  /** Returns {@link Usage#freeDiskShare}, by the segments' size of at most a second ago. */
  double freeDiskShare();

  /** Returns how much the files may grow, without what is reserved for commits. */
  long freeDiskBytes();

  /** Tells whether a quarter of what the disk reserves for commits has been used. */
  boolean isReserveLow();

  /** Says what holds each byte. It visits every table, and may wait a moment for writers. */
  List<Holding> holdings();

  /** Frees the memory and the files. What was not synced may be lost. */
  @Override
  void close();
}
