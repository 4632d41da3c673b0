package io.tidemark.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.ddl.Transactions;
import io.tidemark.types.text.Zone;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When CREATE OR REPLACE does nothing, and when it discards history. */
class RepeatedDefinitionsTest {
  private static final String DISCARDING =
      "CREATE OR REPLACE MATERIALIZED VIEW v WITH (history = 'discard') AS ";

  private Catalog catalog = Catalog.EMPTY;

  RepeatedDefinitionsTest() {
    run("CREATE TABLE a (x int, ts timestamptz); CREATE TABLE b (x int, ts timestamptz)");
  }

  @Test
  void anotherTextIsStoredAlthoughItsPlanIsTheSame() {
    run("CREATE VIEW prices AS SELECT x AS gross, x AS net FROM a");
    run("CREATE MATERIALIZED VIEW v AS SELECT gross AS amount FROM prices");

    run("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT net AS amount FROM prices");

    assertThat(((Relation.View) catalog.find("v").orElseThrow()).definition().sql())
        .contains("net");
  }

  @ParameterizedTest
  @ValueSource(strings = {"VIEW", "MATERIALIZED VIEW"})
  void theSameTextIsNewWhenItsNamesMeanOtherThings(String kind) {
    String except = "CREATE OR REPLACE %s v AS SELECT x FROM a EXCEPT SELECT x FROM b";
    String distinct = "CREATE OR REPLACE %s w AS SELECT count(*) FROM (SELECT DISTINCT * FROM a) d";
    run(except.formatted(kind));
    run(distinct.formatted(kind));
    assertThat(replacement(except.formatted(kind), Zone.UTC).repeats()).isTrue();

    run("ALTER TABLE a ADD COLUMN y int");
    assertThat(replacement(except.formatted(kind), Zone.UTC).repeats()).isTrue();
    assertThat(replacement(distinct.formatted(kind), Zone.UTC).repeats()).isFalse();

    run("ALTER TABLE a RENAME TO c; ALTER TABLE b RENAME TO a; ALTER TABLE c RENAME TO b");
    assertThat(replacement(except.formatted(kind), Zone.UTC).repeats()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"SELECT count(*) FROM a", "SELECT * FROM a", "SELECT ts::date AS day FROM a"})
  void oneQueryDiscardsHistoryOnlyOnce(String query) {
    run("CREATE MATERIALIZED VIEW v AS " + query);
    assertThat(discards(DISCARDING + query, Zone.UTC)).isTrue();
    run(DISCARDING + query);

    assertThat(discards(DISCARDING + query, Zone.named("Asia/Tokyo"))).isFalse();
    run("ALTER TABLE a ADD COLUMN y int");
    assertThat(discards(DISCARDING + query, Zone.UTC)).isFalse();
    assertThat(discards(DISCARDING + query + " WHERE x > 0", Zone.UTC)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "v AS SELECT count(*) FROM below other; CREATE OR REPLACE MATERIALIZED VIEW below AS SELECT x, 1 AS y FROM a",
        "v WITH (history = 'available') AS SELECT count(*) FROM below",
        "v WITH (on_error = 'skip') AS SELECT count(*) FROM below",
        "v WITH (history = 'discard', on_error = 'skip') AS SELECT count(*) FROM below"
      })
  void aStatementThatHasDiscardedIsRememberedWhileTheQueryStays(String between) {
    String script = DISCARDING + "SELECT count(*) FROM below";
    run("CREATE MATERIALIZED VIEW below AS SELECT x FROM a");
    run(script);

    run("CREATE OR REPLACE MATERIALIZED VIEW " + between);

    assertThat(discards(script, Zone.UTC)).isFalse();
    assertThat(discards(script.replace("WITH (", "WITH (shard_by = 'all_columns', "), Zone.UTC))
        .isTrue();
  }

  @Test
  void anotherSpellingOfAQueryDoesNotDiscardAgain() {
    run(DISCARDING + "SELECT count(*) FROM a");
    run("ALTER TABLE a RENAME TO c");

    assertThat(discards(DISCARDING + "select count(*) from c", Zone.UTC)).isFalse();
  }

  @Test
  void theSameTextReplacesAViewThatAnEarlierReleasePlannedDifferently() {
    String sql = DISCARDING + "SELECT x, ts FROM a WHERE x > 0";
    run(sql);
    Relation.View view = (Relation.View) catalog.find("v").orElseThrow();
    catalog = catalog.updating(view.inheriting(view.plan(), 1, null));
    assertThat(replacement(sql, Zone.UTC).repeats()).isTrue();

    Rel wrong = new Rel.Scan(view.reads().getFirst(), view.types());
    catalog = catalog.updating(view.inheriting(wrong, 1, null));

    assertThat(replacement(sql, Zone.UTC).repeats()).isFalse();
    assertThat(replacement(sql, Zone.UTC).discards()).isFalse();
    assertThat(replacement("ALTER MATERIALIZED VIEW v RESUME", Zone.UTC).repeats()).isTrue();
  }

  @Test
  void theSameTextReplacesAViewWhoseFilterAnEarlierReleaseLeftUnguarded() {
    String sql = DISCARDING + "SELECT sum(10 / x) FILTER (WHERE x <> 0) FROM a";
    run(sql);
    assertThat(replacement(sql, Zone.UTC).repeats()).isTrue();
    Relation.View view = (Relation.View) catalog.find("v").orElseThrow();
    catalog = catalog.updating(view.inheriting(view.plan(), 1, null));

    assertThat(replacement(sql, Zone.UTC).repeats()).isFalse();
  }

  private boolean discards(String sql, Zone zone) {
    // A repetition is carried out too if the view is suspended.
    return replacement(sql, zone).discards();
  }

  private Statement.Replace replacement(String sql, Zone zone) {
    return (Statement.Replace)
        ParsedStatement.parseAll(sql).getFirst().bind(catalog, List.of(), zone).statement();
  }

  private void run(String script) {
    for (ParsedStatement statement : ParsedStatement.parseAll(script)) {
      Statement.Ddl ddl = (Statement.Ddl) statement.bind(catalog, List.of()).statement();
      catalog = Transactions.applyAtOnce(catalog, ddl, List.of());
    }
  }
}
