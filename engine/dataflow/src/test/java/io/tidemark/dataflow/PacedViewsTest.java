package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.state.CatchUp;
import io.tidemark.types.SqlException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A view whose input has waited ends up like one whose input has not. */
class PacedViewsTest {
  @Test
  void anIndexThatLiesWithItsViewStaysThere() {
    String[] rows = IntStream.range(0, 20).mapToObj(k -> k + "," + k).toArray(String[]::new);
    Engine engine =
        new Engine(4, 1)
            .compileWith(List.of())
            .create("CREATE TABLE t (k bigint, v bigint)")
            .create("CREATE MATERIALIZED VIEW sums AS SELECT k, sum(v) s FROM t GROUP BY k")
            .create("CREATE INDEX paced ON sums (s DESC)")
            .insert("t", rows)
            .commit();

    pace(engine, true, 100).delete("t", rows).catchUp();

    assertThat(engine.read("paced")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM %s",
        "SELECT k % 3 AS m, sum(q), min(q), count(DISTINCT q) FROM %s GROUP BY 1",
        "SELECT k, min(q), max(n) FROM %s GROUP BY k",
        "SELECT k FROM %s WHERE q > 30",
        "SELECT * FROM %s ORDER BY q, k, n LIMIT 3",
        "SELECT DISTINCT ON (k % 2) * FROM %s ORDER BY k % 2, q, k, n",
        "SELECT a.k, b.q FROM %s a FULL JOIN %s b ON a.n = b.k",
        "SELECT a.k, b.q FROM t a LEFT JOIN %s b ON a.v = b.k",
        "SELECT k, sum(q) OVER (ORDER BY k, n, q ROWS 2 PRECEDING), lag(n) OVER (ORDER BY k, n, q) FROM %s",
        "SELECT k FROM t WHERE v > (SELECT avg(q) / 20 FROM %s)",
        "SELECT k FROM t WHERE v > (SELECT n FROM %s WHERE k = 1)",
        "SELECT k FROM t WHERE v NOT IN (SELECT q / 20 FROM %s)",
        "SELECT k, e FROM %s, unnest(ARRAY[n, q]) e",
        "SELECT count(q), max(n) FROM %s"
      })
  void rowsThatFailAndRecoverWhileOthersWait(String query) {
    for (int seed = 0; seed < 6; seed++) {
      Random random = new Random(seed);
      Engine engine =
          new Engine(3, seed)
              .create("CREATE TABLE t (k bigint, v bigint)")
              .create(
                  "CREATE MATERIALIZED VIEW u AS "
                      + List.of(
                              "SELECT k, count(*) n, 100 / (count(*) % 4) q FROM t GROUP BY k",
                              "SELECT k, v n, 100 / (v - 7) q FROM t",
                              "SELECT DISTINCT ON (k) k, v n, 100 / (v - 7) q FROM t ORDER BY k, v")
                          .get(seed % 3));
      for (String name : List.of("paced", "prompt")) {
        engine.create(
            "CREATE MATERIALIZED VIEW %s WITH (on_error = '%s') AS %s"
                .formatted(name, seed % 2 == 0 ? "fail" : "skip", query.replace("%s", "u")));
      }
      engine.commit();
      for (int epoch = 1; epoch <= 30; epoch++) {
        change(engine, random);
        pace(engine, random.nextInt(5) > 0, random.nextInt(4)).step();
        if (epoch % 5 == 0) {
          pace(engine, true, random.nextInt(1, 9)).catchUp();
          assertThat(outcome(engine, "paced"))
              .as("seed %d", seed)
              .isEqualTo(outcome(engine, "prompt"));
        }
      }
    }
  }

  /**
   * Each event that comes after later ones changes all of their totals, and so reads their nodes.
   */
  @Test
  void storedEventsReachAWindowRoughlyInOrder() {
    Engine engine =
        new Engine(8, 1)
            .create(Sql.source("e", "id int"))
            .create(
                "CREATE MATERIALIZED VIEW paced AS SELECT sum(n) FROM (SELECT row_number() OVER (ORDER BY id) n FROM e) r")
            .commit();
    for (int id = 0; id < 10_000; id += 20) {
      String[] events =
          IntStream.range(id, id + 20).mapToObj(Integer::toString).toArray(String[]::new);
      pace(engine, true, 0).insert("e", events).step();
    }
    long before = engine.shard(0).readKeys();
    assertThat(pace(engine, true, 400).catchUp().read("paced")).containsExactly("50005000");
    assertThat(engine.shard(0).readKeys() - before)
        .as("shard after shard takes 9,000")
        .isLessThan(6000);
  }

  private static void change(Engine engine, Random random) {
    List<List<String>> rows = new ArrayList<>(engine.contents(engine.relation("t").id()));
    Collections.shuffle(rows, random);
    engine.change(engine.relation("t"), rows.subList(0, rows.size() / 4), -1);
    engine.insert(
        "t",
        Stream.generate(() -> random.nextInt(5) + "," + random.nextInt(12))
            .limit(random.nextInt(5))
            .toArray(String[]::new));
  }

  private static Engine pace(Engine engine, boolean stores, int rows) {
    return engine.pace(
        List.of(new CatchUp(engine.relation("paced").id(), stores, rows, List.of())));
  }

  /** Which of several errors a read gets is left open. */
  private static List<String> outcome(Engine engine, String view) {
    try {
      return engine.read(view);
    } catch (SqlException _) {
      return List.of("it fails");
    }
  }
}
