package io.tidemark.storage.shard;

import io.tidemark.types.Stamp;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The epochs that a replica can read: its pins, its horizon, and all from there to the head. */
final class EpochChain {
  private static final int SPARE_PLACES = 4;

  /**
   * Epochs in order, with their numbers beside them for a search that touches none. Places up to
   * the size never change, so readers need no lock.
   */
  private record Sorted(long[] numbers, EpochState[] epochs, int size) {
    /** Returns the number's place, or the complement of where it belongs. */
    int search(long number) {
      return Arrays.binarySearch(numbers, 0, size, number);
    }

    int countUpTo(long number) {
      int place = search(number);
      return place < 0 ? ~place : place + 1;
    }

    @Nullable EpochState get(long number) {
      int place = search(number);
      return place < 0 ? null : epochs[place];
    }

    List<EpochState> range(int from, int to) {
      return from >= to ? List.of() : List.of(Arrays.copyOfRange(epochs, from, to));
    }

    Sorted copy(int capacity) {
      return new Sorted(Arrays.copyOf(numbers, capacity), Arrays.copyOf(epochs, capacity), size);
    }
  }

  private volatile Sorted sorted =
      new Sorted(new long[SPARE_PLACES], new EpochState[SPARE_PLACES], 0);
  private volatile EpochState head;
  private EpochState horizon;

  /** Starts at the last of the stamps, pinned at the others. Each sees a version above zero. */
  EpochChain(List<Stamp> stamps) {
    for (Stamp stamp : stamps) {
      add(new EpochState(stamp, sorted.size + 2L, 0, List.of()));
    }
    horizon = sorted.epochs[sorted.size - 1];
    head = horizon;
    pins().forEach(pin -> pin.pinned = true);
  }

  /** Safe from any thread. */
  EpochState head() {
    return head;
  }

  /** Safe from any thread. */
  @Nullable EpochState find(Stamp stamp) {
    EpochState epoch = sorted.get(stamp.epoch());
    return epoch != null && epoch.stamp.equals(stamp) ? epoch : null;
  }

  EpochState horizon() {
    return horizon;
  }

  /** Returns the pins for which memory or the ordinary segments keep versions, oldest first. */
  List<EpochState> unarchivedPins() {
    List<EpochState> pins = new ArrayList<>(pins());
    pins.removeIf(pin -> pin.archive != null);
    return pins;
  }

  /** Returns the pins below the horizon, oldest first. */
  List<EpochState> pins() {
    return sorted.range(0, sorted.countUpTo(horizon.number() - 1));
  }

  /** Returns the epochs after one number, up to and including another. */
  List<EpochState> between(long after, long last) {
    Sorted all = sorted;
    return all.range(all.countUpTo(after), all.countUpTo(last));
  }

  /** Returns those of the numbered epochs that are here, from one number up to before another. */
  List<EpochState> among(long[] numbers, long from, long end) {
    return Arrays.stream(numbers)
        .filter(number -> number >= from && number < end)
        .mapToObj(sorted::get)
        .filter(Objects::nonNull)
        .toList();
  }

  void append(EpochState epoch) {
    add(epoch);
    head = epoch;
  }

  void discard(EpochState epoch) {
    epoch.gone = true;
    int place = sorted.search(epoch.number());
    if (place >= 0) {
      int size = sorted.size - 1;
      Sorted rest = sorted.copy(size + SPARE_PLACES);
      System.arraycopy(sorted.numbers, place + 1, rest.numbers, place, size - place);
      System.arraycopy(sorted.epochs, place + 1, rest.epochs, place, size - place);
      sorted = new Sorted(rest.numbers, rest.epochs, size);
      head = rest.epochs[size - 1];
    }
  }

  void moveHorizon(EpochState epoch) {
    horizon = epoch;
  }

  private void add(EpochState epoch) {
    Sorted all = sorted.size < sorted.epochs.length ? sorted : sorted.copy(2 * sorted.size);
    all.numbers[all.size] = epoch.number();
    all.epochs[all.size] = epoch;
    sorted = new Sorted(all.numbers, all.epochs, all.size + 1);
  }
}
