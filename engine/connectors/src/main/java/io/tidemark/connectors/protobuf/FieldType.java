package io.tidemark.connectors.protobuf;

import java.util.EnumSet;
import java.util.Locale;

/** The types of fields. */
enum FieldType {
  DOUBLE,
  FLOAT,
  INT32,
  INT64,
  UINT32,
  UINT64,
  SINT32,
  SINT64,
  FIXED32,
  FIXED64,
  SFIXED32,
  SFIXED64,
  BOOL,
  STRING,
  BYTES,
  ENUM,
  MESSAGE,
  /** A group, or a type that the schema does not define. It can only be passed over. */
  UNKNOWN;

  /** Returns the scalar type of a name, or else {@link #UNKNOWN}. */
  static FieldType scalar(String name) {
    return EnumSet.range(DOUBLE, BYTES).stream()
        .filter(type -> type.name().toLowerCase(Locale.ROOT).equals(name))
        .findAny()
        .orElse(UNKNOWN);
  }

  int wireType() {
    return switch (this) {
      case DOUBLE, FIXED64, SFIXED64 -> WireReader.EIGHT_BYTES;
      case FLOAT, FIXED32, SFIXED32 -> WireReader.FOUR_BYTES;
      case STRING, BYTES, MESSAGE, UNKNOWN -> WireReader.SIZED;
      case INT32, INT64, UINT32, UINT64, SINT32, SINT64, BOOL, ENUM -> WireReader.VARINT;
    };
  }

  /** Returns whether its values are integers that fit a {@code long}. */
  boolean fitsLong() {
    return switch (this) {
      case INT32, INT64, UINT32, SINT32, SINT64, FIXED32, SFIXED32, SFIXED64, ENUM -> true;
      default -> false;
    };
  }

  /** Returns the integer that a value's bits stand for. */
  long integerOf(long bits) {
    return switch (this) {
      case INT32, SFIXED32, ENUM -> (int) bits;
      case UINT32, FIXED32 -> Integer.toUnsignedLong((int) bits);
      case SINT32 -> WireReader.signed(Integer.toUnsignedLong((int) bits));
      case SINT64 -> WireReader.signed(bits);
      case BOOL -> bits == 0 ? 0 : 1;
      default -> bits;
    };
  }
}
