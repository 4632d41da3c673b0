package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.dataflow.compiler.ViewGraphs;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.graph.Optimization;
import io.tidemark.plan.catalog.Relation;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares extremes that keep no set of values with those that do. */
class LastingExtremesTest {
  private static final String INPUTS =
      """
      WITH counts AS (SELECT k, g, count(*) n, max(q) hi, min(q) lo, max(q::text) t FROM e GROUP BY k, g),
        sums AS (SELECT k, g, count(*) n, sum(q) s FROM e GROUP BY k, g),
        stored AS (SELECT g, count(*) n FROM t GROUP BY g),
        frames AS (SELECT k, g, q, count(*) OVER w n, max(q) OVER w hi, min(q) OVER w lo FROM e
          WINDOW w AS (PARTITION BY k ORDER BY at RANGE 20 PRECEDING)),
        few AS (SELECT k, q, max(q) OVER (PARTITION BY k ORDER BY at ROWS 1 PRECEDING) hi FROM e),
        lags AS (SELECT k, q, lag(q) OVER (PARTITION BY k ORDER BY at) p FROM e)
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          5 | SELECT g, max(n) b, max(hi) c, min(lo) d, max(t) e, min(k) f FROM counts GROUP BY g
          0 | SELECT g, min(n) b, min(hi) c, max(lo) d, max(-n) e, max(n % 3) f FROM counts GROUP BY g
          1 | SELECT max(n) a, min(n) b, sum(n) c, count(DISTINCT n) d FROM counts
          2 | SELECT max(n) a, min(k) b FROM counts WHERE (n >= 3 AND lo < 30) OR hi > 90
          1 | SELECT max(k) FILTER (WHERE n > 2) a, max(k) FILTER (WHERE n < 3) b FROM counts
          0 | SELECT max(n) a, max(k) b FROM counts WHERE n < 4
          0 | SELECT max(n) a, max(k) b FROM counts WHERE n <> 2
          0 | SELECT max(n) a, max(k) b FROM counts WHERE NOT lo < 30
          0 | SELECT max(n) a, max(k) b FROM counts WHERE n > hi
          0 | SELECT n, max(k) FROM counts GROUP BY n
          0 | SELECT k, max(n) b, max(g) c, sum(6 / (n - 2)) d FROM counts GROUP BY k
          0 | SELECT max(n) a, max(s) b FROM sums
          0 | SELECT max(n) a, max(g) b FROM stored
          1 | SELECT max(n) FROM (SELECT n FROM counts UNION ALL SELECT q FROM e) u
          0 | SELECT max(n) FROM (SELECT n FROM counts UNION ALL SELECT n FROM stored) u
          0 | SELECT max(x) a, min(x) b FROM (SELECT hi x FROM counts UNION ALL SELECT lo FROM counts) u
          2 | SELECT max(c) a, max(m) b FROM (SELECT g, count(*) c, max(n) m FROM counts WHERE n > 1 GROUP BY g) s
          4 | SELECT k, count(*) b, max(n) c, max(hi) d, min(lo) e, max(q) f FROM frames WHERE n >= 3 GROUP BY k
          0 | SELECT k, max(n) b, max(q) c FROM frames WHERE n <= 3 GROUP BY k
          1 | SELECT k, max(hi) b, max(q) c FROM few GROUP BY k
          0 | SELECT k, max(q) FROM few WHERE hi > 50 GROUP BY k
          0 | SELECT k, max(q) FROM lags WHERE p > q GROUP BY k
          """)
  void onlyThoseThatCannotWorsenDoWithoutASet(int lasting, String query) {
    String view = " WITH (on_error = 'skip') AS " + INPUTS + query;
    Engine engine =
        new Engine(3, 1)
            .create(Sql.source("e", "k int, g int, q int, at int"))
            .create("CREATE TABLE t (k int PRIMARY KEY, g int)")
            .create("CREATE MATERIALIZED VIEW v" + view)
            .compileWith(
                Optimization.ALL.stream()
                    .filter(each -> each != Optimization.LASTING_EXTREMES)
                    .toList())
            .create("CREATE MATERIALIZED VIEW with_sets" + view);

    assertThat(lastGroupingOf(engine).spec().lastingExtremes()).hasSize(lasting);

    Random random = new Random(1);
    for (int round = 0; round < 25; round++) {
      engine.insert(
          "e",
          Stream.generate(() ->
                  "%d,%d,%s,%d"
                      .formatted(
                          random.nextInt(6),
                          random.nextInt(3),
                          random.nextInt(5) == 0 ? "NULL" : random.nextInt(100),
                          random.nextInt(100)))
              .limit(round == 20 ? 600 : 1 + random.nextInt(6))
              .toArray(String[]::new));
      assertThat(engine.catchUp().read("v")).isEqualTo(engine.read("with_sets"));
    }
  }

  /** A month before 30 March 01:00 is earlier than one before 29 March 23:00. */
  @Test
  void aNewRowCanPushOthersOutOfARangeOfMonths() {
    Engine engine =
        new Engine(3, 1)
            .create(Sql.source("e", "k int, q int, at timestamp"))
            .create(
                """
                CREATE MATERIALIZED VIEW v AS SELECT k, max(hi) FROM (
                  SELECT k, max(q) OVER (ORDER BY at RANGE interval '1 month' PRECEDING) hi FROM e
                ) frames GROUP BY k
                """);

    engine.insert("e", "1,9,2027-02-28 12:00", "2,1,2027-03-30 01:00").commit();
    assertThat(engine.read("v")).containsExactly("1,9", "2,9");
    engine.insert("e", "3,2,2027-03-29 23:00").commit();
    assertThat(engine.read("v")).containsExactly("1,9", "2,2", "3,2");
  }

  @Test
  void aFramesMaximumCanChangeToAnEqualValue() {
    Engine engine =
        new Engine(3, 1)
            .create(Sql.source("e", "k int, q numeric, at int"))
            .create(
                """
                CREATE MATERIALIZED VIEW v AS SELECT k, max(hi) FROM (
                  SELECT k, max(q) OVER (ORDER BY at) hi FROM e
                ) frames GROUP BY k
                """);

    engine.insert("e", "1,5.0,1", "2,0,3").commit();
    engine.insert("e", "3,5.00,2").commit();
    assertThat(engine.read("v")).containsExactly("1,5.0", "2,5.00", "3,5.00");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k, max(n) most FROM (SELECT k, count(*) n FROM other GROUP BY k, q) c GROUP BY k",
        "SELECT k, max(q) most FROM other WHERE at > now() - interval '1 day' GROUP BY k",
        "SELECT k, max(q) most FROM t GROUP BY k"
      })
  void aReplacementThatLeavesAnInputOutKeepsTheOthersState(String right) {
    String left =
        "MATERIALIZED VIEW v AS SELECT k, top FROM (SELECT k, max(q) top FROM e GROUP BY k) l";
    Engine engine =
        new Engine(3, 1)
            .create(Sql.source("e", "k int, q int"))
            .create(Sql.source("other", "k int, q int, at timestamptz"))
            .create("CREATE TABLE t (k int PRIMARY KEY, q int)")
            .create(
                "CREATE "
                    + left.replace("k, top", "k, top, most")
                    + " LEFT JOIN ("
                    + right
                    + ") r USING (k)");
    engine.insert("e", "1,5", "2,3").insert("other", "1,1,2100-01-01").insert("t", "1,1").commit();

    engine.replace("CREATE OR REPLACE " + left).publish();

    assertThat(((Relation.View) engine.relation("v")).inheritance()).isNotNull();
    assertThat(engine.insert("e", "1,4", "2,7").commit().read("v")).containsExactly("1,5", "2,7");
  }

  private static OperatorNode.Grouping lastGroupingOf(Engine engine) {
    return new ViewGraphs(engine.catalog())
        .of((Relation.View) engine.relation("v")).nodes().reversed().stream()
            .filter(OperatorNode.Grouping.class::isInstance)
            .map(OperatorNode.Grouping.class::cast)
            .findFirst()
            .orElseThrow();
  }
}
