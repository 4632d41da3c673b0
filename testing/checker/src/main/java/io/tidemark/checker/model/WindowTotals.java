package io.tidemark.checker.model;

import io.tidemark.checker.schema.Events;
import io.tidemark.checker.schema.Schema;
import io.tidemark.checker.schema.Windows;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The windows of the plain topic's events that are not late, computed one event at a time. */
public final class WindowTotals implements TimedTotals {
  private final KafkaLog log;
  private final long[] offsets = new long[Schema.PARTITIONS];
  private final long[] watermarks = new long[Schema.PARTITIONS];

  /** The count and the total, by the window's number. */
  private final NavigableMap<Long, long[]> windows = new TreeMap<>();

  public WindowTotals(KafkaLog log) {
    this.log = log;
  }

  @Override
  public boolean advanceTo(int partition, long offset) {
    if (offset < offsets[partition]) {
      return false;
    }
    log.forEachSerial(partition, offsets[partition], offset, serial -> add(partition, serial));
    offsets[partition] = offset;
    return true;
  }

  @Override
  public long watermark() {
    return Arrays.stream(watermarks).min().orElseThrow();
  }

  /** Returns the windows that a watermark has closed, folded as the query folds them. */
  @Override
  public long[][] groups(long watermark) {
    NavigableMap<Long, long[]> groups = new TreeMap<>();
    windows
        .headMap(watermark / Windows.WINDOW_SECONDS)
        .forEach((number, window) -> {
          long[] group =
              groups.computeIfAbsent(number % Schema.GROUPS, key -> new long[] {key, 0, 0});
          group[1] += window[0];
          group[2] += window[1] * number;
        });
    return groups.values().toArray(long[][]::new);
  }

  private void add(int partition, long serial) {
    long second = Windows.second(serial);
    if (second >= watermarks[partition]) {
      long[] window = windows.computeIfAbsent(second / Windows.WINDOW_SECONDS, _ -> new long[2]);
      window[0]++;
      window[1] += Events.amount(serial);
      watermarks[partition] = Math.max(watermarks[partition], second - Windows.DELAY_SECONDS);
    }
  }
}
