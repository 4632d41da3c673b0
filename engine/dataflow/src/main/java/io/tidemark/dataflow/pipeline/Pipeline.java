package io.tidemark.dataflow.pipeline;

import io.tidemark.plan.Expr;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A chain of filters and projections. Neighbours are fused, so there is nearly always one step, and
 * a column that nothing uses is never computed.
 */
public record Pipeline(List<SqlType> inputTypes, List<Step> steps) {
  /** Fusing copies an expression into each of its uses, which nesting would make exponential. */
  private static final int MAX_FUSED_NODES = 2000;

  /** Keeps the rows that pass each condition in turn, and computes the outputs for them. */
  public record Step(List<Expr> conditions, List<Expr> outputs) {
    /** Returns the input columns that are needed from the given condition on. */
    BitSet columnsRead(int firstCondition) {
      BitSet read = ExprTrees.columnsRead(outputs);
      read.or(ExprTrees.columnsRead(conditions.subList(firstCondition, conditions.size())));
      return read;
    }
  }

  public static Pipeline identity(List<SqlType> types) {
    return new Pipeline(types, List.of(new Step(List.of(), ExprTrees.columnsOf(types))));
  }

  /** Returns the outputs, as expressions over the last step's input. */
  public List<Expr> outputs() {
    return steps.getLast().outputs();
  }

  public List<SqlType> types() {
    return outputs().stream().map(Expr::type).toList();
  }

  public Pipeline filter(Expr condition) {
    return then(new Step(List.of(condition), ExprTrees.columnsOf(types())));
  }

  public Pipeline project(List<Expr> expressions) {
    return then(new Step(List.of(), expressions));
  }

  /** Keeps some of the outputs, in the given order. */
  public Pipeline select(List<Integer> columns) {
    return withLast(
        new Step(steps.getLast().conditions(), columns.stream().map(outputs()::get).toList()));
  }

  /** Returns this pipeline followed by another. */
  public Pipeline then(Pipeline next) {
    Pipeline whole = this;
    for (Step step : next.steps) {
      whole = whole.then(step);
    }
    return whole;
  }

  private Pipeline then(Step next) {
    if (fusedSize(next.conditions()) + fusedSize(next.outputs()) > MAX_FUSED_NODES) {
      return new Pipeline(inputTypes, Stream.concat(steps.stream(), Stream.of(next)).toList());
    }
    List<Expr> conditions = new ArrayList<>(steps.getLast().conditions());
    conditions.addAll(ExprTrees.substitute(next.conditions(), outputs()));
    return withLast(new Step(conditions, ExprTrees.substitute(next.outputs(), outputs())));
  }

  private long fusedSize(List<Expr> exprs) {
    int[] sizes = outputs().stream().mapToInt(e -> ExprTrees.nodes(List.of(e)).size()).toArray();
    return ExprTrees.nodes(exprs).stream()
        .mapToLong(node -> node instanceof Expr.ColumnRef column ? sizes[column.index()] - 1 : 0)
        .sum();
  }

  private Pipeline withLast(Step step) {
    List<Step> replaced = new ArrayList<>(steps);
    replaced.set(steps.size() - 1, step);
    return new Pipeline(inputTypes, List.copyOf(replaced));
  }

  public Stream<Expr> expressions() {
    return steps.stream()
        .flatMap(step -> Stream.concat(step.conditions().stream(), step.outputs().stream()));
  }

  /** Returns whether it keeps every row and computes nothing, so that nothing in it can fail. */
  public boolean onlyCopies() {
    return expressions().allMatch(Expr.ColumnRef.class::isInstance)
        && steps.stream().allMatch(step -> step.conditions().isEmpty());
  }

  /** Returns the input columns that are read. */
  public BitSet columnsRead() {
    return steps.getFirst().columnsRead(0);
  }

  /** Returns the input column that an output is a copy of, or -1. */
  public int originOf(int output) {
    int column = output;
    for (Step step : steps.reversed()) {
      if (!(step.outputs().get(column) instanceof Expr.ColumnRef reference)) {
        return -1;
      }
      column = reference.index();
    }
    return column;
  }

  /** Returns the outputs that copy the given input columns, up to the first that none copies. */
  public List<Integer> copiesOf(List<Integer> inputColumns) {
    List<Integer> origins = IntStream.range(0, outputs().size()).mapToObj(this::originOf).toList();
    return inputColumns.stream().map(origins::indexOf).takeWhile(output -> output >= 0).toList();
  }
}
