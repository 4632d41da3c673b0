package io.tidemark.plan.source;

import static java.util.Objects.requireNonNullElse;

import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import io.tidemark.types.SqlType.Kind;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The options that ALTER SOURCE may change although they say what a value means. See
 * journal/changed-reading-options.md.
 */
public enum ReadingOption {
  TIMESTAMP_UNIT,
  BINARY_HANDLING_MODE,
  JSON_STRINGS;

  /** Stands among the former values for an option that was not set. */
  public static final String UNSET = "unknown";

  public String option() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the option that lists this one's former values. */
  public String formerOption() {
    return "former_" + option() + (this == JSON_STRINGS ? "" : "s");
  }

  public String valueIn(Map<String, String> options) {
    return options.getOrDefault(option(), UNSET);
  }

  /** Returns the list of former values once the present one has joined it. */
  public String retired(Map<String, String> options) {
    return Stream.concat(formerValues(options), Stream.of(valueIn(options)))
        .distinct()
        .collect(Collectors.joining(";"));
  }

  /** Returns whether a former value read a column differently than the present one does. */
  public boolean hasChangedFor(Column column, Map<String, String> options) {
    return formerValues(options).anyMatch(former -> differFor(column, former, valueIn(options)));
  }

  /** Returns whether no former value has said anything else for a column than the present one. */
  public boolean wasOnlyUnsetFor(Column column, Map<String, String> options) {
    return formerValues(options)
        .noneMatch(former ->
            differFor(column, former, valueIn(options)) && differFor(column, former, UNSET));
  }

  /** Returns whether two values read a column differently. */
  public boolean differFor(Column column, String one, String other) {
    return appliesTo(column.type())
        && !wordFor(column, one).equalsIgnoreCase(wordFor(column, other));
  }

  /**
   * Returns whether a value reads all that a source without the option has read, as that has. It
   * only lets the source go on at a string with two readings.
   */
  public boolean confirmsUnset(String value, Map<String, String> options) {
    boolean debezium = "debezium".equals(options.get("envelope"));
    return valueIn(options).equalsIgnoreCase(UNSET)
        && switch (this) {
          case TIMESTAMP_UNIT -> false;
          case BINARY_HANDLING_MODE -> !debezium && value.equalsIgnoreCase("text");
          case JSON_STRINGS -> debezium || value.equalsIgnoreCase("keep");
        };
  }

  /** Returns whether a source stops at the values that this option would settle. */
  public boolean stopsIn(Map<String, String> options) {
    return this != TIMESTAMP_UNIT && valueIn(options).equalsIgnoreCase(UNSET);
  }

  /**
   * Returns whether a source may have stored keys with two readings. Otherwise it has always
   * stopped at a key that this option would read in another way.
   */
  public boolean isFixedBy(List<Column> primaryKey, Map<String, String> options) {
    return !(stopsIn(options) && DecodingVersion.of(options).guardsKeys())
        && primaryKey.stream().anyMatch(key -> appliesTo(key.type()));
  }

  /**
   * Returns whether a value may be the reading that Debezium's keys of bytes have had without the
   * option. That depends on whether they have a schema, and the source's stop names it.
   */
  public boolean mayConfirmKeys(String value, Map<String, String> options) {
    return this == BINARY_HANDLING_MODE
        && stopsIn(options)
        && "debezium".equals(options.get("envelope"))
        && (value.equalsIgnoreCase("bytes") || value.equalsIgnoreCase("text"));
  }

  /** Returns whether it has a say in how a type's values are read. */
  public boolean appliesTo(SqlType type) {
    Kind kind = kindOf(type);
    return switch (this) {
      case TIMESTAMP_UNIT ->
          kind == Kind.TIME || kind == Kind.TIMESTAMP || kind == Kind.TIMESTAMPTZ;
      case BINARY_HANDLING_MODE -> kind == Kind.BYTEA;
      case JSON_STRINGS -> kind == Kind.JSON || kind == Kind.JSONB;
    };
  }

  /** Returns the present values of all these options, or none if none has a former value. */
  public static List<String> valuesIfChanged(Map<String, String> options) {
    return Stream.of(values()).anyMatch(each -> options.containsKey(each.formerOption()))
        ? Stream.of(values())
            // Release 0.5.0 stored this list without the third, and it must stay equal.
            .filter(each -> each != JSON_STRINGS || options.containsKey(each.formerOption()))
            .map(each -> each.valueIn(options))
            .toList()
        : List.of();
  }

  private Stream<String> formerValues(Map<String, String> options) {
    String list = options.get(formerOption());
    return list == null ? Stream.empty() : Stream.of(list.split(";", -1));
  }

  /** Returns what a value such as "seconds, seen = milliseconds" says for a column. */
  private static String wordFor(Column column, String value) {
    String common = UNSET;
    for (String entry : value.split(",", -1)) {
      int sign = entry.lastIndexOf('=');
      if (sign < 0) {
        common = entry.strip();
      } else if (entry.substring(0, sign).strip().equals(column.name())) {
        return entry.substring(sign + 1).strip();
      }
    }
    // A time of day takes only a unit of its own.
    return kindOf(column.type()) == Kind.TIME ? UNSET : common;
  }

  private static Kind kindOf(SqlType type) {
    return requireNonNullElse(type.element(), type).kind();
  }
}
