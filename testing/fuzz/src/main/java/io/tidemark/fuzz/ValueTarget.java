package io.tidemark.fuzz;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.gateway.format.BinaryFormat;
import io.tidemark.types.Batch;
import io.tidemark.types.Interval;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.Timestamps;
import io.tidemark.types.TypeNames;
import io.tidemark.types.Utf8;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a value of the type that the first byte names, counting from {@code a}. What is read must
 * survive both formats unchanged, and text must mean what it does to PostgreSQL.
 */
final class ValueTarget {
  private static final List<SqlType> TYPES =
      List.of(
          SqlType.BOOLEAN,
          SqlType.SMALLINT,
          SqlType.BIGINT,
          SqlType.REAL,
          SqlType.DOUBLE,
          SqlType.NUMERIC,
          SqlType.numeric(20, 3),
          SqlType.TEXT,
          SqlType.BYTEA,
          SqlType.UUID,
          SqlType.DATE,
          SqlType.TIMESTAMP,
          SqlType.TIMESTAMPTZ,
          SqlType.INTERVAL,
          SqlType.arrayOf(SqlType.TEXT),
          SqlType.arrayOf(SqlType.NUMERIC));

  private ValueTarget() {}

  static void checkText(byte[] input) {
    SqlType type = typeOf(input);
    Vector value = Vector.of(type);
    try {
      TextFormat.parse(type, input, 1, input.length - 1, value);
    } catch (SqlException refusal) {
      Target.expectEqual("values appended by a failure", 0, value.size);
      return;
    }
    checkRoundTrips(type, value);
    if (type.kind() != SqlType.Kind.BYTEA) {
      Target.expectEqual("accepted text is UTF-8", true, Utf8.isValid(input, 1, input.length));
    }
    if (Utf8.isValid(input, 1, input.length)) {
      Postgres.canonical(TypeNames.declared(type), Target.text(input, 1))
          .filter(theirs -> !differsByRounding(input, theirs, value))
          .ifPresent(theirs ->
              Target.expectEqual("PostgreSQL", theirs, TextFormat.format(type, value, 0)));
    }
  }

  static void checkBinary(byte[] input) {
    SqlType type = typeOf(input);
    Vector value = Vector.of(type);
    try {
      BinaryFormat.read(type, Unpooled.wrappedBuffer(input, 1, input.length - 1), value);
    } catch (SqlException refusal) {
      return;
    }
    // Parameters have no declared scale.
    checkRoundTrips(type.kind() == SqlType.Kind.NUMERIC ? SqlType.NUMERIC : type, value);
  }

  /** Returns a batch's rows as text. */
  static List<List<@Nullable String>> texts(List<SqlType> types, Batch batch) {
    List<List<@Nullable String>> rows = new ArrayList<>();
    for (int row = 0; row < batch.size(); row++) {
      List<@Nullable String> values = new ArrayList<>();
      for (int i = 0; i < types.size(); i++) {
        values.add(TextFormat.format(types.get(i), batch.column(i), row));
      }
      rows.add(values);
    }
    return rows;
  }

  /**
   * PostgreSQL splits an interval's fractions in doubles, so 0.4 months are 11 days and 24 hours.
   */
  private static boolean differsByRounding(byte[] input, String theirs, Vector ours) {
    return typeOf(input).equals(SqlType.INTERVAL)
        && Target.text(input, 1).contains(".")
        && Math.abs(spanMicros(TextFormat.parse(SqlType.INTERVAL, theirs)) - spanMicros(ours))
            <= 1 + Math.abs(spanMicros(ours) * 1e-15);
  }

  private static double spanMicros(Vector value) {
    Interval interval = (Interval) ((ObjectVector) value).values[0];
    return (double) Timestamps.spanDays(interval) * Timestamps.MICROS_PER_DAY
        + Timestamps.microsOfDay(interval.micros());
  }

  static SqlType typeOf(byte[] input) {
    return TYPES.get(Math.floorMod(input[0] - 'a', TYPES.size()));
  }

  private static void checkRoundTrips(SqlType type, Vector value) {
    String text = requireNonNull(TextFormat.format(type, value, 0));
    Target.expectEqual("as text", text, TextFormat.format(type, TextFormat.parse(type, text), 0));
    ByteBuf binary = Unpooled.buffer();
    BinaryFormat.write(type, value, 0, binary);
    Vector again = Vector.of(type);
    BinaryFormat.read(type, binary.skipBytes(Integer.BYTES), again);
    Target.expectEqual("in binary", text, TextFormat.format(type, again, 0));
  }
}
