package io.tidemark.connectors.postgres;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** Runs statements upstream. */
final class Queries {
  private Queries() {}

  interface RowMapper<T> {
    T map(ResultSet row) throws SQLException;
  }

  static void run(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(sql);
    }
  }

  static <T> List<T> all(Connection connection, String sql, RowMapper<T> mapper, Object... values)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int i = 0; i < values.length; i++) {
        statement.setObject(i + 1, values[i]);
      }
      List<T> found = new ArrayList<>();
      try (ResultSet rows = statement.executeQuery()) {
        while (rows.next()) {
          found.add(mapper.map(rows));
        }
      }
      return found;
    }
  }

  /** Returns the number that a query of one row has first, or 0 for NULL. */
  static long number(Connection connection, String sql, Object... values) throws SQLException {
    return all(connection, sql, row -> row.getLong(1), values).getFirst();
  }

  static String identifier(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  static String literal(String text) {
    return "E'" + text.replace("\\", "\\\\").replace("'", "''") + "'";
  }

  static String reasonOf(Throwable failure) {
    return String.valueOf(failure.getMessage()).replaceAll("\\s*\\R\\s*", " ");
  }

  /**
   * Returns whether a failure is one of the connection, of a restart, of a passing shortage, or of
   * a race for a lock or a slot.
   */
  static boolean passes(SQLException failure) {
    String state = failure.getSQLState();
    return state == null || state.matches("08...|53[12]00|57...|40...|55P03|42710");
  }

  /** Returns whether a value is at fault, such as one that has no form in UTF-8. */
  static boolean isOfData(SQLException failure) {
    return String.valueOf(failure.getSQLState()).startsWith("22");
  }

  /** Says that the source cannot go on, or that a table cannot be followed. */
  static SqlException refusal(String message) {
    return new SqlException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, message);
  }
}
