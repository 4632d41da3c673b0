package io.tidemark.plan.source;

import io.tidemark.types.SqlType;

/**
 * The types for which a null in Debezium's update may stand for a large value that has not changed.
 *
 * @param arrays those for which Debezium never has a placeholder
 * @param anyArray whether the origin's type is not known, so that any array or JSON may be one
 */
public record UnsentValues(boolean arrays, boolean byteaArrays, boolean bytea, boolean anyArray) {
  public static final UnsentValues NONE = new UnsentValues(false, false, false, false);

  /** Views take their rows back by this verdict, so it must not change. */
  public boolean include(SqlType type) {
    SqlType element = type.element();
    if (element == null) {
      return switch (type.kind()) {
        case BYTEA -> bytea;
        case JSON, JSONB -> anyArray;
        default -> false;
      };
    }
    return anyArray
        || switch (element.kind()) {
          case TEXT, VARCHAR, JSON, JSONB, INTEGER, BIGINT, DATE, UUID -> false;
          case BYTEA -> byteaArrays;
          default -> arrays;
        };
  }

  /** The second bit without the first stands for any array. */
  static UnsentValues ofBits(int bits) {
    return new UnsentValues((bits & 1) != 0, (bits & 2) != 0, (bits & 4) != 0, (bits & 3) == 2);
  }

  int bits() {
    return (anyArray ? 2 : (arrays ? 1 : 0) | (byteaArrays ? 2 : 0)) | (bytea ? 4 : 0);
  }
}
