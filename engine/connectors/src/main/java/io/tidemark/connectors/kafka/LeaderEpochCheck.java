package io.tidemark.connectors.kafka;

import io.tidemark.connectors.kafka.FetchAnswers.Asked;
import io.tidemark.connectors.kafka.batch.UnreadableLog;
import io.tidemark.connectors.kafka.client.TopicLink;
import io.tidemark.connectors.kafka.client.TopicLink.Layout;
import io.tidemark.connectors.kafka.client.TopicQuestions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;

/**
 * Asks a later leader where the leader epoch of the last record read ends in its log, before
 * anything is fetched from it. It may have replaced the log's tail, which Redpanda's fetches do not
 * report.
 */
final class LeaderEpochCheck {
  private final TopicLink link;
  private final Partitions partitions;
  private final Predicate<Asked> isCurrent;

  LeaderEpochCheck(TopicLink link, Partitions partitions, Predicate<Asked> isCurrent) {
    this.link = link;
    this.partitions = partitions;
    this.isCurrent = isCurrent;
  }

  /**
   * Asks a broker that is ready, and returns whether any of its partitions needs that.
   *
   * @param retryLater runs if the broker refuses or gives no answer
   */
  boolean ask(Layout layout, Node leader, List<PartitionBuffer> led, Runnable retryLater) {
    Map<Integer, Asked> asked = new HashMap<>();
    OffsetForLeaderTopic topic = new OffsetForLeaderTopic().setTopic(link.topic());
    synchronized (partitions) {
      for (PartitionBuffer partition : led) {
        int leaderEpoch = layout.leaderEpoch(partition.index);
        if (partition.needsCheckUnder(leaderEpoch)) {
          asked.put(partition.index, Asked.forCheck(partition));
          topic
              .partitions()
              .add(
                  TopicQuestions.endOfEpoch(
                      partition.index, partition.continuity.epochToCheck(), leaderEpoch));
        }
      }
    }
    if (asked.isEmpty()) {
      return false;
    }
    link.brokers()
        .send(
            leader,
            TopicQuestions.EPOCH_ENDS.request(List.of(topic)),
            response -> {
              if (!takeAll(layout, leader, asked, response)) {
                retryLater.run();
              }
            });
    return true;
  }

  private boolean takeAll(
      Layout layout, Node leader, Map<Integer, Asked> open, ClientResponse response) {
    boolean settled = true;
    if (response.versionMismatch() != null) {
      partitions.fail(new UnreadableLog("the brokers must support OffsetForLeaderEpoch"));
    } else if (response.responseBody() instanceof OffsetsForLeaderEpochResponse answer) {
      for (var topic : answer.data().topics()) {
        for (EpochEndOffset end : topic.partitions()) {
          Asked asked = open.remove(end.partition());
          settled &= asked == null || take(layout, leader, asked, end);
        }
      }
    }
    String trouble = link.brokers().trouble(leader);
    open.values().forEach(asked -> partitions.unanswered(asked.partition(), trouble));
    return settled && open.isEmpty();
  }

  /** Returns false if the broker has refused. */
  private boolean take(Layout layout, Node leader, Asked asked, EpochEndOffset end) {
    PartitionBuffer partition = asked.partition();
    Errors error = Errors.forCode(end.errorCode());
    if (error != Errors.NONE) {
      partitions.trouble(partition, link.refusal(leader, error));
      link.brokers().doubt(leader);
      return false;
    }
    synchronized (partitions) {
      try {
        // A former leader's answer may come when another question is open.
        if (isCurrent.test(asked) && asked.leaderEpoch() == partition.continuity.epochToCheck()) {
          partition.checkUnder(layout.leaderEpoch(partition.index), end.endOffset());
        }
      } catch (UnreadableLog e) {
        partitions.fail(e.inPartition(partition.index));
      }
    }
    return true;
  }
}
