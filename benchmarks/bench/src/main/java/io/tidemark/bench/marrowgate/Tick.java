package io.tidemark.bench.marrowgate;

import io.tidemark.bench.watch.Usage;

/**
 * The state of a run at one of its seconds.
 *
 * @param events how many the tables hold
 * @param lagMillis how long the oldest event that they lack has been due
 * @param producerBehindMillis how much of that is the load generator's own fault
 * @param refusals how often queries have been refused so far
 */
record Tick(
    long millis,
    long events,
    long lagMillis,
    long producerBehindMillis,
    long refusals,
    Usage usage) {
  double secondsSince(Tick earlier) {
    return (millis - earlier.millis) / 1e3;
  }

  double coresSince(Tick earlier) {
    return (usage.cpuSeconds() - earlier.usage.cpuSeconds()) / secondsSince(earlier);
  }
}
