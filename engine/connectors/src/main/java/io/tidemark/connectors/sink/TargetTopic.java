package io.tidemark.connectors.sink;

import io.tidemark.connectors.SinkFailure;
import io.tidemark.connectors.sink.SliceProgress.Mark;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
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
import org.apache.kafka.common.TopicPartition;

/**
 * Makes sure that a sink's topic still has what one slice has sent. A partition loses records only
 * as it gets a new leader epoch, and its leader knows where each earlier one has ended. All calls
 * block.
 */
final class TargetTopic {
  private static final long WATCH_NANOS = Duration.ofSeconds(1).toNanos();

  private final KafkaSink sink;
  private final SinkBrokers brokers;
  private final SliceMarkers markers;
  private TopicDescription description;
  private Map<Integer, Mark> sent = Map.of();

  /** Where each partition ended when it was last found to have all that was sent. */
  private Map<Integer, Mark> verified = Map.of();

  /** The partitions in which consumers have not yet been seen to get all that was sent. */
  private final Set<Integer> unreadable = new TreeSet<>();

  /** By partition, where another sink's commit begins that has yet to be seen with its marker. */
  private final NavigableMap<Integer, Long> mended = new TreeMap<>();

  private final Holdups holdups = new Holdups();
  private final Holdups.Remedy remedy;
  private long watchedNanos = System.nanoTime() - WATCH_NANOS;

  TargetTopic(KafkaSink sink, SinkBrokers brokers, SliceMarkers markers, Holdups.Remedy remedy)
      throws ExecutionException, InterruptedException {
    this.remedy = remedy;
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
    return SinkBrokers.replicasOf(description);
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

  /** Has {@link #verify} answer for another sink's commit, which began at an offset and hung. */
  void mends(int partition, long offset) {
    mended.put(partition, offset);
  }

  /** Returns marks that cover whatever has been sent so far. */
  Map<Integer, Mark> marksOfEverything() throws ExecutionException, InterruptedException {
    Map<Integer, Mark> ends = endsOfAll();
    ends.values().removeIf(end -> end.offset() == 0);
    return ends;
  }

  /** Returns whether consumers can read all that was sent, so that it surely has its markers. */
  boolean isReadable() throws ExecutionException, InterruptedException {
    var _ = stableEndsOf(unreadable);
    return unreadable.isEmpty();
  }

  /** Asks how far consumers can read, and notes where that is all that was sent. */
  private Map<Integer, Mark> stableEndsOf(Collection<Integer> partitions)
      throws ExecutionException, InterruptedException {
    Map<Integer, Mark> ends = endsOf(partitions, IsolationLevel.READ_COMMITTED);
    ends.forEach((partition, stable) -> {
      if (stable.offset() >= sentEnd(partition)) {
        unreadable.remove(partition);
      } else {
        unreadable.add(partition);
      }
    });
    return ends;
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
      requireCommitted(changed, ends);
    }
    verified = ends;
    watchConsumers(ends);
    requireMended(ends);
  }

  /**
   * Fails unless consumers get the commits that this slice has set out to mend. It commits no
   * position until then, since its next writer reads the notes back only as far as the last one.
   */
  private void requireMended(Map<Integer, Mark> ends)
      throws ExecutionException, InterruptedException {
    while (!mended.isEmpty()) {
      int number = mended.firstKey();
      long offset = mended.firstEntry().getValue();
      if (offset < SliceProgress.endIn(ends, number)) {
        Mark after = new Mark(Mark.NO_EPOCH, offset + 1, false);
        awaitConsumers(List.of(number), Map.of(number, after), ends);
        requireNotAborted(number, offset);
      }
      mended.remove(number, offset);
    }
  }

  /**
   * Fails if a commit that it has set out to mend was aborted, before where consumers now stand. A
   * partition has one note, so the next mending there would hide that.
   */
  void requireMendedBefore(Holdups.Holdup next) throws ExecutionException, InterruptedException {
    Long offset = mended.get(next.partition());
    if (offset != null && offset < next.offset()) {
      requireNotAborted(next.partition(), offset);
    }
  }

  private void requireNotAborted(int number, long offset)
      throws ExecutionException, InterruptedException {
    try (BrokerLogs logs = new BrokerLogs(sink)) {
      if (isAborted(logs, number, offset)) {
        throw new SinkFailure(
            SinkFailure.Kind.LASTING,
            "the brokers have lost records that another sink had committed from offset %d on in partition %d of topic %s; drop the sink and create it again on an empty topic"
                .formatted(offset, number, sink.topic));
      }
    }
  }

  private boolean isAborted(BrokerLogs logs, int number, long offset)
      throws ExecutionException, InterruptedException {
    return logs.isAborted(description.partitions().get(number).leader(), partition(number), offset);
  }

  /** Notes where consumers stand still before some ends, and tries to free them. */
  private void watchConsumers(Map<Integer, Mark> ends)
      throws ExecutionException, InterruptedException {
    if (System.nanoTime() - watchedNanos >= WATCH_NANOS) {
      watchedNanos = System.nanoTime();
      stableEndsOf(ends.keySet())
          .forEach((partition, stable) ->
              holdups.note(partition, SliceProgress.endIn(ends, partition), stable.offset()));
      holdups.tryThoseDue(remedy);
    }
  }

