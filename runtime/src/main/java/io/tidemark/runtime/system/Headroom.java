package io.tidemark.runtime.system;

import io.tidemark.runtime.Cpus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Judges whether heavy work can live on the CPU time that all other threads leave over. */
final class Headroom {
  static final Duration PERIOD = Duration.ofMillis(100);

  // In periods. An epoch fills all CPUs for less than the first, and a large scan than the last.
  private static final int MOMENT = 3;
  private static final int WHILE = 10;
  private static final int LASTING = 30;

  private static final double AMPLE_SHARE = 0.1;
  private static final double FULL_SHARE = 0.02;

  private record Sample(long allNanos, long idleNanos, long heavyNanos) {}

  /** The newest comes first. */
  private final List<Sample> samples = new ArrayList<>();

  private boolean enough;

  /** Takes the times so far, of the CPUs and of this process's heavy work, once in each period. */
  boolean isEnough(Cpus.Times cpus, long heavyNanos) {
    samples.addFirst(new Sample(cpus.busyNanos() + cpus.idleNanos(), cpus.idleNanos(), heavyNanos));
    if (samples.size() > LASTING) {
      if (enough) {
        Sample moment = last(MOMENT);
        boolean starved = moment.idleNanos + moment.heavyNanos < AMPLE_SHARE * moment.allNanos;
        enough = !starved && idleShare(LASTING) > FULL_SHARE;
      } else {
        enough = idleShare(MOMENT) > AMPLE_SHARE && idleShare(WHILE) > AMPLE_SHARE;
      }
      samples.removeLast();
    }
    return enough;
  }

  private double idleShare(int periods) {
    Sample span = last(periods);
    return (double) span.idleNanos / span.allNanos;
  }

  private Sample last(int periods) {
    Sample to = samples.getFirst();
    Sample from = samples.get(periods);
    return new Sample(
        to.allNanos - from.allNanos,
        to.idleNanos - from.idleNanos,
        to.heavyNanos - from.heavyNanos);
  }
}
