package io.tidemark.connectors.kafka.client;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.SourceMonitor.Sighting;
import io.tidemark.connectors.SourceType;
import io.tidemark.runtime.Clock;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;

/**
 * The way to a topic's brokers, and the latest word on who leads its partitions. It belongs to its
 * {@link LinkThread}.
 */
public final class TopicLink implements AutoCloseable {
  public static final String OUTDATED =
      "a broker names older leaders, or fewer partitions, than before";

  /** How soon to look again at a connection that is not ready. */
  public static final long RETRY_NANOS = Duration.ofMillis(20).toNanos();

  private static final long REFRESH_PAUSE_NANOS = Duration.ofMillis(100).toNanos();

  /**
   * One broker's description of the topic.
   *
   * @param leaders by partition; one that has no leader is absent
   * @param leaderEpochs by partition; each rises when its leader changes
   * @param replicas the live brokers that hold a partition, and so could come to lead it
   */
  public record Layout(
      Uuid id,
      int partitions,
      Map<Integer, Node> leaders,
      Map<Integer, Integer> leaderEpochs,
      Set<Node> replicas) {
    /** Returns -1 if the broker has named none. */
    public int leaderEpoch(int partition) {
      return leaderEpochs.getOrDefault(partition, -1);
    }

    boolean isOlderThan(Layout other) {
      return id.equals(other.id)
          && (partitions < other.partitions
              || leaderEpochs.entrySet().stream()
                  .anyMatch(epoch ->
                      epoch.getValue() < other.leaderEpochs.getOrDefault(epoch.getKey(), 0)));
    }
  }

  private final TopicAddress address;
  private final Clock clock;
  private final LinkThreads threads;
  private final LinkThread thread;
  private final Brokers brokers;
  private final AtomicBoolean scheduled = new AtomicBoolean();
  private final AtomicBoolean closed = new AtomicBoolean();
  private volatile @Nullable LongSupplier work;
  private List<Node> contacts;
  private int contactIndex;
  private boolean refreshWanted = true;
  private @Nullable Node asked;
  private long nextRefreshNanos;
  private volatile @Nullable Layout layout;
  private @Nullable String problem;
  private @Nullable Duration roundTrip;
  private boolean topicIsMissing;
  private volatile @Nullable Sighting sighting;

  public TopicLink(
      TopicAddress address, LinkThreads.Job job, SourceType.Surroundings surroundings) {
    this.address = address;
    clock = surroundings.clock();
    threads = LinkThreads.of(surroundings);
    thread = threads.join(address, job, surroundings);
    brokers = new Brokers(thread.connections, this::schedule);
    contacts = address.seeds();
    nextRefreshNanos = clock.nanos();
  }

  /** Has its thread repeat some work, which returns when it is next due at the latest. */
  public void start(LongSupplier step) {
    work = step;
    wakeUp();
  }

  /** Has the work done soon. Safe from any thread. */
  public void wakeUp() {
    schedule();
    thread.connections.wakeUp();
  }

  private void schedule() {
    if (!scheduled.getAndSet(true)) {
      thread.schedule(this);
    }
  }

  public String topic() {
    return address.topic();
  }

  /** See {@link io.tidemark.connectors.SourceMonitor.Found#identity}. */
  public String identityOf(Layout told) {
    return address.mirrors().identityOf(told.id().toString());
  }

  public Brokers brokers() {
    return brokers;
  }

  /** Asks a broker along with other topics. See {@link SharedQuestions#ask}. */
  public <Q, A> void ask(
      Node broker, SharedQuestions.Kind<Q, A> kind, Q part, Consumer<@Nullable A> handler) {
    thread.questions.ask(
        broker,
        kind,
        this,
        part,
        answer -> {
          schedule();
          handler.accept(answer);
        });
  }

  /** Returns the connection that those questions take. */
  public Connections.Connection shared(Node broker) {
    return thread.questions.connectionTo(broker);
  }

  /** Describes a broker's error for one of the partitions. */
  public String refusal(Node broker, Errors error) {
    return "the broker at %s:%d refuses to serve topic \"%s\": %s"
        .formatted(broker.host(), broker.port(), topic(), error.message());
  }

  /**
   * Returns the latest layout, if there is one. Each refresh gives a new object. Safe from any
   * thread.
   */
  public @Nullable Layout layout() {
    return layout;
  }

  /** Returns the latest layout's identity, if there is one. Safe from any thread. */
  public @Nullable Sighting sighting() {
    return sighting;
  }

  /** Returns the least time that an answer about the layout has taken. */
  public Duration roundTrip() {
    return roundTrip == null ? Duration.ZERO : roundTrip;
  }

