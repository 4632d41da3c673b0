package io.tidemark.connectors.decoding;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The names that a schema gives to what lies in the values of a type. Those of one type are equal,
 * since a type may hold itself.
 */
public interface Contents {
  /** What lies at one place in two versions of a schema. */
  record Pair(Contents own, Contents other) {}

  /** Returns the fields of a record, in order. */
  Map<String, Contents> fields();

  /** Returns the symbols of an enum, by their numbers. */
  Map<Integer, String> symbols();

  /** Returns those of an array's elements or a map's values, or null for any other type. */
  @Nullable Contents element();

  /** Returns the parts of a union, each with what it is in another version. */
  default List<Pair> branchesBeside(Contents other) {
    return List.of();
  }
}
