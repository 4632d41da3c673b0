package io.tidemark.dataflow.pipeline;

import io.tidemark.expression.Evaluator;
import io.tidemark.plan.Expr;
import io.tidemark.types.Batch;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds out what a pipeline makes of one row, as far as that is known although something fails. */
public final class PartialPipeline {
  private record Formula(BitSet reads, Evaluator evaluator, Vector unknown) {
    Formula(Expr expr) {
      this(
          ExprTrees.columnsRead(List.of(expr)),
          Evaluator.tolerant(List.of(expr)),
          Vector.of(expr.type()));
    }

    Vector of(Vector[] row) {
      if (!areKnown(reads, row)) {
        return unknown;
      }
      Vector value = evaluator.evaluate(new Batch(row, 1)).column(0);
      return evaluator.failures().isEmpty() ? value : unknown;
    }
  }

  private record Step(List<Formula> conditions, List<Formula> outputs) {}

  private final List<Step> steps;
  private boolean surelyKept;

  public PartialPipeline(Pipeline pipeline) {
    steps =
        pipeline.steps().stream()
            .map(step ->
                new Step(
                    step.conditions().stream()
                        .flatMap(condition -> condition.operands("and"))
                        .map(Formula::new)
                        .toList(),
                    step.outputs().stream().map(Formula::new).toList()))
            .toList();
  }

  /** Returns whether some columns of a row, in which unknown ones are empty, are all known. */
  public static boolean areKnown(BitSet columns, Vector[] row) {
    return columns.stream().allMatch(column -> row[column].size > 0);
  }

  /** Returns the output, valid until the next call, or null if some condition surely drops it. */
  public Vector @Nullable [] run(Vector[] input) {
    Vector[] row = input;
    surelyKept = true;
    for (Step step : steps) {
      for (Formula condition : step.conditions) {
        LongVector truth = (LongVector) condition.of(row);
        if (truth.size > 0 && (truth.isNull(0) || truth.values[0] == 0)) {
          return null;
        }
        surelyKept &= truth.size > 0;
      }
      Vector[] outputs = new Vector[step.outputs.size()];
      for (int i = 0; i < outputs.length; i++) {
        outputs[i] = step.outputs.get(i).of(row);
      }
      row = outputs;
    }
    return row;
  }

  /** Returns whether all conditions were known to hold for the last output. */
  public boolean surelyKept() {
    return surelyKept;
  }
}
