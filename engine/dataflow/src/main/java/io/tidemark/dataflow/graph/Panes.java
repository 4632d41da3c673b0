package io.tidemark.dataflow.graph;

import io.tidemark.dataflow.aggregate.AggregateSpec;
import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.expression.function.Zoning;
import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Expr;
import io.tidemark.types.SqlType;
import io.tidemark.types.codec.KeyCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * How the events of a hopping window are added up once for each step, or pane, as they are read.
 * Only the panes' partial states are then copied into their windows. Nothing that is stored
 * differs.
 *
 * @param spec the aggregate's states, under the keys of panes
 * @param windows for each copy, the aggregate's keys as expressions over a pane's
 */
public record Panes(AggregateSpec spec, List<List<Expr>> windows) {
  private static final int MIN_COPIES = 3;
  private static final Set<String> PERIODS = Set.of("date_bin", "date_trunc");

  /** These evaluate all their arguments. */
  private static final Set<String> SHIFTS = Set.of("+", "-", "*", Zoning.ADD);

  /** Gives an aggregate one edge in place of its copies, if they differ only by shifted periods. */
  public static OperatorNode.Grouping of(OperatorNode.Grouping node) {
    List<Edge> copies = node.input().edges();
    AggregateSpec spec = node.spec();
    Edge first = copies.getFirst();
    List<Expr> inputs = first.pipeline().outputs();
    if (copies.size() < MIN_COPIES
        || spec.retractable()
        || first.origin() instanceof Edge.Once
        || copies.stream().anyMatch(copy -> copy.satisfies(node.input().placement()))
        || !spec.keyTypes().stream().allMatch(KeyCodec::isLossless)
        || !copies.stream().allMatch(copy -> differsOnlyInKeys(first, copy, spec))) {
      return node;
    }
    List<Expr> parts = new ArrayList<>();
    for (int key : spec.keys()) {
      if (!addParts(copies.stream().map(copy -> keyOf(copy, key)).toList(), true, parts)) {
        return node;
      }
    }
    if (parts.isEmpty() || !parts.stream().allMatch(part -> KeyCodec.isLossless(part.type()))) {
      return node;
    }
    List<Expr> outputs = Stream.concat(inputs.stream(), parts.stream()).toList();
    AggregateSpec byPane =
        new AggregateSpec(
            outputs.stream().map(Expr::type).toList(),
            IntStream.range(inputs.size(), outputs.size()).boxed().toList(),
            spec.states(),
            spec.outputs(),
            false,
            spec.hashesExtremes(),
            List.of());
    List<List<Expr>> windows =
        copies.stream()
            .map(copy -> spec.keys().stream().map(key -> over(parts, keyOf(copy, key))).toList())
            .toList();
    return new OperatorNode.Grouping(
        new NodeInput(
            List.of(first.with(rows -> withOutputs(rows, outputs))), node.input().placement()),
        spec,
        node.table(),
        node.firstSidePart(),
        new Panes(byPane, windows));
  }

  /** Returns the types of the aggregate's own keys. */
  public List<SqlType> windowTypes() {
    return windows.getFirst().stream().map(Expr::type).toList();
  }

  private static Expr keyOf(Edge copy, int key) {
    return copy.pipeline().outputs().get(key);
  }

  private static boolean differsOnlyInKeys(Edge first, Edge copy, AggregateSpec spec) {
    List<Integer> arguments =
        spec.states().stream()
            .flatMap(call -> Stream.of(call.argument(), call.filter()))
            .filter(column -> column != AggregateCall.NONE)
            .toList();
    return first.origin().equals(copy.origin())
        && first.pipeline().select(arguments).equals(copy.pipeline().select(arguments));
  }

  /**
   * Adds what the copies of an expression share, and returns whether that is all that they read.
   */
  private static boolean addParts(List<Expr> copies, boolean isWholeKey, List<Expr> parts) {
    Expr first = copies.getFirst();
    if (ExprTrees.columnsRead(copies).isEmpty()) {
      return true;
    }
    if (copies.stream().allMatch(first::equals)) {
      if (!parts.contains(first)) {
        parts.add(first);
      }
      return isWholeKey
          || first.type().kind() == SqlType.Kind.DATE
          || (first instanceof Expr.Call call && PERIODS.contains(call.function()));
    }
    Expr shape = first.mapChildren(child -> ExprTrees.TRUE);
    return (first instanceof Expr.Cast
            || (first instanceof Expr.Call call && SHIFTS.contains(call.function())))
        && copies.stream().allMatch(copy -> copy.mapChildren(child -> ExprTrees.TRUE).equals(shape))
        && IntStream.range(0, first.children().size())
            .allMatch(i ->
                addParts(
                    copies.stream().map(copy -> copy.children().get(i)).toList(), false, parts));
  }

  private static Expr over(List<Expr> parts, Expr key) {
    return parts.contains(key)
        ? new Expr.ColumnRef(parts.indexOf(key), key.type())
        : key.mapChildren(child -> over(parts, child));
  }

  private static Pipeline withOutputs(Pipeline rows, List<Expr> outputs) {
    List<Pipeline.Step> steps = new ArrayList<>(rows.steps());
    steps.add(new Pipeline.Step(steps.removeLast().conditions(), outputs));
    return new Pipeline(rows.inputTypes(), List.copyOf(steps));
  }
}
