package io.tidemark.bench.overload;

import io.tidemark.bench.load.QueryLoad;
import io.tidemark.bench.wire.Gateway;
import io.tidemark.types.SqlState;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/** Counts how queries end. Safe from any thread. */
final class Answers implements QueryLoad.Listener {
  private final Recorder answered = new Recorder(2);
  private final LongAdder refused = new LongAdder();
  private final LongAdder failed = new LongAdder();

  /**
   * The queries of some interval.
   *
   * @param answered their latencies, in microseconds
   * @param refused how many got 53000
   * @param failed how many got any other error
   */
  record Tally(Histogram answered, long refused, long failed) {}

  static boolean isRefusal(String error) {
    return error.startsWith(SqlState.INSUFFICIENT_RESOURCES.code());
  }

  @Override
  public void ended(Gateway gateway, long latencyNanos, @Nullable String error) {
    if (error == null) {
      answered.recordValue(Math.max(0, latencyNanos / 1000));
    } else {
      (isRefusal(error) ? refused : failed).increment();
    }
  }

  /** Returns those since the last call. */
  Tally take() {
    return new Tally(
        answered.getIntervalHistogram(), refused.sumThenReset(), failed.sumThenReset());
  }
}
