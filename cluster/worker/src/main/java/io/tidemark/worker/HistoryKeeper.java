package io.tidemark.worker;

import static java.util.Objects.requireNonNull;

import io.tidemark.protocol.KnownHistory;
import io.tidemark.protocol.Lineage;
import io.tidemark.protocol.Placement;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.NoteFile;
import io.tidemark.runtime.Platform;
import io.tidemark.runtime.codec.Stored;
import io.tidemark.storage.Shard;
import io.tidemark.storage.Store;
import io.tidemark.types.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what a worker knows of the cluster's history, so that coordinators with old disks can be
 * told from those that are up to date. It belongs to the control loop.
 */
final class HistoryKeeper {
  private static final int FORMAT = 1;

  private final NoteFile<Saved> file;
  private final Loop aside;
  private KnownHistory known;
  private boolean hasReadStore;
  private volatile boolean placed;

  /** The newest generation that the worker has entered. */
  @Stored("generation-file")
  record Saved(int format, long generation, long id) {}

  /** The file is written on the loop {@code aside}. */
  HistoryKeeper(Platform platform, Loop aside) {
    this.aside = aside;
    file = new NoteFile<>(platform.disk(), "generation", Saved.class, FORMAT);
    known =
        file.load()
            .map(saved -> KnownHistory.NONE.entering(saved.generation(), saved.id()))
            .orElse(KnownHistory.NONE);
    placed = platform.knowsItsCluster() || known.generationId() != Lineage.NO_ID;
  }

  /** Returns null while the replicas may have more to tell. */
  @Nullable KnownHistory known() {
    return hasReadStore ? known : null;
  }

  /** Returns whether the replicas are known to be this cluster's. Safe from any thread. */
  boolean belongs() {
    return placed;
  }

  void read(Store store) {
    hasReadStore = true;
    for (int number : store.shards().stream().toArray()) {
      Shard replica = requireNonNull(store.shard(number));
      known = known.committing(replica.horizon()).sealing(replica.head());
    }
  }

  void committed(Stamp stamp) {
    known = known.committing(stamp);
  }

  /**
   * Takes note of a placement's generation, or returns false if the placement is outdated or of
   * another history. Following it could then roll back what is committed.
   */
  boolean admit(Placement placement) {
    if (!placement.follows(known)) {
      return false;
    }
    placed = true;
    long id = placement.lineage().idOf(placement.generation());
    if (id != Lineage.NO_ID && id != known.generationId()) {
      known = new KnownHistory(placement.generation(), id, known.committed());
      Saved saved = new Saved(FORMAT, placement.generation(), id);
      aside.execute(() -> file.save(saved));
    }
    return true;
  }
}
