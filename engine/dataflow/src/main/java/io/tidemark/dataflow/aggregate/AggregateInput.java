package io.tidemark.dataflow.aggregate;

import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Expr;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How the rows of one input reach an aggregate's accumulators. Each branch of a UNION ALL has its
 * own feed, which leaves out the accumulators that the branch's constants can never change.
 *
 * @param columns the aggregate's input columns that a batch must have, the keys first
 */
public record AggregateInput(List<Integer> columns, List<Binding> bindings) {
  /** An accumulator with the batch's columns for its argument and filter, which may be NONE. */
  record Binding(int state, int argument, int filter) {}

  /** Returns the feed for rows whose columns are computed by these expressions. */
  public static AggregateInput of(AggregateSpec spec, List<Expr> inputs) {
    List<Integer> columns = new ArrayList<>(spec.keys());
    List<Binding> bindings = new ArrayList<>();
    for (int state = 0; state < spec.states().size(); state++) {
      AggregateCall call = spec.states().get(state);
      int argument = call.argument();
      int filter = call.filter();
      if (isAlwaysNull(inputs, argument) || isAlwaysNull(inputs, filter)) {
        continue;
      }
      if (filter != AggregateCall.NONE && inputs.get(filter).equals(ExprTrees.TRUE)) {
        filter = AggregateCall.NONE;
      }
      bindings.add(new Binding(state, place(columns, argument), place(columns, filter)));
    }
    return new AggregateInput(List.copyOf(columns), List.copyOf(bindings));
  }

  /** Returns the batch's columns that accumulators read, as arguments or as filters. */
  public int[] arguments() {
    return bindings.stream()
        .flatMapToInt(binding -> IntStream.of(binding.argument, binding.filter))
        .filter(column -> column != AggregateCall.NONE)
        .distinct()
        .toArray();
  }

  private static boolean isAlwaysNull(List<Expr> inputs, int column) {
    return column != AggregateCall.NONE && ExprTrees.isNull(inputs.get(column));
  }

  private static int place(List<Integer> columns, int column) {
    return column == AggregateCall.NONE ? column : AggregateSpec.indexIn(columns, column);
  }
}
