package io.tidemark.dataflow.accumulator;

import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.KeyCodec;
import java.util.List;

/** Counts distinct values. */
class DistinctCount extends SetAccumulator {
  final KeyCodec codec;

  private final BytesVector encoded = new BytesVector();

  DistinctCount(SqlType argument, boolean retractable) {
    super(retractable);
    codec = KeyCodec.of(List.of(argument));
  }

  @Override
  final BytesVector encode(Selection rows, Vector argument) {
    encoded.clear();
    codec.encode(new Vector[] {argument}, rows.rows, rows.count, encoded);
    return encoded;
  }

  @Override
  void spilledChanged(int group, int entry, int change) {}

  @Override
  public void load(StateReader in) {
    skip(in);
  }

  @Override
  public void results(int groupCount, Vector out, FailureSink failures) {
    out.reset(groupCount);
    long[] counts = ((LongVector) out).values;
    for (int group = 0; group < groupCount; group++) {
      counts[group] = spilled[group] + values.size(group);
    }
  }
}
