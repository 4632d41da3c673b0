package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.dataflow.RandomWindows.Event;
import io.tidemark.dataflow.compiler.ViewGraphs;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.storage.memory.Budget;
import io.tidemark.storage.memory.LeaderMemory;
import io.tidemark.types.text.Zone;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A window that keeps a log gives what trees give. {@code -Dseeds} tries more cases. */
class LoggedWindowsTest {
  private static final String SKIP = "CREATE MATERIALIZED VIEW v WITH (late_events = 'skip') AS ";
  private static final String COUNT =
      "SELECT id, count(*) OVER (PARTITION BY k ORDER BY ts RANGE '20 seconds' PRECEDING) FROM a";
  private static final String LAG = "SELECT id, lag(s) OVER (PARTITION BY k ORDER BY ts) FROM a";
  private static final String AS_OF =
      "SELECT a.id, b.id AS other FROM a ASOF JOIN b ON a.k = b.k AND a.ts >= b.ts";
  private static final String RUNNING =
      "SELECT id, sum(m) OVER w, count(*) OVER w FROM a WINDOW w AS (PARTITION BY k ORDER BY ts)";
  private static final long NONE = Long.MIN_VALUE;
  private static final long ROOMY = 1L << 32;

  private final Random random = new Random(1);
  private final RandomWindows windows = new RandomWindows(random);

