package io.tidemark.connectors.kafka;

import io.tidemark.connectors.SourceMonitor.Sighting;
import io.tidemark.connectors.SourceType;
import io.tidemark.runtime.Clock;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;

/** Connections to a topic's brokers, and the latest word on who leads its partitions. */
final class TopicLink implements AutoCloseable {
  static final String OUTDATED = "a broker names older leaders, or fewer partitions, than before";

  /** How soon to look again at a connection that is not ready. */
  static final long RETRY_NANOS = Duration.ofMillis(20).toNanos();

  private static final long REFRESH_PAUSE_NANOS = Duration.ofMillis(100).toNanos();

  /**
   * One broker's description of the topic.
   *
   * @param leaders by partition; one that has no leader is absent
   * @param leaderEpochs by partition; each rises when its leader changes
   * @param replicas the live brokers that hold a partition, and so could come to lead it
   * @param isRedpanda whether the cluster's id says so
   */
  record Layout(
      Uuid id,
      int partitions,
      Map<Integer, Node> leaders,
      Map<Integer, Integer> leaderEpochs,
      Set<Node> replicas,
      boolean isRedpanda) {
    /** Returns -1 if the broker has named none. */
    int leaderEpoch(int partition) {
      return leaderEpochs.getOrDefault(partition, -1);
    }

    String identity() {
      return id.toString();
    }

    boolean isOlderThan(Layout other) {
      return id.equals(other.id)
          && (partitions < other.partitions
              || leaderEpochs.entrySet().stream()
                  .anyMatch(epoch ->
                      epoch.getValue() < other.leaderEpochs.getOrDefault(epoch.getKey(), 0)));
    }
  }

  private final KafkaSource source;
  private final Clock clock;
  private final Brokers brokers;
  private List<Node> contacts;
  private int contactIndex;
  private boolean refreshWanted = true;
  private boolean asking;
  private long nextRefreshNanos;
  private @Nullable Layout layout;
  private @Nullable String problem;
  private boolean topicIsMissing;
  private volatile @Nullable Sighting sighting;

  TopicLink(KafkaSource source, SourceType.Surroundings surroundings) {
    this.source = source;
    clock = surroundings.clock();
    brokers =
        new Brokers(
            FetchBudget.of(surroundings).receiveBuffers,
            new Addresses(task -> surroundings.blockingLoop().execute(task)),
            source.login());
    contacts = source.seeds();
    nextRefreshNanos = clock.nanos();
  }

  String topic() {
    return source.topic();
  }

  Brokers brokers() {
    return brokers;
  }

  /** Describes a broker's error for one of the partitions. */
  String refusal(Node broker, Errors error) {
    return "the broker at %s:%d refuses to serve topic \"%s\": %s"
        .formatted(broker.host(), broker.port(), topic(), error.message());
  }

  /** Returns the latest layout, if there is one. Each refresh gives a new object. */
  @Nullable Layout layout() {
    return layout;
  }

  /** Returns the latest layout's identity, if there is one. Safe from any thread. */
  @Nullable Sighting sighting() {
    return sighting;
  }

  /** Returns why the latest attempt to refresh failed, or null if it did not. */
  @Nullable String problem() {
    return problem;
  }

  /** Returns whether the last broker that was asked has no such topic. */
  boolean isTopicMissing() {
    return topicIsMissing;
  }

  /** Asks for a new layout soon. Attempts go on until one succeeds. */
  void refresh() {
    refreshWanted = true;
  }

  /** Asks another broker than last time, since one that is cut off keeps its old view. */
  void refreshElsewhere() {
    if (!refreshing()) {
      contactIndex = (contactIndex + 1) % contacts.size();
      refresh();
    }
  }

  /** Returns how many addresses {@link #refreshElsewhere} goes round. */
  int contacts() {
    return contacts.size();
  }

  boolean refreshing() {
    return refreshWanted || asking;
  }

  /** Waits up to this long for something to happen. */
  void poll(long nanos) {
    if (refreshWanted && !asking && clock.nanos() - nextRefreshNanos >= 0) {
      ask();
    }
    brokers.poll(refreshWanted && !asking ? Math.min(nanos, RETRY_NANOS) : nanos);
  }

  @Override
  public void close() {
    brokers.close();
  }

  private void ask() {
    Node contact = contacts.get(contactIndex % contacts.size());
    String trouble = brokers.lastingTrouble(contact);
    problem = trouble == null ? problem : trouble;
    topicIsMissing &= trouble == null;
    if (brokers.ready(contact)) {
      asking = true;
      refreshWanted = false;
      brokers.send(contact, question(), response -> onAnswer(contact, response));
    } else if (brokers.failed(contact)) {
      topicIsMissing = false;
      tryNextContact(brokers.trouble(contact));
    }
  }

  private void onAnswer(Node contact, ClientResponse response) {
    asking = false;
    nextRefreshNanos = clock.nanos() + REFRESH_PAUSE_NANOS;
    problem = learn(contact, response);
    if (problem != null) {
      tryNextContact(problem);
    }
  }

  MetadataRequest.Builder question() {
    return new MetadataRequest.Builder(List.of(topic()), /* allowAutoTopicCreation= */ false);
  }

  /**
   * Takes the layout from a broker's answer to the {@link #question}, unless it is older than the
   * one that is known. Returns what is wrong with the answer, or null.
   */
  @Nullable String learn(Node contact, ClientResponse response) {
    topicIsMissing = false;
    if (!(response.responseBody() instanceof MetadataResponse metadata)
        || metadata.topicMetadata().isEmpty()) {
      return brokers.trouble(contact);
    }
    MetadataResponse.TopicMetadata topic = metadata.topicMetadata().iterator().next();
    // Under other ids they get connections of their own, on which no fetch waits.
    Stream<Node> named =
        metadata.brokers().stream()
            .map(node -> new Node(Integer.MIN_VALUE / 2 + node.id(), node.host(), node.port()));
    contacts = Stream.concat(source.seeds().stream(), named).toList();
    if (topic.error() == Errors.UNKNOWN_TOPIC_OR_PARTITION) {
      topicIsMissing = true;
      return "topic \"" + topic() + "\" does not exist";
    } else if (topic.error() != Errors.NONE) {
      return "topic \"" + topic() + "\": " + topic.error().message();
    } else if (topic.topicId().equals(Uuid.ZERO_UUID)) {
      return "the brokers have no topic ids; Kafka 3.1 or later is needed";
    }
    Layout told = layoutOf(topic, metadata);
    if (layout != null && told.isOlderThan(layout)) {
      return OUTDATED;
    }
    layout = told;
    sighting =
        new Sighting(told.identity(), response.receivedTimeMs() - response.requestLatencyMs());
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
    boolean isRedpanda =
        Objects.requireNonNullElse(cluster.clusterId(), "").startsWith("redpanda.");
    return new Layout(
        topic.topicId(), topic.partitionMetadata().size(), leaders, epochs, replicas, isRedpanda);
  }

  private void tryNextContact(String reason) {
    problem = reason;
    refreshWanted = true;
    contactIndex = (contactIndex + 1) % contacts.size();
  }
}
