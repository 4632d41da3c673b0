package io.tidemark.expression.program;

import io.tidemark.expression.function.kernel.RowLimits;
import io.tidemark.plan.Expr;
import io.tidemark.types.Batch;
import io.tidemark.types.SqlException;
import io.tidemark.types.Vector;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compiled expressions, and what their steps share during a run. */
public final class Program {
  final boolean tolerant;
  private final RowFailures failures = new RowFailures();
  private final ProgramSize size;
  private final Block block = new Block();
  private final ProgramStep[] outputs;
  private final Vector[] results;
  private int[] allRows = {0};

  /** Those of the query or view that it is part of. */
  RowLimits limits;

  /** That of the query that it is part of. A view has none. */
  @Nullable BufferMeter meter;

  Batch input = new Batch(new Vector[0], 0);
  Vector[] parameters = new Vector[0];

  /** Rises with each binding, so that steps can tell when a constant may have changed. */
  long binding;

  public Program(List<Expr> expressions, boolean tolerant) {
    this(expressions, tolerant, true, new ProgramSize(!tolerant));
    meter = tolerant ? null : new BufferMeter(_ -> {}, size.bytes());
  }

  /** Without {@code hoistsConstants}, the program runs on one row only and is itself a constant. */
  Program(List<Expr> expressions, boolean tolerant, boolean hoistsConstants, ProgramSize size) {
    this.size = size;
    this.tolerant = tolerant;
    limits = tolerant ? RowLimits.VIEW : RowLimits.QUERY;
    Compiler compiler = new Compiler(block, hoistsConstants, size);
    outputs = expressions.stream().map(compiler::compile).toArray(ProgramStep[]::new);
    results = new Vector[outputs.length];
  }

  /** Reports each change in the memory that it holds, which counts from zero with each binding. */
  public void chargeTo(LongConsumer charge) {
    meter = new BufferMeter(charge, size.bytes());
  }

  public void bind(Vector[] values) {
    if (meter != null) {
      meter.restart();
    }
    bindInner(values, meter);
  }

  /** Binds a program that is a step of another, whose meter it shares. */
  void bindInner(Vector[] values, @Nullable BufferMeter outerMeter) {
    meter = outerMeter;
    parameters = values;
    binding++;
  }

  public Vector[] run(Batch batch) {
    if (allRows.length < batch.size()) {
      allRows = IntStream.range(0, Math.max(batch.size(), 2 * allRows.length)).toArray();
    }
    return run(batch, allRows, batch.size());
  }

  public Vector[] run(Batch batch, int[] rows, int count) {
    input = batch;
    failures.clear();
    block.run(this, rows, count);
    for (int i = 0; i < outputs.length; i++) {
      results[i] = outputs[i].result;
    }
    return results;
  }

  public RowFailures failures() {
    return failures;
  }

  void rethrowIfStrict(SqlException error) {
    if (!tolerant) {
      throw error;
    }
  }
}
