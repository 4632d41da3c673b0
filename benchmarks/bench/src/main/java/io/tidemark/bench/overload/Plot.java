package io.tidemark.bench.overload;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.Locale;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws a timeline as SVG: one panel for each figure, over seconds since the trouble began. */
final class Plot {
  private static final int LEFT = 70;
  private static final int WIDTH = 800;
  private static final int TOP = 60;
  private static final int HEIGHT = 90;
  private static final int PITCH = 140;
  private static final List<String> COLOURS = List.of("#1f5fa8", "#c8551b", "#555555");
  private static final double GIB = 1 << 30;

  private final List<Point> points;
  private final long zeroMillis;
  private final StringBuilder svg = new StringBuilder();
  private int top = TOP;

  private record Line(String label, IntToDoubleFunction values) {}

  private Plot(Timeline timeline, long zeroMillis) {
    this.points = timeline.points();
    this.zeroMillis = zeroMillis;
  }

  static String of(String title, Timeline timeline, long zeroMillis) {
    return new Plot(timeline, zeroMillis).draw(title);
  }

  private String draw(String title) {
    add("<text x='%d' y='22' font-size='15'>%s</text>", LEFT, title);
    panel(line("worst lag, s", p -> p.worst().lagMillis() / 1e3));
    panel(line("longest gap between commits, s", p -> p.worst().stallMillis() / 1e3));
    panel(
        new Line(
            "million events a second",
            i -> i == 0 ? 0 : new Timeline(points.subList(i - 1, i + 1)).eventsPerSecond() / 1e6));
    panel(line("p99 of answered queries, ms", p -> p.answered().getValueAtPercentile(99) / 1e3));
    panel(
        line("thousand queries answered", p -> p.answered().getTotalCount() / 1e3),
        line("refused", p -> p.refused() / 1e3),
        line("failed", p -> p.failed() / 1e3));
    panel(line("memory of one node, GiB", p -> p.memoryBytes() / GIB));
    if (points.getFirst().openFiles() > 0) {
      panel(line("open files and sockets of one node", Point::openFiles));
    }
    panel(
        line("disk of all nodes, GiB", p -> p.stored().diskBytes() / GIB),
        line("live rows", p -> p.stored().liveBytes() / GIB));
    return """
    <svg xmlns='http://www.w3.org/2000/svg' width='%d' height='%d' font-family='sans-serif' font-size='12'>
    <rect width='100%%' height='100%%' fill='white'/>
    %s</svg>
    """
        .formatted(WIDTH + 2 * LEFT, top, svg);
  }

  private Line line(String label, ToDoubleFunction<Point> figure) {
    return new Line(label, i -> figure.applyAsDouble(points.get(i)));
  }

  private void panel(Line... lines) {
    double most =
        Stream.of(lines)
            .flatMapToDouble(line -> indexes().mapToDouble(line.values))
            .filter(Double::isFinite)
            .max()
            .orElse(0);
    BigDecimal scale = roundedUp(most);
    add(
        "<rect x='%d' y='%d' width='%d' height='%d' fill='none' stroke='#bbb'/>",
        LEFT, top, WIDTH, HEIGHT);
    add(
        "<text x='%d' y='%d' text-anchor='end'>%s</text>",
        LEFT - 6, top + 10, scale.toPlainString());
    add("<text x='%d' y='%d' text-anchor='end'>0</text>", LEFT - 6, top + HEIGHT);
    timeAxis();
    for (int n = 0; n < lines.length; n++) {
      IntToDoubleFunction values = lines[n].values;
      add(
          "<text x='%d' y='%d' fill='%s'>%s</text>",
          LEFT + 200 * n, top - 6, COLOURS.get(n), lines[n].label);
      svg.append("<polyline fill='none' stroke='").append(COLOURS.get(n)).append("' points='");
      indexes()
          .forEach(i ->
              svg.append(x(points.get(i).millis()))
                  .append(',')
                  .append(
                      top
                          + HEIGHT
                          - Math.round(HEIGHT * values.applyAsDouble(i) / scale.doubleValue()))
                  .append(' '));
      add("'/>");
    }
    top += PITCH;
  }

  private void timeAxis() {
    long stepMillis = 1000 * Math.max(1, roundedUp(points.size() / 10.0).longValue());
    long first = Math.ceilDiv(points.getFirst().millis() - zeroMillis, stepMillis) * stepMillis;
    for (long at = first; zeroMillis + at <= points.getLast().millis(); at += stepMillis) {
      long x = x(zeroMillis + at);
      add("<path d='M%d %dv%d' stroke='%s'/>", x, top, HEIGHT, at == 0 ? "#888" : "#eee");
      add("<text x='%d' y='%d' text-anchor='middle'>%d s</text>", x, top + HEIGHT + 14, at / 1000);
    }
  }

  private static BigDecimal roundedUp(double value) {
    return BigDecimal.valueOf(value > 0 ? value : 1).round(new MathContext(1, RoundingMode.UP));
  }

  private IntStream indexes() {
    return IntStream.range(0, points.size());
  }

  private long x(long millis) {
    long fromMillis = points.getFirst().millis();
    return LEFT
        + WIDTH * (millis - fromMillis) / Math.max(1, points.getLast().millis() - fromMillis);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private void add(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }
}
