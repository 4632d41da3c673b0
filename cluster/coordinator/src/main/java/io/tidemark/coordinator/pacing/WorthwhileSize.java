package io.tidemark.coordinator.pacing;

import io.tidemark.coordinator.placement.PlacementLimits;
import io.tidemark.protocol.Timings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the budget of events below which epochs get smaller but hardly shorter, as when fixed costs
 * or one machine make them slow. Cutting further would only lower the intake. While ingest gains no
 * ground, it tries twice the size, and keeps that if the rate rises. See
 * journal/bugs/R38-intake-collapses.md.
 */
final class WorthwhileSize {
  /** Those in flight have the earlier budget, and an equal number is then measured. */
  private static final int SETTLING_EPOCHS = Timings.EPOCHS_IN_FLIGHT + 1;

  /** Twice the size gains this much if two fifths of an epoch's time do not depend on it. */
  private static final double GAIN = 1.25;

  /** Here it is three quarters. Views without a part in the load pay for longer epochs. */
  private static final double GAIN_BESIDE_BYSTANDERS = 1.6;

  private final List<Sample> samples = new ArrayList<>();
  private int leastEvents;

  /** What the present trial has to beat. */
  private @Nullable Sample rival;

  private record Sample(int events, long nanos) {
    double rate() {
      return (double) events / Math.max(1, nanos);
    }
  }

  int leastEvents() {
    return leastEvents;
  }

  /** Starts afresh, since what it has learnt no longer holds. */
  void forget() {
    samples.clear();
    leastEvents = 0;
    rival = null;
  }

  /** Learns from an epoch whose busiest lane read so many events. */
  void observe(int events, long nanos, long aimNanos, IngestTrend ingest, boolean hasBystanders) {
    if (leastEvents == 0 && !ingest.isOverloaded()) {
      forget();
      return;
    }
    samples.add(new Sample(events, nanos));
    if (samples.size() < 2 * SETTLING_EPOCHS) {
      return;
    }
    Sample typical =
        samples.stream()
            .skip(SETTLING_EPOCHS)
            .sorted(Comparator.comparingDouble(Sample::rate))
            .toList()
            .get(SETTLING_EPOCHS / 2);
    samples.clear();
    Sample toBeat = rival;
    rival = null;
    if (typical.nanos < aimNanos * 3 / 4) {
      // The budget grows by itself.
      forget();
    } else if (toBeat != null
        && typical.rate() < toBeat.rate() * (hasBystanders ? GAIN_BESIDE_BYSTANDERS : GAIN)) {
      // The rival's size has to prove itself again too.
      leastEvents = toBeat.events * 3 / 4;
    } else if (!ingest.isLevel() && typical.nanos < PlacementLimits.WORK_PATIENCE.toNanos() / 2) {
      rival = typical;
      leastEvents = Math.min(2 * typical.events, PlacementLimits.MOST_LANE_EVENTS);
    } else {
      leastEvents =
          Math.min(leastEvents, ingest.isLevel() ? 2 * typical.events : typical.events * 3 / 4);
    }
  }
}
