package io.tidemark.systemtests.sources;

import static io.tidemark.testkit.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.connectors.SourceMonitor.Found;
import io.tidemark.connectors.postgres.SlotMonitor;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.progress.SlotState;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.runtime.system.SystemClock;
import io.tidemark.systemtests.SharedCluster;
import io.tidemark.systemtests.recovery.Rows;
import io.tidemark.testkit.LocalCluster;
import io.tidemark.types.RelationId;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers with settings, types and values beyond the usual. */
@SharedCluster
@Timeout(180)
class PostgresServersTest extends PostgresFixture {
  private static final String AGAIN = "ALTER SOURCE shop RESUME WITH (snapshot = 'again')";

  @Test
  void aMovedRowKeepsItsLargeValueWhateverItsKeysType() throws SQLException {
    rig.upstream(
        "CREATE EXTENSION ltree; CREATE TYPE mood AS ENUM ('calm'); CREATE DOMAIN temper AS mood; CREATE TYPE pair AS (a int, b text)",
        "ALTER ROLE reader SET array_nulls = off",
        "CREATE TABLE t (a ltree, b text[], c temper, d pair, e varchar(3), f char(3), g int4range, body text, PRIMARY KEY (a, b, c, d, e, f, g) INCLUDE (id), id int)",
        "INSERT INTO t VALUES ('x.y', '{a,NULL}', 'calm', '(1,)', 'ab', 'ab', '[1,2)', %s)"
            .formatted(PostgresRig.LARGE));
    rig.follow("t");
    rig.upstream("UPDATE t SET a = 'x.z'");
    rig.assertSame("TABLE t");
  }

  @Test
  void aMovedRowThatCannotBeReadStopsTheSource() throws SQLException {
    rig.upstream(
        "CREATE SCHEMA hidden; CREATE EXTENSION ltree SCHEMA hidden; CREATE TABLE t (a hidden.ltree PRIMARY KEY, body text)",
        "INSERT INTO t VALUES ('x', %s)".formatted(PostgresRig.LARGE));
    rig.follow("t");
    rig.upstream("UPDATE t SET a = 'y'");
    assertThat(rig.awaitStop()).contains("permission denied", "REPLICA IDENTITY FULL");

    rig.upstream("ALTER TABLE t REPLICA IDENTITY FULL");
    rig.run(AGAIN);
    rig.upstream("UPDATE t SET a = 'z'");
    rig.assertSame("TABLE t");
  }

  @ParameterizedTest
  @ValueSource(strings = {"'{{a},{b}}'", "ARRAY[repeat('a', 100000000)]"})
  void aFetchedValueThatDoesNotFitStopsTheSource(String misfit) throws SQLException {
    rig.upstream(
        "CREATE TABLE t (id int PRIMARY KEY, notes text[])",
        "INSERT INTO t VALUES (1, ARRAY[%s])".formatted(PostgresRig.LARGE));
    rig.follow("t");
    rig.upstream("UPDATE t SET id = 2; UPDATE t SET notes = " + misfit);
    assertThat(rig.awaitStop()).contains("table \"t\"", "it there first");

    rig.upstream("UPDATE t SET notes = '{a}'");
    rig.run(AGAIN);
    rig.assertSame("TABLE t");
  }

  @Test
  void aKeyThatNamesObjectsIsRefused() throws SQLException {
    rig.upstream(
        "CREATE DOMAIN role AS regrole; CREATE TABLE a (k regclass PRIMARY KEY); CREATE TABLE b (k role PRIMARY KEY); CREATE TABLE c (k regtype[] PRIMARY KEY)",
        "INSERT INTO a VALUES ('a')");
    for (String table : List.of("a", "b", "c")) {
      assertThatThrownBy(() -> rig.follow(table)).hasMessageContaining("the type oid or text");
    }
    rig.upstream(
        "ALTER TABLE a ALTER k TYPE oid; ALTER TABLE b ALTER k TYPE text; INSERT INTO b VALUES ('reader')");
    rig.run(
        "CREATE TABLE a FROM SOURCE shop (REFERENCE a)",
        "CREATE TABLE b FROM SOURCE shop (REFERENCE b)");
    rig.assertSame("TABLE a", "TABLE b");
  }

