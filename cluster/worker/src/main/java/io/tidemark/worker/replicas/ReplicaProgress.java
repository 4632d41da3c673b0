package io.tidemark.worker.replicas;

import io.tidemark.types.Stamp;
import org.jspecify.annotations.Nullable;

/** What the control loop knows of one local replica of a shard. */
final class ReplicaProgress {
  final int shard;

  final EarlyDeltas early;

  /** The head once the lanes have applied all that they were given. */
  Stamp queued;

  Stamp applied;

  /** What the disk is known to hold. Null if nothing is, as during a transfer. */
  @Nullable Stamp durable;

  /** Whether the placement counts on it for commits. */
  boolean inSync;

  boolean transferring;

  /** How many transfers have begun. */
  int attempts;

  long retryNanos;

  ReplicaProgress(int shard, Stamp head, EarlyDeltas.Room room, long nowNanos) {
    early = new EarlyDeltas(room);
    this.shard = shard;
    this.queued = head;
    this.applied = head;
    this.retryNanos = nowNanos;
  }

  boolean isIdle() {
    return !transferring && queued.equals(applied);
  }
}
