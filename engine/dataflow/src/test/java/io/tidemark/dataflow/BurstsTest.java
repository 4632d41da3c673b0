package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.plan.catalog.Relation;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Inputs that make an operator do far more than they are long. */
class BurstsTest {
  private static final Instant START = Instant.parse("2027-01-01T00:00:00Z");
  private static final String COLUMNS = "id bigint, k bigint, n numeric, ts timestamptz";

  private final Engine engine =
      new Engine(4, 1)
          .limitFanOut(40_000)
          .at(START)
          .create(Sql.source("e", COLUMNS))
          .create("CREATE TABLE t (%s, PRIMARY KEY (id))".formatted(COLUMNS));

  private void view(String query) {
    engine.create("CREATE MATERIALIZED VIEW v AS " + query).commit();
  }

  private static String[] rows(int from, int to, IntFunction<String> rest) {
    return IntStream.range(from, to)
        .mapToObj(id -> id + "," + rest.apply(id))
        .toArray(String[]::new);
  }

  private void assertBehind() {
    assertThatThrownBy(() -> engine.read("v")).hasMessageContaining("a burst of");
  }

  private void assertRight() {
    assertThat(engine.commit().read("v"))
        .isEqualTo(
            Rows.print(new NaiveRel(engine).rows(((Relation.View) engine.relation("v")).plan())));
  }

  @Test
  void tableRowsThatComeAndGoTogetherWaitAndCanChangeMeanwhile() {
    view(
        """
        SELECT DISTINCT ON (k) k, id FROM t
        WHERE now() BETWEEN ts AND ts + INTERVAL '1 hour' ORDER BY k, id DESC\
        """);
    engine.insert("t", rows(0, 8000, id -> id % 50 + ",0,2027-01-01 01:00")).commit();
    for (int hour = 1; hour <= 2; hour++) {
      engine.at(START.plusSeconds(3600L * hour + 1)).step();
      assertBehind();
      for (int id : new int[] {hour, 4000 + hour, 8000 - hour}) {
        engine.delete("t", id + "," + id % 50 + ",0,2027-01-01 01:00");
        engine.insert("t", id + "," + id % 50 + ",0,2027-01-01 01:30").step();
      }
      assertRight();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"e", "t"})
  void oneMoreOfManyTiesCostsOneRowAndABetterOneEvictsThemInSteps(String input) {
    view(
        "SELECT count(*), sum(id) FROM (SELECT id, rank() OVER (ORDER BY k DESC) r FROM %s) x WHERE r = 1"
            .formatted(input));
    engine.insert(input, rows(0, 6000, _ -> "1,0,2027-01-01")).commit();
    engine.insert(input, "6000,1,0,2027-01-01").commit();
    long before = engine.scannedRows();
    engine.insert(input, "6001,1,0,2027-01-01").step();
    assertThat(engine.scannedRows() - before).isLessThan(200);
    assertThat(engine.read("v")).containsExactly("6002,18009001");
    engine.insert(input, "7000,2,0,2027-01-01").step();
    assertBehind();
    assertThat(engine.commit().read("v")).containsExactly("1,7000");
    if (input.equals("t")) {
      engine.delete("t", "7000,2,0,2027-01-01").step();
      assertBehind();
      assertThat(engine.commit().read("v")).containsExactly("6002,18009001");
    } else {
      assertThat(engine.storedRows()).isLessThan(300);
    }
  }

  @Test
  void aLargeLimitReadsOnlyItsEnd() {
    view("SELECT id FROM t ORDER BY k, id LIMIT 20000");
    engine.insert("t", rows(0, 21_000, id -> id % 7 + ",0,2027-01-01")).commit();
    engine.insert("t", "30000,1,0,2027-01-01").commit();
    long before = engine.scannedRows();
    engine.insert("t", "30001,0,0,2027-01-01").step();
    assertThat(engine.scannedRows() - before).isLessThan(2000);
    assertRight();
  }

