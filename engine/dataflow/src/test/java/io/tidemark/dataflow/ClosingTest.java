package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.dataflow.compiler.ViewGraphs;
import io.tidemark.dataflow.graph.OperatorTag;
import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Watermark;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.Timestamps;
import io.tidemark.types.text.Zone;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that close, and state that is freed. The engine gets only events that are in time. */
class ClosingTest {
  private static final Instant START = Instant.parse("2026-10-24T00:00:00Z");
  private static final String SKIP =
      "CREATE OR REPLACE MATERIALIZED VIEW v WITH (late_events = 'skip') AS ";
  private static final String NEAR =
      " b.k = a.k AND b.ts BETWEEN a.ts AND a.ts + INTERVAL '20 seconds'";
  private static final String COUNTS =
      "SELECT window_start AS w, k, sum(n) AS s FROM TUMBLE(a, ts, '1 minute') GROUP BY 1, 2";

  private Engine engine =
      new Engine(3, 1)
          .create(
              source("a")
                  + source("b")
                  + Sql.source("plain", "ts timestamptz, k int")
                  + "CREATE TABLE t (k int)");
  private final Random random = new Random(1);
  private long second;

  private static String source(String name) {
    return Sql.source(name, "ts timestamptz, k int, n int, WATERMARK FOR ts AS ts");
  }

  private static String closing(String query) {
    return "CREATE OR REPLACE MATERIALIZED VIEW v AS " + query + " EMIT ON WINDOW CLOSE";
  }

  static Stream<String> bounded() {
    return Stream.of(
        COUNTS,
        "SELECT DISTINCT k, ts FROM a",
        "SELECT n, sum(n) OVER (PARTITION BY k ORDER BY ts RANGE BETWEEN '9 s' PRECEDING AND '50 s' FOLLOWING) FROM a",
        "SELECT n, max(n) OVER (PARTITION BY k ORDER BY ts RANGE '9 s' PRECEDING), count(*) OVER (ORDER BY ts RANGE '5 s' PRECEDING) FROM a",
        "SELECT n, lead(n) OVER (PARTITION BY k, date_trunc('minute', ts) ORDER BY ts DESC) FROM a",
        "SELECT k, rank() OVER (PARTITION BY w ORDER BY s) FROM (" + COUNTS + ") c",
        "SELECT k, sum(s) OVER (PARTITION BY k ORDER BY w RANGE '1 minute' PRECEDING) FROM ("
            + COUNTS
            + ") c",
        "SELECT window_end, count(DISTINCT md5(n::text)) FROM HOP(a, ts, '20 s', '60 s') GROUP BY 1",
        "SELECT window_start, k, count(*) FROM HOP(a, ts, '20 s', '50 s') GROUP BY 1, 2",
        "SELECT window_end, approx_count_distinct(n), approx_percentile(0.5) WITHIN GROUP (ORDER BY n) FROM HOP(a, ts, '20 s', '60 s') GROUP BY 1",
        "SELECT window_start, count(*) FROM HOP(a, ts, '2 s', '70 s') WHERE k = 0 GROUP BY 1",
        "SELECT window_start, max(n) FROM HOP(a, ts, '2 s', '71 s') WHERE k = 0 GROUP BY 1",
        "SELECT date_trunc('minute', ts), k, count(*) FROM (TABLE a UNION ALL TABLE b) u GROUP BY 1, 2",
        "SELECT date_bin('2 min', w, '2000-01-01'), max(s) FROM (" + COUNTS + ") c GROUP BY 1",
        "SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY k, ts ORDER BY n) AS r FROM a) x WHERE r = 1",
        "SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY w ORDER BY s, k) AS r FROM ("
            + COUNTS
            + ") c) x WHERE r <= 2",
        "SELECT * FROM (SELECT *, rank() OVER (PARTITION BY w ORDER BY s) AS r FROM ("
            + COUNTS
            + ") c) x WHERE r <= 2",
        "WITH c AS ("
            + COUNTS
            + ") SELECT * FROM c WHERE s >= (SELECT max(s) FROM c d WHERE d.w = c.w)",
        "SELECT n, s FROM TUMBLE(b, ts, '1 minute') JOIN ("
            + COUNTS
            + ") c ON w = window_start AND c.k = b.k",
        "SELECT a.n, b.ts FROM a JOIN b ON" + NEAR,
        "SELECT a.n, b.ts FROM a LEFT JOIN b ON" + NEAR,
        "SELECT n FROM a WHERE NOT EXISTS (SELECT FROM b WHERE" + NEAR + ")",
        "SELECT date_trunc('minute', b.ts), count(*) FROM a JOIN b ON" + NEAR + " GROUP BY 1");
  }

