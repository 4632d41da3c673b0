package io.tidemark.expression;

import io.tidemark.expression.program.Program;
import io.tidemark.expression.program.RowFailures;
import io.tidemark.plan.Expr;
import io.tidemark.types.Batch;
import io.tidemark.types.Vector;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Computes a list of expressions for batches of rows. Equal subexpressions are computed once, and
 * those that read no column once for each binding of the parameters. CASE, COALESCE, AND and OR
 * compute an operand only for the rows that reach it. An evaluator belongs to one thread.
 */
public final class Evaluator {
  private final Program program;

  private Evaluator(List<Expr> expressions, boolean tolerant) {
    program = new Program(expressions, tolerant);
  }

  /** Returns an evaluator that throws {@link SqlException} if a row fails. */
  public static Evaluator strict(List<Expr> expressions) {
    return new Evaluator(expressions, false);
  }

  /**
   * Returns a strict evaluator that reports each change in the bytes that its results take, counted
   * from zero at each {@link #bind}. The receiver may refuse by throwing.
   */
  public static Evaluator charging(List<Expr> expressions, LongConsumer charge) {
    Evaluator evaluator = strict(expressions);
    evaluator.program.chargeTo(charge);
    return evaluator;
  }

  /** Returns an evaluator that lists the rows that fail in {@link #failures} and goes on. */
  public static Evaluator tolerant(List<Expr> expressions) {
    return new Evaluator(expressions, true);
  }

  /** Returns a new vector with the one value of an expression that reads no column. */
  public static Vector valueOf(Expr expression, Vector... parameters) {
    Evaluator evaluator = strict(List.of(expression));
    evaluator.bind(parameters);
    return evaluator.evaluate(new Batch(new Vector[0], 1)).column(0);
  }

  /** Sets the parameters, each the first row of a vector that stays unchanged while it is bound. */
  public void bind(Vector[] parameters) {
    program.bind(parameters);
  }

  /**
   * Returns one column for each expression, with the input's size and weights. The columns may be
   * the input's own. They must not be changed, and they last until the next call.
   */
  public Batch evaluate(Batch input) {
    return new Batch(program.run(input), input.size(), input.weights());
  }

  /**
   * Evaluates only {@code rows[0..count)}. Each result lies at its row's own position, and the
   * other positions must not be read.
   */
  public Batch evaluate(Batch input, int[] rows, int count) {
    return new Batch(program.run(input, rows, count), input.size(), input.weights());
  }

  /**
   * Returns the rows that failed in the last call. In such a row the expressions that failed have
   * arbitrary values, and the others are right.
   */
  public RowFailures failures() {
    return program.failures();
  }
}
