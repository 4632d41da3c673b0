package io.tidemark.systemtests.sources;

import static io.tidemark.testkit.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.systemtests.SharedCluster;
import io.tidemark.systemtests.recovery.Rows;
import io.tidemark.testkit.Commands;
import io.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A source stands still inside a transaction. Offsets, pins and backups of both kinds go by the
 * rows that queries get.
 */
@SharedCluster
@Timeout(300)
class PostgresHalvesTest extends PostgresFixture {
  private static final String AGAIN = "ALTER SOURCE shop RESUME WITH (snapshot = 'again')";
  private static final String STATE = "SELECT state FROM tidemark.relations WHERE name = 'stock'";
  private static final List<String> QUERIES =
      List.of(
          "SELECT count(*), sum(id * n) FROM stock",
          "SELECT id FROM stock WHERE n = 7",
          "SELECT n FROM stock WHERE id = 2",
          "TABLE emptied",
          "TABLE by_n",
          "TABLE total",
          "SELECT next_offset FROM tidemark.source_offsets");

  @BeforeEach
  void follow() throws SQLException {
    rig.upstream(
        "CREATE TABLE stock (id int PRIMARY KEY, n int, tags int[]); CREATE TABLE emptied (id int PRIMARY KEY)",
        "INSERT INTO stock SELECT i, i % 100 FROM generate_series(1, 3000) i; INSERT INTO emptied VALUES (1)");
    rig.follow("stock", "emptied");
    rig.run(
        "CREATE INDEX ON stock (n)",
        "CREATE MATERIALIZED VIEW by_n AS SELECT n, count(*) FROM stock GROUP BY n",
        "CREATE MATERIALIZED VIEW total AS SELECT sum(count) FROM by_n");
  }

  private void stopInsideATransaction() throws SQLException {
    rig.upstream(
        """
        TRUNCATE emptied; DELETE FROM stock WHERE id % 3 = 0; UPDATE stock SET n = n + 1 WHERE id % 3 = 2;
        INSERT INTO stock SELECT i, 7 FROM generate_series(3001, 120000) i; INSERT INTO stock VALUES (0, 0, '{{1},{2}}')\
        """);
    rig.awaitStop();
    rig.run("ALTER SOURCE shop PAUSE");
    assertThat(rig.rows("SELECT state FROM tidemark.relations WHERE name = 'stock'"))
        .containsExactly("behind");
    assertThat(rig.rows("TABLE total")).containsExactly("3000");
  }

  @Test
  void copiesOfBothKindsHaveTheRowsThatWereServed(@TempDir Path dir)
      throws SQLException, IOException {
    stopInsideATransaction();
    List<List<String>> served = answersOf(rig.cluster);
    Path continuous = Files.createDirectory(dir.resolve("continuous"));
    rig.run("CREATE BACKUP halves WITH (url = 'file://%s')".formatted(continuous));
    try {
      eventually()
          .until(() -> !rig.rows("SELECT FROM tidemark.backups WHERE newest_epoch > 0").isEmpty());
    } finally {
      rig.run("DROP BACKUP halves");
    }

    Path single = dir.resolve("single");
    try (LocalCluster copy = restore(dir.resolve("first"), 1, "file://" + continuous)) {
      assertThat(answersOf(copy)).isEqualTo(served);
      Commands.run(
              copy.launcher()
                  .tidemark("backup", "--gateway=127.0.0.1:" + copy.sqlPort(0), "--dir=" + single))
          .checkedOutput();
    }

    try (LocalCluster copy = restore(dir.resolve("second"), 3, single.toString())) {
      assertThat(answersOf(copy)).isEqualTo(served);
      copy.kill(0);
      copy.restart();
      assertThat(answersOf(copy)).isEqualTo(served);

      rig.upstream("UPDATE stock SET tags = NULL WHERE id = 0");
      try (Connection sql = copy.connect(1)) {
        assertThatThrownBy(
                () -> PostgresRig.run(sql, "ALTER SOURCE shop RESUME WITH (snapshot = 'again')"))
            .hasMessageContaining("password");
        PostgresRig.run(
            sql,
            "ALTER SOURCE shop SET (password = 'hush')",
            "ALTER SOURCE shop RESUME WITH (snapshot = 'again')");
        assertThat(Rows.of(sql, "TABLE by_n"))
            .isEqualTo(rig.upstreamRows("SELECT n, count(*) FROM stock GROUP BY n"));
        PostgresRig.run(sql, "DROP SOURCE shop CASCADE");
      }
    }
  }

  /** Each way in which a source's tables can be unlike PostgreSQL's at any of its commits. */
  enum Half {
    TRANSACTION,
    SNAPSHOT,
    SECOND_COPY
  }

  private void pauseIn(Half half) throws SQLException {
    switch (half) {
      case TRANSACTION -> stopInsideATransaction();
      case SNAPSHOT -> {
        rig.run("ALTER SOURCE shop PAUSE");
        rig.upstream(
            "DELETE FROM emptied; UPDATE stock SET n = n + 1; INSERT INTO stock SELECT i, 7 FROM generate_series(3001, 120000) i",
            "INSERT INTO stock VALUES (0, 0, '{{1},{2}}')");
        assertThatThrownBy(() -> rig.run(AGAIN)).hasMessageContaining("does not fit");
        rig.awaitStop();
      }
      case SECOND_COPY -> {
        try (Connection open = rig.connectUpstream()) {
          PostgresRig.run(open, "BEGIN", "SELECT pg_current_xact_id()");
          rig.upstream("DELETE FROM emptied; ALTER TABLE stock ALTER n TYPE int USING n + 1");
          eventually().until(() -> rig.rows(STATE).contains("behind"));
          rig.run("ALTER SOURCE shop PAUSE");
        }
      }
    }
    assertThat(rig.rows(STATE)).containsExactly("behind");
  }

