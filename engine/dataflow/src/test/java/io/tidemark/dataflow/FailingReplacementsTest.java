package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.types.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares views in which rows fail, through a series of replacements, with views built afresh. */
class FailingReplacementsTest {
  private static final List<String> INPUTS =
      List.of(
          "e",
          "t",
          "(SELECT e.k, e.q * t.q AS q FROM e JOIN t USING (k)) j",
          "(SELECT k, q FROM e UNION ALL SELECT k, q FROM t) u");

  /** Each has the columns k, a and b, of which b can fail. */
  private static final List<String> CORES =
      List.of(
          "SELECT k, count(*) AS a, sum(6 / q) AS b FROM %s GROUP BY k",
          "SELECT k, max(q) FILTER (WHERE q > 2) AS a, count(*) FILTER (WHERE 6 / q > 5) AS b FROM %s GROUP BY k",
          "SELECT k, count(*) AS a, 6 / min(q) AS b FROM %s GROUP BY k",
          "SELECT k, count(*) AS a, q / k AS b FROM %s GROUP BY 1, 3",
          "SELECT k, count(*) AS a, sum(q) AS b FROM %s WHERE 6 / (q + abs(k - 1)) > 1 GROUP BY k",
          "SELECT k, q AS a, 6 / q AS b FROM %s",
          "SELECT k, q AS a, coalesce(q / k, 0) AS b FROM %s",
          "SELECT DISTINCT ON (k) k, q AS a, q / k AS b FROM %s ORDER BY k, q",
          "SELECT DISTINCT ON (k) k, q AS a, q / k AS b FROM %s ORDER BY k, q / k, q",
          """
          SELECT k, a, b FROM (SELECT k, count(*) AS a FROM %s GROUP BY k) l
          LEFT JOIN (SELECT k, sum(6 / q) AS b FROM t GROUP BY k) r USING (k)\
          """);

  private static final List<String> TOPS =
      List.of(
          "SELECT k, a, b FROM (%s) x",
          "SELECT b, a, k FROM (%s) x",
          "SELECT k, a FROM (%s) x",
          "SELECT k, a, b FROM (%s) x WHERE k <> 0",
          "SELECT k, a + 1 AS a, b FROM (%s) x WHERE k <> 0 AND k <> 2",
          "SELECT k, a FROM (%s) x WHERE k <> 0",
          "SELECT k, a, b FROM (%s) x ORDER BY b, k, a LIMIT 3",
          "SELECT k, max(a) AS a, max(b) AS b FROM (%s) x GROUP BY k",
          "SELECT k, a, b + q AS b FROM (%s) x JOIN t USING (k)");

  private static final List<String> DEPENDENTS =
      List.of(
          "SELECT k, 6 / (a - 2) AS r FROM v",
          "SELECT k, sum(a) FROM v GROUP BY k",
          "SELECT k, a, q FROM v JOIN e USING (k)");

  private Random random;
  private Engine engine;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("tidemark.seeds", 60));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachVersionEqualsANewViewOfItsQuery(long seed) {
    random = new Random(seed * 7919);
    engine =
        new Engine(1 + random.nextInt(3), seed)
            .create(Sql.source("e", "k int, q int"))
            .create("CREATE TABLE t (k int, q int)");
    String core = any(CORES).formatted(any(INPUTS));
    String dependent = any(DEPENDENTS);
    boolean skips = random.nextInt(6) == 0;
    List<String> versions = new ArrayList<>(List.of(version(core, skips)));
    engine.create("CREATE MATERIALIZED VIEW v " + versions.getLast());
    engine.create("CREATE MATERIALIZED VIEW above AS " + dependent).commit();
    for (int round = 0; round < 4; round++) {
      changeInputs();
      skips |= random.nextInt(4) == 0;
      versions.add(version(core, skips));
      engine.replace("CREATE OR REPLACE MATERIALIZED VIEW v " + versions.getLast()).publish();
      changeInputs();
      engine.create("CREATE MATERIALIZED VIEW afresh " + versions.getLast());
      engine.create("CREATE MATERIALIZED VIEW beside AS " + dependent.replace(" v", " afresh"));
      engine.commit();
      assertThat(outcome("v")).as("%s", versions).isEqualTo(outcome("afresh"));
      assertThat(outcome("above"))
          .as("%s over %s", dependent, versions)
          .isEqualTo(outcome("beside"));
      engine.drop("beside").drop("afresh");
    }
  }

  private String version(String core, boolean skips) {
    return (skips ? "WITH (on_error = 'skip') AS " : "AS ") + any(TOPS).formatted(core);
  }

  private void changeInputs() {
    for (int epoch = 0; epoch < 2; epoch++) {
      for (String name : List.of("e", "t")) {
        engine.insert(
            name, Stream.generate(this::row).limit(random.nextInt(3)).toArray(String[]::new));
      }
      List<List<String>> rows = engine.contents(engine.relation("t").id());
      engine.change(engine.relation("t"), rows.stream().limit(random.nextInt(2)).toList(), -1);
      engine.commit();
    }
  }

  private String row() {
    return value() + "," + value();
  }

  private int value() {
    return random.nextInt(8) == 0 ? 0 : 1 + random.nextInt(3);
  }

  private List<String> outcome(String view) {
    try {
      return engine.read(view);
    } catch (SqlException e) {
      return List.of(e.state().code());
    }
  }

  private String any(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
