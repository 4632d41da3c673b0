package io.tidemark.storage;

import static io.tidemark.storage.Rows.PRICES;
import static io.tidemark.storage.Rows.STOCK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.fakes.Simulation;
import io.tidemark.storage.Holding.Purpose;
import io.tidemark.storage.node.StoreLimits;
import io.tidemark.types.Stamp;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Sixteen shards hold about ten times the budget. */
class EvictionTest {
  private static final int SHARDS = 16;
  private static final long BUDGET_BYTES = 2 << 20;
  private static final StoreLimits LIMITS = StoreLimits.of(BUDGET_BYTES);
  private static final List<String> KEYS = Rows.keys(10_000);
  private static final int KEYS_PER_EPOCH = 100;
  private static final String FIRST = KEYS.getFirst();

  private final Simulation simulation = new Simulation(1);
  private final TestNode node = new TestNode(simulation, "a", LIMITS);
  private Stamp head = Stamp.ORIGIN;
  private long[] pins = {};
  private Predicate<TableId> isDropped = _ -> false;
  private long peakMemory;

  EvictionTest() {
    IntStream.range(0, SHARDS).forEach(node.store::create);
  }

  @Test
  void memoryStaysWithinTheBudgetThroughWritesPinsRestartsAndImports() {
    write(STOCK, KEYS, "old");
    Stamp pin = pin();
    write(STOCK, KEYS, "new");
    assertThat(node.store.usage().liveBytes()).isGreaterThan(8 * BUDGET_BYTES);
    node.machine.restart();
    TestNode other = new TestNode(simulation, "b", LIMITS);
    for (int shard = 0; shard < SHARDS; shard++) {
      TestNode.transfer(node.store.shard(shard), other.store.create(shard), head);
    }

    assertThat(
            List.of(
                peakMemory, node.store.usage().memoryBytes(), other.store.usage().memoryBytes()))
        .allMatch(bytes -> bytes <= BUDGET_BYTES);
    assertThat(Rows.scan(other.store.shard(3).snapshot(pin), STOCK)).isEqualTo(rows("old"));
    assertThat(Rows.scan(other.store.shard(3).snapshot(head), STOCK)).isEqualTo(rows("new"));
  }

  @Test
  void aReaderThatMustNotBlockGetsHotRowsSmallTablesAndMostAbsences() {
    write(PRICES, List.of("lamp"), "5");
    write(STOCK, KEYS, "old");
    ShardReader reader = latest().inMemory();

    assertThat(Rows.get(reader, STOCK, KEYS.getLast())).startsWith("old");
    assertThat(Rows.scan(reader, PRICES)).containsOnlyKeys("lamp");
    assertThat(KEYS.stream().filter(key -> needsDisk(STOCK, "no " + key)).count())
        .isLessThan(KEYS.size() / 20);
    assertThat(needsDisk(STOCK, FIRST)).isTrue();
    assertThatThrownBy(() -> Rows.scan(reader, STOCK)).isSameAs(NotInMemory.INSTANCE);
    assertThat(Rows.get(latest(), STOCK, FIRST)).startsWith("old");
  }

  @Test
  void pinnedVersionsLeaveMemoryBeforeLiveRowsDo() {
    List<String> few = KEYS.subList(0, 300);
    write(STOCK, few, "old");
    Stamp first = pin();
    for (int round = 0; round < 6; round++) {
      write(STOCK, few, "round " + round);
      pin();
    }

    assertThat(node.store.usage().pinnedBytes()).isGreaterThan(BUDGET_BYTES);
    assertThat(few).noneMatch(key -> needsDisk(STOCK, key));
    assertThat(Rows.get(node.store.shard(0).snapshot(first), STOCK, FIRST)).startsWith("old");
  }

  @Test
  void aPinKeepsARowThatTheLeaderLaterFindsToBeGone() {
    write(STOCK, KEYS, "old");
    write(STOCK, List.of("lamp"), "5");
    Stamp pin = pin();
    write(STOCK, List.of("lamp"), null);
    settle();

    assertThat(Rows.get(node.store.shard(0).writer(), STOCK, "lamp")).isNull();
    assertThat(Rows.get(node.store.shard(0).snapshot(pin), STOCK, "lamp")).startsWith("5");
  }

  @Test
  void evictedRowsComeBackOnceThereIsRoom() {
    write(PRICES, KEYS.subList(0, 200), "price");
    write(STOCK, KEYS, "old");
    assertThat(needsDisk(PRICES, FIRST)).isTrue();

    isDropped = table -> table.relation().equals(STOCK.relation());
    write(PRICES, List.of("lamp"), "5");
    settle();
    assertThat(Rows.scan(latest().inMemory(), PRICES)).hasSize(201);
    assertThat(node.store.usage().segmentBytes()).isLessThan(2 * node.store.usage().liveBytes());
  }

