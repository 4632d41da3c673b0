package io.tidemark.dataflow.aggregate;

import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Rel;
import io.tidemark.types.SqlType;
import io.tidemark.types.codec.KeyCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What an aggregate keeps for each group, which decides its stored format.
 *
 * @param states one call for each accumulator: the plan's calls without repeats, and hidden ones
 * @param outputs for each output column its accumulator, or {@link #FROM_KEY}
 * @param retractable whether input rows may have negative weights
 * @param hashesExtremes false for the first layout, which keeps the values of extremes in order
 * @param lastingExtremes the places of the minima and maxima that need no set of values although
 *     rows are retracted, since each such row comes back with a value that is as good
 */
public record AggregateSpec(
    List<SqlType> inputTypes,
    List<Integer> keys,
    List<AggregateCall> states,
    List<Integer> outputs,
    boolean retractable,
    boolean hashesExtremes,
    List<Integer> lastingExtremes) {
  static final int FROM_KEY = -1;

  /** A retractable aggregate's first state, which tells when a group is gone. */
  public static final AggregateCall ROW_COUNT =
      new AggregateCall(
          AggregateCall.Function.COUNT,
          AggregateCall.NONE,
          false,
          AggregateCall.NONE,
          SqlType.BIGINT);

  public static AggregateSpec of(Rel.Aggregate aggregate, boolean retractable) {
    List<SqlType> inputTypes = aggregate.input().types();
    List<AggregateCall> states = new ArrayList<>(retractable ? List.of(ROW_COUNT) : List.of());
    List<Integer> outputs = new ArrayList<>();
    for (int key : aggregate.keys()) {
      SqlType type = inputTypes.get(key);
      // A group of 1.0 and 1.00 must show as one of its own rows, which its key's bytes cannot do.
      AggregateCall member =
          new AggregateCall(AggregateCall.Function.MIN, key, false, AggregateCall.NONE, type);
      outputs.add(KeyCodec.isLossless(type) ? FROM_KEY : indexIn(states, member));
    }
    aggregate.calls().forEach(call -> outputs.add(indexIn(states, call)));
    return new AggregateSpec(
        inputTypes,
        aggregate.keys(),
        List.copyOf(states),
        List.copyOf(outputs),
        retractable,
        true,
        List.of());
  }

  public AggregateSpec hashingExtremes(boolean hashes) {
    return new AggregateSpec(
        inputTypes, keys, states, outputs, retractable, hashes, lastingExtremes);
  }

  public AggregateSpec withLastingExtremes(List<Integer> places) {
    return new AggregateSpec(
        inputTypes, keys, states, outputs, retractable, hashesExtremes, places);
  }

  /** Returns whether one of the states must be able to give a value up. */
  boolean retracts(AggregateCall call) {
    return retractable && !lastingExtremes.contains(states.indexOf(call));
  }

  /** Returns whether a group's state may take kilobytes, however few rows it stands for. */
  public boolean hasSketches() {
    return states.stream().anyMatch(call -> call.function() == AggregateCall.Function.APPROX_COUNT);
  }

  static <T> int indexIn(List<T> distinct, T wanted) {
    if (!distinct.contains(wanted)) {
      distinct.add(wanted);
    }
    return distinct.indexOf(wanted);
  }

  public List<SqlType> keyTypes() {
    return keys.stream().map(inputTypes::get).toList();
  }

  public List<SqlType> outputTypes() {
    return IntStream.range(0, outputs.size())
        .mapToObj(column ->
            column < keys.size()
                ? inputTypes.get(keys.get(column))
                : states.get(outputs.get(column)).type())
        .toList();
  }

  /** Returns how many side tables there may be: one for each state, and one for errors. */
  public int sideTableCount() {
    return states.size() + 1;
  }

  /** Returns how many tables of values an accumulator has, each as large as one of groups. */
  public int valueTablesOf(AggregateCall call) {
    return switch (call.function()) {
      case COUNT, SUM -> call.distinct() ? 1 : 0;
      case MIN, MAX -> retracts(call) ? 2 : 0;
      case COLLECT, APPROX_COUNT, HISTOGRAM, PERCENTILE -> 1;
    };
  }
}
