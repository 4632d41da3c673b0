package io.tidemark.bench.overload;

import io.tidemark.bench.load.Scripts;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.Set;

/**
 * Definitions of {@code seller_revenue} that a reader can tell apart. Version n counts each order n
 * times, so version 1 is the main job's own. Its queries read only the other columns.
 */
public final class Versions {
  private static final int TOP_SELLERS = 100;
  private static final String COUNT = "count(*) FILTER (WHERE kind = 'placed')";

  /** {@code seller_hourly} is never replaced, so it says what the counts are multiples of. */
  private static final String COUNTS =
      """
      SELECT t.orders, r.orders, sum(h.orders)
      FROM top_sellers AS t
      JOIN seller_revenue AS r ON r.seller_id = t.seller_id
      JOIN seller_hourly AS h ON h.seller_id = t.seller_id
      GROUP BY t.seller_id, t.orders, r.orders
      """;

  private Versions() {}

  public static String definition(int version) {
    return Scripts.views().stream()
        .filter(sql -> sql.startsWith("CREATE MATERIALIZED VIEW seller_revenue"))
        .findFirst()
        .orElseThrow()
        .replace("CREATE", "CREATE OR REPLACE")
        // It passes every order, and keeps the new version from taking over the old one's state.
        .replace("FROM orders", "FROM orders WHERE quantity > -" + version)
        .replace(COUNT, version + " * " + COUNT);
  }

  /**
   * Returns the version that {@code seller_revenue} and {@code top_sellers} show.
   *
   * @throws IllegalStateException if they are not both wholly of one version
   */
  static int read(Connection connection) throws SQLException {
    Set<Long> versions = new HashSet<>();
    int sellers = 0;
    try (Statement statement = connection.createStatement();
        ResultSet row = statement.executeQuery(COUNTS)) {
      for (; row.next(); sellers++) {
        long top = row.getLong(1);
        long revenue = row.getLong(2);
        long orders = row.getLong(3);
        if (top != revenue || top % orders != 0) {
          throw new IllegalStateException(
              "a seller of %d orders has %d in seller_revenue and %d in top_sellers"
                  .formatted(orders, revenue, top));
        }
        versions.add(top / orders);
      }
    }
    if (sellers != TOP_SELLERS || versions.size() != 1) {
      throw new IllegalStateException(
          "%d top sellers are of the versions %s".formatted(sellers, versions));
    }
    return Math.toIntExact(versions.iterator().next());
  }
}
