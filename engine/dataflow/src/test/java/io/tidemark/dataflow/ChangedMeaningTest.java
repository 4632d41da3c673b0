package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.dataflow.graph.ViewGraph;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import io.tidemark.types.text.JdkZones;
import io.tidemark.types.text.Zone;
import org.junit.jupiter.api.Test;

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
