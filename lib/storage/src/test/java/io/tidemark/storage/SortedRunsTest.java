package io.tidemark.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.fakes.Simulation;
import io.tidemark.storage.format.Counts;
import io.tidemark.storage.node.StoreLimits;
import io.tidemark.storage.runs.Room;
import io.tidemark.storage.runs.RunWriter;
import io.tidemark.storage.runs.SortedRuns;
import io.tidemark.storage.runs.TestShapes;
import io.tidemark.types.BytesVector;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.RelationId;
import io.tidemark.types.Stamp;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares a table in runs with a sorted map. Each character of a row stands for one byte. */
class SortedRunsTest {
  private static final TableId INDEX = new TableId(new RelationId(7), 0, true).asRuns();
  private static final long QUIET_MICROS = Duration.ofDays(2).toNanos() / 1000;

  private final Simulation simulation = new Simulation(1);
  private final NavigableMap<Stamp, NavigableMap<String, Long>> history =
      new TreeMap<>(Comparator.comparingLong(Stamp::epoch));
  private NavigableMap<String, Long> expected = new TreeMap<>();
  private RunWriter writer = RunWriter.USUAL;
  private Random random = new Random(0);
  private TestNode leader;
  private long nowMicros;
  private boolean hasRoom = true;
  private long generation = 1;
  private long[] pins = {};

  private record Disk(boolean hasRoom) implements Room {
    @Override
    public boolean canSpare(long bytes) {
      return hasRoom;
    }

    @Override
    public boolean mayTidy(long bytes) {
      return hasRoom;
    }

    @Override
    public boolean mayFree() {
      return true;
    }
  }

  private TestNode start(String name, long memoryBytes) {
    TestNode node = new TestNode(simulation, name, new StoreLimits(memoryBytes, 256 << 10, 0));
    node.store.create(0);
    return node;
  }

  private Shard shard() {
    return leader.store.shard(0);
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void allReadsAgreeThroughRollbacksPinsRestartsTransfersAndEvictions(int seed) {
    random = new Random(seed);
    writer =
        seed % 4 == 3
            ? RunWriter.USUAL
            : TestShapes.writer(
                32 << random.nextInt(4),
                2 + random.nextInt(12),
                3 + random.nextInt(4),
                1 + seed % 5);
    long memoryBytes = seed % 3 == 0 ? 2 << 20 : 1 << 30;
    leader = start("leader", memoryBytes);
    TestNode follower = start("follower", memoryBytes);
    int style = random.nextInt(4);
    for (int round = 0; round < 120; round++) {
      style = random.nextInt(10) == 0 ? random.nextInt(4) : style;
      hasRoom = round % 30 < 20;
      if (random.nextInt(12) == 0) {
        NavigableMap<String, Long> committed = new TreeMap<>(expected);
        Stamp head = shard().head();
        change(style, round);
        shard().seal(new Stamp(generation++, head.epoch() + 1));
        shard().rollBackTo(head.epoch());
        expected = committed;
      }
      for (int turn = random.nextInt(3); turn > 0; turn--) {
        change(style, round);
      }
      nowMicros += random.nextInt(4) == 0 ? QUIET_MICROS : 1;
      writer.settle(shard().writer(), INDEX, nowMicros, new Disk(random.nextInt(3) == 0));
      compare(shard().writer(), expected);
      follower.store.shard(0).apply(seal());
      Stamp head = shard().head();
      history.put(head, new TreeMap<>(expected));
      pins = round % 40 == 15 ? new long[] {head.epoch()} : pins;
      retain(leader);
      retain(follower);
      history
          .keySet()
          .removeIf(old ->
              old.epoch() < head.epoch() - 3 && (pins.length == 0 || old.epoch() != pins[0]));
      if (round % 50 == 49) {
        follower.machine.restart();
        TestNode next = start("leader" + round, memoryBytes);
        TestNode.transfer(follower.store.shard(0), next.store.shard(0), head);
        leader = next;
        history.keySet().removeIf(old -> !old.equals(head) && old.epoch() != pins[0]);
      }
      Shard replica = follower.store.shard(0);
      Stamp old = List.copyOf(history.keySet()).get(random.nextInt(history.size()));
      compare(replica.snapshot(old), history.get(old));
      ShardReader latest = replica.snapshot(head);
      compareChanges(latest.changedSince(old.epoch(), false), expected, history.get(old));
      compareChanges(latest.changedSince(old.epoch(), true), history.get(old), expected);
    }
    compareAll(shard().writer());
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 50})
  void readersThatTakeTurnsOnOneThreadEachSeeTheirOwnEpoch(int epochs) {
    leader = start("leader", 1 << 30);
    Map<ShardReader, NavigableMap<String, Long>> readers = new LinkedHashMap<>();
    for (int round = 0; round < epochs; round++) {
      change(round % 4, round);
      var _ = seal();
      readers.put(shard().snapshot(shard().head()), new TreeMap<>(expected));
    }
    for (int turn = 0; turn < 4; turn++) {
      readers.forEach(this::compare);
      change(0, epochs + turn);
      compare(shard().writer(), expected);
    }
  }

