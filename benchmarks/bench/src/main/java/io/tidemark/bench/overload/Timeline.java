package io.tidemark.bench.overload;

import io.tidemark.bench.check.Target;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Gatherers;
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

  /** Returns NaN, which meets no target, if nothing was timed. */
  double p99Millis(Function<Point, Histogram> times) {
    Histogram all = new Histogram(2);
    points.stream().map(times).forEach(all::add);
    return all.getTotalCount() == 0 ? Double.NaN : all.getValueAtPercentile(99) / 1e3;
  }

  List<String> csv() {
    return Stream.concat(Stream.of(Point.CSV_HEADER), points.stream().map(Point::csv)).toList();
  }

  Target staysFresh() {
    return Target.atMost("worst lag", max(p -> p.worst().lagMillis()), FRESH_MILLIS, "ms");
  }

  /** Judges whether the seconds' worst lags are on average within a tenth of a calmer time's. */
  Target staysAsFreshAs(Timeline calm) {
    double before = calm.mean(p -> p.worst().lagMillis());
    double now = mean(p -> p.worst().lagMillis());
    return new Target(
        "lag moves by under a tenth",
        now < 1.1 * before,
        "from %.0f to %.0f ms".formatted(before, now));
  }

  Target commitsEvery(long millis) {
    return Target.atMost(
        "longest gap between commits", max(p -> p.worst().stallMillis()), millis, "ms");
  }

  /** Judges how soon after an instant the tables were fresh for good. */
  Target isFreshAgain(long fromMillis) {
    return ends("fresh again, and for good, after", fromMillis, p -> p.worst().isStale());
  }

  Target refusalsEnd(long fromMillis) {
    return ends("refusals end after", fromMillis, p -> p.refused() > 0);
  }

  /** Judges the worst five seconds, which may fall short by a twentieth as seconds are uneven. */
  Target answersThroughout(long perSecond) {
    double least =
        points.stream()
            .gather(Gatherers.windowSliding(5))
            .mapToDouble(some -> new Timeline(some).mean(p -> p.answered().getTotalCount()))
            .min()
            .orElse(Double.NaN);
    return Target.atLeast("answered in the worst 5 s", least, perSecond * 19 / 20, "a second");
  }

  private Target ends(String claim, long fromMillis, Predicate<Point> trouble) {
    List<Point> later = after(fromMillis).points;
    if (later.isEmpty() || trouble.test(later.getLast())) {
      return new Target(claim, false, "never");
    }
    long lastMillis =
        later.stream().filter(trouble).mapToLong(Point::millis).max().orElse(fromMillis);
    return Target.atMost(claim, (lastMillis - fromMillis) / 1e3, RECOVERY_SECONDS, "s");
  }
}
