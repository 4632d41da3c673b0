package io.tidemark.connectors.registry;

import io.tidemark.connectors.decoding.DecodingRules;
import io.tidemark.connectors.decoding.FieldMatcher;
import io.tidemark.connectors.decoding.MissingFields;
import io.tidemark.connectors.registry.ColumnAliases.Alias;
import io.tidemark.plan.source.WayOn;
import io.tidemark.types.Column;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells where a rename that a source has not heard of would make its rows wrong. See
 * journal/added-columns-of-upserts.md. Safe from any thread.
 */
public final class LateRenames {
  private final List<Column> columns;
  private final Set<String> keyColumns;
  private final FieldMatcher matcher;
  private final ColumnAliases known;
  private final Predicate<String> isGuarded;
  private final MissingFields missing;

  /**
   * Takes the columns that fields fill.
   *
   * @param isGuarded whether the source stops if stored rows may lack the values of a column
   */
  public LateRenames(
      List<Column> columns, DecodingRules rules, ColumnAliases known, Predicate<String> isGuarded) {
    this.columns = columns;
    this.known = known;
    this.isGuarded = isGuarded;
    missing = rules.missingFields();
    keyColumns = rules.keyColumns();
    matcher = new FieldMatcher(columns, rules);
  }

  /**
   * Returns each column of the key, or of the value, that only a rename could fill. That is one
   * which no type of row has. Among several types, it is also one that a type with a spare field
   * lacks.
   *
   * @param types the names of each one's fields
   */
  List<String> openColumns(Stream<List<String>> types, boolean ofKey) {
    List<List<String>> all = types.toList();
    return Stream.concat(
            columnsWithout(all.stream().flatMap(List::stream).toList(), ofKey),
            lackedBesideSpareFields(all.stream(), ofKey))
        .distinct()
        .toList();
  }

  /** Returns the columns that a type lacks which has a field without a column. */
  Stream<String> lackedBesideSpareFields(Stream<List<String>> types, boolean ofKey) {
    return types
        .filter(names -> names.stream().anyMatch(name -> columnsNamed(name).findAny().isEmpty()))
        .flatMap(names -> columnsWithout(names, ofKey));
  }

  boolean hasSpareField(List<FieldHistory> fields) {
    return fields.stream().anyMatch(field -> columnsOf(field, known).findAny().isEmpty());
  }

  /** Returns the value's columns that none of a row's fields fills. */
  Stream<String> unfilledBy(List<FieldHistory> fields) {
    return unfilledWith(known, fields);
  }

  /** Returns the same for a release that had no option for aliases. */
  Stream<String> unfilledWithoutOptionBy(List<FieldHistory> fields) {
    return unfilledWith(ColumnAliases.NONE, fields);
  }

  /** Returns the field of each column that a row fills only under another name. */
  Map<String, Filler> fillersIn(List<FieldHistory> fields) {
    Map<String, Filler> fillers = new HashMap<>();
    for (FieldHistory field : fields) {
      Stream.concat(field.otherNames(), known.columnsOf(field.name()))
          .flatMap(this::columnOf)
          .forEach(column ->
              fillers.putIfAbsent(
                  column, new Filler(field.name(), declares(column, field.name()))));
    }
    fields.stream().map(FieldHistory::name).flatMap(this::columnOf).forEach(fillers::remove);
    return fillers;
  }

  boolean declares(String column, String field) {
    return known.declared().contains(new Alias(column, field));
  }

  /** Returns the columns that the option gives a field of another name. */
  Stream<String> aliasedColumns() {
    return known.declared().stream().map(Alias::field).flatMap(known::columnsOf);
  }

  private Stream<String> unfilledWith(ColumnAliases aliases, List<FieldHistory> fields) {
    Set<String> filled =
        fields.stream().flatMap(field -> columnsOf(field, aliases)).collect(Collectors.toSet());
    return columns.stream()
        .map(Column::name)
        .filter(column -> !keyColumns.contains(column) && !filled.contains(column));
  }

  private Stream<String> columnsOf(FieldHistory field, ColumnAliases aliases) {
    return Stream.concat(field.allNames(), aliases.columnsOf(field.name())).flatMap(this::columnOf);
  }

  /** Returns the columns that a field of this name fills, whatever its history. */
  private Stream<String> columnsNamed(String field) {
    return Stream.concat(columnOf(field), known.columnsOf(field));
  }

  /** Words the statements that add some entries to the option, and resume the source. */
  String wayOnWith(List<Alias> more) {
    return WayOn.bySetting(ColumnAliases.OPTION, known.optionWith(more));
  }

  /** Words those with which it goes on without some fields. */
  String wayOnWithout(List<String> names) {
    return missing.wayOnWithout(names);
  }

  /** Returns whether the option names any field for a column. */
  boolean isMentioned(String column) {
    return known.mention(column);
  }

