package io.tidemark.systemtests.clients;

import static io.tidemark.systemtests.clients.GrantsTest.run;
import static io.tidemark.testkit.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.testkit.Commands;
import io.tidemark.testkit.FreePorts;
import io.tidemark.testkit.LocalCluster;
import io.tidemark.testkit.PostgresServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * What teams may do where PostgreSQL has no answer: streams, pins, the audit log and SHOW CREATE.
 */
@Timeout(180)
class TeamRightsTest {
  private static final String DENIED = "42501";
  private static final String DONE = "done";

  private static LocalCluster cluster;

  private Connection admin;
  private Connection ann;
  private Connection cy;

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
        "CREATE USER ann; CREATE USER cy; CREATE SCHEMA AUTHORIZATION ann; CREATE SCHEMA AUTHORIZATION cy");
    connectTeams();
    run(
        ann,
        "CREATE TABLE t (k int PRIMARY KEY, note text); INSERT INTO t VALUES (1, '7'), (2, 'secret'); GRANT USAGE ON SCHEMA ann TO cy");
  }

  @AfterEach
  void dropTeams() throws SQLException {
    ann.close();
    cy.close();
    run(admin, "DROP OWNED BY ann, cy CASCADE; DROP ROLE ann, cy");
    admin.close();
  }

  @Test
  void whatAffectsEverybodyTakesARoleOfItsOwn() throws SQLException {
    Map<String, String> statements =
        Map.of(
            "pg_create_source",
            "CREATE SOURCE s (n int) WITH (%s)".formatted(kafka()),
            "pg_create_sink",
            "CREATE SINK out FROM t WITH (%s, envelope = 'upsert', key = 'k')".formatted(kafka()),
            "pg_create_critical_view",
            "CREATE MATERIALIZED VIEW m WITH (priority = 'critical') AS TABLE t",
            "pg_manage_backups",
            "DROP BACKUP IF EXISTS b");
    for (Map.Entry<String, String> each : statements.entrySet()) {
      assertThat(outcome(ann, each.getValue())).as(each.getValue()).isEqualTo(DENIED);
      run(admin, "GRANT " + each.getKey() + " TO ann");
      run(ann, each.getValue());
      run(admin, "GRANT " + each.getKey() + " TO cy");
    }
    assertThat(outcome(ann, "CREATE BACKUP b WITH (url = 'file:///nonexistent/b')"))
        .isEqualTo(DENIED);
    String archive = "archive = 'file:///nonexistent/a'";
    assertThat(outcome(ann, "CREATE SOURCE a (n int) WITH (%s, %s)".formatted(kafka(), archive)))
        .isEqualTo(DENIED);
    assertThat(outcome(ann, "ALTER SOURCE s SET (%s)".formatted(archive))).isEqualTo(DENIED);
    run(ann, "GRANT SELECT ON s, m TO cy");
    for (String sql :
        List.of(
            "ALTER SOURCE ann.s SET (brokers = 'localhost:1')",
            "ALTER SOURCE ann.s PAUSE",
            "ALTER SINK ann.out PAUSE",
            "SHOW CREATE SOURCE ann.s",
            "SHOW CREATE SINK ann.out",
            "DROP SOURCE ann.s",
            "ALTER MATERIALIZED VIEW ann.m RESET (priority)",
            "CREATE SINK leak FROM ann.t WITH (%s, envelope = 'upsert', key = 'k')"
                .formatted(kafka()),
            "CREATE MATERIALIZED VIEW leak AS TABLE tidemark.rejected_events",
            "TABLE tidemark.audit_log",
            "ALTER CLUSTER ACCEPT STATE")) {
      assertThat(outcome(cy, sql)).as(sql).isEqualTo(DENIED);
    }
  }

  @Test
  void aRevokeStopsTheViewsAndSinksThatCopyTheRows() throws SQLException {
    run(admin, "GRANT pg_create_sink TO cy");
    run(ann, "GRANT SELECT ON t TO cy");
    run(cy, "CREATE MATERIALIZED VIEW copied AS TABLE ann.t");
    run(
        cy,
        "CREATE SINK out FROM copied WITH (%s, envelope = 'upsert', key = 'k')".formatted(kafka()));
    try (Subscriber subscriber = new Subscriber(connect("cy", 1), "SUBSCRIBE copied")) {
      assertThat(subscriber.until("commit", 0)).hasSize(2);
      run(ann, "REVOKE SELECT ON t FROM cy");
      assertThatThrownBy(() -> subscriber.until("commit", Long.MAX_VALUE))
          .hasMessageContaining("permission denied for table t");
    }
    assertThat(outcome(cy, "TABLE copied")).isEqualTo(DENIED);
    assertThat(run(admin, "SELECT k FROM cy.copied")).hasSize(2);
    assertThat(run(admin, "SELECT state FROM tidemark.sinks WHERE name = 'cy.out'"))
        .containsExactly("paused");
    assertThat(outcome(cy, "ALTER SINK out RESUME")).isEqualTo(DENIED);
    run(ann, "GRANT SELECT ON t TO cy");
    run(cy, "ALTER SINK out RESUME");
  }

  @Test
  void aReplacementDoesNotFreeWhatASinkHasStoredSinceARevoke() throws SQLException {
    run(admin, "GRANT pg_create_sink TO cy");
    run(ann, "GRANT SELECT ON t TO cy");
    run(cy, "CREATE TABLE own (k int PRIMARY KEY, note text)");
    run(cy, "CREATE MATERIALIZED VIEW copied AS TABLE ann.t");
    run(
        cy,
        "CREATE SINK out FROM copied WITH (%s, envelope = 'upsert', key = 'k')".formatted(kafka()));
    run(cy, "ALTER SINK out PAUSE");
    run(ann, "REVOKE SELECT ON t FROM cy");
    run(ann, "INSERT INTO t VALUES (3, 'later secret')");
    run(cy, "CREATE OR REPLACE MATERIALIZED VIEW copied AS TABLE own");
    assertThat(outcome(cy, "ALTER SINK out RESUME")).isEqualTo(DENIED);
    run(admin, "ALTER SINK cy.out RESUME");
    run(cy, "ALTER SINK out PAUSE");
    run(cy, "CREATE OR REPLACE MATERIALIZED VIEW copied AS SELECT * FROM own WHERE k > 0");
    run(cy, "ALTER SINK out RESUME");
  }

  @Test
  void aRoleThatIsCreatedWithAPasswordLogsIn() throws SQLException {
    run(admin, "CREATE ROLE old PASSWORD 'x'; CREATE ROLE staged NOLOGIN PASSWORD 'x'");
    connect("old", 0).close();
    assertThatThrownBy(() -> connect("staged", 0).close()).hasMessageContaining("not permitted");
    run(admin, "DROP ROLE old, staged");
  }

  @Test
  void aSourceInPublicCanBeNamedBehindItsNamesake() throws SQLException {
    for (String schema : List.of("ann", "public")) {
      run(admin, "CREATE SOURCE %s.s (n int) WITH (%s)".formatted(schema, kafka()));
    }
    run(admin, "GRANT SELECT ON ann.s TO ann");
    assertThat(outcome(ann, "SELECT wait_for_offset('public.s', 0, 0)")).isEqualTo(DENIED);
    run(admin, "DROP SOURCE public.s, ann.s");
  }

  @Test
  void aReplacementReachesNothingThatItsOwnerCannot() throws SQLException {
    run(cy, "CREATE TABLE own (k int, note text); CREATE VIEW v AS TABLE own");
    run(cy, "CREATE MATERIALIZED VIEW m AS TABLE v");
    assertThat(outcome(cy, "CREATE OR REPLACE VIEW v AS TABLE ann.t")).isEqualTo(DENIED);

    run(ann, "CREATE MATERIALIZED VIEW base AS SELECT k FROM t; GRANT SELECT ON base TO cy");
    run(cy, "SET search_path = cy, ann; CREATE MATERIALIZED VIEW total AS SELECT sum(k) FROM base");
    run(cy, "CREATE TABLE base (k int)");
    assertThat(
            outcome(
                ann,
                "CREATE OR REPLACE MATERIALIZED VIEW base WITH (history = 'discard') AS SELECT k * 10 AS k FROM t"))
        .isEqualTo(DENIED);
    run(ann, "CREATE OR REPLACE MATERIALIZED VIEW base AS SELECT k * 10 AS k FROM t");
    assertThat(run(cy, "TABLE total")).containsExactly("30");
    assertThat(outcome(ann, "TABLE cy.total")).isEqualTo(DENIED);

    run(admin, "ALTER MATERIALIZED VIEW cy.total SET (priority = 'critical')");
    for (String sql :
        List.of(
            "DROP TABLE t CASCADE",
            "DROP SCHEMA ann CASCADE",
            "DROP OWNED BY ann CASCADE",
            "CREATE OR REPLACE MATERIALIZED VIEW base AS SELECT k FROM t")) {
      assertThat(outcome(ann, sql)).as(sql).isEqualTo(DENIED);
    }
  }

  @Test
  void errorsQuoteOnlyRowsThatTheUserMayRead() throws SQLException {
    run(
        ann,
        "CREATE VIEW parsed AS SELECT note::int AS n FROM t; CREATE VIEW first AS SELECT * FROM t WHERE k + 0 = 1");
    run(
        ann,
        "CREATE MATERIALIZED VIEW broken AS TABLE parsed; GRANT SELECT ON parsed, first TO cy");
    assertThatThrownBy(() -> run(ann, "TABLE broken")).hasMessageContaining("secret");
    run(cy, "CREATE TABLE own (n int); CREATE MATERIALIZED VIEW copied AS TABLE ann.parsed");
    for (String sql :
        List.of(
            "INSERT INTO own TABLE ann.parsed",
            "BEGIN; INSERT INTO own TABLE ann.parsed",
            "TABLE copied")) {
      assertThatThrownBy(() -> run(cy, sql))
          .hasMessageContaining("invalid text representation")
          .hasMessageNotContaining("secret");
      run(cy, "ROLLBACK");
    }
    run(cy, "CREATE MATERIALIZED VIEW guess AS SELECT k FROM ann.first WHERE note::int = 7");
    assertThat(run(cy, "TABLE guess")).containsExactly("1");
    run(
        ann,
        "CREATE TABLE pairs (a int, b text, PRIMARY KEY (a, b)); INSERT INTO pairs VALUES (1, 'secret'), (2, 'secret'); GRANT UPDATE ON pairs TO cy");
    assertThatThrownBy(() -> run(cy, "UPDATE ann.pairs SET a = 3"))
        .hasMessageContaining("duplicate key")
        .hasMessageNotContaining("secret");
    assertThat(outcome(cy, "INSERT INTO own SELECT pid FROM pg_stat_activity")).isEqualTo(DENIED);
  }

  @Test
  void aCursorEndsWithItsRightsAndWithAFailedFetch() throws SQLException {
    run(ann, "GRANT SELECT ON t TO cy");
    run(ann, "CREATE VIEW parsed AS SELECT note::int AS n FROM t; GRANT SELECT ON parsed TO cy");
    run(cy, "DECLARE c CURSOR WITH HOLD FOR SELECT k FROM ann.t ORDER BY k");
    run(cy, "DECLARE failing CURSOR WITH HOLD FOR TABLE ann.parsed");
    assertThat(run(cy, "FETCH c")).containsExactly("1");
    run(ann, "REVOKE SELECT ON t FROM cy");
    assertThat(outcome(cy, "FETCH c")).isEqualTo(DENIED);
    assertThat(outcome(cy, "MOVE c")).isEqualTo(DENIED);
    assertThat(outcome(cy, "FETCH ALL failing")).isEqualTo("22P02");
    assertThat(outcome(cy, "FETCH ALL failing")).isEqualTo("55000");
    run(cy, "DECLARE hidden CURSOR WITH HOLD FOR TABLE ann.parsed");
    for (String sql : List.of("FETCH ALL hidden", "CREATE TABLE copied AS TABLE ann.parsed")) {
      assertThatThrownBy(() -> run(cy, sql))
          .hasMessageContaining("invalid text representation")
          .hasMessageNotContaining("secret");
    }
    for (String head : List.of("DECLARE s CURSOR WITH HOLD FOR", "CREATE TABLE s AS")) {
      assertThat(outcome(cy, head + " SELECT query FROM pg_stat_activity")).isEqualTo(DENIED);
    }
  }

  @Test
  void underAPinRightsGoByWhatARelationIsNow() throws SQLException {
    run(ann, "GRANT SELECT ON t TO cy");
    run(cy, "SET read_epoch = " + run(cy, "SELECT pin_epoch()").getFirst());
    assertThat(run(cy, "TABLE ann.t")).hasSize(2);
    run(admin, "CREATE SCHEMA vault AUTHORIZATION ann");
    run(ann, "ALTER TABLE t SET SCHEMA vault; CREATE TABLE t (k int); GRANT SELECT ON t TO cy");
    assertThat(outcome(cy, "TABLE ann.t")).isEqualTo(DENIED);
  }

  @Test
  void aCommitNeedsTheRightsThatItsStatementsUsed() throws SQLException {
    for (String change :
        List.of(
            "INSERT INTO ann.t VALUES (3)",
            "CREATE TABLE ann.u (n int)",
            "CREATE TABLE u (n int); INSERT INTO u SELECT k FROM ann.t")) {
      run(ann, "GRANT ALL ON t TO cy; GRANT CREATE ON SCHEMA ann TO cy");
      run(cy, "BEGIN; " + change);
      run(ann, "REVOKE ALL ON t FROM cy; REVOKE CREATE ON SCHEMA ann FROM cy");
      assertThat(outcome(cy, "COMMIT")).as(change).isEqualTo(DENIED);
    }
    run(admin, "GRANT ann TO cy");
    run(cy, "SET ROLE ann");
    run(admin, "REVOKE ann FROM cy");
    assertThat(outcome(cy, "TABLE ann.t")).isEqualTo(DENIED);
    assertThat(outcome(cy, "RESET ROLE")).isEqualTo(DONE);
  }

  @Test
  void aPreparedPointQueryAndASubscriptionFollowPathsAndRights() throws SQLException {
    run(cy, "CREATE TABLE t (k int PRIMARY KEY, note text); INSERT INTO t VALUES (1, 'own')");
    try (PreparedStatement lookUp = cy.prepareStatement("SELECT note FROM t WHERE k = 1")) {
      assertThat(often(lookUp)).containsExactly("own");
      run(cy, "SET search_path = ann, cy");
      assertThat(often(lookUp)).containsExactly(DENIED);
      run(ann, "GRANT SELECT ON t TO cy");
      assertThat(often(lookUp)).containsExactly("7");
      run(ann, "REVOKE USAGE ON SCHEMA ann FROM cy");
      assertThat(often(lookUp)).containsExactly("own");
    }
    run(
        ann,
        "GRANT USAGE ON SCHEMA ann TO cy; ALTER TABLE t RENAME TO hidden; REVOKE SELECT ON hidden FROM cy");
    Connection following = connect("cy", 1);
    run(following, "SET search_path = ann, cy");
    try (Subscriber subscriber = new Subscriber(following, "SUBSCRIBE (SELECT note FROM t)")) {
      subscriber.until("commit", 0);
      run(ann, "ALTER TABLE hidden RENAME TO t");
      run(cy, "UPDATE cy.t SET note = 'still own'");
      long epoch = Long.parseLong(run(cy, "SELECT current_epoch()").getFirst());
      assertThat(subscriber.until("commit", epoch)).containsExactly("still own");
    }
  }

  @Test
  void aSubscribedViewCannotBeTurnedToOthersSessions() throws SQLException {
    run(cy, "CREATE VIEW v AS SELECT 'nothing'::text AS query");
    try (Subscriber subscriber = new Subscriber(connect("cy", 1), "SUBSCRIBE v")) {
      subscriber.until("commit", 0);
      run(cy, "CREATE OR REPLACE VIEW v AS SELECT query FROM pg_stat_activity");
      long epoch = Long.parseLong(run(cy, "SELECT current_epoch()").getFirst());
      assertThatThrownBy(() -> subscriber.until("commit", epoch))
          .hasMessageContaining("other sessions");
    }
  }

  @Test
  void psqlListsTheDatabaseWithItsPrivileges() throws Exception {
    run(admin, "GRANT CREATE ON DATABASE tidemark TO ann");
    String url = "postgresql://ann@127.0.0.1:%d/tidemark".formatted(cluster.sqlPort(1));
    assertThat(
            Commands.run(PostgresServer.program("psql"), "-XAt", "-c", "\\l+", url).checkedOutput())
        .startsWith("tidemark|tidemark|UTF8|")
        .contains("=Tc/tidemark\ntidemark=CTc/tidemark\nann=C/tidemark", "pg_default");
  }

  @Test
  void theAuditLogSaysWhoDidWhatThroughARestart() throws Exception {
    String since = run(admin, "SELECT max(at) FROM tidemark.audit_log").getFirst();
    run(ann, "ALTER USER ann PASSWORD 'hunter2'");
    run(ann, "CREATE MATERIALIZED VIEW revenue AS TABLE t");
    run(
        ann,
        "BEGIN; CREATE TABLE u (n int); INSERT INTO u VALUES (1); GRANT INSERT ON u TO cy; COMMIT");
    run(ann, "BEGIN; DROP TABLE u; ROLLBACK");
    assertThat(outcome(ann, "DROP TABLE t")).isEqualTo("2BP01");
    assertThat(outcome(cy, "DROP TABLE ann.t")).isEqualTo(DENIED);
    run(ann, "DROP TABLE t CASCADE");
    assertThatThrownBy(() -> connect("hunter2", 0).close()).isInstanceOf(SQLException.class);
    String rows =
        "SELECT concat_ws('|', user_name, client, action, object, outcome) FROM tidemark.audit_log WHERE at > '%s' ORDER BY at, object DESC"
            .formatted(since);
    List<String> expected =
        List.of(
            "ann|127.0.0.1|ALTER ROLE|ann PASSWORD|ok",
            "ann|127.0.0.1|CREATE MATERIALIZED VIEW|ann.revenue|ok",
            "ann|127.0.0.1|CREATE TABLE|ann.u|ok",
            "ann|127.0.0.1|GRANT|INSERT ON ann.u TO cy|ok",
            "ann|127.0.0.1|DROP TABLE|ann.t|2BP01",
            "cy|127.0.0.1|DROP TABLE|ann.t|42501",
            "ann|127.0.0.1|DROP TABLE|ann.t|ok",
            "ann|127.0.0.1|DROP MATERIALIZED VIEW|ann.revenue|ok",
            "127.0.0.1|LOGIN||28000");
    eventually().untilAsserted(() -> assertThat(run(admin, rows)).isEqualTo(expected));
    assertThat(outcome(admin, "DELETE FROM tidemark.audit_log")).isEqualTo("42809");

    cluster.killAll();
    cluster.restart();
    admin = cluster.connect(2);
    connectTeams();
    assertThat(run(admin, rows)).isEqualTo(expected);
  }

  @Test
  void whatShowCreateGivesCreatesTheSameAgain() throws SQLException {
    run(admin, "GRANT pg_create_source, pg_create_sink TO ann");
    String login =
        ", security_protocol = 'SASL_PLAINTEXT', sasl_mechanism = 'PLAIN', sasl_username = 'u'";
    for (String sql :
        List.of(
            "CREATE SOURCE s (n int DEFAULT 1, at timestamptz, WATERMARK FOR at AS at - INTERVAL '1.5 s') WITH (%s)"
                .formatted(kafka()),
            "CREATE SOURCE locked (n int) WITH (%s%s, sasl_password = 'hunter2')"
                .formatted(kafka(), login),
            "CREATE TABLE \"Odd\" (a numeric(9, 2) NOT NULL DEFAULT 1, b date DEFAULT current_date + 1, c text[] DEFAULT '{it''s}')",
            "ALTER TABLE \"Odd\" ADD COLUMN d timestamptz DEFAULT now() - interval '1 day'",
            "CREATE FUNCTION twice(n int) RETURNS int RETURN 2 * n",
            "CREATE VIEW windows AS SELECT window_start, n FROM tumble(s, at, INTERVAL '1 minute')",
            "CREATE MATERIALIZED VIEW m (doubled) AS SELECT twice(t.k) FROM t",
            "ALTER MATERIALIZED VIEW m SET (priority = 'background')",
            "CREATE INDEX i ON m (doubled DESC)",
            "CREATE SINK out FROM t WITH (%s, envelope = 'upsert', key = 'k')".formatted(kafka()),
            "ALTER TABLE t RENAME TO base")) {
      run(ann, sql);
    }
    assertThat(run(ann, "SHOW CREATE SOURCE locked").getFirst())
        .contains("sasl_username = 'u'")
        .doesNotContain("hunter2");
    assertThat(run(ann, "SHOW CREATE MATERIALIZED VIEW m"))
        .containsExactly(
            "CREATE MATERIALIZED VIEW ann.m (doubled) WITH (priority = 'background') AS SELECT ann.twice(t.k) FROM ann.base AS t");
    assertThat(run(ann, "SHOW CREATE USER ann"))
        .containsExactly("CREATE ROLE ann LOGIN IN ROLE pg_create_sink, pg_create_source");

    List<String> objects =
        List.of(
            "SCHEMA ann",
            "SOURCE ann.s",
            "TABLE ann.base",
            "TABLE ann.\"Odd\"",
            "FUNCTION ann.twice",
            "VIEW ann.windows",
            "MATERIALIZED VIEW ann.m",
            "INDEX ann.i",
            "SINK ann.out");
    List<String> shown = shown(objects);
    assertThat(shown.get(1)).contains("WATERMARK FOR at AS at - INTERVAL '1.5 seconds'");
    assertThat(shown.get(3))
        .contains("DEFAULT current_date + 1", "DEFAULT now() - interval '1 day'");
    run(admin, "DROP SCHEMA ann CASCADE");
    for (String sql : shown) {
      run(admin, sql);
    }
    assertThat(shown(objects)).isEqualTo(shown);
  }

  private List<String> shown(List<String> objects) throws SQLException {
    List<String> statements = new ArrayList<>();
    for (String object : objects) {
      statements.addAll(run(admin, "SHOW CREATE " + object));
    }
    return statements;
  }

  /** Runs a query until it takes the short path, and returns its different outcomes. */
  private static Set<String> often(PreparedStatement query) {
    Set<String> outcomes = new HashSet<>();
    for (int run = 0; run < 20; run++) {
      try (ResultSet rows = query.executeQuery()) {
        outcomes.add(rows.next() ? rows.getString(1) : "none");
      } catch (SQLException e) {
        outcomes.add(e.getSQLState());
      }
    }
    return outcomes;
  }

  /** Nothing listens there. */
  private static String kafka() {
    return "connector = 'kafka', brokers = '127.0.0.1:%d', topic = 't', format = 'json'"
        .formatted(FreePorts.range(1));
  }

  private void connectTeams() throws SQLException {
    ann = connect("ann", 1);
    cy = connect("cy", 2);
  }

  private static Connection connect(String user, int node) throws SQLException {
    return DriverManager.getConnection(
        cluster.jdbcUrl(node).replace("user=tidemark", "user=" + user));
  }

  private static String outcome(Connection connection, String sql) {
    try {
      run(connection, sql);
      return DONE;
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }
}
