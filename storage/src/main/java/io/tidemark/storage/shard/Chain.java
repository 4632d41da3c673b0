package io.tidemark.storage.shard;

import static java.util.Objects.requireNonNull;

import io.tidemark.types.Stamp;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** The epochs that a copy can read: its pins, its horizon, and all from there to the head. */
final class Chain {
  private static final int RECENT_EPOCHS = 32;

  private final ConcurrentSkipListMap<Long, Epoch> epochs = new ConcurrentSkipListMap<>();

  /** Spares readers the search. An entry may be stale or missing. */
  private final @Nullable Epoch[] recent = new Epoch[RECENT_EPOCHS];

  private volatile Epoch head;
  private Epoch horizon;

  /** Starts at the last of the stamps, pinned at the others. Each sees a version above zero. */
  Chain(List<Stamp> stamps) {
    for (Stamp stamp : stamps) {
      epochs.put(stamp.epoch(), new Epoch(stamp, epochs.size() + 2L, 0, List.of()));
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
    Epoch guess = recent[Math.floorMod(stamp.epoch(), RECENT_EPOCHS)];
    Epoch epoch =
        guess != null && guess.number() == stamp.epoch() && !guess.gone
            ? guess
            : epochs.get(stamp.epoch());
    return epoch != null && epoch.stamp.equals(stamp) ? epoch : null;
  }

  Epoch horizon() {
    return horizon;
  }

  /** Returns the pins for which memory or the ordinary segments keep versions, oldest first. */
  List<Epoch> unarchivedPins() {
    List<Epoch> pins = new ArrayList<>(pins());
    pins.removeIf(pin -> pin.archive != null);
    return pins;
  }

  /** Returns the pins below the horizon, oldest first. */
  List<Epoch> pins() {
    return List.copyOf(epochs.headMap(horizon.number()).values());
  }

  /** Returns the epochs after one number, up to and including another. */
  List<Epoch> between(long after, long last) {
    return List.copyOf(epochs.subMap(after, false, Math.max(after, last), true).values());
  }

  /** Returns those of the numbered epochs that are here, from one number up to before another. */
  List<Epoch> among(long[] numbers, long from, long end) {
    return Arrays.stream(numbers)
        .filter(number -> number >= from && number < end)
        .mapToObj(epochs::get)
        .filter(Objects::nonNull)
        .toList();
  }

  void append(Epoch epoch) {
    epochs.put(epoch.number(), epoch);
    recent[Math.floorMod(epoch.number(), RECENT_EPOCHS)] = epoch;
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