  /**
   * Returns the columns that a row lacks, but that one of its fields may be for, each with the
   * likeliest. A field without a column may be for any that another message has.
   */
  Map<String, String> doubtsIn(List<FieldHistory> fields) {
    Map<String, String> open = new LinkedHashMap<>();
    for (FieldHistory field : fields) {
      field.doubtful().stream()
          .flatMap(this::columnsNamed)
          .forEach(column -> open.putIfAbsent(column, field.name()));
    }
    for (FieldHistory field : fields) {
      if (columnsOf(field, known).findAny().isEmpty()) {
        Set<String> ofOthers =
            field.companions().stream().flatMap(this::columnsNamed).collect(Collectors.toSet());
        field.strangers().stream()
            .flatMap(this::columnsNamed)
            .filter(column -> !ofOthers.contains(column))
            .forEach(column -> open.putIfAbsent(column, field.name()));
      }
    }
    fields.stream().flatMap(field -> columnsOf(field, known)).forEach(open::remove);
    open.keySet().removeIf(known::settle);
    return open;
  }

  private Stream<String> columnsWithout(List<String> names, boolean ofKey) {
    Set<String> filled = names.stream().flatMap(this::columnsNamed).collect(Collectors.toSet());
    return columns.stream()
        .map(Column::name)
        .filter(column -> !names.isEmpty() && keyColumns.contains(column) == ofKey)
        .filter(column -> !filled.contains(column) && !known.settle(column));
  }

  /** Returns why the source must stop before a record with these fields, or else null. */
  public @Nullable String reasonToStop(List<FieldHistory> fields) {
    return doubtAbout(fields).or(() -> lossInStoredRows(fields)).orElse(null);
  }

  /** Says which column one of a row's fields may or may not be for. */
  public Optional<String> doubtAbout(List<FieldHistory> fields) {
    Map<String, String> open = doubtsIn(fields);
    if (open.isEmpty()) {
      return Optional.empty();
    }
    Set<String> used = new HashSet<>();
    List<Alias> same =
        open.entrySet().stream()
            .filter(each -> used.add(each.getValue()))
            .map(each -> new Alias(each.getKey(), each.getValue()))
            .toList();
    return Optional.of(
        ("lacks \"%s\", which another schema or message has, and has a field \"%s\", which is either the same field or a different one. "
                + "If it is the same, %s. If it is not, %s")
            .formatted(
                String.join("\", \"", open.keySet()),
                same.getFirst().field(),
                wayOnWith(same),
                wayOnWith(open.keySet().stream().map(each -> new Alias(each, each)).toList())));
  }

  /** Returns those of some columns that a row lacks, unless its aliases say that it may. */
  List<String> unexcusedIn(List<FieldHistory> fields, Set<String> wanted) {
    return unfilledBy(fields)
        .filter(column -> wanted.contains(column) && !known.settle(column))
        .toList();
  }

  /**
   * Says which of some columns a row lacks, although the same row of an earlier schema fills them.
   */
  Optional<String> lossSince(
      List<FieldHistory> earlier, List<FieldHistory> fields, Set<String> wanted) {
    Set<String> before = unfilledBy(earlier).collect(Collectors.toSet());
    List<String> gone =
        unexcusedIn(fields, wanted).stream().filter(column -> !before.contains(column)).toList();
    if (gone.isEmpty()) {
      return Optional.empty();
    }
    Set<String> old = earlier.stream().flatMap(FieldHistory::allNames).collect(Collectors.toSet());
    String ifRenamed =
        fields.stream()
            .filter(
                field -> !old.contains(field.name()) && columnsOf(field, known).findAny().isEmpty())
            .findFirst()
            .map(field ->
                "If \"%s\" has become \"%s\", %s. "
                    .formatted(
                        gone.getFirst(),
                        field.name(),
                        wayOnWith(List.of(new Alias(gone.getFirst(), field.name())))))
            .orElse("");
    return Optional.of(
        "lacks \"%s\", which an earlier schema has. %sTo go on with NULL for what is lacking, %s"
            .formatted(String.join("\", \"", gone), ifRenamed, missing.wayOnWithout(gone)));
  }

  /** Looks for a former name of a column's field, under which the stored rows were not read. */
  private Optional<String> lossInStoredRows(List<FieldHistory> fields) {
    List<Alias> late =
        fields.stream()
            .flatMap(this::aliasesNeededFor)
            .filter(alias -> isGuarded.test(alias.column()) && !known.include(alias))
            .toList();
    return late.stream()
        .findFirst()
        .map(first ->
            ("has a schema by which the field \"%s\" belongs in column \"%s\", so rows from before that rename may lack their value; "
                    + "create a source with aliases = '%s' and move the views to it, "
                    + "or send any such records again after you %s")
                .formatted(first.field(), first.column(), known.optionWith(late), wayOnWith(late)));
  }

  /** A key needs none, since no row is stored without it. */
  Stream<Alias> aliasesNeededFor(FieldHistory field) {
    return field
        .allNames()
        .flatMap(own ->
            columnOf(own)
                .filter(column -> !keyColumns.contains(column))
                .flatMap(column ->
                    field
                        .namesBefore(own)
                        .filter(name -> columnOf(name).noneMatch(column::equals))
                        .map(name -> new Alias(column, name))));
  }

  Stream<String> columnOf(String name) {
    FieldMatcher.Found found = matcher.find(name);
    return found == null ? Stream.empty() : Stream.of(columns.get(found.column()).name());
  }
}
