package io.tidemark.types;

import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The types that only PostgreSQL's catalog uses. Each is an ordinary type whose precision holds a
 * mark, so it is stored and compared like that type, and only the binder and the wire tell them
 * apart.
 */
public enum CatalogType {
  OID(26),
  REGCLASS(2205),
  REGNAMESPACE(4089),
  REGPROC(24),
  REGROLE(4096),
  REGTYPE(2206),
  /** A smallint array whose subscripts start at 0, and whose text has spaces and no braces. */
  INT2VECTOR(22),
  /** A text array that is declared as {@code name[]}, which some drivers hand over unparsed. */
  NAMES(1003);

  /** The id of PostgreSQL's type {@code name}, which only arrays are declared to hold. */
  public static final int NAME_OID = 19;

  private final int mark;

  CatalogType(int mark) {
    this.mark = mark;
  }

  public SqlType type() {
    return switch (this) {
      case INT2VECTOR -> new SqlType(SqlType.Kind.ARRAY, mark, SqlType.ANY, SqlType.SMALLINT);
      case NAMES -> new SqlType(SqlType.Kind.ARRAY, mark, SqlType.ANY, SqlType.TEXT);
      default -> new SqlType(SqlType.Kind.INTEGER, mark, SqlType.ANY, null);
    };
  }

  /** Returns whether a type is this one. */
  public boolean is(SqlType type) {
    return type.precision() == mark && type.equals(type());
  }

  public String sqlName() {
    return this == NAMES ? "_name" : name().toLowerCase(Locale.ROOT);
  }

  public static Optional<CatalogType> named(String name) {
    return Stream.of(values()).filter(type -> type.sqlName().equals(name)).findFirst();
  }

  public static Optional<CatalogType> of(SqlType type) {
    return Stream.of(values()).filter(candidate -> candidate.type().equals(type)).findFirst();
  }

  /** Returns whether a type or its element is one of these. */
  public static boolean occursIn(SqlType type) {
    return isMarked(type) || (type.element() != null && isMarked(type.element()));
  }

  private static boolean isMarked(SqlType type) {
    return type.precision() != SqlType.ANY
        && (type.kind() == SqlType.Kind.INTEGER || type.kind() == SqlType.Kind.ARRAY);
  }
}
