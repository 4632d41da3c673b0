package io.tidemark.query.write;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Cuts the rows that one statement's expressions run on into short runs. Any row may take long or
 * make long values, and an expression can only be stopped between two runs.
 */
final class EvaluationSlices {
  static final int MAX_ROWS = 32;

  private final LongSupplier clockNanos;
  private final long limitNanos;
  private final int maxRows;
  private long spentNanos;
  private int rows = 1;

  /** Works on a run of rows. */
  interface Run {
    void accept(int from, int to);
  }

  EvaluationSlices(LongSupplier clockNanos, Duration limit) {
    this(clockNanos, limit, MAX_ROWS);
  }

  EvaluationSlices(LongSupplier clockNanos, Duration limit, int maxRows) {
    this.maxRows = maxRows;
    this.clockNanos = clockNanos;
    limitNanos = limit.toNanos();
  }

  /** Returns one for work that no epoch waits for. */
  static EvaluationSlices unhurried() {
    return new EvaluationSlices(() -> 0, Duration.ZERO);
  }

  /** Works on rows while there is time, and room. Returns the first row that it has left. */
  int run(int from, int to, BooleanSupplier hasRoom, Run run) {
    int at = from;
    while (at < to && spentNanos <= limitNanos && hasRoom.getAsBoolean()) {
      int end = Math.min(to, at + rows);
      rows = Math.min(maxRows, 2 * rows);
      long startNanos = clockNanos.getAsLong();
      run.accept(at, end);
      spentNanos += clockNanos.getAsLong() - startNanos;
      at = end;
    }
    return at;
  }

  /** Starts again from one row, since the last run has made long values. */
  void slowDown() {
    rows = 1;
  }
}