  private record Epoch(List<Event> a, List<Event> b, long earliest, boolean leftWork) {}

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 60));
  }

  private List<Event> events(int count, long from, int seconds) {
    return Stream.generate(() -> windows.event(from + random.nextInt(seconds)))
        .limit(count)
        .toList();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void equalsTheTreesThroughRollbacksNewLeadersAndShortages(int seed) {
    random.setSeed(seed * 7919L);
    windows.keys = List.of(1, 6, 6, 300).get(random.nextInt(4));
    windows.hasOddValues = random.nextInt(6) == 0;
    String query = windows.query(random.nextBoolean()).sql();
    WindowShard logged = new WindowShard(query, true);
    WindowShard trees = new WindowShard(query, false);
    boolean isTight = random.nextInt(3) == 0;
    int busy = 1 << random.nextInt(1, 8);
    int disorder = List.of(1, 3, 15).get(random.nextInt(3));
    Deque<Epoch> uncommitted = new ArrayDeque<>();
    long watermark = NONE;
    long now = 0;
    for (int epoch = 0; epoch < 70; epoch++) {
      now += random.nextInt(random.nextInt(12) == 0 ? 400 : 3);
      List<Event> a = new ArrayList<>(events(random.nextInt(busy), now, disorder));
      List<Event> b = new ArrayList<>(events(random.nextInt(1 + busy / 3), now, disorder));
      a.addAll(events(random.nextInt(30) / 29, now + 900, 100_000));
      long earliest = now;
      int lost = random.nextInt(6) == 0 ? random.nextInt(uncommitted.size() + 1) : 0;
      logged.rollBack(lost);
      trees.rollBack(lost);
      for (int i = 0; i < lost; i++) {
        Epoch again = uncommitted.removeLast();
        a.addAll(again.a);
        b.addAll(again.b);
        earliest = again.earliest;
      }
      if (random.nextInt(10) == 0) {
        logged.shard.moveTo(new Budget(isTight && random.nextBoolean() ? 20_000 : ROOMY));
      }
      if (isTight && random.nextInt(5) == 0) {
        logged.limit(1L << random.nextInt(8, 20), 1L << random.nextInt(10, 24));
      }
      logged.process(a, b, now, random.nextInt(10) == 0 ? NONE : watermark);
      trees.process(a, b, now, NONE);
      uncommitted.add(new Epoch(a, b, earliest, logged.isBehind));
      if (uncommitted.size() > 4 && !uncommitted.removeFirst().leftWork) {
        watermark = uncommitted.getFirst().earliest;
      }
      assertThat(logged.isBehind && !isTight && !windows.hasOddValues).as(query).isFalse();
      assertThat(logged.isBehind || trees.isBehind || logged.output.equals(trees.output))
          .as("epoch %d of %s", epoch, query)
          .isTrue();
    }
    logged.limit(1 << 30, 1 << 30);
    while (logged.isBehind || trees.isBehind) {
      logged.process(List.of(), List.of(), now, watermark);
      trees.process(List.of(), List.of(), now, NONE);
    }
    assertThat(logged.output.equals(trees.output)).as(query).isTrue();
    assertThat(logged.hasTrees() && !isTight && !windows.hasOddValues).as(query).isFalse();
  }

  /** Between the copy and the move come rounds, rows of the far future, and moves to the trees. */
  @ParameterizedTest
  @MethodSource("seeds")
  void anIndexThatWasBuiltAheadGivesTheSame(int seed) {
    random.setSeed(seed * 6151L);
    windows.keys = List.of(1, 6, 300, 900).get(random.nextInt(4));
    windows.hasOddValues = random.nextInt(8) == 0;
    String query = seed % 3 == 0 ? RUNNING : windows.query(random.nextBoolean()).sql();
    WindowShard logged = new WindowShard(query, true);
    WindowShard trees = new WindowShard(query, false);
    int delay = random.nextInt(20);
    int busy = 1 << random.nextInt(2, 9);
    LeaderMemory ahead = logged.buildAhead();
    long now = 0;
    for (int epoch = 0; epoch < 60; epoch++) {
      now += random.nextInt(random.nextInt(12) == 0 ? 700 : 4);
      List<Event> a = new ArrayList<>(events(random.nextInt(busy), now, 5));
      a.addAll(events(random.nextInt(4) / 3, now + 900, 1000));
      List<Event> b = events(random.nextInt(1 + busy / 3), now, 5);
      if (random.nextInt(4) == 0) {
        logged.leadWith(ahead);
        ahead = logged.buildAhead();
      }
      logged.process(a, b, now, logged.isBehind ? NONE : now - delay);
      trees.process(a, b, now, NONE);
      assertThat(logged.isBehind || trees.isBehind || logged.output.equals(trees.output))
          .as("epoch %d of %s", epoch, query)
          .isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {COUNT, LAG, AS_OF, RUNNING})
  void aLeaderThatHasBuiltAheadReadsOnlyTheChunksSince(String query) {
    WindowShard logged = new WindowShard(query, true);
    for (int now = 0; now < 20; now++) {
      logged.process(events(100, now, 5), events(10, now, 5), now, NONE);
    }
    LeaderMemory ahead = logged.buildAhead();
    logged.process(events(100, 20, 5), List.of(), 20, NONE);
    logged.process(events(100, 21, 5), List.of(), 21, NONE);
    logged.leadWith(ahead);
    logged.limit(1 << 10, 1 << 30);
    logged.readChunks = 0;
    logged.process(events(1, 30, 1), List.of(), 22, NONE);

    assertThat(logged.readChunks).isEqualTo(2);
    assertThat(logged.isBehind).isFalse();
  }

  /** With many keys and few rows, a round of cleaning lasts for several epochs. */
  @ParameterizedTest
  @ValueSource(strings = {COUNT, LAG, AS_OF, RUNNING})
  void aRoundOutlastsRollbacksAndNewLeaders(String query) {
    windows.keys = 700;
    WindowShard logged = new WindowShard(query, true);
    WindowShard trees = new WindowShard(query, false);
    List<Event> lost = List.of();
    for (int lap = 0; lap < Integer.getInteger("seeds", 60) / 2; lap++) {
      long now = 100L * lap;
      List<List<Event>> epochs = new ArrayList<>();
      for (int epoch = 0; epoch < 5; epoch++) {
        List<Event> a =
            new ArrayList<>(events(random.nextBoolean() ? 5 : 700, now + 20L * epoch, 9));
        a.addAll(epoch == 0 ? lost : List.of());
        epochs.add(a);
        // The last three epochs may be lost, so no watermark passes them.
        long watermark = epoch == 0 ? now - 60 : now + 20L * Math.min(epoch, 2);
        logged.process(a, a.subList(0, 1), now, watermark);
        trees.process(a, a.subList(0, 1), now, NONE);
      }
      int count = random.nextInt(4);
      logged.rollBack(count);
      trees.rollBack(count);
      lost = epochs.subList(5 - count, 5).stream().flatMap(List::stream).toList();
      if (random.nextBoolean()) {
        logged.shard.moveTo(new Budget(ROOMY));
      }
      assertThat(logged.output.equals(trees.output)).as("lap %d", lap).isTrue();
    }
  }

  @Test
  void aRoundThatLostEpochsHaveOvertakenCountsNoRowTwice() {
    windows.keys = 700;
    List<Event> none = List.of();
    List<Event> early = events(3000, 0, 5);
    List<Event> middle = events(3000, 20, 5);
    List<Event> one = events(1, 30, 1);
    List<Event> lost = events(9000, 60, 5);
    WindowShard logged = new WindowShard(RUNNING, true);
    logged.process(early, none, 100, NONE);
    logged.process(middle, none, 100, NONE);
    logged.process(one, none, 100, 10);
    logged.process(lost, none, 100, 50);
    logged.process(none, none, 100, 50);
    logged.rollBack(2);
    logged.process(none, none, 100, NONE);
    logged.shard.moveTo(new Budget(ROOMY));
    logged.process(lost, none, 100, NONE);

    WindowShard trees = new WindowShard(RUNNING, false);
    Stream.of(early, middle, one, lost).forEach(rows -> trees.process(rows, none, 100, NONE));
    assertThat(logged.output.equals(trees.output)).isTrue();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aViewEqualsAPlainComputation(int seed) {
    random.setSeed(seed * 104_729L);
    RandomWindows.Query query = windows.query(true);
    Engine engine = new Engine(3, seed).create(RandomWindows.SOURCES);
    List<Event> a = new ArrayList<>();
    List<Event> b = new ArrayList<>();
    int created = random.nextInt(8);
    for (int epoch = 0, now = 0; epoch < 24; epoch++, now += random.nextInt(12)) {
      send(engine, "a", events(random.nextInt(16), now, 9), a, now);
      send(engine, "b", events(random.nextInt(5), now, 9), b, now);
      if (epoch == created) {
        engine.create(SKIP + query.sql()).publish();
      } else if (epoch > created) {
        switch (random.nextInt(8)) {
          case 0 -> engine.shard(random.nextInt(3)).moveTo(new Budget(ROOMY));
          case 1 -> engine.shard(random.nextInt(3)).moveTo(new Budget(5000));
          case 2 -> engine.slow("v");
          case 3 -> engine.restart().slow();
          default -> {}
        }
        assertThat(engine.at(RandomWindows.START.plusSeconds(20L * now)).catchUp().read("v"))
            .as(query.sql())
            .isEqualTo(Rows.print(query.plainly().apply(a, b)));
      }
    }
  }

  private static void send(
      Engine engine, String source, List<Event> events, List<Event> all, int now) {
    all.addAll(events);
    engine.change(engine.relation(source), events.stream().map(Event::values).toList(), 1);
    engine.watermark(source, RandomWindows.START.plusSeconds(now));
  }

  @ParameterizedTest
  @ValueSource(strings = {COUNT, LAG, AS_OF, RUNNING})
  void aRollbackReadsNoChunk(String query) {
    WindowShard logged = new WindowShard(query, true);
    for (int now = 0; now < 20; now++) {
      logged.process(events(100, now, 5), events(10, now, 5), now, NONE);
    }
    logged.rollBack(4);
    logged.process(events(100, 16, 5), events(10, 16, 5), 20, NONE);
    assertThat(logged.readChunks).isZero();

    logged.shard.moveTo(new Budget(ROOMY));
    logged.process(events(1, 20, 5), List.of(), 21, NONE);
    assertThat(logged.readChunks).isEqualTo(17);
  }

  @Test
  void aNewLeaderBuildsItsIndexBitByBitWhileTheInputWaits() {
    windows.keys = 1000;
    WindowShard logged = new WindowShard(LAG, true);
    for (int now = 0; now < 20; now++) {
      logged.process(events(500, now, 1), List.of(), now, NONE);
    }
    logged.shard.moveTo(new Budget(ROOMY));
    logged.limit(1 << 10, 1 << 30);
    logged.process(List.of(), List.of(), 20, NONE);
    assertThat(logged.isBehind).as("no result waits").isFalse();
    logged.process(events(1, 20, 1), List.of(), 20, NONE);
    int epochs = 0;
    for (; logged.isBehind; epochs++) {
      logged.process(List.of(), List.of(), 20, NONE);
    }
    assertThat(epochs).isBetween(2, 6);
    assertThat(logged.output).hasSize(10_001);
  }

  @ParameterizedTest
  @ValueSource(strings = {COUNT, LAG, AS_OF, RUNNING})
  void aShardWithoutMemoryUsesTreesAndLaterReturns(String query) {
    WindowShard logged = new WindowShard(query, true);
    WindowShard trees = new WindowShard(query, false);
    logged.shard.moveTo(new Budget(200_000));
    for (int now = 0; now < 400; now++) {
      List<Event> a = events(now < 30 ? 100 : 1, now, 1);
      List<Event> b = events(now % 9 / 8, now, 1);
      logged.process(a, b, now, now < 30 ? NONE : now - 2);
      trees.process(a, b, now, NONE);
      assertThat(logged.indexBytes()).isLessThan(200_000);
      if (now == 30) {
        assertThat(logged.hasTrees()).isTrue();
        assertThat(logged.indexBytes()).isZero();
      }
    }
    assertThat(logged.hasTrees()).isFalse();
    assertThat(logged.output.equals(trees.output)).isTrue();
  }

  /**
   * The move takes many epochs, of which some are lost. A new leader has no index to go on with.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
  void anIndexThatOutgrowsItsMemoryServesUntilTheTreesAreReady(int seed) {
    random.setSeed(seed * 31L);
    windows.keys = 2000;
    String query = List.of(COUNT, LAG, AS_OF, RUNNING).get(seed % 4);
    boolean changesLeader = seed % 3 == 0;
    WindowShard logged = new WindowShard(query, true);
    WindowShard trees = new WindowShard(query, false);
    Budget budget = new Budget(40 << 20);
    LeaderMemory others = new LeaderMemory(budget);
    logged.shard.moveTo(budget);
    logged.limit(64 << 10, 1 << 30);
    int movingEpochs = 0;
    int now = 0;
    for (; now == 0 || logged.indexBytes() > 0 || logged.isBehind; now++) {
      while (now == 100 && others.roomBytes() > 0) {
        others.allocate(64 << 10);
      }
      List<Event> a = events(movingEpochs == 0 ? 60 : 10, now, 4);
      List<Event> b = events(2, now, 4);
      if (movingEpochs > 0 && random.nextInt(4) == 0) {
        logged.process(events(10, now, 4), b, 0, now / 4);
        logged.rollBack(1);
      }
      if (changesLeader && movingEpochs == 2) {
        logged.shard.moveTo(budget);
      }
      logged.process(a, b, 0, now / 4);
      trees.process(a, b, 0, NONE);
      movingEpochs += logged.hasTrees() ? 1 : 0;
      assertThat(logged.isBehind && !changesLeader).isFalse();
    }
    others.clear();
    List<Event> late = events(300, now / 4, now);
    logged.limit(1 << 30, 1 << 30);
    logged.process(late, late, 0, NONE);
    trees.process(late, late, 0, NONE);

    assertThat(movingEpochs).isGreaterThan(3);
    assertThat(logged.output.equals(trees.output)).isTrue();
  }

  @Test
  void aRevisionBeyondItsBoundIsLeftToTheTreesAndTheirBudget() {
    windows.keys = 1;
    WindowShard logged = new WindowShard(AS_OF, true);
    logged.process(events(5000, 10, 5), events(1, 0, 1), 0, NONE);
    logged.limit(64 << 10, 64 << 10);
    List<Event> late = events(1, 5, 1);
    do {
      long before = logged.outputRows;
      logged.process(List.of(), late, 1, NONE);
      assertThat(logged.outputRows - before).isLessThan(2000);
      late = List.of();
    } while (logged.isBehind);
    assertThat(logged.outputRows).isGreaterThan(15_000);
  }

  /** One event in a hundred lies years ahead, and must not keep the others' chunks. */
  @ParameterizedTest
  @ValueSource(strings = {COUNT, LAG, AS_OF, RUNNING})
  void theLogAndTheIndexStopGrowing(String query) {
    windows.keys = 50;
    WindowShard logged = new WindowShard(query, true);
    long logBytes = 0;
    long indexBytes = 0;
    for (int epoch = 0; epoch < 400; epoch++) {
      long now = 30L * epoch;
      List<Event> a = new ArrayList<>(events(99, now, 30));
      a.addAll(events(1, 100_000_000, 1));
      logged.process(a, events(10, now, 30), now, now);
      logBytes = epoch < 100 ? Math.max(logBytes, logged.logBytes()) : logBytes;
      indexBytes = epoch < 100 ? Math.max(indexBytes, logged.indexBytes()) : indexBytes;
    }
    assertThat((long) logged.logBytes()).isLessThan(2 * logBytes);
    assertThat(logged.indexBytes()).isLessThan(2 * indexBytes);
  }

  /** The rows of one epoch take several steps, and their list outgrows the slabs many times. */
  @ParameterizedTest
  @ValueSource(
      strings = {COUNT, AS_OF, "SELECT id, min(id) OVER (ORDER BY ts ROWS 5000 PRECEDING) FROM a"})
  void oneKeyMayHaveAllRows(String query) {
    windows.keys = 1;
    WindowShard logged = new WindowShard(query, true);
    WindowShard trees = new WindowShard(query, false);
    for (int epoch = 0; epoch < 3; epoch++) {
      List<Event> a = events(epoch == 1 ? 34_000 : 3000, 20L * epoch, 25);
      List<Event> b = events(5, 20L * epoch, 25);
      logged.process(a, b, epoch, 20L * epoch);
      trees.process(a, b, epoch, NONE);
    }
    while (logged.isBehind || trees.isBehind) {
      logged.process(List.of(), List.of(), 3, NONE);
      trees.process(List.of(), List.of(), 3, NONE);
    }
    assertThat(logged.hasTrees()).isFalse();
    assertThat(logged.output.equals(trees.output)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {COUNT, LAG, AS_OF, RUNNING})
  void aReplacementKeepsTheLogAlsoOnceItsSourceHasGainedAColumn(String query) {
    Engine engine = new Engine(3, 1).create(RandomWindows.SOURCES + SKIP + query).publish();
    for (int now = 0; now < 60; now += 10) {
      send(engine, "a", events(20, now, 15), new ArrayList<>(), now);
      send(engine, "b", events(5, now, 15), new ArrayList<>(), now);
      engine.catchUp();
    }
    String wider = "SELECT *, id + 1 AS following FROM (%s) q".formatted(query);
    engine.create("CREATE MATERIALIZED VIEW open AS " + wider).publish();
    engine.replace(SKIP.replace("CREATE", "CREATE OR REPLACE") + wider).publish();
    assertThat(((Relation.View) engine.relation("v")).backfills())
        .doesNotContain(engine.relation("a").id());

    engine.replace("ALTER SOURCE a ADD COLUMN more int");
    engine.shard(0).moveTo(new Budget(ROOMY));
    engine.change(
        engine.relation("a"),
        events(40, 55, 10).stream()
            .map(event -> Stream.concat(event.values().stream(), Stream.of("1")).toList())
            .toList(),
        1);
    assertThat(engine.catchUp().read("v")).hasSizeGreaterThan(50).isEqualTo(engine.read("open"));
  }

  @Test
  void aLimitThatIsNotStoredCanStillBeRead() {
    Engine engine =
        new Engine(1, 1)
            .create(
                RandomWindows.SOURCES
                    + SKIP
                    + """
                    SELECT count(*) OVER w, min(ts - INTERVAL '1 hour') OVER (ORDER BY ts RANGE '1 hour' PRECEDING),
                      ts - INTERVAL '1 minute' AS since
                    FROM a WINDOW w AS (ORDER BY ts RANGE '1 minute' PRECEDING)
                    """)
            .insert("a", "1,2030-01-01 10:00Z,0,,0,0,,0", "2,infinity,0,,0,0,,0");
    engine.insert("a", "3,-infinity,0,,0,0,,0").catchUp().shard(0).moveTo(new Budget(ROOMY));
    assertThat(
            engine.insert("a", "4,infinity,0,,0,0,,0", "5,-infinity,0,,0,0,,0").catchUp().read("v"))
        .containsExactly(
            "1,2030-01-01 09:00:00+00,2030-01-01 09:59:00+00",
            "2,-infinity,-infinity",
            "2,-infinity,-infinity",
            "2,infinity,infinity",
            "2,infinity,infinity");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          ts RANGE '20 seconds' PRECEDING
          ts RANGE BETWEEN '20 seconds' PRECEDING AND '3 seconds' PRECEDING
          ts RANGE BETWEEN '9 seconds' PRECEDING AND '5 seconds' FOLLOWING
          ts RANGE BETWEEN UNBOUNDED PRECEDING AND '5 seconds' PRECEDING
          ts RANGE '-1 day 24:00:10' PRECEDING
          ts - INTERVAL '5 seconds' RANGE '0 seconds' PRECEDING
          ts + INTERVAL '5 seconds' RANGE '10 seconds' PRECEDING
          """)
  void aRangeIsTheSameInAnyZone(String order) {
    String query = "SELECT id, count(*) OVER (PARTITION BY k ORDER BY %s) FROM a".formatted(order);
    for (Zone zone : List.of(Zone.UTC, Zone.named("Europe/Berlin"))) {
      Engine engine = new Engine(1, 1).create(RandomWindows.SOURCES);
      engine.create(SKIP + query + "; CREATE MATERIALIZED VIEW open AS " + query, zone).publish();
      for (int now = 0; now < 60; now += 10) {
        send(engine, "a", events(20, now, 15), new ArrayList<>(), now);
        engine.catchUp();
      }
      assertThat(engine.read("v")).hasSize(120).isEqualTo(engine.read("open"));
    }
  }

  @Test
  void oneChunkMayHaveBothInfinities() {
    Engine engine = new Engine(1, 1).create(RandomWindows.SOURCES + SKIP + LAG);
    engine.insert("a", "1,-infinity,0,,0,0,first,0", "3,infinity,0,,0,0,last,0");
    engine.catchUp().shard(0).moveTo(new Budget(ROOMY));

    assertThat(engine.insert("a", "2,2030-01-01 10:00Z,0,,0,0,middle,0").catchUp().read("v"))
        .containsExactly("1,NULL", "2,first", "3,middle");
  }

  @Test
  void aMoveThatFitsItsEpochMakesNoResultWait() {
    windows.hasOddValues = true;
    String query = "SELECT id, sum(m) OVER (ORDER BY ts RANGE '5 seconds' PRECEDING) FROM a";
    WindowShard logged = new WindowShard(query, true);
    WindowShard trees = new WindowShard(query, false);
    int moves = 0;
    for (int now = 0; now < 2000; now += 10) {
      boolean hadTrees = logged.hasTrees();
      List<Event> a = events(20, now, 5);
      logged.process(a, List.of(), now, now);
      trees.process(a, List.of(), now, NONE);
      moves += hadTrees == logged.hasTrees() ? 0 : 1;
      assertThat(logged.isBehind).isFalse();
      assertThat(logged.output.equals(trees.output)).isTrue();
    }
    assertThat(moves).isGreaterThan(3);
  }

  /** A running sum keeps its NaN in a carry, and the other window in a row. */
  @ParameterizedTest
  @ValueSource(strings = {"UNBOUNDED", "'1 day'"})
  void aShardStaysInTheTreesWhileTheyHaveWhatNoIndexTakes(String reach) {
    windows.hasOddValues = true;
    WindowShard logged =
        new WindowShard(
            "SELECT id, sum(m) OVER (ORDER BY ts RANGE %s PRECEDING) FROM a".formatted(reach),
            true);
    do {
      logged.process(events(2000, 0, 50), List.of(), 0, NONE);
    } while (!logged.hasTrees());
    while (logged.isBehind) {
      logged.process(List.of(), List.of(), 0, NONE);
    }
    windows.hasOddValues = false;
    logged.readChunks = 0;
    for (int now = 50; now < 1000; now += 10) {
      logged.process(events(5, now, 5), List.of(), now, now);
      assertThat(logged.hasTrees()).isTrue();
    }
    assertThat(logged.readChunks).isZero();
  }

  @Test
  void framesOfTimeLeaveNothingBehind() {
    windows.keys = 1000;
    WindowShard logged = new WindowShard(COUNT, true);
    logged.process(events(3000, 0, 50), List.of(), 0, NONE);
    logged.process(events(3000, 20, 50), List.of(), 0, 20);
    logged.process(List.of(), List.of(), 0, 100);
    assertThat(logged.logBytes()).isZero();
    assertThat(logged.indexBytes()).isZero();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          avg(m) OVER (PARTITION BY g ORDER BY ts RANGE '1 day' PRECEDING) FROM a | true
          lag(ts) OVER (ORDER BY ts, s DESC) FROM a | true
          avg(x) OVER (ORDER BY ts, id) FROM a | true
          max(x) OVER (ORDER BY ts) FROM a | false
          sum(x) OVER (ORDER BY ts ROWS BETWEEN UNBOUNDED PRECEDING AND 1 FOLLOWING) FROM a | false
          lag(x) OVER (ORDER BY ts DESC) FROM a | false
          lag(x) OVER (ORDER BY id) FROM a | false
          count(*) OVER (ORDER BY ts RANGE '1 month' PRECEDING) FROM a | false
          sum(f) OVER (ORDER BY ts ROWS 1 PRECEDING) FROM a | false
          max(s) OVER (ORDER BY ts ROWS 1 PRECEDING) FROM a | false
          sum(x) OVER (ORDER BY ts ROWS 1 PRECEDING EXCLUDE TIES) FROM a | false
          lag(n) OVER (ORDER BY ts) FROM (SELECT ts, count(*) n FROM a GROUP BY ts) c | false
          """)
  void onlySomeWindowsKeepALog(String query, boolean isLogged) {
    Engine engine = new Engine(1, 1).create(RandomWindows.SOURCES + SKIP + "SELECT " + query);
    assertThat(new ViewGraphs(engine.catalog()).of((Relation.View) engine.relation("v")).nodes())
        .filteredOn(OperatorNode.Windowing.class::isInstance)
        .singleElement()
        .matches(node -> (((OperatorNode.Windowing) node).logged() != null) == isLogged);
  }

  /** Rounds write what partitions keep, which must not reach the store all at once. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRoundWritesLittleInATurnWhateverIsKept(boolean isOneKey) {
    String query =
        isOneKey
            ? "SELECT a.id, b.id AS other FROM a ASOF LEFT JOIN b ON a.s = b.s AND a.ts <= b.ts"
            : LAG;
    WindowShard logged = new WindowShard(query, true);
    WindowShard trees = new WindowShard(query, false);
    logged.limit(4 << 20, 1 << 30);
    for (int now = 0; now < 400; now++) {
      Event event = windows.event(now);
      List<String> values = new ArrayList<>(event.values());
      values.set(RandomWindows.COLUMNS.indexOf("k"), Integer.toString(now % 150));
      values.set(RandomWindows.COLUMNS.indexOf("s"), "x".repeat(100_000));
      List<Event> a = List.of(new Event(event.id(), now, values));
      logged.putBytes = 0;
      logged.process(a, List.of(), now, now - 1);
      trees.process(a, List.of(), now, NONE);
      assertThat(logged.putBytes).as("bytes in turn %d", now).isLessThan(10 << 20);
    }
    while (logged.isBehind) {
      logged.process(List.of(), List.of(), 400, 399);
    }
    assertThat(logged.output.equals(trees.output)).isTrue();
  }
}
