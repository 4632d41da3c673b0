package io.tidemark.connectors.sink;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;

/**
 * Records for a sink's topic, and then one for the progress topic. It commits only once the brokers
 * have acknowledged each, since the producer's own commit can overtake a record. Closing it before
 * that aborts it. All calls block.
 */
final class KafkaTransaction implements AutoCloseable {
  private final KafkaSink sink;
  private final Producer<byte[], byte[]> producer;
  private final int partitions;
  private final long bufferBytes;
  private final long partitionsPerRound;

  /** It goes through the partitions in rounds, if there is no room to fill a batch for each. */
  private final Map<Long, List<ProducerRecord<byte[], byte[]>>> rounds = new HashMap<>();

  private final List<Future<RecordMetadata>> answers = new ArrayList<>();
  private final Map<Integer, Long> endOffsets = new HashMap<>();
  private long heldBytes;
  private boolean isCommitting;

  KafkaTransaction(
      KafkaSink sink, Producer<byte[], byte[]> producer, int partitions, long bufferBytes) {
    this.sink = sink;
    this.producer = producer;
    this.partitions = partitions;
    this.bufferBytes = bufferBytes;
    partitionsPerRound = sink.openBatches(bufferBytes);
    producer.beginTransaction();
  }

  void add(ProducerRecord<byte[], byte[]> record) throws ExecutionException, InterruptedException {
    // Records without keys fill one batch at a time.
    if (partitions <= partitionsPerRound || record.key() == null) {
      answers.add(producer.send(record));
    } else {
      long round =
          BuiltInPartitioner.partitionForKey(record.key(), partitions) / partitionsPerRound;
      rounds.computeIfAbsent(round, _ -> new ArrayList<>()).add(record);
    }
    // With long names and short values, a record is a hundred times as large as its stored row.
    heldBytes += record.key() == null ? 0 : record.key().length;
    heldBytes += record.value() == null ? 0 : record.value().length;
    if (heldBytes > bufferBytes) {
      var _ = flush();
    }
  }

  /** Waits for all records so far, and returns the offset after the last one in each partition. */
  Map<Integer, Long> flush() throws ExecutionException, InterruptedException {
    for (var records : rounds.values()) {
      records.forEach(record -> answers.add(producer.send(record)));
      producer.flush();
    }
    producer.flush();
    for (Future<RecordMetadata> answer : answers) {
      RecordMetadata written = answer.get();
      endOffsets.merge(written.partition(), written.offset() + 1, Math::max);
    }
    rounds.clear();
    answers.clear();
    heldBytes = 0;
    return endOffsets;
  }

  /** Writes a record for a progress topic after all so far, and returns its offset. */
  long write(ProducerRecord<byte[], byte[]> note) throws ExecutionException, InterruptedException {
    // An open transaction in the progress topic holds up all slices that are starting.
    var _ = flush();
    Future<RecordMetadata> answer = producer.send(note);
    producer.flush();
    try {
      return answer.get().offset();
    } catch (ExecutionException e) {
      throw sink.failureOf(e, note.topic());
    }
  }

  /** Commits with a record for the progress topic, and returns that one's offset. */
  long commit(ProducerRecord<byte[], byte[]> last) throws ExecutionException, InterruptedException {
    long offset = write(last);
    isCommitting = true;
    producer.commitTransaction();
    return offset;
  }

  /** A commit that has failed may yet succeed. The next writer settles that. */
  @Override
  public void close() {
    if (!isCommitting) {
      producer.abortTransaction();
    }
  }
}
