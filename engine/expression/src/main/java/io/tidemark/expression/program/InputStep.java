package io.tidemark.expression.program;

import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.function.Function;

/** Yields a vector that exists already: a column, a parameter or a literal. */
final class InputStep extends ProgramStep {
  private final Function<Program, Vector> source;

  InputStep(SqlType type, Function<Program, Vector> source) {
    super(type);
    this.source = source;
  }

  @Override
  void run(Program program, int[] rows, int count) {
    result = source.apply(program);
  }
}
