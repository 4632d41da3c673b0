package io.tidemark.connectors.kafka;

import static java.util.stream.Collectors.toSet;

import io.tidemark.connectors.SourceMonitor.Places;
import io.tidemark.connectors.kafka.batch.FetchedBatches;
import io.tidemark.connectors.kafka.batch.Marks;
import io.tidemark.connectors.kafka.batch.UnreadableLog;
import io.tidemark.connectors.kafka.client.TopicLink.Layout;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the first event at or after a time, in the partitions that one broker leads. The broker's
 * own look-up also stops at aborted records, and at transactions' markers, which bear the broker's
 * time. So the log is read on from there. A record whose transaction may yet be aborted is the
 * start only if the same events follow either way.
 */
final class StartSearch {
  private static final int FETCH_BYTES = 1 << 20;

  final Node leader;
  private final Layout layout;
  private final long millis;
  private final long[] stableEnds;
  private final long[] ends;
  private final Places chosen;

  /** Where to go on in each partition that is not settled. */
  private final SortedMap<Integer, Long> open = new TreeMap<>();

  /** By partition, the producers whose undecided transactions have a record that is late enough. */
  private final Map<Integer, Set<Long>> undecided = new HashMap<>();

  /** Whether the last request was for committed records. */
  private boolean committed;

  /**
   * Begins at what the broker has found, which is negative where it has found nothing.
   *
   * @param chosen has the partitions' ends, and gets each event that is found before them
   */
  StartSearch(
      Node leader, Layout layout, long millis, long[] found, long[] stableEnds, Places chosen) {
    this.leader = leader;
    this.layout = layout;
    this.millis = millis;
    this.stableEnds = stableEnds;
    this.chosen = chosen;
    ends = chosen.offsets().clone();
    for (int partition = 0; partition < found.length; partition++) {
      goOn(partition, found[partition]);
    }
  }

  private void goOn(int partition, long offset) {
    if (offset >= 0 && offset < ends[partition]) {
      open.put(partition, offset);
    }
  }

  boolean isOver() {
    return open.isEmpty();
  }

  /**
   * Only a fetch of committed records names the aborted ones, but it ends at an open transaction.
   */
  FetchRequest.Builder request(String topic) {
    committed = open.keySet().stream().anyMatch(this::isStable);
    Map<TopicPartition, FetchRequest.PartitionData> wanted = new LinkedHashMap<>();
    open.forEach((partition, offset) -> {
      if (isStable(partition) == committed) {
        wanted.put(
            new TopicPartition(topic, partition),
            new FetchRequest.PartitionData(
                layout.id(),
                offset,
                FetchRequest.INVALID_LOG_START_OFFSET,
                FETCH_BYTES,
                Optional.ofNullable(layout.leaderEpochs().get(partition))));
      }
    });
    return Fetcher.requestFor(
        wanted,
        committed ? IsolationLevel.READ_COMMITTED : IsolationLevel.READ_UNCOMMITTED,
        // The records exist, so only tiered storage makes it wait.
        Drought.LONGEST_WAIT_MILLIS,
        FETCH_BYTES);
  }

  private boolean isStable(int partition) {
    return open.getOrDefault(partition, 0L) < stableEnds[partition];
  }

  /** Takes an answer, and returns what is wrong with it, or null. */
  @Nullable String take(FetchResponse answer) {
    for (var topic : answer.data().responses()) {
      for (PartitionData data : topic.partitions()) {
        if (data.errorCode() != Errors.NONE.code()) {
          return "partition "
              + data.partitionIndex()
              + ": "
              + Errors.forCode(data.errorCode()).message();
        }
        Long offset = open.remove(data.partitionIndex());
        if (offset != null && !search(data, offset)) {
          return "the offset of start_at in partition %d depends on how an open transaction ends"
              .formatted(data.partitionIndex());
        }
      }
    }
    return answer.error() == Errors.NONE ? null : answer.error().message();
  }

  /** Returns false if the start cannot be told yet. */
  private boolean search(PartitionData data, long offset) {
    int partition = data.partitionIndex();
    Set<Long> writers = undecided.computeIfAbsent(partition, _ -> new HashSet<>());
    try {
      FetchedBatches fetched = FetchedBatches.of(data, 0);
      Set<Long> events =
          fetched.committed().stream().map(DefaultRecordBatch::baseOffset).collect(toSet());
      for (DefaultRecordBatch batch : fetched.before(ends[partition]).all()) {
        if (batch.isControlBatch()) {
          if (writers.remove(batch.producerId()) && !FetchedBatches.isAbortMarker(batch)) {
            return true;
          }
        } else if (events.contains(batch.baseOffset()) && !writers.contains(batch.producerId())) {
          long first = batch.maxTimestamp() < millis ? -1 : firstIn(batch, offset);
          if (chosen.offsets()[partition] < ends[partition] && first != batch.baseOffset()) {
            return false;
          }
          if (first >= 0) {
            choose(partition, first, Marks.atMost(batch.partitionLeaderEpoch()));
            if (committed || !batch.isTransactional()) {
              return true;
            }
            writers.add(batch.producerId());
          }
        }
      }
      goOn(partition, fetched.all().isEmpty() ? offset : fetched.all().getLast().nextOffset());
    } catch (KafkaException | UnreadableLog _) {
      // The source's reader then stops at that batch, and says why.
      choose(partition, offset, chosen.marks()[partition]);
    }
    return true;
  }

  private long firstIn(DefaultRecordBatch batch, long offset) {
    try (var records = batch.skipKeyValueIterator(BufferSupplier.NO_CACHING)) {
      while (records.hasNext()) {
        var record = records.next();
        if (record.offset() >= offset && record.timestamp() >= millis) {
          return record.offset();
        }
      }
    }
    return -1;
  }

  private void choose(int partition, long offset, int mark) {
    if (offset < chosen.offsets()[partition]) {
      chosen.offsets()[partition] = offset;
      chosen.marks()[partition] = mark;
    }
  }
}
