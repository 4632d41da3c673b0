package io.tidemark.bench.reading;

import io.tidemark.bench.watch.Offsets;
import io.tidemark.connectors.Connectors;
import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.SourceMonitor.Found;
import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.marketplace.EventStream;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.types.Batch;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/** Reads the first partitions of all three streams as one of a worker's threads does. */
final class Lane implements SourceReader.Sink, AutoCloseable {
  private static final int BATCH_EVENTS = 4000;
  private static final long IDLE_NANOS = 2_000_000;

  private record Input(SourceReader reader, Found found) {}

  private final Map<EventStream, Input> inputs = new EnumMap<>(EventStream.class);
  private final int partitions;
  private long events;

  Lane(Connectors connectors, int partitions, Function<EventStream, Map<String, String>> options) {
    this.partitions = partitions;
    for (EventStream stream : EventStream.values()) {
      Relation.Source source = Definitions.source(stream, options.apply(stream));
      try (SourceMonitor monitor = connectors.monitor(source)) {
        while (!(monitor.latest() instanceof Found found)) {
          LockSupport.parkNanos(IDLE_NANOS);
        }
        inputs.put(stream, new Input(connectors.reader(source, Definitions.wanted(stream)), found));
      }
    }
  }

  /** Reads from some offsets up to others, and returns how many events that was. */
  long read(Offsets from, Offsets to) {
    long expected = 0;
    for (Map.Entry<EventStream, Input> entry : inputs.entrySet()) {
      Input input = entry.getValue();
      for (int partition = 0; partition < partitions; partition++) {
        long start = from.of(entry.getKey())[partition];
        long end = to.of(entry.getKey())[partition];
        input.reader().seek(input.found().identity(), partition, start);
        input.reader().limit(partition, end);
        expected += end - start;
      }
    }
    for (events = 0; events < expected; ) {
      long before = events;
      for (Input input : inputs.values()) {
        input.reader().poll(BATCH_EVENTS, this);
        if (input.reader().failure().isPresent()) {
          throw new IllegalStateException(input.reader().failure().get());
        }
      }
      if (events == before) {
        LockSupport.parkNanos(IDLE_NANOS);
      }
    }
    return events;
  }

  @Override
  public void events(Batch batch) {
    events += batch.size();
  }

  @Override
  public void rejected(int partition, long offset, String reason, byte[] payload) {
    throw new IllegalStateException(reason);
  }

  @Override
  public void close() {
    inputs.values().forEach(input -> input.reader().close());
  }
}
