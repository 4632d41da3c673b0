package io.tidemark.connectors.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.SinkFailure;
import io.tidemark.connectors.SinkTarget;
import io.tidemark.connectors.SinkTarget.Changes;
import io.tidemark.connectors.records.VerbatimHeader;
import io.tidemark.plan.catalog.SinkProgress.Identity;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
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
  private @Nullable SinkBrokers brokers;
  private @Nullable TargetTopic target;
  private long checkedNanos;
  private @Nullable String committedPosition;
  private volatile @Nullable String holdup;
  private final Map<String, String> foundPositions = new TreeMap<>();

  /** The slices of any sinks that had written to the topic before this one. */
  private final Set<String> neighbours = new TreeSet<>();

  KafkaSliceWriter(KafkaSink sink, String slice, long bufferBytes) {
    this.sink = sink;
    this.slice = slice;
    this.bufferBytes = bufferBytes;
  }

  @Override
  public CompletableFuture<Optional<String>> open() {
    return sink.run(
        () -> {
          brokers = new SinkBrokers(sink);
          target =
              new TargetTopic(
                  sink, brokers, new SliceMarkers(sink, brokers, slice), this::endOrphan);
          encoder = sink.newEncoder();
          TopicNeighbours others = new TopicNeighbours(sink, brokers);
          List<String> listed = brokers.knownSlices(List.of());
          List<String> known = others.slicesAmong(listed);
          TopicNeighbours.Elsewhere elsewhere = others.positionsElsewhere(known, target.id());
          new HiddenSuccessors(sink, brokers, slice, target.id())
              .ruleOut(listed, !elsewhere.isWhole());
          ProgressTopic.Contents found = takeOver(new ProgressTopic(sink, brokers), target);
          // A slice without a position has read all there is.
          boolean succeeds =
              !sink.hasSnapshot
                  && found.progress().keySet().stream().noneMatch(this::isOwn)
                  && found.beginnings().keySet().stream().noneMatch(this::isOwn);
          requireSameKeys(found, succeeds);
          if (succeeds) {
            var _ =
                trueEndAt(
                    new ProgressTopic(sink, brokers)
                        .noteOfBeginning(slice, target.id(), target.marksOfEverything()));
          }
          foundPositions.putAll(elsewhere.positions());
          foundPositions.putAll(found.positions());
          committedPosition = found.positions().get(slice);
          SliceProgress own = found.progress().get(slice);
          if (own == null) {
            neighbours.addAll(found.slices());
            // These may have had another progress topic.
            neighbours.addAll(known);
          } else if (own.marks() == null) {
            // Release 0.4.0 noted neither where its records lie nor their keys' schema, and the
            // brokers or the registry may lose those before the next record.
            commitMarks(target.marksOfEverything());
          } else {
            target.committed(own.marks());
          }
          found.mends().getOrDefault(slice, Map.of()).forEach(target::mends);
          verifyTarget();
          return Optional.ofNullable(own).map(SliceProgress::position);
        },
        thread);
  }

  @Override
  public Map<String, String> foundPositions() {
    return foundPositions;
  }

  /** Fences the slice's earlier writers, and reads what they have committed. */
  private ProgressTopic.Contents takeOver(ProgressTopic progress, TargetTopic topic)
      throws ExecutionException, InterruptedException {
    if (progress.exists()) {
      progress.requireKeptForGood();
    } else {
      progress.create(topic.replicas());
    }
    if (thread.isShutdown()) {
      throw new SinkFailure(
          SinkFailure.Kind.PASSING, "the writer was closed, and would fence its successor");
    }
    producer =
        new KafkaProducer<>(
            sink.producerSettings(slice, bufferBytes / topic.partitions()),
            new ByteArraySerializer(),
            new ByteArraySerializer());
    producer.initTransactions();
    long end = trueEndAt(progress.noteOfOpening(slice, topic.id()));
    try {
      return progress.readOwn(List.of(slice), topic.id(), end);
    } catch (KafkaException | ExecutionException e) {
      throw sink.failureOf(e, sink.progressTopic);
    }
  }

  /** Any broker may claim to lead, but only the true leader can have a record acknowledged. */
  private long trueEndAt(ProducerRecord<byte[], byte[]> note)
      throws ExecutionException, InterruptedException {
    try (KafkaTransaction transaction = begin()) {
      return transaction.commit(note);
    }
  }

  /**
   * Ends another sink's transaction that has lost its marker, as that one's position says. Only a
   * sink's first slice does, and sinks take turns, since the fence of a second would abort what the
   * first is committing.
   */
  private void endOrphan(Holdups.Holdup orphan) throws ExecutionException, InterruptedException {
    if (!slice.endsWith("-0")) {
      return;
    }
    SinkBrokers asked = requireNonNull(brokers);
    TopicPartition partition = new TopicPartition(sink.topic, orphan.partition());
    String owner = SliceMarkers.ownerOfHanging(asked, partition, orphan.offset()).orElse(null);
    if (owner == null || isOwn(owner)) {
      return;
    }
    // Any program may choose such a name, and a fence would end it. Only a sink has a position.
    OwnerPosition position = positionOf(owner);
    // A position that was read while the transaction hung tells how that had ended.
    if (position == null
        || SliceMarkers.ownerOfHanging(asked, partition, orphan.offset()).isEmpty()) {
      return;
    }
    boolean isCommitted = orphan.offset() < SliceProgress.endIn(position.marks, orphan.partition());
    if (isCommitted) {
      requireNonNull(target).requireMendedBefore(orphan);
      // Kafka aborts it if this writer fails midway, which the next one has to find out.
      var _ = trueEndAt(new ProgressTopic(sink, asked).noteOfMending(slice, targetId(), orphan));
      requireNonNull(target).mends(orphan.partition(), orphan.offset());
    }
    ProgressTopic progress = position.topic;
    try (KafkaTransaction turn = begin()) {
      // Meanwhile another sink may have written the marker, or the owner may have begun to.
      if (progress.awaitTurn(turn.write(progress.emptyNote()))
          && SliceMarkers.ownerOfHanging(asked, partition, orphan.offset()).isPresent()) {
        new SliceMarkers(sink, asked, owner).endHangingAt(partition, orphan.offset(), isCommitted);
      }
      var _ = turn.commit(progress.emptyNote());
    }
  }

  /** Where the committed records of another sink's slice end, and the topic that says so. */
  private record OwnerPosition(ProgressTopic topic, Map<Integer, SliceProgress.Mark> marks) {}

  private @Nullable OwnerPosition positionOf(String other)
      throws ExecutionException, InterruptedException {
    SinkBrokers asked = requireNonNull(brokers);
    Set<String> visible = asked.admin.listTopics().names().get();
    for (String name : new TopicNeighbours(sink, asked).progressTopicsOf(other)) {
      if (visible.contains(name)) {
        ProgressTopic progress = new ProgressTopic(sink, asked, name);
        ProgressTopic.Contents found =
            progress.read(List.of(other), targetId(), trueEndAt(progress.emptyNote()));
        if (found.slices().contains(other)) {
          SliceProgress last = found.progress().get(other);
          Map<Integer, SliceProgress.Mark> marks = last == null ? Map.of() : last.marks();
          return marks == null ? null : new OwnerPosition(progress, marks);
        }
      }
    }
    return null;
  }

  private String targetId() {
    return requireNonNull(target).id();
  }

  private boolean isOwn(String other) {
    return Identity.sinkOf(other).equals(Identity.sinkOf(slice));
  }

  /** A key with other bytes is another key to Kafka, and goes to another partition. */
  private void requireSameKeys(ProgressTopic.Contents found, boolean succeeds) {
    Integer id = requireNonNull(encoder).keySchemaId();
    boolean followsLast = succeeds && !sink.sharesTopic && id != null;
    found
        .progress()
        .forEach((name, progress) -> {
          if ((isOwn(name) || (followsLast && name.equals(found.progress().lastEntry().getKey())))
              && progress.keySchemaId() != null
              && !progress.keySchemaId().equals(id)) {
            throw new SinkFailure(
                SinkFailure.Kind.LASTING,
                "the keys in topic %s have the schema id %d, but the registry now gives their schema %d; resume the sink with a registry that has the old id, or create it again on an empty topic"
                    .formatted(sink.topic, progress.keySchemaId(), id));
          }
        });
  }

  @Override
  public CompletableFuture<?> fenceEarlierSinks(List<String> sparedSinks) {
    return sink.run(
        () -> {
          neighbours.removeIf(
              name -> name.equals(slice) || sparedSinks.contains(Identity.sinkOf(name)));
          requireNonNull(brokers).fence(neighbours);
          return slice;
        },
        thread);
  }

  @Override
  public CompletableFuture<?> fence(List<String> slices) {
    return sink.run(
        () -> {
          requireNonNull(brokers).fence(slices);
          return slice;
        },
        thread);
  }

  @Override
  public CompletableFuture<?> verify() {
    return sink.run(
        () -> {
          verifyTarget();
          SinkBrokers asked = requireNonNull(brokers);
          new ProgressTopic(sink, asked).mend(new SliceMarkers(sink, asked, slice));
          return slice;
        },
        thread);
  }

  @Override
  public Optional<String> holdup() {
    return Optional.ofNullable(holdup);
  }

  private void verifyTarget() throws ExecutionException, InterruptedException {
    requireNonNull(target).verify();
    holdup = target.holdup().orElse(null);
    checkedNanos = System.nanoTime();
  }

  @Override
  public CompletableFuture<?> commit(Iterator<Changes> changes, String position) {
    return sink.run(
        () -> {
          // If this one were aborted, it would take along any before it that lacks its marker.
          if (System.nanoTime() - checkedNanos >= CHECK_NANOS
              || !requireNonNull(target).isReadable()) {
            verifyTarget();
          }
          var later = requireNonNull(target).marksOverMarkers();
          if (later.isPresent()) {
            commitMarks(later.get());
          }
          try (KafkaTransaction transaction = begin()) {
            while (changes.hasNext()) {
              encode(changes.next(), transaction);
            }
            finish(transaction, requireNonNull(target).marksWith(transaction.flush()), position);
          }
          return position;
        },
        thread);
  }

  private KafkaTransaction begin() {
    return new KafkaTransaction(
        sink, requireNonNull(producer), requireNonNull(target).partitions(), bufferBytes);
  }

  /** Gives the present position other marks. */
  private void commitMarks(Map<Integer, SliceProgress.Mark> marks)
      throws ExecutionException, InterruptedException {
    try (KafkaTransaction transaction = begin()) {
      finish(transaction, marks, requireNonNull(committedPosition));
    }
  }

  private void finish(
      KafkaTransaction transaction, Map<Integer, SliceProgress.Mark> marks, String position)
      throws ExecutionException, InterruptedException {
    SliceProgress progress =
        new SliceProgress(targetId(), requireNonNull(encoder).keySchemaId(), marks, position);
    var _ = transaction.commit(ProgressTopic.record(sink, slice, progress.text()));
    requireNonNull(target).committed(marks);
    committedPosition = position;
  }

  private void encode(Changes changes, KafkaTransaction out)
      throws ExecutionException, InterruptedException {
    RecordEncoder format = requireNonNull(encoder);
    Header epoch = new RecordHeader(EPOCH_HEADER, Long.toString(changes.epoch()).getBytes(UTF_8));
    List<Header> usual = List.of(epoch);
    for (int i = 0; i < changes.size(); i++) {
      int row = Math.max(changes.before()[i], changes.after()[i]);
      byte[] key = changes.keys().length == 0 ? null : format.key(changes.keys(), row);
      byte[] value = format.value(changes, i);
      List<Header> headers =
          format.mayMislead(key, value)
              ? List.of(
                  epoch, new RecordHeader(VerbatimHeader.NAME, VerbatimHeader.valueFor(key, value)))
              : usual;
      out.add(new ProducerRecord<>(sink.topic, null, key, value, headers));
    }
  }

  @Override
  public synchronized void close() {
    if (!thread.isShutdown()) {
      thread.execute(() -> {
        if (brokers != null) {
          brokers.close();
        }
        if (producer != null) {
          producer.close(Duration.ZERO);
        }
      });
      thread.shutdown();
    }
  }
}
