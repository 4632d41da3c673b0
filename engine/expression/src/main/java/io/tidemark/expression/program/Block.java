package io.tidemark.expression.program;

import java.util.ArrayList;
import java.util.List;

/** Steps that run in order on the same rows. */
final class Block {
  private final List<ProgramStep> steps = new ArrayList<>();

  ProgramStep add(ProgramStep step) {
    steps.add(step);
    return step;
  }

  void run(Program program, int[] rows, int count) {
    for (int i = 0; i < steps.size(); i++) {
      ProgramStep step = steps.get(i);
      step.run(program, rows, count);
      if (program.meter != null) {
        program.meter.count(step, rows, count);
      }
    }
  }
}
