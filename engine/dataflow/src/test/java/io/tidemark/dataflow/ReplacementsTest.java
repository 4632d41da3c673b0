package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.types.SqlException;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares views that have been replaced, while their inputs change, with views built afresh. */
class ReplacementsTest {
  private static final String SCORED =
      """
      SELECT %s FROM (
        SELECT k, count(*) AS c, sum(-v) AS s, count(DISTINCT t) AS d, max(n) AS m FROM events GROUP BY k) o
      %s (SELECT k, count(*) AS adds FROM carts WHERE v > 3 GROUP BY k) a ON a.k = o.k %s\
      """;
  private static final String MOVES =
      "(SELECT k, v, 0 AS w FROM events UNION ALL SELECT k, 0, v FROM carts) moves";
  private static final String JOINED = "events e JOIN bag b ON b.k = e.k";
  private static final String GROUPS =
      "SELECT k, v % 7 AS m, count(*) AS c, sum(v) AS s FROM events GROUP BY 1, 2";

  private Random random;
  private RandomQueries queries;
  private Engine engine;

  /** Each list has versions of one view that follow from the state of the first. */
  static Stream<List<String>> families() {
    return Stream.of(
        List.of(
            SCORED.formatted("o.k, c, s, d, m, adds, 60 * d / (c + 1) AS score", "LEFT JOIN", ""),
            SCORED.formatted("o.k, c, s, d, m, adds, 7 * s / (c + 2) AS score", "LEFT JOIN", ""),
            SCORED.formatted("adds, m, o.k, s + d AS score", "LEFT JOIN", "WHERE c > 2"),
            SCORED.formatted("o.k, c, adds", "LEFT JOIN", "WHERE adds > 1"),
            SCORED.formatted("o.k, c, adds", "JOIN", "ORDER BY c DESC, o.k LIMIT 3"),
            SCORED.formatted("o.k, c - adds AS gap", "JOIN", "WHERE c > adds"),
            "SELECT k, count(*), max(n) FROM events GROUP BY k"),
        List.of(
            "SELECT k, t, count(*) AS c, sum(v) AS s, min(v) FROM events GROUP BY k, t",
            "SELECT t, k, min(v), sum(v) / count(*) AS mean FROM events GROUP BY t, k",
            "SELECT k, t, sum(v) FROM events GROUP BY k, t HAVING count(*) > 1 AND k <> 2",
            "SELECT k, max(s) FROM (SELECT k, t, sum(v) AS s FROM events GROUP BY k, t) g GROUP BY k",
            "SELECT g.*, b.v FROM (SELECT k, t, count(*) FROM events GROUP BY k, t) g JOIN bag b ON b.k = g.k",
            "SELECT k, t, count(*) FROM events GROUP BY k, t"),
        List.of(
            "SELECT * FROM (%s) g ORDER BY s DESC, k, m LIMIT 5".formatted(GROUPS),
            GROUPS,
            "SELECT k, m FROM (%s) g ORDER BY c DESC, k, m LIMIT 2".formatted(GROUPS),
            "SELECT DISTINCT ON (k) k, m, c FROM (%s) g ORDER BY k, c DESC, m".formatted(GROUPS),
            GROUPS + " HAVING sum(v) > 10"),
        List.of(
            "SELECT DISTINCT ON (m) k, m, s FROM (%s) g ORDER BY m, s, c, k".formatted(GROUPS),
            "SELECT DISTINCT ON (m) k, m, s + 1 AS z FROM (%s) g ORDER BY m, s, c, k"
                .formatted(GROUPS),
            "SELECT DISTINCT ON (m) k, m, c FROM (%s) g ORDER BY m, c, k".formatted(GROUPS),
            "SELECT DISTINCT ON (m) k, m, c + 1 AS z FROM (%s) g ORDER BY m, c, k"
                .formatted(GROUPS),
            "SELECT DISTINCT ON (k) k, m FROM (%s) g ORDER BY k, s, m".formatted(GROUPS),
            GROUPS),
        List.of(
            GROUPS,
            "SELECT DISTINCT ON (k) k, m, s FROM (%s) g ORDER BY k, s, m".formatted(GROUPS),
            "SELECT DISTINCT ON (k) k, m, -s AS z FROM (%s) g ORDER BY k, s, m".formatted(GROUPS)),
        List.of(
            "SELECT k, sum(v) AS sold, sum(w) AS carted FROM %s GROUP BY k".formatted(MOVES),
            "SELECT k, sum(w) - sum(v) AS rest FROM %s GROUP BY k HAVING k > 0".formatted(MOVES),
            "SELECT g.k, b.t FROM (SELECT k, sum(w) AS w FROM %s GROUP BY k) g JOIN bag b ON b.k = g.k WHERE w > b.v"
                .formatted(MOVES)),
        List.of(
            "SELECT b.t, count(*) AS c, max(e.v) AS top, sum(e.v) FROM %s GROUP BY b.t"
                .formatted(JOINED),
            "SELECT b.t, sum(e.v) + count(*) AS both_ FROM %s GROUP BY b.t".formatted(JOINED),
            "SELECT max(e.v), b.t FROM %s GROUP BY b.t HAVING count(*) > 3".formatted(JOINED)),
        List.of(
            "SELECT b.t, count(*) AS c, sum(e.n) AS s FROM %s GROUP BY b.t".formatted(JOINED),
            "SELECT sum(e.n), b.t FROM %s GROUP BY b.t".formatted(JOINED)),
        List.of(
            "SELECT k, count(*), sum(v) FROM events WHERE '1970-01-01'::timestamptz + v * INTERVAL '1 second' > now() - INTERVAL '2 seconds' GROUP BY k",
            "SELECT k, 2 * sum(v) FROM events WHERE '1970-01-01'::timestamptz + v * INTERVAL '1 second' > now() - INTERVAL '2 seconds' GROUP BY k"),
        List.of(
            "SELECT DISTINCT ON (k) k, v, t FROM events ORDER BY k, v DESC, t",
            "SELECT DISTINCT ON (k) t, k FROM events ORDER BY k, v DESC, t",
            "SELECT k, v + 1 AS next FROM (SELECT DISTINCT ON (k) k, v, t FROM events ORDER BY k, v DESC, t) l",
            "SELECT t, count(*) FROM (SELECT DISTINCT ON (k) k, v, t FROM events ORDER BY k, v DESC, t) l GROUP BY t"),
        List.of(
            "SELECT e.k, e.v, c.v AS w, c.t FROM events e JOIN carts c ON c.k = e.k",
            "SELECT e.k, e.v + c.v AS both_ FROM events e JOIN carts c ON c.k = e.k",
            "SELECT c.t, e.v FROM events e JOIN carts c ON c.k = e.k WHERE e.v > c.v AND c.v > 1",
            "SELECT c.t, max(e.v), count(*) FROM events e JOIN carts c ON c.k = e.k GROUP BY c.t",
            "SELECT e.v, c.v AS w FROM events e JOIN carts c ON c.k = e.k ORDER BY 1, 2 LIMIT 3"),
        List.of(
            "SELECT e.k, e.v, b.t FROM events e LEFT JOIN bag b ON b.k = e.k",
            "SELECT e.v * 2 AS twice, coalesce(b.t, '?') AS t FROM events e LEFT JOIN bag b ON b.k = e.k",
            "SELECT b.t, min(e.v) FROM events e LEFT JOIN bag b ON b.k = e.k GROUP BY b.t"),
        List.of(
            "SELECT k, v, t FROM events WHERE v > 1",
            "SELECT k, v - 1 AS less FROM events WHERE v > 1 AND k < 4",
            "SELECT t, sum(v) FROM events WHERE v > 1 GROUP BY t",
            "SELECT t, sum(v) + 1 AS s FROM events WHERE v > 1 GROUP BY t",
            "SELECT k, max(v) FROM events WHERE v > 1 GROUP BY k"),
        List.of(
            "SELECT k, v FROM events ORDER BY v DESC, k LIMIT 60",
            "SELECT k, v + 1 AS next FROM (SELECT k, v FROM events ORDER BY v DESC, k LIMIT 60) l"),
        List.of(
            "SELECT count(*) AS c, sum(v) AS s FROM events",
            "SELECT sum(v) + 1 AS s FROM events",
            "SELECT count(*) FROM events UNION ALL SELECT k FROM bag"));
  }