  @Test
  void aVeryLongRowStopsTheSourceOnlyIfItsTableIsFollowed() throws SQLException {
    String insert = "INSERT INTO %s VALUES (1, repeat('x', 100000000))";
    rig.upstream(
        "CREATE TABLE t (id int PRIMARY KEY, body text); CREATE TABLE files (LIKE t INCLUDING ALL)",
        "ALTER PUBLICATION \"For us\" ADD TABLE files");
    rig.follow("t");
    rig.upstream(insert.formatted("files") + "; INSERT INTO t VALUES (2, 'short')");
    rig.assertSame("TABLE t");
    assertThatThrownBy(() -> rig.run("CREATE TABLE files FROM SOURCE shop (REFERENCE files)"))
        .hasMessageContaining("shorten it");

    rig.upstream(insert.formatted("t"));
    assertThat(rig.awaitStop()).contains("shorten it");
    rig.upstream("UPDATE t SET body = left(body, 4000000)");
    rig.run(AGAIN);
    rig.assertSame("SELECT id, md5(body) FROM t");
  }

  @Test
  void manyLongRowsAreSpreadOverEpochsUpToWhatTheHeapHasRoomFor(@TempDir Path dir)
      throws SQLException {
    try (LocalCluster node = LocalCluster.start(dir, LocalCluster.Options.SMALL.withNodes(1));
        PostgresRig small = new PostgresRig(server, node)) {
      small.upstream("CREATE TABLE t (id int PRIMARY KEY, body text)");
      small.follow("t");
      small.upstream(
          "INSERT INTO t SELECT i, repeat(md5(i::text), 131000) FROM generate_series(1, 53) i");
      small.assertSame("SELECT count(*) FROM t", "SELECT md5(body) FROM t WHERE id = 53");

      small.upstream("INSERT INTO t VALUES (0, repeat('x', 4200000))");
      assertThat(small.awaitStop()).contains("table \"t\" with over 4 MiB; shorten it");
      small.upstream("UPDATE t SET body = left(body, 4192000) WHERE id = 0");
      small.run(AGAIN);
      small.assertSame("SELECT count(*) FROM t", "SELECT md5(body) FROM t WHERE id = 0");
      small.upstream("DELETE FROM t WHERE id > 0");
      small.assertSame("SELECT id, md5(body) FROM t");
    }
  }

  /** The snapshot waits for an open transaction meanwhile. */
  @Test
  void aNewSnapshotOutlastsIdleTimeoutsAndBeginsAgainOnceItsServerIsGone() throws Exception {
    rig.upstream(
        "CREATE TABLE t (id int PRIMARY KEY); ALTER ROLE reader SET idle_session_timeout = '500ms'");
    rig.follow("t");
    String waiting = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'transactionid'";
    Future<?> snapshot;
    try (Connection open = rig.connectUpstream()) {
      PostgresRig.run(open, "BEGIN", "INSERT INTO t VALUES (1)");
      snapshot = rig.start(AGAIN);
      List<String> first =
          eventually().until(() -> rig.upstreamRows(waiting), found -> !found.isEmpty());
      rig.upstream("SELECT pg_sleep(3)");
      assertThat(rig.upstreamRows(waiting)).isEqualTo(first);

      rig.upstream(
          "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'tidemark'");
      eventually()
          .until(
              () -> rig.upstreamRows(waiting), found -> !found.isEmpty() && !found.equals(first));
      PostgresRig.run(open, "COMMIT");
    }
    snapshot.get();
    rig.assertSame("TABLE t");
  }

