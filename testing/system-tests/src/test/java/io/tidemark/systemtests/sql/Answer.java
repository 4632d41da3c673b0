package io.tidemark.systemtests.sql;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.postgresql.core.Oid;
import org.postgresql.jdbc.PgResultSet;

/** What a server says to a statement. */
sealed interface Answer {
  /** The values as the server spells them, with "NULL" for null. A write has one: its count. */
  record Rows(List<String> types, List<List<String>> rows) implements Answer {
    /** Returns the rows in a fixed order, and with 1.0 for 1.00: equal rows may show either. */
    Answer canonical() {
      return new Rows(
              types,
              rows.stream()
                  .map(row -> row.stream().map(Rows::withoutTrailingZeros).toList())
                  .toList())
          .sorted();
    }

    private static String withoutTrailingZeros(String value) {
      return value.matches("-?\\d+\\.\\d+") ? value.replaceFirst("\\.?0*$", "") : value;
    }
  }

  record Failure(String state, String message) implements Answer {}

  /** Says whether it is anything but the request to try again soon. */
  default boolean isFinal() {
    return !(this instanceof Failure failure && failure.state().equals("57P03"));
  }

  /** Returns this answer with its rows in a fixed order. */
  default Answer sorted() {
    return this instanceof Rows(var types, var rows)
        ? new Rows(types, rows.stream().sorted(Comparator.comparing(List::toString)).toList())
        : this;
  }

  /** Returns whether the statement is outside the supported SQL or its documented limits. */
  default boolean isRefusal() {
    return this instanceof Failure failure && Set.of("0A000", "54001").contains(failure.state());
  }

  static Answer of(Connection connection, String sql) {
    try (Statement statement = connection.createStatement()) {
      return statement.execute(sql)
          ? read(statement.getResultSet())
          : new Rows(List.of(), List.of(List.of(Integer.toString(statement.getUpdateCount()))));
    } catch (SQLException e) {
      return new Failure(e.getSQLState(), String.valueOf(e.getMessage()));
    }
  }

  private static Rows read(ResultSet result) throws SQLException {
    List<String> types = new ArrayList<>();
    for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
      types.add(Oid.toString(result.unwrap(PgResultSet.class).getColumnOID(column)));
    }
    List<List<String>> rows = new ArrayList<>();
    while (result.next()) {
      List<String> row = new ArrayList<>();
      for (int column = 1; column <= types.size(); column++) {
        row.add(Objects.requireNonNullElse(result.getString(column), "NULL"));
      }
      rows.add(row);
    }
    return new Rows(types, rows);
  }
}
