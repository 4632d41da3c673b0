package io.tidemark.storage.shard;

import static java.util.Objects.requireNonNull;

import io.tidemark.types.Stamp;
import java.util.List;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** The epochs that a copy can read: its pins, its horizon, and all from there to the head. */
final class Chain {
  private final ConcurrentSkipListMap<Long, Epoch> epochs = new ConcurrentSkipListMap<>();
  private volatile Epoch head;
  private Epoch horizon;

  /** Starts at the last of the stamps, pinned at the others. Their marks count from one. */
  Chain(List<Stamp> stamps) {
    for (Stamp stamp : stamps) {
      epochs.put(stamp.epoch(), new Epoch(stamp, epochs.size() + 1L, List.of()));
    }
    horizon = requireNonNull(epochs.lastEntry()).getValue();
    head = horizon;
    pins().forEach(pin -> pin.pinned = true);
  }

  /** Safe from any thread. */
  Epoch head() {
    return head;
  }

  /** Safe from any thread. */
  @Nullable Epoch find(Stamp stamp) {
    Epoch latest = head;
    Epoch epoch = latest.number() == stamp.epoch() ? latest : epochs.get(stamp.epoch());
    return epoch != null && epoch.stamp.equals(stamp) ? epoch : null;
  }

  Epoch horizon() {
    return horizon;
  }

  /** Returns the pins below the horizon, oldest first. */
  List<Epoch> pins() {
    return List.copyOf(epochs.headMap(horizon.number()).values());
  }

  /** Returns the epochs after one number, up to and including another. */
  List<Epoch> between(long after, long last) {
    return List.copyOf(epochs.subMap(after, false, Math.max(after, last), true).values());
  }

  void append(Epoch epoch) {
    epochs.put(epoch.number(), epoch);
    head = epoch;
  }

  void discard(Epoch epoch) {
    epoch.gone = true;
    epochs.remove(epoch.number());
    head = requireNonNull(epochs.lastEntry()).getValue();
  }

  void moveHorizon(Epoch epoch) {
    horizon = epoch;
  }
}
