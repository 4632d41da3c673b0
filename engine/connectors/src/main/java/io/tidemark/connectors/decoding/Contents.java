package io.tidemark.connectors.decoding;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The names that a schema gives to what lies in the values of a type. Those of one type are equal,
 * since a type may hold itself.
 */
public interface Contents {
  /** Returns the fields of a record, in order. */
  Map<String, Contents> fields();

  /** Returns the symbols of an enum, by their numbers. */
  Map<Integer, String> symbols();

  /** Returns those of an array's elements or a map's values, or null for any other type. */
  @Nullable Contents element();
}
