package io.tidemark.dataflow.layout;

import io.tidemark.dataflow.bytes.RowFormat;
import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.dataflow.pipeline.RowPicker;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Reads an upsert source's rows. One with a {@link Flaw} fails if that touches what is wanted. */
final class UpsertReader implements RowReader.OfSingleRows {
  private final List<SqlType> types;
  private final RowFormat format;
  private final BitSet wanted;
  private final List<FailedRow> failures = new ArrayList<>();
  private int[] entries = {};

  UpsertReader(List<SqlType> types, RowFormat format, BitSet wanted) {
    this.types = types;
    this.format = format;
    this.wanted = (BitSet) wanted.clone();
  }

  @Override
  public Batch read(BytesVector keys, BytesVector values) {
    failures.clear();
    entries = IntStream.range(0, values.size).filter(row -> !values.isNull(row)).toArray();
    Batch rows =
        new Batch(
            Arrays.copyOf(format.decodeToEnds(keys, values, entries, entries.length), types.size()),
            entries.length);
    BitSet failed = new BitSet();
    for (int row = 0; row < entries.length; row++) {
      Flaw flaw = Flaw.after(values, entries[row], format.endOf(row));
      if (flaw != null && (!flaw.exists() || flaw.unknown().intersects(wanted))) {
        failures.add(flaw.of(types, rows, row));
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

  @Override
  public int entryOf(int row) {
    return entries[row];
  }

  @Override
  public List<FailedRow> failures() {
    return failures;
  }
}
