package io.tidemark.connectors.decoding;

import static java.util.Objects.requireNonNullElse;

import io.tidemark.connectors.SourceOptions;
import io.tidemark.plan.source.ReadingOption;
import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The option {@code timestamp_unit}, such as {@code 'milliseconds, scanned = microseconds'}.
 *
 * @param common the unit of the columns that have none of their own
 * @param former the values that the option had before it was changed
 */
public record TimestampUnits(
    @Nullable TimeUnit common, Map<String, TimeUnit> byColumn, List<TimestampUnits> former) {
  static final TimestampUnits NONE = new TimestampUnits(null, Map.of(), List.of());
  private static final String OPTION = ReadingOption.TIMESTAMP_UNIT.option();
  private static final String FORMER_OPTION = ReadingOption.TIMESTAMP_UNIT.formerOption();

  public static TimestampUnits of(SourceOptions options, List<Column> columns) {
    List<TimestampUnits> former =
        options.optionalText(FORMER_OPTION).stream()
            .flatMap(values -> Stream.of(values.split(";", -1)))
            .filter(value -> !value.equals(ReadingOption.UNSET))
            .map(value -> parse(FORMER_OPTION, value, options, columns, List.of()))
            .toList();
    return options
        .optionalText(OPTION)
        .map(value -> parse(OPTION, value, options, columns, former))
        .orElse(NONE);
  }

  private static TimestampUnits parse(
      String option,
      String value,
      SourceOptions options,
      List<Column> columns,
      List<TimestampUnits> former) {
    Map<String, TimeUnit> units = new HashMap<>();
    for (String entry : value.split(",", -1)) {
      int sign = entry.lastIndexOf('=');
      String name = entry.substring(0, Math.max(0, sign)).strip();
      String word = entry.substring(sign + 1).strip();
      TimeUnit unit =
          TimestampCounts.UNITS.stream()
              .filter(each -> each.name().equalsIgnoreCase(word))
              .findAny()
              .orElse(null);
      if (unit == null
          || units.put(name, unit) != null
          || (sign >= 0 && columns.stream().noneMatch(column -> countsTime(column, name)))) {
        throw options.invalid(
            option,
            "one of seconds, milliseconds, microseconds, nanoseconds, or a list that also names"
                + " time or timestamp columns, such as 'milliseconds, scanned = microseconds'");
      }
    }
    return new TimestampUnits(units.remove(""), units, former);
  }

  private static boolean countsTime(Column column, String name) {
    SqlType.Kind kind = requireNonNullElse(column.type().element(), column.type()).kind();
    return column.name().equals(name)
        && (kind == SqlType.Kind.TIME
            || kind == SqlType.Kind.TIMESTAMP
            || kind == SqlType.Kind.TIMESTAMPTZ);
  }

  /** Returns how a column reads numbers, or null if the source does not say. */
  public @Nullable TimestampCounts countsOf(String column) {
    TimeUnit unit = unitOf(column);
    List<TimeUnit> others =
        TimestampCounts.UNITS.stream()
            .filter(other ->
                other != unit && former.stream().anyMatch(each -> each.unitOf(column) == other))
            .toList();
    return unit == null ? null : new TimestampCounts(unit, byColumn.containsKey(column), others);
  }

  private @Nullable TimeUnit unitOf(String column) {
    return byColumn.getOrDefault(column, common);
  }
}
