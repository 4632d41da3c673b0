package io.tidemark.connectors.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.SinkFailure;
import io.tidemark.connectors.SinkTarget;
import io.tidemark.connectors.SinkTarget.Changes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** Sends one slice with Kafka's transactional producer, on a thread of its own. */
final class KafkaSliceWriter implements SinkTarget.SliceWriter {
  private static final String EPOCH_HEADER = "tidemark-epoch";
  private static final long CHECK_NANOS = Duration.ofSeconds(1).toNanos();

  private final KafkaSink sink;
  private final String slice;
  private final long bufferBytes;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("sink-writer").daemon().factory());
  private @Nullable KafkaProducer<byte[], byte[]> producer;
  private @Nullable RecordEncoder encoder;
  private Uuid topicId = Uuid.ZERO_UUID;
  private @Nullable ProgressTopic progress;
  private int partitions;
  private long checkedNanos;

  KafkaSliceWriter(KafkaSink sink, String slice, long bufferBytes) {
    this.sink = sink;
    this.slice = slice;
    this.bufferBytes = bufferBytes;
  }

  @Override
  public CompletableFuture<Optional<String>> open() {
    return sink.run(
        () -> {
          ProgressTopic topics = new ProgressTopic(sink);
          progress = topics;
          TopicDescription target = topics.describeTarget();
          topicId = target.topicId();
          partitions = target.partitions().size();
          checkedNanos = System.nanoTime();
          topics.createLike(target);
          encoder = sink.newEncoder();
          if (thread.isShutdown()) {
            throw new SinkFailure(
                SinkFailure.Kind.PASSING, "the writer was closed, and would fence its successor");
          }
          producer =
              new KafkaProducer<>(
                  sink.producerSettings(slice, bufferBytes / partitions),
                  new ByteArraySerializer(),
                  new ByteArraySerializer());
          producer.initTransactions();
          return topics.read(List.of(slice), topicId).stream().findFirst();
        },
        thread);
  }

  @Override
  public CompletableFuture<?> commit(Iterator<Changes> changes, String position) {
    return sink.run(
        () -> {
          // A producer goes by the name, and would carry on in a topic that lacks all before.
          if (System.nanoTime() - checkedNanos >= CHECK_NANOS) {
            requireNonNull(progress).requireTarget(topicId);
            checkedNanos = System.nanoTime();
          }
          transact(requireNonNull(producer), changes, position);
          return position;
        },
        thread);
  }

  void transact(Producer<byte[], byte[]> out, Iterator<Changes> changes, String position) {
    try {
      out.beginTransaction();
      send(out, changes);
      // An open transaction in the progress topic holds up all slices that are starting.
      out.flush();
      var _ = out.send(ProgressTopic.record(sink, slice, topicId, position));
      // Left to the commit, a record can be overtaken by it, and so miss its transaction.
      out.flush();
      // This fails if any record has.
      out.commitTransaction();
    } catch (TimeoutException e) {
      // The commit may yet succeed. The next writer settles it.
      throw e;
    } catch (RuntimeException e) {
      try {
        out.abortTransaction();
      } catch (RuntimeException failed) {
        e.addSuppressed(new KafkaException("the transaction could not be aborted: " + failed));
      }
      // That is how a producer refuses calls once one has failed.
      throw e instanceof IllegalStateException
          ? new KafkaException(e.getMessage(), e.getCause())
          : e;
    }
  }

  /** Goes through the partitions in rounds, if there is no room to fill a batch for each. */
  private void send(Producer<byte[], byte[]> out, Iterator<Changes> changes) {
    long perRound = sink.openBatches(bufferBytes);
    Map<Long, List<ProducerRecord<byte[], byte[]>>> rounds = new HashMap<>();
    Consumer<ProducerRecord<byte[], byte[]>> send =
        record -> {
          var _ = out.send(record);
        };
    changes.forEachRemaining(some ->
        encode(
            some,
            record -> {
              // Records without keys fill one batch at a time.
              if (partitions <= perRound || record.key() == null) {
                send.accept(record);
              } else {
                long round =
                    BuiltInPartitioner.partitionForKey(record.key(), partitions) / perRound;
                rounds.computeIfAbsent(round, _ -> new ArrayList<>()).add(record);
              }
            }));
    for (var records : rounds.values()) {
      records.forEach(send);
      out.flush();
    }
  }

  private void encode(Changes changes, Consumer<ProducerRecord<byte[], byte[]>> out) {
    RecordEncoder format = requireNonNull(encoder);
    List<Header> headers =
        List.of(new RecordHeader(EPOCH_HEADER, Long.toString(changes.epoch()).getBytes(UTF_8)));
    for (int i = 0; i < changes.size(); i++) {
      int row = Math.max(changes.before()[i], changes.after()[i]);
      byte[] key = changes.keys().length == 0 ? null : format.key(changes.keys(), row);
      out.accept(new ProducerRecord<>(sink.topic, null, key, format.value(changes, i), headers));
    }
  }

  @Override
  public synchronized void close() {
    if (!thread.isShutdown()) {
      thread.execute(() -> {
        if (progress != null) {
          progress.close();
        }
        if (producer != null) {
          producer.close(Duration.ZERO);
        }
      });
      thread.shutdown();
    }
  }
}
