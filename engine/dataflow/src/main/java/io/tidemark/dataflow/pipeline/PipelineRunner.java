package io.tidemark.dataflow.pipeline;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.expression.Condition;
import io.tidemark.expression.Evaluator;
import io.tidemark.expression.program.RowFailures;
import io.tidemark.plan.Expr;
import io.tidemark.types.Batch;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Runs a pipeline, and sets aside the rows that fail. It belongs to one thread. */
public final class PipelineRunner {
  private final Pipeline pipeline;
  private final RowPicker entrance;
  private final List<UnaryOperator<Batch>> stages = new ArrayList<>();
  private final List<RowFailure> failures = new ArrayList<>();

  /** For each remaining row its place in the input, once some row has been dropped. */
  private int[] inputRows = {};

  private boolean hasDropped;

  /** The first stage without so many of its first terms. */
  private final Map<Integer, UnaryOperator<Batch>> shortened = new HashMap<>();

  public PipelineRunner(Pipeline pipeline) {
    this.pipeline = pipeline;
    List<SqlType> types = pipeline.inputTypes();
    entrance = new RowPicker(types, pipeline.columnsRead());
    for (Pipeline.Step step : pipeline.steps()) {
      for (int i = 0; i < step.conditions().size(); i++) {
        Condition condition = Condition.tolerant(step.conditions().get(i));
        RowPicker picker = new RowPicker(types, step.columnsRead(i + 1));
        stages.add(rows -> filter(rows, condition, picker));
      }
      types = step.outputs().stream().map(Expr::type).toList();
      Evaluator evaluator = Evaluator.tolerant(step.outputs());
      RowPicker picker = new RowPicker(types, ExprTrees.allColumns(types.size()));
      stages.add(rows -> project(rows, evaluator, picker));
    }
  }

  /** Returns the output, valid until the next call and for as long as the input. */
  public Batch run(Batch input) {
    return run(input, List.of());
  }

  /** Runs all but some rows that have already failed, which stay among the {@link #failures}. */
  public Batch run(Batch input, List<RowFailure> failed) {
    failures.clear();
    hasDropped = false;
    Batch rows = input;
    if (!failed.isEmpty()) {
      failures.addAll(failed);
      Set<Integer> skipped = failed.stream().map(RowFailure::row).collect(Collectors.toSet());
      rows = without(input, skipped::contains, entrance);
    }
    for (UnaryOperator<Batch> stage : stages) {
      rows = stage.apply(rows);
    }
    return rows;
  }

  /** Gives what {@link #run(Batch)} would, without the work that a shared filter has done. */
  public Batch run(Batch input, SharedFilter.Selection selection) {
    failures.clear();
    hasDropped = false;
    Batch rows =
        selection.count() == input.size()
            ? input
            : keep(input, selection.rows(), selection.count(), entrance);
    rows = shortened.computeIfAbsent(selection.trueTerms(), this::firstStageWithout).apply(rows);
    for (int stage = 1; stage < stages.size(); stage++) {
      rows = stages.get(stage).apply(rows);
    }
    return rows;
  }

  private UnaryOperator<Batch> firstStageWithout(int terms) {
    if (terms == 0) {
      return stages.getFirst();
    }
    Optional<Condition> rest =
        ExprTrees.and(SharedFilter.termsOf(pipeline).stream().skip(terms).toList())
            .map(Condition::tolerant);
    RowPicker picker =
        new RowPicker(pipeline.inputTypes(), pipeline.steps().getFirst().columnsRead(1));
    return rows -> rest.isEmpty() ? rows : filter(rows, rest.get(), picker);
  }

  /** Runs only the rows of a batch that failed in another pipeline. Row i is failure i. */
  public Batch retry(Batch input, List<RowFailure> failed) {
    int[] rows = failed.stream().mapToInt(RowFailure::row).toArray();
    return run(entrance.pick(input, rows, rows.length));
  }

  /** Returns the input rows that failed in the last run. */
  public List<RowFailure> failures() {
    return failures;
  }

  /** Returns the input row that a row of the last output came from. */
  public int inputRow(int row) {
    return hasDropped ? inputRows[row] : row;
  }

  private Batch filter(Batch rows, Condition condition, RowPicker picker) {
    int count = condition.select(rows);
    if (count == rows.size()) {
      return rows;
    }
    record(condition.failures());
    return keep(rows, condition.rows(), count, picker);
  }

  private Batch project(Batch rows, Evaluator evaluator, RowPicker picker) {
    Batch output = evaluator.evaluate(rows);
    if (evaluator.failures().isEmpty()) {
      return output;
    }
    record(evaluator.failures());
    return without(output, evaluator.failures()::failed, picker);
  }

  private void record(RowFailures found) {
    found.byRow().forEach((row, error) -> failures.add(new RowFailure(inputRow(row), error)));
  }

  private Batch without(Batch rows, IntPredicate dropped, RowPicker picker) {
    int[] kept = IntStream.range(0, rows.size()).filter(dropped.negate()).toArray();
    return keep(rows, kept, kept.length, picker);
  }

  private Batch keep(Batch rows, int[] kept, int count, RowPicker picker) {
    inputRows = Scratch.atLeast(inputRows, count);
    if (hasDropped) {
      for (int i = 0; i < count; i++) {
        inputRows[i] = inputRows[kept[i]];
      }
    } else {
      System.arraycopy(kept, 0, inputRows, 0, count);
    }
    hasDropped = true;
    return picker.pick(rows, kept, count);
  }
}