  @Test
  void aCommitThatWaitsForAStandbyHoldsNoEarlierOneBack() throws Exception {
    rig.upstream("CREATE TABLE t (id int PRIMARY KEY)");
    rig.follow("t");
    rig.run("ALTER SOURCE shop PAUSE");
    eventually()
        .until(() -> rig.upstreamRows("SELECT FROM pg_replication_slots WHERE active").isEmpty());
    rig.upstream("INSERT INTO t SELECT generate_series(1, 5000)");
    rig.upstream(
        "ALTER SYSTEM SET synchronous_standby_names = 'away'",
        "SELECT pg_reload_conf()",
        "CHECKPOINT");
    try {
      var _ = PostgresRig.start(() -> rig.upstream("INSERT INTO t VALUES (0)"));
      eventually()
          .until(() ->
              !rig.upstreamRows("SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
                  .isEmpty());
      rig.run("ALTER SOURCE shop RESUME");
      eventually().until(() -> rig.rows("SELECT count(*) FROM t").contains("5000"));
    } finally {
      rig.upstream("ALTER SYSTEM RESET ALL", "SELECT pg_reload_conf()");
    }
    eventually().until(() -> rig.rows("SELECT count(*) FROM t").contains("5001"));
  }

  @Test
  void aLogThatEndsInsideARecordIsCompleted() throws SQLException {
    rig.upstream("CREATE TABLE u (id int)");
    rig.follow();
    try (Connection open = rig.connectUpstream()) {
      PostgresRig.run(open, "BEGIN", "INSERT INTO u SELECT generate_series(1, 300)");
      String own = Rows.of(open, "SELECT pg_current_xact_id()").getFirst();
      rig.upstream("SELECT pg_sleep(0.5)");
      rig.catchUp();
      String isCompleted = "SELECT pg_snapshot_xmax(pg_current_snapshot()) > '%s'".formatted(own);
      // The server's own next record, within 15 s, may have come first.
      eventually()
          .until(() -> {
            boolean done = rig.upstreamRows(isCompleted).contains("t");
            PostgresRig.run(
                open, "INSERT INTO u SELECT generate_series(1, 300)", "SELECT pg_sleep(1)");
            return done;
          });
    }
  }

  @Test
  void aMonitorProvesNothingUntilTheServerHasShownTheTablesHistory() throws SQLException {
    long lsn =
        Long.parseLong(
            rig.upstreamRows(
                    "SELECT lsn - '0/0' FROM pg_create_logical_replication_slot('ours', 'pgoutput')")
                .getFirst());
    Map<String, String> options =
        Map.of(
            "connector",
            "postgres",
            "host",
            "127.0.0.1",
            "port",
            "" + server.port(),
            "database",
            "shop",
            "user",
            "reader",
            "publication",
            "For us",
            "slot",
            "ours",
            "slot_owner",
            "x",
            "snapshot_number",
            "2");
    Relation.Source source =
        new Relation.Source(
            new RelationId(1000),
            RelationHeader.inPublic("s"),
            List.of(),
            List.of(),
            options,
            false);
    try (SlotMonitor monitor = new SlotMonitor(source, new SystemClock())) {
      Found blind = (Found) eventually().until(monitor::latest, Found.class::isInstance);
      assertThat(blind.wholeMillis()).isZero();
      assertThat(monitor.sighting()).isNull();

      SlotState state = SlotState.FIRST.with().snapshot(2).lsn(lsn).shift(1L << 40).build();
      var _ =
          monitor
              .keeper()
              .planned(state, new SourceProgress("", new long[1], new long[1], 0, 0, 0, state), 0);
      Found whole =
          eventually().until(() -> (Found) monitor.latest(), found -> found.wholeMillis() > 0);
      assertThat(whole.ends()[0]).isGreaterThanOrEqualTo(state.offset());
    } finally {
      rig.upstream("SELECT pg_drop_replication_slot('ours')");
    }
  }

  @Test
  void eachOfSeveralEnumsIsWatched() throws SQLException {
    rig.upstream(
        "CREATE TYPE a AS ENUM ('x'); CREATE TYPE b AS ENUM ('y', 'z')",
        "CREATE TABLE t (id int PRIMARY KEY, v a); CREATE TABLE u (id int PRIMARY KEY); CREATE TABLE w (id int PRIMARY KEY, v b[])",
        "INSERT INTO t VALUES (1, 'x'); INSERT INTO w VALUES (1, '{z}')");
    rig.follow("t", "u", "w");
    rig.assertSame("TABLE t", "TABLE w");
    rig.upstream("ALTER TYPE b RENAME VALUE 'z' TO 'zz'");
    assertThat(rig.awaitStop()).contains("public.w has a column whose enum");
  }
}
