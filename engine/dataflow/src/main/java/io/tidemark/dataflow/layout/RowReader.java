package io.tidemark.dataflow.layout;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SkippedRows;
import io.tidemark.plan.state.EventNotes;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns what a shard stores into rows, as {@link RowDecoder} does, but lists those that fail. */
public interface RowReader {
  Batch read(BytesVector keys, BytesVector values);

  /** Returns about how many bytes the rows of these entries take once they are read. */
  default long bytesOf(BytesVector keys, BytesVector values) {
    return (long) keys.used + values.used;
  }

  /** Returns the rows that the last call left out because they hold an error. */
  default List<FailedRow> failures() {
    return List.of();
  }

  /**
   * Returns what reads of single columns give for one of the last call's {@link #failures}: a
   * vector that is empty where such a read fails too. Returns null if all reads of that row fail.
   */
  default Vector @Nullable [] soundColumnsOf(int failure, BytesVector keys, BytesVector values) {
    return null;
  }

  /**
   * Returns one of the last call's {@link #failures} as an index of the relation holds it, which
   * was created with this many columns.
   */
  default FailedRow asIndexed(int failure, int width) {
    return failures().get(failure);
  }

  /** A reader that makes at most one row of each entry, and keeps their order. */
  interface OfSingleRows extends RowReader {
    /** Returns the entry that a row of the last call came from. */
    int entryOf(int row);
  }

  /**
   * Returns a reader of a view's stored rows. One that skips has no failed rows, although its table
   * may have some from an earlier version.
   */
  static RowReader of(Relation view, RowReader table) {
    if (!SkippedRows.areKept(view) || ((Relation.View) view).inheritance() == null) {
      return table;
    }
    return new RowReader() {
      @Override
      public Batch read(BytesVector keys, BytesVector values) {
        return table.read(keys, values);
      }

      @Override
      public long bytesOf(BytesVector keys, BytesVector values) {
        return table.bytesOf(keys, values);
      }
    };
  }

  /**
   * A stored row that has an error in place of its values, with its key as text.
   *
   * @param known the row's columns, of which those that depend on the error are empty
   * @param exists whether it is sure to be a row, so that only reads of those columns fail
   */
  record FailedRow(SqlException error, String key, Vector[] known, long copies, boolean exists) {
    private static final int MAX_EXAMPLE_CHARS = 500;

    /** Cuts a row's text to the length that a message may quote. */
    public static String shortened(String row) {
      return row.codePointCount(0, row.length()) <= MAX_EXAMPLE_CHARS
          ? row
          : row.substring(0, row.offsetByCodePoints(0, MAX_EXAMPLE_CHARS)) + "...";
    }

    public FailedRow(SqlException error, String key, Vector[] known, long copies) {
      this(error, key, known, copies, false);
    }

    /** Returns the row as one that exists, and is sound in some columns. */
    public FailedRow exceptIn(Vector[] sound) {
      return new FailedRow(error, key, sound, copies, true);
    }

    public SqlException in(Relation view) {
      String name =
          view instanceof Relation.View index && index.isIndex()
              ? index.definition().inputs().getFirst().name().toString()
              : view.name();
      // An index knows no more of its relation than the name.
      boolean isSource =
          view instanceof Relation.Source || EventNotes.isOfSource(error.getMessage(), name);
      return new SqlException(
          error.state(),
          "%s in %s \"%s\", row %s%s"
              .formatted(
                  EventNotes.textOf(error.getMessage()),
                  isSource ? "source" : "materialized view",
                  name,
                  key,
                  EventNotes.blame(error.getMessage())),
          isSource ? SqlException.Origin.STATEMENT : SqlException.Origin.VIEW);
    }
  }
}
