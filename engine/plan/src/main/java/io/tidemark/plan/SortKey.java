package io.tidemark.plan;

import io.tidemark.types.SqlType;
import io.tidemark.types.codec.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One column of an ordering. */
public record SortKey(int column, boolean descending, boolean nullsFirst) {

  /** Returns SQL's default order of some columns, which puts NULLs last. */
  public static List<SortKey> ascending(List<Integer> columns) {
    return columns.stream().map(column -> new SortKey(column, false, false)).toList();
  }

  /** Returns an order by partition and some keys, whose ties go by the remaining columns. */
  public static List<SortKey> total(List<Integer> partition, List<SortKey> order, int width) {
    List<SortKey> keys = new ArrayList<>(ascending(partition));
    keys.addAll(order);
    Set<Integer> used = keys.stream().map(SortKey::column).collect(Collectors.toSet());
    keys.addAll(
        ascending(
            IntStream.range(0, width).filter(column -> !used.contains(column)).boxed().toList()));
    return List.copyOf(keys);
  }

  /** Returns an order of rows with these types, as codecs and comparators take it. */
  public static List<Field> fields(List<SortKey> order, List<SqlType> types) {
    return order.stream()
        .map(key -> new Field(key.column, types.get(key.column), key.descending, key.nullsFirst))
        .toList();
  }
}
