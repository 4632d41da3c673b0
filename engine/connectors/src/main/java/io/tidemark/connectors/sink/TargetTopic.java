package io.tidemark.connectors.sink;

import io.tidemark.connectors.SinkFailure;
import io.tidemark.connectors.sink.SliceProgress.Mark;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/**
 * Makes sure that a sink's topic still has what one slice has sent. A partition loses records only
 * as it gets a new leader epoch, and its leader knows where each earlier one has ended. All calls
 * block, and none needs the right to read the topic.
 */
final class TargetTopic {
  private final KafkaSink sink;
  private final SinkBrokers brokers;
  private TopicDescription description;
  private Map<Integer, Mark> sent = Map.of();

  /** Where each partition ended when it was last found to have all that was sent. */
  private Map<Integer, Mark> verified = Map.of();

  TargetTopic(KafkaSink sink, SinkBrokers brokers) throws ExecutionException, InterruptedException {
    this.sink = sink;
    this.brokers = brokers;
    description = brokers.describeTarget();
  }

  String id() {
    return description.topicId().toString();
  }

  int partitions() {
    return description.partitions().size();
  }

  int replicas() {
    return description.partitions().getFirst().replicas().size();
  }

  /** Takes the marks of a position that has been committed. */
  void committed(Map<Integer, Mark> marks) {
    sent = marks;
  }

  /** Fails unless it is still the same topic, with all that was sent. */
  void verify() throws ExecutionException, InterruptedException {
    // A producer goes by the name, and would carry on in a topic that lacks all before.
    TopicDescription now = brokers.describeTarget();
    if (!now.topicId().equals(description.topicId())) {
      throw sink.recreated();
    }
    description = now;
    Map<Integer, Mark> ends =
        endsOf(IntStream.range(0, partitions()).boxed().collect(Collectors.toSet()));
    Map<TopicPartition, Mark> newlyLed = new HashMap<>();
    sent.forEach((partition, mark) -> {
      Mark end = ends.get(partition);
      if (end == null || end.leaderEpoch() < mark.leaderEpoch()) {
        throw leaderChanges(partition);
      } else if (end.leaderEpoch() == mark.leaderEpoch() || mark.leaderEpoch() == Mark.NO_EPOCH) {
        if (end.offset() < mark.offset()) {
          throw lost(partition);
        }
      } else if (!hasVerifiedLeader(partition, end)) {
        newlyLed.put(new TopicPartition(sink.topic, partition), end);
      }
    });
    if (!newlyLed.isEmpty()) {
      askNewLeaders(newlyLed);
    }
    verified = ends;
  }

  /**
   * Returns the marks after some more records, which are not committed yet.
   *
   * @param offsets by partition, the offset after the last of them
   */
  Map<Integer, Mark> marksWith(Map<Integer, Long> offsets)
      throws ExecutionException, InterruptedException {
    Map<Integer, Mark> ends = endsOf(offsets.keySet());
    Map<Integer, Mark> marks = new TreeMap<>(sent);
    offsets.forEach((partition, offset) -> {
      Mark end = ends.get(partition);
      // Under another leader these records may be lost already, or hide the loss of earlier ones.
      if (end == null || !hasVerifiedLeader(partition, end) || end.offset() < offset) {
        throw leaderChanges(partition);
      }
      marks.put(partition, new Mark(end.leaderEpoch(), offset));
    });
    return marks;
  }

  private boolean hasVerifiedLeader(int partition, Mark end) {
    Mark before = verified.get(partition);
    return before != null && before.leaderEpoch() == end.leaderEpoch();
  }

  /** A consumer checks a position that comes with its leader epoch, before it reads anything. */
  private void askNewLeaders(Map<TopicPartition, Mark> ends) {
    try (var consumer = brokers.newConsumer(IsolationLevel.READ_UNCOMMITTED, "none")) {
      consumer.assign(ends.keySet());
      // It then ignores brokers that still name the leaders before these.
      ends.forEach((partition, end) -> consumer.seek(partition, positionAt(end)));
      var _ = consumer.endOffsets(ends.keySet());
      sent.forEach((number, mark) -> {
        TopicPartition partition = new TopicPartition(sink.topic, number);
        if (ends.containsKey(partition)) {
          consumer.seek(partition, positionAt(mark));
        }
      });
      for (TopicPartition partition : ends.keySet()) {
        var _ = consumer.position(partition);
      }
    } catch (LogTruncationException e) {
      throw lost(e.partitions().iterator().next().partition());
    }
  }

  private static OffsetAndMetadata positionAt(Mark mark) {
    return new OffsetAndMetadata(mark.offset(), Optional.of(mark.leaderEpoch()), "");
  }

  private Map<Integer, Mark> endsOf(Set<Integer> partitions)
      throws ExecutionException, InterruptedException {
    Map<TopicPartition, OffsetSpec> asked = new HashMap<>();
    partitions.forEach(
        each -> asked.put(new TopicPartition(sink.topic, each), OffsetSpec.latest()));
    Map<Integer, Mark> ends = new HashMap<>();
    brokers
        .admin
        .listOffsets(asked)
        .all()
        .get()
        .forEach((partition, end) ->
            ends.put(
                partition.partition(),
                new Mark(end.leaderEpoch().orElse(Mark.NO_EPOCH), end.offset())));
    return ends;
  }

  private SinkFailure leaderChanges(int partition) {
    return new SinkFailure(
        SinkFailure.Kind.PASSING,
        "partition %d of topic %s is changing its leader".formatted(partition, sink.topic));
  }

  private SinkFailure lost(int partition) {
    return new SinkFailure(
        SinkFailure.Kind.LASTING,
        "the brokers have lost records that were sent to partition %d of topic %s; drop the sink and create it again"
            .formatted(partition, sink.topic));
  }
}
