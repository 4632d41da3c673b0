package io.tidemark.dataflow.logged;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.WindowCall;
import io.tidemark.plan.WindowCall.Bound;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;

/**
 * Says that a window keeps a log, and what its calls read. It is stored with its node.
 *
 * @param limits one for each call
 */
public record LoggedPlan(List<Limits> limits) {
  /** Frames that are wider need more rows than a partition's block may have. */
  private static final long MAX_ROWS = 1 << 20;

  /** About a thousand years. */
  private static final long MAX_MICROS = 1L << 55;

  /**
   * How far a frame's first and last row lie after the current one, in time or in rows.
   *
   * @param isRunning whether it starts at the partition's first row. Both limits are then its last.
   */
  public record Limits(boolean isOfTime, boolean isRunning, long first, long last) {}

  /**
   * Returns the plan of a window, unless it has a call that only the trees can compute. Its input
   * must only grow, and its order must start with a rising time that a watermark bounds.
   *
   * @param window has columns for its calls' values, and literals for their counts
   * @param micros gives how far a range's limit lies after its row, if that is a constant
   */
  public static Optional<LoggedPlan> of(Rel.Window window, Function<Bound, OptionalLong> micros) {
    List<Limits> limits = new ArrayList<>();
    for (WindowCall call : window.calls()) {
      Optional<Limits> own = limitsOf(window, call, micros);
      if (own.isEmpty()) {
        return Optional.empty();
      }
      limits.add(own.get());
    }
    // The rows of a carry must be final, and so must those just after it.
    Reach.Framed reach = Reach.Framed.of(limits);
    return reach.isRunning() && reach.looksAhead()
        ? Optional.empty()
        : Optional.of(new LoggedPlan(List.copyOf(limits)));
  }

  private static Optional<Limits> limitsOf(
      Rel.Window window, WindowCall call, Function<Bound, OptionalLong> micros) {
    List<Expr> arguments = call.arguments();
    boolean hasFrame =
        switch (call.function()) {
          case COUNT, FIRST_VALUE, LAST_VALUE -> true;
          case NTH_VALUE -> countOf(arguments.getLast()).isPresent();
          case SUM -> isExact(arguments.getFirst().type());
          case MIN, MAX -> isNumber(arguments.getFirst().type());
          default -> false;
        };
    if (hasFrame) {
      boolean addsUp =
          call.function() == WindowCall.Function.COUNT
              || call.function() == WindowCall.Function.SUM;
      return limitsOf(window, call.frame(), micros).filter(own -> addsUp || !own.isRunning);
    }
    return switch (call.function()) {
      case LAG, LEAD ->
          countOf(arguments.get(1)).stream()
              .map(rows -> call.function() == WindowCall.Function.LAG ? -rows : rows)
              .mapToObj(rows -> new Limits(false, false, rows, rows))
              .findAny();
      case ROW_NUMBER -> Optional.of(new Limits(false, true, 0, 0));
      case PREVIOUS_MARKED, NEXT_MARKED ->
          Optional.of(new Limits(false, false, 0, 0)).filter(_ -> window.peerKeys() == 2);
      default -> Optional.empty();
    };
  }

  private static Optional<Limits> limitsOf(
      Rel.Window window, WindowCall.Frame frame, Function<Bound, OptionalLong> micros) {
    boolean isRunning = frame.start().side() == WindowCall.Side.UNBOUNDED_PRECEDING;
    boolean isOfTime =
        frame.unit() == WindowCall.Unit.RANGE && (window.peerKeys() == 1 || isRunning);
    if (frame.exclusion() != WindowCall.Exclusion.NO_OTHERS
        || !(isOfTime || frame.unit() == WindowCall.Unit.ROWS)) {
      return Optional.empty();
    }
    Function<Bound, OptionalLong> distance =
        bound ->
            (isOfTime ? micros.apply(bound) : rowsAfter(bound))
                .stream().filter(own -> own >= -MAX_MICROS && own <= MAX_MICROS).findAny();
    OptionalLong last = offsetOf(frame.end(), distance);
    OptionalLong first = isRunning ? last : offsetOf(frame.start(), distance);
    return first.isPresent() && last.isPresent()
        ? Optional.of(new Limits(isOfTime, isRunning, first.getAsLong(), last.getAsLong()))
        : Optional.empty();
  }

  private static OptionalLong offsetOf(Bound bound, Function<Bound, OptionalLong> distance) {
    return switch (bound.side()) {
      case UNBOUNDED_PRECEDING, UNBOUNDED_FOLLOWING -> OptionalLong.empty();
      case CURRENT_ROW -> OptionalLong.of(0);
      case PRECEDING, FOLLOWING -> distance.apply(bound);
    };
  }

  private static OptionalLong rowsAfter(Bound bound) {
    return countOf(bound.values().getFirst()).stream()
        .map(rows -> bound.side() == WindowCall.Side.PRECEDING ? -rows : rows)
        .findAny();
  }

  static OptionalLong countOf(Expr count) {
    return count instanceof Expr.Literal(String text, _) && text != null
        ? OptionalLong.of(Long.parseLong(text)).stream()
            .filter(rows -> rows >= -MAX_ROWS && rows <= MAX_ROWS)
            .findAny()
        : OptionalLong.empty();
  }

  private static boolean isExact(SqlType type) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT, NUMERIC -> true;
      default -> false;
    };
  }

  private static boolean isNumber(SqlType type) {
    return switch (type.kind()) {
      case BOOLEAN, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, REAL, DOUBLE -> true;
      default -> isExact(type);
    };
  }
}
