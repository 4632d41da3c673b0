package io.tidemark.worker.sources;

import io.tidemark.connectors.SourceReader;
import io.tidemark.plan.catalog.LateEvents;
import io.tidemark.types.Batch;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import java.util.BitSet;
import java.util.function.IntFunction;

/** The times and places of one poll's events, and which of them have been found late. */
record EventTimes(LongVector times, IntFunction<SourceReader.Position> positions, BitSet late) {
  boolean hasNoTime(int row) {
    return times.isNull(row);
  }

  long micros(int row) {
    return times.values[row];
  }

  int partition(int row) {
    return positions.apply(row).partition();
  }

  long offset(int row) {
    return positions.apply(row).offset();
  }

  long recordMillis(int row) {
    return positions.apply(row).recordMillis();
  }

  /** Returns those of the first rows that lie before their partition's offset. */
  BitSet before(long[] offsets, int rows) {
    BitSet early = new BitSet();
    for (int row = 0; row < rows; row++) {
      SourceReader.Position place = positions.apply(row);
      if (place.partition() < offsets.length && place.offset() < offsets[place.partition()]) {
        early.set(row);
      }
    }
    return early;
  }

  void markLate(int row) {
    late.set(row);
  }

  /** Returns the late events, in {@link LateEvents#TYPES}. */
  Batch listed() {
    Vector[] columns = Batch.vectorsOf(LateEvents.TYPES);
    late.stream()
        .forEach(row -> {
          ((LongVector) columns[0]).add(partition(row));
          ((LongVector) columns[1]).add(offset(row));
          columns[2].addFrom(times, row);
        });
    return new Batch(columns, columns[0].size);
  }
}
