package io.tidemark.bench.overload;

import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** Consecutive seconds of a run, and what can be said of them. */
record Timeline(List<Point> points) {
  private static final long FRESH_MILLIS = 2000;
  private static final long RECOVERY_SECONDS = 30;

  /** Returns the seconds that end after one instant, up to another. */
  Timeline between(long fromMillis, long toMillis) {
    return new Timeline(
        points.stream().filter(p -> p.millis() > fromMillis && p.millis() <= toMillis).toList());
  }

  Timeline after(long millis) {
    return between(millis, Long.MAX_VALUE);
  }

  /** Returns NaN, which meets no target, if there are no seconds. */
  double max(ToLongFunction<Point> figure) {
    return points.stream().mapToDouble(figure::applyAsLong).max().orElse(Double.NaN);
  }

  double mean(ToLongFunction<Point> figure) {
    return points.stream().mapToLong(figure).average().orElse(Double.NaN);
  }

  double eventsPerSecond() {
    if (points.size() < 2) {
      return Double.NaN;
    }
    Point first = points.getFirst();
    Point last = points.getLast();
    return 1e3 * (last.events() - first.events()) / (last.millis() - first.millis());
  }

  double answeredP99Millis() {
    Histogram all = new Histogram(2);
    points.forEach(point -> all.add(point.answered()));
    return all.getValueAtPercentile(99) / 1e3;
  }

  List<String> csv() {
    return Stream.concat(Stream.of(Point.CSV_HEADER), points.stream().map(Point::csv)).toList();
  }

  Target staysFresh() {
    return Target.atMost("worst lag", max(p -> p.worst().lagMillis()), FRESH_MILLIS, "ms");
  }

  Target commitsEvery(long millis) {
    return Target.atMost(
        "longest gap between commits", max(p -> p.worst().stallMillis()), millis, "ms");
  }

  /** Judges how soon after an instant the tables were fresh for good. */
  Target isFreshAgain(long fromMillis) {
    String claim = "fresh again, and for good, after";
    List<Point> later = after(fromMillis).points;
    if (later.isEmpty() || later.getLast().worst().isStale()) {
      return new Target(claim, false, "never");
    }
    long lastStaleMillis =
        later.stream()
            .filter(p -> p.worst().isStale())
            .mapToLong(Point::millis)
            .max()
            .orElse(fromMillis);
    return Target.atMost(claim, (lastStaleMillis - fromMillis) / 1e3, RECOVERY_SECONDS, "s");
  }
}
