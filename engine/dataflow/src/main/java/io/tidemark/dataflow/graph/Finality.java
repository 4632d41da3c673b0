package io.tidemark.dataflow.graph;

import io.tidemark.plan.Expr;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * When the rows of a stream can no longer change. Each change of a row has one of the causes, and
 * the row is final once the watermarks have passed the last event time of each.
 */
public record Finality(List<Cause> causes) {
  /**
   * An event of a source that is not late, and whose time is within all the bounds. It never
   * changes a row that has NULL in one of their columns.
   */
  public record Cause(RelationId source, List<TimeBound> bounds) {
    private boolean isWithin(Cause other) {
      return source.equals(other.source)
          && other.bounds.stream()
              .allMatch(wide -> bounds.stream().anyMatch(own -> own.isWithin(wide)));
    }
  }

  /** The last time of an event, from a row's column: add the shift, and then undo each rounding. */
  public record TimeBound(int column, long shiftMicros, List<Rounding> roundings) {
    public TimeBound at(int otherColumn) {
      return new TimeBound(otherColumn, shiftMicros, roundings);
    }

    public TimeBound plus(long micros) {
      return new TimeBound(column, shiftMicros + micros, roundings);
    }

    /** Returns the bound that a rising function of the column gives. */
    public TimeBound through(Expr function) {
      return new TimeBound(
          column,
          0,
          Stream.concat(Stream.of(new Rounding(function, shiftMicros)), roundings.stream())
              .toList());
    }

    private boolean isWithin(TimeBound other) {
      return column == other.column
          && shiftMicros <= other.shiftMicros
          && roundings.equals(other.roundings);
    }
  }

  /**
   * A rising function of column 0, such as {@code date_trunc}. Undoing it gives the last time for
   * which it is at most a value, plus the shift.
   */
  public record Rounding(Expr function, long shiftMicros) {}

  /** Returns the finality with these causes, or null if one of them has no bound. */
  public static @Nullable Finality of(Stream<Cause> causes) {
    List<Cause> widest = new ArrayList<>();
    for (Cause cause : causes.toList()) {
      if (cause.bounds.isEmpty()) {
        return null;
      }
      if (widest.stream().noneMatch(cause::isWithin)) {
        widest.removeIf(other -> other.isWithin(cause));
        List<TimeBound> bounds = cause.bounds.stream().distinct().toList();
        widest.add(
            new Cause(
                cause.source,
                bounds.stream()
                    .filter(bound ->
                        bounds.stream().filter(other -> other.isWithin(bound)).count() == 1)
                    .toList()));
      }
    }
    return new Finality(List.copyOf(widest));
  }

  /** Returns what some columns alone tell, numbered by their places in the list. */
  public @Nullable Finality select(List<Integer> columns) {
    return of(
        causes.stream()
            .map(cause ->
                new Cause(
                    cause.source,
                    IntStream.range(0, columns.size())
                        .boxed()
                        .flatMap(place ->
                            cause.bounds.stream()
                                .filter(bound -> bound.column == columns.get(place))
                                .map(bound -> bound.at(place)))
                        .toList())));
  }

  public List<RelationId> sources() {
    return causes.stream().map(Cause::source).distinct().toList();
  }
}
