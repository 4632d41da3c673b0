package io.tidemark.expression.program;

import io.tidemark.types.Vector;

/** An operand that only some rows reach, with the steps that nothing before it has run. */
record Operand(Block block, ProgramStep step) {
  Vector compute(Program program, int[] rows, int count) {
    block.run(program, rows, count);
    return step.result;
  }
}
