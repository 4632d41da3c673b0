package io.tidemark.connectors.decoding;

import io.tidemark.connectors.SourceOptions;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.source.WayOn;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The columns whose fields may go from the events' schemas. For any other that a view reads, the
 * source stops and asks, since a field that was renamed would become NULL in silence.
 *
 * @param accepted the option's entries
 */
public record MissingFields(List<String> accepted) {
  public static final String OPTION = "missing_fields";

  private static final String ALL = "*";

  public static final MissingFields NONE = new MissingFields(List.of());

  static MissingFields of(SourceOptions options, Relation.Source source) {
    List<String> entries =
        Stream.of(options.optionalText(OPTION).orElse("").split(",", -1))
            .map(String::strip)
            .filter(entry -> !entry.isEmpty())
            .toList();
    for (String entry : entries) {
      if (!entry.equals(ALL)
          && source.columns().stream().noneMatch(column -> column.name().equals(entry))) {
        throw options.invalid(OPTION, "*, or columns with commas between");
      }
    }
    return new MissingFields(entries);
  }

  public boolean accepts(String column) {
    return accepted.contains(ALL) || accepted.contains(column);
  }

  /** Words the statements with which the source goes on without the fields of some columns. */
  public String wayOnWithout(List<String> columns) {
    return WayOn.bySetting(
        OPTION,
        Stream.concat(accepted.stream(), columns.stream()).collect(Collectors.joining(", ")));
  }
}
