package io.tidemark.bench.sinks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tidemark.bench.backlog.Positive;
import io.tidemark.bench.load.EventLoad;
import io.tidemark.bench.load.Scripts;
import io.tidemark.bench.marrowgate.Testbed;
import io.tidemark.bench.marrowgate.TestbedOptions;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The benchmark of one sink. */
@Command(
    name = "sinks",
    description =
        "Sends generated orders to Kafka as JSON, through one sink. Prints the rate, the nodes' CPU"
            + " time and the delay from commit to consumer, and checks what has arrived.",
    footer = "Exits with 1 if the topic was wrong.",
    sortOptions = false)
public final class SinksCommand implements Callable<Integer> {
  private static final int PARTITIONS = 8;
  private static final String TOPIC = "sent";
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  @Option(
      names = "--rate",
      converter = Positive.class,
      description = "Orders a second. Default: 1000000.")
  private long rate = 1_000_000;

  @Option(names = "--warmup", description = "Seconds that are not measured. Default: 30.")
  private int warmup = 30;

  @Option(names = "--seconds", description = "Default: 30.")
  private int seconds = 30;

  @Option(names = "--upsert", description = "Sends each buyer's totals, and not each order.")
  private boolean upsert;

  @Option(names = "--parallelism", description = "The sink's slices. Default: 8.")
  private int parallelism = 8;

  @Mixin private TestbedOptions where = new TestbedOptions();

  /**
   * For epochs that queries have read, when the last such query began. No later epoch was served
   * yet.
   */
  private final NavigableMap<Long, Long> lastReadNanos = new ConcurrentSkipListMap<>();

  private final Histogram delays = new Histogram(3);
  private final long[] unitsByBuyer = new long[1_000_001];
  private long units;
  private long records;

