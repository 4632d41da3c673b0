package io.tidemark.systemtests.sources;

import static io.tidemark.testkit.Waiting.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.systemtests.SharedCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** The tables of a PostgreSQL source, and the views over them, equal PostgreSQL's. */
@SharedCluster
@Timeout(180)
class PostgresSourceTest extends PostgresFixture {
  @Test
  void noReadIsRefusedOrSeesHalfATransferWhileTablesAreAdded() throws SQLException {
    try (Transfers transfers = new Transfers(rig)) {
      rig.follow("stock", "reserved");
      transfers.watch(Transfers.SUM_OF_TABLES);
      rig.run(
          "CREATE MATERIALIZED VIEW total AS SELECT sum(units) FROM (SELECT units FROM stock UNION ALL SELECT units FROM reserved) u",
          "CREATE INDEX ON reserved (item)");
      transfers.watch("TABLE total");
      transfers.awaitProgress();
      rig.run("CREATE TABLE again FROM SOURCE shop (REFERENCE reserved)");
      transfers.watch(Transfers.SUM_OF_TABLES.replace("reserved", "again"));
      transfers.awaitProgress();
      assertThat(transfers.refusals()).isEmpty();
    }
    rig.assertSame(
        "TABLE stock", "TABLE reserved", "SELECT * FROM reserved WHERE item BETWEEN 5 AND 5000");
    assertThat(rig.rows("TABLE again")).isEqualTo(rig.rows("TABLE reserved"));
  }

  @Test
  void largeTransactionsAndNewSnapshotsShowAtOnceAndRefuseNoRead() throws SQLException {
    try (Transfers transfers = new Transfers(rig)) {
      rig.follow("stock", "reserved");
      rig.run(
          "CREATE MATERIALIZED VIEW held AS SELECT sum(units) FROM reserved",
          "CREATE MATERIALIZED VIEW rest AS SELECT item % 7 AS kind, sum(units) FROM stock GROUP BY 1");
      transfers.watch(Transfers.SUM_OF_TABLES);
      transfers.watch("SELECT coalesce((TABLE held), 0) + (SELECT sum(sum) FROM rest)");
      rig.upstream(
          """
          BEGIN; LOCK reserved, stock; UPDATE stock SET units = units - 15;
          INSERT INTO reserved (item, units) SELECT item, 1 FROM stock, generate_series(1, 15); COMMIT\
          """);
      transfers.awaitProgress();
      rig.run("ALTER SOURCE shop RESUME WITH (snapshot = 'again')");
      transfers.awaitProgress();
      rig.upstream(
          "BEGIN; LOCK reserved, stock; TRUNCATE reserved; UPDATE stock SET units = 100; COMMIT");
      transfers.awaitProgress();
      assertThat(transfers.refusals()).isEmpty();
    }
    rig.assertSame("TABLE stock", "TABLE reserved");
  }

  @ParameterizedTest
  @ValueSource(strings = {"(SELECT id, n FROM t WHERE id % 50000 = 0)", "few"})
  void aSubscriptionGetsALargeTransactionAtOnceAndNothingOfAnEqualSnapshot(String followed)
      throws SQLException {
    rig.upstream(
        "CREATE TABLE t AS SELECT generate_series(1, 150000) AS id, 0 AS n; ALTER TABLE t ADD PRIMARY KEY (id)");
    rig.follow("t");
    rig.run("CREATE MATERIALIZED VIEW few AS SELECT id, n FROM t WHERE id % 50000 = 0");
    try (Connection connection = rig.cluster.connect(1)) {
      CopyOut changes =
          connection
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyOut("COPY (SUBSCRIBE " + followed + ") TO STDOUT");
      assertThat(nextChanges(changes)).hasSize(3);
      rig.run("ALTER SOURCE shop RESUME WITH (snapshot = 'again')");
      rig.upstream("UPDATE t SET n = 1");
      assertThat(nextChanges(changes))
          .containsExactlyInAnyOrder(
              "delete 50000 0",
              "delete 100000 0",
              "delete 150000 0",
              "insert 50000 1",
              "insert 100000 1",
              "insert 150000 1");
    }
  }

  private static List<String> nextChanges(CopyOut subscription) throws SQLException {
    List<String> changes = new ArrayList<>();
    while (true) {
      String line = new String(subscription.readFromCopy(), UTF_8).strip().replace('\t', ' ');
      if (!line.contains("commit")) {
        changes.add(line.substring(line.indexOf(' ') + 1));
      } else if (!changes.isEmpty()) {
        return changes;
      }
    }
  }

