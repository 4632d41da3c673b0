package io.tidemark.bench.archive;

import static java.util.Objects.requireNonNull;

import io.tidemark.bench.backlog.Topic;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.stream.IntStream;

/** Has DuckDB write a topic's orders as Parquet, with its defaults. */
final class OrderFiles {
  private static final String COLUMNS =
      "{order_id: BIGINT, ts: TIMESTAMPTZ, buyer_id: BIGINT, seller_id: BIGINT, item_id: BIGINT, kind: TEXT,"
          + " quantity: INTEGER, unit_price: 'DECIMAL(12, 2)', country: TEXT}";

  private OrderFiles() {}

  /** Writes a file for each partition. */
  static void write(Topic orders, Path folder) throws IOException {
    Files.createDirectories(folder);
    IntStream.range(0, orders.partitions())
        .parallel()
        .forEach(partition -> {
          try {
            write(orders, partition, folder);
          } catch (IOException | SQLException e) {
            throw new IllegalStateException("cannot write the files in " + folder, e);
          }
        });
  }

  private static void write(Topic orders, int partition, Path folder)
      throws IOException, SQLException {
    Path json = folder.resolve(partition + ".json");
    try (PrintStream out = new PrintStream(new BufferedOutputStream(Files.newOutputStream(json)))) {
      orders.generate(
          partition,
          (_, _, value) -> {
            out.writeBytes(requireNonNull(value));
            out.write('\n');
          });
    }
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        Statement sql = duck.createStatement()) {
      sql.execute("SET threads = 1");
      sql.execute(
          "COPY (FROM read_json('%s', columns = %s)) TO '%s'"
              .formatted(json, COLUMNS, folder.resolve(partition + ".parquet")));
    }
    Files.delete(json);
  }
}
