package io.tidemark.bench.load;

import io.tidemark.testkit.Commands;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads Marrowgate's SQL from the examples folder. */
public final class Scripts {
  private Scripts() {}

  public static List<String> sources(String brokers) {
    return statements(read("sources.sql").replace(":'brokers'", "'" + brokers + "'"));
  }

  public static List<String> views() {
    return statements(read("views.sql"));
  }

  /** Returns the query whose comment starts with this name. */
  public static String query(String name) {
    Matcher labelled = Pattern.compile("(?m)^-- " + name + ",[^;]*").matcher(read("queries.sql"));
    if (!labelled.find()) {
      throw new IllegalArgumentException("queries.sql has no query " + name);
    }
    return statements(labelled.group()).getFirst();
  }

  private static List<String> statements(String script) {
    return Stream.of(script.replaceAll("--.*", "").split(";", -1))
        .map(String::strip)
        .filter(statement -> !statement.isEmpty())
        .toList();
  }

  private static String read(String name) {
    try {
      return Files.readString(Commands.home().resolve("examples/marrowgate").resolve(name));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
