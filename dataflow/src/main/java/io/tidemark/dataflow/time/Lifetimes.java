package io.tidemark.dataflow.time;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.types.Batch;
import io.tidemark.types.LongVector;
import java.util.Arrays;
import java.util.List;

/** Works out from when and until when rows meet their conditions. It belongs to one thread. */
public final class Lifetimes {
  public static final long NEVER = Long.MAX_VALUE;

  private final List<TimeCondition> conditions;
  private final List<ClockInverse> clocks;
  private final int firstValueColumn;
  private long[] starts = {};
  private long[] ends = {};

  /** Makes one for batches that have the conditions' values from a column on. */
  public Lifetimes(List<TimeCondition> conditions, int firstValueColumn) {
    this.conditions = conditions;
    this.firstValueColumn = firstValueColumn;
    clocks = conditions.stream().map(condition -> new ClockInverse(condition.clock())).toList();
  }

  public void measure(Batch batch) {
    starts = Scratch.atLeast(starts, batch.size());
    ends = Scratch.atLeast(ends, batch.size());
    Arrays.fill(starts, 0, batch.size(), 0);
    Arrays.fill(ends, 0, batch.size(), NEVER);
    for (int i = 0; i < conditions.size(); i++) {
      narrow(
          conditions.get(i).comparison(),
          clocks.get(i),
          (LongVector) batch.column(firstValueColumn + i),
          batch.size());
    }
  }

  /** Returns the first time at which a row of the last batch is there. */
  public long start(int row) {
    return starts[row];
  }

  /** Returns the first time at which it is gone, which may lie before its start. */
  public long end(int row) {
    return ends[row];
  }

  private void narrow(String comparison, ClockInverse clock, LongVector values, int count) {
    boolean begins = !comparison.startsWith("<");
    boolean stops = !comparison.startsWith(">");
    int equalHolds = comparison.endsWith("=") ? 1 : 0;
    for (int row = 0; row < count; row++) {
      if (values.nulls[row]) {
        starts[row] = NEVER;
        continue;
      }
      if (begins) {
        starts[row] =
            Math.max(starts[row], clock.firstReaching(values.values[row] + 1 - equalHolds));
      }
      if (stops) {
        ends[row] = Math.min(ends[row], clock.firstReaching(values.values[row] + equalHolds));
      }
    }
  }
}
