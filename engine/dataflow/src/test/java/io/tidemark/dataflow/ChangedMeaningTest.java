package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.dataflow.graph.ViewGraph;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import io.tidemark.types.text.JdkZones;
import io.tidemark.types.text.Zone;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @Test
  void anOperatorOfTheFirstReleaseIsStillWatchedAfterAReplacementHasKeptIt() {
    engine.create("CREATE MATERIALIZED VIEW v AS SELECT count(repeat('*', n)) FROM t");
    Relation.View view = (Relation.View) engine.relation("v");
    engine.adopt(engine.catalog().updating(view.withOldOperators(List.of(1))));
    engine.insert("t", "1,0,a,1", "2,0,a,100000").commit();

    String query = "SELECT count(repeat('*', n)), 7 AS seven FROM t";
    engine.replace("CREATE OR REPLACE MATERIALIZED VIEW v AS " + query).publish();
    engine.commit().delete("t", "2,0,a,100000");
    assertNeedsReplacing(query, "1,7");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          false; t WHERE regexp_replace(s, 'a*b|a', 'x', 'g') <> ''
          true; t WHERE regexp_replace(s, 'a*b|a', 'x', 'g') <> ''
          false; t a JOIN t b ON a.id = b.id AND length(repeat('*', a.n + b.n)) > 0
          true; t a JOIN t b ON a.id = b.id AND length(repeat('*', a.n + b.n)) > 0
          """)
  void suchAnOperatorNoticesThatACostlyRowGoesAlthoughItsViewSkipsRows(
      boolean isUpdate, String from) {
    engine.create(
        "CREATE MATERIALIZED VIEW v WITH (on_error = 'skip') AS SELECT count(*) FROM " + from);
    Relation.View view = (Relation.View) engine.relation("v");
    engine.adopt(engine.catalog().updating(view.withOldOperators(List.of(1))));
    String costly = "2,0," + "a".repeat(3000) + ",100000";
    assertThat(engine.insert("t", "1,0,a,1", costly).commit().read("v")).containsExactly("1");

    engine.delete("t", costly);
    if (isUpdate) {
      // The failure of the new row must not make up for that of the old one.
      engine.insert("t", "2,0," + "a".repeat(3001) + ",100001");
    }

    assertThatThrownBy(() -> engine.commit().read("v"))
        .hasMessageContaining("a row that now costs too much has gone");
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

  @Test
  void theZonesOfACaseAreJudgedByTheJdkIfTheThirdReleaseNotedItsVersion() {
    createUnderRules(JdkZones.rulesVersion());
    assertThat(engine.commit().read("v")).containsExactly("1970-01-01,1");
  }

  @Test
  void theZonesOfACaseMayHaveChangedSinceAnUnknownVersion() {
    assertNeedsReplacing(createUnderRules("2019a"), "1970-01-01,1");
  }

  /** Creates a view with the note that release 0.3.0 made for it, and returns its query. */
  private String createUnderRules(String version) {
    String query =
        "SELECT (to_timestamp(x) AT TIME ZONE CASE WHEN x < 1 THEN 'Asia/Tokyo' END)::date d, count(*) FROM t GROUP BY 1";
    engine.create("CREATE MATERIALIZED VIEW v AS " + query).insert("t", "1,0,a,1").commit();
    BytesVector zones = new BytesVector();
    BytesVector rules = new BytesVector();
    zones.add("any time zone");
    rules.add(version);
    zones.add("Asia/Tokyo");
    rules.addNull();
    TableId own = new TableId(engine.relation("v").id(), ViewGraph.STORED_PART, false);
    engine.shard(0).put(ViewGraph.zoneTable(own), zones, rules);
    engine.restart();
    return query;
  }
}
