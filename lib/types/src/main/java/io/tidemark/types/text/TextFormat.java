package io.tidemark.types.text;

import static java.util.Objects.requireNonNull;

import io.tidemark.types.BytesVector;
import io.tidemark.types.CatalogType;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.DoubleVector;
import io.tidemark.types.Interval;
import io.tidemark.types.Json;
import io.tidemark.types.JsonParser;
import io.tidemark.types.LongVector;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.TimesOfDay;
import io.tidemark.types.Timestamps;
import io.tidemark.types.TypeNames;
import io.tidemark.types.Utf8;
import io.tidemark.types.Vector;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes values of every type as PostgreSQL does. The time zone is UTC unless one is
 * given.
 */
public final class TextFormat {
  private static final byte[][] USUAL_BOOLEANS = {
    "true".getBytes(StandardCharsets.UTF_8), "false".getBytes(StandardCharsets.UTF_8)
  };

  private TextFormat() {}

  /**
   * Appends one value, rounded to the type's scale and checked against its precision or length.
   * Numbers of up to 18 digits and ISO 8601 dates and timestamps allocate nothing.
   *
   * @throws SqlException if the text is no such value. Nothing is appended then.
   */
  public static void parse(SqlType type, byte[] utf8, int offset, int length, Vector into) {
    parse(type, utf8, offset, length, Zone.UTC, into);
  }

