package io.tidemark.worker.replicas;

import static java.util.Objects.requireNonNull;

import io.tidemark.storage.Delta;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One replica's deltas that cannot be applied yet. They belong to the control loop. */
final class EarlyDeltas {
  /** What a delta takes on the heap beside its changes. */
  private static final int OVERHEAD_BYTES = 200;

  /** The heap that all of a worker's replicas have for them. */
  static final class Room {
    private long freeBytes;

    Room(long bytes) {
      freeBytes = bytes;
    }
  }

  private final Room room;
  private final NavigableMap<Long, Delta> byEpoch = new TreeMap<>();

  EarlyDeltas(Room room) {
    this.room = room;
  }

  boolean isEmpty() {
    return byEpoch.isEmpty();
  }

  void add(Delta delta) {
    if (byEpoch.putIfAbsent(delta.stamp().epoch(), delta) == null) {
      room.freeBytes -= heapBytes(delta);
    }
  }

  @Nullable Delta firstAfter(long epoch) {
    var next = byEpoch.higherEntry(epoch);
    return next == null ? null : next.getValue();
  }

  void dropThrough(long epoch) {
    while (!isEmpty() && byEpoch.firstKey() <= epoch) {
      dropOldest();
    }
  }

  /** Drops the oldest while the room is overdrawn. A transfer will bring those. */
  void trim() {
    while (!isEmpty() && room.freeBytes < 0) {
      dropOldest();
    }
  }

  private void dropOldest() {
    room.freeBytes += heapBytes(requireNonNull(byEpoch.pollFirstEntry()).getValue());
  }

  static long heapBytes(Delta delta) {
    return (long) OVERHEAD_BYTES + delta.changes().length;
  }
}
