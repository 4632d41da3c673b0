package io.tidemark.worker.sources;

import io.tidemark.connectors.Connectors;
import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.SourceReader;
import io.tidemark.plan.Relation;
import io.tidemark.plan.WantedColumns;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.types.Batch;
import java.util.BitSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the last events of a source that may be from 0.1.0 again, only to hear which of their
 * fields are durations. Otherwise what that release made of them would be served until the next
 * event. Safe from any thread.
 */
final class DurationProbe implements AutoCloseable {
  /** The very last may be markers and tombstones. */
  private static final int EVENTS = 4;

  private final Connectors connectors;
  private final Relation.Source source;
  private final SourcePosition cursor;
  private final SortedMap<Integer, Long> ends = new TreeMap<>();
  private String identity = "";
  private WantedColumns columns = new WantedColumns(new BitSet());
  private boolean started;

  /** Finds where the partitions begin, once reading has failed for events that may be gone. */
  private volatile @Nullable SourceMonitor monitor;

  private boolean hasRetried;
  private volatile boolean reading;

  DurationProbe(Connectors connectors, Relation.Source source, Runnable onArrival) {
    this.connectors = connectors;
    this.source = source;
    cursor = new SourcePosition(connectors, source, onArrival);
  }

  /** Begins with the partitions that the worker has first. */
  synchronized void open(EpochPlan.Feed feed, WantedColumns wanted, int[] partitions) {
    if (!started && partitions.length > 0 && source.mayHaveMisreadDurations()) {
      started = true;
      reading = true;
      identity = feed.identity();
      columns = wanted;
      IntStream.of(partitions).forEach(partition -> ends.put(partition, feed.starts()[partition]));
      seek(new long[0]);
    }
  }

  /** Goes to the last events of the partitions that have any from these offsets on. */
  private void seek(long[] logStarts) {
    long[] starts = new long[ends.lastKey() + 1];
    ends.forEach(
        (p, end) -> starts[p] = Math.max(end - EVENTS, p < logStarts.length ? logStarts[p] : 0));
    ends.entrySet().removeIf(end -> starts[end.getKey()] >= end.getValue());
    int[] partitions = ends.keySet().stream().mapToInt(Integer::intValue).toArray();
    cursor.assign(identity, columns, partitions, starts, new int[0], true);
  }

  /** Returns whether it waits for something that nobody announces. */
  boolean needsPolling() {
    return monitor != null;
  }

  /** Reads a little more, and passes on the names of the fields that are durations. */
  void poll(Consumer<String> durations) {
    if (reading) {
      read(durations);
    }
  }

  private synchronized void read(Consumer<String> durations) {
    SourceMonitor asked = monitor;
    if (asked != null && asked.latest() instanceof SourceMonitor.Found log) {
      stopAsking();
      seek(log.starts());
    }
    if (!reading || monitor != null) {
      return;
    }
    cursor.limit(ends);
    cursor.poll(
        EVENTS * ends.size(),
        SourceReader.UNLIMITED,
        new SourceReader.Sink() {
          @Override
          public void events(Batch events) {}

          @Override
          public void rejected(int partition, long offset, String reason, byte[] payload) {}

          @Override
          public void readDuration(String field) {
            durations.accept(field);
          }
        });
    if (cursor.failure() != null && !hasRetried) {
      hasRetried = true;
      cursor.close();
      monitor = connectors.monitor(source);
    } else if (cursor.failure() != null || cursor.positions().equals(ends)) {
      close();
    }
  }

  private void stopAsking() {
    SourceMonitor asked = monitor;
    if (asked != null) {
      asked.close();
      monitor = null;
    }
  }

  @Override
  public synchronized void close() {
    reading = false;
    stopAsking();
    cursor.close();
  }
}
