package io.tidemark.systemtests.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The type {@code char(n)}, beside PostgreSQL. */
class PaddedTextTest {
  private static final List<String> MODES =
      List.of(
          "&preferQueryMode=simple",
          "&stringtype=unspecified",
          "&prepareThreshold=-1&binaryTransferEnable=1042");

  @Test
  void statementsGivePostgresAnswers(@TempDir Path dir) throws IOException, SQLException {
    SoftAssertions softly = new SoftAssertions();
    try (Servers servers = Servers.start(dir);
        InputStream file =
            requireNonNull(getClass().getResourceAsStream("padded-statements.txt"))) {
      List<String> statements = new String(file.readAllBytes(), UTF_8).lines().toList();
      for (String mode : MODES) {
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
      try (Connection untyped =
          DriverManager.getConnection(servers.cluster().jdbcUrl(0) + "&stringtype=unspecified")) {
        answer(untyped, "create table q (id int, c char(3), d char(5), t text)");
        answer(untyped, "insert into q values (1, 'a', 'a', 'a')");
        for (String condition : List.of("c = ? and t = $1", "d = ? and length($1) = 1")) {
          softly
              .assertThat(answer(untyped, "select id from q where " + condition))
              .as(condition)
              .containsExactly("0A000");
        }
      }
    }
    softly.assertAll();
  }

  /** Returns the sorted rows with their types, or an error's code. */
  private static List<String> answer(Connection connection, String sql) {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      if (sql.contains("?")) {
        statement.setString(1, "a ");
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
