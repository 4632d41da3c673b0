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
  INT2VECTOR(22);

  private final int mark;

  CatalogType(int mark) {
    this.mark = mark;
  }

  public SqlType type() {
    return this == INT2VECTOR
        ? new SqlType(SqlType.Kind.ARRAY, mark, SqlType.ANY, SqlType.SMALLINT)
        : new SqlType(SqlType.Kind.INTEGER, mark, SqlType.ANY, null);
  }

  public String sqlName() {
    return name().toLowerCase(Locale.ROOT);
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