  @Test
  void aQuietTableEndsWithoutRunsAndAnEmptyOneWithoutPages() {
    leader = start("leader", 1 << 30);
    fill(60_000);
    assertThat(RunWriter.hasRuns(shard().writer(), INDEX)).isTrue();
    settle();
    compareAll(shard().writer());

    List<String> rows = new ArrayList<>(expected.keySet());
    for (int part = 0; part < 50; part++) {
      int first = part;
      add(rows.size() / 50, i -> rows.get(first + 50 * i), -1);
    }
    settle();

    assertThat(expected).isEmpty();
    assertThat(Rows.scan(shard().writer(), INDEX.pages())).hasSize(1);
  }

  @Test
  void noEpochOfAGrowingTableWritesMuchMoreThanTheOthers() {
    leader = start("leader", 1 << 30);
    writer = TestShapes.writer(256, 16, 8, 6);
    int batchBytes = 200 * 14;
    for (int epoch = 0; epoch < 1500; epoch++) {
      add(200, _ -> "%012d".formatted(random.nextLong(1_000_000_000_000L)), 1);
      assertThat(seal().changes().length).isLessThan(40 * batchBytes);
      retain(leader);
    }
    assertThat(leader.store.usage().liveBytes()).isBetween(1500L * batchBytes, 2500L * batchBytes);
    compareAll(shard().writer());
  }

  @Test
  void newPagesTakeTheMemoryOfOldOnesSoThatNoTableIsCopiedWhole() {
    leader = start("leader", 1 << 30);
    fill(200_000);
    long most = 0;
    for (int epoch = 0; epoch < 100; epoch++) {
      for (long weight : new long[] {1, -1}) {
        Random same = new Random(epoch);
        add(2000, _ -> "%012d".formatted(same.nextLong(1_000_000_000_000L)), weight);
      }
      seal();
      retain(leader);
      long held =
          leader.store.holdings().stream()
              .filter(holding -> holding.purpose() == Holding.Purpose.LIVE_ROWS)
              .mapToLong(Holding::memoryBytes)
              .sum();
      assertThat(held).isGreaterThanOrEqualTo(most);
      most = held;
    }
  }

  @Test
  void aNearlyFullDiskAndAPauseBetweenBurstsSeeNoMerges() {
    leader = start("leader", 1 << 30);
    fill(100_000);
    settle();
    seal();
    List<String> rows = new ArrayList<>(expected.keySet());

    hasRoom = false;
    add(20_000, i -> rows.get(5 * i), -1);
    assertThat(seal().changes().length).isLessThan(20_000 * 20);
    hasRoom = true;
    settle();
    add(1000, i -> rows.get(100 * i + 1), -1);
    writer.settle(shard().writer(), INDEX, nowMicros + 1_000_000, new Disk(true));

    assertThat(RunWriter.hasRuns(shard().writer(), INDEX)).isTrue();
    compareAll(shard().writer());
  }

  @Test
  void aFullDiskGetsTheRoomOfDeletedRowsBackInSmallSteps() {
    leader = start("leader", 1 << 30);
    fill(100_000);
    seal();
    long fullBytes = leader.store.usage().liveBytes();
    hasRoom = false;
    writer.settle(shard().writer(), INDEX, nowMicros + QUIET_MICROS, new Disk(false));
    assertThat(seal().changes().length).isLessThan(100);

    List<String> rows = new ArrayList<>(expected.keySet());
    add(20_000, i -> rows.get(5 * i), -1);
    seal();
    for (int turn = 0; turn < 30; turn++) {
      writer.settle(shard().writer(), INDEX, nowMicros, new Disk(false));
      assertThat(seal().changes().length).isLessThan(600_000);
    }

    assertThat(leader.store.usage().liveBytes()).isLessThan(fullBytes * 85 / 100);
    compareAll(shard().writer());
  }

  @Test
  void aTrickleOfSingleRowsCountsAsQuiet() {
    leader = start("leader", 1 << 30);
    fill(60_000);

    for (int second = 0; second < 20; second++) {
      nowMicros += 1_000_000;
      add(1, _ -> "%012d".formatted(random.nextLong(1_000_000_000_000L)), 1);
    }

    assertThat(RunWriter.hasRuns(shard().writer(), INDEX)).isFalse();
    compareAll(shard().writer());
  }

