package io.tidemark.worker.replicas;

import java.time.Duration;

/**
 * The limits by which a worker's replicas fall behind and catch up. None of them bears on whether
 * answers are right.
 */
final class ReplicaLimits {
  /** How many deltas a replica keeps while it lacks an earlier one. */
  static final int MAX_EARLY_DELTAS = 60;

  /** Past this, replicas that no commit waits for fall behind rather than fill the memory. */
  static final long MAX_UNSYNCED_BYTES = 256 << 20;

  /** They wait on the heap, which on a small node is not much larger than the store's budget. */
  static final int STORE_BYTES_PER_UNSYNCED_BYTE = 8;

  /** How long a delta may trail its commit before it counts as lost. */
  static final long LATE_NANOS = Duration.ofMillis(200).toNanos();

  /** How many replicas are fetched at once, at full speed. */
  static final int MOST_TRANSFERS = 6;

  /** A transfer is given up when its other side has been silent for this long. */
  static final long TRANSFER_PATIENCE_NANOS = Duration.ofSeconds(3).toNanos();

  private ReplicaLimits() {}
}
