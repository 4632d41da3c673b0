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
   * Epochs in order, with their numbers beside them for a search that touches none. They lie from
   * the first place up to the end. Places before the end never change, so readers need no lock.
   */
  private record Sorted(long[] numbers, EpochState[] epochs, int first, int end) {
    /** Returns the number's place, or the complement of where it belongs. */
    int search(long number) {
      return Arrays.binarySearch(numbers, first, end, number);
    }

    /** Returns the place after the epochs up to a number. */
    int placeAfter(long number) {
      int place = search(number);
      return place < 0 ? ~place : place + 1;
    }

    @Nullable EpochState get(long number) {
      int place = search(number);
      return place < 0 ? null : epochs[place];
    }

    List<EpochState> range(int from, int to) {
      return switch (Math.max(0, to - from)) {
        case 0 -> List.of();
        case 1 -> List.of(epochs[from]);
        default -> List.of(Arrays.copyOfRange(epochs, from, to));
      };
    }

    /** Returns a copy that starts at place zero, and has room for as many epochs again. */
    Sorted copy() {
      int limit = end + (end - first) + SPARE_PLACES;
      return new Sorted(
          Arrays.copyOfRange(numbers, first, limit),
          Arrays.copyOfRange(epochs, first, limit),
          0,
          end - first);
    }

    Sorted without(int place) {
      if (place == first) {
        return new Sorted(numbers, epochs, first + 1, end);
      }
      Sorted rest = copy();
      System.arraycopy(numbers, place + 1, rest.numbers, place - first, end - place - 1);
      System.arraycopy(epochs, place + 1, rest.epochs, place - first, end - place - 1);
      return new Sorted(rest.numbers, rest.epochs, 0, rest.end - 1);
    }

    EpochState last() {
      return epochs[end - 1];
    }
  }

  private volatile Sorted sorted =
      new Sorted(new long[SPARE_PLACES], new EpochState[SPARE_PLACES], 0, 0);
  private volatile EpochState head;
  private EpochState horizon;

  /** Starts at the last of the stamps, pinned at the others. Each sees a version above zero. */
  EpochChain(List<Stamp> stamps) {
    for (Stamp stamp : stamps) {
      add(new EpochState(stamp, sorted.end + 2L, 0, List.of()));
    }
    horizon = sorted.last();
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
    return sorted.range(sorted.first, sorted.placeAfter(horizon.number() - 1));
  }

  /** Returns the epochs after one number, up to and including another. */
  List<EpochState> between(long after, long last) {
    Sorted all = sorted;
    return all.range(all.placeAfter(after), all.placeAfter(last));
  }

  int countAfter(EpochState epoch) {
    Sorted all = sorted;
    return all.end - all.placeAfter(epoch.number());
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
      sorted = sorted.without(place);
      head = sorted.last();
    }
  }

  void moveHorizon(EpochState epoch) {
    horizon = epoch;
  }

  private void add(EpochState epoch) {
    Sorted all = sorted.end < sorted.epochs.length ? sorted : sorted.copy();
    all.numbers[all.end] = epoch.number();
    all.epochs[all.end] = epoch;
    sorted = new Sorted(all.numbers, all.epochs, all.first, all.end + 1);
  }
}
