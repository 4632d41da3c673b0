package io.tidemark.connectors.registry;

import io.tidemark.connectors.decoding.DecodingRules;
import io.tidemark.connectors.registry.ColumnAliases.Alias;
import io.tidemark.connectors.registry.SchemaLanguage.Subject;
import io.tidemark.plan.Defect;
import io.tidemark.plan.OtherFields;
import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Tells from a topic's schemas which columns the releases before 0.5.0 may have misread. See
 * journal/bug-K52-misread-state-is-unmarked.md.
 *
 * @param columns those that fields fill
 * @param added the names of those that such a release has added
 */
public record OldReadings(
    List<Column> columns,
    Set<String> added,
    DecodingRules rules,
    ColumnAliases aliases,
    LateRenames renames) {
  /**
   * A field of one version of a row.
   *
   * @param oldNames the other names that release 0.4.0 gave it
   */
  public record OldField(FieldHistory history, Collection<String> oldNames, boolean isFloat) {}

  /** Also takes the fields that had another default or type then. */
  public Stream<Defect> in(Subject<?> values, Subject<?> keys, List<FieldHistory> redefined) {
    return Stream.of(
            values.oldRows().flatMap(this::inRow),
            redefined.stream().flatMap(this::inRedefined),
            inAddedColumns(values),
            keys.oldRows().flatMap(this::inKey))
        .flatMap(some -> some)
        .distinct();
  }

  private Stream<Defect> inRow(List<OldField> row) {
    Map<String, OldField> then = fillers(row, field -> field.oldNames.stream());
    Map<String, OldField> now = fillers(row, field -> field.history.otherNames());
    return columns.stream()
        .filter(column ->
            !rules.keyColumns().contains(column.name())
                && !rules.apartFromKeys().contains(column.name()))
        .flatMap(column -> {
          OldField field = now.get(column.name());
          if (!Objects.equals(field, then.get(column.name()))) {
            return Stream.of(of(column.name(), "did not follow a renamed or renumbered field for"));
          }
          boolean isWhole = List.of(SqlType.INTEGER, SqlType.BIGINT).contains(column.type());
          return field != null && field.isFloat && isWhole
              ? Stream.of(of(column.name(), "rounded any float of over 16,777,216 in"))
              : Stream.empty();
        });
  }

  private Stream<Defect> inRedefined(FieldHistory field) {
    return Stream.concat(field.allNames(), aliases.columnsOf(field.name()))
        .flatMap(renames::columnOf)
        .filter(column -> !rules.apartFromKeys().contains(column))
        .map(column ->
            of(column, "misread an escaped default, or took an older version of an import, for"));
  }

  /** Returns each column's field. A field's own name goes before its others. */
  private Map<String, OldField> fillers(
      List<OldField> row, Function<OldField, Stream<String>> otherNames) {
    Map<String, OldField> fillers = new HashMap<>();
    List<Function<OldField, Stream<String>>> namings =
        List.of(
            field -> Stream.of(field.history.name()),
            otherNames,
            field -> aliases.columnsOf(field.history.name()));
    for (var naming : namings) {
      row.forEach(field ->
          naming
              .apply(field)
              .flatMap(renames::columnOf)
              .forEach(column -> fillers.putIfAbsent(column, field)));
    }
    return fillers;
  }

  /** Nothing shows whether such a column came before the rename or after it. */
  private Stream<Defect> inAddedColumns(Subject<?> values) {
    return values
        .fields(false)
        .flatMap(renames::aliasesNeededFor)
        .filter(alias -> added.contains(alias.column()) && !aliases.include(alias))
        .map(Alias::column)
        .map(column -> of(column, "could miss the former name of the field for the added"));
  }

  /** A key without a field for its column is stored as a whole text. */
  private Stream<Defect> inKey(List<OldField> key) {
    Set<String> named = fillers(key, _ -> Stream.empty()).keySet();
    return rules.keyColumns().stream()
        .filter(column ->
            key.stream()
                .noneMatch(field ->
                    OtherFields.folded(field.history.name()).equals(OtherFields.folded(column))))
        .filter(_ -> named.stream().anyMatch(added::contains))
        .map(column ->
            of(column, "could respell keys when a column was added for one of their fields, in"));
  }

  private static Defect of(String column, String fault) {
    return new Defect(
        "a release before 0.5.0 %s column \"%s\"".formatted(fault, column), 0, column, true);
  }
}
