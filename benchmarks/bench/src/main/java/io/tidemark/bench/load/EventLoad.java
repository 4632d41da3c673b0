package io.tidemark.bench.load;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.marketplace.EventStream;
import io.tidemark.connectors.marketplace.Marketplace;
import io.tidemark.connectors.marketplace.Schedule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * Writes a marketplace's events to empty Kafka topics as they fall due, each at the offset from
 * which it can be generated again.
 */
public final class EventLoad implements EventSupply {
  private static final int EVENTS_PER_THREAD_SECOND = 500_000;
  private static final long PAUSE_NANOS = 2_000_000;

  /** Events that are overdue go out in steps of this much time, so that partitions stay level. */
  private static final long MAX_STEP_MILLIS = 50;

  private final Marketplace marketplace;
  private final Schedule schedule;
  private final EventJson.Style style;
  private final List<Writer> writers = new ArrayList<>();
  private volatile long endMillis = Long.MAX_VALUE;
  private volatile @Nullable Throwable failure;

  private EventLoad(Marketplace marketplace, EventJson.Style style) {
    this.style = style;
    this.marketplace = marketplace;
    schedule = marketplace.schedule();
  }

  public static void createTopics(String brokers, int partitions, Duration retention)
      throws InterruptedException, ExecutionException {
    List<String> names = Stream.of(EventStream.values()).map(EventStream::sqlName).toList();
    createTopics(brokers, names, partitions, retention);
  }

