package io.tidemark.connectors.sink;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.SinkFailure;
import io.tidemark.connectors.kafka.client.BlockingRequests;
import io.tidemark.plan.catalog.SinkProgress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTransactionsResult;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.ListTransactionsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.TransactionalIdNotFoundException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Asks a sink's brokers about topics and writers. All calls block. */
final class SinkBrokers implements AutoCloseable {
  /** An open transaction may be the one that writes a lost commit again. A fence would abort it. */
  private static final Duration GRACE = Duration.ofSeconds(1);

  /** Of the partitions that hold the state of transactions. Brokers have 50 by default. */
  private static final int MOST_COORDINATORS = 1000;

  final Admin admin;
  private final KafkaSink sink;

  SinkBrokers(KafkaSink sink) {
    this.sink = sink;
    admin = Admin.create(sink.clientSettings());
  }

  /** Asks for the sink's own topic, which a producer's question might create. */
  TopicDescription describeTarget() throws ExecutionException, InterruptedException {
    return describe(sink.topic)
        .orElseThrow(() ->
            new SinkFailure(SinkFailure.Kind.MISSING, "topic " + sink.topic + " does not exist"));
  }

  /** Allows for a topic that has just been created, of which brokers learn a moment later. */
  TopicDescription awaitTarget() throws ExecutionException, InterruptedException {
    long deadline = System.nanoTime() + KafkaSink.TIMEOUT.toNanos() / 3;
    while (describe(sink.topic).isEmpty() && System.nanoTime() - deadline < 0) {
      Thread.sleep(100);
    }
    return describeTarget();
  }

  Optional<TopicDescription> describe(String topic)
      throws ExecutionException, InterruptedException {
    return unless(
            admin.describeTopics(List.of(topic)).allTopicNames(),
            UnknownTopicOrPartitionException.class)
        .map(topics -> topics.get(topic));
  }

  static int replicasOf(TopicDescription topic) {
    return topic.partitions().getFirst().replicas().size();
  }

  boolean hasRecords(TopicDescription topic) throws ExecutionException, InterruptedException {
    Map<TopicPartition, OffsetSpec> asked = new HashMap<>();
    topic
        .partitions()
        .forEach(each ->
            asked.put(new TopicPartition(topic.name(), each.partition()), OffsetSpec.earliest()));
    var starts = admin.listOffsets(asked).all().get();
    return endsOf(asked.keySet(), IsolationLevel.READ_UNCOMMITTED).entrySet().stream()
        .anyMatch(
            end -> end.getValue().offset() > requireNonNull(starts.get(end.getKey())).offset());
  }

  /** Asks where partitions end for a consumer. */
  Map<TopicPartition, ListOffsetsResultInfo> endsOf(
      Collection<TopicPartition> partitions, IsolationLevel isolation)
      throws ExecutionException, InterruptedException {
    Map<TopicPartition, OffsetSpec> asked = new HashMap<>();
    partitions.forEach(partition -> asked.put(partition, OffsetSpec.latest()));
    return admin.listOffsets(asked, new ListOffsetsOptions(isolation)).all().get();
  }

  long offsetOf(TopicPartition partition, OffsetSpec which)
      throws ExecutionException, InterruptedException {
    return admin.listOffsets(Map.of(partition, which)).partitionResult(partition).get().offset();
  }

  Node node(int id) throws ExecutionException, InterruptedException {
    return admin.describeCluster().nodes().get().stream()
        .filter(node -> node.id() == id)
        .findAny()
        .orElseThrow(Errors.BROKER_NOT_AVAILABLE::exception);
  }

  /**
   * Returns the names of the slices that have lately had a writer. That takes Kafka 3.0.
   *
   * @param producerIds those that are wanted, or none for all
   */
  List<String> knownSlices(List<Long> producerIds) throws ExecutionException, InterruptedException {
    List<TransactionListing> listings = new ArrayList<>();
    var wanted = new ListTransactionsOptions().filterProducerIds(producerIds);
    for (var answer : admin.listTransactions(wanted).byBrokerId().get().entrySet()) {
      try {
        unless(answer.getValue(), UnsupportedVersionException.class).ifPresent(listings::addAll);
      } catch (ExecutionException e) {
        if (mayCoordinate(answer.getKey())) {
          throw e;
        }
      }
    }
    return listings.stream()
        .map(TransactionListing::transactionalId)
        .filter(id -> id.startsWith(SinkProgress.Identity.SLICE_PREFIX))
        .toList();
  }

