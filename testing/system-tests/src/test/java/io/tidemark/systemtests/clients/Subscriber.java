package io.tidemark.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** Applies a subscription's rows, which it fetches with pgjdbc, to a copy of the result. */
final class Subscriber implements AutoCloseable {
  final List<String> rows = new ArrayList<>();
  long epoch;
  private final Connection connection;
  private final ResultSet stream;

  Subscriber(Connection connection, String sql) throws SQLException {
    this.connection = connection;
    connection.setAutoCommit(false);
    PreparedStatement statement = connection.prepareStatement(sql);
    statement.setFetchSize(1000);
    stream = statement.executeQuery();
  }

  /** Returns the sorted rows of a query at a pinned epoch. */
  static List<String> rowsAt(Connection connection, long epoch, String query) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET read_epoch = " + epoch);
      List<String> rows = new ArrayList<>();
      try (ResultSet result = statement.executeQuery(query)) {
        while (result.next()) {
          rows.add(row(result, 1));
        }
      }
      statement.execute("RESET read_epoch");
      return rows.stream().sorted().toList();
    }
  }

  /** Reads up to a row of one kind at this epoch or a later one, and returns the sorted result. */
  List<String> until(String kind, long leastEpoch) throws SQLException {
    while (stream.next()) {
      assertThat(stream.getLong("tm_epoch")).isGreaterThanOrEqualTo(epoch);
      epoch = stream.getLong("tm_epoch");
      String change = stream.getString("tm_change");
      if (change.equals("insert")) {
        rows.add(row(stream, 3));
      } else if (change.equals("delete")) {
        assertThat(rows.remove(row(stream, 3))).as("a deleted row was there").isTrue();
      } else if (change.equals(kind) && epoch >= leastEpoch) {
        return rows.stream().sorted().toList();
      }
    }
    throw new AssertionError("the stream ended without an error");
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }

  private static String row(ResultSet result, int firstColumn) throws SQLException {
    List<String> values = new ArrayList<>();
    for (int i = firstColumn; i <= result.getMetaData().getColumnCount(); i++) {
      values.add(result.getString(i));
    }
    return String.join(" ", values);
  }
}
