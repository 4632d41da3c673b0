package io.tidemark.types;

/** Which types hold all values of another in the same form, in vectors, rows and keys. */
public final class Widenings {
  private static final int MOST_DIGITS = 1000;

  private Widenings() {}

  /** Returns whether each value of one type is, unchanged, a value of the other. */
  public static boolean holds(SqlType wide, SqlType narrow) {
    return widest(wide).equals(widest(narrow)) && sizeOf(wide) >= sizeOf(narrow);
  }

  /** Returns the type that holds all those which hold this one. */
  public static SqlType widest(SqlType type) {
    if (CatalogType.occursIn(type) || type.isPadded()) {
      return type;
    }
    return switch (type.kind()) {
      case SMALLINT, INTEGER -> SqlType.BIGINT;
      case VARCHAR -> SqlType.TEXT;
      case NUMERIC -> type.precision() == SqlType.ANY ? type : type.withPrecision(MOST_DIGITS);
      default -> type;
    };
  }

  private static int sizeOf(SqlType type) {
    return switch (type.kind()) {
      case SMALLINT -> Short.SIZE;
      case INTEGER -> Integer.SIZE;
      default -> type.precision() == SqlType.ANY ? Integer.MAX_VALUE : type.precision();
    };
  }
}