  @Test
  void aSingleChangeIsCheapToWriteAndToFind() {
    leader = start("leader", 1 << 30);
    fill(100_000);
    settle();
    Stamp before = seal().stamp();

    add(1, _ -> "500000000000", 1);
    Delta delta = seal();

    assertThat(delta.changes().length).isLessThan(200);
    assertThat(RunWriter.hasRuns(shard().writer(), INDEX)).isFalse();
    BytesVector keys = new BytesVector();
    ShardReader.Stride stride =
        shard()
            .snapshot(delta.stamp())
            .changedSince(before.epoch(), false)
            .stride(INDEX, KeyRange.ALL, null, 500, keys, new BytesVector());
    assertThat(stride.lastKey()).isNull();
    assertThat(keys.size).isOne();
  }

  @Test
  void scatteredChangesAndTheirMergeLogLittleMoreThanThemselves() {
    leader = start("leader", 1 << 30);
    fill(100_000);
    settle();
    seal();

    long bytes = 0;
    for (int epoch = 0; epoch < 100; epoch++) {
      add(10, _ -> "%012d".formatted(random.nextLong(1_000_000_000_000L)), 1);
      bytes += seal().changes().length;
    }
    settle();
    bytes += seal().changes().length;

    assertThat(bytes / 1000).isLessThan(200);
    compareAll(shard().writer());
  }

  @Test
  void aPageCanBeRevisedAnyNumberOfTimes() {
    leader = start("leader", 1 << 30);
    add(1, _ -> "first", 1);
    Stamp before = seal().stamp();
    NavigableMap<String, Long> earlier = new TreeMap<>(expected);

    for (int revision = 0; revision < 1 << 16; revision++) {
      add(1, _ -> "second", 1);
    }

    compareChanges(
        shard().snapshot(seal().stamp()).changedSince(before.epoch(), false), expected, earlier);
    assertThat(Rows.scan(shard().writer(), INDEX.pages())).hasSize(3);
  }

  @Test
  void aRowThatIsTakenBackTooOftenIsNeverShown() {
    leader = start("leader", 1 << 30);
    fill(20_000);
    add(100, i -> "%02d lost".formatted(i), -1);

    assertThatThrownBy(() -> Rows.scan(shard().writer(), INDEX))
        .isInstanceOf(InvariantViolation.class);
    assertThatThrownBy(this::settle).isInstanceOf(InvariantViolation.class);
  }

  private void fill(int rows) {
    while (expected.size() < rows) {
      add(500, _ -> "%012d".formatted(random.nextLong(1_000_000_000_000L)), 1);
    }
  }

  private void settle() {
    nowMicros += QUIET_MICROS;
    for (int turn = 0; RunWriter.hasRuns(shard().writer(), INDEX); turn++) {
      assertThat(turn).isLessThan(50);
      writer.settle(shard().writer(), INDEX, nowMicros, new Disk(true));
    }
  }

  private Delta seal() {
    return shard().seal(new Stamp(generation, shard().head().epoch() + 1));
  }

  private void retain(TestNode node) {
    assertThat(node.sync()).isTrue();
    Stamp head = node.store.shard(0).head();
    node.store.retain(new Retention(head, Math.max(0, head.epoch() - 3), pins, _ -> false));
  }

  /** Adds scattered or rising rows, or takes back scattered rows or a range, and some of each. */
  private void change(int style, int round) {
    int count = 1 << random.nextInt(random.nextInt(5) == 0 ? 12 : 9);
    List<Map.Entry<String, Long>> changes = new ArrayList<>();
    String next = randomRow();
    for (int i = 0; i < count; i++) {
      int kind = random.nextInt(5) == 0 ? random.nextInt(4) : style;
      long weight = random.nextInt(20) == 0 ? 1L << random.nextInt(50) : 1;
      String row = kind == 1 ? "a%03d%s".formatted(round, randomRow()) : randomRow();
      if (kind >= 2) {
        row = expected.ceilingKey(kind == 2 ? row : next);
        row = row == null ? expected.ceilingKey("") : row;
        if (row == null) {
          continue;
        }
        weight = random.nextInt(10) == 0 ? -1 : -expected.get(row);
      }
      changes.add(Map.entry(row, weight));
      note(row, weight);
    }
    write(changes);
  }

  /** Few letters make rows that start with each other, or differ only in their last zeros. */
  private String randomRow() {
    int length = random.nextInt(30) == 0 ? 70 + random.nextInt(140) : random.nextInt(22);
    StringBuilder row = new StringBuilder();
    while (row.length() < length) {
      row.append("\0\0ab\u0080\u00ff".charAt(random.nextInt(6)));
    }
    return row.toString();
  }

  private void note(String row, long weight) {
    expected.merge(row, weight, (old, more) -> old + more == 0 ? null : old + more);
  }

  private void add(int count, IntFunction<String> rows, long weight) {
    List<Map.Entry<String, Long>> changes =
        IntStream.range(0, count).mapToObj(i -> Map.entry(rows.apply(i), weight)).toList();
    changes.forEach(change -> note(change.getKey(), weight));
    write(changes);
  }