  static Stream<String> framed() {
    return Stream.of(
        "SELECT n, lag(n) OVER (PARTITION BY k ORDER BY ts, n) FROM a",
        "SELECT a.n, b.n AS m FROM a ASOF LEFT JOIN b ON a.k = b.k AND a.ts >= b.ts",
        "SELECT date_trunc('minute', a.ts), sum(b.n) FROM a ASOF JOIN b ON a.ts > b.ts WHERE a.n > 99 GROUP BY 1",
        "SELECT DISTINCT ON (n) * FROM a ORDER BY n, ts, k");
  }

  @ParameterizedTest
  @MethodSource({"bounded", "framed"})
  void aRowAppearsInItsFinalFormAlsoThroughBursts(String query) {
    engine
        .limitFanOut(2000)
        .create(closing(query))
        .create("CREATE MATERIALIZED VIEW open AS " + query);
    List<String> before = List.of();
    for (int round = 0; round < 12; round++) {
      engine.slow(round % 3 == 0 ? new String[] {"v"} : new String[0]).pace(round % 2);
      run(2);
      List<String> rows = engine.read("v");
      assertThat(new HashSet<>(rows).containsAll(before)).isTrue();
      assertThat(new HashSet<>(engine.read("open")).containsAll(rows)).isTrue();
      before = rows;
    }
    List<String> all = engine.read("open");
    // The pairs of an inner join are final at once.
    boolean waits = !query.startsWith("SELECT a.n, b.ts FROM a JOIN");
    assertThat(before)
        .hasSizeBetween(waits ? all.size() / 2 : all.size(), all.size() - (waits ? 1 : 0));
    advance(START.plusSeconds(second + 1000));
    assertThat(engine.read("v")).isEqualTo(all);
  }

  static Stream<Object[]> keysWhoseEqualValuesDiffer() {
    return Stream.of("numeric", "real", "float8", "interval", "jsonb")
        .flatMap(type ->
            Stream.of(
                    COUNTS,
                    "SELECT DISTINCT k, ts FROM a",
                    "SELECT ARRAY[k], date_trunc('minute', ts), count(DISTINCT n) FROM a GROUP BY 1, 2",
                    "SELECT k, rank() OVER (PARTITION BY w ORDER BY s) FROM (" + COUNTS + ") c",
                    "SELECT a.k, b.ts FROM a LEFT JOIN b ON" + NEAR,
                    "SELECT k, lag(n) OVER (PARTITION BY k ORDER BY ts, n) FROM a")
                .map(query -> new Object[] {type, query}));
  }

  @ParameterizedTest
  @MethodSource("keysWhoseEqualValuesDiffer")
  void rowsCloseWhateverTheTypeOfTheirKey(String type, String query) {
    engine = new Engine(3, 1).create((source("a") + source("b")).replace("k int", "k " + type));
    aRowAppearsInItsFinalFormAlsoThroughBursts(query);
  }

