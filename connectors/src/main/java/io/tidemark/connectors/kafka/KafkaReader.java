package io.tidemark.connectors.kafka;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.SourceReader;
import io.tidemark.runtime.Clock;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Reads some partitions of a topic. All its work, sockets included, happens inside a poll. */
final class KafkaReader implements SourceReader {
  private final String topic;
  private final Fetcher fetcher;
  private final RecordDecoder decoder;
  private final CursorPool cursors = new CursorPool();
  private final Map<Integer, PartitionBuffer> byIndex = new TreeMap<>();
  private List<PartitionBuffer> partitions = List.of();
  private int turn;
  private Optional<String> failure = Optional.empty();

  KafkaReader(TopicLink link, RecordDecoder decoder, Clock clock) {
    this.decoder = decoder;
    topic = link.topic();
    fetcher = new Fetcher(link, clock);
  }

  @Override
  public void seek(String identity, int partition, long offset) {
    PartitionBuffer buffer = new PartitionBuffer(identity, partition, offset);
    PartitionBuffer earlier = byIndex.put(partition, buffer);
    if (earlier != null) {
      buffer.limit = earlier.limit;
      fetcher.forget(earlier);
    }
    partitions = List.copyOf(byIndex.values());
  }

  @Override
  public void unassign(int partition) {
    PartitionBuffer earlier = byIndex.remove(partition);
    if (earlier != null) {
      fetcher.forget(earlier);
      partitions = List.copyOf(byIndex.values());
    }
  }

  @Override
  public void limit(int partition, long endOffset) {
    buffer(partition).limit = endOffset;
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
    if (failure.isPresent() || partitions.isEmpty()) {
      return 0;
    }
    try {
      fetcher.poll(partitions);
    } catch (UnreadableLog e) {
      fail(e);
      return 0;
    }
    // Small turns keep partitions level, but each one may leave a decompressed batch half read.
    int share = Math.ceilDiv(maxEvents, Math.min(partitions.size(), 4));
    int count = 0;
    for (int idle = 0; idle < partitions.size() && count < maxEvents && failure.isEmpty(); ) {
      turn = (turn + 1) % partitions.size();
      PartitionBuffer partition = partitions.get(turn);
      int allowed = Math.min(share, maxEvents - count);
      int delivered = 0;
      try {
        delivered = partition.deliver(allowed, horizonMillis, cursors, decoder, sink);
      } catch (UnreadableLog e) {
        fail(e.inPartition(partition.index));
      }
      count += delivered;
      idle = delivered < allowed ? idle + 1 : 0;
    }
    decoder.flush(sink::events);
    return count;
  }

  @Override
  public long position(int partition) {
    return buffer(partition).position();
  }

  @Override
  public int mark(int partition) {
    return buffer(partition).leaderEpochAtPosition();
  }

  @Override
  public void expect(int partition, int mark) {
    buffer(partition).expectLeaderEpoch(mark);
  }

  @Override
  public Backlog backlog() {
    long events = 0;
    long oldestMillis = UNLIMITED;
    for (PartitionBuffer partition : partitions) {
      Backlog backlog = partition.backlog();
      events += backlog.events();
      oldestMillis = Math.min(oldestMillis, backlog.oldestMillis());
    }
    return new Backlog(events, oldestMillis);
  }

  @Override
  public Optional<String> failure() {
    return failure;
  }

  @Override
  public Optional<String> obstacle() {
    return decoder.obstacle();
  }

  @Override
  public void close() {
    fetcher.close();
  }

  private PartitionBuffer buffer(int partition) {
    return requireNonNull(byIndex.get(partition), "the partition is not assigned");
  }

  private void fail(UnreadableLog cause) {
    failure = Optional.of("cannot read topic \"" + topic + "\": " + cause.getMessage());
  }
}
