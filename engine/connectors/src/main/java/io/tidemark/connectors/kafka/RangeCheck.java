package io.tidemark.connectors.kafka;

import io.tidemark.connectors.kafka.FetchAnswers.Asked;
import io.tidemark.connectors.kafka.batch.UnreadableLog;
import io.tidemark.connectors.kafka.client.TopicLink;
import io.tidemark.connectors.kafka.client.TopicLink.Layout;
import io.tidemark.connectors.kafka.client.TopicQuestions;
import io.tidemark.plan.source.SourceFailure;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;

/**
 * Compares an offset that a broker has called out of range with the log's end, and then with its
 * start. Tiered storage gives that error also for a segment that it cannot find just now, and then
 * the fetch is only made again.
 */
final class RangeCheck {
  private final TopicLink link;
  private final Partitions partitions;
  private final Predicate<Asked> isCurrent;
  private final boolean hasArchive;

  // The refused fetches by partition.
  private final Map<Integer, Asked> awaitingEnd = new HashMap<>();
  private final Map<Integer, Asked> awaitingStart = new HashMap<>();

  /** The end of the log of each partition that awaits its start. */
  private final Map<Integer, Long> ends = new HashMap<>();

  RangeCheck(
      TopicLink link, Partitions partitions, Predicate<Asked> isCurrent, boolean hasArchive) {
    this.hasArchive = hasArchive;
    this.link = link;
    this.partitions = partitions;
    this.isCurrent = isCurrent;
  }

  void doubt(Asked refused) {
    awaitingEnd.put(refused.partition().index, refused);
  }

  /** Returns whether a broker is to be asked before its next fetch. */
  boolean wants(Layout layout, Node leader) {
    return leadsAny(layout, leader, awaitingEnd) || leadsAny(layout, leader, awaitingStart);
  }

  private static boolean leadsAny(Layout layout, Node leader, Map<Integer, Asked> refused) {
    return !refused.isEmpty()
        && refused.keySet().stream().anyMatch(index -> leader.equals(layout.leaders().get(index)));
  }

  /** Asks a broker that is ready. */
  void ask(Layout layout, Node leader) {
    boolean forEnd = leadsAny(layout, leader, awaitingEnd);
    long which =
        forEnd ? ListOffsetsRequest.LATEST_TIMESTAMP : ListOffsetsRequest.EARLIEST_TIMESTAMP;
    var kind = new TopicQuestions.Offsets(which, IsolationLevel.READ_UNCOMMITTED);
    link.brokers()
        .send(
            leader,
            kind.request(List.of(kind.of(link.topic(), layout, leader))),
            response -> {
              if (response.responseBody() instanceof ListOffsetsResponse offsets) {
                offsets
                    .topics()
                    .forEach(topic -> topic.partitions().forEach(bound -> take(bound, forEnd)));
              }
            });
  }

  private void take(ListOffsetsPartitionResponse bound, boolean isEnd) {
    int index = bound.partitionIndex();
    Asked refused = (isEnd ? awaitingEnd : awaitingStart).remove(index);
    if (refused == null || bound.errorCode() != Errors.NONE.code() || !isCurrent.test(refused)) {
      return;
    }
    long offset = refused.offset();
    if (hasArchive && !isEnd && offset < bound.offset()) {
      synchronized (partitions) {
        refused.partition().turnToArchive(bound.offset(), ends.getOrDefault(index, 0L), false);
      }
    } else if (isEnd ? offset > bound.offset() : offset < bound.offset()) {
      partitions.fail(
          new UnreadableLog(
                  isEnd ? SourceFailure.Kind.TRUNCATED : SourceFailure.Kind.OTHER,
                  "offset %d is not in the log: %s"
                      .formatted(
                          offset,
                          isEnd ? "the log was truncated" : "retention removed unread events"))
              .inPartition(index));
    } else if (isEnd) {
      awaitingStart.put(index, refused);
      ends.put(index, bound.offset());
    } else {
      partitions.trouble(
          refused.partition(),
          "the broker cannot serve offset %d of partition %d, although the log has it"
              .formatted(offset, index));
    }
  }
}
