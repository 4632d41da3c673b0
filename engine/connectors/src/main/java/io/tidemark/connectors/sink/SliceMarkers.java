package io.tidemark.connectors.sink;

import io.tidemark.connectors.SinkFailure;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.DescribeProducersResult.PartitionProducerState;
import org.apache.kafka.clients.admin.FenceProducersResult;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.TransactionalIdNotFoundException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Makes sure that a slice's transactions have ended in each partition as they did for their
 * coordinator. A broker that crashes can lose the marker that says so, or never get it. The
 * transaction then hangs there: it holds up all consumers, and shares the fate of the slice's next
 * one. All calls block.
 */
final class SliceMarkers {
  private final KafkaSink sink;
  private final SinkBrokers brokers;
  private final String slice;
  private boolean isBlind;

  SliceMarkers(KafkaSink sink, SinkBrokers brokers, String slice) {
    this.sink = sink;
    this.brokers = brokers;
    this.slice = slice;
  }

  /** Waits until the coordinator is done with the last markers, and returns what it then says. */
  Optional<TransactionDescription> awaitEnd() throws ExecutionException, InterruptedException {
    Patience patience = new Patience();
    while (true) {
      Optional<TransactionDescription> found =
          SinkBrokers.unless(
              brokers.admin.describeTransactions(List.of(slice)).description(slice),
              TransactionalIdNotFoundException.class,
              UnsupportedVersionException.class);
      TransactionState state = found.map(TransactionDescription::state).orElse(null);
      if (state != TransactionState.PREPARE_COMMIT && state != TransactionState.PREPARE_ABORT) {
        return found;
      }
      patience.pause("the brokers have yet to finish the sink's last transaction");
    }
  }

  /**
   * Has the markers written that some partitions lack. If any do, that fences the slice's writer,
   * and so this fails.
   *
   * @param committedEnds where the slice's committed records end. Later ones were aborted.
   */
  void mend(Collection<TopicPartition> partitions, ToLongFunction<TopicPartition> committedEnds)
      throws ExecutionException, InterruptedException {
    if (hangingIn(partitions).isEmpty()) {
      return;
    }
    endHanging(fence(), partitions, committedEnds);
    throw new SinkFailure(
        SinkFailure.Kind.PASSING,
        "the brokers had lost the end of a transaction, which has been written again");
  }

  /** Returns whether the brokers have refused to show it the open transactions. */
  boolean isBlind() {
    return isBlind;
  }

  /** Aborts whatever the slice may have open in some partitions, which fences its writer. */
  void abortIn(List<TopicPartition> partitions) throws ExecutionException, InterruptedException {
    writeMarkers(fence().setCommitted(false), partitions);
  }

  /**
   * Returns the slice whose transaction begins at an offset, if its coordinator is done with it.
   */
  static Optional<String> ownerOfHanging(SinkBrokers brokers, TopicPartition partition, long offset)
      throws ExecutionException, InterruptedException {
    return ownersOf(brokers, partition, start -> start == offset, /* isHanging= */ true).stream()
        .findFirst();
  }

  /** Returns the slices that have yet to end a transaction that begins before an offset. */
  static List<String> ongoingBefore(SinkBrokers brokers, TopicPartition partition, long offset)
      throws ExecutionException, InterruptedException {
    return ownersOf(brokers, partition, start -> start < offset, /* isHanging= */ false);
  }

