package io.tidemark.connectors;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads the options of {@code CREATE SOURCE}, and notices those that nobody asked for. */
public final class SourceOptions {
  private static final Pattern MAY_HOLD_LOGIN = Pattern.compile("[@=]|-----BEGIN");

  private final Map<String, String> values;
  private final Set<String> known = new TreeSet<>();

  public SourceOptions(Map<String, String> values) {
    this.values = new TreeMap<>(values);
  }

  public Optional<String> optionalText(String name) {
    known.add(name);
    return Optional.ofNullable(values.get(name));
  }

  public String text(String name) {
    return optionalText(name).orElseThrow(() -> error("option \"" + name + "\" is required"));
  }

  /**
   * Reads one of a few words, in either case, and returns it as it is listed. The first is the
   * default.
   */
  public String choice(String name, String... words) {
    String given = optionalText(name).orElse(words[0]);
    return Stream.of(words)
        .filter(given::equalsIgnoreCase)
        .findFirst()
        .orElseThrow(() -> invalid(name, "one of " + String.join(", ", words)));
  }

  public long number(String name, long fallback, long min, long max) {
    String expected = "an integer from " + min + " to " + max;
    try {
      long value = optionalText(name).map(Long::parseLong).orElse(fallback);
      if (value < min || value > max) {
        throw invalid(name, expected);
      }
      return value;
    } catch (NumberFormatException _) {
      throw invalid(name, expected);
    }
  }

  /** Reads a required instant after 1970, as ISO 8601 text or as milliseconds since then. */
  public long instantMillis(String name) {
    String text = text(name);
    String expected = "an instant such as 2027-01-04T22:00:00Z, or milliseconds since 1970";
    try {
      long millis =
          text.matches("\\d{1,15}") ? Long.parseLong(text) : Instant.parse(text).toEpochMilli();
      if (millis < 0) {
        throw invalid(name, expected);
      }
      return millis;
    } catch (DateTimeParseException | ArithmeticException _) {
      throw invalid(name, expected);
    }
  }

  public SqlException invalid(String name, String expected) {
    String value = String.valueOf(values.get(name));
    // A login is sometimes written into an address, or a whole JAAS entry into another option.
    String shown =
        name.startsWith("sasl_") || MAY_HOLD_LOGIN.matcher(value).find()
            ? ""
            : "\"" + value + "\" ";
    return error("invalid value %sfor option \"%s\": expected %s".formatted(shown, name, expected));
  }

  public void refuseUnknown() {
    for (String name : values.keySet()) {
      if (!known.contains(name)) {
        throw error(
            "unknown option \"%s\"; this connector takes %s"
                .formatted(name, String.join(", ", known)));
      }
    }
  }

  public static SqlException error(String message) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
