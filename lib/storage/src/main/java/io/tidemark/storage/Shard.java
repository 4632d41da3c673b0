package io.tidemark.storage;

import io.tidemark.storage.memory.LeaderMemory;
import io.tidemark.types.Stamp;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * This node's replica of one shard: an unbroken chain of deltas, of which the newest may not be
 * committed. Changes come from one thread at a time, though not always the same one. Snapshots and
 * exports may be used from any thread meanwhile.
 *
 * <p>Damaged data is never returned. The call that meets it throws {@link StorageFailure}.
 */
public interface Shard {
  /** Returns the stamp of the newest delta. */
  Stamp head();

  /** Returns the oldest epoch that it can roll back to, which is committed. */
  Stamp horizon();

  /** Returns all epochs that it can read, oldest first: its pins, and those from the horizon on. */
  List<Stamp> epochs();

  /** Returns the writer of the open epoch, for the replica that leads. */
  ShardWriter writer();

  /** Returns memory in which a follower may work something out for when it leads. */
  LeaderMemory newLeaderMemory();

  /**
   * Makes such memory a table's, for the {@link #writer} to open. It is discarded if the replica
   * already leads with one, or lacks the table. Safe from any thread.
   */
  void offerLeaderMemory(TableId table, LeaderMemory memory);

  /** Closes the open epoch, which becomes the head, and queues it for the disk. */
  Delta seal(Stamp stamp);

  /** Takes in a leader's delta, whose predecessor must be the head, and queues it for the disk. */
  void apply(Delta delta);

  /**
   * Discards the open epoch and all deltas after this epoch, on disk too by the next {@link
   * Store#sync}. The epoch must not lie before one that the store was told is committed.
   */
  void rollBackTo(long epoch);

  /**
   * Returns a reader of exactly this committed epoch, or null if this replica does not hold it: it
   * is behind, has another generation's epoch of that number, or has collected it. This is cheap
   * and holds nothing back. If the epoch is collected later, the reader throws {@link EpochGone}.
   */
  @Nullable ShardReader snapshot(Stamp committed);

  /**
   * Starts to send another replica what it lacks, pinned versions included. That is the deltas
   * after {@code theirHead} if this replica still has them, and otherwise the whole shard.
   *
   * @param theirHead the other replica's head, a committed stamp
   * @param committed a stamp that this replica holds, or one before its horizon. The export ends at
   *     a committed epoch no earlier.
   */
  Export export(Stamp theirHead, Stamp committed);

  /**
   * Does the same for a replica that only has to get up to date soon. It gets all rows, if those
   * are quicker to take in than the deltas that it has missed.
   */
  Export exportQuickest(Stamp theirHead, Stamp committed);

  /**
   * Starts to take in an export. Nothing else may change this replica until the import is closed.
   */
  Import beginImport();

  /**
   * Does the same for exports that were stored, one after the other. They may overlap, and what
   * they have after an epoch is left out. It needs no {@link Import#finish}.
   */
  Import beginReplay(long lastEpoch);

  /** The sending side of a transfer. Its calls may read the disk. */
  interface Export extends AutoCloseable {
    /** Returns the next megabyte or so, or null at the end. */
    byte @Nullable [] next();

    /**
     * Tells, after the first chunk, whether it replaces the other replica instead of adding to it.
     */
    boolean isWhole();

    /** Returns, after the last chunk, where it has ended. */
    Stamp end();

    @Override
    void close();
  }

  /**
   * The receiving side. Its calls may write the disk. If it is closed early or the node crashes,
   * the replica is left whole at some committed epoch.
   */
  interface Import extends AutoCloseable {
    /**
     * Takes the next chunk of an export.
     *
     * @throws NoRoom if a segment does not fit, even in place of the outdated replica, which is
     *     then empty. The import can only be closed.
     * @throws UnsoundImport if the segments are damaged
     */
    void accept(byte[] chunk);

    /** Makes the end of the export the head. It is durable by the next {@link Store#sync}. */
    void finish();

    @Override
    void close();
  }
}
