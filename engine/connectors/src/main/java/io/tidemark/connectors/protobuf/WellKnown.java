package io.tidemark.connectors.protobuf;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.util.List;
import java.util.Locale;

/** The message types that stand for one value, and not for an object of their fields. */
enum WellKnown {
  NONE,
  /** It stands for its only field, which is a scalar. */
  WRAPPER,
  /**
   * It stands for whichever field it has: a {@code Struct}, a {@code ListValue} or a {@code Value}.
   */
  JSON,
  TIMESTAMP,
  DURATION,
  DATE,
  TIME_OF_DAY,
  DECIMAL;

  /** The types that a schema may import without a reference, since registries know them. */
  static final List<String> DEFINITIONS =
      List.of(
          """
          syntax = "proto3";
          package google.protobuf;
          message Timestamp { int64 seconds = 1; int32 nanos = 2; }
          message Duration { int64 seconds = 1; int32 nanos = 2; }
          message DoubleValue { double value = 1; }
          message FloatValue { float value = 1; }
          message Int64Value { int64 value = 1; }
          message UInt64Value { uint64 value = 1; }
          message Int32Value { int32 value = 1; }
          message UInt32Value { uint32 value = 1; }
          message BoolValue { bool value = 1; }
          message StringValue { string value = 1; }
          message BytesValue { bytes value = 1; }
          message Empty {}
          message Any { string type_url = 1; bytes value = 2; }
          message FieldMask { repeated string paths = 1; }
          message Struct { map<string, Value> fields = 1; }
          message ListValue { repeated Value values = 1; }
          enum NullValue { NULL_VALUE = 0; }
          message Value {
            oneof kind {
              NullValue null_value = 1; double number_value = 2; string string_value = 3;
              bool bool_value = 4; Struct struct_value = 5; ListValue list_value = 6;
            }
          }
          """,
          """
          syntax = "proto3";
          package google.type;
          message Date { int32 year = 1; int32 month = 2; int32 day = 3; }
          message TimeOfDay { int32 hours = 1; int32 minutes = 2; int32 seconds = 3; int32 nanos = 4; }
          message Decimal { string value = 1; }
          message Money { string currency_code = 1; int64 units = 2; int32 nanos = 3; }
          message LatLng { double latitude = 1; double longitude = 2; }
          """,
          """
          syntax = "proto3";
          package confluent.type;
          message Decimal { bytes value = 1; uint32 precision = 2; int32 scale = 3; }
          """);

  private static final int NANO_DIGITS = 9;
  private static final long NANOS_PER_SECOND = 1_000_000_000;
  private static final int MAX_DECIMAL_BYTES = 1024;
  private static final long FIRST_SECOND = Instant.parse("0001-01-01T00:00:00Z").getEpochSecond();
  private static final long LAST_SECOND = Instant.parse("9999-12-31T23:59:59Z").getEpochSecond();

  static WellKnown of(String name) {
    return switch (name) {
      case "google.protobuf.Timestamp" -> TIMESTAMP;
      case "google.protobuf.Duration" -> DURATION;
      case "google.protobuf.Struct", "google.protobuf.ListValue", "google.protobuf.Value" -> JSON;
      case "google.type.Date" -> DATE;
      case "google.type.TimeOfDay" -> TIME_OF_DAY;
      case "google.type.Decimal" -> WRAPPER;
      case "confluent.type.Decimal" -> DECIMAL;
      default ->
          name.matches("google\\.protobuf\\.(Double|Float|U?Int(32|64)|Bool|String|Bytes)Value")
              ? WRAPPER
              : NONE;
    };
  }

  boolean nests() {
    return this == NONE || this == JSON;
  }

  static Instant instantOf(MessageFields timestamp) {
    long seconds = timestamp.integer(1);
    long nanos = timestamp.integer(2);
    WireReader.check(isTimestamp(seconds, nanos), "a timestamp is out of range");
    return Instant.ofEpochSecond(seconds, nanos);
  }

  static boolean isTimestamp(long seconds, long nanos) {
    return seconds >= FIRST_SECOND
        && seconds <= LAST_SECOND
        && nanos >= 0
        && nanos < NANOS_PER_SECOND;
  }

  static String durationOf(MessageFields duration) {
    return BigDecimal.valueOf(duration.integer(1))
            .add(BigDecimal.valueOf(duration.integer(2), NANO_DIGITS))
            .stripTrailingZeros()
            .toPlainString()
        + "s";
  }

  /** A date may lack its year or its day, and is then refused by a column of dates. */
  static String dateOf(MessageFields date) {
    return String.format(
        Locale.ROOT, "%04d-%02d-%02d", date.integer(1), date.integer(2), date.integer(3));
  }

  static String timeOf(MessageFields time) {
    return String.format(
            Locale.ROOT,
            "%02d:%02d:%02d.%09d",
            time.integer(1),
            time.integer(2),
            time.integer(3),
            time.integer(4))
        .replaceFirst("\\.0*$|(\\.\\d*?)0+$", "$1");
  }

  static String decimalOf(MessageFields decimal) {
    long digits = decimal.integer(1);
    long scale = decimal.integer(3);
    int length = WireReader.lengthOf(digits);
    WireReader.check(
        length <= MAX_DECIMAL_BYTES && scale >= -MAX_DECIMAL_BYTES && scale <= MAX_DECIMAL_BYTES,
        "a decimal is too long");
    BigInteger unscaled =
        length == 0
            ? BigInteger.ZERO
            : new BigInteger(decimal.bytes, WireReader.startOf(digits), length);
    return new BigDecimal(unscaled, (int) scale).toPlainString();
  }
}
