package io.tidemark.coordinator.reads;

import static java.util.stream.Collectors.toSet;

import io.tidemark.coordinator.state.ReadableEpochs;
import io.tidemark.protocol.ToCoordinator.GatewayStatus;
import io.tidemark.runtime.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Says when users' pins lapse, on this node's monotonic time. A new leader starts them afresh. */
public final class PinTimers {
  /** Users are promised ten minutes from when the pin is granted. */
  static final Duration LIFETIME = Duration.ofMinutes(12);

  /** A job that reads a pin in several statements must not lose it between two of them. */
  private static final Duration AFTER_USE = Duration.ofMinutes(1);

  private final Clock clock;
  private final Map<Long, Long> endNanosBySerial = new HashMap<>();

  public PinTimers(Clock clock) {
    this.clock = clock;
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
      long end = endNanosBySerial.computeIfAbsent(pin.serial(), _ -> now + LIFETIME.toNanos());
      boolean isInUse = gateways.stream().anyMatch(status -> status.held().contains(pin.epoch()));
      if (isInUse && end - now < AFTER_USE.toNanos()) {
        endNanosBySerial.put(pin.serial(), now + AFTER_USE.toNanos());
      } else if (end - now < 0) {
        lapsed.add(pin);
      }
    }
    return lapsed;
  }
}
