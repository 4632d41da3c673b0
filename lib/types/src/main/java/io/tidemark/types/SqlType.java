package io.tidemark.types;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/**
 * A SQL type.
 *
 * @param precision the declared digits of a numeric or of a second's fraction, the length of a
 *     varchar, or {@link #ANY}
 * @param scale the declared scale of a numeric, the width of {@linkplain #isPadded padded} text, or
 *     {@link #ANY}
 * @param element an array's element type
 */
public record SqlType(Kind kind, int precision, int scale, @Nullable SqlType element)
    implements Shareable {
  public static final int ANY = -1;

  public static final SqlType BOOLEAN = of(Kind.BOOLEAN);
  public static final SqlType SMALLINT = of(Kind.SMALLINT);
  public static final SqlType INTEGER = of(Kind.INTEGER);
  public static final SqlType BIGINT = of(Kind.BIGINT);
  public static final SqlType REAL = of(Kind.REAL);
  public static final SqlType DOUBLE = of(Kind.DOUBLE);
  public static final SqlType NUMERIC = of(Kind.NUMERIC);
  public static final SqlType TEXT = of(Kind.TEXT);
  public static final SqlType BYTEA = of(Kind.BYTEA);
  public static final SqlType UUID = of(Kind.UUID);
  public static final SqlType DATE = of(Kind.DATE);
  public static final SqlType TIME = of(Kind.TIME);
  public static final SqlType TIMESTAMP = of(Kind.TIMESTAMP);
  public static final SqlType TIMESTAMPTZ = of(Kind.TIMESTAMPTZ);
  public static final SqlType INTERVAL = of(Kind.INTERVAL);
  public static final SqlType JSON = of(Kind.JSON);
  public static final SqlType JSONB = of(Kind.JSONB);
  public static final SqlType UNKNOWN = of(Kind.UNKNOWN);

  /** The type in which {@code char(n)} is compared: any text, less its trailing spaces. */
  public static final SqlType TRIMMED = character(0).withPrecision(ANY);

  /** The families of types, and how a {@link Vector} holds each. */
  public enum Kind {
    /** 0 or 1 in a {@link LongVector}. */
    BOOLEAN,
    SMALLINT,
    INTEGER,
    BIGINT,
    /** A float, widened, in a {@link DoubleVector}. */
    REAL,
    DOUBLE,
    /** In a {@link DecimalVector}. */
    NUMERIC,
    /** UTF-8 in a {@link BytesVector}. */
    TEXT,
    VARCHAR,
    BYTEA,
    /** Sixteen bytes in a {@link BytesVector}. */
    UUID,
    /** Days since 1970 in a {@link LongVector}. */
    DATE,
    /** Microseconds since 1970 in a {@link LongVector}. */
    TIMESTAMP,
    TIMESTAMPTZ,
    /** An {@link Interval} in an {@link ObjectVector}. */
    INTERVAL,
    /** A {@link Vector} of all the elements, in an {@link ObjectVector}. */
    ARRAY,
    /** A quoted literal or a parameter whose type is still open. Held like text. */
    UNKNOWN,
    /** Valid JSON as it was written, in a {@link BytesVector}. */
    JSON,
    /** A normalized {@link io.tidemark.types.Json} in an {@link ObjectVector}. */
    JSONB,
    /** Microseconds since midnight in a {@link LongVector}. */
    TIME
  }

  public static SqlType of(Kind kind) {
    return new SqlType(kind, ANY, ANY, null);
  }

  public static SqlType numeric(int precision, int scale) {
    return new SqlType(Kind.NUMERIC, precision, scale, null);
  }

  public static SqlType arrayOf(SqlType element) {
    return new SqlType(Kind.ARRAY, ANY, ANY, element);
  }

  /** Returns {@code char(length)}. */
  public static SqlType character(int length) {
    return new SqlType(Kind.VARCHAR, length, length, null);
  }

  /**
   * Returns whether this is PostgreSQL's {@code bpchar}. It is held without trailing spaces, and so
   * is compared and stored like any text. Its output is padded to {@link #scale} characters.
   */
  public boolean isPadded() {
    return scale != ANY && kind == Kind.VARCHAR;
  }

  /** Returns whether values can be equal and yet be told apart, as 1.0 and 1.00 can. */
  public boolean hasSeveralForms() {
    return switch (kind()) {
      case NUMERIC -> scale() == ANY;
      case REAL, DOUBLE, INTERVAL, JSONB -> true;
      case ARRAY -> requireNonNull(element()).hasSeveralForms();
      default -> false;
    };
  }

  public SqlType withPrecision(int declared) {
    return new SqlType(kind, declared, scale, element);
  }

  /**
   * Returns whether this is a timestamp, with or without a zone, that keeps fewer than 6 digits.
   */
  public boolean isRoundedTimestamp() {
    return precision != ANY && (kind == Kind.TIMESTAMP || kind == Kind.TIMESTAMPTZ);
  }
}