  @ParameterizedTest
  @MethodSource("bounded")
  void stateStopsGrowingWhileTheResultStays(String query) {
    Rel plan =
        ((Relation.View) Sql.create(engine.catalog(), SKIP + query).find("v").orElseThrow()).plan();
    String columns =
        IntStream.range(0, plan.types().size())
            .mapToObj(i -> "c" + i)
            .collect(Collectors.joining(","));
    String total =
        "SELECT count(*), sum(ascii(md5(concat(%s)))) FROM (%s) q (%s)"
            .formatted(columns, query, columns);
    engine.create(SKIP + total);
    int most = 0;
    for (int round = 0; round < 10; round++) {
      most = Math.max(most, run(1).storedRows());
    }
    assertThat(run(40).storedRows()).isLessThan(2 * most);
    advance(START.plusSeconds(second + 1000));
    int nodes = new ViewGraphs(engine.catalog()).of(view()).nodes().size();
    assertThat(engine.storedRows()).isLessThanOrEqualTo(nodes * engine.shardCount());
    engine.create("CREATE MATERIALIZED VIEW open AS " + total);
    assertThat(engine.catchUp().read("v")).isEqualTo(engine.read("open"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {">= b.ts", "> b.ts", "<= b.ts", "< b.ts", ">= b.ts AND b.ts < '2026-10-24 00:01'"})
  void anAsOfJoinKeepsOneEntryForEachKey(String rest) {
    String query =
        "SELECT count(*), sum(a.n * b.n) FROM a ASOF LEFT JOIN b ON a.k / 4 = b.k / 4 AND a.ts "
            + rest;
    engine.create(SKIP + query);
    assertThat(run(100).storedRows()).isLessThan(30);
    engine.insert(
        "b", START.plusSeconds(second + 99) + ",0,1", START.plusSeconds(second + 99) + ",4,1");
    advance(START.plusSeconds(second + 1000));
    assertThat(engine.storedRows()).isLessThanOrEqualTo(3 + engine.shardCount());
    second += 1000;
    run(1).create("CREATE MATERIALIZED VIEW open AS " + query);
    assertThat(engine.catchUp().read("v")).isEqualTo(engine.read("open"));
  }

  @Test
  void anAsOfJoinDoesNotStoreWhatItsViewFiltersOut() {
    engine.create(
        "CREATE MATERIALIZED VIEW v AS SELECT b.n FROM a ASOF JOIN b USING (k, ts) WHERE a.n < 0 AND k = 99");
    assertThat(run(5).insert("a", START + ",99,1").catchUp().storedRows()).isZero();
  }

  @Test
  void anEstimateOfEventsStoresNoValuesAndEqualsThatOfRowsWhichCanGo() {
    engine.create("CREATE MATERIALIZED VIEW v AS SELECT approx_count_distinct(n) FROM a");
    for (int epoch = 0; epoch < 30; epoch++) {
      engine.insert(
          "a",
          random
              .ints(10 << (epoch % 10), 0, 40_000)
              .mapToObj(n -> START + ",1," + n)
              .toArray(String[]::new));
      engine.restart().catchUp();
    }
    assertThat(engine.storedRows()).isEqualTo(1);
    engine.create(
        "CREATE MATERIALIZED VIEW open AS SELECT approx_count_distinct(n) FROM (SELECT n FROM a GROUP BY n HAVING sum(k) > 0) d");
    assertThat(engine.catchUp().read("v")).isEqualTo(engine.read("open"));
  }

  @Test
  void aViewsOwnGroupsLoseOnlyTheirSets() {
    engine.create(
        SKIP + "SELECT date_trunc('minute', ts), count(DISTINCT md5(n::text)) FROM a GROUP BY 1");
    run(10);
    advance(START.plusSeconds(1000));
    assertIsItsQuery();
    assertThat(engine.storedRows()).isEqualTo(engine.read("v").size() + engine.shardCount());
  }

  @Test
  void withoutTimeToSpareASweepTakesManyEpochs() {
    engine.create(SKIP + "SELECT count(*) FROM (SELECT DISTINCT * FROM a) d");
    engine.insert(
        "a",
        IntStream.range(0, 20_000)
            .mapToObj(n -> START.plusSeconds(n) + ",1,1")
            .toArray(String[]::new));
    engine.catchUp().hurry();
    for (int left : new int[] {8000, 0}) {
      advance(START.plusSeconds(20_000 - left));
      assertThat(engine.storedRows()).isGreaterThan(left + 5000);
      IntStream.range(0, 15).forEach(_ -> engine.restart().step());
      assertThat(engine.storedRows()).isEqualTo(left + 1 + engine.shardCount());
    }
    assertThat(engine.read("v")).containsExactly("20000");
  }

  @Test
  void rowsFromTheFarFutureDoNotStopTheFreeing() {
    engine.create(SKIP + "SELECT count(*) FROM (SELECT DISTINCT * FROM a) d");
    IntStream.range(0, 100).forEach(n -> engine.insert("a", "2200-01-01,1," + n, "infinity,1,1"));
    assertThat(run(200).storedRows()).isLessThan(1000);
    assertIsItsQuery();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM c ORDER BY s, w, k LIMIT 3",
        "SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY k ORDER BY s, w) AS r FROM c) x WHERE r <= 2",
        "SELECT s FROM c JOIN plain p ON p.ts = w AND p.k = c.k"
      })
  void groupsStayWhileAnotherOperatorMayLookThemUp(String query) {
    engine.create(SKIP + "WITH c AS (" + COUNTS + ") " + query);
    run(20).insert("plain", "2026-10-24 00:00:00+00,1").catchUp();
    assertThat(new ViewGraphs(engine.catalog()).of(view()).tags())
        .noneMatch(OperatorTag::freesRows);
    assertIsItsQuery();
  }

  /** Berlin's 25 October has 25 hours. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          date_trunc('day', ts)                | a                             | 2026-10-25T23:00:00Z
          ts::date                             | a                             | 2026-10-25T23:00:00Z
          date_trunc('month', ts)              | a                             | 2026-10-31T23:00:00Z
          date_trunc('day', ts, 'UTC')         | a                             | 2026-10-26T00:00:00Z
          date_trunc('hour', ts::timestamp)    | a                             | 2026-10-25T02:00:00Z
          date_bin('1 hour', ts, '2000-01-01') | a                             | 2026-10-25T01:00:00Z
          window_end                           | TUMBLE(a, ts, '1 day')        | 2026-10-26T00:00:00Z
          window_start                         | HOP(a, ts, '1 hour', '150 m') | 2026-10-25T02:30:00Z
          window_start                         | HOP(a, ts, '1 min', '1 hour') | 2026-10-25T01:30:00Z
          """)
  void aPeriodClosesExactlyAtItsEnd(String period, String from, Instant end) {
    engine.create(
        closing("SELECT %s, count(*) FROM %s GROUP BY 1".formatted(period, from)),
        Zone.named("Europe/Berlin"));
    engine.insert("a", "2026-10-25 00:30:00,1,1");
    advance(end.minusNanos(1000));
    int earlier = engine.read("v").size();
    advance(end);
    assertThat(engine.read("v")).hasSize(earlier + 1);
    assertIsItsQuery();
  }

  /** Berlin's clocks go back at 01:00 in UTC. */
  @ParameterizedTest
  @ValueSource(strings = {"ts::timestamp", "date_trunc('minute', ts::timestamp)", "ts + '1 day'"})
  void aWindowInLocalTimeKeepsTheHourThatRepeats(String time) {
    String query = "SELECT n, lag(n) OVER (ORDER BY %s) FROM a".formatted(time);
    engine.create(
        SKIP + query + "; CREATE MATERIALIZED VIEW open AS " + query, Zone.named("Europe/Berlin"));
    for (int minute = 0; minute < 150; minute += 7) {
      Instant now = Instant.parse("2026-10-25T00:00:00Z").plusSeconds(60L * minute);
      engine.insert("a", now + ",1," + minute);
      advance(now);
    }
    assertThat(engine.read("v")).hasSize(22).isEqualTo(engine.read("open"));
  }

  @Test
  void aGroupThatFailsDoesSoOnceItCloses() {
    engine.create(closing("SELECT date_trunc('day', ts), sum(6 / n) FROM a GROUP BY 1"));
    assertThat(engine.insert("a", START + ",1,0").catchUp().read("v")).isEmpty();
    advance(START.plusSeconds(86_400));
    assertThatThrownBy(() -> engine.read("v")).hasMessageContaining("division by zero");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT DISTINCT n, ts FROM a",
        "SELECT n FROM a WHERE NOT EXISTS (SELECT FROM b WHERE" + NEAR + ")"
      })
  void manyRowsCloseOverSeveralEpochsAndARestart(String query) {
    engine.create(closing(query));
    engine.insert(
        "a",
        IntStream.range(0, 20_000).mapToObj(n -> START + "," + n + "," + n).toArray(String[]::new));
    engine.watermark("a", START.plusSeconds(99)).watermark("b", START.plusSeconds(99)).catchUp();
    engine.limitFanOut(1000).restart().step();
    assertThat(engine.isBehind()).isTrue();
    assertThat(engine.restart().catchUp().read("v")).hasSize(20_000).doesNotHaveDuplicates();
  }

