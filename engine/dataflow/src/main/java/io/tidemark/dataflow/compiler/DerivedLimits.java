package io.tidemark.dataflow.compiler;

import io.tidemark.dataflow.graph.NodeInput;
import io.tidemark.dataflow.logged.LoggedPlan;
import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.WindowCall;
import io.tidemark.plan.WindowCall.Bound;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Keeps the preceding limits of a logged window's ranges out of its rows, of which they could be
 * half. Their columns are NULL in the node, and are computed again for any reader above it.
 *
 * @param window has a constant number of microseconds for each such limit
 * @param formulas for each column of the input, what gives it from the node's output
 */
record DerivedLimits(Rel.Window window, List<Expr> formulas) {
  static DerivedLimits none(Rel.Window window) {
    return new DerivedLimits(window, ExprTrees.columnsOf(window.input().types()));
  }

  /** Takes the expressions that give the first columns of the window's input. */
  static DerivedLimits of(Rel.Window window, LoggedPlan plan, List<Expr> given) {
    List<WindowCall> calls =
        IntStream.range(0, window.calls().size())
            .mapToObj(i -> withConstants(window.calls().get(i), plan.limits().get(i)))
            .toList();
    BitSet unread = columnsOf(window.calls());
    unread.andNot(columnsOf(calls));
    window.partition().forEach(unread::clear);
    window.order().forEach(key -> unread.clear(key.column()));

    int time = window.order().getFirst().column();
    List<Expr> formulas = new ArrayList<>(ExprTrees.columnsOf(window.input().types()));
    unread.stream()
        .forEach(column -> {
          if (given.get(column) instanceof Expr.Call shift
              && shift.arguments().getFirst().equals(given.get(time))) {
            List<Expr> arguments = List.of(formulas.get(time), shift.arguments().get(1));
            formulas.set(column, new Expr.Call(shift.function(), arguments, shift.type()));
          }
        });
    return new DerivedLimits(
        new Rel.Window(
            window.input(), window.partition(), window.order(), window.peerKeys(), calls),
        List.copyOf(formulas));
  }

  private static BitSet columnsOf(List<WindowCall> calls) {
    return ExprTrees.columnsRead(calls.stream().flatMap(WindowCall::expressions).toList());
  }

  private static WindowCall withConstants(WindowCall call, LoggedPlan.Limits limits) {
    WindowCall.Frame frame = call.frame();
    return limits.isOfTime()
        ? new WindowCall(
            call.function(),
            call.arguments(),
            new WindowCall.Frame(
                frame.unit(),
                constant(frame.start(), limits.first()),
                constant(frame.end(), limits.last()),
                frame.exclusion()),
            call.type())
        : call;
  }

  /** A following limit stays a column, since it tells when its row is final. */
  private static Bound constant(Bound bound, long offsetMicros) {
    Expr micros = new Expr.Literal(Long.toString(-offsetMicros), SqlType.BIGINT);
    return bound.side() == WindowCall.Side.PRECEDING
        ? new Bound(bound.side(), List.of(micros, bound.values().getLast()))
        : bound;
  }

  private boolean hasAny() {
    return !formulas.stream().allMatch(Expr.ColumnRef.class::isInstance);
  }

  NodeInput leftOutOf(NodeInput input) {
    List<Expr> sent =
        Expr.map(
            formulas, own -> own instanceof Expr.ColumnRef ? own : ExprTrees.nullOf(own.type()));
    return hasAny()
        ? new NodeInput(
            input.edges().stream().map(edge -> edge.with(rows -> rows.project(sent))).toList(),
            input.placement(),
            input.key())
        : input;
  }

  Pipeline restoredIn(Pipeline output) {
    List<Expr> all = new ArrayList<>(ExprTrees.columnsOf(output.types()));
    IntStream.range(0, formulas.size()).forEach(column -> all.set(column, formulas.get(column)));
    return hasAny() ? output.project(List.copyOf(all)) : output;
  }
}
