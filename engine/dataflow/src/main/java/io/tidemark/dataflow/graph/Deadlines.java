package io.tidemark.dataflow.graph;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.dataflow.time.ClockInverse;
import io.tidemark.plan.Expr;
import io.tidemark.plan.catalog.Watermark;
import io.tidemark.types.LongVector;
import io.tidemark.types.RelationId;
import io.tidemark.types.Timestamps;
import io.tidemark.types.Vector;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Computes the last event times that can change rows. It belongs to one thread. */
public final class Deadlines {
  private final List<RelationId> sources;
  private final List<List<List<Bound>>> causesBySource;

  private record Bound(Finality.TimeBound plan, List<ClockInverse> inverses) {
    /** Returns the value below which a watermark makes all rows final. */
    long frontier(long watermark) {
      long time = watermark;
      for (int i = inverses.size() - 1; i >= 0; i--) {
        time = inverses.get(i).leastFrom(shifted(time, -plan.roundings().get(i).shiftMicros()));
      }
      return shifted(time, -plan.shiftMicros());
    }

    long of(Vector[] columns, int row) {
      LongVector column = (LongVector) columns[plan.column()];
      if (column.isNull(row)) {
        return -Timestamps.INFINITY;
      }
      long time = shifted(column.values[row], plan.shiftMicros());
      for (int i = 0; i < inverses.size(); i++) {
        time = shifted(inverses.get(i).lastAtMost(time), plan.roundings().get(i).shiftMicros());
      }
      return time;
    }

    private static long shifted(long time, long micros) {
      return Math.clamp(
              time,
              -Timestamps.INFINITY - Math.min(0, micros),
              Timestamps.INFINITY - Math.max(0, micros))
          + micros;
    }
  }

  public Deadlines(Finality finality) {
    Map<Expr, ClockInverse> shared = new HashMap<>();
    Function<Finality.TimeBound, Bound> prepared =
        bound ->
            new Bound(
                bound,
                bound.roundings().stream()
                    .map(each -> shared.computeIfAbsent(each.function(), ClockInverse::new))
                    .toList());
    sources = finality.sources();
    causesBySource =
        sources.stream()
            .map(source ->
                finality.causes().stream()
                    .filter(cause -> cause.source().equals(source))
                    .map(cause -> cause.bounds().stream().map(prepared).toList())
                    .toList())
            .toList();
  }

  public List<RelationId> sources() {
    return sources;
  }

  /** Returns the last time of an event of one of the {@link #sources} that can change a row. */
  public long of(int source, Vector[] columns, int row) {
    long last = Long.MIN_VALUE;
    for (List<Bound> cause : causesBySource.get(source)) {
      long least = Long.MAX_VALUE;
      for (Bound bound : cause) {
        least = Math.min(least, bound.of(columns, row));
      }
      last = Math.max(last, least);
    }
    return last;
  }

  /**
   * For a finality of one column, returns a value below which all rows are final, or {@link
   * Watermark#NONE}.
   */
  public long frontier(Dataflow.Watermarks watermarks, RelationId view) {
    long least = Long.MAX_VALUE;
    for (int source = 0; source < sources.size(); source++) {
      long watermark = watermarks.of(view, sources.get(source));
      if (watermark == Watermark.NONE) {
        return watermark;
      }
      for (List<Bound> cause : causesBySource.get(source)) {
        least =
            Math.min(
                least,
                cause.stream().mapToLong(bound -> bound.frontier(watermark)).max().orElseThrow());
      }
    }
    return least;
  }

  /** Returns the last time of an event of any source that can change a row. */
  public long of(Vector[] columns, int row) {
    long last = Long.MIN_VALUE;
    for (int source = 0; source < sources.size(); source++) {
      last = Math.max(last, of(source, columns, row));
    }
    return last;
  }
}
