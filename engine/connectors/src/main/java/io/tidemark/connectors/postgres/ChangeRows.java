package io.tidemark.connectors.postgres;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.upstream.TableChanges;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Gathers a batch of one table's {@link TableChanges}. They get their order when they are taken.
 */
final class ChangeRows {
  private static final long UNORDERED = -1;

  final Relation.SourceTable table;
  private final SqlType[] types;
  private final Vector[] columns;
  private final LongVector orders;
  private final LongVector deletes;
  private final BytesVector leftOut;
  private final LongVector truncates;

  ChangeRows(Relation.SourceTable table) {
    this.table = table;
    types = table.types().toArray(SqlType[]::new);
    columns = Batch.vectorsOf(TableChanges.typesOf(table));
    orders = (LongVector) columns[types.length + TableChanges.ORDER];
    deletes = (LongVector) columns[types.length + TableChanges.DELETES];
    leftOut = (BytesVector) columns[types.length + TableChanges.LEFT_OUT];
    truncates = (LongVector) columns[types.length + TableChanges.TRUNCATES];
  }

  int size() {
    return orders.size;
  }

  /** Adds a column's value to the next row, from PostgreSQL's text. */
  void addValue(int column, byte[] text, int start, int length) {
    try {
      TextFormat.parse(types[column], text, start, length, columns[column]);
    } catch (SqlException e) {
      throw misfit(column, e.getMessage());
    }
    // Release 0.6.0 has taken snapshots of wider columns, and SQL cuts a long value's last spaces.
    if (types[column].kind() == SqlType.Kind.VARCHAR
        && !types[column].isPadded()
        && ((BytesVector) columns[column]).lengths[size()] < length) {
      throw misfit(column, "it is too long");
    }
  }

  private SqlException misfit(int column, @Nullable String cause) {
    return Queries.refusal(
        "a value of PostgreSQL's does not fit column \"%s\" of table \"%s\": %s; change it there first"
            .formatted(table.columns().get(column).name(), table.name(), cause));
  }

  /** Ends a row. The columns that have got no value are NULL, unless they are to keep theirs. */
  void endRow(@Nullable BitSet kept) {
    end(UNORDERED, false, false);
    if (kept == null) {
      leftOut.addNull();
    } else {
      leftOut.add(kept.toByteArray());
    }
  }

  void endDeletion() {
    end(UNORDERED, true, false);
    leftOut.addNull();
  }

  void addTruncation() {
    addSweep(UNORDERED);
  }

  /** Removes the rows that were last written before an event. */
  void addSweep(long order) {
    end(order, false, true);
    leftOut.addNull();
  }

  private void end(long order, boolean isDeletion, boolean isTruncation) {
    for (int column = 0; column < types.length; column++) {
      if (columns[column].size == orders.size) {
        columns[column].addNull();
      }
    }
    orders.add(order);
    deletes.add(isDeletion ? 1 : 0);
    truncates.add(isTruncation ? 1 : 0);
  }

  /** Returns the events, numbered from an order on. */
  Batch toBatch(long firstOrder) {
    for (int row = 0; row < orders.size; row++) {
      if (orders.values[row] == UNORDERED) {
        orders.values[row] = firstOrder + row;
      }
    }
    return new Batch(columns, orders.size);
  }

  /** Lets go of the text, since each lane's expressions keep the last batch that they have seen. */
  void release() {
    for (Vector column : columns) {
      if (column instanceof BytesVector text) {
        text.clear();
        text.data = new byte[0];
      }
    }
  }
}