  @Test
  void aFormulaDoesNotFailOnAnOpenWindow() {
    engine.create(closing("SELECT 6 / sum(n) FROM a GROUP BY date_trunc('day', ts)"));
    assertThat(engine.insert("a", START + ",1,0").catchUp().read("v")).isEmpty();
    engine.insert("a", START + ",1,2");
    advance(START.plusSeconds(86_400));
    assertThat(engine.read("v")).containsExactly("3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM a",
        "SELECT k, count(*) FROM a GROUP BY 1",
        "SELECT extract(hour FROM ts), count(*) FROM a GROUP BY 1",
        "SELECT date_trunc('day', ts), count(*) FROM plain GROUP BY 1",
        "SELECT date_trunc('day', ts), count(*) FROM a JOIN t USING (k) GROUP BY 1",
        "SELECT date_trunc('day', ts), count(*) FROM a WHERE ts > now() GROUP BY 1",
        "SELECT n FROM a WHERE NOT EXISTS (SELECT FROM b WHERE b.k = a.k AND b.ts > a.ts)",
        "SELECT a.n FROM a JOIN b USING (k)",
        "SELECT lead(n) OVER (ORDER BY ts) FROM a",
        "SELECT sum(n) OVER (ORDER BY ts RANGE BETWEEN CURRENT ROW AND '1 month' FOLLOWING) FROM a",
        "SELECT sum(n) OVER (ORDER BY ts DESC) FROM a"
      })
  void rowsThatNeverCloseAreRefused(String query) {
    assertThatThrownBy(() -> engine.create(closing(query)))
        .isInstanceOfSatisfying(
            SqlException.class,
            e -> assertThat(e.state()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED))
        .hasMessageContaining("EMIT ON WINDOW CLOSE");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          WATERMARK FOR ts AS ts + INTERVAL '1 s'      | 0A000
          WATERMARK FOR ts AS ts - INTERVAL '1 month'  | 0A000
          WATERMARK FOR ts AS ts - k * INTERVAL '1 s'  | 0A000
          WATERMARK FOR ts AS now()                    | 0A000
          WATERMARK FOR ts AS ts, PRIMARY KEY (k)      | 0A000
          WATERMARK FOR ts AS ts, WATERMARK FOR k AS k | 0A000
          WATERMARK FOR ts AS ts - INTERVAL '-1 s'     | 22023
          WATERMARK FOR k AS k                         | 42804
          WATERMARK FOR other AS ts                    | 42703
          """)
  void otherWatermarksAreRefused(String clause, String state) {
    assertThatThrownBy(() -> engine.create(Sql.source("s", "ts timestamptz, k int, " + clause)))
        .isInstanceOfSatisfying(
            SqlException.class, e -> assertThat(e.state().code()).isEqualTo(state));
  }

  @ParameterizedTest
  @ValueSource(strings = {"timestamptz", "timestamptz(3)", "timestamp(0)"})
  void aDelayOfADayHas24HoursInEveryZone(String type) {
    engine.create(
        Sql.source(
            "s",
            "watermark %s, emit int, WATERMARK FOR watermark AS watermark - INTERVAL '1' DAY"
                .formatted(type)),
        Zone.named("Europe/Berlin"));
    assertThat(Watermark.of((Relation.Source) engine.relation("s")).delayMicros())
        .isEqualTo(Timestamps.MICROS_PER_DAY);
    engine.create(closing("SELECT DISTINCT window_end FROM TUMBLE(s, watermark, '1 hour')"));
  }

  static Stream<Object[]> replacements() {
    String total = "SELECT sum(s) AS total FROM (" + COUNTS + ") c";
    return Stream.of(
        new Object[] {SKIP + total, SKIP + total.replace("sum(s)", "2 * sum(s)"), false},
        new Object[] {SKIP + total, SKIP + total.replace("sum(s)", "max(s)"), true},
        new Object[] {SKIP + total, SKIP + COUNTS, true},
        new Object[] {SKIP + total, SKIP.replace("skip", "count") + total, true},
        new Object[] {SKIP + COUNTS, SKIP + total, false},
        new Object[] {SKIP + COUNTS, closing(COUNTS), false},
        new Object[] {closing(COUNTS), SKIP + COUNTS, true},
        new Object[] {closing(COUNTS), closing(COUNTS.replace("sum(n)", "2 * sum(n)")), false},
        new Object[] {
          closing(COUNTS), closing("SELECT w, max(s) FROM (" + COUNTS + ") c GROUP BY 1"), true
        });
  }

  @ParameterizedTest
  @MethodSource("replacements")
  void aReplacementReadsTheHistoryOnlyIfItNeedsFreedState(
      String first, String next, boolean reads) {
    engine.create(first);
    run(10).replace(next).publish();
    assertThat(!view().backfills().isEmpty()).isEqualTo(reads);
    run(5);
    advance(START.plusSeconds(second + 1000));
    assertIsItsQuery();
  }

  private Relation.View view() {
    return (Relation.View) engine.relation("v");
  }

  private void assertIsItsQuery() {
    assertThat(engine.read("v"))
        .isNotEmpty()
        .isEqualTo(Rows.print(new NaiveRel(engine).rows(view().plan())));
  }

  /** Sends events from the watermark on, which then rises by half a minute in each epoch. */
  private Engine run(int epochs) {
    for (int epoch = 0; epoch < epochs; epoch++) {
      for (String source : List.of("a", "b")) {
        engine.insert(
            source,
            Stream.generate(() ->
                    START.plusSeconds(second + random.nextInt(50))
                        + ","
                        + random.nextInt(8)
                        + ","
                        + random.nextInt(1000))
                .limit(20)
                .toArray(String[]::new));
        engine.watermark(source, START.plusSeconds(second + 30 - 10L * random.nextInt(3)));
      }
      second += 30;
      engine.step();
    }
    return engine.catchUp().catchUp();
  }

  private void advance(Instant time) {
    engine.watermark("a", time).watermark("b", time).catchUp().catchUp();
  }
}