  @ParameterizedTest
  @MethodSource("families")
  void newFormulasOverTheSameAggregatesReadNoEvent(List<String> versions) {
    for (int seed = 0; seed < 3; seed++) {
      start(seed);
      engine.create("CREATE MATERIALIZED VIEW v AS " + versions.getFirst());
      engine.create("CREATE MATERIALIZED VIEW above AS SELECT count(*) FROM v");
      for (String version : versions.subList(1, versions.size())) {
        replace(version);
        assertThat(replayed("v")).as(version).isEmpty();
        compare("v");
        compare("above");
      }
    }
  }

  @Test
  void aDependentKeepsAJoinOfEventsWithColumnsThatStayTheSame() {
    start(1);
    engine.create(
        "CREATE MATERIALIZED VIEW v AS SELECT k, count(*) AS c, sum(v) AS s FROM events GROUP BY k");
    engine.create(
        "CREATE MATERIALIZED VIEW above AS SELECT carts.v, c FROM carts JOIN v USING (k)");
    replace("SELECT sum(v) IS NULL AS none_, count(*) AS c, k FROM events GROUP BY k");
    assertThat(replayed("above")).isEmpty();
    compare("above");
    replace("SELECT k, count(*) + 1 AS c FROM events GROUP BY k");
    assertThat(replayed("above")).containsExactly("carts");
    compare("above");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k, count(*), sum(100 / v) FROM events GROUP BY k",
        "SELECT 100 / v AS q, count(*) FROM events GROUP BY 1",
        "SELECT k, 100 / v AS q FROM events",
        "SELECT e.k, b.t FROM events e JOIN bag b ON b.k = 100 / e.v",
        "SELECT k, 100 / min(v) FROM events GROUP BY k"
      })
  void aBrokenViewSwitchesToSkippingWithoutItsHistory(String query) {
    start(1);
    engine.create("CREATE MATERIALIZED VIEW v AS " + query);
    engine.create("CREATE MATERIALIZED VIEW above AS SELECT count(*) FROM v").commit();
    engine.insert("events", "1,0,1,a", "99,0,1,a", "1,50,1,a");
    changeInputs();
    assertThatThrownBy(() -> engine.read("v")).hasMessageContaining("division by zero");
    engine.replace("CREATE OR REPLACE MATERIALIZED VIEW v WITH (on_error = 'skip') AS " + query);
    changeInputs();
    engine.publish().insert("events", "2,0,1,a");
    changeInputs();
    assertThat(replayed("v")).isEmpty();
    engine.create("CREATE MATERIALIZED VIEW afresh WITH (on_error = 'skip') AS " + query).commit();
    assertThat(engine.read("v")).isEqualTo(engine.read("afresh"));
    compare("above");
  }

  @Test
  void aColumnThatWasDroppedFailsNoRowAndOneThatHasFailedIsNotKept() {
    start(1);
    String both = "SELECT k, count(*), sum(100 / (v - 5000)) FROM events GROUP BY k";
    engine.create("CREATE MATERIALIZED VIEW v AS " + both);
    replace("SELECT k, count(*) FROM events GROUP BY k");
    assertThat(replayed("v")).isEmpty();
    engine.insert("events", "1,5000,1,a").commit();
    compare("v");

    replace(both);
    assertThatThrownBy(() -> engine.read("v")).hasMessageContaining("division by zero");
    replace("SELECT k, count(*) FROM events GROUP BY k");
    assertThat(replayed("v")).containsExactly("events");
    compare("v");
  }

  @Test
  void aGroupThatANewConditionHidesFailsNoRead() {
    start(1);
    String query = "SELECT k, sum(100 / (v - 5000)) FROM events %s GROUP BY k";
    engine.create("CREATE MATERIALIZED VIEW v AS " + query.formatted(""));
    replace(query.formatted("WHERE k > 1"));
    assertThat(replayed("v")).isEmpty();
    engine.insert("events", "1,5000,1,a");
    assertThat(compare("v")).isPositive();
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("tidemark.seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void randomVersionsOfRandomViewsEqualTheirDefinitions(long seed) {
    start(seed);
    String base = queries.query(2);
    engine.create("CREATE MATERIALIZED VIEW v AS " + base);
    engine.create("CREATE MATERIALIZED VIEW above AS SELECT DISTINCT k, t FROM v");
    List<String> wrappers =
        List.of(
            "SELECT k, v, n, t FROM (%s) x",
            "SELECT t, k, n FROM (%s) x WHERE k > 1",
            "SELECT k, t, coalesce(v, 7) AS w FROM (%s) x WHERE v IS NULL OR v > 2",
            "SELECT k, min(t) AS t, count(*) FROM (%s) x GROUP BY k",
            "SELECT x.k, b.t FROM (%s) x LEFT JOIN bag b ON b.k = x.k AND b.v = x.v",
            "SELECT k, t FROM (%s) x ORDER BY k, t LIMIT 4");
    for (int round = 0; round < 3; round++) {
      replace(wrappers.get(random.nextInt(wrappers.size())).formatted(base));
      if (compare("v") > 150) {
        return;
      }
      compare("above");
    }
  }

  private void start(long seed) {
    random = new Random(seed * 7919);
    queries = new RandomQueries(random, List.of("events", "carts", "bag"));
    engine =
        new Engine(1 + random.nextInt(5), seed)
            .create(Sql.source("events", RandomQueries.COLUMNS))
            .create(Sql.source("carts", RandomQueries.COLUMNS))
            .create("CREATE TABLE bag (%s)".formatted(RandomQueries.COLUMNS));
  }

  private void replace(String query) {
    engine.commit();
    changeInputs();
    engine.replace("CREATE OR REPLACE MATERIALIZED VIEW v AS " + query);
    changeInputs();
    engine.publish();
    changeInputs();
  }

  private void changeInputs() {
    for (int epoch = 0; epoch < 4; epoch++) {
      for (String name : List.of("events", "carts", "bag")) {
        engine.change(
            engine.relation(name),
            Stream.generate(() -> queries.row(queries.orNull(Integer.toString(random.nextInt(6)))))
                .limit(random.nextInt(3))
                .toList(),
            1);
      }
      List<List<String>> bag = engine.contents(engine.relation("bag").id());
      engine.change(engine.relation("bag"), bag.stream().limit(random.nextInt(2)).toList(), -1);
      engine.at(engine.now().plusMillis(500L * random.nextInt(3))).step();
    }
  }

  /** Returns the sources that the view's latest build has read again. */
  private List<String> replayed(String name) {
    return ((Relation.View) engine.relation(name))
        .backfills().stream()
            .map(engine.catalog()::get)
            .filter(Relation.Source.class::isInstance)
            .map(Relation::name)
            .toList();
  }

  /** Goes by the text, since the stored plan may have been fitted to the old one. */
  private int compare(String name) {
    String sql = ((Relation.View) engine.commit().relation(name)).definition().sql();
    Relation.View afresh =
        (Relation.View)
            Sql.create(
                    engine.catalog(),
                    "CREATE MATERIALIZED VIEW afresh" + sql.substring(sql.indexOf(" AS ")))
                .userRelations()
                .getLast();
    List<List<String>> expected;
    try {
      expected = new NaiveRel(engine).rows(afresh.plan());
    } catch (SqlException _) {
      // The view may have got by without the failing value.
      return 0;
    }
    assertThat(withoutScales(engine.read(name)))
        .as(sql)
        .isEqualTo(withoutScales(Rows.print(expected)));
    return expected.size();
  }

  private static List<String> withoutScales(List<String> rows) {
    return rows.stream()
        .map(row -> row.replaceAll("(\\.\\d*[1-9])0+,|\\.0+,", "$1,"))
        .sorted()
        .toList();
  }
}
