package io.tidemark.checker.workload;

import com.google.common.primitives.Longs;
import io.tidemark.checker.history.Clock;
import io.tidemark.checker.history.Entry;
import io.tidemark.checker.schema.Schema;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;

/** Records which committed event lies at which offset, as Kafka's own consumer sees it. */
final class LogReader {
  private final Topics topics;
  private final Consumer<Entry> history;
  private final List<TopicPartition> partitions;

  private final AtomicLongArray recorded = new AtomicLongArray(Schema.LOGS);

  LogReader(Topics topics, Consumer<Entry> history) {
    this.topics = topics;
    this.history = history;
    partitions = IntStream.range(0, Schema.LOGS).mapToObj(topics::partition).toList();
  }

  /** Reads to the end of the logs once the producers have stopped. */
  void runWhile(BooleanSupplier producing) {
    try (var consumer = topics.newConsumer()) {
      consumer.assign(partitions);
      while (producing.getAsBoolean()) {
        poll(consumer);
      }
      // A transaction's markers are written after its commit has returned.
      Clock.sleepMillis(500);
      Map<TopicPartition, Long> ends = consumer.endOffsets(partitions);
      while (ends.entrySet().stream()
          .anyMatch(end -> consumer.position(end.getKey()) < end.getValue())) {
        poll(consumer);
      }
    }
  }

  /** Returns the offset before which all of a log's events are in the history. */
  long recorded(int log) {
    return recorded.get(log);
  }

  private void poll(KafkaConsumer<byte[], byte[]> consumer) {
    ConsumerRecords<byte[], byte[]> polled = consumer.poll(Duration.ofMillis(100));
    long now = Clock.now();
    for (int log = 0; log < Schema.LOGS; log++) {
      List<ConsumerRecord<byte[], byte[]>> records = polled.records(partitions.get(log));
      int first = 0;
      for (int next = 1; next <= records.size(); next++) {
        if (next == records.size() || !follows(records.get(next - 1), records.get(next))) {
          ConsumerRecord<byte[], byte[]> head = records.get(first);
          history.accept(new Entry.Ingest(now, log, head.offset(), serial(head), next - first));
          recorded.set(log, head.offset() + next - first);
          first = next;
        }
      }
    }
    Clock.sleepMillis(20);
  }

  private static long serial(ConsumerRecord<byte[], byte[]> event) {
    Header header = event.headers().lastHeader(EventProducer.SERIAL_HEADER);
    return Longs.fromByteArray(header == null ? event.key() : header.value());
  }

  private static boolean follows(
      ConsumerRecord<byte[], byte[]> a, ConsumerRecord<byte[], byte[]> b) {
    return b.offset() == a.offset() + 1 && serial(b) == serial(a) + Schema.LOGS;
  }
}
