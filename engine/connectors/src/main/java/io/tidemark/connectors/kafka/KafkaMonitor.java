package io.tidemark.connectors.kafka;

import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.SourceType;
import io.tidemark.connectors.kafka.TopicLink.Layout;
import io.tidemark.runtime.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Function;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks for a topic's offsets a few times a second. A leader that is cut off from its cluster goes
 * on answering with its old offsets, so they count only if every live replica still names it.
 */
final class KafkaMonitor implements SourceMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaMonitor.class);
  private static final long PAUSE_NANOS = Duration.ofMillis(200).toNanos();

  /** A broker that is silent for this long counts as unreachable, before its request times out. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long SECOND_OPINION_NANOS = Duration.ofSeconds(5).toNanos();

  /** How long Kafka allows itself to find a time's offset in tiered storage. */
  private static final int LOOK_UP_MILLIS = 30_000;

  /** A request, and what takes its answer and returns what is wrong with it, or null. */
  private record Question(
      Node broker,
      AbstractRequest.Builder<?> request,
      int waitMillis,
      Function<ClientResponse, @Nullable String> reader) {
    Question(
        Node broker,
        AbstractRequest.Builder<?> request,
        Function<ClientResponse, @Nullable String> reader) {
      this(broker, request, 0, reader);
    }
  }

  /** The questions about one layout, and what their answers come to. */
  private static final class Round {
    final Layout layout;
    final long startNanos;
    final List<Question> unsent = new ArrayList<>();
    final List<Node> awaited = new ArrayList<>();
    Finding finding;

    /** The brokers that are looking up an offset by time. */
    final List<Node> searching = new ArrayList<>();

    Round(Layout layout, long startNanos, Finding finding) {
      this.layout = layout;
      this.startNanos = startNanos;
      this.finding = finding;
    }

    /** Brokers may disagree on who is live, which must not keep a round from ending. */
    boolean isAbout(Layout other) {
      return layout.id().equals(other.id()) && layout.leaderEpochs().equals(other.leaderEpochs());
    }
  }

  private final TopicLink link;
  private final long startAt;
  private final LinkThread thread;
  private final Clock clock;
  private @Nullable Round round;
  private @Nullable Found lastFound;
  private long nextRoundNanos;
  private long secondOpinionNanos;

  private volatile Finding latest = new Unreachable("no answer from the brokers yet");

  private KafkaMonitor(TopicLink link, long startAt, Clock clock) {
    this.clock = clock;
    this.link = link;
    this.startAt = startAt;
    thread = new LinkThread(link);
    nextRoundNanos = clock.nanos();
    secondOpinionNanos = clock.nanos();
  }

  static KafkaMonitor start(TopicLink link, long startAt, SourceType.Surroundings surroundings) {
    KafkaMonitor monitor = new KafkaMonitor(link, startAt, surroundings.clock());
    monitor.thread.start("kafka-monitor", surroundings, monitor::step);
    return monitor;
  }

  @Override
  public Finding latest() {
    return latest;
  }

  @Override
  public @Nullable Sighting sighting() {
    return link.sighting();
  }

  @Override
  public void close() {
    thread.stop();
  }

  private void step() {
    if (clock.nanos() - secondOpinionNanos > SECOND_OPINION_NANOS) {
      secondOpinionNanos = clock.nanos();
      link.refreshElsewhere();
    }
    Layout layout = link.layout();
    if (layout == null) {
      String problem = link.problem();
      publish(problem == null ? latest : new Unreachable(problem, link.isTopicMissing()));
    } else if (clock.nanos() - nextRoundNanos >= 0 && advance(layout)) {
      nextRoundNanos = clock.nanos() + PAUSE_NANOS;
    }
    link.poll(Math.max(nextRoundNanos - clock.nanos(), TopicLink.RETRY_NANOS));
  }

  /** Returns whether the round is over. One about leaders that have since changed starts again. */
  private boolean advance(Layout layout) {
    Round current = round != null && round.isAbout(layout) ? round : start(layout);
    round = current;
    current.unsent.removeIf(question -> trySend(current, question));
    if (current.awaited.isEmpty()) {
      publish(current.finding);
      round = null;
      if (current.finding instanceof Unreachable) {
        link.refreshElsewhere();
      }
      return true;
    }
    if (clock.nanos() - current.startNanos > PATIENCE_NANOS) {
      Node slow = current.awaited.getFirst();
      publish(
          new Unreachable(
              current.searching.contains(slow)
                  ? "the broker at %s:%d is still looking up the offsets of start_at"
                      .formatted(slow.host(), slow.port())
                  : link.brokers().trouble(slow)));
      link.refreshElsewhere();
    }
    return false;
  }

  private Round start(Layout layout) {
    if (layout.leaders().size() < layout.partitions()) {
      return new Round(
          layout,
          clock.nanos(),
          new Unreachable("a partition of topic \"" + link.topic() + "\" has no leader"));
    }
    Places starts = places(layout);
    Places ends = places(layout);
    Places written = places(layout);
    Round started =
        new Round(
            layout,
            clock.nanos(),
            new Found(
                layout.identity(),
                starts.offsets(),
                ends.offsets(),
                written.offsets(),
                /* mayShrink= */ true,
                clock.wallMillis(),
                Cleanup.UNKNOWN,
                null));
    for (Node broker : layout.replicas()) {
      started.unsent.add(new Question(broker, link.question(), answer -> confirm(broker, answer)));
      if (layout.leaders().containsValue(broker)) {
        started.unsent.add(
            offsets(
                layout,
                broker,
                ListOffsetsRequest.EARLIEST_TIMESTAMP,
                starts,
                IsolationLevel.READ_COMMITTED));
        started.unsent.add(
            offsets(
                layout,
                broker,
                ListOffsetsRequest.LATEST_TIMESTAMP,
                ends,
                IsolationLevel.READ_COMMITTED));
        started.unsent.add(
            offsets(
                layout,
                broker,
                ListOffsetsRequest.LATEST_TIMESTAMP,
                written,
                IsolationLevel.READ_UNCOMMITTED));
      }
    }
    started.unsent.add(cleanup(started));
    askWhereToBegin(started);
    started.unsent.forEach(question -> started.awaited.add(question.broker()));
    return started;
  }

  private static Places places(Layout layout) {
    return new Places(new long[layout.partitions()], new int[layout.partitions()]);
  }

  /** A broker that lags behind the others knows of no later leader, which is all that is asked. */
  private @Nullable String confirm(Node broker, ClientResponse answer) {
    String problem = link.learn(broker, answer);
    return TopicLink.OUTDATED.equals(problem) ? null : problem;
  }

  /** A partition with no record at or after the option's time begins at its end. */
  private void askWhereToBegin(Round asking) {
    if (startAt == ListOffsetsRequest.EARLIEST_TIMESTAMP
        || !(asking.finding instanceof Found found)) {
      return;
    }
    Found before = lastFound;
    if (before != null
        && before.chosen() != null
        && before.identity().equals(found.identity())
        && before.ends().length == found.ends().length) {
      asking.finding = found.beginningAt(before.chosen());
      return;
    }
    Places chosen = places(asking.layout);
    asking.finding = found.beginningAt(chosen);
    // What is committed ends at the first open transaction, however much has been written since.
    IsolationLevel all = IsolationLevel.READ_UNCOMMITTED;
    for (Node leader : new LinkedHashSet<>(asking.layout.leaders().values())) {
      asking.unsent.add(
          offsets(asking.layout, leader, ListOffsetsRequest.LATEST_TIMESTAMP, chosen, all));
      if (startAt != ListOffsetsRequest.LATEST_TIMESTAMP) {
        asking.unsent.add(offsets(asking.layout, leader, startAt, chosen, all));
      }
    }
  }

  private Question cleanup(Round asking) {
    Node broker = asking.layout.leaders().values().iterator().next();
    return new Question(
        broker,
        TopicQuestions.cleanup(link.topic()),
        response -> {
          if (!(response.responseBody() instanceof DescribeConfigsResponse answer)) {
            return link.brokers().trouble(broker);
          }
          for (var topic : answer.data().results()) {
            if (asking.finding instanceof Found found) {
              asking.finding = found.with(TopicQuestions.cleanupIn(topic));
            }
          }
          return null;
        });
  }

  private Question offsets(
      Layout layout, Node leader, long which, Places answers, IsolationLevel seen) {
    return new Question(
        leader,
        TopicQuestions.offsets(link.topic(), layout, leader, which, seen),
        which < 0 ? 0 : LOOK_UP_MILLIS,
        response -> readOffsets(leader, response, answers));
  }

  private @Nullable String readOffsets(Node leader, ClientResponse response, Places answers) {
    if (!(response.responseBody() instanceof ListOffsetsResponse offsets)) {
      return link.brokers().trouble(leader);
    }
    for (var topic : offsets.topics()) {
      for (var partition : topic.partitions()) {
        Errors error = Errors.forCode(partition.errorCode());
        if (error != Errors.NONE) {
          link.brokers().doubt(leader);
          return "partition " + partition.partitionIndex() + ": " + error.message();
        }
        if (partition.offset() != ListOffsetsResponse.UNKNOWN_OFFSET) {
          answers.offsets()[partition.partitionIndex()] = partition.offset();
          answers.marks()[partition.partitionIndex()] = Marks.atMost(partition.leaderEpoch());
        }
      }
    }
    return null;
  }

  /** Returns whether the question is dealt with: sent, or given up. */
  private boolean trySend(Round asking, Question question) {
    Brokers brokers = link.brokers();
    Node broker = question.broker();
    // Read first, because asking for readiness starts the next attempt to connect.
    boolean failed = brokers.failed(broker);
    if (brokers.ready(broker)) {
      if (question.waitMillis() > 0) {
        asking.searching.add(broker);
      }
      brokers.send(
          broker,
          question.request(),
          question.waitMillis(),
          response -> {
            asking.searching.remove(broker);
            settle(asking, broker, question.reader().apply(response));
          });
      return true;
    }
    if (failed) {
      settle(asking, broker, brokers.trouble(broker));
    }
    return failed;
  }

  /** The first problem is the cause, and later ones mostly follow from it. */
  private void settle(Round asking, Node broker, @Nullable String problem) {
    if (asking.awaited.remove(broker) && problem != null && asking.finding instanceof Found) {
      asking.finding = new Unreachable(problem, link.isTopicMissing());
    }
  }

  private void publish(Finding finding) {
    if (finding instanceof Unreachable(String reason, _) && !finding.equals(latest)) {
      LOG.warn("Cannot read topic {}: {}", link.topic(), reason);
    }
    latest = finding;
    lastFound = finding instanceof Found found ? found : lastFound;
  }
}
