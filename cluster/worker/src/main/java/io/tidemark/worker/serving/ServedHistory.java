package io.tidemark.worker.serving;

import static java.util.Objects.requireNonNull;

import io.tidemark.protocol.KnownHistory;
import io.tidemark.protocol.Lineage;
import io.tidemark.protocol.Placement;
import io.tidemark.runtime.Disk;
import io.tidemark.runtime.NoteFile;
import io.tidemark.runtime.codec.Stored;
import io.tidemark.storage.Shard;
import io.tidemark.storage.Store;

/**
 * Knows which history a serving node's replicas belong to. Coordinators that have lost commits use
 * the same stamps again for other rows. A worker then stops the cluster, but these replicas prove
 * nothing, so they are thrown away. It belongs to one loop, which may block.
 */
final class ServedHistory {
  private static final int FORMAT = 1;

  private final NoteFile<Saved> file;
  private Saved entered;

  /**
   * Whether this process has judged the replicas, so that all that came since is of its history.
   */
  private boolean isJudged;

  /** The newest generation that the replicas have entered. */
  @Stored("serving-generation-file")
  record Saved(int format, long generation, long id) {}

  ServedHistory(Disk disk) {
    file = new NoteFile<>(disk, "serving-generation", Saved.class, FORMAT);
    entered = file.load().orElse(new Saved(FORMAT, 0, Lineage.NO_ID));
  }

  /** Rolls the replicas back to what a placement has committed, and removes those in doubt. */
  void rollBack(Store store, Placement placement) {
    boolean isSameHistory =
        placement.follows(KnownHistory.NONE.entering(entered.generation, entered.id));
    for (int shard : store.shards().stream().toArray()) {
      Shard replica = requireNonNull(store.shard(shard));
      long surviving = placement.survivingEpoch(replica.head());
      if (isSameHistory
          && (isJudged || replica.head().generation() <= entered.generation)
          && surviving >= Math.max(1, replica.horizon().epoch())) {
        replica.rollBackTo(surviving);
      } else {
        store.remove(shard);
      }
    }
  }

  /** Notes a placement's generation. Call it only once the rollback is on the disk. */
  void enter(Placement placement) {
    entered =
        new Saved(FORMAT, placement.generation(), placement.lineage().idOf(placement.generation()));
    isJudged = true;
    file.save(entered);
  }
}
