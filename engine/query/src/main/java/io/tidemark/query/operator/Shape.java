package io.tidemark.query.operator;

import io.tidemark.types.SqlType;
import java.util.BitSet;
import java.util.List;

/**
 * The columns of an operator's batches.
 *
 * @param needed those that have values. Nobody changes the set.
 */
public record Shape(List<SqlType> types, BitSet needed) {
  /** Returns the shape in which every column has values. */
  public static Shape whole(List<SqlType> types) {
    BitSet all = new BitSet();
    all.set(0, types.size());
    return new Shape(types, all);
  }

  public List<Integer> neededColumns() {
    return needed.stream().boxed().toList();
  }
}
