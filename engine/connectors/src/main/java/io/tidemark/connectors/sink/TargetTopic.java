package io.tidemark.connectors.sink;

import io.tidemark.connectors.SinkFailure;
import io.tidemark.connectors.sink.SliceProgress.Mark;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;

/**
 * Makes sure that a sink's topic still has what one slice has sent. A partition loses records only
 * as it gets a new leader epoch, and its leader knows where each earlier one has ended. All calls
 * block.
 */
final class TargetTopic {
  private final KafkaSink sink;
  private final SinkBrokers brokers;
  private final SliceMarkers markers;
  private TopicDescription description;
  private Map<Integer, Mark> sent = Map.of();

  /** Where each partition ended when it was last found to have all that was sent. */
  private Map<Integer, Mark> verified = Map.of();

  /** The partitions in which consumers have not yet been seen to get all that was sent. */
  private final Set<Integer> unreadable = new TreeSet<>();

  TargetTopic(KafkaSink sink, SinkBrokers brokers, SliceMarkers markers)
      throws ExecutionException, InterruptedException {
    this.markers = markers;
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
    marks.forEach((partition, mark) -> {
      if (!mark.equals(sent.get(partition))) {
        unreadable.add(partition);
      }
    });
    sent = marks;
  }

  /** Returns marks that cover whatever has been sent so far. */
  Map<Integer, Mark> marksOfEverything() throws ExecutionException, InterruptedException {
    Map<Integer, Mark> ends = endsOfAll();
    ends.values().removeIf(end -> end.offset() == 0);
    return ends;
  }

  /** Returns whether consumers can read all that was sent, so that it surely has its markers. */
  boolean isReadable() throws ExecutionException, InterruptedException {
    endsOf(unreadable, IsolationLevel.READ_COMMITTED)
        .forEach((partition, stable) -> {
          if (stable.offset() >= sentEnd(partition)) {
            unreadable.remove(partition);
          }
        });
    return unreadable.isEmpty();
  }

  /** Fails unless it is still the same topic, with all that was sent. */
  void verify() throws ExecutionException, InterruptedException {
    // A producer goes by the name, and would carry on in a topic that lacks all before.
    TopicDescription now = brokers.describeTarget();
    if (!now.topicId().equals(description.topicId())) {
      throw sink.recreated();
    }
    description = now;
    if (!unreadable.isEmpty()) {
      // From then on, a partition lacks its marker only if it has had a new leader.
      var _ = markers.awaitEnd();
    }
    Map<Integer, Mark> ends = endsOfAll();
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
        newlyLed.put(partition(partition), end);
      }
    });
    if (!newlyLed.isEmpty()) {
      askNewLeaders(newlyLed);
    }
    List<Integer> changed =
        ends.entrySet().stream()
            .filter(end -> !hasVerifiedLeader(end.getKey(), end.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    if (!changed.isEmpty()) {
      requireCommitted(changed);
    }
    verified = ends;
  }

  /** Fails unless consumers get what was sent to some partitions, and nothing that was aborted. */
  private void requireCommitted(List<Integer> partitions)
      throws ExecutionException, InterruptedException {
    markers.mend(
        partitions.stream().map(this::partition).toList(), each -> sentEnd(each.partition()));
    Patience patience = new Patience();
    while (!isReadable()) {
      patience.pause(
          "consumers cannot read what was sent to the partitions %s of topic %s, since a transaction is open there; a sink ends its own only if it may read the topic"
              .formatted(unreadable, sink.topic));
    }
    try (BrokerLogs logs = new BrokerLogs(sink)) {
      for (int number : partitions) {
        Mark mark = sent.get(number);
        Node leader = description.partitions().get(number).leader();
        if (mark != null
            && mark.isExact()
            && logs.isAborted(leader, partition(number), mark.offset() - 1)) {
          throw lost(number);
        }
      }
    }
  }

  /**
   * Returns the marks after some more records, which are not committed yet.
   *
   * @param offsets by partition, the offset after the last of them
   */
  Map<Integer, Mark> marksWith(Map<Integer, Long> offsets)
      throws ExecutionException, InterruptedException {
    Map<Integer, Mark> ends = endsOf(offsets.keySet(), IsolationLevel.READ_UNCOMMITTED);
    Map<Integer, Mark> marks = new TreeMap<>(sent);
    offsets.forEach((partition, offset) -> {
      Mark end = ends.get(partition);
      // Under another leader these records may be lost already, or hide the loss of earlier ones.
      if (end == null || !hasVerifiedLeader(partition, end) || end.offset() < offset) {
        throw leaderChanges(partition);
      }
      marks.put(partition, new Mark(end.leaderEpoch(), offset, true));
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
        TopicPartition partition = partition(number);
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

  private Map<Integer, Mark> endsOfAll() throws ExecutionException, InterruptedException {
    return endsOf(
        IntStream.range(0, partitions()).boxed().toList(), IsolationLevel.READ_UNCOMMITTED);
  }

  private Map<Integer, Mark> endsOf(Collection<Integer> partitions, IsolationLevel isolation)
      throws ExecutionException, InterruptedException {
    Map<Integer, Mark> ends = new TreeMap<>();
    brokers
        .endsOf(partitions.stream().map(this::partition).toList(), isolation)
        .forEach((partition, end) ->
            ends.put(
                partition.partition(),
                new Mark(end.leaderEpoch().orElse(Mark.NO_EPOCH), end.offset(), false)));
    return ends;
  }

  private TopicPartition partition(int number) {
    return new TopicPartition(sink.topic, number);
  }

  private long sentEnd(int partition) {
    Mark mark = sent.get(partition);
    return mark == null ? 0 : mark.offset();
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