  @Test
  void valuesOfAllTypesComeAlikeFromTheCopyAndTheStream() throws SQLException {
    String values =
        """
        true, -32768, 9223372036854775807, 0.1, 'NaN', 12.50, 1e-30, 12300, E'a\\tb\\n\\\\N ü', 'abc', 'x ',
        '\\x00ff5c', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '{"b": 1,  "a": 2}', '{"b": [1.0], "a": null}',
        '0044-03-15 BC', '24:00', 'infinity', '2027-01-04 22:00:00.123456+05:30', '-1 year 2 days 03:04:05.6',
        '{1,NULL}', '{"a b","\\""}', 'calm', '10.0.0.0/8', '[1,5)', '(1,"x y")', 7, '12:00+02'\
        """;
    rig.upstream(
        "CREATE TYPE mood AS ENUM ('calm'); CREATE TYPE pair AS (a int, b text); CREATE DOMAIN small AS int",
        """
        CREATE TABLE kinds (a bool, b int2, c int8, d float4, e float8, f numeric(6, 2), g numeric,
          h numeric(3, -2), i text, j varchar(5), k char(4), l bytea, m uuid, n json, o jsonb, p date, q time,
          r timestamp(3), s timestamptz, t interval, u int[], v text[], w mood, x cidr, y int4range, z pair,
          "A b" small, zone timetz, id serial, part text DEFAULT '', PRIMARY KEY (part, id))\
        """,
        "INSERT INTO kinds VALUES (%s); INSERT INTO kinds DEFAULT VALUES".formatted(values));
    rig.follow("kinds");
    rig.upstream(
        "INSERT INTO kinds VALUES (%s); INSERT INTO kinds DEFAULT VALUES".formatted(values));
    rig.assertSame("TABLE kinds", "SELECT f FROM kinds WHERE part = '' AND id = 3");
    assertThat(rig.rows("SELECT DISTINCT pg_typeof(f), pg_typeof(u), pg_typeof(w) FROM kinds"))
        .containsExactly("numeric|integer[]|text");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DEFAULT", "FULL"})
  void largeValuesOutlastUpdatesAndChangesOfKey(String identity) throws SQLException {
    rig.upstream(
        "CREATE TABLE notes (id int PRIMARY KEY, n int, body text, more text)",
        "ALTER TABLE notes REPLICA IDENTITY " + identity,
        "INSERT INTO notes SELECT i, 0, i || %s, %<s FROM generate_series(1, 20) i"
            .formatted(PostgresRig.LARGE));
    rig.follow("notes");
    rig.run("CREATE MATERIALIZED VIEW sizes AS SELECT id, n, md5(body) FROM notes");
    String changes =
        """
        UPDATE notes SET n = n + 1; UPDATE notes SET id = -id WHERE id % 2 = 0;
        UPDATE notes SET body = $ WHERE id % 3 = 0; UPDATE notes SET id = id * 101 WHERE id % 5 = 0;
        UPDATE notes SET n = n + 1; DELETE FROM notes WHERE id = (SELECT min(id) FROM notes)\
        """
            .replace("$", PostgresRig.LARGE);
    rig.upstream(changes);
    rig.assertSame("TABLE notes");
    rig.run("ALTER SOURCE shop PAUSE");
    rig.upstream(changes.split(";", -1));
    rig.run("ALTER SOURCE shop RESUME");
    rig.assertSame("TABLE notes");
    assertThat(rig.rows("TABLE sizes"))
        .isEqualTo(rig.upstreamRows("SELECT id, n, md5(body) FROM notes"));
  }

  @Test
  void harmlessChangesUpstreamStopNothing() throws SQLException {
    rig.upstream(
        "CREATE TYPE mood AS ENUM ('calm')",
        "CREATE TABLE t (id int PRIMARY KEY, gone int, m mood); ALTER TABLE t DROP gone",
        "CREATE TABLE u (id int PRIMARY KEY); INSERT INTO t VALUES (1, 'calm'), (2, NULL)");
    rig.follow("t");
    for (String change :
        List.of(
            "ALTER TABLE t ADD extra float DEFAULT random(); UPDATE t SET id = 3 WHERE id = 1",
            "ALTER TYPE mood ADD VALUE 'glad' BEFORE 'calm'",
            "ALTER TABLE t ALTER m SET DEFAULT 'glad'; INSERT INTO t (id) VALUES (4)",
            "VACUUM FULL t",
            "ALTER PUBLICATION \"For us\" ADD TABLE u; INSERT INTO u VALUES (1)",
            "INSERT INTO t VALUES (5); TRUNCATE u, t; INSERT INTO t VALUES (2), (6)",
            "ALTER TABLE t DROP extra; ALTER TABLE t RENAME TO v; DELETE FROM v WHERE id = 6; ALTER TABLE v RENAME TO t")) {
      rig.upstream(change);
      rig.assertSame("SELECT id, m FROM t");
    }
  }

  @Test
  void aTransactionCreatesASourceItsTableAndAViewTogether() throws SQLException {
    rig.upstream(
        "CREATE TABLE t AS SELECT generate_series(1, 30000) AS id; ALTER TABLE t ADD PRIMARY KEY (id)",
        "ALTER PUBLICATION \"For us\" ADD TABLE t");
    String all =
        rig.createSource("shop", "")
            + "; CREATE TABLE t FROM SOURCE shop (REFERENCE t); CREATE MATERIALIZED VIEW total AS SELECT sum(id) FROM t";
    rig.run("BEGIN", all, "ROLLBACK");
    assertThat(rig.slots()).isEmpty();
    rig.run(all);
    assertThat(rig.rows("TABLE total")).containsExactly("450015000");
    rig.upstream("DELETE FROM t WHERE id > 3");
    rig.run("CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT sum(2 * id) FROM t");
    rig.assertSame("TABLE t");
    assertThat(rig.rows("TABLE total")).containsExactly("12");
  }

  @Test
  void onlyItsOwnerReachesPostgresThroughASource() throws SQLException {
    rig.upstream("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
    rig.follow("t");
    rig.run(
        "CREATE ROLE guest",
        "GRANT CREATE ON SCHEMA public TO guest",
        "GRANT SELECT ON shop TO guest");
    try {
      for (String sql :
          List.of(
              rig.createSource("other", "").replace("For us", "none"),
              "CREATE TABLE u FROM SOURCE shop (REFERENCE none)",
              "ALTER SOURCE shop SET (host = 'localhost')",
              "ALTER SOURCE shop RESUME WITH (snapshot = 'again')",
              "TABLE t")) {
        assertThatThrownBy(() -> rig.run("SET ROLE guest", sql), sql)
            .isInstanceOfSatisfying(
                SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("42501"));
      }
      rig.run(
          "GRANT SELECT ON t TO guest",
          "SET ROLE guest",
          "TABLE t",
          "SELECT wait_for_lsn('shop', '0/1')");
    } finally {
      rig.run("DROP OWNED BY guest", "DROP ROLE guest");
    }
  }

  /** The leader drops a slot two seconds after its source, in case the gateway has not. */
  @Test
  void aNewSourceKeepsASlotOfAFormerName() throws SQLException {
    String create = rig.createSource("shop", ", slot = 'reused'");
    rig.run(create, "DROP SOURCE shop", create, "ALTER SOURCE shop PAUSE");
    rig.upstream("SELECT pg_sleep(3)");
    assertThat(rig.slots()).containsExactly("reused");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "ALL TABLES | ALTER TABLE t SET UNLOGGED | unlogged",
        "TABLES IN SCHEMA public | ALTER TABLE t SET SCHEMA s; ALTER TABLE s.t SET SCHEMA public | has left"
      })
  void aPublicationNeedNotNameItsTables(String tables, String change, String cause)
      throws SQLException {
    rig.upstream(
        "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int); CREATE SCHEMA s",
        "DROP PUBLICATION \"For us\"; CREATE PUBLICATION \"For us\" FOR " + tables);
    rig.follow();
    rig.run("CREATE TABLE t FROM SOURCE shop (REFERENCE t)");
    rig.upstream("TRUNCATE t; INSERT INTO t VALUES (1); INSERT INTO u VALUES (2)");
    rig.assertSame("TABLE t");
    rig.upstream(change);
    assertThat(rig.awaitStop()).contains(cause);
  }

  @Test
  void theSlotMovesOnWithoutTablesButNeverBeyondACommit() throws SQLException {
    rig.run(rig.createSource("shop", ", slot = '1st'"));
    assertThat(rig.slots()).containsExactly("1st");
    assertThatThrownBy(() -> rig.run(rig.createSource("other", ", slot = '1st'")))
        .hasMessageContaining("already exists");
    rig.upstream("CREATE TABLE unpublished AS SELECT generate_series(1, 10000)");
    String end = rig.upstreamRows("SELECT pg_current_wal_lsn() - '0/0'").getFirst();
    eventually()
        .until(() -> {
          long confirmed =
              Long.parseLong(
                  rig.upstreamRows("SELECT confirmed_flush_lsn - '0/0' FROM pg_replication_slots")
                      .getFirst());
          rig.upstream("INSERT INTO unpublished VALUES (1)");
          assertThat(
                  rig.rows(
                      "SELECT next_offset >= %d FROM tidemark.source_offsets".formatted(confirmed)))
              .containsExactly("t");
          return confirmed >= Long.parseLong(end);
        });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          CREATE TABLE t (id int) | has no primary key
          CREATE TABLE t (id int PRIMARY KEY DEFERRABLE) | deferrable
          CREATE TABLE t (id int PRIMARY KEY) PARTITION BY HASH (id) | partitioned
          CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u () INHERITS (t) | inherit
          CREATE TABLE t (id int PRIMARY KEY, g int GENERATED ALWAYS AS (id) STORED) | generated column "g"
          CREATE TABLE t (id int PRIMARY KEY); ALTER TABLE t ENABLE ROW LEVEL SECURITY | BYPASSRLS
          CREATE TABLE t (id int PRIMARY KEY); ALTER TABLE t REPLICA IDENTITY NOTHING | REPLICA IDENTITY
          CREATE TABLE t (id int PRIMARY KEY); REVOKE SELECT ON t FROM reader | GRANT SELECT
          CREATE TABLE t (id int PRIMARY KEY, a int[]); INSERT INTO t VALUES (1, '{{1},{2}}') | does not fit column "a"
          """)
  void aTableThatCannotBeFollowedIsRefusedAndHarmsNoOther(String definition, String cause)
      throws SQLException {
    rig.upstream(definition, "CREATE TABLE fine (id int PRIMARY KEY)");
    rig.follow("fine");
    assertThatThrownBy(() -> rig.follow("t")).hasMessageContaining(cause);
    assertThatThrownBy(() -> rig.rows("TABLE t")).hasMessageContaining("does not exist");
    rig.upstream("INSERT INTO fine VALUES (1)");
    rig.assertSame("TABLE fine");
  }

  @Test
  void statementsSayWhatIsWrong() throws SQLException {
    rig.upstream(
        "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE hidden (id int PRIMARY KEY)",
        "CREATE TABLE part (id int PRIMARY KEY); ALTER PUBLICATION \"For us\" ADD TABLE part WHERE (id > 0)",
        "CREATE PUBLICATION inserts WITH (publish = 'insert')");
    rig.follow("t");
    String other = rig.createSource("other", "");
    String table = "CREATE TABLE u FROM SOURCE shop (REFERENCE %s)";
    Map.ofEntries(
            Map.entry(other.replace("For us", "none"), "CREATE PUBLICATION"),
            Map.entry(other.replace("For us", "inserts"), "omits a kind of change"),
            Map.entry(other.replace("127.0.0.1", "a/b?c=d"), "option \"host\""),
            Map.entry(other.replace("other WITH", "other (a int) WITH"), "has no columns"),
            Map.entry(rig.createSource("other", ", ssl_mode = 'require'"), "does not support SSL"),
            Map.entry(rig.createSource("other", ", slot_owner = 'x'"), "unknown option"),
            Map.entry(table.formatted("hidden"), "ALTER PUBLICATION"),
            Map.entry(table.formatted("part"), "row filter"),
            Map.entry(table.formatted("public.none"), "does not exist in PostgreSQL"),
            Map.entry("SELECT wait_for_offset('shop', 0, 0)", "wait_for_lsn"),
            Map.entry("INSERT INTO t VALUES (1)", "cannot change"),
            Map.entry("TRUNCATE t", "cannot change"),
            Map.entry("ALTER TABLE t ADD x int", "come from PostgreSQL"),
            Map.entry("TABLE shop", "no rows of its own"),
            Map.entry("DROP SOURCE shop", "CASCADE"),
            Map.entry("ALTER SOURCE shop SET (slot = 'x')", "changing the option slot"),
            Map.entry("SELECT wait_for_lsn('shop', '12')", "pg_lsn"))
        .forEach((sql, cause) ->
            assertThatThrownBy(() -> rig.run(sql), sql).hasMessageContaining(cause));
    assertThat(rig.slots()).hasSize(1);
    assertThat(rig.rows("SHOW CREATE SOURCE shop").getFirst()).doesNotContain("hush", "slot_owner");
    assertThat(rig.rows("SHOW CREATE TABLE t").getFirst()).endsWith("(REFERENCE public.t)");
  }
}
