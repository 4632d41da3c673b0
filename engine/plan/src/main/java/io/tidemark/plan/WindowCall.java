package io.tidemark.plan;

import io.tidemark.types.SqlType;
import io.tidemark.types.codec.KeyCodec;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** One function over the sorted rows of a partition. Its expressions are columns or constants. */
public record WindowCall(Function function, List<Expr> arguments, Frame frame, SqlType type) {
  /** The functions that the operator implements. The planner writes others in terms of them. */
  public enum Function {
    ROW_NUMBER,
    RANK,
    DENSE_RANK,
    PERCENT_RANK,
    CUME_DIST,
    NTILE,
    /** Takes a value, a distance and a default. So does {@link #LEAD}. */
    LAG,
    LEAD,
    FIRST_VALUE,
    LAST_VALUE,
    NTH_VALUE,
    /**
     * Takes a value and whether its row is marked, which is also the last key that tells peers
     * apart. A row without a mark gets the value of the nearest marked one before it, and other
     * rows get NULL. {@link #NEXT_MARKED} looks the other way. As-of joins are made of these.
     */
    PREVIOUS_MARKED,
    NEXT_MARKED,
    COUNT,
    SUM,
    MIN,
    MAX,
    /** Takes a value and whether its row counts, and gives an array of the frame's values. */
    COLLECT,
    /**
     * Takes the value by which the rows are sorted, with NULLs last, and a fraction or an array of
     * them. So does {@link #PERCENTILE_DISC}, and {@link #MODE} takes only the value.
     */
    PERCENTILE_CONT,
    PERCENTILE_DISC,
    MODE
  }

  /** The rows that a function sees from the current one. */
  public record Frame(Unit unit, Bound start, Bound end, Exclusion exclusion) {
    public static final Frame DEFAULT =
        new Frame(
            Unit.RANGE,
            new Bound(Side.UNBOUNDED_PRECEDING, List.of()),
            new Bound(Side.CURRENT_ROW, List.of()),
            Exclusion.NO_OTHERS);

    private boolean splitsPeers() {
      return unit == Unit.ROWS
          && (start.side != Side.UNBOUNDED_PRECEDING || end.side != Side.UNBOUNDED_FOLLOWING);
    }
  }

  /** What a frame's offsets count. */
  public enum Unit {
    ROWS,
    RANGE,
    GROUPS
  }

  /**
   * One end of a frame.
   *
   * @param values for an offset in rows or groups, that offset. For one in a range, the last value
   *     of the sort key that it takes in, and then the key in the same type.
   */
  public record Bound(Side side, List<Expr> values) {}

  /** Where an end of a frame lies, from first to last. */
  public enum Side {
    UNBOUNDED_PRECEDING,
    PRECEDING,
    CURRENT_ROW,
    FOLLOWING,
    UNBOUNDED_FOLLOWING
  }

  /** What a frame leaves out. */
  public enum Exclusion {
    NO_OTHERS,
    CURRENT_ROW,
    GROUP,
    TIES
  }

  /** Returns whether its results depend on the order among peers. */
  public boolean seesTies() {
    return switch (function) {
      case RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST, PERCENTILE_CONT, PERCENTILE_DISC, MODE ->
          false;
      case COUNT, SUM -> frame.splitsPeers();
      // Of 1.0 and 1.00, the later one is the result.
      case MIN, MAX -> frame.splitsPeers() || !KeyCodec.isLossless(arguments.getFirst().type());
      case ROW_NUMBER, NTILE, LAG, LEAD, FIRST_VALUE, LAST_VALUE, NTH_VALUE, COLLECT -> true;
      case PREVIOUS_MARKED, NEXT_MARKED -> true;
    };
  }

  /** Returns the column that marks rows, if only the marked ones affect the results of others. */
  public Optional<Expr> mark() {
    return function == Function.PREVIOUS_MARKED || function == Function.NEXT_MARKED
        ? Optional.of(arguments.getLast())
        : Optional.empty();
  }

  public Stream<Expr> expressions() {
    return Stream.of(arguments, frame.start.values, frame.end.values).flatMap(List::stream);
  }

  public WindowCall map(UnaryOperator<Expr> change) {
    return new WindowCall(
        function,
        Expr.map(arguments, change),
        new Frame(
            frame.unit,
            new Bound(frame.start.side, Expr.map(frame.start.values, change)),
            new Bound(frame.end.side, Expr.map(frame.end.values, change)),
            frame.exclusion),
        type);
  }
}
