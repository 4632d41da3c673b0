package io.tidemark.query.operator;

import io.tidemark.query.Step;
import io.tidemark.types.Batch;
import io.tidemark.types.SqlException;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A join that looks its right rows up, until the left ones prove so many that reading the whole
 * right input is quicker. If that meets a row which fails, it goes back to look-ups, since no left
 * row may need that one.
 */
public final class LookupThenScan implements RowSource {
  private final RowSource left;
  private final long maxLookups;
  private final RowSource byLookup;
  private final UnaryOperator<RowSource> byScan;
  private RowSource join;
  private long lookupsLeft;

  /** Whether the join by scan has yielded nothing, and taken no left rows but {@link #taken}. */
  private boolean canGoBack;

  private Step.@Nullable Rows taken;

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
    lookupsLeft = maxLookups;
    canGoBack = false;
    taken = null;
    join = byLookup;
    left.open();
    join.open();
  }

  @Override
  public Step next() {
    Step step;
    try {
      step = join.next();
    } catch (SqlException e) {
      if (!canGoBack || !isOfRow(e)) {
        throw e;
      }
      canGoBack = false;
      lookupsLeft = Long.MAX_VALUE;
      return goOnWith(byLookup);
    }
    canGoBack &= !(step instanceof Step.Rows);
    if (step instanceof Step.Done && join.equals(byLookup) && lookupsLeft <= 0) {
      canGoBack = true;
      return goOnWith(byScan.apply(new Share(this::nextToMatch)));
    }
    return step;
  }

  /** Returns whether an error is that of a row, which another plan may not read. */
  public static boolean isOfRow(SqlException error) {
    return error.origin() == SqlException.Origin.VIEW || error.state().code().startsWith("2");
  }

  private Step goOnWith(RowSource rest) {
    rest.open();
    join = rest;
    return OperatorContext.YIELD;
  }

  private Step nextToLookUp() {
    Step step = taken != null ? taken : lookupsLeft <= 0 ? Step.DONE : left.next();
    taken = null;
    lookupsLeft -= step instanceof Step.Rows(Batch rows) ? rows.size() : 0;
    return step;
  }

  private Step nextToMatch() {
    canGoBack &= taken == null;
    try {
      Step step = left.next();
      taken = step instanceof Step.Rows rows ? rows : null;
      return step;
    } catch (SqlException e) {
      canGoBack = false;
      throw e;
    }
  }
}
