package io.tidemark.plan.source;

import io.tidemark.types.SqlType;

/**
 * The types for which a null in Debezium's update may stand for a large value that has not changed.
 *
 * @param arrays those for which Debezium never has a placeholder
 */
public record UnsentValues(boolean arrays, boolean byteaArrays, boolean bytea) {
  public static final UnsentValues NONE = new UnsentValues(false, false, false);

  /** Views take their rows back by this verdict, so it must not change. */
  public boolean include(SqlType type) {
    SqlType element = type.element();
    if (element == null) {
      return bytea && type.kind() == SqlType.Kind.BYTEA;
    }
    return switch (element.kind()) {
      case TEXT, VARCHAR, JSON, JSONB, INTEGER, BIGINT, DATE, UUID -> false;
      case BYTEA -> byteaArrays;
      default -> arrays;
    };
  }

  static UnsentValues ofBits(int bits) {
    return new UnsentValues((bits & 1) != 0, (bits & 2) != 0, (bits & 4) != 0);
  }

  int bits() {
    return (arrays ? 1 : 0) | (byteaArrays ? 2 : 0) | (bytea ? 4 : 0);
  }
}
