package io.tidemark.server.demo;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.regex.Pattern;

/** The Marrowgate example, with the built-in generator in Kafka's place. */
public final class DemoPipelines {
  private static final Pattern KAFKA_OPTIONS =
      Pattern.compile("WITH \\(connector = 'kafka'.*topic = ('\\w+').*\\)");

  private DemoPipelines() {}

  public static void create(Connection connection, int eventsPerSecond)
      throws IOException, SQLException {
    String options =
        "WITH (connector = 'marketplace', stream = $1, rate = '%d', start = '%s')"
            .formatted(eventsPerSecond, Instant.now());
    try (var statement = connection.createStatement()) {
      statement.execute(KAFKA_OPTIONS.matcher(resource("sources.sql")).replaceAll(options));
      statement.execute(resource("views.sql"));
    }
  }

  private static String resource(String name) throws IOException {
    try (InputStream in = requireNonNull(DemoPipelines.class.getResourceAsStream(name), name)) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
