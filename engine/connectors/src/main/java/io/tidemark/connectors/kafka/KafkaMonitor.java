package io.tidemark.connectors.kafka;

import io.tidemark.connectors.SourceMonitor.Cleanup;
import io.tidemark.connectors.SourceMonitor.Found;
import io.tidemark.connectors.SourceMonitor.Places;
import io.tidemark.connectors.SourceMonitor.Unreachable;
import io.tidemark.connectors.kafka.batch.Marks;
import io.tidemark.connectors.kafka.client.Brokers;
import io.tidemark.connectors.kafka.client.SharedQuestions;
import io.tidemark.connectors.kafka.client.TopicLink;
import io.tidemark.connectors.kafka.client.TopicLink.Layout;
import io.tidemark.connectors.kafka.client.TopicQuestions;
import io.tidemark.connectors.kafka.client.TopicQuestions.Offsets;
import io.tidemark.connectors.kafka.gaps.LeaderWatch;
import io.tidemark.connectors.kafka.gaps.TailWatch;
import io.tidemark.connectors.topic.TopicMonitor;
import io.tidemark.plan.source.LeaderProof;
import io.tidemark.plan.source.TailDoubt;
import io.tidemark.runtime.Clock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.apache.kafka.clients.RequestCompletionHandler;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks for a topic's offsets a few times a second. A leader that is cut off from its cluster goes
 * on answering with its old offsets, so they count only if every live replica still names it. All
 * topics begin their rounds at the same instants, so that they share the requests.
 */
