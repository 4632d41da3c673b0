package io.tidemark.systemtests.sources;

import static io.tidemark.testkit.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.systemtests.SharedCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What PostgreSQL's stream does not show stops a source, or has a table copied again. */
@SharedCluster
@Timeout(180)
class PostgresChangesTest extends PostgresFixture {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t SET UNLOGGED; $; ALTER TABLE t SET LOGGED",
        "TRUNCATE plain; ALTER TABLE plain SET UNLOGGED; INSERT INTO plain VALUES (2); ALTER TABLE plain SET LOGGED",
        "ALTER TABLE root ATTACH PARTITION t DEFAULT; $; ALTER TABLE root DETACH PARTITION t",
        "ALTER TABLE t RENAME n TO was; ALTER TABLE t ADD n text; $; ALTER TABLE t DROP n; ALTER TABLE t RENAME was TO n",
        "ALTER TYPE mood ADD VALUE 'gald'; COMMIT; UPDATE t SET m = 'gald'; ALTER TYPE mood RENAME VALUE 'gald' TO 'glad'",
        "TRUNCATE t; ALTER TABLE t ALTER n SET DEFAULT 'x'; $"
      })
  void whatIsUndoneBeforeTheCatalogIsCheckedLosesNoChange(String change) throws SQLException {
    rig.upstream(
        "CREATE TYPE mood AS ENUM ('calm'); CREATE TABLE t (id int PRIMARY KEY, gone int, m mood, n text)",
        "ALTER TABLE t DROP gone; CREATE TABLE root (LIKE t) PARTITION BY RANGE (id)",
        "CREATE TABLE plain (id int PRIMARY KEY); INSERT INTO plain VALUES (1)",
        "INSERT INTO t VALUES (1, 'calm', 'a'), (2, NULL, 'b'); DROP PUBLICATION \"For us\"",
        "CREATE PUBLICATION \"For us\" FOR ALL TABLES WITH (publish_via_partition_root = %s)"
            .formatted(change.contains("root")));
    rig.follow();
    rig.run(
        "CREATE TABLE t FROM SOURCE shop (REFERENCE t); CREATE TABLE plain FROM SOURCE shop (REFERENCE plain)",
        "CREATE MATERIALIZED VIEW total AS SELECT sum(id) FROM t",
        "ALTER SOURCE shop PAUSE");
    rig.upstream(
        change
            .replace(
                "$", "DELETE FROM t WHERE id = 1; UPDATE t SET n = 'c'; INSERT INTO t VALUES (3)")
            .split("COMMIT;", -1));
    rig.run("ALTER SOURCE shop RESUME");
    rig.assertSame("TABLE t", "TABLE plain");
    rig.upstream("INSERT INTO t VALUES (10); INSERT INTO plain VALUES (10)");
    rig.assertSame("TABLE t", "TABLE plain");
    assertThat(rig.rows("TABLE total")).isEqualTo(rig.upstreamRows("SELECT sum(id) FROM t"));
  }

  @Test
  void noReadIsRefusedOrSeesHalfATransferWhileATableIsCopiedAgain() throws SQLException {
    try (Transfers transfers = new Transfers(rig)) {
      rig.upstream("DROP PUBLICATION \"For us\"; CREATE PUBLICATION \"For us\" FOR ALL TABLES");
      rig.follow();
      rig.run(
          "CREATE TABLE stock FROM SOURCE shop (REFERENCE stock)",
          "CREATE TABLE reserved FROM SOURCE shop (REFERENCE reserved)");
      transfers.watch(Transfers.SUM_OF_TABLES);
      rig.upstream(
          """
          BEGIN; LOCK reserved, stock; ALTER TABLE reserved SET UNLOGGED; UPDATE stock SET units = units - 1;
          INSERT INTO reserved (item, units) SELECT item, 1 FROM stock; ALTER TABLE reserved SET LOGGED; COMMIT\
          """);
      rig.catchUp();
      transfers.awaitProgress();
      assertThat(transfers.refusals()).isEmpty();
    }
    rig.assertSame("TABLE stock", "TABLE reserved");
  }

  @Test
  void theSourceSaysWhichTableItCopiesAgain() throws SQLException {
    rig.upstream(
        "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int)",
        "DROP PUBLICATION \"For us\"; CREATE PUBLICATION \"For us\" FOR ALL TABLES");
    rig.follow();
    rig.run("CREATE TABLE t FROM SOURCE shop (REFERENCE t)");
    String error = "SELECT error FROM tidemark.sources WHERE name = 'shop' AND error IS NOT NULL";
    try (Connection open = rig.connectUpstream()) {
      PostgresRig.run(open, "BEGIN", "INSERT INTO u VALUES (1)");
      rig.upstream(
          "ALTER TABLE t SET UNLOGGED; INSERT INTO t VALUES (1); ALTER TABLE t SET LOGGED");
      eventually().until(() -> rig.rows(error).toString().contains("it copies t again"));
    }
    rig.assertSame("TABLE t");
    eventually().until(() -> rig.rows(error).isEmpty());
  }

  @Test
  void copiesThatWaitForATransactionLeaveNoSlotsOnceTheyAreCancelled() throws SQLException {
    rig.upstream("CREATE TABLE t (id int PRIMARY KEY); ALTER PUBLICATION \"For us\" ADD TABLE t");
    rig.follow();
    try (Connection open = rig.connectUpstream()) {
      PostgresRig.run(open, "BEGIN", "INSERT INTO t VALUES (1)");
      assertThatThrownBy(() ->
              rig.run(
                  "SET statement_timeout = '2s'", "CREATE TABLE t FROM SOURCE shop (REFERENCE t)"))
          .hasMessageContaining("cancel");
      eventually()
          .until(
              () -> rig.upstreamRows("SELECT FROM pg_replication_slots WHERE temporary").isEmpty());
    }
  }

  @Test
  void aValueThatHasNoFormInUtf8StopsTheSource() throws SQLException {
    rig.upstream("CREATE DATABASE western ENCODING WIN1252 TEMPLATE template0");
    String url = server.jdbcUrl().replace("/postgres?", "/western?");
    try (Connection western = DriverManager.getConnection(url)) {
      PostgresRig.run(
          western,
          "CREATE TABLE t (name text PRIMARY KEY); GRANT SELECT ON t TO PUBLIC",
          "CREATE PUBLICATION \"For us\" FOR TABLE t; INSERT INTO t VALUES ('€')");
      rig.run(
          rig.createSource("shop", "").replace("'shop'", "'western'"),
          "CREATE TABLE t FROM SOURCE shop (REFERENCE t)");
      PostgresRig.run(western, "INSERT INTO t VALUES (convert_from('\\x81', 'WIN1252'))");
    }
    assertThat(rig.awaitStop()).contains("has no equivalent", "snapshot = 'again'");
    assertThat(rig.rows("TABLE t")).containsExactly("€");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t ALTER n TYPE int USING n + 1",
        "TRUNCATE t; ALTER TABLE t ALTER n SET DEFAULT 7"
      })
  void aTableThatMayHaveBeenConvertedIsCopiedAgain(String change) throws SQLException {
    rig.upstream(
        "CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE u (id int PRIMARY KEY)",
        "INSERT INTO t VALUES (1, 1), (2, 2)");
    rig.follow("t", "u");
    rig.run("CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM t");
    try (Connection open = rig.connectUpstream()) {
      // The copy waits for this.
      PostgresRig.run(open, "BEGIN", "SELECT pg_current_xact_id()");
      rig.upstream(change + "; INSERT INTO u VALUES (1); INSERT INTO t VALUES (3, 3)");
      eventually()
          .until(() ->
              rig.rows("SELECT state FROM tidemark.relations WHERE name = 't'").contains("behind"));
      assertThat(rig.rows("SELECT (TABLE total), (SELECT count(*) FROM u), * FROM t"))
          .containsExactly("3|0|1|1", "3|0|2|2");
    }
    rig.assertSame("TABLE t", "TABLE u");
    assertThat(rig.rows("TABLE total")).isEqualTo(rig.upstreamRows("SELECT sum(n) FROM t"));
  }

  @Test
  void harmlessChangesNeedNoCopy() throws SQLException {
    rig.upstream(
        "CREATE TYPE mood AS ENUM ('calm'); CREATE TABLE t (id int PRIMARY KEY, m mood, n text)",
        "CREATE TABLE u (id int); DROP PUBLICATION \"For us\"; CREATE PUBLICATION \"For us\" FOR ALL TABLES");
    rig.follow();
    rig.run("CREATE TABLE t FROM SOURCE shop (REFERENCE t)");
    try (Connection open = rig.connectUpstream()) {
      // A copy would wait for this.
      PostgresRig.run(open, "BEGIN", "INSERT INTO u VALUES (1)");
      for (String change :
          List.of(
              "INSERT INTO t VALUES (1); TRUNCATE t; ALTER TABLE t ALTER m SET DEFAULT 'calm'",
              "ALTER TYPE mood ADD VALUE 'glad'; INSERT INTO t VALUES (2)",
              "VACUUM FULL t",
              "ALTER TABLE t ADD extra int; INSERT INTO t VALUES (3, 'glad')")) {
        rig.upstream(change);
        rig.assertSame("SELECT id, m FROM t");
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ALTER TABLE t DROP n; ALTER TABLE t ADD n int DEFAULT 7 | column "n" dropped | SELECT
          ALTER TABLE t ALTER n TYPE smallint | type of its column "n" | SELECT
          ALTER TYPE mood RENAME VALUE 'calm' TO 'cool' | enum | SELECT
          ALTER TYPE mood RENAME VALUE 'calm' TO 'cool'; UPDATE t SET m = 'cool'; ALTER TYPE mood RENAME VALUE 'cool' TO 'calm' | enum | SELECT
          ALTER TABLE t RENAME n TO was; ALTER TABLE t ADD n int; UPDATE t SET n = 9; ALTER TABLE t DROP n; ALTER TABLE t RENAME was TO n | swapped | SELECT
          ALTER PUBLICATION "For us" DROP TABLE t; DELETE FROM t; ALTER PUBLICATION "For us" ADD TABLE t | has left publication | SELECT
          ALTER PUBLICATION "For us" SET (publish = 'insert') | publication "For us" | ALTER PUBLICATION "For us" SET (publish = 'insert, update, delete, truncate')
          ALTER TABLE t DROP CONSTRAINT t_pkey | primary key | ALTER TABLE t ADD PRIMARY KEY (id)
          DROP TABLE t; CREATE TABLE t (m mood, n int, id int PRIMARY KEY) | was dropped | ALTER PUBLICATION "For us" ADD TABLE t
          """)
  void aChangeThatTheStreamHidesStopsTheSourceUntilANewSnapshot(
      String change, String cause, String repair) throws SQLException {
    rig.upstream(
        "CREATE TYPE mood AS ENUM ('calm'); CREATE TABLE t (id int PRIMARY KEY, n int, m mood)",
        "CREATE TABLE u (id int PRIMARY KEY); INSERT INTO t VALUES (1, 1, 'calm'), (2, 2, NULL)");
    rig.follow("t", "u");
    rig.run("CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM t");
    rig.upstream(change + "; INSERT INTO u VALUES (1); INSERT INTO t (id, n) VALUES (3, 3)");
    assertThat(rig.awaitStop()).contains(cause, "snapshot = 'again'");
    assertThat(rig.rows("SELECT (TABLE total), (SELECT count(*) FROM u), * FROM t"))
        .containsExactly("3|0|1|1|calm", "3|0|2|2|null");
    assertThatThrownBy(rig::catchUp).hasMessageContaining("has stopped");

    rig.upstream(repair);
    rig.run("ALTER SOURCE shop RESUME WITH (snapshot = 'again')");
    assertThat(rig.rows("TABLE total")).isEqualTo(rig.upstreamRows("SELECT sum(n) FROM t"));
    rig.upstream("UPDATE t SET n = 4 WHERE id = 3");
    rig.assertSame("SELECT id, n, m FROM t", "TABLE u");
  }

  @ParameterizedTest
  @ValueSource(strings = {"does not exist any more", "was recreated", "has lost WAL"})
  void aSlotThatIsGoneOrNewStopsTheSource(String cause) throws SQLException {
    rig.upstream("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
    rig.follow("t");
    String slot = rig.slots().getFirst();
    rig.run("ALTER SOURCE shop PAUSE");
    eventually()
        .until(() -> rig.upstreamRows("SELECT FROM pg_replication_slots WHERE active").isEmpty());
    rig.upstream("UPDATE t SET id = 2");
    if (cause.contains("WAL")) {
      rig.upstream("ALTER SYSTEM SET max_slot_wal_keep_size = 0", "SELECT pg_reload_conf()");
      eventually()
          .until(() -> {
            rig.upstream("SELECT pg_switch_wal()", "CHECKPOINT");
            return rig.upstreamRows("SELECT wal_status FROM pg_replication_slots").contains("lost");
          });
      rig.upstream("ALTER SYSTEM RESET ALL", "SELECT pg_reload_conf()");
    } else {
      rig.upstream("SELECT pg_drop_replication_slot('%s')".formatted(slot));
    }
    if (cause.contains("recreated")) {
      rig.upstream("SELECT pg_create_logical_replication_slot('%s', 'pgoutput')".formatted(slot));
    }
    rig.run("ALTER SOURCE shop RESUME");
    assertThat(rig.awaitStop()).contains(cause);
    assertThat(rig.rows("TABLE t")).containsExactly("1");
    rig.run("ALTER SOURCE shop RESUME WITH (snapshot = 'again')");
    rig.assertSame("TABLE t");
  }
}
