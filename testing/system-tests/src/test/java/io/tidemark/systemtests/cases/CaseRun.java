package io.tidemark.systemtests.cases;

import static io.tidemark.testkit.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.tidemark.systemtests.recovery.Rows;
import io.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.StringJoiner;
import java.util.TimeZone;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.PGConnection;

/** Takes the steps of one case on one connection, and in the end drops what they created. */
final class CaseRun implements AutoCloseable {
  private static final int TIMEOUT_SECONDS = 60;
  private static final Pattern CREATION =
      Pattern.compile(
          "(?i)CREATE (?:OR REPLACE )?(SCHEMA|SOURCE|TABLE|(?:MATERIALIZED )?VIEW) (?:IF NOT EXISTS )?((?:\"[^\"]+\"|[\\w.])+)");

  private final LocalCluster cluster;
  private final Topics topics;
  private final List<String> drops = new ArrayList<>();
  private Connection connection;

  CaseRun(LocalCluster cluster, Topics topics) throws SQLException {
    this.cluster = cluster;
    this.topics = topics;
    connection = connect("TimeZone=UTC");
  }

  void take(Step step) throws Exception {
    switch (step.verb()) {
      case "sql" -> execute(step.text(), step.rows());
      case "error" ->
          assertThatExceptionOfType(SQLException.class)
              .isThrownBy(() -> {
                awaitRecords();
                execute(step.tail(), List.of());
              })
              .satisfies(e -> {
                assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo(step.head());
                step.rows().forEach(words -> assertThat(e.getMessage()).contains(words));
              });
      case "query" -> {
        awaitRecords();
        assertThat(rowsOf(step.text())).containsExactlyInAnyOrderElementsOf(step.rows());
      }
      case "await" -> awaitRows(step);
      case "send" -> topics.send(step.head(), step.tail());
      case "schema" -> topics.register(step.head(), step.tail());
      case "connect" -> {
        connection.close();
        connection = connect(step.text());
      }
      default -> throw new IllegalArgumentException("there is no step " + step.verb());
    }
  }

  @Override
  public void close() throws SQLException {
    topics.close();
    connection.close();
    try (Connection fresh = cluster.connect(0);
        Statement statement = fresh.createStatement()) {
      for (String drop : drops.reversed()) {
        statement.execute(drop);
      }
    }
  }

  private Connection connect(String parameters) throws SQLException {
    TimeZone usual = TimeZone.getDefault();
    StringJoiner options = new StringJoiner(" ");
    try {
      TimeZone.setDefault(TimeZone.getTimeZone("UTC"));
      for (String parameter : parameters.split(" ", -1)) {
        if (parameter.startsWith("TimeZone=")) {
          // The driver always sends the zone of its JVM.
          TimeZone.setDefault(TimeZone.getTimeZone(parameter.substring("TimeZone=".length())));
        } else {
          options.add("-c " + parameter);
        }
      }
      Properties properties = new Properties();
      properties.setProperty("preferQueryMode", "simple");
      properties.setProperty("socketTimeout", Integer.toString(TIMEOUT_SECONDS));
      if (options.length() > 0) {
        properties.setProperty("options", options.toString());
      }
      return DriverManager.getConnection(cluster.jdbcUrl(0), properties);
    } finally {
      TimeZone.setDefault(usual);
    }
  }

  private void execute(String text, List<String> input) throws SQLException, IOException {
    String sql = topics.resolve(text);
    if (!input.isEmpty()) {
      StringReader lines = new StringReader(String.join("\n", input) + "\n");
      connection.unwrap(PGConnection.class).getCopyAPI().copyIn(sql, lines);
      return;
    }
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(sql);
    }
    for (Matcher made = CREATION.matcher(sql); made.find(); ) {
      drops.add("DROP %s IF EXISTS %s CASCADE".formatted(made.group(1), made.group(2)));
    }
  }

  private void awaitRows(Step step) {
    eventually()
        .atMost(Duration.ofSeconds(TIMEOUT_SECONDS))
        .untilAsserted(() -> assertThat(rowsOf(step.text())).isEqualTo(step.rows()));
  }

  private void awaitRecords() throws SQLException {
    for (Map.Entry<String, Long> last : topics.lastOffsets().entrySet()) {
      if (Rows.of(connection, "SELECT name FROM tidemark.sources").contains(last.getKey())) {
        rowsOf("SELECT wait_for_offset('%s', 0, %d)".formatted(last.getKey(), last.getValue()));
      }
    }
  }

  private List<String> rowsOf(String query) throws SQLException {
    List<String> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      ResultSet result = statement.executeQuery(query);
      while (result.next()) {
        StringJoiner row = new StringJoiner(" | ");
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          row.add(Objects.toString(result.getString(column), "NULL"));
        }
        rows.add(row.toString());
      }
    }
    return rows;
  }
}
