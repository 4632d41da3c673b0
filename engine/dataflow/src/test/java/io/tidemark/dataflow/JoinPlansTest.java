package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.catalog.Relation;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The joins that share an aggregate's table, aggregate first, or keep their rows by period. */
class JoinPlansTest {
  private static final String COLUMNS = "k bigint, q integer, n numeric, t text, ts timestamp";
  private static final String NEAR = "b.ts BETWEEN a.ts - INTERVAL '3 s' AND a.ts + INTERVAL '1 s'";

  private Engine engine;
  private Random random;

  private void start(int seed) {
    random = new Random(seed);
    engine =
        new Engine(1 + seed % 3, seed)
            .limitFanOut(seed % 2 == 0 ? 200 : 1 << 30)
            .create(Sql.source("e", COLUMNS))
            .create("CREATE TABLE bag (%s)".formatted(COLUMNS))
            .create("CREATE TABLE dim (%s, PRIMARY KEY (k))".formatted(COLUMNS))
            .create(
                "CREATE MATERIALIZED VIEW g AS SELECT k, count(*) c, sum(q) s FROM bag GROUP BY k HAVING count(*) % 5 > 0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT e.t, e.q, g.c FROM e JOIN g USING (k)",
        "SELECT e.t, e.q, g.c FROM g JOIN e ON g.k = e.k AND g.s > e.q",
        "SELECT b.t, b.q, g.s FROM bag b LEFT JOIN g ON g.k = b.k AND g.c > 2",
        "SELECT t, q FROM e WHERE NOT EXISTS (SELECT FROM g WHERE g.k = e.k AND g.c % 2 = 0)",
        "SELECT t, q, (SELECT max(q) FROM e WHERE e.k = b.k) m FROM bag b",
        "SELECT a.c, b.s FROM g a JOIN g b ON a.c = b.k",
        "SELECT d.t, count(*), sum(e.q) q, sum(e.n) n, max(e.t), avg(e.q) FROM e JOIN dim d USING (k) GROUP BY 1",
        "SELECT count(*), count(b.n) c, sum(b.q * d.n), min(b.q) FILTER (WHERE b.t = 't1') FROM dim d JOIN bag b USING (k)",
        "SELECT e.t, k, d.q % 2 m, date_trunc('minute', e.ts), sum(d.n * e.n), count(*) FROM e LEFT JOIN dim d USING (k) GROUP BY 1, 2, 3, 4",
        "SELECT date_bin('20 s', ts, '2000-01-01') - hop * INTERVAL '20 s' w, t, count(*), avg(q), sum(n * hop) FROM bag, generate_series(0, 39) hop GROUP BY 1, 2",
        "SELECT date_trunc('minute', ts) + hop * INTERVAL '1 minute' w, count(n) FROM generate_series(0, 39) hop, e GROUP BY 1",
        "SELECT hop, count(*) FROM e, generate_series(0, 39) hop WHERE q > 200 GROUP BY 1",
        "SELECT g.c, sum(e.n), count(*) FROM e JOIN g USING (k) GROUP BY 1",
        "SELECT d.t, sum(100 / (e.k - 11)) FROM e JOIN dim d USING (k) GROUP BY 1",
        "SELECT a.q, b.t FROM e a JOIN bag b ON a.k = b.k AND " + NEAR,
        "SELECT a.q, b.t FROM bag a LEFT JOIN e b ON " + NEAR,
        "SELECT a.q, b.q n FROM (SELECT k, q, ts::timestamptz FROM e) a JOIN (SELECT k, q, ts::timestamptz FROM bag) b ON a.k = b.k AND b.ts > a.ts - INTERVAL '4000 days' AND b.ts < a.ts",
        "SELECT q FROM bag a WHERE NOT EXISTS (SELECT FROM e b WHERE a.k = b.k AND b.ts > a.ts AND b.ts - a.ts < INTERVAL '5 s')",
        "SELECT q FROM e a WHERE EXISTS (SELECT FROM bag b WHERE a.k = b.k AND a.ts + INTERVAL '2 s' <= b.ts AND a.ts >= b.ts - INTERVAL '9 s')"
      })
  void aViewThatIsCreatedAmidChangesEqualsItsDefinition(String query) {
    for (int seed = 0; seed < 6; seed++) {
      start(seed);
      for (int epoch = 0; epoch < 16; epoch++) {
        change();
        if (epoch == 6) {
          engine.create("CREATE MATERIALIZED VIEW v AS " + query);
        }
        engine.step();
        if (epoch >= 11 && epoch % 2 == 1) {
          assertThat(engine.commit().read("v"))
              .as("seed %d", seed)
              .isEqualTo(
                  Rows.print(
                      new NaiveRel(engine).rows(((Relation.View) engine.relation("v")).plan())));
        }
      }
    }
  }

  @Test
  void eventsThatAreJoinedAndAggregatedAreNotStored() {
    start(1);
    engine.create(
        "CREATE MATERIALIZED VIEW v AS SELECT d.t, sum(e.n) FROM e JOIN dim d USING (k) GROUP BY 1");
    engine.insert("dim", "1,0,0,a,2027-01-01").commit();
    engine.insert(
        "e",
        IntStream.range(0, 20_000)
            .mapToObj(i -> "1,0," + i + ",,2027-01-01")
            .toArray(String[]::new));
    assertThat(engine.commit().read("v")).containsExactly("a,199990000");
    assertThat(engine.storedRows()).isEqualTo(4);
  }

  private void change() {
    engine.change(engine.relation("e"), rows(12), 1).change(engine.relation("bag"), rows(8), 1);
    for (String table : List.of("bag", "dim")) {
      List<List<String>> old = engine.contents(engine.relation(table).id());
      engine.change(
          engine.relation(table), old.stream().filter(_ -> random.nextInt(8) == 0).toList(), -1);
    }
    Set<String> taken = new HashSet<>(Arrays.asList(null, "11"));
    engine.contents(engine.relation("dim").id()).forEach(row -> taken.add(row.getFirst()));
    engine.change(
        engine.relation("dim"),
        rows(4).stream().filter(row -> taken.add(row.getFirst())).toList(),
        1);
  }

  private List<List<String>> rows(int count) {
    return Stream.generate(() ->
            Stream.of(
                    "" + (random.nextBoolean() ? 1 : random.nextInt(12)),
                    "" + random.nextInt(100),
                    random.nextInt(100) + ".50",
                    "t" + random.nextInt(3),
                    "2027-01-01 00:0%d:%02d".formatted(random.nextInt(2), random.nextInt(60)))
                .map(value -> random.nextInt(12) == 0 ? null : value)
                .toList())
        .limit(count)
        .toList();
  }
}
