package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.KeptState;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SkippedRows;
import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new version keeps only the state that is right for its own query, failed rows included. */
class KeptStateTest {
  private static final String SKIP = "WITH (on_error = 'skip') AS ";
  private static final String REPORT =
      """
      AS SELECT o.k, o.n, s.units FROM (SELECT k, count(*) AS n FROM e GROUP BY k) o
      LEFT JOIN (SELECT k, sum(q) AS units FROM %s GROUP BY k) s ON s.k = o.k\
      """;

  private Engine engine = start(3);

  private static Engine start(int shards) {
    return new Engine(shards, 1)
        .create(Sql.source("e", "k int, q int"))
        .create(Sql.source("f", "k int, x float8, n numeric"))
        .create("CREATE TABLE t (k int, q int)");
  }

  @Test
  void aDependentThatJoinsTwoAggregatesReadsOnlyTheNewVersion() {
    create("stock AS SELECT k, q FROM t");
    create("v " + REPORT.formatted("stock"));
    engine.insert("e", "1,1").insert("t", "1,5", "1,-2").commit();

    replace("stock AS SELECT k, q FROM t WHERE q > 0");

    assertThat(replayed("v")).isEmpty();
    assertThat(engine.insert("e", "1,1", "2,1").insert("t", "1,1").commit().read("v"))
        .containsExactly("1,2,6", "2,1,NULL");
    replace("stock AS SELECT k, q FROM t WHERE q < 0");
    assertThat(replayed("v")).isEmpty();
    assertThat(engine.read("v")).containsExactly("1,2,-2", "2,1,NULL");
  }