  public static void createTopics(
      String brokers, List<String> names, int partitions, Duration retention)
      throws InterruptedException, ExecutionException {
    Map<String, String> settings =
        Map.of(
            "retention.ms", Long.toString(retention.toMillis()),
            "segment.bytes", Integer.toString(16 << 20));
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", brokers))) {
      List<NewTopic> topics =
          names.stream()
              .map(name -> new NewTopic(name, partitions, (short) 1).configs(settings))
              .toList();
      admin.createTopics(topics).all().get();
      // The controller confirms a topic before the broker has heard of it.
      while (!admin.listTopics().names().get().containsAll(names)) {
        Thread.sleep(Duration.ofNanos(PAUSE_NANOS));
      }
      // A partition answers this only once its broker has opened it.
      Map<TopicPartition, OffsetSpec> ends = new HashMap<>();
      for (NewTopic topic : topics) {
        for (int partition = 0; partition < partitions; partition++) {
          ends.put(new TopicPartition(topic.name(), partition), OffsetSpec.latest());
        }
      }
      admin.listOffsets(ends).all().get();
    }
  }

  public static void setRetention(String brokers, Duration retention, EventStream... streams) {
    var setting = new ConfigEntry("retention.ms", Long.toString(retention.toMillis()));
    Map<ConfigResource, Collection<AlterConfigOp>> changes = new HashMap<>();
    for (EventStream stream : streams) {
      changes.put(
          new ConfigResource(ConfigResource.Type.TOPIC, stream.sqlName()),
          List.of(new AlterConfigOp(setting, AlterConfigOp.OpType.SET)));
    }
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", brokers))) {
      admin.incrementalAlterConfigs(changes).all().toCompletionStage().toCompletableFuture().join();
    }
  }

  /** Returns a producer of lz4 batches that keeps each partition in order. */
  public static KafkaProducer<byte[], byte[]> producer(String brokers) {
    Map<String, Object> settings = new HashMap<>();
    settings.put("bootstrap.servers", brokers);
    settings.put("compression.type", "lz4");
    settings.put("linger.ms", 20);
    settings.put("batch.size", 128 << 10);
    settings.put("buffer.memory", 128 << 20);
    settings.put("max.request.size", 8 << 20);
    settings.put("send.buffer.bytes", -1);
    // A new partition may refuse a first batch and then take the second before it.
    settings.put("max.in.flight.requests.per.connection", 1);
    return new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
  }

  /** Starts with the schedule's first event, at full speed for as long as events are overdue. */
  public static EventLoad start(Marketplace marketplace, String brokers) {
    return start(marketplace, brokers, EventJson.Style.FLAT);
  }

  /** Starts to write events in any style. */
  public static EventLoad start(Marketplace marketplace, String brokers, EventJson.Style style) {
    EventLoad load = new EventLoad(marketplace, style);
    Schedule schedule = marketplace.schedule();
    long wanted = Math.ceilDiv(schedule.rate(), EVENTS_PER_THREAD_SECOND) + 1;
    int threads = Math.clamp(wanted, 1, schedule.partitions());
    List<EventStream> streams = List.of(EventStream.values());
    int firstShared = schedule.hot() ? 1 : 0;
    for (int i = 0; i < threads; i++) {
      int[] partitions =
          IntStream.iterate(firstShared + i, p -> p < schedule.partitions(), p -> p + threads)
              .toArray();
      load.writers.add(load.new Writer(brokers, streams, partitions));
    }
    if (schedule.hot()) {
      streams.forEach(stream -> load.writers.add(load.new Writer(brokers, List.of(stream), 0)));
    }
    load.writers.forEach(writer -> writer.thread.start());
    return load;
  }

  @Override
  public long behindMillis() {
    throwIfFailed();
    long writtenMillis = writers.stream().mapToLong(w -> w.writtenMillis).min().orElseThrow();
    return Math.max(0, System.currentTimeMillis() - writtenMillis);
  }

  @Override
  public long finish() throws InterruptedException {
    // A little ahead, so that no writer has passed the end before it learns of it.
    endMillis = System.currentTimeMillis() + MAX_STEP_MILLIS;
    for (Writer writer : writers) {
      writer.thread.join();
    }
    throwIfFailed();
    return endMillis;
  }

  @Override
  public void close() {
    endMillis = Long.MIN_VALUE;
    writers.forEach(writer -> writer.producer.close(Duration.ZERO));
  }

  private void throwIfFailed() {
    if (failure != null) {
      throw new IllegalStateException("cannot write events to Kafka", failure);
    }
  }

  private final class Writer {
    final KafkaProducer<byte[], byte[]> producer;
    final Thread thread;
    volatile long writtenMillis = schedule.startMillis() - 1;

    private final int[] partitions;
    private final Map<EventStream, EventJson> json = new EnumMap<>(EventStream.class);

    Writer(String brokers, List<EventStream> streams, int... partitions) {
      this.partitions = partitions;
      producer = producer(brokers);
      for (EventStream stream : streams) {
        json.put(stream, new EventJson(marketplace, stream));
      }
      thread =
          Thread.ofPlatform()
              .name("events")
              .daemon()
              .uncaughtExceptionHandler((_, e) -> failure = e)
              .unstarted(this::run);
    }

    private void run() {
      while (writtenMillis < endMillis && failure == null) {
        long nowMillis = System.currentTimeMillis();
        long untilMillis =
            Math.min(Math.min(nowMillis, endMillis), writtenMillis + MAX_STEP_MILLIS);
        for (EventStream stream : json.keySet()) {
          for (int partition : partitions) {
            write(stream, partition, untilMillis);
          }
        }
        writtenMillis = Math.max(writtenMillis, untilMillis);
        if (untilMillis == nowMillis) {
          LockSupport.parkNanos(PAUSE_NANOS);
        }
      }
      producer.flush();
    }

    private void write(EventStream stream, int partition, long untilMillis) {
      String topic = stream.sqlName();
      EventJson events = requireNonNull(json.get(stream));
      long end = schedule.endOffset(stream, partition, untilMillis);
      for (long at = schedule.endOffset(stream, partition, writtenMillis); at < end; at++) {
        long dueMillis = schedule.dueMillis(stream, partition, at);
        byte[] value = events.at(partition, at, style);
        var _ =
            producer.send(
                new ProducerRecord<>(topic, partition, dueMillis, null, value),
                at == end - 1 ? expectOffset(at) : null);
      }
    }

    /** A lost or foreign record shifts all later offsets, so checking some of them is enough. */
    private Callback expectOffset(long offset) {
      return (written, error) -> {
        if (error != null) {
          failure = error;
        } else if (written.offset() != offset) {
          failure = new IllegalStateException("event " + offset + " landed at " + written);
        }
      };
    }
  }
}
