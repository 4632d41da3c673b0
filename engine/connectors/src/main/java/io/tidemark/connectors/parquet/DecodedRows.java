package io.tidemark.connectors.parquet;

import io.tidemark.types.SqlState;
import io.tidemark.types.Vector;
import java.util.List;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * Some rows of a file. Nobody changes its vectors, which may share the file's pages.
 *
 * @param columns null for those that were not wanted
 * @param misfits by row, the values that do not fit their columns. NULLs stand for them.
 * @param bytes about what its strings and documents take
 */
public record DecodedRows(
    int size, @Nullable Vector[] columns, NavigableMap<Integer, List<Misfit>> misfits, long bytes) {
  /** A value, and why its column cannot hold it. */
  public record Misfit(int column, SqlState state, String reason, byte[] text) {}
}
