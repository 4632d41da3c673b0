package io.tidemark.connectors.kafka;

import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.SourceType;
import io.tidemark.connectors.kafka.TopicLink.Layout;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks for a topic's layout and then for its partitions' offsets, a few times a second. */
final class KafkaMonitor implements SourceMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaMonitor.class);
  private static final Duration PAUSE = Duration.ofMillis(200);
  private static final Duration WAIT = Duration.ofMillis(2);
  private static final Duration WAIT_IN_OUTAGE = Duration.ofMillis(20);

  /** A question for one leader, and where its answers go. */
  private record Question(Node leader, List<Integer> partitions, long which, long[] answers) {}

  private final TopicLink link;
  private final Loop loop;
  private final Clock clock;
  private final List<Question> unsent = new ArrayList<>();
  private int unanswered;

  /** What this round will report once all answers are in; null while it waits for the layout. */
  private @Nullable Finding draft;

  private volatile Finding latest = new Unreachable("no answer from the brokers yet");
  private volatile boolean closed;

  private KafkaMonitor(TopicLink link, Loop loop, Clock clock) {
    this.clock = clock;
    this.link = link;
    this.loop = loop;
  }

  static KafkaMonitor start(TopicLink link, SourceType.Surroundings surroundings) {
    KafkaMonitor monitor = new KafkaMonitor(link, surroundings.monitorLoop(), surroundings.clock());
    monitor.loop.execute(monitor::step);
    return monitor;
  }

  @Override
  public Finding latest() {
    return latest;
  }

  @Override
  public void close() {
    closed = true;
  }

  private void step() {
    if (closed) {
      link.close();
      return;
    }
    unsent.removeIf(this::trySend);
    link.poll();
    Layout layout = link.layout();
    String problem = link.problem();
    if (draft == null && layout != null && !link.refreshing()) {
      draft = prepareQuestions(layout);
    } else if (draft == null && problem != null) {
      publish(new Unreachable(problem));
    }
    if (draft != null && unsent.isEmpty() && unanswered == 0) {
      publish(draft);
      draft = null;
      link.refresh();
      loop.schedule(PAUSE, this::step);
    } else {
      loop.schedule(problem == null ? WAIT : WAIT_IN_OUTAGE, this::step);
    }
  }

  private Finding prepareQuestions(Layout layout) {
    if (layout.leaders().size() < layout.partitions()) {
      return new Unreachable("a partition of topic \"" + link.topic() + "\" has no leader");
    }
    long[] starts = new long[layout.partitions()];
    long[] ends = new long[layout.partitions()];
    Map<Node, List<Integer>> byLeader = new LinkedHashMap<>();
    layout
        .leaders()
        .forEach((partition, leader) ->
            byLeader.computeIfAbsent(leader, _ -> new ArrayList<>()).add(partition));
    byLeader.forEach((leader, led) -> {
      unsent.add(new Question(leader, led, ListOffsetsRequest.EARLIEST_TIMESTAMP, starts));
      unsent.add(new Question(leader, led, ListOffsetsRequest.LATEST_TIMESTAMP, ends));
    });
    return new Found(layout.identity(), starts, ends, clock.wallMillis());
  }

  /** Returns whether the question is dealt with: sent, or given up. */
  private boolean trySend(Question question) {
    Brokers brokers = link.brokers();
    // Read first, because asking for readiness starts the next attempt to connect.
    boolean failed = brokers.failed(question.leader());
    if (!brokers.ready(question.leader())) {
      if (failed) {
        draft = new Unreachable(link.brokers().trouble(question.leader()));
      }
      return failed;
    }
    ListOffsetsTopic topic = new ListOffsetsTopic().setName(link.topic());
    for (int index : question.partitions()) {
      topic
          .partitions()
          .add(new ListOffsetsPartition().setPartitionIndex(index).setTimestamp(question.which()));
    }
    unanswered++;
    brokers.send(
        question.leader(),
        ListOffsetsRequest.Builder.forConsumer(false, IsolationLevel.READ_COMMITTED)
            .setTargetTimes(List.of(topic)),
        response -> onAnswer(question, response));
    return true;
  }

  private void onAnswer(Question question, ClientResponse response) {
    unanswered--;
    if (!(response.responseBody() instanceof ListOffsetsResponse offsets)) {
      draft = new Unreachable(link.brokers().trouble(question.leader()));
      return;
    }
    for (var topic : offsets.topics()) {
      for (var partition : topic.partitions()) {
        Errors error = Errors.forCode(partition.errorCode());
        if (error == Errors.NONE) {
          question.answers()[partition.partitionIndex()] = partition.offset();
        } else {
          draft =
              new Unreachable("partition " + partition.partitionIndex() + ": " + error.message());
        }
      }
    }
  }

  private void publish(Finding finding) {
    if (finding instanceof Unreachable(String reason) && !finding.equals(latest)) {
      LOG.warn("Cannot read topic {}: {}", link.topic(), reason);
    }
    latest = finding;
  }
}
