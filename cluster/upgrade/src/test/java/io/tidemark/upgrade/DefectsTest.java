package io.tidemark.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.dataflow.pipeline.ZoneUses;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Defect;
import io.tidemark.plan.catalog.Relation;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The upgrade marks the state that an earlier release can have spoiled, and no other. */
class DefectsTest {
  private static final String VIEW = "CREATE OR REPLACE MATERIALIZED VIEW ";
  private static final String UPSERTS =
      "CREATE SOURCE %s (id int PRIMARY KEY, %s) WITH ($KAFKA, envelope = 'upsert')";

  private final OldCluster cluster =
      new OldCluster()
          .run("CREATE TABLE t (id int PRIMARY KEY, x float8, s text, n int, at timestamptz)")
          .run("CREATE SOURCE e (id int, x float8, took interval) WITH ($KAFKA)");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(x::numeric) FROM t",
        "SELECT count(*) FROM t WHERE s::date > '2020-01-01'",
        "SELECT max(to_timestamp(x)) FROM t",
        "SELECT max(s::timestamptz) FROM t",
        "SELECT length(repeat('*', n)) FROM t",
        "SELECT count(repeat(s, 9)) FROM t",
        "SELECT count(lpad(s, 8193)) FROM t",
        "SELECT count(replace(s, 'a', '123456789')) FROM t",
        "SELECT count(replace(s, '{name}', upper(s))) FROM t",
        "SELECT count(regexp_replace(s, 'a', '<b>letter</b>', 'g')) FROM t",
        "SELECT count(regexp_replace(s, '(.*)', s)) FROM t",
        "SELECT count(btrim(s, upper(s))) FROM t",
        "SELECT count(*) FROM t WHERE s LIKE '%' || repeat('a_', 100) || 'b'",
        "SELECT sum((CASE WHEN n > 0 THEN x ELSE 0 END)::numeric) FROM t",
        "SELECT count(*) FROM t WHERE 'abc' NOT LIKE s",
        "SELECT count(('{' || s || '}')::date[]) FROM t",
        "SELECT count('2030-01-01'::timestamp AT TIME ZONE CASE id WHEN 2 THEN 'EST' ELSE 'Asia/Tokyo' END) FROM t",
        "SELECT count(to_char('2030-01-01'::timestamptz, CASE id WHEN 2 THEN 'YY OF' ELSE 'YY' END)) FROM t",
        "SELECT count(*) FROM t a JOIN t b ON a.id = b.id AND (a.x * b.x)::numeric > 0",
        "SELECT count(*) FROM (SELECT id, max(x) m FROM e GROUP BY id) g WHERE m::numeric > 1",
        "SELECT sum(took) FROM e"
      })
  void aViewOfTheFirstReleaseIsMarkedAndTheSameOfALaterOneIsNot(String query) {
    cluster
        .run(VIEW + "first AS " + query)
        .under(2)
        .run(VIEW + "newer AS " + query)
        .under(3)
        .run(VIEW + "newest AS " + query);
    assertThat(cluster.spoiled()).containsExactly("first");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT s, sum(x), max(n::numeric) FROM t GROUP BY s",
        "SELECT s, round(avg(x)::numeric, 2) FROM t GROUP BY s",
        "SELECT max(to_timestamp(n / 1000)) FROM t WHERE s LIKE 'a%'",
        "SELECT max(to_date(s, 'YYYY')) FROM t",
        "SELECT sum(x::numeric) FROM e",
        "SELECT repeat(s, 8), lpad(s, 8192), btrim(s, ' ,.') FROM t",
        "SELECT replace(s, '&', '&amp;') || replace('Hi {name}', '{name}', s) FROM t",
        "SELECT count(regexp_replace(s, ' +', ' ', 'g')) FROM t",
        "SELECT count(regexp_replace(s, '^www', 'https://www')) FROM t",
        "SELECT to_timestamp(floor(date_part('epoch', at) / 60) * 60), count(*) FROM t GROUP BY 1",
        "SELECT to_char(at, 'YYYY-MM-01')::date, count(*) FROM t GROUP BY 1",
        "SELECT sum((CASE WHEN x > 0 THEN n::float8 / 2 ELSE 0 END)::numeric) FROM t",
        "SELECT sum(round(ln(greatest(n::float8, 1))::numeric, 2)) FROM t",
        "WITH a AS (SELECT n FROM t WHERE id > 1 ORDER BY x LIMIT 1), b AS (SELECT s FROM t WHERE n = 1 ORDER BY x LIMIT 1) SELECT n, s FROM a, b"
      })
  void anyOtherViewOfTheFirstReleaseIsNot(String query) {
    assertThat(cluster.run(VIEW + "v AS " + query).spoiled()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"America/Vancouver", "America/Winnipeg", ZoneUses.ANY_ZONE})
  void aViewWithoutNotesIsMarkedIfTheJdkHasOtherRulesForItsZone(String zone) {
    String days = " AS SELECT (at AT TIME ZONE %s)::date, count(*) FROM t GROUP BY 1";
    String argument = zone.equals(ZoneUses.ANY_ZONE) ? "s" : "'" + zone + "'";
    cluster
        .under(2)
        .run(VIEW + "changed" + days.formatted(argument))
        .run(VIEW + "same" + days.formatted("'Europe/Amsterdam'"))
        .run(
            VIEW
                + "adds AS SELECT max(to_timestamp(x) AT TIME ZONE %s) FROM (SELECT x, x::text s FROM e) e"
                    .formatted(argument))
        .under(3)
        .run(VIEW + "noted" + days.formatted(argument));
    assertThat(markedForZones())
        .isEqualTo(
            ZoneUses.rulesOf(zone).equals(ZoneUses.jdkRulesOf(zone))
                ? List.of()
                : zone.equals(ZoneUses.ANY_ZONE)
                    ? List.of("changed", "adds", "noted")
                    : List.of("changed", "adds"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"America/Vancouver", "Europe/Berlin", ZoneUses.ANY_ZONE})
  void aViewThatOnlyAddsIsMarkedIfItsZoneHasChangedSinceTheThirdRelease(String zone) {
    String days = " AS SELECT (to_timestamp(x) AT TIME ZONE %s)::date, count(*) FROM e GROUP BY 1";
    String argument = zone.equals(ZoneUses.ANY_ZONE) ? "(x::text)" : "'" + zone + "'";
    cluster
        .under(3)
        .run(VIEW + "days" + days.formatted(argument))
        .run(VIEW + "shifted" + days.formatted("(x * interval '1 hour')"));
    assertThat(markedForZones())
        .isEqualTo(
            ZoneUses.rulesOf(zone).equals(ZoneUses.jdkRulesOf(zone)) ? List.of() : List.of("days"));
  }

  /** Leaves out the marks that the source's format brings. */
  private List<String> markedForZones() {
    return cluster
        .judged()
        .views()
        .filter(
            view -> view.defects().stream().anyMatch(each -> each.cause().contains("other rules")))
        .map(Relation::name)
        .toList();
  }

  @Test
  void aViewOfTheFirstReleaseThatMayHaveCountedCostlyRowsIsMarked() {
    String query = " AS SELECT count(*) FROM t WHERE regexp_replace(s, 'a*b|a', 'x', 'g') <> ''";
    String skip = " WITH (on_error = 'skip')";
    cluster
        .run(VIEW + "skips" + skip + query)
        .run(VIEW + "fails" + query)
        .under(2)
        .run(VIEW + "newer" + skip + query);
    assertThat(cluster.doubted()).containsExactly("skips", "fails");
  }

  @Test
  void theUsesOfOneRankingAreMarkedIfItsRowsCanTie() {
    String uses = "SELECT id FROM best UNION ALL SELECT length(s) FROM best";
    cluster
        .withUses("limited", "SELECT * FROM t ORDER BY x LIMIT 1", uses)
        .withUses("firsts", "SELECT DISTINCT ON (n) * FROM t ORDER BY n, x", uses)
        .withUses("untied", "SELECT * FROM t ORDER BY x, id LIMIT 1", uses);
    assertThat(cluster.spoiled()).containsExactly("limited", "firsts");
  }

  @Test
  void theLastFormulasOfAViewCanSpoilThoseThatReadIt() {
    cluster
        .run(VIEW + "v AS SELECT s, sum(x)::numeric AS total FROM t GROUP BY s")
        .run(VIEW + "above AS SELECT count(*) FROM v")
        .run("CREATE INDEX i ON v (total)");
    assertThat(cluster.spoiled()).containsExactly("above", "i");
    Catalog catalog = cluster.upgraded();
    assertThat(catalog.indexesOf(catalog.find("v").orElseThrow().id())).isEmpty();
  }

  @Test
  void stateIsMarkedWhicheverReplacementsHaveKeptIt() {
    String query = "v AS SELECT e.id%s FROM e JOIN t USING (id) WHERE s::date > '2020-01-01'";
    cluster.run(VIEW + query.formatted("")).under(2).run(VIEW + query.formatted(", 1 AS one"));
    assertThat(cluster.spoiled()).containsExactly("v");
    assertThat(cluster.under(3).run(VIEW + query.formatted(", 2 AS two")).spoiled())
        .containsExactly("v");
  }

  @Test
  void anAggregateThatTheSecondReleaseMadeAndKeptIsNot() {
    cluster
        .under(2)
        .run(VIEW + "v AS SELECT sum(x::numeric) FROM t")
        .run(VIEW + "v AS SELECT sum(x::numeric) + 1 AS more FROM t");
    assertThat(cluster.spoiled()).isEmpty();
  }

  @Test
  void theIntervalsOfAnUpsertSourceAreMarkedIfTheFirstReleaseReadIt() {
    cluster
        .run(UPSERTS.formatted("first", "took interval"))
        .under(2)
        .run(UPSERTS.formatted("newer", "took interval"));
    assertThat(cluster.spoiled()).containsExactly("first");
    assertThat(cluster.upgraded().find("first").orElseThrow().defects())
        .extracting(Defect::column)
        .containsExactly("took");
  }

  @Test
  void aColumnThatWasAddedToAnUpsertSourceIsMarkedWithItsNulls() {
    cluster
        .under(3)
        .run(UPSERTS.formatted("sellers", "name text"))
        .run("ALTER SOURCE sellers ADD COLUMN blocked boolean")
        .run("ALTER SOURCE e ADD COLUMN channel text")
        .run(VIEW + "totals AS SELECT count(*) AS sellers, count(blocked) AS judged FROM sellers");
    assertThat(cluster.spoiled()).containsExactly("sellers");
    for (String query :
        List.of(
            "TABLE sellers",
            "SELECT id FROM sellers WHERE blocked IS NULL",
            "SELECT judged FROM totals")) {
      assertThatThrownBy(() -> checkRead(query)).hasMessageContaining("added column \"blocked\"");
    }
    checkRead("SELECT name, sellers FROM sellers, totals");
  }

  private void checkRead(String query) {
    OldCluster.checkRead(query, cluster.upgraded());
  }

  @Test
  void anUpsertSourceIsMarkedIfItMayHaveRejectedEventsBeforeTheThirdRelease() {
    cluster
        .under(2)
        .run(UPSERTS.formatted("clean", "n int"))
        .run(UPSERTS.formatted("outdated", "n int"))
        .under(3)
        .run(UPSERTS.formatted("newest", "n int"));
    assertThat(cluster.reject("e").reject("outdated").reject("newest").spoiled())
        .containsExactly("outdated");
  }

  @Test
  void aMisreadColumnMarksOnlyTheStateThatHasIt() {
    Catalog catalog =
        cluster
            .under(3)
            .run("CREATE SOURCE sales (id int, cents bigint) WITH ($KAFKA)")
            .run(
                "CREATE SOURCE prices (id int PRIMARY KEY, cents bigint) WITH ($KAFKA, envelope = 'upsert')")
            .run("CREATE MATERIALIZED VIEW paid AS SELECT sum(cents) FROM sales")
            .run("CREATE MATERIALIZED VIEW sold AS SELECT count(id) FROM sales")
            .upgraded();
    List<Defect> misread = List.of(new Defect("it was misread", 0, "cents", true));
    assertThat(catalog.sources())
        .map(source ->
            OldCluster.spoiledIn(new MisreadFields(source, misread, _ -> true).markIn(catalog)))
        .containsExactly(List.of(), List.of("paid"), List.of("prices"));
  }
}
