package io.tidemark.bench.peakday;

import com.google.common.util.concurrent.Futures;
import io.tidemark.bench.load.EventLoad;
import io.tidemark.bench.overload.Stage;
import io.tidemark.connectors.marketplace.EventField;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;

/** Sends a new rate for each country in each second from the load's start on. */
final class Rates {
  static final String TOPIC = "rates";
  static final List<String> COUNTRIES =
      Stream.of(EventField.COUNTRY.words())
          .map(word -> new String(word, StandardCharsets.US_ASCII))
          .toList();

  private final FutureTask<Long> sending;
  private volatile long endMillis = Long.MAX_VALUE;

  Rates(String brokers, long startMillis) {
    sending = new FutureTask<>(() -> send(brokers, startMillis));
    Thread.ofPlatform().daemon().start(sending);
  }

  /** Returns the rate that holds in one second of the load, in millionths. */
  static long at(long second, int country) {
    return 500_000 + (second * COUNTRIES.size() + country) * 104_729 % 2_000_000;
  }

  /** Stops once all rates that are due have been sent, and returns their number. */
  long finish() {
    endMillis = System.currentTimeMillis();
    return Futures.getUnchecked(sending);
  }

  private long send(String brokers, long startMillis)
      throws InterruptedException, ExecutionException {
    long second = 0;
    try (var producer = EventLoad.producer(brokers)) {
      for (long millis = startMillis; millis <= endMillis; millis += 1000, second++) {
        Stage.sleepUntil(millis);
        List<Future<?>> sent = new ArrayList<>();
        for (int country = 0; country < COUNTRIES.size(); country++) {
          String event =
              "{\"ts\":\"%s\",\"country\":\"%s\",\"rate\":%s}"
                  .formatted(
                      Instant.ofEpochMilli(millis),
                      COUNTRIES.get(country),
                      BigDecimal.valueOf(at(second, country), 6));
          sent.add(
              producer.send(new ProducerRecord<>(TOPIC, event.getBytes(StandardCharsets.UTF_8))));
        }
        for (Future<?> each : sent) {
          each.get();
        }
      }
    }
    return second * COUNTRIES.size();
  }
}