  @ParameterizedTest
  @EnumSource
  void whatWasReadableReadsTheSameInACopyAndUnderAPin(Half half, @TempDir Path dir)
      throws SQLException {
    rig.run(
        "CREATE MATERIALIZED VIEW top AS SELECT id, n FROM stock ORDER BY n DESC, id LIMIT 5",
        "CREATE MATERIALIZED VIEW ranked AS SELECT n, rank() OVER (ORDER BY count, n) FROM by_n",
        "CREATE MATERIALIZED VIEW joined AS SELECT * FROM stock JOIN emptied USING (id)",
        "CREATE TABLE watched (id int); INSERT INTO watched VALUES (3)",
        "CREATE MATERIALIZED VIEW mixed AS SELECT id FROM stock JOIN watched USING (id)");
    List<String> queries = new ArrayList<>(QUERIES.subList(0, 3));
    Stream.of("stock", "emptied", "by_n", "total", "top", "ranked", "joined", "watched")
        .forEach(name -> queries.add("TABLE " + name));
    List<List<String>> whole = answersOf(rig.cluster, queries);
    pauseIn(half);
    assertThat(answersOf(rig.cluster, queries)).isEqualTo(whole);
    assertThatThrownBy(() -> rig.run("TABLE mixed")).hasMessageContaining("only a part");
    assertThatThrownBy(() -> rig.run("SELECT pin_epoch()")).hasMessageContaining("mixed");

    Path single = dir.resolve("single");
    Commands.run(
            rig.cluster
                .launcher()
                .tidemark(
                    "backup", "--gateway=127.0.0.1:" + rig.cluster.sqlPort(0), "--dir=" + single))
        .checkedOutput();
    try (LocalCluster copy = restore(dir.resolve("copy"), 1, single.toString())) {
      assertThat(answersOf(copy, queries)).isEqualTo(whole);
      assertThatThrownBy(() -> answersOf(copy, List.of("TABLE mixed")))
          .hasMessageContaining("only a part");
    }

    rig.run("DROP MATERIALIZED VIEW mixed");
    String pin = rig.rows("SELECT pin_epoch()").getFirst();
    rig.upstream("UPDATE stock SET tags = NULL WHERE id = 0");
    rig.run(AGAIN);
    rig.assertSame("TABLE stock", "TABLE emptied");
    assertThat(answersOf(rig.cluster, queries, "SET read_epoch = " + pin)).isEqualTo(whole);
    rig.run("SELECT release_epoch(%s)".formatted(pin), "DROP TABLE watched");
  }

  @Test
  void aPinIsRefusedOnlyIfItCouldNotReadEveryView() throws SQLException {
    rig.run(
        "CREATE TABLE watched (id int); INSERT INTO watched VALUES (3)",
        "CREATE MATERIALIZED VIEW mixed AS SELECT id FROM stock JOIN watched USING (id)");
    stopInsideATransaction();

    assertThatThrownBy(() -> rig.run("SELECT pin_epoch()"))
        .hasMessageContaining("cannot be pinned")
        .hasMessageContaining("mixed");
    rig.run("SELECT backup_origin()");

    rig.run("DROP TABLE watched CASCADE");
    try (Connection sql = rig.cluster.connect(0)) {
      String pin = Rows.of(sql, "SELECT pin_epoch()").getFirst();
      PostgresRig.run(sql, "SET read_epoch = " + pin);
      assertThat(Rows.of(sql, "TABLE total")).containsExactly("3000");
      PostgresRig.run(sql, "RESET read_epoch", "SELECT release_epoch(%s)".formatted(pin));
    }
  }

  @Test
  void theOffsetIsThatOfTheRowsThatQueriesGet() throws SQLException {
    rig.run("ALTER SOURCE shop PAUSE");
    rig.upstream("INSERT INTO stock SELECT i, 7 FROM generate_series(200001, 260000) i");
    String end = rig.upstreamRows("SELECT pg_current_wal_lsn() - '0/0'").getFirst();
    rig.upstream(
        "INSERT INTO stock SELECT i, 7 FROM generate_series(3001, 120000) i; INSERT INTO stock VALUES (0, 0, '{{1},{2}}')");
    rig.run("ALTER SOURCE shop RESUME");
    rig.awaitStop();
    rig.run("ALTER SOURCE shop PAUSE");

    assertThat(
            rig.rows(
                "SELECT next_offset >= %s, (TABLE total) FROM tidemark.source_offsets"
                    .formatted(end)))
        .containsAnyOf("t|63000", "f|3000");
  }

  private static LocalCluster restore(Path dir, int nodes, String backup) {
    return LocalCluster.start(
        dir, LocalCluster.Options.SMALL.withNodes(nodes), Map.of(), "--restore=" + backup);
  }

  private static List<List<String>> answersOf(LocalCluster cluster) throws SQLException {
    return answersOf(cluster, QUERIES);
  }

  private static List<List<String>> answersOf(
      LocalCluster cluster, List<String> queries, String... settings) throws SQLException {
    List<List<String>> answers = new ArrayList<>();
    try (Connection sql = cluster.connect(0)) {
      PostgresRig.run(sql, settings);
      for (String query : queries) {
        answers.add(Rows.of(sql, query));
      }
    }
    return answers;
  }
}
