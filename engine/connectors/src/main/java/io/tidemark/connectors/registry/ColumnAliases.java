package io.tidemark.connectors.registry;

import io.tidemark.connectors.SourceOptions;
import io.tidemark.plan.catalog.ColumnDefault;
import io.tidemark.plan.catalog.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The other names of a source's columns.
 *
 * @param declared by the option. They fill their columns whatever a schema says. A column that is
 *     given its own name has no further one.
 * @param suspected by ADD COLUMN, which has made the values of older rows unknown
 */
public record ColumnAliases(List<Alias> declared, List<Alias> suspected) {
  public static final ColumnAliases NONE = new ColumnAliases(List.of(), List.of());
  static final String OPTION = "aliases";

  /** Says that a field fills a column. */
  public record Alias(String column, String field) {}

  /** Returns those of the option, and those that ADD COLUMN has found. */
  public static ColumnAliases of(Relation.Source source, SourceOptions options) {
    List<Alias> declared = new ArrayList<>();
    List<Alias> suspected = new ArrayList<>();
    String list = options.optionalText(OPTION).orElse("");
    for (String entry : list.isBlank() ? new String[0] : list.split(",", -1)) {
      String[] sides = entry.split("=", -1);
      if (sides.length != 2
          || sides[1].isBlank()
          || source.columns().stream().noneMatch(each -> each.name().equals(sides[0].strip()))) {
        throw options.invalid(OPTION, "column = field, or several of them with commas between");
      }
      declared.add(new Alias(sides[0].strip(), sides[1].strip()));
    }
    for (ColumnDefault each : source.defaults()) {
      String column = source.columns().get(each.column()).name();
      each.aliases().forEach(field -> suspected.add(new Alias(column, field)));
    }
    return new ColumnAliases(declared, suspected);
  }

  /** Returns the other columns that the option has a field fill. */
  public Stream<String> columnsOf(String field) {
    return declared.stream()
        .filter(alias -> alias.field.equals(field) && !alias.column.equals(field))
        .map(Alias::column);
  }

  /** Returns whether the option names any field for a column. */
  boolean mention(String column) {
    return declared.stream().anyMatch(alias -> alias.column.equals(column));
  }

  /** Returns whether the option says that a column has no names beyond those that it lists. */
  boolean settle(String column) {
    return declared.contains(new Alias(column, column));
  }

  boolean include(Alias alias) {
    return declared.contains(alias) || suspected.contains(alias);
  }

  /** Returns the option's value for these and some more. */
  String optionWith(List<Alias> more) {
    return Stream.concat(declared.stream(), more.stream())
        .distinct()
        .map(alias -> alias.column + " = " + alias.field)
        .collect(Collectors.joining(", "));
  }
}
