package io.tidemark.coordinator.topic;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.Connectors;
import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.SourceReader;
import io.tidemark.fakes.ManualClock;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.plan.progress.TopicState;
import io.tidemark.plan.source.KeyPrints;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.ShardPlacement;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.protocol.ToCoordinator.KeyPage;
import io.tidemark.protocol.ToWorker;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Network;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Column;
import io.tidemark.types.LongVector;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import io.tidemark.types.Stamp;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.KeyCodec;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The test is both the shards, which have 900 keys of three partitions, and their topic. */
@Timeout(60)
class KeyComparisonTest implements Connectors, SourceReader, Network {
  private static final int SHARDS = 40;
  private static final int DELETE = -1;
  private static final Relation.Source SOURCE =
      new Relation.Source(
          new RelationId(1),
          RelationHeader.inPublic("items"),
          List.of(new Column("k", SqlType.BIGINT)),
          List.of(0),
          Map.of("format", "avro", "registry", "registry", "unknown_schema", "wait"),
          false);

  private record Row(int key, int partition, int version) {
    Batch asEvent() {
      Vector[] columns = Batch.vectorsOf(Upserts.eventTypes(SOURCE));
      ((LongVector) columns[0]).add(key);
      ((LongVector) columns[1 + Upserts.PARTITION]).add(partition);
      columns[1 + Upserts.NOTE].addNull();
      return new Batch(columns, 1);
    }

    long print() {
      BytesVector bytes = new BytesVector();
      KeyCodec.of(SOURCE.types(), List.of(0)).encode(asEvent().columns(), null, 1, bytes);
      bytes.add(new byte[version]);
      return KeyPrints.withVersion(KeyPrints.of(bytes, 0, partition, null), bytes, 1);
    }
  }

  private final List<Row> stored =
      new ArrayList<>(IntStream.range(0, 900).mapToObj(key -> new Row(key, key % 3, 0)).toList());
  private final List<Row> topic = new ArrayList<>(stored);
  private final Queue<Row> unread = new ArrayDeque<>();
  private Runnable afterReading = () -> {};
  private int reads;
  private final ManualClock clock = new ManualClock();
  private KeyComparison comparison;

  @ParameterizedTest
  @ValueSource(ints = {10, 400, 1000})
  void itFindsExactlyTheVanishedKeysHoweverFewItHoldsAtOnce(int mostKeys) {
    assertThat(vanished(mostKeys)).isEmpty();
    topic.removeIf(row -> List.of(0, 39, 899).contains(row.key));
    assertThat(vanished(mostKeys)).containsExactlyInAnyOrder("0", "39", "899");
  }

  @Test
  void aPartitionWhoseKeysFitIsReadOnce() {
    assertThat(vanished(400)).isEmpty();
    assertThat(reads).isEqualTo(3);
  }

  @Test
  void aRecordInAnotherPartitionDoesNotStandForARow() {
    topic.set(7, new Row(7, 0, 0));
    assertThat(vanished(1000)).containsExactly("7");
  }

  /** The same holds for a delete with other key bytes, or of a key that retention had taken. */
  @Test
  void aDeleteInAnotherPartitionThanItsRowLeavesWhatAnOverwrittenValueDoes() {
    List<Row> overwritten = compactedAfter(new Row(1, 1, 0));
    List<Row> deletedElsewhere = compactedAfter(new Row(0, 1, DELETE));
    assertThat(deletedElsewhere).containsExactlyInAnyOrderElementsOf(overwritten);
    topic.retainAll(deletedElsewhere);
    assertThat(vanished(1000)).isEmpty();

    topic.retainAll(compactedAfter(new Row(0, 0, DELETE)));
    assertThat(vanished(1000)).containsExactly("0");
  }

  /** Returns each partition's last record of each key, once the deletes have expired. */
  private List<Row> compactedAfter(Row record) {
    Map<List<Integer>, Row> last = new HashMap<>();
    Stream.concat(topic.stream(), Stream.of(record))
        .forEach(row -> last.put(List.of(row.partition, row.key), row));
    return last.values().stream().filter(row -> row.version != DELETE).toList();
  }

  @Test
  void aRowThatIsDeletedOrWrittenAgainMeanwhileHasNotVanished() {
    topic.subList(0, 3).clear();
    afterReading =
        () -> {
          stored.set(1, new Row(1, 1, 1));
          stored.removeFirst();
        };
    assertThat(vanished(1000)).containsExactly("2");
  }

  private List<String> vanished(int mostKeys) {
    long[] zeros = new long[3];
    var shards =
        Collections.nCopies(SHARDS, new ShardPlacement(self(), List.of(), List.of(self())));
    var latest =
        new KeyComparison.Latest(
            Stamp.ORIGIN,
            new Placement(1, 1, Stamp.ORIGIN, null, List.of(), new TreeMap<>(), null, shards, null),
            new SourceProgress("log", zeros, zeros, 0, 0, 0, new TopicState(new int[3], 0)),
            new SourceMonitor.Found("log", zeros, zeros, Long.MAX_VALUE));
    var means = new KeyComparison.Means(clock, this, new Random(1), this);
    comparison = new KeyComparison(means, SOURCE, true, mostKeys, latest);
    return comparison.compare(List.of(0, 1, 2)).values().stream()
        .flatMap(lost -> lost.examples.stream())
        .toList();
  }

  @Override
  public void send(NodeId to, Channel channel, Object message) {
    ToWorker.ListKeys order = (ToWorker.ListKeys) message;
    int skipped = order.after() == null ? 0 : order.after().length;
    List<Row> rows =
        stored.stream()
            .filter(row ->
                row.key % SHARDS == order.shard() && order.partitions().contains(row.partition))
            .skip(skipped)
            .limit(5)
            .toList();
    comparison.receive(
        new KeyPage(
            order.id(),
            SOURCE.id(),
            rows.stream().mapToLong(Row::print).toArray(),
            rows.stream().map(row -> new KeyPage.NamedKey(row.partition, "" + row.key)).toList(),
            rows.size() < 5 ? null : new byte[skipped + 5]));
  }

  @Override
  public void seek(String identity, int partition, long offset) {
    reads++;
    topic.stream().filter(row -> row.partition == partition).forEach(unread::add);
  }

  @Override
  public void unassign(int partition) {
    unread.clear();
  }

  @Override
  public int poll(int maxEvents, Sink sink) {
    sink.events(unread.remove().asEvent());
    return 1;
  }

  @Override
  public long eventsLeft() {
    return unread.size();
  }

  @Override
  public void close() {
    clock.advance(Duration.ofSeconds(2));
    afterReading.run();
  }

  @Override
  public Optional<String> failure() {
    return Optional.empty();
  }

  @Override
  public void limit(int partition, long endOffset) {}

  @Override
  public long position(int partition) {
    throw new UnsupportedOperationException();
  }

  @Override
  public SourceReader reader(Relation.Source source, BitSet columns) {
    assertThat(source.options()).containsEntry("unknown_schema", "reject");
    return this;
  }

  @Override
  public SourceMonitor monitor(Relation.Source source) {
    throw new UnsupportedOperationException();
  }

  @Override
  public NodeId self() {
    return new NodeId("worker");
  }

  @Override
  public void introduce(NodeId node, String address) {}

  @Override
  public boolean isUnreachable(NodeId node, Channel channel) {
    return false;
  }

  @Override
  public <M> void listen(
      Channel channel, Class<M> type, Executor executor, BiConsumer<NodeId, M> receiver) {}
}
