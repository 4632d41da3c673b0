package io.tidemark.systemtests.clients;

import static io.tidemark.systemtests.clients.GrantsTest.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.testkit.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rights go by the present, whatever epoch a statement reads and whatever DDL precedes it. */
@Timeout(300)
class LostRightsTest {
  private static final String DENIED = "42501";

  private static LocalCluster cluster;

  private Connection admin;
  private Connection ann;

  /** A right that ann has and then loses, and what a statement of hers gives afterwards. */
  private record Loss(String before, String loss, String statement, String outcome) {}

  @BeforeAll
  static void start(@TempDir Path dir) {
    cluster = LocalCluster.start(dir, LocalCluster.Options.SMALL);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @BeforeEach
  void createTeams() throws SQLException {
    admin = cluster.connect(0);
    run(
        admin,
        """
        CREATE USER ann; CREATE ROLE hr; CREATE SCHEMA AUTHORIZATION ann; CREATE SCHEMA firm;
        GRANT USAGE ON SCHEMA firm TO ann, hr; SET search_path = firm;
        CREATE TABLE pay (note text); INSERT INTO pay VALUES ('secret');
        CREATE VIEW parsed AS SELECT note FROM pay WHERE note::int > 0;
        CREATE VIEW by_role AS SELECT note FROM pay WHERE pg_has_role('hr', 'member');
        CREATE VIEW by_table AS SELECT note FROM pay WHERE has_table_privilege('firm.pay', 'SELECT');
        CREATE VIEW by_schema AS SELECT note FROM pay WHERE has_schema_privilege('firm', 'CREATE');
        GRANT SELECT ON parsed, by_role, by_table, by_schema TO ann\
        """);
    ann = DriverManager.getConnection(cluster.jdbcUrl(1).replace("user=tidemark", "user=ann"));
    run(ann, "SET search_path = ann, firm; CREATE TABLE own (note text)");
  }

  @AfterEach
  void dropTeams() throws SQLException {
    ann.close();
    run(admin, "DROP SCHEMA firm CASCADE; DROP OWNED BY ann, hr CASCADE; DROP ROLE ann, hr");
    admin.close();
  }

  @Test
  void aStatementGetsTheSameVerdictAfterHarmlessDdl(@TempDir Path folder) throws SQLException {
    String copy = "INSERT INTO own TABLE %s RETURNING *";
    String promote = "ALTER ROLE ann SUPERUSER";
    String demote = "ALTER ROLE ann NOSUPERUSER";
    List<Loss> losses =
        List.of(
            new Loss(
                "GRANT SELECT ON pay TO ann",
                "REVOKE SELECT ON pay FROM ann",
                copy.formatted("pay"),
                DENIED),
            new Loss(
                "CREATE OR REPLACE VIEW v AS TABLE pay; GRANT SELECT ON v TO ann",
                "REVOKE SELECT ON v FROM ann; CREATE OR REPLACE VIEW v AS SELECT note || '' AS note FROM pay",
                copy.formatted("v"),
                DENIED),
            new Loss(
                promote,
                demote,
                "COPY (SELECT 1 AS n) TO 'file://%s' (FORMAT parquet)".formatted(folder),
                DENIED),
            new Loss(promote, demote, "CREATE ROLE stand_in SUPERUSER", DENIED),
            new Loss("GRANT hr TO ann", "REVOKE hr FROM ann", "SET ROLE hr", DENIED),
            new Loss("GRANT hr TO ann", "REVOKE hr FROM ann", copy.formatted("by_role"), "[]"),
            new Loss(
                "GRANT pg_read_all_data TO ann",
                "REVOKE pg_read_all_data FROM ann",
                copy.formatted("parsed"),
                "22P02"),
            new Loss(
                "GRANT USAGE ON SCHEMA firm TO ann",
                "REVOKE USAGE ON SCHEMA firm FROM ann",
                copy.formatted("by_role"),
                "42P01"),
            new Loss(
                "GRANT USAGE ON SCHEMA firm TO ann",
                "GRANT SELECT ON pay TO ann",
                copy.formatted("pay"),
                "[secret]"));
    for (Loss each : losses) {
      for (String opening : List.of("TABLE own", "CREATE TABLE harmless (n int)")) {
        run(admin, each.before);
        run(ann, "BEGIN; " + opening);
        run(admin, each.loss);
        assertThat(outcome(each.statement))
            .as("%s after %s", each, opening)
            .isEqualTo(each.outcome);
        run(ann, "ROLLBACK");
      }
    }
  }

  @Test
  void aTransactionsOwnRelationsAreNotMistakenForThoseThatTookTheirIds() throws SQLException {
    run(ann, "BEGIN; CREATE TABLE mine (n int); CREATE VIEW peek AS TABLE pay");
    run(
        admin,
        "CREATE TABLE first (n int); CREATE VIEW second AS TABLE pay; GRANT SELECT ON second TO ann");
    run(
        ann,
        "INSERT INTO mine VALUES (1); CREATE INDEX ON mine (n); ALTER TABLE mine RENAME TO kept");
    run(
        ann,
        "CREATE VIEW plain AS TABLE kept; CREATE OR REPLACE VIEW plain AS SELECT n + 1 AS n FROM kept");
    run(ann, "CREATE MATERIALIZED VIEW stored AS TABLE plain");
    run(ann, "REVOKE INSERT ON kept FROM ann; COMMIT");
    assertThat(outcome("TABLE kept")).isEqualTo("[1]");
    assertThat(outcome("TABLE stored")).isEqualTo("[2]");
    assertThat(outcome("TABLE peek")).isEqualTo(DENIED);
  }

  @Test
  void aCommitNeedsTheRightToAViewThatWasReplacedAndToAUrl(@TempDir Path folder)
      throws SQLException {
    run(admin, "CREATE VIEW v AS TABLE pay; GRANT SELECT ON v TO ann");
    run(ann, "BEGIN; INSERT INTO own TABLE v");
    run(
        admin,
        "REVOKE SELECT ON v FROM ann; CREATE OR REPLACE VIEW v AS SELECT note || '' AS note FROM pay");
    assertThat(outcome("COMMIT")).isEqualTo(DENIED);

    run(admin, "COPY pay TO 'file://%s' (FORMAT parquet)".formatted(folder));
    run(admin, "ALTER ROLE ann SUPERUSER");
    run(ann, "BEGIN; COPY own FROM 'file://%s' (FORMAT parquet)".formatted(folder));
    run(admin, "ALTER ROLE ann NOSUPERUSER");
    assertThat(outcome("COMMIT")).isEqualTo(DENIED);
  }

  @Test
  void viewsThatAskForRightsAndShowCreateGoByThePresentUnderAPin() throws SQLException {
    run(admin, "GRANT hr TO ann; GRANT SELECT ON pay TO ann; GRANT CREATE ON SCHEMA firm TO ann");
    run(ann, "SET read_epoch = " + run(ann, "SELECT pin_epoch()").getFirst());
    List<String> reads = List.of("TABLE by_role", "TABLE by_table", "TABLE by_schema");
    run(admin, "CREATE TABLE unrelated (n int)");
    assertThat(reads).allSatisfy(sql -> assertThat(outcome(sql)).isEqualTo("[secret]"));
    assertThat(outcome("SHOW CREATE ROLE hr")).contains("CREATE ROLE hr");

    run(
        admin,
        "REVOKE hr FROM ann; REVOKE SELECT ON pay FROM ann; REVOKE CREATE ON SCHEMA firm FROM ann");
    assertThat(reads).allSatisfy(sql -> assertThat(outcome(sql)).isEqualTo("[]"));
    assertThat(outcome("SHOW CREATE ROLE hr")).isEqualTo(DENIED);
    run(ann, "SET statement_timeout = '60s'");
    assertThat(outcome("SUBSCRIBE by_role")).isEqualTo(DENIED);
  }

  @Test
  void aCursorOverAViewThatAsksForRightsEndsWithThem() throws SQLException {
    run(admin, "INSERT INTO pay VALUES ('secret'); GRANT hr TO ann; GRANT SELECT ON pay TO ann");
    for (String view : List.of("by_role", "by_table")) {
      run(ann, "DECLARE %s CURSOR WITH HOLD FOR TABLE %1$s".formatted(view));
    }
    run(admin, "GRANT INSERT ON pay TO ann, hr");
    assertThat(outcome("FETCH by_role")).isEqualTo("[secret]");
    run(admin, "REVOKE SELECT ON pay FROM ann");
    assertThat(outcome("FETCH by_table")).isEqualTo(DENIED);
    run(admin, "GRANT SELECT ON pay TO ann; REVOKE hr FROM ann");
    assertThat(outcome("FETCH by_role")).isEqualTo(DENIED);
  }

  @Test
  void aCursorAndASubscriptionEndWithARightOfTheSessionsUser() throws SQLException {
    run(
        admin,
        """
        GRANT hr, pg_write_all_data TO ann;
        CREATE VIEW by_login AS SELECT note FROM pay WHERE pg_has_role(session_user, 'pg_write_all_data', 'member');
        GRANT SELECT ON by_login TO hr\
        """);
    run(ann, "SET ROLE hr");
    run(ann, "DECLARE c CURSOR WITH HOLD FOR TABLE by_login");
    run(ann, "SET read_epoch = " + run(ann, "SELECT pin_epoch()").getFirst());
    run(admin, "REVOKE pg_write_all_data FROM ann");
    assertThat(outcome("FETCH c")).isEqualTo(DENIED);
    run(ann, "SET statement_timeout = '60s'");
    assertThat(outcome("SUBSCRIBE by_login")).isEqualTo(DENIED);
  }

  @Test
  void aCursorsErrorQuotesNoRowThatHasBeenHiddenSince() throws SQLException {
    run(admin, "GRANT SELECT ON pay TO ann");
    run(ann, "DECLARE c CURSOR WITH HOLD FOR TABLE parsed");
    run(admin, "REVOKE SELECT ON pay FROM ann");
    assertThat(outcome("FETCH c")).isEqualTo("22P02");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          TABLE pay | REVOKE SELECT ON pay FROM ann | 42501
          TABLE by_table | REVOKE SELECT ON pay FROM ann | 42501
          FETCH ALL c | REVOKE SELECT ON pay FROM ann | 42501
          TABLE by_schema | DROP VIEW by_schema | secret
          TABLE mine | REVOKE SELECT ON pay FROM ann; DROP VIEW ann.mine | 42501
          TABLE mine | DROP VIEW ann.mine | secret
          TABLE pay | SELECT 1 | secret
          """)
  void aSuspendedPortalEndsWithItsRight(String query, String change, String expected)
      throws SQLException {
    run(
        admin,
        "INSERT INTO pay VALUES ('secret'); GRANT SELECT ON pay TO ann; GRANT CREATE ON SCHEMA firm TO ann");
    run(ann, "CREATE VIEW mine AS TABLE pay");
    ann.setAutoCommit(false);
    run(ann, "DECLARE c CURSOR FOR TABLE pay");
    try (Statement statement = ann.createStatement()) {
      statement.setFetchSize(1);
      ResultSet rows = statement.executeQuery(query);
      assertThat(rows.next()).isTrue();
      run(admin, change);
      String found;
      try {
        found = rows.next() ? rows.getString(1) : "";
      } catch (SQLException e) {
        found = e.getSQLState();
      }
      assertThat(found).isEqualTo(expected);
    }
  }

  @Test
  void aScriptOfTooManyGrantsIsRefusedAndWorksAsAdvised() throws SQLException {
    List<String> names = IntStream.range(0, 450).mapToObj(i -> "n" + i).toList();
    run(
        admin,
        "CREATE SCHEMA many" + forEach(names, "; CREATE TABLE many.@ (n int); CREATE ROLE @"));
    String grant = "GRANT SELECT ON ALL TABLES IN SCHEMA many TO ";
    String holders =
        "SELECT count(*) FROM pg_roles WHERE has_table_privilege(rolname, 'many.n0', 'SELECT') AND rolname ~ '^n[0-9]'";

    assertThatThrownBy(() -> run(admin, "BEGIN;" + forEach(names, grant + "@;")))
        .hasMessageContaining("too many lists of privileges");
    run(admin, "ROLLBACK");
    assertThat(run(admin, holders)).containsExactly("0");
    run(admin, forEach(names.subList(0, 50), grant + "@;"));
    assertThat(run(admin, holders)).containsExactly("50");
    run(admin, grant + String.join(", ", names));
    assertThat(run(admin, holders)).containsExactly("450");
    run(admin, "DROP SCHEMA many CASCADE; DROP ROLE " + String.join(", ", names));
  }

  private static String forEach(List<String> names, String form) {
    return String.join("", names.stream().map(name -> form.replace("@", name)).toList());
  }

  @Test
  void aViewsOldTextDoesNotGetTheRightsOfItsNewOwner() throws SQLException {
    run(ann, "CREATE VIEW report AS SELECT note FROM pay");
    String pin = run(ann, "SELECT pin_epoch()").getFirst();
    run(ann, "CREATE OR REPLACE VIEW report AS SELECT count(*) || ' people' AS note FROM pay");
    run(
        admin,
        "GRANT SELECT ON pay TO hr; ALTER VIEW ann.report OWNER TO hr; GRANT SELECT ON ann.report TO ann");
    assertThat(outcome("TABLE report")).isEqualTo("[1 people]");
    run(ann, "SET read_epoch = " + pin);
    assertThat(outcome("TABLE report")).isEqualTo(DENIED);
  }

  @Test
  void aWriteSeesNoMoreOfTheCatalogThanAQuery() throws SQLException {
    String query = "SELECT rolname::text FROM pg_roles";
    List<String> shown = run(ann, query);
    assertThat(shown).contains("ann").doesNotContain("hr");
    run(ann, "CREATE TABLE copied AS " + query);
    run(ann, "INSERT INTO own " + query);
    assertThat(run(ann, "TABLE copied")).containsExactlyInAnyOrderElementsOf(shown);
    assertThat(run(ann, "TABLE own")).containsExactlyInAnyOrderElementsOf(shown);
  }

  @Test
  void aSubscriptionQuotesNoHiddenRowOfAViewThatTakesItsName() throws SQLException {
    try (Subscriber subscriber =
        new Subscriber(
            DriverManager.getConnection(cluster.jdbcUrl(1).replace("user=tidemark", "user=ann")),
            "SUBSCRIBE own")) {
      subscriber.until("commit", 0);
      run(ann, "DROP TABLE own; CREATE VIEW own AS TABLE parsed");
      long epoch = Long.parseLong(run(ann, "SELECT current_epoch()").getFirst());
      assertThatThrownBy(() -> subscriber.until("commit", epoch))
          .hasMessageContaining("invalid text representation")
          .hasMessageNotContaining("secret");
    }
  }

  /** Returns the rows, or the code of an error that quotes none. */
  private String outcome(String sql) {
    try {
      return run(ann, sql).toString();
    } catch (SQLException e) {
      assertThat(e.getMessage()).doesNotContain("secret");
      return e.getSQLState();
    }
  }
}
