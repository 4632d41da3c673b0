package io.tidemark.gateway.copy;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.text.Zone;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;

/** The options of one COPY, with PostgreSQL's defaults. */
public record CopyOptions(
    Format format,
    Header heading,
    byte delimiter,
    byte quote,
    byte escape,
    byte[] nullText,
    Charset encoding) {
  private static final List<String> KNOWN =
      List.of("format", "header", "delimiter", "null", "quote", "escape", "encoding", "freeze");

  /** How the rows are written. */
  public enum Format {
    TEXT,
    CSV,
    BINARY
  }

  /** What the HEADER option says of the first line. */
  public enum Header {
    UNSTATED,
    ABSENT,
    PRESENT,
    MATCH
  }

  /** Checks the options as they were written. */
  public static CopyOptions of(Map<String, String> options) {
    for (String name : new TreeSet<>(options.keySet())) {
      if (!KNOWN.contains(name)) {
        throw SqlException.unsupported("the COPY option " + name);
      }
    }
    Format format = format(options.getOrDefault("format", "text"));
    boolean csv = format == Format.CSV;
    for (String name : List.of("delimiter", "null")) {
      if (format == Format.BINARY && options.containsKey(name)) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR,
            "cannot specify %s in BINARY mode".formatted(name.toUpperCase(Locale.ROOT)));
      }
    }
    if (!csv && (options.containsKey("quote") || options.containsKey("escape"))) {
      throw SqlException.unsupported("QUOTE or ESCAPE outside CSV mode");
    }
    byte delimiter = character(options, "delimiter", (byte) (csv ? ',' : '\t'));
    byte quote = character(options, "quote", (byte) '"');
    String nullText = options.getOrDefault("null", csv ? "" : "\\N");
    if (csv ? delimiter == quote : Character.toString(delimiter).matches("[\\\\.a-z0-9]")) {
      throw invalid("COPY delimiter cannot be \"" + (char) delimiter + "\"");
    }
    if (nullText.chars().anyMatch(c -> c == delimiter || c == '\n' || c == '\r')) {
      throw invalid("COPY null representation cannot hold the delimiter or a line break");
    }
    CopyOptions all =
        new CopyOptions(
            format,
            options.containsKey("header") ? heading(options.get("header")) : Header.UNSTATED,
            delimiter,
            quote,
            character(options, "escape", quote),
            nullText.getBytes(StandardCharsets.UTF_8),
            Encodings.named(options.getOrDefault("encoding", "utf8")));
    if (all.binary() && (all.header() || !all.isUtf8())) {
      throw SqlException.unsupported("HEADER or ENCODING in BINARY mode");
    }
    return all;
  }

  /** Returns what reads data of this kind. */
  public CopyInput reader(CopiedRows rows, Zone zone) {
    return switch (format) {
      case TEXT, CSV -> new CopyReader(this, rows, zone);
      case BINARY -> new BinaryCopyReader(rows);
    };
  }

  public boolean binary() {
    return format == Format.BINARY;
  }

  public boolean csv() {
    return format == Format.CSV;
  }

  boolean isUtf8() {
    return encoding.equals(StandardCharsets.UTF_8);
  }

  boolean header() {
    return heading == Header.PRESENT || heading == Header.MATCH;
  }

  boolean meansNull(byte[] bytes, int from, int to) {
    return Arrays.equals(bytes, from, to, nullText, 0, nullText.length);
  }

  private static Format format(String format) {
    return switch (format.toLowerCase(Locale.ROOT)) {
      case "csv" -> Format.CSV;
      case "text" -> Format.TEXT;
      case "binary" -> Format.BINARY;
      case "parquet" ->
          throw SqlException.unsupported("FORMAT parquet without an s3:// or file:// URL");
      default -> throw invalid("COPY format \"" + format + "\" not recognized");
    };
  }

  private static Header heading(String value) {
    return switch (value.toLowerCase(Locale.ROOT)) {
      case "", "true", "on", "1" -> Header.PRESENT;
      case "false", "off", "0" -> Header.ABSENT;
      case "match" -> Header.MATCH;
      default -> throw SqlException.unsupported("COPY with HEADER " + value);
    };
  }

  private static byte character(Map<String, String> options, String name, byte otherwise) {
    String value = options.get(name);
    if (value == null) {
      return otherwise;
    }
    if (!value.matches("[\\p{ASCII}&&[^\\r\\n]]")) {
      throw invalid("COPY " + name + " must be a single one-byte character, and no line break");
    }
    return (byte) value.charAt(0);
  }

  private static SqlException invalid(String message) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
