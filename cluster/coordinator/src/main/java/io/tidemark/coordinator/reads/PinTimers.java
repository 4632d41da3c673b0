package io.tidemark.coordinator.reads;

import static java.util.stream.Collectors.toSet;

import io.tidemark.coordinator.state.CommitLogRecord;
import io.tidemark.coordinator.state.ReadableEpochs;
import io.tidemark.protocol.ToCoordinator.GatewayStatus;
import io.tidemark.runtime.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Says when users' pins lapse, on this node's monotonic time. A new leader goes on from the ages in
 * the log, so that pins lapse however often the lead changes.
 */
public final class PinTimers {
  /** Users are promised ten minutes from when the pin is granted. */
  static final Duration LIFETIME = Duration.ofMinutes(12);

  /** A job that reads a pin in several statements must not lose it between two of them. */
  private static final Duration AFTER_USE = Duration.ofMinutes(1);

  private static final Duration BETWEEN_NOTES = Duration.ofSeconds(30);

  private final Clock clock;
  private final Map<Long, Long> endNanosBySerial = new HashMap<>();
  private long notedNanos;

  public PinTimers(Clock clock) {
    this.clock = clock;
    notedNanos = clock.nanos();
  }

  /** Returns the pins that are old, and whose epochs no gateway has held lately. */
  public List<ReadableEpochs.Pin> lapsed(
      List<ReadableEpochs.Pin> pins, List<GatewayStatus> gateways) {
    endNanosBySerial
        .keySet()
        .retainAll(pins.stream().map(ReadableEpochs.Pin::serial).collect(toSet()));
    long now = clock.nanos();
    List<ReadableEpochs.Pin> lapsed = new ArrayList<>();
    for (ReadableEpochs.Pin pin : pins) {
      long end = endNanosBySerial.computeIfAbsent(pin.serial(), _ -> now + timeLeft(pin).toNanos());
      boolean isInUse = gateways.stream().anyMatch(status -> status.held().contains(pin.epoch()));
      if (isInUse && end - now < AFTER_USE.toNanos()) {
        endNanosBySerial.put(pin.serial(), now + AFTER_USE.toNanos());
      } else if (end - now < 0) {
        lapsed.add(pin);
      }
    }
    return lapsed;
  }

  /** Returns the record of the pins' ages, if one is due. */
  public Optional<CommitLogRecord.AgePins> ages() {
    long now = clock.nanos();
    if (endNanosBySerial.isEmpty()) {
      notedNanos = now;
    }
    if (now - notedNanos < BETWEEN_NOTES.toNanos()) {
      return Optional.empty();
    }
    notedNanos = now;
    SortedMap<Long, Long> seconds = new TreeMap<>();
    endNanosBySerial.forEach(
        (serial, end) -> seconds.put(serial, LIFETIME.minusNanos(end - now).toSeconds()));
    return Optional.of(new CommitLogRecord.AgePins(seconds));
  }

  /** A new leader does not know which pins are in use, so each gets the time after a use. */
  private static Duration timeLeft(ReadableEpochs.Pin pin) {
    return Collections.max(List.of(LIFETIME.minusSeconds(pin.ageSeconds()), AFTER_USE));
  }
}
