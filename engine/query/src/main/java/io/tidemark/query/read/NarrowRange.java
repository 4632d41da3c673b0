package io.tidemark.query.read;

import static java.util.Objects.requireNonNull;

import io.tidemark.query.Step;
import io.tidemark.query.operator.Formula;
import io.tidemark.query.operator.OperatorContext;
import io.tidemark.query.operator.RowSource;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a range of a table that has no order by looking up each value in it, if those are few, and
 * otherwise by a scan.
 */
public final class NarrowRange implements RowSource {
  /** These take a few milliseconds, which is about what a scan takes to start. */
  private static final int MAX_KEYS = 10_000;

  private final OperatorContext execution;
  private final Formula ends;
  private final RowSource lookUp;
  private final Factory scanning;
  private @Nullable RowSource scan;
  private @Nullable RowSource chosen;

  public NarrowRange(
      OperatorContext execution, KeyPart.Between range, Factory lookUp, Factory scan) {
    this.execution = execution;
    this.ends = new Formula(execution, List.of(range.least(), range.greatest()));
    this.lookUp = lookUp.create(execution);
    this.scanning = scan;
  }

  /** Returns how many values lie from one end to the other, with both, or just too many. */
  static long width(Vector[] ends) {
    if (ends[0].isNull(0) || ends[1].isNull(0)) {
      return 0;
    }
    long least = ((LongVector) ends[0]).values[0];
    long greatest = ((LongVector) ends[1]).values[0];
    if (greatest < least) {
      return 0;
    }
    return Long.compareUnsigned(greatest - least, MAX_KEYS) < 0
        ? greatest - least + 1
        : MAX_KEYS + 1;
  }

  @Override
  public void open() {
    if (width(ends.evaluateOnce()) <= MAX_KEYS) {
      chosen = lookUp;
    } else {
      scan = scan == null ? scanning.create(execution) : scan;
      chosen = scan;
    }
    chosen.open();
  }

  @Override
  public Step next() {
    return requireNonNull(chosen).next();
  }
}