  /** Returns why the latest attempt to refresh failed, or null if it did not. */
  public @Nullable String problem() {
    return problem;
  }

  /** Returns whether the last broker that was asked has no such topic. */
  public boolean isTopicMissing() {
    return topicIsMissing;
  }

  /** Asks for a new layout soon. Attempts go on until one succeeds. */
  public void refresh() {
    refreshWanted = true;
  }

  /** Asks another broker than last time, since one that is cut off keeps its old view. */
  public void refreshElsewhere() {
    if (!refreshing()) {
      contactIndex = (contactIndex + 1) % contacts.size();
      refresh();
    }
  }

  /** Returns how many addresses {@link #refreshElsewhere} goes round. */
  public int contacts() {
    return contacts.size();
  }

  public boolean refreshing() {
    return refreshWanted || asked != null;
  }

  /** Does what is due, and returns when more will be, unless it is closed. */
  OptionalLong step() {
    scheduled.set(false);
    if (closed.get()) {
      brokers.closeAll();
      return OptionalLong.empty();
    }
    String trouble = asked == null ? null : shared(asked).lastingTrouble();
    problem = trouble == null ? problem : trouble;
    topicIsMissing &= trouble == null;
    long dueNanos = requireNonNull(work).getAsLong();
    if (refreshWanted && asked == null) {
      if (clock.nanos() - nextRefreshNanos >= 0) {
        askForLayout(contacts.get(contactIndex % contacts.size()));
      } else if (nextRefreshNanos - dueNanos < 0) {
        dueNanos = nextRefreshNanos;
      }
    }
    return OptionalLong.of(dueNanos);
  }

  /** Ends its work and its connections soon. Safe from any thread. */
  @Override
  public void close() {
    if (!closed.getAndSet(true)) {
      wakeUp();
      threads.leave(thread);
    }
  }

  private void askForLayout(Node contact) {
    asked = contact;
    refreshWanted = false;
    ask(
        contact,
        TopicQuestions.METADATA,
        topic(),
        answer -> {
          asked = null;
          nextRefreshNanos = clock.nanos() + (answer == null ? RETRY_NANOS : REFRESH_PAUSE_NANOS);
          problem = learn(contact, answer);
          if (problem != null) {
            tryNextContact(problem);
          }
        });
  }

  /**
   * Takes the layout from a broker's answer, unless it is older than the one that is known. Returns
   * what is wrong with the answer, or null.
   */
  public @Nullable String learn(Node contact, TopicQuestions.@Nullable Description answer) {
    topicIsMissing = false;
    if (answer == null) {
      return shared(contact).trouble();
    }
    roundTrip =
        roundTrip == null || answer.took().compareTo(roundTrip) < 0 ? answer.took() : roundTrip;
    MetadataResponse.TopicMetadata topic = answer.topic();
    contacts =
        Stream.concat(address.seeds().stream(), answer.cluster().brokers().stream()).toList();
    if (topic.error() == Errors.UNKNOWN_TOPIC_OR_PARTITION) {
      topicIsMissing = true;
      return "topic \"" + topic() + "\" does not exist";
    } else if (topic.error() != Errors.NONE) {
      return "topic \"" + topic() + "\": " + topic.error().message();
    } else if (topic.topicId().equals(Uuid.ZERO_UUID)) {
      return "the brokers have no topic ids; Kafka 3.1 or later is needed";
    }
    Layout told = layoutOf(topic, answer.cluster());
    if (layout != null && told.isOlderThan(layout)) {
      return OUTDATED;
    }
    layout = told;
    sighting = new Sighting(identityOf(told), told.partitions(), answer.askedMillis());
    return null;
  }

  private static Layout layoutOf(MetadataResponse.TopicMetadata topic, MetadataResponse cluster) {
    Map<Integer, Node> live = cluster.brokersById();
    Map<Integer, Node> leaders = new TreeMap<>();
    Map<Integer, Integer> epochs = new TreeMap<>();
    Set<Node> replicas = new LinkedHashSet<>();
    for (MetadataResponse.PartitionMetadata partition : topic.partitionMetadata()) {
      partition.leaderId.map(live::get).ifPresent(node -> leaders.put(partition.partition(), node));
      partition.leaderEpoch.ifPresent(epoch -> epochs.put(partition.partition(), epoch));
      partition.replicaIds.stream().map(live::get).filter(Objects::nonNull).forEach(replicas::add);
    }
    return new Layout(topic.topicId(), topic.partitionMetadata().size(), leaders, epochs, replicas);
  }

  private void tryNextContact(String reason) {
    problem = reason;
    refreshWanted = true;
    contactIndex = (contactIndex + 1) % contacts.size();
  }
}
