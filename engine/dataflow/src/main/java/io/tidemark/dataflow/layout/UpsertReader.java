package io.tidemark.dataflow.layout;

import io.tidemark.dataflow.bytes.RowFormat;
import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.dataflow.pipeline.RowPicker;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads an upsert source's rows. One fails if its {@link Flaw} or its {@link UnreadColumns} touch
 * what is wanted.
 */
final class UpsertReader implements RowReader.OfSingleRows {
  /** Views store this text, and take their rows back by it, so it must not change. */
  private static final String UNREAD =
      "a column was added after the key's last record was read, so its value is not known until that is sent again";

  /** Why the row at a position of the last call's decoded rows fails. */
  private record Cause(int row, @Nullable Flaw flaw, BitSet unread) {}

  private final List<Integer> primaryKey;
  private final UnreadColumns unreadColumns;
  private final List<Cause> causes = new ArrayList<>();
  private Batch rows = new Batch(new Vector[0], 0);
  private final List<SqlType> types;
  private final RowFormat format;
  private final BitSet wanted;
  private final List<FailedRow> failures = new ArrayList<>();
  private int[] entries = {};

  UpsertReader(Relation.Source source, RowFormat format, BitSet wanted) {
    types = source.types();
    primaryKey = source.primaryKey();
    unreadColumns = new UnreadColumns(source);
    this.format = format;
    this.wanted = (BitSet) wanted.clone();
  }

  @Override
  public Batch read(BytesVector keys, BytesVector values) {
    failures.clear();
    causes.clear();
    entries = IntStream.range(0, values.size).filter(row -> !values.isNull(row)).toArray();
    rows =
        new Batch(
            Arrays.copyOf(format.decodeToEnds(keys, values, entries, entries.length), types.size()),
            entries.length);
    BitSet failed = new BitSet();
    BitSet none = new BitSet();
    for (int row = 0; row < entries.length; row++) {
      Flaw flaw = Flaw.after(values, entries[row], format.endOf(row));
      BitSet unread =
          unreadColumns.canOccur()
              ? unreadColumns.of(StoredNotes.read(values, entries[row], format.endOf(row)))
              : none;
      if ((flaw != null && failsRead(flaw)) || unread.intersects(wanted)) {
        causes.add(new Cause(row, flaw, unread));
        failures.add(asIndexed(failures.size(), types.size()));
        failed.set(row);
      }
    }
    if (failed.isEmpty()) {
      return rows;
    }
    int[] sound = IntStream.range(0, entries.length).filter(row -> !failed.get(row)).toArray();
    entries = Arrays.stream(sound).map(this::entryOf).toArray();
    return new RowPicker(types, ExprTrees.allColumns(types.size())).pick(rows, sound, sound.length);
  }

  private boolean failsRead(Flaw flaw) {
    return !flaw.exists() || flaw.unknown().intersects(wanted);
  }

  /** An index has the default in the columns that were added after it, and no query reads those. */
  @Override
  public FailedRow asIndexed(int failure, int width) {
    Cause cause = causes.get(failure);
    BitSet unknown = cause.unread.get(0, width);
    Flaw flaw = cause.flaw;
    if (flaw == null) {
      return new Flaw(unreadError(), keyOf(cause.row), unknown, true).of(types, rows, cause.row);
    }
    unknown.or(flaw.unknown());
    return new Flaw(
            failsRead(flaw) ? flaw.error() : unreadError(), flaw.key(), unknown, flaw.exists())
        .of(types, rows, cause.row);
  }

  private static SqlException unreadError() {
    return new SqlException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, UNREAD);
  }

  private String keyOf(int row) {
    return FailedRow.shortened(
        TextFormat.formatRow(
            primaryKey.stream().map(types::get).toList(),
            primaryKey.stream().map(rows::column).toArray(Vector[]::new),
            row));
  }

  @Override
  public int entryOf(int row) {
    return entries[row];
  }

  @Override
  public List<FailedRow> failures() {
    return failures;
  }
}
