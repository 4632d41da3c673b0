package io.tidemark.systemtests.limits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** No write holds an epoch for long, or takes more memory than a small node has. */
@Timeout(180)
class LargeWritesTest {
  @TempDir static Path dir;
  private static Bystander small;

  @BeforeAll
  static void start() throws SQLException {
    small = new Bystander(dir);
  }

  @AfterAll
  static void stop() throws SQLException {
    small.close();
  }

  @AfterEach
  void nothingElseIsHarmed(TestInfo test) throws InterruptedException {
    small.assertUnharmed(test.getDisplayName());
  }

  @Test
  void aCopyIsChargedForItsTablesIndexes() throws Exception {
    small.run("CREATE TABLE items (id bigint PRIMARY KEY, a int, b int, c int, d int, e text)");
    for (String column : List.of("a", "b", "c", "d", "e")) {
      small.run("CREATE INDEX ON items (%s)".formatted(column));
    }
    assertThatThrownBy(() -> copyItems(0, 600_000))
        .hasMessageContaining("their indexes and views; split it");
    assertThat(small.run("SELECT count(*) FROM items")).isEqualTo("0");

    for (int part = 0; part < 3; part++) {
      copyItems(part * 50_000, 50_000);
    }
    assertThat(small.run("SELECT count(*) FROM items WHERE a = 7")).isEqualTo("150");
    small.run("DROP TABLE items");
  }

  @Test
  void aSmallInsertIsChargedForWhatItsViewsMakeOfIt() throws Exception {
    small.run("CREATE TABLE ratings (id int, stars int)");
    small.run("CREATE MATERIALIZED VIEW bars AS SELECT id, repeat('*', stars) AS bar FROM ratings");
    small.assertFails(
        "INSERT INTO ratings SELECT n, 8000 FROM generate_series(1, 100000) n",
        "54000",
        "split it");

    small.run(
        "INSERT INTO ratings SELECT n, CASE n WHEN 1 THEN 3 ELSE 15000000 END FROM generate_series(1, 6) n");
    small.assertFails("SELECT count(bar) FROM bars", "54000", "requested length too large");
    small.run("DELETE FROM ratings WHERE stars > 5");
    assertThat(small.run("SELECT bar FROM bars")).isEqualTo("***");
  }

  @Test
  void aDeleteThatScansForLongLetsEpochsGoOn() throws Exception {
    small.run("CREATE TABLE notes (id int PRIMARY KEY, note text)");
    for (int part = 0; part < 4; part++) {
      small.run(
          "INSERT INTO notes SELECT %d + n, repeat(md5(n::text), 3) FROM generate_series(1, 100000) n"
              .formatted(part * 100_000));
    }
    small.run("INSERT INTO notes VALUES (0, 'JUNK7')");
    long before = Long.parseLong(small.run("SELECT n FROM bystander"));
    assertThat(small.run("DELETE FROM notes WHERE note ~* '(spam|junk)[0-9]+'")).isEqualTo("1");

    assertThat(Long.parseLong(small.run("SELECT n FROM bystander"))).isGreaterThan(before + 2);
    assertThat(small.run("SELECT count(*) FROM notes")).isEqualTo("400000");
    small.run("DROP TABLE notes");
  }

  @Test
  void longUpdatesLoseNoConcurrentOne() throws Exception {
    small.run("CREATE TABLE counters (id int PRIMARY KEY, n int)");
    small.run("INSERT INTO counters SELECT n, 0 FROM generate_series(1, 80000) n");
    AtomicBoolean done = new AtomicBoolean();
    FutureTask<Integer> hot =
        new FutureTask<>(() -> {
          try (Connection own = small.cluster.connect(2)) {
            int increments = 0;
            for (; !done.get(); increments++) {
              Bystander.run(
                  own, "UPDATE counters SET n = n + 1 WHERE id = " + (1 + increments % 5 * 9000));
            }
            return increments;
          }
        });
    Thread.ofPlatform().start(hot);
    for (int round = 0; round < 5; round++) {
      assertThat(small.run("UPDATE counters SET n = n + 1 WHERE id % 2 = 1")).isEqualTo("40000");
    }
    done.set(true);

    int increments = hot.get();
    assertThat(increments).isPositive();
    assertThat(small.run("SELECT sum(n) FROM counters"))
        .isEqualTo(Integer.toString(5 * 40_000 + increments));
  }

  @Test
  void longStatementsOnRowsWithoutAKeyStartAgainAfterAConflict() throws Exception {
    small.run("CREATE TABLE bag (k int, n int)");
    small.run(
        "INSERT INTO bag SELECT n, 0 FROM generate_series(0, 69999) n, generate_series(1, 2) twice");
    String update = "UPDATE bag SET n = n + 1 WHERE k % 100 = 0";
    try (Connection other = small.cluster.connect(2)) {
      FutureTask<String> rival = new FutureTask<>(() -> Bystander.run(other, update));
      Thread.ofPlatform().start(rival);
      assertThat(small.run(update)).isEqualTo("1400");
      assertThat(rival.get()).isEqualTo("1400");
    }
    assertThat(small.run("SELECT sum(n) FROM bag")).isEqualTo("2800");
  }

  private static void copyItems(int first, int count) throws SQLException, IOException {
    StringBuilder rows = new StringBuilder();
    for (int id = first; id < first + count; id++) {
      rows.append(
          "%d\t%d\t%d\t%d\t%d\titem %x\n".formatted(id, id % 1000, id % 77, id / 3, -id, id * 31L));
    }
    small
        .sql
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY items FROM STDIN", new StringReader(rows.toString()));
  }
}
