package io.tidemark.worker.sources;

import io.tidemark.connectors.Connectors;
import io.tidemark.connectors.SourceReader;
import io.tidemark.dataflow.Dataflow;
import io.tidemark.plan.Relation;
import io.tidemark.plan.WantedColumns;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.types.Batch;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Reads the last events of a source that may be from 0.1.0 again, only to hear which of their
 * fields are durations. Otherwise what that release made of them would be served until the next
 * event. Safe from any thread.
 */
final class DurationProbe implements AutoCloseable {
  /** The very last may be markers and tombstones. */
  private static final int EVENTS = 4;

  private final Relation.Source source;
  private final SourcePosition cursor;
  private final SortedMap<Integer, Long> ends = new TreeMap<>();
  private boolean started;
  private volatile boolean reading;

  DurationProbe(Connectors connectors, Relation.Source source, Runnable onArrival) {
    this.source = source;
    cursor = new SourcePosition(connectors, source, onArrival);
  }

  /** Begins with the partitions that the worker has first. */
  synchronized void open(EpochPlan.Feed feed, WantedColumns columns, int[] partitions) {
    if (!started && partitions.length > 0 && source.mayHaveMisreadDurations()) {
      started = true;
      reading = true;
      long[] starts = LongStream.of(feed.starts()).map(end -> Math.max(0, end - EVENTS)).toArray();
      cursor.assign(feed.identity(), columns, partitions, starts, new int[0], false);
      IntStream.of(partitions).forEach(partition -> ends.put(partition, feed.starts()[partition]));
    }
  }

  void poll(Dataflow dataflow) {
    if (reading) {
      read(dataflow);
    }
  }

  private synchronized void read(Dataflow dataflow) {
    if (!reading) {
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
            dataflow.readDuration(source.id(), field);
          }
        });
    if (cursor.failure() != null || cursor.positions().equals(ends)) {
      close();
    }
  }

  @Override
  public synchronized void close() {
    reading = false;
    cursor.close();
  }
}
