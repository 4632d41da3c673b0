package io.tidemark.checker.model;

import io.tidemark.checker.schema.Events;
import io.tidemark.checker.schema.Schema;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** The views over Kafka, computed one event at a time. */
final class EventTotals {
  private final KafkaLog log;
  private final long[] offsets = new long[Schema.LOGS];
  private final long[] counts;
  private final long[] totals;
  private final long[] latest;
  private final Upserts upserts;

  EventTotals(KafkaLog log, int keys) {
    this.log = log;
    counts = new long[keys];
    totals = new long[keys];
    latest = new long[keys];
    upserts = new Upserts(keys);
  }

  /** Returns false if some offset lies behind, which another check reports. */
  boolean advanceTo(long[] targets) {
    for (int i = 0; i < offsets.length; i++) {
      if (targets[i] > offsets[i]) {
        log.forEachSerial(
            i, offsets[i], targets[i], i < Schema.FIRST_UPSERT_LOG ? this::add : upserts::apply);
        offsets[i] = targets[i];
      }
    }
    return Arrays.equals(offsets, targets);
  }

  List<long[]> key(int key) {
    return counts[key] == 0 ? List.of() : List.of(row(key));
  }

  List<long[]> keys() {
    return IntStream.range(0, counts.length)
        .filter(key -> counts[key] > 0)
        .mapToObj(this::row)
        .toList();
  }

  List<long[]> groups() {
    long[][] groups = new long[Schema.GROUPS][];
    Arrays.setAll(groups, group -> new long[] {group, 0, 0});
    for (int key = 0; key < counts.length; key++) {
      groups[key % Schema.GROUPS][1] += counts[key];
      groups[key % Schema.GROUPS][2] += totals[key];
    }
    return Arrays.stream(groups).filter(group -> group[1] > 0).toList();
  }

  List<long[]> top() {
    return keys().stream()
        .map(row -> new long[] {row[0], row[2]})
        .sorted(Comparator.<long[]>comparingLong(row -> -row[1]).thenComparingLong(row -> row[0]))
        .limit(Schema.TOP)
        .toList();
  }

  Upserts upserts() {
    return upserts;
  }

  long count(int key) {
    return counts[key];
  }

  private long[] row(int key) {
    return new long[] {key, counts[key], totals[key], latest[key]};
  }

  private void add(long serial) {
    int key = Events.key(serial, counts.length);
    counts[key]++;
    totals[key] += Events.amount(serial);
    latest[key] = Math.max(latest[key], serial);
  }
}
