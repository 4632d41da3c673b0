package io.tidemark.connectors.kafka;

import java.util.function.Supplier;
import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.SourceReader;
import io.tidemark.runtime.Clock;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Reads some partitions of a topic. All its work, sockets included, happens inside a poll. */
final class KafkaReader implements SourceReader {
  /** A poll ends once it has unpacked this much, however few events that is. */
  private static final int BYTES_PER_POLL = 1 << 20;

  private final String topic;
  private final Partitions partitions;
  private final Fetcher fetcher;
  private final Supplier<Slicer> slicers;
  private Slicer slicer;
  private Optional<String> failure = Optional.empty();

  KafkaReader(TopicLink link, Supplier<RecordDecoder> decoders, ReadBudget budget, Clock clock) {
    topic = link.topic();
    partitions = new Partitions(budget, clock);
    fetcher = new Fetcher(link, partitions, budget, clock);
    slicers = () -> new Slicer(budget, decoders.get());
    slicer = slicers.get();
  }

  @Override
  public void seek(String identity, int partition, long offset) {
    partitions.seek(identity, partition, offset);
  }

  @Override
  public void unassign(int partition) {
    partitions.remove(partition);
  }

  @Override
  public void limit(int partition, long endOffset) {
    partitions.limit(partition, endOffset);
  }

  @Override
  public void needsDeletesSince(long wallMillis) {
    fetcher.needsDeletesSince(wallMillis);
  }

  @Override
  public void aimAt(long nanos) {
    fetcher.aimAt(nanos);
  }

  @Override
  public int poll(int maxEvents, long horizonMillis, Sink sink) {
    if (failure.isPresent()) {
      return 0;
    }
    partitions.review(horizonMillis);
    try {
      fetcher.poll();
    } catch (UnreadableLog e) {
      fail(e);
      return 0;
    }
    try {
      int count = decode(maxEvents, sink);
      slicer.decoder().flush(sink::events);
      return count;
    } finally {
      if (slicer.release() > 2 * BYTES_PER_POLL) {
        // The decoder's columns have grown to the size of that record.
        slicer = slicers.get();
      }
    }
  }

  private int decode(int maxEvents, Sink sink) {
    int count = 0;
    for (int bytes = 0; count < maxEvents && bytes < BYTES_PER_POLL; bytes += slicer.bytes) {
      Slicer.Order order = partitions.checkOut();
      if (order == null) {
        break;
      }
      try {
        slicer.cut(order, maxEvents - count);
        partitions.checkIn(order, slicer);
        slicer.decode(order.partition().index, sink);
      } catch (UnreadableLog e) {
        fail(e.inPartition(order.partition().index));
        break;
      }
      count += slicer.count;
    }
    return count;
  }

  @Override
  public long position(int partition) {
    synchronized (partitions) {
      return partitions.get(partition).position();
    }
  }

  @Override
  public int mark(int partition) {
    synchronized (partitions) {
      return partitions.get(partition).leaderEpochAtPosition();
    }
  }

  @Override
  public void expect(int partition, int mark) {
    synchronized (partitions) {
      partitions.get(partition).expectLeaderEpoch(mark);
    }
  }

  @Override
  public Backlog backlog() {
    return partitions.backlog();
  }

  @Override
  public Optional<String> failure() {
    return failure;
  }

  @Override
  public Optional<String> obstacle() {
    return partitions.obstacle();
  }

  @Override
  public void close() {
    partitions.clear();
    fetcher.close();
  }

  private void fail(UnreadableLog cause) {
    failure = Optional.of("cannot read topic \"" + topic + "\": " + cause.getMessage());
  }
}
