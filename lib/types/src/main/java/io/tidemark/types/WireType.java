package io.tidemark.types;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** The types as clients know them: each with its id, its array's id and its size in bytes. */
public enum WireType {
  BOOLEAN(SqlType.Kind.BOOLEAN, 16, 1000, 1),
  SMALLINT(SqlType.Kind.SMALLINT, 21, 1005, 2),
  INTEGER(SqlType.Kind.INTEGER, 23, 1007, 4),
  BIGINT(SqlType.Kind.BIGINT, 20, 1016, 8),
  REAL(SqlType.Kind.REAL, 700, 1021, 4),
  DOUBLE(SqlType.Kind.DOUBLE, 701, 1022, 8),
  NUMERIC(SqlType.Kind.NUMERIC, 1700, 1231, -1),
  TEXT(SqlType.Kind.TEXT, 25, 1009, -1),
  VARCHAR(SqlType.Kind.VARCHAR, 1043, 1015, -1),
  BYTEA(SqlType.Kind.BYTEA, 17, 1001, -1),
  UUID(SqlType.Kind.UUID, 2950, 2951, 16),
  DATE(SqlType.Kind.DATE, 1082, 1182, 4),
  TIME(SqlType.Kind.TIME, 1083, 1183, 8),
  TIMESTAMP(SqlType.Kind.TIMESTAMP, 1114, 1115, 8),
  TIMESTAMPTZ(SqlType.Kind.TIMESTAMPTZ, 1184, 1185, 8),
  INTERVAL(SqlType.Kind.INTERVAL, 1186, 1187, 16),
  JSON(SqlType.Kind.JSON, 114, 199, -1),
  JSONB(SqlType.Kind.JSONB, 3802, 3807, -1),
  OID(SqlType.Kind.INTEGER, 26, 1028, 4),
  BPCHAR(SqlType.Kind.VARCHAR, 1042, 1014, -1);

  private static final int UNSPECIFIED_OID = 0;
  private static final int UNKNOWN_OID = 705;
  private static final int VARIABLE = -1;
  private static final int MODIFIER_HEADER = 4;
  private static final Map<SqlType.Kind, WireType> BY_KIND = new EnumMap<>(SqlType.Kind.class);

  static {
    for (WireType type : values()) {
      BY_KIND.putIfAbsent(type.kind, type);
    }
    BY_KIND.put(SqlType.Kind.UNKNOWN, TEXT);
  }

  private final SqlType.Kind kind;
  private final int oid;
  private final int arrayOid;
  private final int size;

  WireType(SqlType.Kind kind, int oid, int arrayOid, int size) {
    this.kind = kind;
    this.oid = oid;
    this.arrayOid = arrayOid;
    this.size = size;
  }

  public SqlType type() {
    return switch (this) {
      case OID -> CatalogType.OID.type();
      case BPCHAR -> SqlType.TRIMMED;
      default -> SqlType.of(kind);
    };
  }

  /** Returns the name that pg_type has for it. */
  public String internalName() {
    return switch (this) {
      case BOOLEAN -> "bool";
      case SMALLINT -> "int2";
      case INTEGER -> "int4";
      case BIGINT -> "int8";
      case REAL -> "float4";
      case DOUBLE -> "float8";
      default -> name().toLowerCase(Locale.ROOT);
    };
  }

  public static int oidOf(SqlType type) {
    if (type.element() == null) {
      return of(type).oid;
    }
    // The mark of one of the catalog's arrays is its id.
    return type.precision() == SqlType.ANY ? of(type.element()).arrayOid : type.precision();
  }

  /** Returns the size of each value in binary format, or -1 if it varies. */
  public static int sizeOf(SqlType type) {
    return type.element() == null ? of(type).size : VARIABLE;
  }

  /** Returns the declared length, or precision and scale, as {@code atttypmod} packs them. */
  public static int modifierOf(SqlType type) {
    if (type.element() != null) {
      return modifierOf(type.element());
    }
    if (type.precision() == SqlType.ANY) {
      return -1;
    }
    return switch (type.kind()) {
      case NUMERIC -> ((type.precision() << 16) | (type.scale() & 0x7ff)) + MODIFIER_HEADER;
      case VARCHAR -> type.precision() + MODIFIER_HEADER;
      case TIME, TIMESTAMP, TIMESTAMPTZ -> type.precision();
      default -> -1;
    };
  }

  /** Returns the type that a client declares a parameter to have. */
  public static SqlType parameterType(int oid) {
    if (oid == UNSPECIFIED_OID || oid == UNKNOWN_OID) {
      return SqlType.UNKNOWN;
    }
    // A bpchar without a length would lose its trailing spaces.
    return typeOf(oid, -1)
        .filter(_ -> oid != BPCHAR.oid && oid != BPCHAR.arrayOid)
        .orElseThrow(() -> SqlException.unsupported("a parameter of the type with OID " + oid));
  }

  /** Undoes {@link #oidOf} and {@link #modifierOf}. */
  public static Optional<SqlType> typeOf(int oid, int modifier) {
    for (WireType type : values()) {
      if (type.oid == oid) {
        return Optional.of(type.modified(modifier));
      }
      if (type.arrayOid == oid) {
        return Optional.of(SqlType.arrayOf(type.modified(modifier)));
      }
    }
    return Optional.empty();
  }

  private SqlType modified(int modifier) {
    int packed = modifier - MODIFIER_HEADER;
    return switch (this) {
      case NUMERIC -> packed < 0 ? type() : SqlType.numeric(packed >> 16, packed & 0x7ff);
      case BPCHAR -> packed < 0 ? type() : SqlType.character(packed);
      case VARCHAR -> packed < 0 ? type() : type().withPrecision(packed);
      case TIME, TIMESTAMP, TIMESTAMPTZ -> modifier < 0 ? type() : type().withPrecision(modifier);
      default -> type();
    };
  }

  /** Returns the entry of a type that is no array. */
  public static WireType of(SqlType type) {
    if (type.isPadded()) {
      return BPCHAR;
    }
    return CatalogType.occursIn(type) ? OID : requireNonNull(BY_KIND.get(type.kind()));
  }
}