  @ParameterizedTest
  @ValueSource(strings = {"t WHERE 10 / q > 0", "t", "e WHERE 10 / q > 0"})
  void aSideThatIsNoLongerJoinedIsNoLongerRead(String side) {
    create("v " + REPORT.formatted(side));
    engine.insert("e", "1,1").insert("t", "1,5", "2,5").commit();

    replace("v AS SELECT k, count(*) AS n FROM e GROUP BY k");

    assertThat(replayed("v")).isEmpty();
    assertThat(view("v").dependencies()).containsExactly(engine.relation("e").id());
    assertThat(engine.insert("t", "1,0").insert("e", "1,0").commit().read("v"))
        .containsExactly("1,2");
    replace("v " + REPORT.formatted("t"));
    assertThat(replayed("v")).isEmpty();
    assertThat(engine.read("v")).containsExactly("1,2,5");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, Relation.View.LAYOUT_VERSION})
  void anAggregateWithAFilterKeepsItsStateAndFailsNoRowThatItLeavesOut(int layout) {
    String total = "sum(10 / q) FILTER (WHERE q <> 0)";
    create("v AS SELECT k, " + total + " FROM e GROUP BY k");
    Relation.View old = view("v");
    engine.adopt(engine.catalog().updating(old.inheriting(old.plan(), layout, null)));
    engine.insert("e", "1,5").commit();

    replace("v AS SELECT k, " + total + " + 1 AS more FROM e GROUP BY k");

    assertThat(replayed("v")).isEmpty();
    assertThat(engine.insert("e", "1,0", "1,2").commit().read("v")).containsExactly("1,8");
  }

  @Test
  void aNewConditionOnAnAddedColumnNeedsHistory() {
    String query = "v AS SELECT k, count(*) FROM e %s GROUP BY k";
    create(query.formatted(""));
    engine.insert("e", "1,1").commit();
    Relation.Source source = (Relation.Source) engine.relation("e");
    List<Column> columns = new ArrayList<>(source.columns());
    columns.add(new Column("added", SqlType.INTEGER));
    Catalog wider = engine.catalog().updating(source.widened(columns, List.of()));

    engine
        .adopt(wider)
        .replace("CREATE OR REPLACE MATERIALIZED VIEW " + query.formatted("WHERE added > 0"));

    assertThat(engine.catalog().views().toList().getLast().backfills()).contains(source.id());
  }

  @Test
  void skippingHidesOnlyTheGroupsWithoutASoundRow() {
    String query = "SELECT k, count(*) FILTER (WHERE 10 / q > 100) FROM e GROUP BY k";
    create("v AS " + query);
    engine.insert("e", "1,1", "2,0", "3,0", "3,1", "4,0", "5,1", "6,1").commit();
    engine.insert("e", "4,1", "5,0", "7,0").commit();

    replace("v " + SKIP + query);

    assertThat(replayed("v")).isEmpty();
    assertThat(engine.read("v")).containsExactly("1,0", "3,0", "4,0", "5,0", "6,0");
    assertThat(engine.insert("e", "2,1", "7,0", "8,1", "1,1").commit().read("v"))
        .containsExactly("1,0", "2,0", "3,0", "4,0", "5,0", "6,0", "8,0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "%s ORDER BY s DESC LIMIT 3",
        "SELECT g.* FROM (%s) g JOIN t USING (k)",
        "SELECT g.* FROM (%s) g JOIN f USING (k)",
        "SELECT k, max(s) FROM (%s) g GROUP BY k",
        "SELECT DISTINCT ON (k) k, s FROM (%s) g ORDER BY k, s"
      })
  void skippingGivesAFailedGroupToWhatLiesAboveIt(String above) {
    String query = above.formatted("SELECT k, sum(10 / q) AS s FROM e GROUP BY k");
    create("v AS " + query);
    engine.insert("t", "1,1", "2,1").insert("f", "1,1,1", "2,1,1");
    engine.insert("e", "1,1", "1,0", "2,5").commit();

    replace("v " + SKIP + query);

    assertThat(replayed("v")).doesNotContain("e");
    assertThat(engine.read("v")).containsExactly("1,10", "2,2");
    assertThat(engine.insert("e", "1,2").commit().read("v")).containsExactly("1,15", "2,2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        SKIP + "SELECT k, count(*), sum(10 / q) FROM t GROUP BY k",
        "AS SELECT k, count(*), 10 * count(*) AS s FROM t GROUP BY k"
      })
  void aRowOfATableMayFailWhileTheNewVersionIsBuilt(String version) {
    create("v AS SELECT k, count(*), sum(10 / q) FROM t GROUP BY k");
    engine.insert("t", "1,1").commit();

    engine.replace("CREATE OR REPLACE MATERIALIZED VIEW v " + version);
    engine.insert("t", "1,0").publish();

    assertThat(engine.delete("t", "1,0").commit().read("v")).containsExactly("1,1,10");
  }

  @Test
  void aTopNKeepsItsRowsOnManyShards() {
    engine = start(600);
    create("totals AS SELECT k, max(q) AS most FROM t GROUP BY k");
    create("v AS SELECT k, most FROM totals ORDER BY most DESC LIMIT 2");
    engine.insert("t", "1,1", "2,2", "3,3").commit();

    replace("totals AS SELECT k, max(q) AS most, max(q) > 1 AS many FROM t GROUP BY k");

    assertThat(engine.read("v")).containsExactly("2,2", "3,3");
    forgetHowStateWasKept("v");
    assertThat(engine.read("v")).containsExactly("2,2", "3,3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT DISTINCT ON (k) k, q / k AS r FROM e %s ORDER BY k, q / k DESC",
        "SELECT k, q / k AS r FROM e %s GROUP BY 1, 2",
        "SELECT k, count(*) FROM (SELECT * FROM e %s) e WHERE q / k > 0 GROUP BY k",
        "SELECT k, t.q FROM (SELECT * FROM e %s) e JOIN t USING (k) WHERE e.q / e.k + t.q > 0"
      })
  void aNewConditionGuardsTheOperatorsThatAreKept(String query) {
    create("v AS " + query.formatted(""));
    engine.insert("e", "1,1").insert("t", "1,1", "0,1").commit();

    replace("v AS " + query.formatted("WHERE k <> 0"));

    assertThat(replayed("v")).isEmpty();
    assertThat(engine.insert("e", "0,1").commit().read("v")).containsExactly("1,1");
    replace("v AS SELECT *, 1 AS one FROM (%s) x".formatted(query.formatted("WHERE k <> 0")));
    assertThat(replayed("v")).isEmpty();
    assertThat(engine.insert("e", "0,1").commit().read("v")).containsExactly("1,1,1");
    replace("v AS " + query.formatted(""));
    assertThatThrownBy(() -> engine.read("v")).hasMessageContaining("division by zero");
  }

  @Test
  void aColumnThatARankingNoLongerShowsFailsNoRow() {
    create("v AS SELECT DISTINCT ON (k) k, q, 10 / q AS r FROM e ORDER BY k, q");
    engine.insert("e", "1,1").commit();

    replace("v AS SELECT DISTINCT ON (k) k, q FROM e ORDER BY k, q");

    assertThat(replayed("v")).isEmpty();
    assertThat(engine.insert("e", "1,0").commit().read("v")).containsExactly("1,0");
  }

  @Test
  void aDependentLosesTheErrorOfASumThatIsDropped() {
    create("w AS SELECT k, count(*) AS c, sum(x) AS s FROM f GROUP BY k");
    create("v AS SELECT e.k, w.c FROM e JOIN w USING (k)");
    engine.insert("e", "1,1").insert("f", "1,1e308,1", "1,1e308,1").commit();

    replace("w AS SELECT k, count(*) AS c FROM f GROUP BY k");

    assertThat(engine.read("v")).containsExactly("1,2");
  }

  @Test
  void aDependentTakesBackAFailedRowAfterItsInputsColumnsAreReordered() {
    create("w AS SELECT k, sum(q) AS total, count(*) FILTER (WHERE q > 9) AS n FROM e GROUP BY k");
    create("v AS SELECT k, total / n AS mean FROM w");
    engine.insert("e", "1,100", "2,5").commit();

    replace("w AS SELECT k, count(*) FILTER (WHERE q > 9) AS n, sum(q) AS total FROM e GROUP BY k");

    assertThat(engine.insert("e", "2,10").commit().read("v")).containsExactly("1,100", "2,15");
  }

  @Test
  void theSkippedRowsOfATableAreListedAfterAReplacement() {
    create("v AS SELECT k, 10 / q AS s FROM t");
    engine.insert("t", "1,1", "2,0").commit();

    for (String columns : List.of("k, 10 / q AS s", "k, 10 / q AS renamed")) {
      replace("v " + SKIP + "SELECT %s FROM t".formatted(columns));
      assertThat(Rows.print(engine.rows(SkippedRows.of(view("v").id()))))
          .containsExactly("22012,division by zero,(2, 0)");
    }
  }

  @Test
  void theAggregatesOfAViewThatHasSkippedAnEventAreReorderedWithoutHistory() {
    create("v " + SKIP + "SELECT k, count(*) AS c, sum(10 / q) AS s FROM e GROUP BY k");
    engine.insert("e", "1,1", "1,0").commit();

    replace("v " + SKIP + "SELECT k, sum(10 / q) AS s, count(*) AS c FROM e GROUP BY k");

    assertThat(replayed("v")).isEmpty();
    assertThat(engine.read("v")).containsExactly("1,10,1");
  }

  @Test
  void aNumericKeyIsComparedWithoutHistory() {
    String query = "v AS SELECT n, sum(10 / k) FROM f %s GROUP BY n";
    create(query.formatted(""));
    engine.insert("f", "1,1,1.5", "1,1,1.0", "1,1,1.00").commit();

    replace(query.formatted("WHERE n > 1"));

    assertThat(replayed("v")).isEmpty();
    assertThat(engine.insert("f", "0,1,1").commit().read("v")).containsExactly("1.5,10");
    replace(query.formatted("WHERE n > 1 AND n::text = '1.5'"));
    assertThat(replayed("v")).containsExactly("f");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k - h AS w, count(*) AS c FROM e CROSS JOIN generate_series(0, 40) h GROUP BY 1",
        "SELECT u.q AS w, count(*) AS c FROM e JOIN u USING (k) GROUP BY 1"
      })
  void aViewThatAddsUpBeforeAJoinSwitchesToSkippingWithoutHistory(String query) {
    engine.create("CREATE TABLE u (k int PRIMARY KEY, q int)");
    create("v AS " + query);
    engine.insert("e", "1,1", "1,2", "2,1").insert("u", "1,7").commit();

    replace("v " + SKIP + query);
    assertThat(replayed("v")).isEmpty();
    String changed = SKIP + "SELECT c + 1 AS d, w FROM (%s) x".formatted(query);
    replace("v " + changed);
    assertThat(replayed("v")).isEmpty();

    create("afresh " + changed);
    engine.insert("e", "2,1").insert("u", "2,7").commit();
    assertThat(engine.read("v")).isNotEmpty().isEqualTo(engine.read("afresh"));
  }

  @Test
  void aViewOfTheFirstReleaseMayHaveFailedRowsThatItNeverCounted() {
    create("v AS SELECT k, count(*), sum(10 / q) FROM e GROUP BY k");
    engine.adopt(engine.catalog().updating(view("v").inheriting(view("v").plan(), 0, null)));
    engine.insert("e", "1,1").commit();

    replace("v AS SELECT k, sum(10 / q), count(*) FROM e GROUP BY k");
    assertThat(replayed("v")).isEmpty();
    replace("v AS SELECT k, count(*) FROM e GROUP BY k");
    assertThat(replayed("v")).containsExactly("e");
  }

  @Test
  void aConditionThatSparesASubquerySomeRowsKeepsItsState() {
    String query =
        """
        v AS SELECT g.k, g.c, l.n FROM (SELECT k, count(*) AS c FROM e GROUP BY k) g,
        LATERAL (SELECT sum(10 / (f.k - g.k)) AS n FROM f WHERE f.k > g.k) l\
        """;
    create(query);
    engine.insert("e", "1,1", "2,1", "2,1").insert("f", "3,0,0").commit();

    replace(query + " WHERE g.c > 1");

    assertThat(replayed("v")).isEmpty();
    assertThat(engine.read("v")).containsExactly("2,2,10");
  }

  @ParameterizedTest
  @ValueSource(strings = {"f", "t"})
  void aConditionOnTotalsBesideASubqueryCanBeLoosened(String inner) {
    String query =
        """
        v AS SELECT g.k, g.c, l.n FROM (SELECT k, count(*) AS c FROM e GROUP BY k) g,
        LATERAL (SELECT sum(10 / (x.k - g.k)) AS n FROM %s x WHERE x.k > g.k) l WHERE g.c > %d\
        """;
    create(query.formatted(inner, 1));
    engine.insert("e", "1,1", "2,1", "2,1").insert("f", "3,0,0").insert("t", "3,0").commit();

    replace(query.formatted(inner, 0));

    assertThat(replayed("v")).isEmpty();
    assertThat(engine.read("v")).containsExactly("1,1,5", "2,2,10");
  }

  @Test
  void aGuardedSubqueryOverEventsKeepsItsStateForSkippingAndForAFurtherCondition() {
    String query =
        """
        AS SELECT t.k, l.n FROM t, LATERAL (SELECT sum(10 * f.k / (t.k * t.k)) AS n FROM f WHERE f.k = t.k) l
        WHERE t.k * t.k > 0\
        """;
    create("v " + query);
    engine.insert("t", "0,0", "1,0", "2,0").insert("f", "0,0,0", "1,0,0", "2,0,0").commit();
    assertThat(engine.read("v")).containsExactly("1,10", "2,5");

    replace("v WITH (on_error = 'skip') " + query);
    assertThat(replayed("v")).isEmpty();

    replace("v WITH (on_error = 'skip') " + query + " AND t.k + t.k > 2");
    assertThat(replayed("v")).isEmpty();
    assertThat(engine.read("v")).containsExactly("2,5");
  }

  @Test
  void aFilterThatOnlyGainsIsTrueKeepsItsState() {
    create("v AS SELECT k, sum(q) FILTER (WHERE q > 0 AND k > 0) FROM e GROUP BY k");
    engine.insert("e", "1,5").commit();

    replace("v AS SELECT k, sum(q) FILTER (WHERE (q > 0) IS TRUE AND k > 0) FROM e GROUP BY k");

    assertThat(replayed("v")).isEmpty();
  }

  private void create(String definition) {
    engine.create("CREATE MATERIALIZED VIEW " + definition);
  }

  private void replace(String definition) {
    engine.replace("CREATE OR REPLACE MATERIALIZED VIEW " + definition).publish().commit();
  }

  private Relation.View view(String name) {
    return (Relation.View) engine.relation(name);
  }

  /** Leaves a view with just what release 0.2.0 recorded. */
  private void forgetHowStateWasKept(String name) {
    Relation.View view = view(name);
    KeptState state = view.inheritance();
    KeptState released =
        new KeptState(
            state.predecessor(), state.kept(), state.spared(), state.skipped(), List.of(), 0);
    engine.adopt(
        engine.catalog().updating(view.inheriting(view.plan(), view.layoutVersion(), released)));
  }

  /** Returns the sources that the view's latest build has read again. */
  private List<String> replayed(String name) {
    return view(name).backfills().stream()
        .map(engine.catalog()::get)
        .filter(Relation.Source.class::isInstance)
        .map(Relation::name)
        .toList();
  }
}
