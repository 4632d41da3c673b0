package io.tidemark.expression.function.kernel;

import io.tidemark.types.SqlType.Kind;
import java.util.UUID;

/** PostgreSQL's groups of types, within which implicit casts happen. */
public enum Category {
  BOOLEAN,
  NUMBER,
  STRING,
  DATETIME,
  TIMESPAN,
  ARRAY,
  OTHER,
  UNKNOWN;

  public static Category of(Kind kind) {
    return switch (kind) {
      case BOOLEAN -> BOOLEAN;
      case SMALLINT, INTEGER, BIGINT, NUMERIC, REAL, DOUBLE -> NUMBER;
      case TEXT, VARCHAR -> STRING;
      case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> DATETIME;
      case INTERVAL -> TIMESPAN;
      case ARRAY -> ARRAY;
      case BYTEA, UUID, JSON, JSONB -> OTHER;
      case UNKNOWN -> UNKNOWN;
    };
  }

  /** Tells whether the kind wins ties within its category. */
  public static boolean isPreferred(Kind kind) {
    return switch (kind) {
      case BOOLEAN, DOUBLE, TEXT, TIMESTAMPTZ, INTERVAL -> true;
      default -> false;
    };
  }
}
