package io.tidemark.plan.source;

import io.tidemark.types.Batch;
import io.tidemark.types.Column;
import io.tidemark.types.SqlException;
import io.tidemark.types.Vector;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What COPY does with files. Opening checks the options, and contacts nobody. All other calls may
 * block, and all throw {@link SqlException}s.
 */
public interface FileCopies {
  /** Those of a gateway without connectors. */
  FileCopies NONE =
      new FileCopies() {
        @Override
        public Input read(
            Map<String, String> options,
            List<Column> all,
            List<Integer> given,
            List<Vector> defaults) {
          throw SqlException.unsupported("COPY from a URL");
        }

        @Override
        public Output write(Map<String, String> options, List<Column> all, LongConsumer memory) {
          throw SqlException.unsupported("COPY to a URL");
        }
      };

  /**
   * Opens the files under a URL.
   *
   * @param given the columns that are read. The others get their defaults, as those do that a file
   *     lacks.
   * @param defaults a vector of one row for each column
   */
  Input read(
      Map<String, String> options,
      List<Column> columns,
      List<Integer> given,
      List<Vector> defaults);

  /**
   * Opens an export.
   *
   * @param memory is told how many bytes it holds, and may throw to refuse them
   */
  Output write(Map<String, String> options, List<Column> columns, LongConsumer memory);

  /** The rows of some files. */
  interface Input extends AutoCloseable {
    /** Returns the next ones, or null at the end. */
    @Nullable Batch next();

    @Override
    void close();
  }

  /** The files of one export. */
  interface Output extends AutoCloseable {
    void add(Batch rows);

    void finish();

    /** Deletes what it has written, as far as it can, unless it has finished. */
    @Override
    void close();
  }
}
