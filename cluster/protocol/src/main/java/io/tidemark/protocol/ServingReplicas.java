package io.tidemark.protocol;

import io.tidemark.types.Stamp;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** A serving node's replicas of all shards, as its gateway sees them. Safe from any thread. */
public interface ServingReplicas {
  /**
   * The epochs that the node's own queries may be reading.
   *
   * @param floor all from this one on
   */
  record Reading(long floor, Set<Long> held) {
    public boolean includes(long epoch) {
      return epoch >= floor || held.contains(epoch);
    }
  }

  /** Takes the gateway's newest placement. */
  void place(Placement placement);

  /** Says what the cluster keeps readable, and what must stay readable here beside that. */
  void retain(ToWorker.Committed notice, Reading reading);

  /** Completes once all replicas hold a committed epoch, or fails if that takes long. */
  CompletableFuture<Void> reach(Stamp committed);

  /** Returns what keeps the replicas from being up to date, or an empty string. */
  String obstacle();
}
