package io.tidemark.systemtests.operations;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/** Runs single statements. */
final class Sql {
  private Sql() {}

  /** Returns the first value of the result, if there is one. */
  static String run(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      if (!statement.execute(sql)) {
        return "";
      }
      ResultSet rows = statement.getResultSet();
      return rows.next() ? rows.getString(1) : "";
    }
  }

  /** Repeats a query until it gives the value. The test's own timeout ends the wait. */
  static void await(Connection connection, String query, String value)
      throws SQLException, InterruptedException {
    while (!value.equals(run(connection, query))) {
      Thread.sleep(50);
    }
  }
}
