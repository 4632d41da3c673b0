package io.tidemark.bench.queries;

import io.tidemark.bench.load.Scripts;
import io.tidemark.bench.watch.EpochWatcher;
import io.tidemark.bench.watch.Offsets;
import io.tidemark.bench.wire.Gateway;
import io.tidemark.connectors.marketplace.Marketplace;
import io.tidemark.connectors.marketplace.Schedule;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyOut;

/**
 * Fills the views of the main job and the dashboards, stops their sources, and gives PostgreSQL the
 * same rows.
 */
final class SameRows {
  private static final int PARTITIONS = 64;
  private static final Duration PATIENCE = Duration.ofMinutes(5);
  private static final Duration HISTORY = Duration.ofHours(24);
  private static final Map<String, String> KEYS =
      Map.of(
          "item_stock", "item_id",
          "seller_revenue", "seller_id",
          "seller_hourly", "seller_id, hour_start",
          "top_sellers", "seller_id",
          "fraud_score", "buyer_id",
          "market_totals", "orders",
          "country_sales", "country",
          "country_minutes", "country, minute_start",
          "storefront_countries", "storefront, country",
          "warehouse_traffic", "warehouse_id");

  private SameRows() {}

  /** Has the views take in about a day's events from the built-in generator. */
  static void fill(Gateway gateway, long seed, Marketplace.Population keys, long events)
      throws SQLException, InterruptedException {
    long nowMillis = System.currentTimeMillis();
    long rate = Math.ceilDiv(events, HISTORY.toSeconds());
    Schedule schedule = new Schedule(nowMillis - HISTORY.toMillis(), rate, PARTITIONS);
    try (Connection connection = gateway.connect(PATIENCE);
        Statement statement = connection.createStatement();
        EpochWatcher watcher = new EpochWatcher(List.of(gateway), PARTITIONS)) {
      for (String sql : Scripts.generatedSources(seed, new Marketplace(seed, schedule, keys))) {
        statement.execute(sql);
      }
      Scripts.alterSources(gateway, "PAUSE");
      for (String sql : Scripts.views(true)) {
        statement.execute(sql);
      }
      Scripts.alterSources(gateway, "RESUME");
      if (!watcher.awaitIncluding(Offsets.dueBy(schedule, nowMillis), PATIENCE)) {
        throw new IllegalStateException("the views stopped taking in events");
      }
      Scripts.alterSources(gateway, "PAUSE");
    }
  }

  static void copy(Connection tidemark, Connection postgres) throws SQLException {
    try (Statement statement = postgres.createStatement()) {
      for (var table : KEYS.entrySet()) {
        String name = table.getKey();
        statement.execute("CREATE TABLE %s (%s)".formatted(name, columnsOf(tidemark, name)));
        CopyOut from =
            tidemark.unwrap(PGConnection.class).getCopyAPI().copyOut("COPY " + name + " TO STDOUT");
        CopyIn to =
            postgres.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY " + name + " FROM STDIN");
        for (byte[] line; (line = from.readFromCopy()) != null; ) {
          to.writeToCopy(line, 0, line.length);
        }
        System.out.printf("%s has %,d rows%n", name, to.endCopy());
        statement.execute("ALTER TABLE %s ADD PRIMARY KEY (%s)".formatted(name, table.getValue()));
      }
      for (String sql : Scripts.views(true)) {
        if (sql.startsWith("CREATE INDEX")) {
          statement.execute(sql);
        }
      }
      statement.execute("VACUUM (FREEZE, ANALYZE)");
      statement.execute("CHECKPOINT");
    }
  }

  private static String columnsOf(Connection connection, String table) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet none = statement.executeQuery("SELECT * FROM " + table + " LIMIT 0")) {
      ResultSetMetaData shape = none.getMetaData();
      List<String> columns = new ArrayList<>();
      for (int i = 1; i <= shape.getColumnCount(); i++) {
        columns.add(shape.getColumnName(i) + " " + shape.getColumnTypeName(i));
      }
      return String.join(", ", columns);
    }
  }
}
