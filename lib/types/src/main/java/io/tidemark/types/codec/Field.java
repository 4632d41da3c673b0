package io.tidemark.types.codec;

import io.tidemark.types.SqlType;
import java.util.List;
import java.util.stream.IntStream;

/** One column of a batch as part of a key, a row or an ordering. */
public record Field(int column, SqlType type, boolean descending, boolean nullsFirst) {
  /** Returns the field in SQL's default order, which puts NULLs last. */
  public static Field ascending(int column, SqlType type) {
    return new Field(column, type, false, false);
  }

  /** Returns all columns, ascending. */
  public static List<Field> all(List<SqlType> types) {
    return of(types, IntStream.range(0, types.size()).boxed().toList());
  }

  /** Returns the chosen columns, ascending. */
  public static List<Field> of(List<SqlType> types, List<Integer> columns) {
    return columns.stream().map(column -> ascending(column, types.get(column))).toList();
  }

  /** Returns the same field in another column. */
  public Field at(int otherColumn) {
    return new Field(otherColumn, type, descending, nullsFirst);
  }
}
