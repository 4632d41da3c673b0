package io.tidemark.systemtests.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.systemtests.SharedCluster;
import io.tidemark.testkit.LocalCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A copy from the text that is shown for a view has its rows, whatever has been renamed since. */
@SharedCluster
class ShownViewsTest {
  private static final String TABLES =
      """
      CREATE SCHEMA live; CREATE SCHEMA archive; CREATE SCHEMA other;
      CREATE TABLE live.orders (id int, label text, at timestamptz);
      CREATE TABLE archive.orders (id int);
      INSERT INTO live.orders VALUES (1, '2026-01-01 05', '2026-01-01 05:00Z'),
        (2, '2026-01-01 11', '2026-01-01 01:00Z'), (3, '2026-01-01 10:00', '2025-01-01Z'), (4, NULL, '2025-01-01Z');
      INSERT INTO archive.orders VALUES (1), (5)\
      """;

  private static final List<String> QUERIES =
      List.of(
          "SELECT id FROM live.orders WHERE NOT EXISTS (SELECT FROM archive.orders WHERE archive.orders.id = live.orders.id)",
          "SELECT orders.id FROM live.orders WHERE NOT EXISTS (SELECT FROM archive.orders WHERE orders.id = live.orders.id)",
          "SELECT id FROM live.orders WHERE EXISTS (SELECT FROM archive.orders orders WHERE orders.id = live.orders.id)",
          "WITH orders AS (TABLE archive.orders) SELECT id FROM live.orders WHERE EXISTS (SELECT FROM orders WHERE id = live.orders.id)",
          "SELECT archive.orders.*, live.orders.label FROM live.orders JOIN archive.orders ON live.orders.id > archive.orders.id",
          "SELECT live.orders.id, renamed_1.id AS n FROM live.orders, archive.orders renamed_1 WHERE renamed_1.id IN (SELECT orders.id FROM archive.orders)",
          "SELECT id FROM archive.orders WHERE EXISTS (SELECT FROM tumble(live.orders, at, INTERVAL '1 day') WHERE orders.id = archive.orders.id)",
          "SELECT id, '2026-01-01 10:00' BETWEEN live.orders.label AND at AS holds FROM live.orders",
          "SELECT id, ('2026-01-01 10:00') NOT BETWEEN SYMMETRIC at - INTERVAL '-1 hour' AND live.orders.label AS holds FROM live.orders",
          "SELECT id, '2026-01-01 10:00' IN (label, at, DATE '2026-01-01', TIMESTAMP '2026-01-02') AS holds FROM live.orders",
          "SELECT id, '2026-01-01 10:00' NOT IN (at, '2026-01-01 01:00:00+00') AS holds FROM live.orders");

  private static final List<String> CHANGES =
      List.of(
          "ALTER TABLE archive.orders RENAME TO done",
          "ALTER TABLE live.orders SET SCHEMA other",
          "ALTER TABLE archive.done SET SCHEMA live; ALTER TABLE live.done RENAME TO orders",
          "ALTER TABLE live.orders ADD COLUMN label text");

  @Test
  void copiesHaveTheRowsOfTheirViews(LocalCluster shared) throws SQLException {
    try (Connection connection = shared.connect(0);
        Statement sql = connection.createStatement()) {
      sql.execute(TABLES);
      sql.execute("SET TIME ZONE 'Asia/Tokyo'");
      for (int i = 0; i < QUERIES.size(); i++) {
        sql.execute("CREATE VIEW other.v%d AS %s".formatted(i, QUERIES.get(i)));
      }
      sql.execute("SET TIME ZONE 'UTC'; SET search_path = live, other");
      for (String change : CHANGES) {
        sql.execute(change);
        for (int i = 0; i < QUERIES.size(); i++) {
          String view = "other.v" + i;
          String shown = rows(sql, "SHOW CREATE VIEW " + view).getFirst();
          String dumped =
              rows(sql, "SELECT pg_get_viewdef('%s'::regclass)".formatted(view)).getFirst();
          for (String copy : List.of(shown.substring(shown.indexOf(" AS ") + 4), dumped)) {
            assertThat(rows(sql, copy))
                .as(copy)
                .containsExactlyInAnyOrderElementsOf(rows(sql, "TABLE " + view));
          }
        }
      }
      sql.execute("DROP SCHEMA live, archive, other CASCADE");
    }
  }

  private static List<String> rows(Statement sql, String query) throws SQLException {
    List<String> rows = new ArrayList<>();
    try (ResultSet result = sql.executeQuery(query)) {
      while (result.next()) {
        List<String> values = new ArrayList<>();
        for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
          values.add(result.getString(i));
        }
        rows.add(String.join("|", values));
      }
    } catch (SQLException e) {
      throw new SQLException(query, e);
    }
    return rows;
  }
}
