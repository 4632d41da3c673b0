package io.tidemark.gateway.copy;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.query.QueryMemory;
import io.tidemark.types.Batch;
import io.tidemark.types.Column;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Gathers the rows of COPY FROM into batches of a table's rows. */
public final class CopiedRows {
  private static final int BATCH_ROWS = 1024;
  private static final int BATCH_BYTES = 256 << 10;

  /** The values of one row of the data. */
  interface Fields {
    void append(int field, SqlType type, Vector into);
  }

  private final Relation.Table table;
  private final List<Integer> columns;
  private final List<Vector> defaults;
  private final Consumer<Batch> sink;
  private final Vector[] vectors;
  private int batchRows;
  private long batchBytes;
  private long count;

  /**
   * Starts with no rows.
   *
   * @param columns the table's columns that the data holds
   * @param defaults a value for each of the table's columns, or none if all are NULL
   */
  public CopiedRows(
      Relation.Table table, List<Integer> columns, List<Vector> defaults, Consumer<Batch> sink) {
    this.table = table;
    this.columns = columns;
    this.defaults = defaults;
    this.sink = sink;
    vectors = Batch.vectorsOf(table.types());
  }

  /** Returns how many values the data holds for each row. */
  public int width() {
    return columns.size();
  }

  public long count() {
    return count;
  }

  List<String> names() {
    return columns.stream().map(i -> table.columns().get(i).name()).toList();
  }

  void add(Fields fields) {
    int i = 0;
    try {
      for (; i < columns.size(); i++) {
        Vector into = vectors[columns.get(i)];
        fields.append(i, column(i).type(), into);
        countLast(into);
      }
    } catch (SqlException e) {
      throw new SqlException(
          e.state(), "column \"%s\": %s".formatted(column(i).name(), e.getMessage()));
    }
    batchRows++;
    count++;
    for (int column = 0; column < vectors.length; column++) {
      if (vectors[column].size == batchRows) {
        continue;
      }
      if (defaults.isEmpty()) {
        vectors[column].addNull();
      } else {
        vectors[column].addFrom(defaults.get(column), 0);
      }
      countLast(vectors[column]);
    }
  }

  void flushIfFull() {
    if (batchRows == BATCH_ROWS || batchBytes >= BATCH_BYTES) {
      flush();
    }
  }

  void flush() {
    batchBytes = 0;
    if (batchRows > 0) {
      sink.accept(new Batch(vectors, batchRows));
      Arrays.stream(vectors).forEach(Vector::clear);
      batchRows = 0;
    }
  }

  /** Adds to a message where in the data its cause is. */
  String located(String message, long line) {
    return "%s (COPY %s, line %d)".formatted(message, table.name(), line);
  }

  /** A row may take far more than its line, by its defaults or by numbers with exponents. */
  private void countLast(Vector values) {
    batchBytes += Vector.ROW_BYTES + values.memoryBytes(values.size - 1);
    QueryMemory.DETACHED.checkFits(batchBytes);
  }

  private Column column(int field) {
    return table.columns().get(columns.get(field));
  }
}
