package io.tidemark.query.operator;

import io.tidemark.query.Step;
import org.jspecify.annotations.Nullable;

/**
 * Tries the plan that suits few rows, and changes to one that suits many if the first has done much
 * work and yielded nothing. A prefix may have three rows or ten million, and nothing tells which.
 */
public final class Escalation implements RowSource {
  /** This is a few milliseconds, which is about what the other plan takes to start. */
  private static final long MAX_WORK = 50_000;

  private final OperatorContext execution;
  private final RowSource forFew;
  private final Factory factory;
  private @Nullable RowSource forMany;
  private RowSource chosen;
  private boolean decided;
  private long work;

  public Escalation(OperatorContext execution, RowSource forFew, Factory forMany) {
    this.execution = execution;
    this.forFew = forFew;
    this.factory = forMany;
    chosen = forFew;
  }

  @Override
  public void open() {
    chosen = forFew;
    decided = false;
    work = 0;
    chosen.open();
  }

  @Override
  public Step next() {
    long before = execution.work();
    Step step = chosen.next();
    work += execution.work() - before;
    decided |= !(step instanceof Step.Wait);
    if (decided || work < MAX_WORK) {
      return step;
    }
    forMany = forMany == null ? factory.create(execution) : forMany;
    forMany.open();
    chosen = forMany;
    decided = true;
    return OperatorContext.YIELD;
  }
}