  /** Returns why consumers have long been unable to read what was sent, as last verified. */
  Optional<String> holdup() {
    return holdups.in(unreadable, KafkaSink.TIMEOUT).map(this::describe);
  }

  private String describe(Holdups.Holdup holdup) {
    return "consumers cannot read past offset %d in partition %d of topic %s, since a transaction is open there; %s"
        .formatted(
            holdup.offset(),
            holdup.partition(),
            sink.topic,
            markers.isBlind()
                ? "give the sink's login Read on the topic, so that it can tell whether that is its own"
                : "if its producer does not end it, kafka-transactions.sh abort does");
  }

  /** Fails unless consumers get what was sent to some partitions, and nothing that was aborted. */
  private void requireCommitted(List<Integer> partitions, Map<Integer, Mark> ends)
      throws ExecutionException, InterruptedException {
    markers.mend(
        partitions.stream().map(this::partition).toList(), each -> sentEnd(each.partition()));
    awaitConsumers(partitions, markers.isBlind() ? ends : sent, ends);
    try (BrokerLogs logs = new BrokerLogs(sink)) {
      for (int number : partitions) {
        Mark mark = sent.get(number);
        if (mark != null && mark.isExact() && isAborted(logs, number, mark.offset() - 1)) {
          throw lost(number);
        }
      }
    }
  }

  /**
   * Waits until consumers can read up to the wanted marks. A slice that cannot see whose
   * transactions are open wants all before the ends. One that stays open after its own records may
   * be an aborted one of its own, which the next commit would take in, so it aborts that once more.
   */
  private void awaitConsumers(
      List<Integer> partitions, Map<Integer, Mark> wanted, Map<Integer, Mark> ends)
      throws ExecutionException, InterruptedException {
    List<Integer> held = new ArrayList<>(partitions);
    Patience patience = new Patience();
    while (true) {
      Map<Integer, Mark> stable = stableEndsOf(held);
      held.removeIf(each -> SliceProgress.endIn(stable, each) >= SliceProgress.endIn(wanted, each));
      if (held.isEmpty()) {
        return;
      }
      watchConsumers(ends);
      try {
        patience.pause(
            holdups
                .in(held, Duration.ZERO)
                .map(this::describe)
                .orElse("a transaction is open in topic " + sink.topic));
      } catch (SinkFailure timeIsUp) {
        held.removeAll(unreadable);
        if (markers.isBlind() && !held.isEmpty()) {
          markers.abortIn(held.stream().map(this::partition).toList());
        }
        throw timeIsUp;
      }
    }
  }

  /**
   * Returns marks that lie after the last markers too, if the slice needs those before it sends
   * more. One that cannot read its records back has no other way to notice that a marker was lost,
   * once the next transaction has been aborted in its place.
   */
  Optional<Map<Integer, Mark>> marksOverMarkers() throws ExecutionException, InterruptedException {
    Map<Integer, Mark> exact = new TreeMap<>(sent);
    exact.values().removeIf(mark -> !mark.isExact());
    if (!markers.isBlind() || exact.isEmpty()) {
      return Optional.empty();
    }
    var _ = markers.awaitEnd();
    Map<Integer, Mark> marks = new TreeMap<>(sent);
    marks.putAll(endsUnderVerifiedLeaders(exact.keySet()));
    return Optional.of(marks);
  }

  /** Under another leader records may be lost already, or hide the loss of earlier ones. */
  private Map<Integer, Mark> endsUnderVerifiedLeaders(Set<Integer> partitions)
      throws ExecutionException, InterruptedException {
    Map<Integer, Mark> ends = endsOf(partitions, IsolationLevel.READ_UNCOMMITTED);
    ends.forEach((partition, end) -> {
      if (!hasVerifiedLeader(partition, end)) {
        throw leaderChanges(partition);
      }
    });
    return ends;
  }

  /**
   * Returns the marks after some more records, which are not committed yet.
   *
   * @param offsets by partition, the offset after the last of them
   */
  Map<Integer, Mark> marksWith(Map<Integer, Long> offsets)
      throws ExecutionException, InterruptedException {
    Map<Integer, Mark> ends = endsUnderVerifiedLeaders(offsets.keySet());
    Map<Integer, Mark> marks = new TreeMap<>(sent);
    offsets.forEach((partition, offset) -> {
      Mark end = ends.get(partition);
      if (end == null || end.offset() < offset) {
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
    return SliceProgress.endIn(sent, partition);
  }

  private SinkFailure leaderChanges(int partition) {
    return new SinkFailure(
        SinkFailure.Kind.PASSING,
        "partition %d of topic %s is changing its leader".formatted(partition, sink.topic));
  }

  private SinkFailure lost(int partition) {
    return new SinkFailure(
        SinkFailure.Kind.LASTING,
        "the brokers have lost records that were sent to partition %d of topic %s; drop the sink and create it again on an empty topic"
            .formatted(partition, sink.topic));
  }
}
