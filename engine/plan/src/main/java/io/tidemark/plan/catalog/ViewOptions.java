package io.tidemark.plan.catalog;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The options of a materialized view. */
public final class ViewOptions {
  public static final String HISTORY = "history";

  /**
   * This and the next let a view be made although Kafka has lost events that it should count; no
   * other gain was measured. They are off because its totals then lack those events. Turn one on to
   * accept that. See journal/history-that-is-gone.md.
   */
  public static final String AVAILABLE = "available";

  public static final String DISCARD = "discard";

  /**
   * Stored, but never written by users: the statements with which the view's query has discarded.
   */
  private static final String DISCARDED = "discarded";

  public static final String ON_ERROR = "on_error";

  /**
   * Keeps a view readable while some of its rows fail; no other gain was measured. It is off
   * because the view then answers without those rows. Turn it on where a part of the answer is
   * better than none. See journal/containing-failures.md.
   */
  public static final String SKIP = "skip";

  /**
   * With {@link #SKIP}, lets a view free the state that only a late event could reach. It is off
   * because the view's totals then lack those events. Turn it on where windows, interval joins or
   * deduplication would grow for ever. See journal/watermarks.md.
   */
  public static final String LATE_EVENTS = "late_events";

  /** Stored, but never written by users: it stands for {@code EMIT ON WINDOW CLOSE}. */
  private static final String EMIT = "emit";

  public static final String SHARD_BY = "shard_by";
  public static final String ALL_COLUMNS = "all_columns";

  /** See {@link ViewPriority}. */
  public static final String PRIORITY = "priority";

  public static final String SKEW = "skew";

  /**
   * Keeps a view readable while one of its sources is behind another; no other gain was measured.
   * It is off because the view can then show deliveries without the sales that came with them. Turn
   * it on where one source only adds names or the like. See journal/sources-meet-by-arrival.md.
   */
  private static final String ALLOW = "allow";

  private static final String REFUSE = "refuse";

  /** The options that shape no state, and so need no replacement, with their defaults. */
  private static final Map<String, String> ALTERABLE =
      Map.of(PRIORITY, ViewPriority.NORMAL.label(), SKEW, REFUSE);

  private static final SortedMap<String, List<String>> VALUES =
      new TreeMap<>(
          Map.of(
              HISTORY,
              List.of("all", AVAILABLE, DISCARD),
              LATE_EVENTS,
              List.of("count", SKIP),
              ON_ERROR,
              List.of("fail", SKIP),
              PRIORITY,
              Stream.of(ViewPriority.values()).map(ViewPriority::label).toList(),
              SKEW,
              List.of(REFUSE, ALLOW),
              SHARD_BY,
              List.of("first_column", ALL_COLUMNS)));

  private ViewOptions() {}

  /** Returns those of some options that ALTER can set. */
  public static Map<String, String> alterable(Map<String, String> options) {
    Map<String, String> some = new TreeMap<>(options);
    some.keySet().retainAll(ALTERABLE.keySet());
    return some;
  }

  /** Returns the options that a statement would write to create such a view, and lose nothing. */
  public static Map<String, String> written(Map<String, String> options) {
    Map<String, String> some = new TreeMap<>(options);
    some.keySet().retainAll(VALUES.keySet());
    some.replace(HISTORY, DISCARD, AVAILABLE);
    return some;
  }

  /** Returns the value of one of those, or throws if ALTER cannot set it. */
  public static String valueOf(String name, Map<String, String> options) {
    String usual = ALTERABLE.get(name);
    if (usual == null) {
      throw SqlException.unsupported("altering a view option other than priority and skew");
    }
    return options.getOrDefault(name, usual);
  }

  public static boolean allowSkew(Map<String, String> options) {
    return ALLOW.equals(options.get(SKEW));
  }

  public static boolean emitOnClose(Map<String, String> options) {
    return options.containsKey(EMIT);
  }

  /** Returns the options with those that {@code EMIT ON WINDOW CLOSE} implies. */
  public static Map<String, String> emittingOnClose(Map<String, String> options) {
    if (!options.getOrDefault(LATE_EVENTS, SKIP).equals(SKIP)) {
      throw SqlException.unsupported("EMIT ON WINDOW CLOSE in a view that counts late events");
    }
    Map<String, String> all = new TreeMap<>(options);
    all.put(LATE_EVENTS, SKIP);
    all.put(EMIT, "on_window_close");
    return all;
  }

  /** Returns whether a view's first build may start at whatever its sources still have. */
  public static boolean acceptMissingHistory(Map<String, String> options) {
    return AVAILABLE.equals(options.get(HISTORY))
        || discardHistory(options)
        || "false".equals(options.get(Sink.SNAPSHOT));
  }

  /** Returns whether a replacement may lose events that the old versions have counted. */
  public static boolean discardHistory(Map<String, String> options) {
    return DISCARD.equals(options.get(HISTORY));
  }

  /** Returns whether a view's query has ever been run with the option to discard history. */
  public static boolean haveDiscarded(Map<String, String> options) {
    return !discards(options).isEmpty();
  }

  /** Returns whether it has been in a statement with the same other options as another one. */
  public static boolean haveDiscardedAs(Map<String, String> options, Map<String, String> other) {
    return discards(options).contains(shaping(other).toString());
  }

  /**
   * Returns the options of a new version of one query, which knows when an earlier one discarded.
   */
  public static Map<String, String> after(
      Map<String, String> earlier, Map<String, String> options) {
    Map<String, String> all = new TreeMap<>(options);
    if (haveDiscarded(earlier)) {
      all.put(DISCARDED, String.join(";", discards(earlier)));
    }
    return all;
  }

  private static SortedSet<String> discards(Map<String, String> options) {
    SortedSet<String> all = new TreeSet<>();
    if (options.containsKey(DISCARDED)) {
      all.addAll(List.of(options.get(DISCARDED).split(";")));
    }
    if (discardHistory(options)) {
      all.add(shaping(options).toString());
    }
    return all;
  }

  /** Returns the options that shape a view's rows, leaving out those that have their default. */
  public static Map<String, String> shaping(Map<String, String> options) {
    Map<String, String> shaping = new TreeMap<>(options);
    shaping.remove(HISTORY);
    shaping.remove(DISCARDED);
    shaping.keySet().removeAll(ALTERABLE.keySet());
    shaping.remove(ON_ERROR, "fail");
    shaping.remove(LATE_EVENTS, "count");
    return shaping;
  }

  /**
   * Returns the options, or throws a {@link SqlException} if one is unknown or has a wrong value.
   */
  public static Map<String, String> checked(Map<String, String> options) {
    options.forEach((name, value) -> {
      List<String> allowed = VALUES.get(name);
      if (allowed == null) {
        throw SqlException.unsupported("the view option " + name);
      }
      if (!allowed.contains(value)) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER_VALUE,
            "invalid value \"%s\" for option \"%s\": expected %s"
                .formatted(value, name, String.join(" or ", allowed)));
      }
    });
    return options;
  }
}
