package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.dataflow.graph.ViewGraph;
import io.tidemark.dataflow.schedule.StageSchedule;
import io.tidemark.plan.Relation;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import io.tidemark.types.text.Zone;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A view that may no longer take a row back as it got it says so, until it is replaced. */
class ChangedMeaningTest {
  private final Engine engine =
      new Engine(2, 1).create("CREATE TABLE t (id int PRIMARY KEY, x float8, s text, n int)");

  private void assertNeedsReplacing(String query, String... rows) {
    assertThatThrownBy(() -> engine.commit().read("v"))
        .hasMessageStartingWith("CREATE OR REPLACE is needed");
    engine.replace("CREATE OR REPLACE MATERIALIZED VIEW v AS " + query).publish();
    assertThat(engine.commit().read("v")).containsExactly(rows);
  }

  private void createInFirstLayout(String query) {
    engine.create("CREATE MATERIALIZED VIEW v AS " + query);
    Relation.View view = (Relation.View) engine.relation("v");
    engine.adopt(engine.catalog().updating(view.inheriting(view.plan(), 0, null)));
    engine.insert("t", "1,1,2030-01-01,1", "2,NaN,infinity,100000", "3,1,2030-01-01,1").commit();
    forgetArrivals();
  }

  /** Earlier releases did not note which rows had come. */
  private void forgetArrivals() {
    for (StageSchedule.Task task : new StageSchedule(engine.catalog(), 2).tasks()) {
      TableId table = ViewGraph.arrivalsTable(task.node().ownTable());
      for (int shard = 0; shard < 2; shard++) {
        BytesVector keys = new BytesVector();
        BytesVector nulls = new BytesVector();
        int count =
            engine.shard(shard).scan(table, KeyRange.ALL, null, 100, keys, new BytesVector());
        IntStream.range(0, count).forEach(_ -> nulls.addNull());
        engine.shard(shard).put(table, keys, nulls);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(x::numeric) FROM t",
        "SELECT count(*) FROM t WHERE s::date > '2020-01-01'",
        "SELECT length(repeat('*', n)) FROM t",
        "SELECT count(('{' || s || '}')::date[]) FROM t",
        "SELECT count('2030-01-01'::timestamp AT TIME ZONE CASE id WHEN 2 THEN 'EST' ELSE 'Asia/Tokyo' END) FROM t",
        "SELECT count(to_char('2030-01-01'::timestamptz, CASE id WHEN 2 THEN 'YY OF' ELSE 'YY' END)) FROM t",
        "SELECT count(*) FROM t a JOIN t b ON a.id = b.id AND (a.x * b.x)::numeric > 0"
      })
  void aViewOfTheFirstReleaseLosesARowThatItMayHaveComputedOtherwise(String query) {
    createInFirstLayout(query);
    engine.delete("t", "3,1,2030-01-01,1").commit();
    engine.delete("t", "2,NaN,infinity,100000");
    assertNeedsReplacing(query, "1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM t WHERE s::date > '2020-01-01'",
        "SELECT count(*) FROM t a JOIN t b USING (id) WHERE a.s::date > '2020-01-01' AND b.x::numeric > 0",
        "SELECT count(*) FROM (SELECT id, max(s) m FROM t GROUP BY id) g WHERE m::date > '2020-01-01'"
      })
  void suchARowThatCameLaterIsInNoDoubtAndAnswersForNoOther(String query) {
    createInFirstLayout(query);
    String[] later = {"4,NaN,infinity,1", "5,NaN,infinity,1"};
    assertThat(engine.insert("t", later).commit().read("v")).containsExactly("5");
    assertThat(engine.restart().delete("t", later).commit().read("v")).containsExactly("3");
    engine.insert("t", "6,Infinity,INFINITY,1").commit().delete("t", "2,NaN,infinity,100000");
    assertNeedsReplacing(query, "3");
  }

  @Test
  void aRowThatAConditionKeptFromSuchAFunctionIsInNoDoubt() {
    createInFirstLayout("SELECT sum(x::numeric) FROM t WHERE x <> 'NaN'");
    assertThat(engine.delete("t", "2,NaN,infinity,100000").commit().read("v")).containsExactly("2");
  }

  /** That release planned each use as the subquery that it stands for. */
  private void createWithTwoUses(String query, String order) {
    String best = "(SELECT * FROM t ORDER BY %s LIMIT 1)".formatted(order);
    createInFirstLayout(query.replace("best", best + " b"));
    Relation.View old = (Relation.View) engine.relation("v");
    Relation.View today =
        (Relation.View)
            Sql.create(
                    engine.catalog(),
                    "CREATE MATERIALIZED VIEW w AS WITH best AS %s %s".formatted(best, query))
                .find("w")
                .orElseThrow();
    Relation.View stored =
        (Relation.View) today.renumbered(id -> id.equals(today.id()) ? old.id() : id).renamed("v");
    engine.adopt(engine.catalog().updating(stored.inheriting(old.plan(), 0, null))).restart();
  }

  @Test
  void twoDifferentRankingsOfTheFirstReleaseGoOn() {
    createInFirstLayout(
        """
        WITH a AS (SELECT n FROM t WHERE id = 1 ORDER BY x LIMIT 1),
          b AS (SELECT s FROM t WHERE n = 100000 ORDER BY x LIMIT 1)
        SELECT n, s FROM a, b
        """);
    assertThat(engine.restart().commit().read("v")).containsExactly("1,infinity");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {"x, id; length(s); 10", "x; n + 9; 10", "x; x::int + 9; 10"})
  void usesThatCannotDifferGoOn(String order, String second, String value) {
    createWithTwoUses("SELECT n FROM best UNION ALL SELECT %s FROM best".formatted(second), order);
    assertThat(engine.commit().read("v")).containsExactly("1", value);
  }

  /** Earlier releases gave such a source no {@code key_version}. */
  private void adoptFirstReleasesSource(String create) {
    Relation.Source calls = (Relation.Source) engine.create(create).relation("calls");
    engine.adopt(engine.catalog().updating(calls.with(Map.of("format", "avro"), false)));
  }

  @Test
  void theFirstReleaseReadAColumnThatTurnsOutToHaveDurations() {
    adoptFirstReleasesSource(Sql.source("calls", "id int, took interval"));
    createInFirstLayout("SELECT sum(took) FROM calls");
    engine.create("CREATE MATERIALIZED VIEW newer AS SELECT sum(took) FROM calls");
    engine.insert("calls", "1,00:00:05").readDuration("calls", "other").commit();
    assertThat(engine.read("v")).containsExactly("00:00:05");

    // This keeps the state, and with it the doubt.
    String query = "SELECT sum(took), 1 AS one FROM calls";
    engine.replace("CREATE OR REPLACE MATERIALIZED VIEW v AS " + query).publish();
    engine.readDuration("calls", "Took").commit();
    assertThatThrownBy(() -> engine.read("v")).hasMessageContaining("durations in column \"took\"");
    engine.replace("CREATE OR REPLACE MATERIALIZED VIEW v AS " + query).publish();
    assertThat(engine.readDuration("calls", "took").commit().read("v"))
        .containsExactly("00:00:05,1");
    assertThat(engine.read("newer")).containsExactly("00:00:05");
  }

  @Test
  void anUpsertSourceDidSoOnlyIfAViewOfThatReleaseReadsIt() {
    adoptFirstReleasesSource(Sql.upsertSource("calls", "id int PRIMARY KEY, took interval"));
    engine.create("CREATE MATERIALIZED VIEW newer AS SELECT count(*) FROM calls");
    assertThat(engine.readDuration("calls", "took").commit().read("calls")).isEmpty();

    createInFirstLayout("SELECT max(id) FROM calls");
    engine.readDuration("calls", "took").commit();
    assertThatThrownBy(() -> engine.read("calls")).hasMessageContaining("durations in column");
  }

  @Test
  void theRulesOfAZoneChange() {
    String query =
        "SELECT (to_timestamp(x) AT TIME ZONE 'America/Vancouver')::date d, count(*) FROM t GROUP BY 1";
    engine.create("CREATE MATERIALIZED VIEW v AS " + query).insert("t", "1,0,a,1").commit();
    assertThat(engine.restart().commit().read("v")).containsExactly("1969-12-31,1");

    // As if the view had been built when Vancouver had the rules of Whitehorse.
    BytesVector zone = new BytesVector();
    BytesVector rules = new BytesVector();
    zone.add("America/Vancouver");
    rules.add(Zone.named("America/Whitehorse").rulesChecksum());
    TableId own = new TableId(engine.relation("v").id(), ViewGraph.STORED_PART, false);
    BytesVector noted = new BytesVector();
    engine.shard(0).get(ViewGraph.zoneTable(own), zone, noted);
    assertThat(noted.text(0)).isEqualTo(Zone.named("America/Vancouver").rulesChecksum());
    engine.shard(0).put(ViewGraph.zoneTable(own), zone, rules);
    engine.restart();
    assertNeedsReplacing(query, "1969-12-31,1");
  }
}
