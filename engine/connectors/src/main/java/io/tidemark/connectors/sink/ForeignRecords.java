package io.tidemark.connectors.sink;

import io.tidemark.connectors.sink.SliceProgress.Mark;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * Looks at what follows a sink's last record in each partition, or its beginning. It allows only
 * markers, aborted records and the sink's own open transactions. Anything else may be the work of a
 * sink that took this one's place after its backup. All calls block.
 */
record ForeignRecords(KafkaSink sink, SinkBrokers brokers, List<String> slices) {
  private static final int FETCH_BYTES = 1 << 20;

  /** Returns what follows the slices' positions, or why that cannot be known. */
  Optional<String> after(ProgressTopic.Contents found)
      throws ExecutionException, InterruptedException {
    Map<Integer, Mark> lasts = beginningIn(found);
    for (SliceProgress own :
        slices.stream().map(found.progress()::get).filter(Objects::nonNull).toList()) {
      if (own.marks() == null) {
        return Optional.of(unknown("release 0.4.0 did not note where its records lie"));
      }
      own.marks()
          .forEach((partition, mark) ->
              lasts.merge(partition, mark, (a, b) -> a.offset() > b.offset() ? a : b));
    }
    try (BrokerLogs logs = new BrokerLogs(sink)) {
      for (TopicPartitionInfo partition : brokers.describeTarget().partitions()) {
        String doubt = search(logs, partition, lasts.get(partition.partition()));
        if (doubt != null) {
          return Optional.of(doubt);
        }
      }
      return Optional.empty();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof AuthorizationException) {
        return Optional.of(unknown("its login lacks Read on the topic"));
      }
      throw e;
    }
  }

  /** Slices may note it side by side, and only the first note has nothing of later writers. */
  private Map<Integer, Mark> beginningIn(ProgressTopic.Contents found) {
    return new HashMap<>(
        slices.stream()
            .map(found.beginnings()::get)
            .filter(Objects::nonNull)
            .min(
                Comparator.comparingLong(
                    ends -> ends.values().stream().mapToLong(Mark::offset).sum()))
            .orElse(Map.of()));
  }

  private @Nullable String search(BrokerLogs logs, TopicPartitionInfo info, @Nullable Mark last)
      throws ExecutionException, InterruptedException {
    TopicPartition partition = new TopicPartition(sink.topic, info.partition());
    long end = brokers.offsetOf(partition, OffsetSpec.latest());
    Tail tail = new Tail(last);
    tail.skipTo(brokers.offsetOf(partition, OffsetSpec.earliest()));
    Patience patience = new Patience();
    while (tail.next < end && tail.foreign < 0 && !tail.hasGap) {
      long offset = tail.next;
      if (offset
          == logs.fetch(
              info.leader(),
              partition,
              offset,
              FETCH_BYTES,
              IsolationLevel.READ_UNCOMMITTED,
              answer -> tail.add(FetchResponse.recordsOrFail(answer)))) {
        patience.pause("partition %s cannot be read past offset %d".formatted(partition, offset));
      }
    }
    if (tail.foreign < 0 && tail.hasGap) {
      return unknown("what followed its last record in partition " + info.partition() + " is gone");
    }
    long foreign = tail.foreign < 0 ? firstOfOthers(tail.open) : tail.foreign;
    return foreign < 0
        ? null
        : "another writer's record follows its own, at offset %d in partition %d of topic %s"
            .formatted(foreign, info.partition(), sink.topic);
  }

  /** Returns where the first open transaction begins that is not one of the sink's, or -1. */
  private long firstOfOthers(Map<Long, Long> open) throws ExecutionException, InterruptedException {
    Set<Long> others = new HashSet<>(open.keySet());
    for (String slice : slices) {
      if (!others.isEmpty()) {
        others.remove(new SliceMarkers(sink, brokers, slice).producerId());
      }
    }
    return others.stream().mapToLong(open::get).min().orElse(-1);
  }

  private String unknown(String cause) {
    return "nothing shows whether others have written to topic %s after it, since %s"
        .formatted(sink.topic, cause);
  }

  /** The batches after the last record of one partition. */
  private static final class Tail {
    /** By producer, where its transaction begins. */
    final Map<Long, Long> open = new HashMap<>();

    long next;
    long foreign = -1;
    boolean hasGap;

    /** Up to here there can only have been the marker of the last record. */
    private final long markerEnd;

    Tail(@Nullable Mark last) {
      next = last == null ? 0 : last.offset();
      markerEnd = last != null && last.isExact() ? next + 1 : next;
    }

    void skipTo(long offset) {
      hasGap |= offset > Math.max(next, markerEnd);
      next = Math.max(next, offset);
    }

    /** Returns where to read on. */
    long add(Records records) {
      for (RecordBatch batch : records.batches()) {
        if (foreign < 0 && batch.nextOffset() > next) {
          skipTo(batch.baseOffset());
          add(batch);
          next = batch.nextOffset();
        }
      }
      return next;
    }

    private void add(RecordBatch batch) {
      if (!batch.isTransactional() && !batch.isControlBatch()) {
        foreign = next;
      } else if (!batch.isControlBatch()) {
        open.putIfAbsent(batch.producerId(), next);
      } else {
        Long began = open.remove(batch.producerId());
        var marker = batch.iterator();
        if (began != null
            && !(marker.hasNext()
                && ControlRecordType.parse(marker.next().key()) == ControlRecordType.ABORT)) {
          foreign = began;
        }
      }
    }
  }
}
