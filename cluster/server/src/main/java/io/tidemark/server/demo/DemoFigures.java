package io.tidemark.server.demo;

import static java.util.Objects.requireNonNull;

import io.tidemark.server.local.ClusterDescription;
import io.tidemark.server.local.LocalSql;
import io.tidemark.server.local.NodeStatus;
import java.io.Console;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Prints the demo's figures. All figures of one screen come from one epoch. */
final class DemoFigures {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(10);
  private static final String CLEAR_SCREEN = "\033[H\033[2J";

  private record Panel(String title, String query) {}

  private static final List<Panel> PANELS =
      List.of(
          new Panel(
              "Marrowgate, live: three views count the units sold, and always agree",
              """
              SELECT current_epoch() AS epoch,
                     (SELECT sum(next_offset) FROM tidemark.source_offsets) AS events,
                     (SELECT sum(sold) FROM item_stock) AS sold_by_item,
                     (SELECT sum(units) FROM seller_revenue) AS sold_by_seller,
                     (SELECT sum(units) FROM fraud_score) AS sold_by_buyer
              """),
          new Panel(
              "Stock of the best-selling items",
              """
              SELECT item_id, received, sold, available, in_carts
              FROM item_stock ORDER BY sold DESC, item_id LIMIT 3
              """),
          new Panel(
              "Revenue of the top sellers",
              """
              SELECT seller_id, orders, revenue
              FROM top_sellers ORDER BY revenue DESC, seller_id LIMIT 3
              """),
          new Panel(
              "Fraud scores of the most suspect buyers",
              """
              SELECT buyer_id, orders, refunds, countries, score
              FROM fraud_score ORDER BY score DESC, buyer_id LIMIT 3
              """));

  private final ClusterDescription cluster;
  private final List<NodeStatus> nodes;
  private int gateway;

  DemoFigures(ClusterDescription cluster, List<NodeStatus> nodes) {
    this.cluster = cluster;
    this.nodes = nodes;
  }

  void show() {
    StringBuilder screen = new StringBuilder();
    boolean terminal =
        Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
    screen.append(terminal ? CLEAR_SCREEN : "\n");
    try (Connection connection =
            LocalSql.connect(requireNonNull(nodes.get(gateway).sqlPort()), QUERY_TIMEOUT);
        var statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      for (Panel panel : PANELS) {
        try (ResultSet rows = statement.executeQuery(panel.query())) {
          screen.append(panel.title()).append('\n').append(table(rows));
        }
      }
    } catch (SQLException e) {
      screen.append(
          "No figures from %s: %s%n".formatted(nodes.get(gateway).name(), e.getMessage()));
      gateway = (gateway + 1) % nodes.size();
    }
    screen.append("\nThe console is at ").append(cluster.consoleUrl());
    screen.append("\nQuery it yourself (Ctrl-C here ends the demo):\n  ");
    screen.append(cluster.psqlCommand()).append(" -c 'SELECT * FROM top_sellers LIMIT 5'");
    System.out.println(screen);
  }

  private static String table(ResultSet rows) throws SQLException {
    StringBuilder table = new StringBuilder();
    ResultSetMetaData columns = rows.getMetaData();
    for (int i = 1; i <= columns.getColumnCount(); i++) {
      table.append(cell(columns.getColumnLabel(i)));
    }
    while (rows.next()) {
      table.append('\n');
      for (int i = 1; i <= columns.getColumnCount(); i++) {
        table.append(cell(rows.getString(i)));
      }
    }
    return table.append('\n').toString();
  }

  private static String cell(@Nullable String value) {
    return "%15s".formatted(Objects.toString(value, "-"));
  }
}
