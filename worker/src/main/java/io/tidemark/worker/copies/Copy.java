package io.tidemark.worker.copies;

import io.tidemark.storage.Delta;
import io.tidemark.types.Stamp;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the control loop knows of one local copy of a shard. */
final class Copy {
  final int shard;

  /** Deltas that cannot be applied yet, by epoch. */
  final NavigableMap<Long, Delta> early = new TreeMap<>();

  /** The head once the lanes have applied all that they were given. */
  Stamp queued;

  Stamp applied;

  /** A delta that the log got before it was applied. */
  Stamp loggedAhead = Stamp.ORIGIN;

  /** What the disk is known to hold. Null if nothing is, as during a transfer. */
  @Nullable Stamp durable;

  boolean transferring;

  /** How many transfers have begun. */
  int attempts;

  long retryNanos;

  Copy(int shard, Stamp head, long nowNanos) {
    this.shard = shard;
    this.queued = head;
    this.applied = head;
    this.retryNanos = nowNanos;
  }

  Stamp logged() {
    return loggedAhead.equals(queued) ? queued : applied;
  }

  /** Returns the head that a commit may count: it is on disk, and can be read. */
  @Nullable Stamp ready() {
    return durable != null && durable.epoch() > applied.epoch() ? applied : durable;
  }

  boolean isIdle() {
    return !transferring && queued.equals(applied);
  }
}
