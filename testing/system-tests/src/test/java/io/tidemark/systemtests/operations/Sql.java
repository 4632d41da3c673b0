package io.tidemark.systemtests.operations;

import static io.tidemark.testkit.Waiting.eventually;
import static org.hamcrest.Matchers.equalTo;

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

  /** Repeats a query until it gives the value. */
  static void await(Connection connection, String query, String value) {
    eventually().alias(query).until(() -> run(connection, query), equalTo(value));
  }
}
