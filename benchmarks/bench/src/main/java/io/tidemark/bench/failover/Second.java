package io.tidemark.bench.failover;

import java.util.SortedMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The worst that clients saw in one second.
 *
 * @param endMillis the wall time at its end
 * @param stallMillis the longest that the tables had gone without new events
 * @param lagMillis the longest that an event had been due without being in the tables
 * @param waitMillis the longest that a query took from being due to its answer
 * @param failures how many queries failed, by gateway and SQLSTATE
 * @param slow how many were answered after more than 100 ms, by gateway
 */
public record Second(
    long endMillis,
    long stallMillis,
    long lagMillis,
    long waitMillis,
    SortedMap<String, Long> failures,
    SortedMap<String, Long> slow) {
  static final String CSV_HEADER = "unix_ms,stall_ms,lag_ms,wait_ms,failures,slow";

  static final long FRESH_MILLIS = 2000;
  private static final long USUAL_STALL_MILLIS = 1000;
  private static final long USUAL_WAIT_MILLIS = 500;

  public boolean isStale() {
    return lagMillis > FRESH_MILLIS;
  }

  boolean isTroubled() {
    return isStale()
        || stallMillis > USUAL_STALL_MILLIS
        || waitMillis > USUAL_WAIT_MILLIS
        || !failures.isEmpty();
  }

  String csv() {
    return Stream.of(endMillis, stallMillis, lagMillis, waitMillis, cell(failures), cell(slow))
        .map(Object::toString)
        .collect(Collectors.joining(","));
  }

  private static String cell(SortedMap<String, Long> counts) {
    return counts.entrySet().stream().map(Object::toString).collect(Collectors.joining(";"));
  }
}
