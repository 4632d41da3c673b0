package io.tidemark.types;

import static java.util.Objects.requireNonNull;

import java.util.Locale;
import java.util.Optional;

/** The SQL names of types. */
public final class TypeNames {
  private TypeNames() {}

  /** Returns the name without precision or length, as most of PostgreSQL's messages have it. */
  public static String of(SqlType type) {
    return switch (type.kind()) {
      case DOUBLE -> "double precision";
      case INTEGER -> CatalogType.of(type).map(CatalogType::sqlName).orElse("integer");
      case VARCHAR -> type.isPadded() ? "character" : "character varying";
      case TIME -> "time without time zone";
      case TIMESTAMP -> "timestamp without time zone";
      case TIMESTAMPTZ -> "timestamp with time zone";
      case ARRAY -> of(requireNonNull(type.element())) + "[]";
      default -> type.kind().name().toLowerCase(Locale.ROOT);
    };
  }

  /** Returns the name as a column definition has it, such as {@code numeric(12,2)}. */
  public static String declared(SqlType type) {
    if (type.element() != null) {
      return declared(type.element()) + "[]";
    }
    if (type.precision() == SqlType.ANY || CatalogType.occursIn(type)) {
      return of(type);
    }
    if (type.isRoundedTimestamp() || type.kind() == SqlType.Kind.TIME) {
      return of(type).replace(" with", "(" + type.precision() + ") with");
    }
    return of(type)
        + "("
        + type.precision()
        + (type.scale() == SqlType.ANY || type.isPadded() ? "" : "," + type.scale())
        + ")";
  }

  /** Finds a type by any of its lower-case names, without precision or length. */
  public static Optional<SqlType> find(String name) {
    return Optional.ofNullable(
        switch (name) {
          case "boolean", "bool" -> SqlType.BOOLEAN;
          case "smallint", "int2" -> SqlType.SMALLINT;
          case "integer", "int", "int4" -> SqlType.INTEGER;
          case "bigint", "int8" -> SqlType.BIGINT;
          case "real", "float4" -> SqlType.REAL;
          case "double precision", "float8", "float" -> SqlType.DOUBLE;
          case "numeric", "decimal", "dec" -> SqlType.NUMERIC;
          case "text" -> SqlType.TEXT;
          case "character varying", "varchar" -> SqlType.of(SqlType.Kind.VARCHAR);
          case "bytea" -> SqlType.BYTEA;
          case "uuid" -> SqlType.UUID;
          case "json" -> SqlType.JSON;
          case "jsonb" -> SqlType.JSONB;
          case "time without time zone", "time" -> SqlType.TIME;
          case "date" -> SqlType.DATE;
          case "timestamp without time zone", "timestamp" -> SqlType.TIMESTAMP;
          case "timestamp with time zone", "timestamptz" -> SqlType.TIMESTAMPTZ;
          case "interval" -> SqlType.INTERVAL;
          default -> null;
        });
  }
}
