package io.tidemark.bench.load;

import io.tidemark.bench.wire.Gateway;
import io.tidemark.connectors.marketplace.EventStream;
import io.tidemark.connectors.marketplace.Marketplace;
import io.tidemark.connectors.marketplace.Schedule;
import io.tidemark.testkit.Commands;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads SQL from the checkout: Marrowgate's, unless a file is named. */
public final class Scripts {
  private static final String MARROWGATE = "examples/marrowgate/";

  private Scripts() {}

  public static List<String> sources(String brokers) {
    return of(MARROWGATE + "sources.sql", brokers);
  }

  /** Returns the sources of nested events, and the plain views that flatten them. */
  public static List<String> nestedSources(String brokers) {
    return of(MARROWGATE + "nested-sources.sql", brokers);
  }

  /** Returns a view that reads those plain views in place of the sources. */
  public static String overNestedSources(String view) {
    return view.replaceAll("\\b(FROM|JOIN) (orders|carts|stock_moves)\\b", "$1 flat_$2");
  }

  /** Returns the statements of a file in the checkout, with {@code :'brokers'} filled in. */
  public static List<String> of(String file, String brokers) {
    return statements(read(file).replace(":'brokers'", "'" + brokers + "'"));
  }

  /** Returns the sources with the built-in generator in Kafka's place. */
  public static List<String> generatedSources(long seed, Marketplace marketplace) {
    Schedule schedule = marketplace.schedule();
    Marketplace.Population keys = marketplace.population();
    String options =
        "WITH (connector = 'marketplace', stream = $1, seed = '%d', start = '%d', rate = '%d', partitions = '%d', items = '%d', sellers = '%d', buyers = '%d')"
            .formatted(
                seed,
                schedule.startMillis(),
                schedule.rate(),
                schedule.partitions(),
                keys.items(),
                keys.sellers(),
                keys.buyers());
    return sources("").stream()
        .map(sql -> sql.replaceFirst("WITH .*topic = ('\\w+').*", options))
        .toList();
  }

  /** Pauses or resumes all of the main job's sources. */
  public static void alterSources(Gateway gateway, String action) throws SQLException {
    try (Connection connection = gateway.connect(Duration.ofMinutes(1))) {
      alterSources(connection, action);
    }
  }

  public static void alterSources(Connection connection, String action) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      for (EventStream stream : EventStream.values()) {
        statement.execute("ALTER SOURCE " + stream.sqlName() + " " + action);
      }
    }
  }

  /**
   * Runs a statement, and returns the first value of its result, or an empty text if it has none.
   */
  public static String value(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return statement.execute(sql) && statement.getResultSet().next()
          ? statement.getResultSet().getString(1)
          : "";
    }
  }

  public static List<String> views() {
    return statements(read(MARROWGATE + "views.sql"));
  }

  /** Returns the main job's views, and perhaps those of the dashboards. */
  public static List<String> views(boolean dashboards) {
    return dashboards
        ? statements(read(MARROWGATE + "views.sql") + read(MARROWGATE + "dashboards.sql"))
        : views();
  }

  /** Returns the sources and then the views. */
  public static List<String> mainJob(String brokers) {
    return Stream.concat(sources(brokers).stream(), views().stream()).toList();
  }

  /** Returns the query whose comment starts with this name. */
  public static String query(String name) {
    Matcher labelled =
        Pattern.compile("(?m)^-- " + name + ",[^;]*")
            .matcher(read(MARROWGATE + "queries.sql") + read(MARROWGATE + "dashboard-queries.sql"));
    if (!labelled.find()) {
      throw new IllegalArgumentException("no example has the query " + name);
    }
    return statements(labelled.group()).getFirst();
  }

  private static List<String> statements(String script) {
    return Stream.of(script.replaceAll("--.*", "").split("(?m); *$", -1))
        .map(String::strip)
        .filter(statement -> !statement.isEmpty())
        .toList();
  }

  private static String read(String file) {
    try {
      return Files.readString(Commands.home().resolve(file));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