  @Override
  public Integer call() throws Exception {
    try (Testbed testbed = new Testbed(where)) {
      System.out.println("Logs in " + testbed.dir());
      testbed.start();
      EventLoad.createTopics(testbed.brokers(), List.of(TOPIC), PARTITIONS, Duration.ofDays(1));
      Map<String, Object> settings =
          Map.of(
              "bootstrap.servers",
              testbed.brokers(),
              "isolation.level",
              "read_committed",
              "auto.offset.reset",
              "earliest",
              "max.poll.records",
              10_000,
              "receive.buffer.bytes",
              -1);
      try (Connection sql = testbed.gateways().getFirst().connect(PATIENCE);
          var consumer =
              new KafkaConsumer<>(
                  settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
        consumer.assign(
            IntStream.range(0, PARTITIONS)
                .mapToObj(number -> new TopicPartition(TOPIC, number))
                .toList());
        define(sql, testbed.brokers());
        measure(testbed, sql, consumer);
        return check(sql, consumer) ? 0 : 1;
      }
    }
  }

  private void define(Connection sql, String brokers) throws SQLException {
    // Orders are three tenths of the generator's events.
    Scripts.value(
        sql,
        """
        CREATE SOURCE orders (buyer_id BIGINT, quantity INTEGER, order_id BIGINT, unit_price NUMERIC(12, 2))
        WITH (connector = 'marketplace', stream = 'orders', buyers = 1000000, start = %d, rate = %d)
        """
            .formatted(System.currentTimeMillis() + 3000, rate * 10 / 3));
    if (upsert) {
      Scripts.value(
          sql,
          """
          CREATE MATERIALIZED VIEW totals AS SELECT buyer_id, sum(quantity) AS quantity,
            sum(quantity * unit_price) AS spent FROM orders GROUP BY buyer_id
          """);
    }
    Scripts.value(
        sql,
        "CREATE SINK sent FROM %s, connector = 'kafka', brokers = '%s', topic = '%s', format = 'json', parallelism = %d)"
            .formatted(
                upsert
                    ? "totals WITH (envelope = 'upsert', key = 'buyer_id'"
                    : "orders WITH (envelope = 'append'",
                brokers,
                TOPIC,
                parallelism));
  }

  private void measure(Testbed testbed, Connection sql, KafkaConsumer<byte[], byte[]> consumer)
      throws Exception {
    long endNanos = System.nanoTime() + Duration.ofSeconds(warmup + seconds).toNanos();
    lastReadNanos.put(0L, System.nanoTime());
    FutureTask<?> watcher = new FutureTask<>(() -> watchEpochs(sql, endNanos));
    Thread.ofPlatform().daemon().start(watcher);
    readUntil(consumer, endNanos - Duration.ofSeconds(seconds).toNanos());
    delays.reset();
    records = 0;
    double before = testbed.engineUsage().cpuSeconds();
    readUntil(consumer, endNanos);
    double cpuSeconds = testbed.engineUsage().cpuSeconds() - before;
    System.out.printf(
        Locale.ROOT,
        "%,d changes a second on %.2f cores, %,.0f per CPU second; commit to consumer: p50 %d ms, p99 %d ms, over %s epochs%n",
        records / seconds,
        cpuSeconds / seconds,
        records / cpuSeconds,
        delays.getValueAtPercentile(50),
        delays.getValueAtPercentile(99),
        watcher.get());
  }

  private int watchEpochs(Connection sql, long endNanos) throws SQLException, InterruptedException {
    for (long now = System.nanoTime(); now < endNanos; now = System.nanoTime()) {
      lastReadNanos.put(Long.parseLong(Scripts.value(sql, "SELECT current_epoch()")), now);
      Thread.sleep(10);
    }
    return lastReadNanos.size();
  }

  private void readUntil(KafkaConsumer<byte[], byte[]> consumer, long endNanos) {
    while (System.nanoTime() < endNanos) {
      read(consumer);
    }
  }

  private void read(KafkaConsumer<byte[], byte[]> consumer) {
    byte[] epoch = {};
    long delayMillis = 0;
    for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofMillis(20))) {
      byte[] header = record.headers().lastHeader("tidemark-epoch").value();
      if (!Arrays.equals(header, epoch)) {
        epoch = header;
        long beforeNanos =
            requireNonNull(lastReadNanos.lowerEntry(Long.parseLong(new String(epoch, UTF_8))))
                .getValue();
        delayMillis = (System.nanoTime() - beforeNanos) / 1_000_000;
      }
      delays.recordValue(delayMillis);
      records++;
      int buyer = number(record.value(), 1);
      int quantity = number(record.value(), 2);
      units += quantity - (upsert ? unitsByBuyer[buyer] : 0);
      unitsByBuyer[buyer] = quantity;
    }
  }

  /** Returns the whole number in a field of a flat object, counted from 1. */
  private static int number(byte[] json, int field) {
    int at = 0;
    for (int seen = 0; seen < field; at++) {
      seen += json[at] == ':' ? 1 : 0;
    }
    int value = 0;
    while (json[at] != ',') {
      value = 10 * value + json[at++] - '0';
    }
    return value;
  }

  private boolean check(Connection sql, KafkaConsumer<byte[], byte[]> consumer)
      throws SQLException {
    Scripts.value(sql, "ALTER SOURCE orders PAUSE");
    Scripts.value(sql, "CREATE MATERIALIZED VIEW units AS SELECT sum(quantity) FROM orders");
    String isSent =
        "SELECT sent_epoch >= %s OR state = 'stopped' FROM tidemark.sinks"
            .formatted(Scripts.value(sql, "SELECT current_epoch()"));
    while (!Scripts.value(sql, isSent).equals("t")) {
      read(consumer);
    }
    consumer
        .endOffsets(consumer.assignment())
        .forEach((partition, end) -> {
          while (consumer.position(partition) < end) {
            read(consumer);
          }
        });
    long expected = Long.parseLong(Scripts.value(sql, "TABLE units"));
    System.out.println(
        units == expected
            ? "The topic's total is right"
            : "WRONG total: " + units + " instead of " + expected);
    return units == expected;
  }
}