  private void write(List<Map.Entry<String, Long>> changes) {
    BytesVector[] vectors = new BytesVector[4];
    IntStream.range(0, 4).forEach(i -> vectors[i] = new BytesVector());
    for (Map.Entry<String, Long> change : changes) {
      boolean isLong = SortedRuns.isLong(change.getKey().length());
      vectors[isLong ? 2 : 0].add(bytes(change.getKey()));
      Counts.append(
          vectors[isLong ? 3 : 1],
          isLong ? expected.getOrDefault(change.getKey(), 0L) : change.getValue());
    }
    writer.add(shard().writer(), INDEX, vectors[0], vectors[1], nowMicros, new Disk(hasRoom));
    shard().writer().put(INDEX.longRows(), vectors[2], vectors[3]);
  }

  private void compareAll(ShardReader reader) {
    BytesVector keys = new BytesVector();
    BytesVector values = new BytesVector();
    reader.scan(INDEX, KeyRange.ALL, null, Integer.MAX_VALUE, keys, values);
    assertThat(entries(keys, values)).isEqualTo(List.copyOf(expected.entrySet()));
  }

  private void compare(ShardReader reader, NavigableMap<String, Long> rows) {
    for (int i = 0; i < 4; i++) {
      KeyRange range = randomRange(rows);
      NavigableMap<String, Long> inRange = within(rows, range);
      int limit = 1 << random.nextInt(11);
      String after = random.nextBoolean() ? null : near(rows);
      BytesVector keys = new BytesVector();
      BytesVector values = new BytesVector();
      int found =
          reader.scan(INDEX, range, after == null ? null : bytes(after), limit, keys, values);
      assertThat(found).isEqualTo(keys.size);
      assertThat(reader.scanBackward(INDEX, range, limit, keys, values))
          .isEqualTo(keys.size - found);
      List<Map.Entry<String, Long>> both = new ArrayList<>();
      inRange.entrySet().stream()
          .filter(row -> after == null || row.getKey().compareTo(after) > 0)
          .limit(limit)
          .forEach(both::add);
      inRange.descendingMap().entrySet().stream().limit(limit).forEach(both::add);
      assertThat(entries(keys, values)).isEqualTo(both);
    }
    BytesVector keys = new BytesVector();
    BytesVector values = new BytesVector();
    IntStream.range(0, 10).forEach(_ -> keys.add(bytes(near(rows))));
    reader.get(INDEX, keys, values);
    assertThat(entries(keys, values))
        .hasSize(values.size)
        .allMatch(row -> row.getValue().equals(rows.getOrDefault(row.getKey(), 0L)));
  }

  private void compareChanges(
      ShardReader changes, NavigableMap<String, Long> shown, Map<String, Long> other) {
    KeyRange range = random.nextBoolean() ? KeyRange.ALL : randomRange(shown);
    int limit = 8 << random.nextInt(8);
    List<Map.Entry<String, Long>> found = new ArrayList<>();
    BytesVector keys = new BytesVector();
    BytesVector values = new BytesVector();
    byte[] after = null;
    do {
      after = changes.stride(INDEX, range, after, limit, keys, values).lastKey();
      assertThat(keys.size).isLessThanOrEqualTo(limit);
      found.addAll(entries(keys, values));
    } while (after != null);
    assertThat(found)
        .isEqualTo(
            within(shown, range).entrySet().stream()
                .filter(row -> !row.getValue().equals(other.get(row.getKey())))
                .toList());
  }

  private String near(NavigableMap<String, Long> rows) {
    String some = randomRow();
    String row = random.nextBoolean() ? rows.ceilingKey(some) : null;
    return row == null ? some : row;
  }

  private KeyRange randomRange(NavigableMap<String, Long> rows) {
    return new KeyRange(
        bytes(random.nextInt(4) == 0 ? "" : near(rows)),
        random.nextInt(3) == 0 ? null : bytes(near(rows)));
  }

  private static NavigableMap<String, Long> within(
      NavigableMap<String, Long> rows, KeyRange range) {
    String from = new String(range.from(), ISO_8859_1);
    if (range.to() == null) {
      return rows.tailMap(from, true);
    }
    String to = new String(range.to(), ISO_8859_1);
    return from.compareTo(to) < 0 ? rows.subMap(from, true, to, false) : new TreeMap<>();
  }

  private static List<Map.Entry<String, Long>> entries(BytesVector keys, BytesVector values) {
    return IntStream.range(0, keys.size)
        .mapToObj(
            row -> Map.entry(new String(keys.bytes(row), ISO_8859_1), Counts.read(values, row)))
        .toList();
  }

  private static byte[] bytes(String row) {
    return row.getBytes(ISO_8859_1);
  }
}
