package io.tidemark.systemtests.limits;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A ranking's list of wide rows is one stored value, of which nothing may make too many copies. */
@Timeout(600)
class CopiesOfListsTest extends OneSmallNodeTest {
  @Test
  void aListThatManyPinsSeeOutlastsCheckpointsAndARestart() throws SQLException {
    rank(1);
    insert(0, 24);
    for (int id = 24; id < 36; id++) {
      runAfterBursts("SELECT pin_epoch()");
      insert(id, 1);
    }

    cluster.down();
    cluster.restart();
    try (Connection again = cluster.connect(0)) {
      assertThat(Bystander.run(again, "SELECT count(*) FROM t")).isEqualTo("36");
    }
  }

  @Test
  void manyReadsOfListsAreAnsweredOrRefused() throws Exception {
    rank(12);
    try (ExecutorService clients = Executors.newFixedThreadPool(8)) {
      for (int rows = 1; rows <= 26; rows++) {
        insert(12 * rows, 12);
        for (Future<String> answer :
            clients.invokeAll(
                IntStream.range(0, 8).<Callable<String>>mapToObj(n -> () -> read(n)).toList())) {
          // Lists of this size may still get their view suspended.
          assertThat(answer.get())
              .isIn("" + Math.min(rows, 20), "53000", "54000", "55000", "57P03");
        }
      }
    }
  }

  private String read(int n) {
    try (Connection own = cluster.connect(0)) {
      return Bystander.run(
          own,
          n % 2 == 0
              ? "SELECT count(w) / 12 FROM latest"
              : "SELECT count(w) FROM latest WHERE k = " + n);
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }

  private void rank(int keys) throws SQLException {
    sql.execute(
        "CREATE MATERIALIZED VIEW latest AS SELECT k, id, s AS w FROM (SELECT id %% %1$d AS k, id, s, row_number() OVER (PARTITION BY id %% %1$d ORDER BY id DESC) r FROM t) x WHERE r <= 20"
            .formatted(keys));
  }

  private void insert(int first, int count) throws SQLException {
    runAfterBursts(
        "INSERT INTO t SELECT i, 0, repeat(md5(i::text), 16000) FROM generate_series(%d, %d) i"
            .formatted(first, first + count - 1));
  }

  private void runAfterBursts(String statement) throws SQLException {
    while (true) {
      try {
        sql.execute(statement);
        return;
      } catch (SQLException e) {
        if (!Set.of("57P03", "53000").contains(e.getSQLState())) {
          throw e;
        }
      }
    }
  }
}
