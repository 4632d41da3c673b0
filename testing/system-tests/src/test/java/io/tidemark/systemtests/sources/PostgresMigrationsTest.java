package io.tidemark.systemtests.sources;

import static io.tidemark.testkit.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidemark.systemtests.SharedCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * After a migration in PostgreSQL, the statements that a stop advises lead to PostgreSQL's rows.
 */
@SharedCluster
@Timeout(180)
class PostgresMigrationsTest extends PostgresFixture {
  private static final String AGAIN = "ALTER SOURCE shop RESUME WITH (snapshot = 'again')";
  private static final Pattern ADVICE = Pattern.compile("run (ALTER .*?)(\\. To copy|$)");

  private void followAdvice(String error) throws SQLException {
    rig.run(ADVICE.matcher(error).results().map(each -> each.group(1)).toArray(String[]::new));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          int | bigint | 3000000000
          varchar(4) | varchar(20) | '1     '
          varchar(4) | text | 'longer than four'
          numeric(4, 1) | numeric(9, 1) | 12345.6
          """)
  void aWiderKeyIsFollowedOnceItIsWidenedHereToo(String narrow, String wide, String value)
      throws SQLException {
    rig.upstream(
        "CREATE TABLE first (id int PRIMARY KEY); INSERT INTO first SELECT generate_series(1, 5000)",
        "CREATE TABLE t (\"Id\" %s PRIMARY KEY, n int); INSERT INTO t VALUES ('1', 1), ('2', 1)"
            .formatted(narrow),
        "ALTER PUBLICATION \"For us\" ADD TABLE t");
    rig.follow("first");
    rig.run(
        "CREATE SCHEMA IF NOT EXISTS \"Our.s\"; CREATE TABLE IF NOT EXISTS rates AS SELECT 1 AS n, 5 AS rate",
        "CREATE TABLE \"Our.s\".t FROM SOURCE shop (REFERENCE t)",
        "CREATE INDEX ON \"Our.s\".t (n)",
        "CREATE MATERIALIZED VIEW rated AS SELECT \"Id\", rate FROM \"Our.s\".t JOIN rates USING (n)");
    rig.upstream(
        "ALTER TABLE t ALTER \"Id\" TYPE %s; INSERT INTO t VALUES (%s, 1)".formatted(wide, value));
    String error = rig.awaitStop();

    assertThatThrownBy(() -> rig.run(AGAIN)).hasMessageContaining("run ALTER TABLE");
    rig.run("ALTER SOURCE shop PAUSE");
    assertThat(rig.rows("TABLE rated")).hasSize(2);

    followAdvice(error);
    assertThat(rig.rows("TABLE rated")).isEqualTo(rig.upstreamRows("SELECT \"Id\", 5 FROM t"));
    rig.upstream("UPDATE t SET n = 2 WHERE \"Id\" = " + value);
    rig.catchUp();
    assertThat(rig.rows("TABLE rated")).hasSize(2);
    assertThat(rig.rows("SELECT \"Id\" FROM \"Our.s\".t WHERE n = 2"))
        .isEqualTo(rig.upstreamRows("SELECT \"Id\" FROM t WHERE n = 2"));
  }

  @Test
  void aTableIsWidenedAlthoughItsSourceStandsInsideATransaction() throws SQLException {
    rig.upstream("CREATE TABLE t (id int PRIMARY KEY, tags int[])");
    rig.follow("t");
    rig.run("CREATE MATERIALIZED VIEW last AS SELECT max(id) FROM t");
    rig.upstream(
        "INSERT INTO t SELECT generate_series(1, 100000); INSERT INTO t VALUES (0, '{{1},{2}}')");
    rig.awaitStop();
    rig.upstream(
        "ALTER TABLE t ALTER id TYPE bigint; UPDATE t SET id = 3000000000, tags = NULL WHERE id = 0");

    followAdvice(catchThrowable(() -> rig.run(AGAIN)).getMessage());
    assertThat(rig.rows("TABLE last")).containsExactly("3000000000");
  }

  @Test
  void aViewMovesToANewSourceIfItsTableCannotBeWidened() throws SQLException {
    rig.upstream("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1)");
    rig.follow("t");
    String total = "CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT sum(n)::numeric FROM ";
    rig.run(total + "t");
    rig.upstream("ALTER TABLE t ALTER n TYPE numeric(6, 2); UPDATE t SET n = 1.25");
    assertThat(rig.awaitStop()).contains("a table of a new source");

    rig.run(
        rig.createSource("next", ""),
        "CREATE TABLE t2 FROM SOURCE next (REFERENCE t)",
        total + "t2",
        "DROP TABLE t");
    assertThat(rig.rows("TABLE total")).containsExactly("1.25");
    rig.run("DROP SOURCE next CASCADE");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE live.t RENAME TO old; ALTER TABLE next.t SET SCHEMA live",
        "ALTER SCHEMA live RENAME TO old; ALTER SCHEMA next RENAME TO live"
      })
  void aTableThatTakesTheNameStopsTheSource(String swap) throws SQLException {
    rig.upstream(
        "CREATE SCHEMA live; CREATE SCHEMA next; GRANT USAGE ON SCHEMA live, next TO reader",
        "CREATE TABLE live.t (id int CONSTRAINT old_key PRIMARY KEY); CREATE TABLE next.t (id int PRIMARY KEY)",
        "INSERT INTO live.t VALUES (1); INSERT INTO next.t VALUES (2)",
        "ALTER PUBLICATION \"For us\" ADD TABLE live.t, next.t");
    rig.follow();
    rig.run("CREATE TABLE t FROM SOURCE shop (REFERENCE live.t)");
    rig.upstream(swap);

    assertThatThrownBy(rig::catchUp).hasMessageContaining("another has that name");
    followAdvice(rig.awaitStop());
    assertThat(rig.rows("TABLE t")).containsExactly("2");
  }

  @Test
  void aRenamedTableIsFollowedAndCopiedUnlessItsNameLeadsToOtherRows() throws SQLException {
    rig.upstream("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
    rig.follow("t");
    rig.upstream(
        "ALTER TABLE t RENAME TO u; CREATE VIEW v AS TABLE u; CREATE VIEW t AS TABLE v; UPDATE t SET id = 2");
    rig.assertSame("TABLE t");
    rig.run(AGAIN);
    rig.upstream("UPDATE t SET id = 3");
    rig.assertSame("TABLE t");

    rig.upstream("CREATE TABLE w AS SELECT 4 AS id; CREATE OR REPLACE VIEW v AS TABLE w");
    assertThat(rig.awaitStop()).contains("no ordinary table; change it back");
    rig.upstream("DROP VIEW t; UPDATE u SET id = 5");
    rig.run(AGAIN);
    assertThat(rig.rows("TABLE t")).containsExactly("5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"char(5)", "boolean", "numeric(4, 2)"})
  void textDoesNotTakeValuesThatComeRespelled(String type) throws SQLException {
    rig.upstream("CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t VALUES (1, '1')");
    rig.follow("t");
    rig.upstream("ALTER TABLE t ALTER v TYPE %s USING v::%<s".formatted(type));
    assertThat(rig.awaitStop()).contains("does not fit text; change it back");
    assertThatThrownBy(() -> rig.run(AGAIN)).hasMessageContaining("does not fit text");

    rig.upstream("ALTER TABLE t ALTER v TYPE text");
    rig.run(AGAIN);
    rig.assertSame("TABLE t");
  }

  @Test
  void aColumnThatHasItsNameAgainGetsItsValuesAgain() throws SQLException {
    rig.upstream("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 5)");
    rig.follow("t");
    rig.upstream("ALTER TABLE t RENAME n TO m");
    rig.awaitStop();
    rig.run(AGAIN);
    rig.upstream("ALTER TABLE t RENAME m TO n; INSERT INTO t VALUES (2, 6)");
    rig.assertSame("TABLE t");
    rig.upstream("UPDATE t SET n = n + 1");
    rig.assertSame("TABLE t");
  }

  @Test
  void aColumnThatIsRenamedWhileItsTableIsCreatedFailsThat() throws Exception {
    rig.upstream(
        "CREATE TABLE t (id int PRIMARY KEY, qty int); INSERT INTO t VALUES (1, 5); ALTER PUBLICATION \"For us\" ADD TABLE t");
    rig.follow();
    String create = "CREATE TABLE t FROM SOURCE shop (REFERENCE t)";
    try (Connection migration = rig.connectUpstream()) {
      PostgresRig.run(migration, "BEGIN", "ALTER TABLE t RENAME qty TO units");
      Future<?> creation = rig.start(create);
      eventually()
          .until(() ->
              !rig.upstreamRows("SELECT FROM pg_replication_slots WHERE temporary").isEmpty());
      PostgresRig.run(migration, "COMMIT");
      assertThatThrownBy(creation::get).hasMessageContaining("create the table again");
    }
    rig.run(create);
    rig.assertSame("SELECT units FROM t");
  }

  @Test
  void aNewSnapshotFillsOnlyColumnsWithNullThatNoViewReads() throws SQLException {
    rig.upstream(
        "CREATE TABLE t (id int PRIMARY KEY, cents int, note text); INSERT INTO t VALUES (1, 5, 'a')");
    rig.follow("t");
    rig.run(
        "CREATE MATERIALIZED VIEW total AS SELECT sum(cents) FROM t", "CREATE INDEX ON t (cents)");
    rig.upstream(
        "ALTER TABLE t RENAME cents TO amount; ALTER TABLE t DROP note; INSERT INTO t VALUES (2, 5)");
    rig.awaitStop();
    assertThatThrownBy(() -> rig.run(AGAIN)).hasMessageContaining("no column \"cents\"");

    rig.upstream("ALTER TABLE t RENAME amount TO cents");
    rig.run(AGAIN);
    assertThat(rig.rows("SELECT (TABLE total), count(note) FROM t")).containsExactly("10|0");

    rig.upstream("ALTER TABLE t DROP cents");
    rig.awaitStop();
    rig.run("DROP MATERIALIZED VIEW total", AGAIN);
    assertThat(rig.rows("TABLE t")).containsExactly("1|null|null", "2|null|null");
  }
}
