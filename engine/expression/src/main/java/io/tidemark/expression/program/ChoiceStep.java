package io.tidemark.expression.program;

import static java.util.Objects.requireNonNull;

import io.tidemark.types.LongVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** CASE and COALESCE: each row takes the value of the first branch that accepts it. */
final class ChoiceStep extends ProgramStep {
  /** A branch without a value takes its test as the value, for the rows where that is not NULL. */
  record Branch(Operand test, @Nullable Operand value) {}

  private final List<Branch> branches;
  private final Operand otherwise;

  /** The result, unless that is the first operand of a COALESCE because it has no NULLs. */
  private final Vector own = result;

  private int[] accepted = new int[0];
  private int[] remaining = new int[0];

  ChoiceStep(List<Branch> branches, Operand otherwise, SqlType type) {
    super(type);
    this.branches = branches;
    this.otherwise = otherwise;
  }

  @Override
  void run(Program program, int[] rows, int count) {
    Branch first = count == 0 || branches.isEmpty() ? null : branches.getFirst();
    Vector firstTest = first == null ? null : first.test().compute(program, rows, count);
    if (first != null && first.value() == null && !requireNonNull(firstTest).hasNulls) {
      result = firstTest;
      return;
    }
    result = own;
    result.reset(program.input.size());
    accepted = atLeast(accepted, count);
    remaining = atLeast(remaining, count);
    for (int b = 0; b < branches.size() && count > 0; b++) {
      Operand value = branches.get(b).value();
      Vector test =
          b == 0 ? requireNonNull(firstTest) : branches.get(b).test().compute(program, rows, count);
      int taken = split(test, value == null ? null : ((LongVector) test).values, rows, count);
      if (taken > 0) {
        copy(value == null ? test : value.compute(program, accepted, taken), accepted, taken);
      }
      rows = remaining;
      count -= taken;
    }
    if (count > 0) {
      copy(otherwise.compute(program, rows, count), rows, count);
    }
  }

  /** Writes each row to both lists and advances one, because a jump would be mispredicted. */
  private int split(Vector test, long @Nullable [] truth, int[] rows, int count) {
    int taken = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      accepted[taken] = row;
      remaining[i - taken] = row;
      taken += test.nulls[row] ? 0 : truth == null ? 1 : (int) truth[row];
    }
    return taken;
  }

  private void copy(Vector from, int[] rows, int count) {
    if (!from.hasNulls && from instanceof LongVector longs) {
      long[] to = ((LongVector) result).values;
      for (int i = 0; i < count; i++) {
        to[rows[i]] = longs.values[rows[i]];
      }
      return;
    }
    for (int i = 0; i < count; i++) {
      result.setFrom(rows[i], from, rows[i]);
    }
  }
}
