package io.tidemark.query.operator;

import io.tidemark.query.Step;
import io.tidemark.types.Batch;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * A join that looks its right rows up, until the left ones prove so many that reading the whole
 * right input is quicker.
 */
public final class LookupThenScan implements RowSource {
  private final RowSource left;
  private final long maxLookups;
  private final RowSource byLookup;
  private final UnaryOperator<RowSource> byScan;
  private RowSource join;
  private long lookups;

  /** Takes what makes each of the two joins, given its left input. */
  public LookupThenScan(
      RowSource left,
      long maxLookups,
      UnaryOperator<RowSource> byLookup,
      UnaryOperator<RowSource> byScan) {
    this.left = left;
    this.maxLookups = maxLookups;
    this.byLookup = byLookup.apply(new Share(this::nextToLookUp));
    this.byScan = byScan;
    join = this.byLookup;
  }

  /** Some of the left input, which is open. */
  private record Share(Supplier<Step> steps) implements RowSource {
    @Override
    public void open() {}

    @Override
    public Step next() {
      return steps.get();
    }
  }

  @Override
  public void open() {
    lookups = 0;
    join = byLookup;
    left.open();
    join.open();
  }

  @Override
  public Step next() {
    Step step = join.next();
    if (step instanceof Step.Done && join.equals(byLookup) && lookups >= maxLookups) {
      RowSource rest = byScan.apply(new Share(left::next));
      rest.open();
      join = rest;
      return OperatorContext.YIELD;
    }
    return step;
  }

  private Step nextToLookUp() {
    Step step = lookups >= maxLookups ? Step.DONE : left.next();
    lookups += step instanceof Step.Rows(Batch rows) ? rows.size() : 0;
    return step;
  }
}
