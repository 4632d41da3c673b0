package io.tidemark.fuzz;

import static java.util.Objects.requireNonNull;

import io.tidemark.testkit.PostgresServer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/** A scratch PostgreSQL with the tables of {@link FixedCluster}, which lasts as long as the JVM. */
final class Postgres {
  private static final Connection CONNECTION = start();

  private Postgres() {}

  /** Returns a query's rows as text, or nothing if PostgreSQL refuses it. */
  static Optional<List<List<@Nullable String>>> rows(String query) {
    try (Statement statement = CONNECTION.createStatement()) {
      statement.setEscapeProcessing(false);
      ResultSet result = statement.executeQuery(query);
      List<List<@Nullable String>> rows = new ArrayList<>();
      while (result.next()) {
        List<@Nullable String> row = new ArrayList<>();
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          row.add(result.getString(column));
        }
        rows.add(row);
      }
      return Optional.of(rows);
    } catch (SQLException e) {
      if (String.valueOf(e.getSQLState()).startsWith("08")) {
        throw new IllegalStateException("lost PostgreSQL", e);
      }
      return Optional.empty();
    }
  }

  /** Returns how PostgreSQL writes the value that it reads from a text, if it reads one. */
  static Optional<String> canonical(String type, String text) {
    return rows("SELECT '%s'::%s".formatted(text.replace("'", "''"), type))
        .map(rows -> requireNonNull(rows.getFirst().getFirst()));
  }

  /** Returns the rows of so many columns of text that PostgreSQL loads, if it loads any. */
  static Optional<List<List<@Nullable String>>> copy(
      int columns, Map<String, String> options, byte[] data) {
    String names = columns == 1 ? "a" : "a, b";
    String with =
        options.entrySet().stream()
            .map(option -> "\"%s\" '%s'".formatted(option.getKey(), option.getValue()))
            .collect(Collectors.joining(", "));
    try {
      CONNECTION
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn(
              "COPY loaded (%s) FROM STDIN (%s)".formatted(names, with),
              new ByteArrayInputStream(data));
    } catch (SQLException | IOException refusal) {
      return Optional.empty();
    }
    return rows(
        "WITH gone AS (DELETE FROM loaded RETURNING *) SELECT %s FROM gone ORDER BY n"
            .formatted(names));
  }

  private static Connection start() {
    try {
      Connection connection =
          DriverManager.getConnection(PostgresServer.start().jdbcUrl() + "&preferQueryMode=simple");
      try (Statement setup = connection.createStatement()) {
        for (FixedCluster.Sample table : FixedCluster.SAMPLES) {
          setup.execute(table.definition());
          setup.execute("INSERT INTO %s %s".formatted(table.name(), table.values()));
        }
        setup.execute("CREATE TEMP TABLE loaded (n serial, a text, b text)");
        setup.execute(
            "SET TIME ZONE 'UTC'; SET statement_timeout = '1s'; SET default_transaction_read_only = on");
      }
      return connection;
    } catch (IOException | SQLException e) {
      throw new IllegalStateException("cannot start PostgreSQL", e);
    }
  }
}