  @Test
  void filesStayWithinThriceTheLiveDataUnderAPinAndReturnToTwice() {
    write(STOCK, KEYS, "old");
    pin();
    write(STOCK, KEYS, "new");
    write(STOCK, KEYS, "end");
    long live = node.store.usage().liveBytes();
    assertThat(node.machine.disk().usedBytes()).isBetween(2 * live, 3 * live);

    pins = new long[0];
    write(STOCK, List.of("lamp"), "5");
    settle();
    assertThat(node.machine.disk().usedBytes()).isLessThan(2 * live);
  }

  @Test
  void holdingsAddUpAndNameTheRelation() {
    write(STOCK, KEYS, "old");
    pin();
    write(STOCK, KEYS.subList(0, 5000), "new");
    List<Holding> holdings = node.store.holdings();
    Usage usage = node.store.usage();

    assertThat(holdings.stream().mapToLong(Holding::memoryBytes).sum())
        .isEqualTo(usage.memoryBytes());
    assertThat(holdings.stream().mapToLong(Holding::diskBytes).sum())
        .isEqualTo(usage.segmentBytes() + usage.logBytes());
    assertThat(holdings)
        .filteredOn(holding ->
            holding.diskBytes() > usage.liveBytes() / 3
                && STOCK.relation().equals(holding.relation()))
        .extracting(Holding::purpose)
        .containsExactly(Purpose.LIVE_ROWS, Purpose.PINNED_VERSIONS);
  }

  @Test
  void aFloorThatStandsStillBuildsPressureAndOneThatMovesTakesItAway() {
    assertThat(node.store.usage().pressure()).isZero();
    Rows.putAll(node.store.shard(0), STOCK, KEYS, _ -> padded("x").repeat(2));
    write(STOCK, List.of(), null);
    assertThat(node.store.usage().pressure()).isGreaterThan(1);

    write(STOCK, List.of("lamp"), "5");
    settle();
    assertThat(node.store.usage().pressure()).isZero();
  }

  @Test
  void aDamagedBlockIsNeverReturnedAndTakesTheStoreOutOfServiceUntilItDropsTheReplica() {
    write(STOCK, KEYS, "old");
    settle();
    node.machine
        .disk()
        .flipByte(
            node.machine.disk().paths().stream()
                .filter(path -> path.endsWith(".segment"))
                .findFirst()
                .orElseThrow(),
            100);

    assertThatThrownBy(() ->
            node.store.shards().stream()
                .forEach(shard -> Rows.scan(node.store.shard(shard).snapshot(head), STOCK)))
        .isInstanceOf(StorageFailure.class);
    assertThat(node.sync()).isFalse();
    node.machine.restart();
    assertThat(node.store.shards().cardinality()).isEqualTo(SHARDS - 1);
    assertThat(node.sync()).isTrue();
  }

  /** Sets the keys in all shards, a few in each epoch, or deletes them. */
  private void write(TableId table, List<String> keys, String value) {
    for (int from = 0; from == 0 || from < keys.size(); from += KEYS_PER_EPOCH) {
      head = new Stamp(1, head.epoch() + 1);
      List<String> some = keys.subList(from, Math.min(keys.size(), from + KEYS_PER_EPOCH));
      for (int shard = 0; shard < SHARDS; shard++) {
        Rows.putAll(
            node.store.shard(shard), table, some, _ -> value == null ? null : padded(value));
        node.store.shard(shard).seal(head);
        peakMemory = Math.max(peakMemory, node.store.usage().memoryBytes());
      }
      assertThat(node.sync()).isTrue();
      node.store.retain(new Retention(head, head.epoch(), pins, isDropped));
    }
  }

  private Stamp pin() {
    pins = LongStream.concat(Arrays.stream(pins), LongStream.of(head.epoch())).toArray();
    return head;
  }

  private void settle() {
    simulation.runFor(Duration.ofSeconds(5));
  }

  private ShardReader latest() {
    return node.store.shard(0).snapshot(head);
  }

  private boolean needsDisk(TableId table, String key) {
    try {
      Rows.get(latest().inMemory(), table, key);
      return false;
    } catch (NotInMemory _) {
      return true;
    }
  }

  private static Map<String, String> rows(String value) {
    return KEYS.stream().collect(Collectors.toMap(key -> key, _ -> padded(value)));
  }

  private static String padded(String value) {
    return value + ".".repeat(100 - value.length());
  }
}
