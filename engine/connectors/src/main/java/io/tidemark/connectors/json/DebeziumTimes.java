package io.tidemark.connectors.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidemark.connectors.avro.AvroToJson;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Knows the dates and times that Debezium spells in a way that PostgreSQL does not read. */
final class DebeziumTimes {
  private static final String LAST_NANOSECOND = "2262-04-11T23:47:16.854775807";

  // Under time.precision.mode = isostring, and the ends of a long's range under nanoseconds.
  private static final Set<String> INFINITY =
      Set.of("+292278994-08-16T23:00:00Z", "+5877611-06-21Z", LAST_NANOSECOND);
  private static final Set<String> MINUS_INFINITY =
      Set.of("-292275055-05-16T23:00:00Z", "-5877611-06-22Z", "1677-09-21T00:12:43.145224192");

  private static final Pattern SIGNED_YEAR = Pattern.compile("[-+]\\d{4,9}-.*|0000-.*");

  private DebeziumTimes() {}

  /** Returns PostgreSQL's spelling, or null if the text needs no other. */
  static @Nullable String respelled(byte[] bytes, int from, int length) {
    if (length != LAST_NANOSECOND.length() && (length == 0 || bytes[from] > '0')) {
      return null;
    }
    String text = new String(bytes, from, length, ISO_8859_1);
    if (INFINITY.contains(text) || MINUS_INFINITY.contains(text)) {
      return INFINITY.contains(text) ? "infinity" : "-infinity";
    }
    return SIGNED_YEAR.matcher(text).matches() ? AvroToJson.withEra(text) : null;
  }
}
