package io.tidemark.bench.replace;

import io.tidemark.bench.load.EventJson;
import io.tidemark.bench.load.EventLoad;
import io.tidemark.connectors.marketplace.Event;
import io.tidemark.connectors.marketplace.EventField;
import io.tidemark.connectors.marketplace.EventStream;
import io.tidemark.connectors.marketplace.Marketplace;
import io.tidemark.connectors.marketplace.Schedule;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Writes a marketplace's orders. Several producers share each partition's history, so its events
 * are not at the offsets from which they are generated, but each partition has as many.
 */
record Orders(Marketplace marketplace, String brokers, boolean untidy) {
  private static final EventStream STREAM = EventStream.ORDERS;
  private static final long STEP_MILLIS = 500;
  private static final long PAUSE_NANOS = 2_000_000;

  /** Writes the orders that are due in {@code (fromMillis, toMillis]}, on all processors. */
  void writeHistory(long fromMillis, long toMillis) {
    int writers = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);
    IntStream.range(0, writers)
        .parallel()
        .forEach(writer -> {
          EventJson json = new EventJson(marketplace, STREAM);
          try (var producer = EventLoad.producer(brokers)) {
            for (long at = fromMillis + writer * STEP_MILLIS;
                at < toMillis;
                at += writers * STEP_MILLIS) {
              write(producer, json, at, Math.min(toMillis, at + STEP_MILLIS));
            }
          }
        });
  }

  /** Writes orders as they fall due until told to stop, and returns up to when it has. */
  long writeLive(long fromMillis, BooleanSupplier stopped) {
    EventJson json = new EventJson(marketplace, STREAM);
    long writtenMillis = fromMillis;
    try (var producer = EventLoad.producer(brokers)) {
      while (!stopped.getAsBoolean()) {
        long untilMillis = Math.min(System.currentTimeMillis(), writtenMillis + STEP_MILLIS);
        write(producer, json, writtenMillis, untilMillis);
        writtenMillis = untilMillis;
        LockSupport.parkNanos(PAUSE_NANOS);
      }
    }
    return writtenMillis;
  }

  long countDueBy(long millis) {
    return IntStream.range(0, schedule().partitions())
        .mapToLong(partition -> schedule().endOffset(STREAM, partition, millis))
        .sum();
  }

  /** Returns the sum of each order's seller times its signed quantity. */
  long checksumDueBy(long millis) {
    return IntStream.range(0, schedule().partitions())
        .parallel()
        .mapToLong(partition -> {
          Event event = new Event();
          long sum = 0;
          for (long at = schedule().endOffset(STREAM, partition, millis) - 1; at >= 0; at--) {
            marketplace.generate(STREAM, partition, at, event);
            long sign = event.get(EventField.KIND) == 0 ? 1 : -1;
            sum += sign * event.get(EventField.SELLER_ID) * event.get(EventField.QUANTITY);
          }
          return sum;
        })
        .sum();
  }

  Schedule schedule() {
    return marketplace.schedule();
  }

  private void write(
      KafkaProducer<byte[], byte[]> producer, EventJson json, long fromMillis, long toMillis) {
    for (int partition = 0; partition < schedule().partitions(); partition++) {
      long end = schedule().endOffset(STREAM, partition, toMillis);
      for (long at = schedule().endOffset(STREAM, partition, fromMillis); at < end; at++) {
        byte[] value = untidy ? json.untidyAt(partition, at) : json.at(partition, at);
        long dueMillis = schedule().dueMillis(STREAM, partition, at);
        var _ =
            producer.send(
                new ProducerRecord<>(STREAM.sqlName(), partition, dueMillis, null, value));
      }
    }
  }
}