  @Test
  void aRowThatTiesWithABetterOneMakesRoomInADenseRanking() {
    view(
        "SELECT k FROM (SELECT k, dense_rank() OVER (ORDER BY c DESC) r FROM (SELECT k, count(*) c FROM e GROUP BY k) g) x WHERE r <= 2");
    engine.insert("e", rows(0, 6, id -> (id < 3 ? 1 : id < 5 ? 2 : 3) + ",0,2027-01-01")).commit();
    assertThat(engine.insert("e", "9,2,0,2027-01-01").commit().read("v"))
        .containsExactly("1", "2", "3");

    Relation.View fixed = (Relation.View) engine.relation("v");
    Relation.View released = fixed.inheriting(fixed.plan(), 0, null);
    engine.adopt(engine.catalog().updating(released)).step();
    assertThatThrownBy(() -> engine.read("v")).hasMessageContaining("CREATE OR REPLACE is needed");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*), sum(id) FROM %1$s WHERE n > (SELECT avg(n) FROM %1$s)",
        "SELECT id, n FROM %1$s WHERE (SELECT max(n) - 900 FROM t) >= n",
        "SELECT id FROM %1$s o WHERE n >= (SELECT max(n) FROM %1$s i WHERE i.k = o.k)",
        "SELECT id FROM %1$s o WHERE n < (SELECT avg(n) FROM t i WHERE i.k = o.k)",
        "SELECT id FROM %1$s o WHERE id > (SELECT count(*) FROM t i WHERE i.k = o.k)",
        "SELECT o.id FROM %1$s o JOIN (SELECT k, min(n) m FROM t GROUP BY k HAVING count(*) %% 3 > 0) g USING (k) WHERE 2 * m + 500 < n"
      })
  void aBoundMayMoveFasterThanItsRowsFollow(String query) {
    for (String input : List.of("e", "t")) {
      Random random = new Random(1);
      view(query.formatted(input));
      for (int epoch = 0; epoch < 12; epoch++) {
        int first = (input.equals("e") ? 0 : 10_000) + 200 * epoch;
        int base = random.nextInt(1000);
        String[] rows =
            rows(
                first,
                first + (epoch < 3 ? 200 : 3),
                id ->
                    (id % 9 == 0 ? "NULL" : id % 2)
                        + ","
                        + (id % 11 == 0
                            ? "NULL"
                            : (base + random.nextInt(300)) + (id % 2 == 0 ? "" : ".0"))
                        + ",2027-01-01");
        engine.insert("e", rows).insert("t", rows).step();
        List<List<String>> table = engine.contents(engine.relation("t").id());
        engine
            .change(engine.relation("t"), List.copyOf(table.subList(0, table.size() / 4)), -1)
            .step();
        if (epoch % 3 == 2) {
          assertRight();
        }
      }
      engine.drop("v");
    }
  }

  @Test
  void aBoundThatMovesReadsOnlyTheRowsThatItPasses() {
    view("SELECT count(*) FROM e WHERE n > (SELECT avg(n) FROM e)");
    engine.insert("e", rows(0, 10_000, id -> "0," + id + ",2027-01-01")).commit();
    long before = engine.scannedRows();
    engine.insert("e", "0,0,100000,2027-01-01").step();
    assertThat(engine.scannedRows() - before).isLessThan(20);
    assertThat(engine.read("v")).containsExactly("4992");
    engine.insert("e", "0,0,900000000,2027-01-01").step();
    assertBehind();
    engine.insert("e", "0,0,-900000000,2027-01-01").step();
    assertThat(engine.commit().read("v")).containsExactly("4994");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT date_bin('5 minutes', ts, '2000-01-01') - hop * INTERVAL '5 minutes' w, k, count(*), max(n * hop) FROM e CROSS JOIN generate_series(0, 287) hop GROUP BY 1, 2",
        "SELECT hop, sum(id / k) FROM generate_series(1, 300) hop JOIN t ON k * hop > 9 GROUP BY 1"
      })
  void aWideHopIsWorkedOffInSteps(String query) {
    view(query);
    String[] rows = rows(0, 800, id -> id % 3 + "," + id + ",2027-01-01 00:0" + id % 10);
    engine.insert("e", rows).insert("t", rows).step();
    assertBehind();
    engine.delete("t", rows[1]);
    assertRight();
  }

  @Test
  void theSumsOfAHopAreCopiedInsteadOfItsEvents() {
    view(
        """
        SELECT date_bin('5 minutes', ts, '2000-01-01') - hop * INTERVAL '5 minutes', sum(n)
        FROM e CROSS JOIN generate_series(0, 287) hop GROUP BY 1\
        """);
    engine.insert("e", rows(0, 20_000, id -> "1," + id + ",2027-01-01")).step();
    assertThat(engine.read("v")).hasSize(288).allMatch(row -> row.endsWith(",199990000"));
  }

  @Test
  void aBacklogIsWorkedOffAlthoughOtherViewsComeAndGo() {
    view("SELECT count(*) FROM t a JOIN t b ON a.k = b.k WHERE a.id < b.id");
    engine.insert("t", rows(0, 200, _ -> "1,0,NULL")).step();
    engine.step();
    assertBehind();
    engine.create("CREATE MATERIALIZED VIEW other AS SELECT count(*) FROM e").step();
    engine.drop("other").step();
    assertRight();
  }

  @Test
  void aBacklogThatLastsHoldsItsSources() {

    engine.insert("e", rows(0, 300, _ -> "1,0,2027-01-01")).commit();
    view("SELECT sum(e.id * t.id) FROM e JOIN t USING (k)");
    engine.insert("t", rows(0, 300, _ -> "1,0,2027-01-01")).step();
    assertThat(engine.holdsSources()).isFalse();
    engine.at(START.plusSeconds(2)).step();
    assertThat(engine.holdsSources()).isTrue();
    assertThat(engine.commit().holdsSources()).isFalse();
    assertRight();
  }

  @Test
  void aJoinFailsBeforeItsCountWrapsAround() {
    view(
        "SELECT count(*) FROM e a, e b, e c, e d, e f WHERE a.k = b.k AND a.k = c.k AND a.k = d.k AND a.k = f.k");

    engine.insert("e", rows(0, 1000, _ -> "1,0,2027-01-01")).commit();
    assertThat(engine.read("v")).containsExactly("1000000000000000");
    // No one product overflows here, but their sum would.
    assertThatThrownBy(
            () -> {
              for (int epoch = 0; epoch < 60; epoch++) {
                engine.insert("e", rows(0, 100, _ -> "1,0,2027-01-01")).commit();
                assertThat(engine.read("v")).noneMatch(count -> count.startsWith("-"));
              }
            })
        .hasStackTraceContaining("long overflow");
  }

  @Test
  void soDoesACountOfSeveralJoins() {
    // Each has 10^18 rows, which a join may have.
    String join =
        "SELECT k FROM e a"
            + " JOIN e b USING (k) JOIN e c USING (k) JOIN e d USING (k)"
            + " JOIN e f USING (k) JOIN e g USING (k)";
    view(
        "WITH j AS (%s) SELECT count(*) FROM (TABLE j%s) u"
            .formatted(join, " UNION ALL TABLE j".repeat(9)));
    engine.insert("e", rows(0, 100, _ -> "1,0,2027-01-01")).commit();
    assertThat(engine.read("v")).containsExactly("10000000000000");
    assertThatThrownBy(
            () -> {
              for (int epoch = 0; epoch < 9; epoch++) {
                engine.insert("e", rows(0, 100, _ -> "1,0,2027-01-01")).commit();
                assertThat(engine.read("v")).noneMatch(count -> count.startsWith("-"));
              }
            })
        .hasStackTraceContaining("long overflow");
  }
}
