package io.tidemark.connectors.parquet;

import io.tidemark.types.SqlException;

/** Hears of the values that do not fit a type. Each of them is left as a NULL. */
interface Misfits {
  /**
   * Takes one of them.
   *
   * @param text the value, or nothing if it has no text
   */
  void add(int row, SqlException reason, byte[] text);
}
