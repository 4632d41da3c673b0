package io.tidemark.bench.peakday;

import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.Locale;
import java.util.Set;
import java.util.random.RandomGenerator;

/** What happens in the course of the day. Phases may overlap, but the three faults come in turn. */
enum Phase {
  PIN(0, 55),
  /** Comes after the replacement has begun, since its backfill reads all orders that Kafka has. */
  HOPELESS_VIEW(25, 70),

  /** Comes early, since Kafka must keep all orders until it has ended. */
  REPLACEMENT(0, 15),
  COPY(0, 75),
  SPIKE(0, 80),
  KILL(0, 25),
  PAUSE(25, 50),
  ROLLING_RESTART(50, 70);

  static final Set<Phase> FAULTS = Sets.immutableEnumSet(KILL, PAUSE, ROLLING_RESTART);

  private final int earliestPercent;
  private final int latestPercent;

  Phase(int earliestPercent, int latestPercent) {
    this.earliestPercent = earliestPercent;
    this.latestPercent = latestPercent;
  }

  /** Draws how long after the day's start it begins. */
  long drawMillis(RandomGenerator random, Duration day) {
    return random.nextLong(day.toMillis() * earliestPercent, day.toMillis() * latestPercent) / 100;
  }

  /** Returns whether views may be behind meanwhile, and queries slow. */
  boolean isExcused() {
    return this == SPIKE || FAULTS.contains(this);
  }

  String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
