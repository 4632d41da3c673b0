package io.tidemark.connectors.kafka;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.SourceReader.Backlog;
import io.tidemark.runtime.Clock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A reader's partitions, and the queue of those that have something to deliver. Its monitor guards
 * them all, and is never held while bytes are unpacked, decoded or sent.
 */
final class Partitions {
  /** A trouble that lasts this long is an obstacle, and its partition holds no other back. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long RETRY_NANOS = Duration.ofMillis(5).toNanos();

  private final ReadBudget budget;
  private final Clock clock;
  private final Map<Integer, PartitionBuffer> byIndex = new TreeMap<>();
  private final Deque<PartitionBuffer> ready = new ArrayDeque<>();
  private long horizonMillis = SourceReader.UNLIMITED;
  private boolean anyWaiting;
  private long retryNanos;

  /** Why records wait for the decoder, if it has said so. */
  private @Nullable String decoderObstacle;

  Partitions(ReadBudget budget, Clock clock) {
    this.budget = budget;
    this.clock = clock;
  }

  /** The caller holds the lock while it uses them. */
  Collection<PartitionBuffer> all() {
    return byIndex.values();
  }

  synchronized PartitionBuffer get(int index) {
    return requireNonNull(byIndex.get(index), "the partition is not assigned");
  }

  /** Returns whether no seek has replaced the buffer. */
  synchronized boolean has(PartitionBuffer partition) {
    return partition.equals(byIndex.get(partition.index));
  }

  synchronized long horizonMillis() {
    return horizonMillis;
  }

  synchronized void seek(String identity, int index, long offset) {
    PartitionBuffer buffer = new PartitionBuffer(this, budget, identity, index, offset);
    buffer.limit = byIndex.containsKey(index) ? get(index).limit : SourceReader.UNLIMITED;
    remove(index);
    byIndex.put(index, buffer);
  }

  synchronized void remove(int index) {
    PartitionBuffer earlier = byIndex.remove(index);
    if (earlier != null) {
      earlier.park();
      ready.remove(earlier);
    }
  }

  synchronized void clear() {
    byIndex.values().forEach(PartitionBuffer::park);
    byIndex.clear();
    ready.clear();
  }

  synchronized void limit(int index, long endOffset) {
    PartitionBuffer partition = get(index);
    partition.limit = endOffset;
    offer(partition);
  }

  /** Queues the partition if it has something to deliver. */
  synchronized void offer(PartitionBuffer partition) {
    if (!partition.queued && partition.isReady(horizonMillis)) {
      partition.queued = true;
      ready.add(partition);
    }
  }

  /** Queues the partitions that a new horizon, or the time since their last try, has set free. */
  synchronized void review(long newHorizonMillis) {
    boolean retries = anyWaiting && clock.nanos() - retryNanos >= 0;
    if (retries || newHorizonMillis != horizonMillis) {
      horizonMillis = newHorizonMillis;
      anyWaiting = false;
      for (PartitionBuffer partition : all()) {
        partition.waiting = false;
        offer(partition);
      }
    }
  }

  /** Returns the next slice to cut, whose partition is the caller's until {@link #checkIn}. */
  synchronized Slicer.@Nullable Order checkOut() {
    for (PartitionBuffer next = ready.poll(); next != null; next = ready.poll()) {
      next.queued = false;
      Slicer.Order order = next.isReady(horizonMillis) ? next.nextOrder(horizonMillis) : null;
      if (order != null) {
        next.busy = true;
        return order;
      }
    }
    return null;
  }

  /** Partitions take turns by the batch, so that few batches are half read at a time. */
  synchronized void checkIn(Slicer.Order order, Slicer slice) {
    PartitionBuffer partition = order.partition();
    partition.busy = false;
    partition.pass(order, slice);
    partition.stuck = partition.waiting && (partition.stuck || slice.decoder().obstacle().isPresent());
    if (partition.waiting && !anyWaiting) {
      anyWaiting = true;
      retryNanos = clock.nanos() + RETRY_NANOS;
    }
    if (partition.stuck) {
      decoderObstacle = slice.decoder().obstacle().orElse(decoderObstacle);
    }
    if (slice.end == Slicer.End.MORE && partition.isReady(horizonMillis)) {
      partition.queued = true;
      ready.addFirst(partition);
    } else {
      offer(partition);
    }
  }

  /** Notes why a partition cannot be fetched. */
  synchronized void trouble(PartitionBuffer partition, String reason) {
    partition.troubleNanos = partition.trouble == null ? clock.nanos() : partition.troubleNanos;
    partition.trouble = reason;
  }

  synchronized Backlog backlog() {
    long events = 0;
    long oldestMillis = SourceReader.UNLIMITED;
    for (PartitionBuffer partition : all()) {
      events += partition.eventsLeft();
      if (obstacleOf(partition) == null) {
        oldestMillis = Math.min(oldestMillis, partition.oldestMillis());
      }
    }
    return new Backlog(events, oldestMillis);
  }

  synchronized Optional<String> obstacle() {
    for (PartitionBuffer partition : all()) {
      String reason = obstacleOf(partition);
      if (reason != null) {
        return Optional.of(reason);
      }
    }
    return Optional.empty();
  }

  private @Nullable String obstacleOf(PartitionBuffer partition) {
    if (partition.stuck) {
      return decoderObstacle;
    }
    return partition.trouble != null && clock.nanos() - partition.troubleNanos >= PATIENCE_NANOS
        ? partition.trouble
        : null;
  }
}
