package io.tidemark.systemtests.limits;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.postgresql.PGConnection;
import org.postgresql.copy.PGCopyOutputStream;

/** No write holds an epoch for long, or takes more memory than a small node has. */
@Timeout(180)
class LargeWritesTest extends SmallClusterTest {
  @Test
  void aLargeCopyIntoIndexesShowsAllAtOnce() throws Throwable {
    small.run("CREATE TABLE items (id bigint PRIMARY KEY, a int, b int, c int, d int, e text)");
    for (String column : List.of("a", "b", "c", "d", "e")) {
      small.run("CREATE INDEX ON items (%s)".formatted(column));
    }
    small.run("CREATE MATERIALIZED VIEW counted AS SELECT count(*) AS n FROM items");
    int rows = Integer.getInteger("indexedRows", 600_000);
    assertThat(seenDuring("SELECT n FROM counted", () -> copyItems(0, rows)))
        .isSubsetOf("0", Integer.toString(rows));
    assertThat(small.run("SELECT count(*) FROM items WHERE a = 7")).isEqualTo("" + rows / 1000);
    small.run("DROP TABLE items CASCADE");
  }

  @Test
  void aTableIsReplacedByMoreRowsThanTheGatewayCanHold() throws Throwable {
    int rows = Integer.getInteger("rows", 1_000_000);
    small.sql.setAutoCommit(false);
    try {
      small.run("CREATE TABLE items (id bigint PRIMARY KEY, a int, b int, c int, d int, e text)");
      copyItems(-100_000, 100_000);
      small.sql.commit();
      Set<String> seen =
          seenDuring(
              "SELECT e FROM items WHERE id IN (-1, 0, %d) ORDER BY id DESC".formatted(rows - 1),
              () -> {
                small.run("TRUNCATE items");
                copyItems(0, rows);
                small.sql.commit();
              });
      assertThat(seen).isSubsetOf("item %x".formatted(-31L), "item %x".formatted(31L * (rows - 1)));
    } finally {
      small.sql.setAutoCommit(true);
    }
    assertThat(small.run("SELECT count(*) || ' ' || min(id) FROM items")).isEqualTo(rows + " 0");
    small.run("DROP TABLE items");
  }

  @Test
  void aSmallInsertIsPacedByWhatItsViewsMakeOfIt() throws Exception {
    small.run("CREATE TABLE ratings (id int, stars int)");
    small.run("CREATE MATERIALIZED VIEW bars AS SELECT id, repeat('*', stars) AS bar FROM ratings");
    small.run("INSERT INTO ratings SELECT n, 8000 FROM generate_series(1, 100000) n");
    assertThat(small.run("SELECT sum(length(bar)) FROM bars")).isEqualTo("800000000");
    small.run(
        "INSERT INTO ratings SELECT n, CASE n WHEN 1 THEN 3 ELSE 15000000 END FROM generate_series(1, 6) n");
    small.assertFails("SELECT count(bar) FROM bars", "54000", "requested length too large");
    small.run("DELETE FROM ratings WHERE stars > 5");
    assertThat(small.run("SELECT bar FROM bars")).isEqualTo("***");
  }

  @Test
  void longRowsAfterManyShortOnesAreReadAFewAtATime() throws Exception {
    small.run("CREATE TABLE pages (id int PRIMARY KEY, body text)");
    small.run("INSERT INTO pages SELECT n, '' FROM generate_series(1, 20000) n");
    for (int first = 20_001; first < 20_100; first += 20) {
      small.run(
          "INSERT INTO pages SELECT %d + n, repeat('a', 400000) || n %% 2 FROM generate_series(0, 19) n"
              .formatted(first));
    }
    assertThat(small.run("SELECT sum(length(body)) FROM pages")).isEqualTo("40000100");
    small.run("CREATE MATERIALIZED VIEW letters AS SELECT sum(length(body)) AS n FROM pages");
    assertThat(small.run("SELECT n FROM letters")).isEqualTo("40000100");
    small.run("TRUNCATE pages");
    assertThat(small.run("SELECT n FROM letters")).isNull();
    small.run("DROP TABLE pages CASCADE");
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
    assertEpochsGoOnDuring(
        "DELETE FROM notes WHERE repeat(note, CASE WHEN id > 100000 THEN 40 ELSE 1 END) ~* '(spam|junk)[0-9]+'");

    assertThat(small.run("DELETE FROM notes WHERE note ~* '(spam|junk)[0-9]+'")).isEqualTo("1");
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

  /**
   * Cancels a statement as soon as the bystander has made five changes beside it. It must run for
   * far longer than those take.
   */
  private static void assertEpochsGoOnDuring(String statement) throws Exception {
    try (Connection own = small.cluster.connect(0)) {
      String pid = Bystander.run(own, "SELECT pg_backend_pid()");
      FutureTask<?> running =
          new FutureTask<>(() -> Bystander.assertFails(own, statement, "57014", "cancel"), null);
      Thread.ofPlatform().start(running);
      while (!running.isDone()
          && !small.run("SELECT state FROM pg_stat_activity WHERE pid = " + pid).equals("active")) {
        Thread.sleep(20);
      }
      long before = Long.parseLong(small.run("SELECT n FROM bystander"));
      while (!running.isDone()
          && Long.parseLong(small.run("SELECT n FROM bystander")) < before + 5) {
        Thread.sleep(20);
      }
      small.run("SELECT pg_cancel_backend(%s)".formatted(pid));
      running.get();
    }
  }

  /** Returns all that a query answers, through another gateway, while a write runs. */
  private static Set<String> seenDuring(String query, Executable write) throws Throwable {
    AtomicBoolean done = new AtomicBoolean();
    FutureTask<Set<String>> reader =
        new FutureTask<>(() -> {
          Set<String> seen = new HashSet<>();
          try (Connection own = small.cluster.connect(2)) {
            while (!done.get()) {
              seen.add(Bystander.run(own, query));
              Thread.sleep(20);
            }
          }
          return seen;
        });
    Thread.ofPlatform().start(reader);
    try {
      write.execute();
    } finally {
      done.set(true);
    }
    return reader.get();
  }

  private static void copyItems(int first, int count) throws SQLException, IOException {
    try (Writer rows =
        new OutputStreamWriter(
            new PGCopyOutputStream(small.sql.unwrap(PGConnection.class), "COPY items FROM STDIN"),
            StandardCharsets.UTF_8)) {
      for (int id = first; id < first + count; id++) {
        rows.write(id + "\t" + id % 1000 + "\t" + id % 77 + "\t" + id / 3 + "\t" + -id);
        rows.write("\titem " + Long.toHexString(id * 31L) + "\n");
      }
    }
  }
}
