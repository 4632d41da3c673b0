package io.tidemark.dataflow.bytes;

import io.tidemark.plan.Expr;
import io.tidemark.plan.SortKey;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Counts;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Weighted rows as keys and values: the whole row, and its weight. Rows travel between operators in
 * this form, and tables without a key store them in it. It belongs to one thread.
 */
public final class CountedRows {
  private final RowFormat format;
  private final BytesVector counts = new BytesVector();
  private final KeyTable distinct = new KeyTable();
  private final BytesVector summedRows = new BytesVector();
  private final BytesVector summedCounts = new BytesVector();
  private final BytesVector stored = new BytesVector();
  private int[] rows = {};
  private long[] weights = {};

  /** Makes the form in which some columns lead, encoded as a key. */
  public CountedRows(List<SqlType> types, List<SortKey> leadingColumns) {
    this(types, leadingColumns, List.of());
  }

  /** Makes the stored form of a table or an index, given what older rows hold in added columns. */
  public CountedRows(List<SqlType> types, List<SortKey> leadingColumns, List<Expr.Literal> added) {
    format = RowFormat.ordered(types, leadingColumns, added);
  }

  public BytesVector encodeRows(Batch batch) {
    return format.encodeWhole(batch.columns(), null, batch.size());
  }

  public BytesVector encodeWeights(Batch batch) {
    counts.clear();
    for (int row = 0; row < batch.size(); row++) {
      Counts.append(counts, batch.weight(row));
    }
    return counts;
  }

  /** Returns the rows whose count is not NULL, valid until the next call of any method. */
  public Batch decode(BytesVector keys, BytesVector values) {
    return decode(keys, values, null);
  }

  /** Does the same for some columns, or with null for all. The others may be empty. */
  public Batch decode(BytesVector keys, BytesVector values, @Nullable BitSet wanted) {
    rows = Scratch.atLeast(rows, keys.size);
    weights = Scratch.atLeast(weights, keys.size);
    int count = 0;
    boolean allOnes = true;
    for (int row = 0; row < keys.size; row++) {
      if (!values.isNull(row)) {
        rows[count] = row;
        weights[count] = Counts.read(values, row);
        allOnes &= weights[count++] == 1;
      }
    }
    Vector[] columns =
        wanted == null
            ? format.decodeWhole(keys, rows, count)
            : format.decodeWhole(keys, rows, count, wanted);
    return new Batch(columns, count, allOnes ? null : weights);
  }

  /** Returns where more follows a row of the last {@link #decode} in its key, or -1. */
  public int trailerAt(BytesVector keys, int row) {
    int end = format.endOf(row);
    return end < keys.starts[rows[row]] + keys.lengths[rows[row]] ? end : -1;
  }

  /** Adds up the counts of equal rows, and keeps the rows whose sum is not zero. */
  public void sum(BytesVector keys, BytesVector values) {
    rows = Scratch.atLeast(rows, keys.size);
    weights = Scratch.atLeast(weights, keys.size);
    distinct.clear();
    distinct.intern(keys, rows);
    Arrays.fill(weights, 0, distinct.size(), 0);
    for (int row = 0; row < keys.size; row++) {
      weights[rows[row]] = Math.addExact(weights[rows[row]], Counts.read(values, row));
    }
    summedRows.clear();
    summedCounts.clear();
    for (int row = 0; row < distinct.size(); row++) {
      if (weights[row] != 0) {
        summedRows.addFrom(distinct.keys(), row);
        Counts.append(summedCounts, weights[row]);
      }
    }
  }

  /** Returns the rows of the last {@link #sum}. */
  public BytesVector summedRows() {
    return summedRows;
  }

  public BytesVector summedCounts() {
    return summedCounts;
  }

  /** Returns the same changes with each row once. */
  public Batch consolidate(Batch changes) {
    sum(encodeRows(changes), encodeWeights(changes));
    return decode(summedRows, summedCounts);
  }

  /** Applies the last {@link #sum} to a table. */
  public void addSumsTo(ShardWriter state, TableId table) {
    addSumsTo(state, table, false);
  }

  /** Does the same, and if lenient passes over the removal of rows that are not there. */
  public void addSumsTo(ShardWriter state, TableId table, boolean lenient) {
    stored.clear();
    state.get(table, summedRows, stored);
    counts.clear();
    for (int row = 0; row < summedRows.size; row++) {
      long before = Counts.read(stored, row);
      long change = Counts.read(summedCounts, row);
      Counts.append(
          counts, Counts.sum(before, lenient ? Math.max(change, -before) : change, table));
    }
    state.put(table, summedRows, counts);
  }
}
