package io.tidemark.connectors.decoding;

import io.tidemark.connectors.SourceOptions;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.source.WayOn;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The columns, and the names inside them, that may go from the events' schemas. For any other that
 * a view reads, the source stops and asks, since a field that was renamed would become NULL in
 * silence.
 *
 * @param accepted the option's entries
 */
public record MissingFields(List<String> accepted) {
  public static final String OPTION = "missing_fields";

  private static final String ALL = "*";

  /** An entry with a comma stands in double quotes, as a name does in SQL. */
  private static final Pattern ENTRY = Pattern.compile("\"((?:[^\"]|\"\")*+)\"|[^,\\s][^,]*+");

  private static final Pattern BARE = Pattern.compile("[^,\"\\s]([^,]*[^,\\s])?");

  public static final MissingFields NONE = new MissingFields(List.of());

  static MissingFields of(SourceOptions options, Relation.Source source) {
    List<String> entries =
        ENTRY
            .matcher(options.optionalText(OPTION).orElse(""))
            .results()
            .map(each ->
                each.group(1) == null ? each.group().strip() : each.group(1).replace("\"\"", "\""))
            .toList();
    for (String entry : entries) {
      if (!entry.equals(ALL)
          && source.columns().stream()
              .noneMatch(column -> (entry + ".").startsWith(column.name() + "."))) {
        throw options.invalid(OPTION, "*, or columns or column.field with commas between");
      }
    }
    return new MissingFields(entries);
  }

  public boolean accepts(String name) {
    return accepted.contains(ALL) || accepted.contains(name);
  }

  /** Words the statements with which the source goes on without some fields. */
  public String wayOnWithout(List<String> names) {
    return WayOn.bySetting(
        OPTION,
        Stream.concat(accepted.stream(), names.stream())
            .map(name ->
                BARE.matcher(name).matches() ? name : '"' + name.replace("\"", "\"\"") + '"')
            .collect(Collectors.joining(", ")));
  }
}
