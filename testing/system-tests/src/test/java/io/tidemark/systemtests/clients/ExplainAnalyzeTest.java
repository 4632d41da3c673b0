package io.tidemark.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidemark.systemtests.SharedCluster;
import io.tidemark.testkit.LocalCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
@SharedCluster
class ExplainAnalyzeTest {
  private static LocalCluster cluster;
  private static Connection sql;

  @BeforeAll
  static void start(LocalCluster shared) throws SQLException {
    cluster = shared;
    sql = cluster.connect(0);
    run("CREATE TABLE sales (id INT PRIMARY KEY, shop INT)");
    run("CREATE TABLE shops (shop INT PRIMARY KEY)");
    run("INSERT INTO sales SELECT n, n % 10 FROM generate_series(1, 20000) n");
    run("INSERT INTO shops SELECT n FROM generate_series(0, 4) n");
  }

  @AfterAll
  static void stop() throws SQLException {
    sql.close();
  }

  @Test
  void eachRunOfAPreparedQueryHasItsOwnFigures() throws SQLException {
    for (int shops : List.of(1, 1, 1, 1, 1, 1, 3, 3, 0)) {
      assertThat(
              run(
                  "EXPLAIN ANALYZE SELECT current_user, id FROM sales WHERE shop < ? ORDER BY -id",
                  shops))
          .containsExactly(
              "Sort (actual time=T, rows=%d)".formatted(2000 * shops),
              "  Scan sales in one shard; filter (actual time=T, rows=%d)".formatted(2000 * shops),
              "Execution Time: T");
      assertThat(run("EXPLAIN ANALYZE SELECT * FROM sales WHERE id = ?", shops))
          .startsWith("Look up sales by id (actual time=T, rows=%d)".formatted(Math.min(1, shops)));
    }
  }

  @Test
  void aJoinThatIsPlannedByCountsIsMeasured() throws SQLException {
    assertThat(run("EXPLAIN ANALYZE SELECT * FROM sales JOIN shops USING (shop)"))
        .startsWith(
            "Look-up join (inner) (actual time=T, rows=10000)",
            "  Scan sales in one shard (actual time=T, rows=20000)");
  }

  @Test
  void anOperatorWithoutFiguresSaysWhy() throws SQLException {
    assertThat(run("EXPLAIN ANALYZE SELECT shop, count(*) FROM sales GROUP BY 1"))
        .startsWith(
            "Aggregate, first in each shard (actual time=T, rows=10)",
            "  Scan sales in one shard (within the operator above)");
    assertThat(run("EXPLAIN ANALYZE TABLE shops UNION ALL SELECT shop FROM sales LIMIT 2"))
        .contains("    Scan sales in one shard (never executed)");
  }

  @Test
  void itFailsAsItsQueryDoesAndWritesNothing() {
    assertThat(stateOf("EXPLAIN ANALYZE SELECT 1 / shop FROM sales")).isEqualTo("22012");
    assertThat(stateOf("EXPLAIN ANALYZE SELECT FROM FROM")).isEqualTo("42601");
    assertThat(stateOf("EXPLAIN ANALYZE DELETE FROM sales")).isEqualTo("0A000");
    assertThat(stateOf("EXPLAIN ANALYZE SELECT pin_epoch()")).isEqualTo("0A000");
  }

  private static String stateOf(String text) {
    return catchThrowableOfType(SQLException.class, () -> run(text)).getSQLState();
  }

  /** Returns the first column, with a T for each time. */
  private static List<String> run(String text, int... parameters) throws SQLException {
    List<String> lines = new ArrayList<>();
    try (PreparedStatement statement = sql.prepareStatement(text)) {
      for (int i = 0; i < parameters.length; i++) {
        statement.setInt(i + 1, parameters[i]);
      }
      ResultSet rows = statement.execute() ? statement.getResultSet() : null;
      while (rows != null && rows.next()) {
        lines.add(rows.getString(1).replaceAll("\\d+\\.\\d{3} ms", "T"));
      }
    }
    return lines;
  }
}
