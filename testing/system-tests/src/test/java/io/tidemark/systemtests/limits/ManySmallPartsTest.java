package io.tidemark.systemtests.limits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A small node survives work whose parts are each small, and large only together. */
@Timeout(600)
class ManySmallPartsTest extends OneSmallNodeTest {
  @Test
  void aWriteUnderManyViews() throws SQLException {
    insert(1000);
    for (int first = 0; first < 1500; first += 50) {
      sql.execute(
          joined(
              first,
              first + 50,
              ";",
              n ->
                  "CREATE MATERIALIZED VIEW v%d AS SELECT id %% 10 AS k, v %% %d AS m, count(*), max(s), count(DISTINCT v) AS d FROM t WHERE id > %d GROUP BY 1, 2"
                      .formatted(n, n % 50 + 2, n / 50)));
    }

    assertThat(sql.executeUpdate("UPDATE t SET v = v + 1")).isEqualTo(1000);
  }

  @Test
  void viewsThatTheHeapHasNoRoomForAreRefused() throws SQLException {
    String counts = joined(0, 200, ",", "count(DISTINCT v + %1$d) AS c%1$d"::formatted);
    IntFunction<String> view =
        n -> "CREATE MATERIALIZED VIEW v%d AS SELECT s, %s FROM t GROUP BY s".formatted(n, counts);

    assertThatThrownBy(() -> sql.execute(joined(0, 50, ";", view)))
        .hasMessageContaining("too many views")
        .hasFieldOrPropertyWithValue("SQLState", "54000");

    sql.execute(joined(0, 5, ";", view));
    insert(100);
  }

  @Test
  void aViewWithManyFrames() throws SQLException {
    insert(6000);

    sql.execute(
        "CREATE MATERIALIZED VIEW sums AS SELECT id, %s FROM t"
            .formatted(
                joined(
                    1,
                    731,
                    ",",
                    "sum(v) OVER (ORDER BY id ROWS %1$d PRECEDING) AS s%1$d"::formatted)));

    try (ResultSet rows = sql.executeQuery("SELECT s1, s730 FROM sums WHERE id = 731")) {
      assertThat(rows.next()).isTrue();
      assertThat(rows.getLong(1)).isEqualTo(7 * (730 + 731));
      assertThat(rows.getLong(2)).isEqualTo(7 * 731 * 732 / 2);
    }
  }

  private void insert(int rows) throws SQLException {
    sql.execute(
        "INSERT INTO t SELECT g, g * 7, md5(g::text) FROM generate_series(1, %d) g"
            .formatted(rows));
  }

  private static String joined(int from, int to, String separator, IntFunction<String> part) {
    return IntStream.range(from, to).mapToObj(part).collect(Collectors.joining(separator));
  }
}
