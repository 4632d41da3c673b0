package io.tidemark.dataflow.layout;

import io.tidemark.dataflow.bytes.CountedRows;
import io.tidemark.dataflow.bytes.Words;
import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.dataflow.pipeline.PartialPipeline;
import io.tidemark.dataflow.pipeline.RowPicker;
import io.tidemark.plan.Expr;
import io.tidemark.plan.SortKey;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.RowCodec;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads counted rows, among which some may have failed. Such a row has NULL in each column that is
 * not known, and is followed by its error, its name and the set of its known columns. That has one
 * more member if the row is sure to exist. In an upsert source's index, a {@link Flaw} follows
 * instead.
 */
public final class CountedReader implements RowReader {
  private static final List<SqlType> TRAILER = List.of(SqlType.TEXT, SqlType.TEXT, SqlType.BYTEA);

  private final List<SqlType> types;
  private final CountedRows codec;
  private BitSet wanted;
  private @Nullable BitSet decoded;
  private final List<FailedRow> failures = new ArrayList<>();

  public CountedReader(List<SqlType> types, List<SortKey> key) {
    this(types, key, List.of());
  }

  /** Makes a reader of a table or an index, given what older rows hold in added columns. */
  public CountedReader(List<SqlType> types, List<SortKey> key, List<Expr.Literal> added) {
    this.types = types;
    wanted = ExprTrees.allColumns(types.size());
    codec = new CountedRows(types, key, added);
  }

  /** Has a row count as sound if it fails only in other columns than these. */
  CountedReader wanting(BitSet columns) {
    wanted = (BitSet) columns.clone();
    return this;
  }

  /** Lets all other columns be empty. */
  CountedReader decoding(BitSet columns) {
    decoded = (BitSet) columns.clone();
    return this;
  }

  /** Returns the one stored key of a failed row. */
  public BytesVector encode(FailedRow row) {
    BitSet known = new BitSet();
    for (int column = 0; column < types.size(); column++) {
      known.set(column, row.known()[column].size > 0);
    }
    known.set(types.size(), row.exists());
    Vector[] trailer = Batch.vectorsOf(TRAILER);
    ((BytesVector) trailer[0]).add(row.error().toText());
    ((BytesVector) trailer[1]).add(row.key());
    ((BytesVector) trailer[2]).add(known.toByteArray());
    BytesVector tail = new BytesVector();
    RowCodec.of(TRAILER).encode(new Batch(trailer, 1), tail);
    BytesVector key = new BytesVector();
    Words.appendJoined(key, encodeKnown(row), 0, tail.data, tail.starts[0], tail.lengths[0]);
    return key;
  }

  /** Does the same for an index of an upsert source, which may yet gain columns. */
  public BytesVector encodeAsFlawed(FailedRow row) {
    return Flaw.of(row).appendedTo(encodeKnown(row));
  }

  private BytesVector encodeKnown(FailedRow row) {
    Vector[] columns = Batch.vectorsOf(types);
    for (int column = 0; column < columns.length; column++) {
      if (row.known()[column].size > 0) {
        columns[column].addFrom(row.known()[column], 0);
      } else {
        columns[column].addNull();
      }
    }
    return codec.encodeRows(new Batch(columns, 1));
  }

  @Override
  public Batch read(BytesVector keys, BytesVector values) {
    failures.clear();
    Batch rows = codec.decode(keys, values, decoded);
    for (int row = 0; row < rows.size(); row++) {
      if (codec.trailerAt(keys, row) >= 0) {
        return withoutFailed(codec.decode(keys, values), keys);
      }
    }
    return rows;
  }

  private Batch withoutFailed(Batch rows, BytesVector keys) {
    int[] sound = new int[rows.size()];
    int count = 0;
    for (int row = 0; row < rows.size(); row++) {
      int at = codec.trailerAt(keys, row);
      FailedRow failed = at < 0 ? null : failedRow(rows, row, keys.data, at);
      if (failed == null || (failed.exists() && PartialPipeline.areKnown(wanted, failed.known()))) {
        sound[count++] = row;
      } else {
        failures.add(failed);
      }
    }
    return new RowPicker(types, ExprTrees.allColumns(types.size())).pick(rows, sound, count);
  }

  private FailedRow failedRow(Batch rows, int row, byte[] data, int at) {
    Flaw flaw = Flaw.at(data, at);
    if (flaw != null) {
      return flaw.of(types, rows, row);
    }
    Vector[] trailer = Batch.vectorsOf(TRAILER);
    RowCodec.of(TRAILER).decodeAt(data, new int[] {at}, 1, trailer);
    Vector[] known = Batch.vectorsOf(types);
    BitSet members = BitSet.valueOf(((BytesVector) trailer[2]).bytes(0));
    members.get(0, known.length).stream()
        .forEach(column -> known[column].addFrom(rows.column(column), row));
    return new FailedRow(
        SqlException.fromText(((BytesVector) trailer[0]).text(0)),
        ((BytesVector) trailer[1]).text(0),
        known,
        rows.weight(row),
        members.get(known.length));
  }

  @Override
  public List<FailedRow> failures() {
    return failures;
  }
}
