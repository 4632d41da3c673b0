package io.tidemark.dataflow.aggregate;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.pipeline.RowPicker;
import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Rel;
import io.tidemark.types.Batch;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlType;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the values of a query's {@code count(DISTINCT)} or {@code sum(DISTINCT)}, by grouping the
 * rows by the aggregate's keys and the argument. It belongs to one thread.
 */
public final class DistinctValues {
  private final int state;
  private final AggregateCall call;
  private final int keyCount;
  private final Rel.Aggregate plan;
  private final RowPicker picker;
  private final DecimalVector rescaled = new DecimalVector();
  private int[] passed = {};

  private DistinctValues(Rel.Aggregate aggregate, int state, AggregateCall call) {
    this.state = state;
    this.call = call;
    keyCount = aggregate.keys().size();
    List<SqlType> types = aggregate.input().types();
    List<Integer> keys =
        Stream.concat(aggregate.keys().stream(), Stream.of(call.argument())).toList();
    // As in a view, a sum has the greatest scale of all rows, although 1.0 and 1.00 count once.
    boolean needsScale =
        call.function() == AggregateCall.Function.SUM
            && types.get(call.argument()).equals(SqlType.NUMERIC);
    AggregateCall plainSum =
        new AggregateCall(call.function(), call.argument(), false, AggregateCall.NONE, call.type());
    plan = new Rel.Aggregate(aggregate.input(), keys, needsScale ? List.of(plainSum) : List.of());
    BitSet read = new BitSet();
    keys.forEach(read::set);
    picker = new RowPicker(types, read);
  }

  /** Returns one for each such call of an aggregate. */
  public static List<DistinctValues> of(Rel.Aggregate aggregate) {
    List<AggregateCall> states = AggregateSpec.of(aggregate, false).states();
    return IntStream.range(0, states.size())
        .filter(state -> areNeededBy(states.get(state)))
        .mapToObj(state -> new DistinctValues(aggregate, state, states.get(state)))
        .toList();
  }

  static boolean areNeededBy(AggregateCall call) {
    return call.distinct()
        && (call.function() == AggregateCall.Function.COUNT
            || call.function() == AggregateCall.Function.SUM);
  }

  /** Returns the aggregate whose result has each value of each group once. */
  public Rel.Aggregate plan() {
    return plan;
  }

  /** Returns those of the input's rows that pass the call's filter, valid until the next call. */
  public Batch select(Batch rows) {
    if (call.filter() == AggregateCall.NONE) {
      return rows;
    }
    LongVector filter = (LongVector) rows.column(call.filter());
    passed = Scratch.atLeast(passed, rows.size());
    int count = 0;
    for (int row = 0; row < rows.size(); row++) {
      passed[count] = row;
      count += !filter.nulls[row] && filter.values[row] != 0 ? 1 : 0;
    }
    return picker.pick(rows, passed, count);
  }

  /** Returns how the {@link #terms} reach the call's accumulator. */
  AggregateInput feed() {
    return new AggregateInput(
        plan.keys(), List.of(new AggregateInput.Binding(state, keyCount, AggregateCall.NONE)));
  }

  /** Turns rows of the plan's result into keys and arguments. */
  Batch terms(Batch values) {
    if (plan.calls().isEmpty()) {
      return values;
    }
    DecimalVector numbers = (DecimalVector) values.column(keyCount);
    DecimalVector sums = (DecimalVector) values.column(keyCount + 1);
    rescaled.clear();
    for (int row = 0; row < values.size(); row++) {
      if (numbers.isNull(row) || !numbers.isFinite(row)) {
        rescaled.addFrom(numbers, row);
      } else {
        rescaled.add(numbers.get(row).setScale(sums.get(row).scale(), RoundingMode.UNNECESSARY));
      }
    }
    return new Batch(Arrays.copyOf(values.columns(), keyCount), values.size()).with(rescaled);
  }
}