  private boolean mayCoordinate(int broker) throws ExecutionException, InterruptedException {
    try {
      return describe(Topic.TRANSACTION_STATE_TOPIC_NAME)
          .map(topic ->
              topic.partitions().stream()
                  .anyMatch(
                      partition -> partition.leader() != null && partition.leader().id() == broker))
          .orElse(true);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof AuthorizationException) {
        return mayCoordinateAnyName(broker);
      }
      throw e;
    }
  }

  /**
   * Needs no more rights than a slice has. A name's hash chooses its coordinator, and these names
   * have consecutive hashes.
   */
  private boolean mayCoordinateAnyName(int broker) throws ExecutionException, InterruptedException {
    Optional<Node> other =
        admin.describeCluster().nodes().get().stream().filter(n -> n.id() != broker).findAny();
    if (other.isEmpty()) {
      return true;
    }
    var names =
        new FindCoordinatorRequestData()
            .setKeyType(FindCoordinatorRequest.CoordinatorType.TRANSACTION.id())
            .setCoordinatorKeys(
                IntStream.range(0, MOST_COORDINATORS)
                    .mapToObj(i -> SinkProgress.Identity.SLICE_PREFIX + (char) ('a' + i))
                    .toList());
    try (BlockingRequests requests = sink.newRequests()) {
      return requests.ask(
          other.get(),
          new FindCoordinatorRequest.Builder(names),
          FindCoordinatorResponse.class,
          answer ->
              answer.coordinators().stream()
                  .anyMatch(each ->
                      each.errorCode() == Errors.NONE.code()
                          ? each.nodeId() == broker
                          : each.errorCode() != Errors.COORDINATOR_NOT_AVAILABLE.code()));
    }
  }

  /**
   * Ends the transactions of other slices' writers, as far as this login may. One that is still
   * wanted opens again, and loses nothing.
   */
  void fence(Collection<String> slices) throws ExecutionException, InterruptedException {
    // All slices of a new sink do this at once, and would hold each other up over the same one.
    List<String> shuffled = new ArrayList<>(slices);
    Collections.shuffle(shuffled);
    long startedNanos = System.nanoTime();
    for (var left = unfenced(shuffled); !left.isEmpty(); left = unfenced(left.keySet())) {
      if (left.containsValue(TransactionState.ONGOING)
          && System.nanoTime() - startedNanos < GRACE.toNanos()) {
        Thread.sleep(GRACE.dividedBy(20));
        continue;
      }
      String next = left.pollLastEntry().getKey();
      var _ =
          unless(
              admin.fenceProducers(List.of(next)).producerId(next), AuthorizationException.class);
    }
  }

  /**
   * A writer commits as it opens, so an id that has had no transaction since it was fenced has
   * none.
   */
  private SequencedMap<String, TransactionState> unfenced(Collection<String> slices)
      throws ExecutionException, InterruptedException {
    DescribeTransactionsResult answers = admin.describeTransactions(slices);
    SequencedMap<String, TransactionState> found = new LinkedHashMap<>();
    for (String slice : slices) {
      try {
        unless(
                answers.description(slice),
                TransactionalIdNotFoundException.class,
                AuthorizationException.class)
            .filter(description -> description.state() != TransactionState.EMPTY)
            .ifPresent(description -> found.put(slice, description.state()));
      } catch (ExecutionException e) {
        if (!(e.getCause() instanceof UnsupportedVersionException)) {
          throw e;
        }
        found.put(slice, TransactionState.UNKNOWN);
      }
    }
    return found;
  }

  KafkaConsumer<String, String> newConsumer(IsolationLevel isolation, String offsetReset) {
    Map<String, Object> settings = sink.clientSettings();
    settings.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, isolation.toString());
    settings.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, offsetReset);
    settings.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
    settings.put(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, 20);
    return new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
  }

  /** Waits for an answer, and returns nothing if it is one of the expected errors. */
  static <T> Optional<T> unless(Future<T> answer, Class<?>... expected)
      throws ExecutionException, InterruptedException {
    try {
      return Optional.of(answer.get());
    } catch (ExecutionException e) {
      if (List.of(expected).stream().anyMatch(kind -> kind.isInstance(e.getCause()))) {
        return Optional.empty();
      }
      throw e;
    }
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }
}
