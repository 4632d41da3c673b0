package io.tidemark.connectors.avro;

import static java.time.ZoneOffset.UTC;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tidemark.connectors.decoding.TimestampCounts;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * What a schema says that its values stand for: one of Avro's logical types, or a type that Kafka
 * Connect or Debezium names in {@code connect.name}.
 */
sealed interface LogicalType {
  /** The value stands for itself. */
  record Plain() implements LogicalType {}

  /** A name that may give a number any unit. */
  record Unknown(String name) implements LogicalType {}

  /** Bytes that hold the unscaled digits. */
  record Decimal(int scale) implements LogicalType {}

  /** Bytes that hold Avro's encoding of the unscaled digits and then of the scale. */
  record ScaledBytes() implements LogicalType {}

  /** A record of the scale and the unscaled digits. */
  record ScaledRecord() implements LogicalType {}

  /** A string that holds a JSON text. */
  record JsonText() implements LogicalType {}

  record Uuid() implements LogicalType {}

  /** Twelve bytes that hold months, days and milliseconds. */
  record CalendarDuration() implements LogicalType {}

  /** A string of bits, with its last bit lowest in the first byte. */
  record Bits(int length) implements LogicalType {}

  /** A count of some unit of time. */
  sealed interface Temporal extends LogicalType {
    /** Returns the value in ISO 8601's form, which PostgreSQL reads for the years 1 to 9999. */
    String text(long count);
  }

  record Date() implements Temporal {
    /** Debezium writes these days, which no real date has. */
    static final long INFINITY = LocalDate.of(5_877_611, 6, 21).toEpochDay();

    static final long MINUS_INFINITY = LocalDate.of(-5_877_611, 6, 22).toEpochDay();

    @Override
    public String text(long count) {
      if (count == INFINITY || count == MINUS_INFINITY) {
        return count > 0 ? "infinity" : "-infinity";
      }
      return LocalDate.ofEpochDay(count).toString();
    }
  }

  record Timestamp(TimeUnit unit, boolean local) implements Temporal {
    @Override
    public String text(long count) {
      if (TimestampCounts.isInfinite(count, local && unit != NANOSECONDS)) {
        return count > 0 ? "infinity" : "-infinity";
      }
      long perSecond = unit.convert(1, SECONDS);
      int nanos = (int) unit.toNanos(Math.floorMod(count, perSecond));
      // An instant's own text takes several times as long to make.
      return LocalDateTime.ofEpochSecond(Math.floorDiv(count, perSecond), nanos, UTC)
          + (local ? "" : "Z");
    }
  }

  /** A duration, or a time of day, which may be 24:00 in PostgreSQL and -838:00 in MySQL. */
  record Elapsed(TimeUnit unit) implements Temporal {
    @Override
    public String text(long count) {
      long perSecond = unit.convert(1, SECONDS);
      long seconds = Math.abs(count / perSecond);
      BigDecimal fraction = BigDecimal.valueOf(unit.toNanos(Math.abs(count % perSecond)), 9);
      return String.format(
          Locale.ROOT,
          "%s%02d:%02d:%02d%s",
          count < 0 ? "-" : "",
          seconds / 3600,
          seconds / 60 % 60,
          seconds % 60,
          fraction.stripTrailingZeros().toPlainString().substring(1));
    }
  }

  LogicalType PLAIN = new Plain();

  static LogicalType of(Schema schema) {
    String logical = schema.getProp("logicalType");
    LogicalType type = named(logical, schema);
    if (type == null) {
      type = named(schema.getProp("connect.name"), schema);
    }
    if (type == null && schema.getType() == Schema.Type.RECORD) {
      type = named(schema.getFullName(), schema);
    }
    String name = logical != null ? logical : schema.getProp("connect.name");
    return type != null ? type : name == null ? PLAIN : new Unknown(name);
  }

  private static @Nullable LogicalType named(@Nullable String name, Schema schema) {
    boolean fixed = schema.getType() == Schema.Type.FIXED;
    return switch (name) {
      case "date", "io.debezium.time.Date", "org.apache.kafka.connect.data.Date" -> new Date();
      case "timestamp-millis", "org.apache.kafka.connect.data.Timestamp" ->
          new Timestamp(MILLISECONDS, false);
      case "timestamp-micros" -> new Timestamp(MICROSECONDS, false);
      case "timestamp-nanos" -> new Timestamp(NANOSECONDS, false);
      case "local-timestamp-millis", "io.debezium.time.Timestamp" ->
          new Timestamp(MILLISECONDS, true);
      case "local-timestamp-micros", "io.debezium.time.MicroTimestamp" ->
          new Timestamp(MICROSECONDS, true);
      case "local-timestamp-nanos", "io.debezium.time.NanoTimestamp" ->
          new Timestamp(NANOSECONDS, true);
      case "time-millis", "io.debezium.time.Time", "org.apache.kafka.connect.data.Time" ->
          new Elapsed(MILLISECONDS);
      case "time-micros", "io.debezium.time.MicroTime", "io.debezium.time.MicroDuration" ->
          new Elapsed(MICROSECONDS);
      case "time-nanos", "io.debezium.time.NanoTime", "io.debezium.time.NanoDuration" ->
          new Elapsed(NANOSECONDS);
      case "decimal", "org.apache.kafka.connect.data.Decimal" -> {
        Integer scale = parameter(schema, "scale", name.equals("decimal") ? "0" : "");
        yield scale == null ? null : new Decimal(scale);
      }
      case AvroToJson.JSON_TYPE -> new JsonText();
      case "big-decimal" -> new ScaledBytes();
      case "io.debezium.data.VariableScaleDecimal" ->
          isScaleAndDigits(schema) ? new ScaledRecord() : null;
      case "uuid" -> fixed && schema.getFixedSize() == 16 ? new Uuid() : null;
      case "duration" -> fixed && schema.getFixedSize() == 12 ? new CalendarDuration() : null;
      case "io.debezium.data.Bits" -> {
        Integer length = parameter(schema, "length", "0");
        yield length == null ? null : new Bits(length);
      }
      case null, default -> null;
    };
  }

  /** Returns a number from the schema or from Connect's parameters, or null if it is none. */
  private static @Nullable Integer parameter(Schema schema, String name, String fallback) {
    Object value = schema.getObjectProp(name);
    if (value == null && schema.getObjectProp("connect.parameters") instanceof Map<?, ?> all) {
      value = all.get(name);
    }
    try {
      return Integer.valueOf(value == null ? fallback : value.toString());
    } catch (NumberFormatException _) {
      return null;
    }
  }

  private static boolean isScaleAndDigits(Schema schema) {
    return schema.getType() == Schema.Type.RECORD
        && schema.getFields().size() == 2
        && schema.getFields().get(0).schema().getType() == Schema.Type.INT
        && schema.getFields().get(1).schema().getType() == Schema.Type.BYTES;
  }
}
