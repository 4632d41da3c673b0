package io.tidemark.connectors.sink;

import io.tidemark.connectors.kafka.client.BlockingRequests;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.AddPartitionsToTxnRequest;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the markers that end transactions, which Kafka's clients hide. All calls block.
 */
final class BrokerLogs implements AutoCloseable {
  private static final short LAST_FETCH_WITH_TOPIC_NAMES = 12;

  /** Kafka 3.6 and 3.7 read tiered storage only while a fetch waits. A request may take 5 s. */
  private static final int WAIT_MILLIS = 4000;

  private final BlockingRequests requests;

  BrokerLogs(KafkaSink sink) {
    requests = sink.newRequests();
  }

  /** Reads the batch at an offset, and as many more as fit. The reader may not keep their bytes. */
  <T> T fetch(
      @Nullable Node leader,
      TopicPartition partition,
      long offset,
      int bytes,
      IsolationLevel isolation,
      Function<PartitionData, T> reader)
      throws ExecutionException, InterruptedException {
    if (leader == null || leader.isEmpty()) {
      throw Errors.LEADER_NOT_AVAILABLE.exception();
    }
    var wanted =
        new FetchRequest.PartitionData(
            Uuid.ZERO_UUID, offset, FetchRequest.INVALID_LOG_START_OFFSET, bytes, Optional.empty());
    return requests.ask(
        leader,
        FetchRequest.Builder.forConsumer(
                LAST_FETCH_WITH_TOPIC_NAMES, WAIT_MILLIS, 1, Map.of(partition, wanted))
            .isolationLevel(isolation),
        FetchResponse.class,
        answer ->
            reader.apply(
                succeeded(answer).data().responses().stream()
                    .flatMap(topic -> topic.partitions().stream())
                    .findAny()
                    // A login that is over its quota gets nothing.
                    .orElseGet(PartitionData::new)));
  }

  /**
   * Returns whether consumers are told that a record was aborted. That is not known of one that is
   * gone, or that this login may not read.
   */
  boolean isAborted(@Nullable Node leader, TopicPartition partition, long offset)
      throws ExecutionException, InterruptedException {
    Patience patience = new Patience();
    try {
      while (true) {
        Optional<Boolean> verdict =
            fetch(
                leader,
                partition,
                offset,
                1,
                IsolationLevel.READ_COMMITTED,
                answer -> isAbortedIn(answer, offset));
        if (verdict.isPresent()) {
          return verdict.get();
        }
        patience.pause(
            "offset %d of partition %s cannot be read back".formatted(offset, partition));
      }
    } catch (ExecutionException e) {
      if (e.getCause() instanceof AuthorizationException
          || e.getCause() instanceof OffsetOutOfRangeException) {
        return false;
      }
      throw e;
    }
  }

  private static Optional<Boolean> isAbortedIn(PartitionData answer, long offset) {
    var batches = FetchResponse.recordsOrFail(answer).batchIterator();
    if (answer.lastStableOffset() <= offset || !batches.hasNext()) {
      return Optional.empty();
    }
    return Optional.of(
        batches.peek().baseOffset() <= offset
            && Stream.ofNullable(answer.abortedTransactions())
                .flatMap(List::stream)
                .anyMatch(aborted ->
                    aborted.producerId() == batches.peek().producerId()
                        && aborted.firstOffset() <= offset));
  }

  /** Ends a transaction that has no records, which puts a marker into each of some partitions. */
  void writeMarkers(Node coordinator, EndTxnRequestData end, List<TopicPartition> partitions)
      throws ExecutionException, InterruptedException {
    for (var request :
        List.of(
            AddPartitionsToTxnRequest.Builder.forClient(
                end.transactionalId(), end.producerId(), end.producerEpoch(), partitions),
            new EndTxnRequest.Builder(end, /* isTransactionV2Enabled= */ false))) {
      insist(coordinator, request);
    }
  }

  /** A transaction that is left open is aborted, with the committed records that hang before it. */
  private void insist(Node broker, AbstractRequest.Builder<?> request)
      throws ExecutionException, InterruptedException {
    Patience patience = new Patience();
    while (true) {
      try {
        var _ = requests.ask(broker, request, AbstractResponse.class, BrokerLogs::succeeded);
        return;
      } catch (ExecutionException | RetriableException e) {
        Throwable cause = e instanceof ExecutionException ? e.getCause() : e;
        if (!(cause instanceof RetriableException)) {
          throw e;
        }
        patience.pause("the end of a transaction cannot be written again: " + cause.getMessage());
      }
    }
  }

  private static <A extends AbstractResponse> A succeeded(A answer) {
    answer.errorCounts().keySet().forEach(Errors::maybeThrow);
    return answer;
  }

  @Override
  public void close() {
    requests.close();
  }
}