  /** Appends one value. A {@code timestamptz} without an offset is a local time of the zone. */
  public static void parse(
      SqlType type, byte[] utf8, int offset, int length, Zone zone, Vector into) {
    int end = offset + length;
    switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT ->
          ((LongVector) into).add(NumberText.parseInteger(type, utf8, offset, end));
      case NUMERIC -> NumberText.parseNumeric(type, utf8, offset, end, (DecimalVector) into);
      case TEXT, VARCHAR, UNKNOWN ->
          ((BytesVector) into).add(utf8, offset, Utf8.checkedLength(type, utf8, offset, end));
      case TIMESTAMP, TIMESTAMPTZ ->
          ((LongVector) into)
              .add(
                  Timestamps.round(
                      type, DateTimeText.parseTimestamp(type, utf8, offset, end, zone)));
      case UUID -> BinaryText.parseUuid(utf8, offset, end, (BytesVector) into);
      case BYTEA -> BinaryText.parseBytea(utf8, offset, end, (BytesVector) into);
      case JSONB -> ((ObjectVector) into).add(JsonParser.normalize(utf8, offset, end));
      case JSON -> {
        JsonParser.check(utf8, offset, end);
        ((BytesVector) into).add(utf8, offset, length);
      }
      case BOOLEAN -> ((LongVector) into).add(parseBoolean(utf8, offset, end) ? 1 : 0);
      case REAL, DOUBLE ->
          ((DoubleVector) into).add(NumberText.parseFloat(type, utf8, offset, end));
      case DATE -> ((LongVector) into).add(DateTimeText.parseDate(utf8, offset, end));
      case TIME ->
          ((LongVector) into)
              .add(TimesOfDay.of(type, DateTimeText.parseTime(string(utf8, offset, end))));
      case INTERVAL -> ((ObjectVector) into).add(IntervalText.parse(string(utf8, offset, end)));
      case ARRAY ->
          ((ObjectVector) into)
              .add(
                  ArrayText.parse(requireNonNull(type.element()), string(utf8, offset, end), zone));
    }
  }

  /** Appends one value, or NULL for null. */
  public static void parse(SqlType type, @Nullable String text, Vector into) {
    parse(type, text, Zone.UTC, into);
  }

  static void parse(SqlType type, @Nullable String text, Zone zone, Vector into) {
    if (text == null) {
      into.addNull();
    } else {
      byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
      parse(type, utf8, 0, utf8.length, zone, into);
    }
  }

  /** Returns a new vector that holds the one value, or NULL for null. */
  public static Vector parse(SqlType type, @Nullable String text) {
    return parse(type, text, Zone.UTC);
  }

  public static Vector parse(SqlType type, @Nullable String text, Zone zone) {
    Vector vector = Vector.of(type);
    parse(type, text, zone, vector);
    return vector;
  }

  /** Appends the text of one value as a new row, which is NULL for NULL. */
  public static void format(SqlType type, Vector vector, int row, BytesVector into) {
    format(type, vector, row, Zone.UTC, into);
  }

  public static void format(SqlType type, Vector vector, int row, Zone zone, BytesVector into) {
    if (vector.nulls[row]) {
      into.addNull();
      return;
    }
    switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT -> NumberText.format(longAt(vector, row), 0, into);
      case NUMERIC -> NumberText.format((DecimalVector) vector, row, into);
      case TEXT, UNKNOWN, JSON -> into.addFrom(vector, row);
      case VARCHAR -> {
        if (type.isPadded()) {
          into.add(Utf8.padded(type, ((BytesVector) vector).bytes(row)));
        } else {
          into.addFrom(vector, row);
        }
      }
      case JSONB -> {
        Json value = (Json) ((ObjectVector) vector).values[row];
        into.add(value.bytes, value.from, value.length());
      }
      case BOOLEAN -> into.add(longAt(vector, row) != 0 ? "t" : "f");
      case REAL, DOUBLE ->
          into.add(NumberText.formatFloat(type, ((DoubleVector) vector).values[row]));
      case DATE, TIMESTAMP, TIMESTAMPTZ ->
          DateTimeText.format(type, longAt(vector, row), zone, into);
      case TIME -> into.add(DateTimeText.formatTime(longAt(vector, row)));
      case UUID -> into.add(BinaryText.formatUuid(((BytesVector) vector).bytes(row)));
      case BYTEA -> into.add(BinaryText.formatBytea(((BytesVector) vector).bytes(row)));
      case INTERVAL ->
          into.add(IntervalText.format((Interval) ((ObjectVector) vector).values[row]));
      case ARRAY -> {
        Vector array = (Vector) ((ObjectVector) vector).values[row];
        if (CatalogType.INT2VECTOR.is(type)) {
          ArrayText.formatSpaced((LongVector) array, into);
        } else {
          ArrayText.format(requireNonNull(type.element()), array, zone, into);
        }
      }
    }
  }

  /** Returns the text of one value, or null for NULL. */
  public static @Nullable String format(SqlType type, Vector vector, int row) {
    return format(type, vector, row, Zone.UTC);
  }

  public static @Nullable String format(SqlType type, Vector vector, int row, Zone zone) {
    BytesVector text = new BytesVector();
    format(type, vector, row, zone, text);
    return text.isNull(0) ? null : text.text(0);
  }

  /** Returns a row as PostgreSQL's error details show one: {@code (7, lamp, null)}. */
  public static String formatRow(List<SqlType> types, Vector[] columns, int row) {
    return IntStream.range(0, types.size())
        .mapToObj(i -> String.valueOf(format(types.get(i), columns[i], row)))
        .collect(Collectors.joining(", ", "(", ")"));
  }

  private static boolean parseBoolean(byte[] utf8, int from, int to) {
    // One test for both usual spellings, since a branch between them would be hard to predict.
    byte[] usual = USUAL_BOOLEANS[(to - from) & 1];
    if (Arrays.equals(usual, 0, usual.length, utf8, from, to)) {
      return (usual.length & 1) == 0;
    }
    String text = string(utf8, from, to);
    return switch (text.trim().toLowerCase(Locale.ROOT)) {
      case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1" -> true;
      case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0" -> false;
      default -> throw invalid(SqlState.INVALID_TEXT_REPRESENTATION, SqlType.BOOLEAN, text);
    };
  }

  private static long longAt(Vector vector, int row) {
    return ((LongVector) vector).values[row];
  }

  static String string(byte[] utf8, int from, int to) {
    Utf8.check(utf8, from, to);
    return new String(utf8, from, to - from, StandardCharsets.UTF_8);
  }

  static SqlException invalid(SqlState state, SqlType type, String text) {
    return new SqlException(
        state, "invalid input syntax for type %s: \"%s\"".formatted(TypeNames.of(type), text));
  }
}