final class KafkaMonitor implements TopicMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaMonitor.class);
  private static final long PERIOD_NANOS = ROUND.toNanos();

  /** A broker that is silent for this long counts as unreachable, before its request times out. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long SECOND_OPINION_NANOS = Duration.ofSeconds(5).toNanos();

  /** How long Kafka allows itself to find a time's offset in tiered storage. */
  private static final int LOOK_UP_MILLIS = 30_000;

  private static final Offsets STARTS =
      new Offsets(ListOffsetsRequest.EARLIEST_TIMESTAMP, IsolationLevel.READ_COMMITTED);
  private static final Offsets ENDS =
      new Offsets(ListOffsetsRequest.LATEST_TIMESTAMP, IsolationLevel.READ_COMMITTED);
  private static final Offsets WRITTEN_ENDS =
      new Offsets(ListOffsetsRequest.LATEST_TIMESTAMP, IsolationLevel.READ_UNCOMMITTED);

  /** A question about where the source begins. A broker may take long over it. */
  private record LookUp(Node leader, long which, Places chosen) {}

  /** The questions about one layout, and what their answers come to. */
  private static final class Round {
    final Layout layout;
    final long startNanos;
    final Deque<LookUp> unsent = new ArrayDeque<>();
    final List<StartSearch> toFetch = new ArrayList<>();
    final List<Node> awaited = new ArrayList<>();
    Finding finding;

    /** How many shared questions are open. The look-ups follow them. */
    int shared;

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
  private final Clock clock;
  private final TailWatch tails = new TailWatch();
  private final LeaderWatch leaders = new LeaderWatch(tails::wordOf);
  private @Nullable Round round;
  private @Nullable Found lastFound;
  private volatile @Nullable Places began;
  private long nextRoundNanos;
  private long secondOpinionNanos;
  private long tailsAskedNanos;

  private volatile Finding latest = new Unreachable("no answer from the brokers yet");

  private KafkaMonitor(TopicLink link, long startAt, Clock clock) {
    this.clock = clock;
    this.link = link;
    this.startAt = startAt;
    nextRoundNanos = clock.nanos();
    secondOpinionNanos = clock.nanos();
  }

  static KafkaMonitor start(TopicLink link, long startAt, Clock clock) {
    KafkaMonitor monitor = new KafkaMonitor(link, startAt, clock);
    link.start(monitor::step);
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
  public SortedMap<Integer, TailDoubt> doubtsAbout(Places read) {
    Layout layout = link.layout();
    return layout == null ? new TreeMap<>() : tails.doubtsAbout(read, layout);
  }

  @Override
  public int[] marksAt(Places read) {
    return tails.marksAt(read);
  }

  @Override
  public @Nullable SortedMap<Integer, LeaderProof> leaderProofs(
      Places read, @Nullable SortedMap<Integer, LeaderProof> before) {
    return leaders.proofs(read, before);
  }

  @Override
  public void hasBegunAt(long[] offsets) {
    began = new Places(offsets, new int[0]);
  }

  @Override
  public void close() {
    link.close();
  }

  private long step() {
    long tickNanos = tickAfter(clock.nanos());
    if (clock.nanos() - secondOpinionNanos > SECOND_OPINION_NANOS) {
      secondOpinionNanos = clock.nanos();
      link.refreshElsewhere();
    }
    Layout layout = link.layout();
    if (layout != null && tickNanos != tailsAskedNanos) {
      // Apart from the rounds, which one partition without a leader holds up.
      tailsAskedNanos = tickNanos;
      tails.ask(link, layout);
    }
    if (layout == null) {
      String problem = link.problem();
      publish(problem == null ? latest : new Unreachable(problem, link.isTopicMissing()));
    } else if (isDue() && advance(layout) && isDue()) {
      // Slow rounds follow each other at once, which also brings those of all topics together.
      advance(layout);
    }
    return tickNanos;
  }

  private boolean isDue() {
    return clock.nanos() - nextRoundNanos >= 0;
  }

  private static long tickAfter(long nanos) {
    return (Math.floorDiv(nanos, PERIOD_NANOS) + 1) * PERIOD_NANOS;
  }

  /** Returns whether the round is over. One about leaders that have since changed starts again. */
  private boolean advance(Layout layout) {
    Round current =
        round != null && round.isAbout(layout) && (began == null || round.searching.isEmpty())
            ? round
            : start(layout);
    round = current;
    if (current.shared == 0) {
      current.unsent.removeIf(lookUp -> trySend(current, lookUp));
      current.toFetch.removeIf(search -> trySend(current, search));
    }
    if (current.awaited.isEmpty()) {
      if (current.finding instanceof Found found) {
        leaders.see(current.layout, found);
      }
      publish(current.finding);
      round = null;
      nextRoundNanos = tickAfter(current.startNanos);
      if (current.finding instanceof Unreachable) {
        link.refreshElsewhere();
      } else {
        link.brokers().closeAll();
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
                  : link.shared(slow).trouble()));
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
                link.identityOf(layout),
                starts.offsets(),
                ends.offsets(),
                written.offsets(),
                /* mayShrink= */ true,
                clock.wallMillis(),
                Cleanup.UNKNOWN,
                null));
    for (Node broker : layout.replicas()) {
      ask(
          started,
          broker,
          TopicQuestions.METADATA,
          link.topic(),
          answer -> confirm(broker, answer));
      if (layout.leaders().containsValue(broker)) {
        askForOffsets(started, broker, STARTS, starts);
        askForOffsets(started, broker, ENDS, ends);
        askForOffsets(started, broker, WRITTEN_ENDS, written);
      }
    }
    askForCleanup(started);
    askWhereToBegin(started);
    started.unsent.forEach(lookUp -> started.awaited.add(lookUp.leader()));
    return started;
  }

  private static Places places(Layout layout) {
    return new Places(new long[layout.partitions()], new int[layout.partitions()]);
  }

  /** A broker that lags behind the others knows of no later leader, which is all that is asked. */
  private @Nullable String confirm(Node broker, TopicQuestions.@Nullable Description answer) {
    String problem = link.learn(broker, answer);
    return TopicLink.OUTDATED.equals(problem) ? null : problem;
  }

  /** A partition with no record at or after the option's time begins at its end. */
  private void askWhereToBegin(Round asking) {
    if (startAt == ListOffsetsRequest.EARLIEST_TIMESTAMP
        || !(asking.finding instanceof Found found)) {
      return;
    }
    Places settled = began;
    if (settled != null) {
      asking.finding = found.beginningAt(settled);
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
    for (Node leader : new LinkedHashSet<>(asking.layout.leaders().values())) {
      asking.unsent.add(new LookUp(leader, ListOffsetsRequest.LATEST_TIMESTAMP, chosen));
    }
  }

  /** Asks a shared question, whose reader returns what is wrong with the answer, or null. */
  private <Q, A> void ask(
      Round asking,
      Node broker,
      SharedQuestions.Kind<Q, A> kind,
      Q part,
      Function<@Nullable A, @Nullable String> reader) {
    asking.awaited.add(broker);
    asking.shared++;
    link.ask(
        broker,
        kind,
        part,
        answer -> {
          asking.shared--;
          settle(asking, broker, reader.apply(answer));
        });
  }

  private void askForCleanup(Round asking) {
    Node broker = asking.layout.leaders().values().iterator().next();
    ask(
        asking,
        broker,
        TopicQuestions.CLEANUP,
        link.topic(),
        answer -> {
          if (answer == null) {
            return link.shared(broker).trouble();
          }
          if (asking.finding instanceof Found found) {
            asking.finding = found.with(TopicQuestions.cleanupIn(answer));
          }
          return null;
        });
  }

  private void askForOffsets(Round asking, Node leader, Offsets kind, Places answers) {
    ask(
        asking,
        leader,
        kind,
        kind.of(link.topic(), asking.layout, leader),
        answer ->
            answer == null ? link.shared(leader).trouble() : readOffsets(leader, answer, answers));
  }

  private @Nullable String readOffsets(
      Node leader, ListOffsetsTopicResponse topic, Places answers) {
    for (var partition : topic.partitions()) {
      Errors error = Errors.forCode(partition.errorCode());
      if (error != Errors.NONE) {
        link.shared(leader).doubt();
        link.brokers().doubt(leader);
        return "partition " + partition.partitionIndex() + ": " + error.message();
      }
      if (partition.offset() != ListOffsetsResponse.UNKNOWN_OFFSET) {
        answers.offsets()[partition.partitionIndex()] = partition.offset();
        answers.marks()[partition.partitionIndex()] = Marks.atMost(partition.leaderEpoch());
      }
    }
    return null;
  }

  /** Returns whether the look-up is dealt with: sent, or given up. */
  private boolean trySend(Round asking, LookUp lookUp) {
    Node leader = lookUp.leader();
    boolean byTime = lookUp.which() >= 0;
    Places answers = byTime ? places(asking.layout) : lookUp.chosen();
    if (byTime) {
      Arrays.fill(answers.offsets(), ListOffsetsResponse.UNKNOWN_OFFSET);
    }
    // What is committed ends at the first open transaction, however much has been written since.
    Offsets kind = new Offsets(lookUp.which(), IsolationLevel.READ_UNCOMMITTED);
    return trySend(
        asking,
        leader,
        kind.request(List.of(kind.of(link.topic(), asking.layout, leader))),
        byTime ? LOOK_UP_MILLIS : 0,
        response -> {
          ListOffsetsTopicResponse answer = kind.answers(response).apply(link.topic());
          String problem =
              answer == null
                  ? link.brokers().trouble(leader)
                  : readOffsets(leader, answer, answers);
          if (problem != null || startAt < 0 || !(asking.finding instanceof Found found)) {
            settle(asking, leader, problem);
          } else if (byTime) {
            goOn(
                asking,
                new StartSearch(
                    leader,
                    asking.layout,
                    startAt,
                    answers.offsets(),
                    found.ends(),
                    lookUp.chosen()),
                null);
          } else {
            asking.searching.add(leader);
            asking.unsent.add(new LookUp(leader, startAt, lookUp.chosen()));
          }
        });
  }

  private boolean trySend(Round asking, StartSearch search) {
    return trySend(
        asking,
        search.leader,
        search.request(link.topic()),
        LOOK_UP_MILLIS,
        response ->
            goOn(
                asking,
                search,
                response.responseBody() instanceof FetchResponse answer
                    ? search.take(answer)
                    : link.brokers().trouble(search.leader)));
  }

  private boolean trySend(
      Round asking,
      Node leader,
      AbstractRequest.Builder<?> request,
      int waitMillis,
      RequestCompletionHandler handler) {
    Brokers brokers = link.brokers();
    // Read first, because asking for readiness starts the next attempt to connect.
    boolean failed = brokers.failed(leader);
    if (brokers.ready(leader)) {
      brokers.send(leader, request, waitMillis, handler);
      return true;
    } else if (failed) {
      settle(asking, leader, brokers.trouble(leader));
    }
    return failed;
  }

  private void goOn(Round asking, StartSearch search, @Nullable String problem) {
    if (problem != null || search.isOver()) {
      settle(asking, search.leader, problem);
    } else {
      asking.toFetch.add(search);
    }
  }

  /** The first problem is the cause, and later ones mostly follow from it. */
  private void settle(Round asking, Node broker, @Nullable String problem) {
    asking.searching.remove(broker);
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