  private static List<String> ownersOf(
      SinkBrokers brokers, TopicPartition partition, LongPredicate start, boolean isHanging)
      throws ExecutionException, InterruptedException {
    List<Long> producers =
        producersOf(brokers, List.of(partition)).orElse(Map.of()).values().stream()
            .flatMap(state -> state.activeProducers().stream())
            .filter(producer -> producer.currentTransactionStartOffset().stream().anyMatch(start))
            .map(ProducerState::producerId)
            .toList();
    if (producers.isEmpty()) {
      return List.of();
    }
    var transactions = brokers.admin.describeTransactions(brokers.knownSlices(producers)).all();
    return transactions.get().entrySet().stream()
        .filter(each -> producers.contains(each.getValue().producerId()))
        .filter(each -> each.getValue().topicPartitions().contains(partition) != isHanging)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Ends the transaction that hangs at an offset, if it still does once its writer is fenced. */
  void endHangingAt(TopicPartition partition, long offset, boolean isCommitted)
      throws ExecutionException, InterruptedException {
    EndTxnRequestData end = fence();
    if (hangingIn(List.of(partition)).containsValue(offset)) {
      writeMarkers(end.setCommitted(isCommitted), List.of(partition));
    }
  }

  /** Takes the slice from its writer, and returns the request that ends a transaction as it. */
  EndTxnRequestData fence() throws ExecutionException, InterruptedException {
    FenceProducersResult fenced = brokers.admin.fenceProducers(List.of(slice));
    return new EndTxnRequestData()
        .setTransactionalId(slice)
        .setProducerId(fenced.producerId(slice).get())
        .setProducerEpoch(fenced.epochId(slice).get());
  }

  /** Ends what hangs after a {@link #fence}, as {@link #mend} does. */
  private void endHanging(
      EndTxnRequestData end,
      Collection<TopicPartition> partitions,
      ToLongFunction<TopicPartition> committedEnds)
      throws ExecutionException, InterruptedException {
    // Before the fence, it may have been a successor's transaction that was open.
    Map<Boolean, List<TopicPartition>> byOutcome =
        hangingIn(partitions).entrySet().stream()
            .collect(
                Collectors.groupingBy(
                    start -> start.getValue() < committedEnds.applyAsLong(start.getKey()),
                    Collectors.mapping(Map.Entry::getKey, Collectors.toList())));
    for (var outcome : byOutcome.entrySet()) {
      writeMarkers(end.setCommitted(outcome.getKey()), outcome.getValue());
    }
  }

  private void writeMarkers(EndTxnRequestData end, List<TopicPartition> partitions)
      throws ExecutionException, InterruptedException {
    Node coordinator =
        brokers.node(
            awaitEnd().orElseThrow(Errors.COORDINATOR_NOT_AVAILABLE::exception).coordinatorId());
    try (BrokerLogs logs = new BrokerLogs(sink)) {
      logs.writeMarkers(coordinator, end, partitions);
    }
  }

  long producerId() throws ExecutionException, InterruptedException {
    return awaitEnd().map(TransactionDescription::producerId).orElse(RecordBatch.NO_PRODUCER_ID);
  }

  private static Optional<Map<TopicPartition, PartitionProducerState>> producersOf(
      SinkBrokers brokers, Collection<TopicPartition> partitions)
      throws ExecutionException, InterruptedException {
    return SinkBrokers.unless(
        brokers.admin.describeProducers(partitions).all(),
        AuthorizationException.class,
        UnsupportedVersionException.class);
  }

  /** Returns where a transaction of the slice begins that has not ended, as far as it may see. */
  private Map<TopicPartition, Long> hangingIn(Collection<TopicPartition> partitions)
      throws ExecutionException, InterruptedException {
    long producerId = producerId();
    Map<TopicPartition, Long> starts = new HashMap<>();
    var producers = producersOf(brokers, partitions);
    isBlind = producers.isEmpty();
    producers
        .orElse(Map.of())
        .forEach((partition, state) ->
            state.activeProducers().stream()
                .filter(producer -> producer.producerId() == producerId)
                .flatMapToLong(producer -> producer.currentTransactionStartOffset().stream())
                .forEach(start -> starts.put(partition, start)));
    // It hangs only if it holds consumers up.
    brokers
        .endsOf(starts.keySet(), IsolationLevel.READ_COMMITTED)
        .forEach((partition, stable) ->
            starts.computeIfPresent(
                partition, (_, start) -> start < stable.offset() ? null : start));
    return starts;
  }
}
