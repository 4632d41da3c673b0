package io.tidemark.systemtests.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.SoftAssertions;

/** Runs prepared statements, and gives the same parameter to each that takes one. */
record PreparedAnswers(Object parameter) {
  /** Expects PostgreSQL's answer to each line of a resource, in each mode of the driver. */
  void compare(Servers servers, String resource, List<String> modes, SoftAssertions softly)
      throws IOException, SQLException {
    try (InputStream file = requireNonNull(getClass().getResourceAsStream(resource))) {
      List<String> statements = new String(file.readAllBytes(), UTF_8).lines().toList();
      for (String mode : modes) {
        try (Connection ours = DriverManager.getConnection(servers.cluster().jdbcUrl(0) + mode);
            Connection theirs = DriverManager.getConnection(servers.postgres().jdbcUrl() + mode)) {
          for (String sql : statements) {
            softly
                .assertThat(answer(ours, sql))
                .as("%s: %s", mode, sql)
                .isEqualTo(answer(theirs, sql));
          }
        }
      }
    }
  }

  /** Returns the sorted rows with their types, or an error's code. */
  List<String> answer(Connection connection, String sql) {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      if (sql.contains("?")) {
        statement.setObject(1, parameter);
      }
      List<String> lines = new ArrayList<>();
      if (statement.execute()) {
        ResultSet rows = statement.getResultSet();
        while (rows.next()) {
          StringBuilder line = new StringBuilder();
          for (int i = 1; i <= rows.getMetaData().getColumnCount(); i++) {
            String type = rows.getMetaData().getColumnTypeName(i);
            // The driver's getString cannot read a bpchar in binary format.
            byte[] bytes = type.equals("bpchar") ? rows.getBytes(i) : null;
            line.append(
                "%s<%s>"
                    .formatted(type, bytes == null ? rows.getString(i) : new String(bytes, UTF_8)));
          }
          lines.add(line.toString());
        }
      }
      return lines.stream().sorted().toList();
    } catch (SQLException e) {
      return List.of(e.getSQLState());
    }
  }
}
