package io.tidemark.plan.catalog;

import static java.util.Objects.requireNonNull;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A source's {@code WATERMARK FOR} clause and the options that go with it. All are stored among the
 * source's options.
 *
 * @param column the position of the events' time
 */
public record Watermark(int column, long delayMicros, long maxAheadMicros, long idleAfterMicros) {
  /** The watermark before any event, which no time lies before. */
  public static final long NONE = Long.MIN_VALUE;

  public static final String COLUMN = "watermark_column";
  public static final String DELAY = "watermark_delay_micros";
  private static final String MAX_AHEAD = "max_ahead";
  private static final String IDLE_AFTER = "idle_after";

  /** The options that are no connector's. */
  public static final List<String> OPTIONS = List.of(COLUMN, DELAY, MAX_AHEAD, IDLE_AFTER);

  public static boolean isIn(Relation relation) {
    return relation instanceof Relation.Source source && source.options().containsKey(COLUMN);
  }

  /** Returns a source's watermark, or throws a {@link SqlException} if its options are wrong. */
  public static @Nullable Watermark of(Relation.Source source) {
    Map<String, String> options = source.options();
    if (!isIn(source)) {
      if (OPTIONS.stream().anyMatch(options::containsKey)) {
        throw invalid("max_ahead and idle_after need a source with WATERMARK FOR");
      }
      return null;
    }
    return new Watermark(
        Integer.parseInt(requireNonNull(options.get(COLUMN))),
        Long.parseLong(requireNonNull(options.get(DELAY))),
        OptionValues.intervalMicros(MAX_AHEAD, options.getOrDefault(MAX_AHEAD, "5 minutes")),
        OptionValues.intervalMicros(IDLE_AFTER, options.getOrDefault(IDLE_AFTER, "1 minute")));
  }

  /** Refuses the stored form of the clause among the options that a user has written. */
  public static void refuseStoredForm(Map<String, String> options) {
    if (options.containsKey(COLUMN) || options.containsKey(DELAY)) {
      throw invalid("a watermark is no option: write WATERMARK FOR among the columns");
    }
  }

  /** Returns the options that stand for the clause. */
  public static SortedMap<String, String> storedForm(int column, long delayMicros) {
    return new TreeMap<>(
        Map.of(COLUMN, Integer.toString(column), DELAY, Long.toString(delayMicros)));
  }

  private static SqlException invalid(String message) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
