package io.tidemark.expression.program;

import io.tidemark.plan.Expr;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Repeats the value of an expression that reads no column, so that kernels need no second loop for
 * constants. It is computed when a row first reaches it, and the copies are kept between runs.
 */
final class ConstantStep extends ProgramStep {
  private static final Batch ONE_ROW = new Batch(new Vector[0], 1);

  private final Expr expression;

  /** A literal or a parameter has none, since a statement may have many thousands. */
  private final @Nullable Program value;

  private final @Nullable Vector literal;
  private final boolean readsParameters;
  private long binding;
  private int copies;

  ConstantStep(Expr expression, boolean readsParameters, ProgramSize size) {
    super(expression.type());
    this.expression = expression;
    literal =
        expression instanceof Expr.Literal(String text, SqlType type)
            ? TextFormat.parse(type, text)
            : null;
    this.value =
        expression instanceof Expr.Literal || expression instanceof Expr.Parameter
            ? null
            : new Program(List.of(expression), false, false, size);
    this.readsParameters = readsParameters;
  }

  @Override
  void run(Program program, int[] rows, int count) {
    int size = program.input.size();
    if (count > 0 && (size > copies || (readsParameters && binding != program.binding))) {
      // Clearing goes by the size, and must reach every copy.
      result.size = result.nulls.length;
      result.reset(size);
      copies = 0;
      try {
        repeat(compute(program), size);
        copies = size;
        binding = program.binding;
      } catch (SqlException error) {
        fail(program, rows, count, error);
      }
    }
    result.reserve(size);
    result.size = size;
  }

  private Vector compute(Program program) {
    if (value == null) {
      return literal == null ? valueOf(expression, program) : literal;
    }
    value.bindInner(program.parameters, program.meter);
    return value.run(ONE_ROW)[0];
  }

  /** Computes a constant for a program without keeping any step. */
  static Vector valueOf(Expr expression, Program outer) {
    if (expression instanceof Expr.Literal(String text, SqlType type)) {
      return TextFormat.parse(type, text);
    } else if (expression instanceof Expr.Parameter parameter) {
      return outer.parameters[parameter.index()];
    }
    Program once = new Program(List.of(expression), false, false, new ProgramSize(false));
    once.bindInner(outer.parameters, null);
    return once.run(ONE_ROW)[0];
  }

  private void repeat(Vector one, int size) {
    result.setFrom(0, one, 0);
    if (result instanceof BytesVector bytes && !one.isNull(0)) {
      Arrays.fill(bytes.starts, 1, size, bytes.starts[0]);
      Arrays.fill(bytes.lengths, 1, size, bytes.lengths[0]);
      return;
    }
    for (int row = 1; row < size; row++) {
      result.setFrom(row, one, 0);
    }
  }
}
