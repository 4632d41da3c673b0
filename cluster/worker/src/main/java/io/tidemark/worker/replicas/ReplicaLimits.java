package io.tidemark.worker.replicas;

import java.time.Duration;

/**
 * The limits by which a worker's replicas fall behind and catch up. None of them bears on whether
 * answers are right.
 */
final class ReplicaLimits {

  /**
   * Past this, replicas that no commit waits for fall behind rather than fill the memory. As much
   * again may wait for an earlier delta.
   */
  static final long MAX_UNSYNCED_BYTES = 256 << 20;

  /** They wait on the heap, which on a small node is not much larger than the store's budget. */
  static final int STORE_BYTES_PER_UNSYNCED_BYTE = 16;

  /** Each sync keeps all replicas' heads until it ends, and a disk that hangs ends none. */
  static final int MOST_SYNCS = 16;

  /** How long a delta may trail its commit before it counts as lost. */
  static final long LATE_NANOS = Duration.ofMillis(200).toNanos();

  /** How many replicas are fetched at once, at full speed. */
  static final int MOST_TRANSFERS = 6;

  /** A transfer is given up when its other side has been silent for this long. */
  static final long TRANSFER_PATIENCE_NANOS = Duration.ofSeconds(3).toNanos();

  /** A receiver's patience doubles up to this while chunks arrive after it has given them up. */
  static final long LONGEST_TRANSFER_PATIENCE_NANOS = Duration.ofMinutes(5).toNanos();

  /** So many transfers that were given up can still show that their chunk was only late. */
  static final int GIVEN_UP_REMEMBERED = 1024;

  /** How often a receiver tells its senders that it is still there. */
  static final long STILL_WANTED_NANOS = Duration.ofMillis(500).toNanos();

  private ReplicaLimits() {}
}
