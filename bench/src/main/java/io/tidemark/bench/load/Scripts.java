package io.tidemark.bench.load;

import io.tidemark.testkit.Commands;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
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

  /** Returns the statements of a file in the checkout, with {@code :'brokers'} filled in. */
  public static List<String> of(String file, String brokers) {
    return statements(read(file).replace(":'brokers'", "'" + brokers + "'"));
  }

  public static List<String> views() {
    return statements(read(MARROWGATE + "views.sql"));
  }

  /** Returns the sources and then the views. */
  public static List<String> mainJob(String brokers) {
    return Stream.concat(sources(brokers).stream(), views().stream()).toList();
  }

  /** Returns the query whose comment starts with this name. */
  public static String query(String name) {
    Matcher labelled =
        Pattern.compile("(?m)^-- " + name + ",[^;]*").matcher(read(MARROWGATE + "queries.sql"));
    if (!labelled.find()) {
      throw new IllegalArgumentException("queries.sql has no query " + name);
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
