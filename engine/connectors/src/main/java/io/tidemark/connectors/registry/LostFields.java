package io.tidemark.connectors.registry;

import io.tidemark.connectors.decoding.Contents;
import io.tidemark.connectors.decoding.ReadFields;
import io.tidemark.connectors.registry.SubjectWatch.Heard;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Finds what views read, and a schema lacks although another version of its subject has it. */
final class LostFields<S> {
  /** One type of a schema's rows. */
  private record Row(List<FieldHistory> fields, Map<String, Contents> byColumn) {}

  private final SchemaLanguage<S> language;
  private final LateRenames renames;
  private final ReadFields read;

  LostFields(SchemaLanguage<S> language, LateRenames renames, ReadFields read) {
    this.language = language;
    this.renames = renames;
    this.read = read;
  }

  /** Returns the columns of a schema that only the other versions can clear. */
  List<String> inQuestion(S schema) {
    return rowsOf(schema, false).values().stream()
        .flatMap(this::inQuestion)
        .distinct()
        .sorted()
        .toList();
  }

  private Stream<String> inQuestion(Row row) {
    return Stream.concat(
        renames.unexcusedIn(row.fields, read.columns()).stream(),
        row.byColumn.entrySet().stream()
            .filter(each -> read.looksInside(each.getKey(), each.getValue()))
            .map(Map.Entry::getKey));
  }

  /**
   * Returns why a reader must stop before a value of some of a schema's types, by their names. A
   * schema that the subject does not list counts as its newest.
   */
  Map<String, String> in(S schema, List<String> texts, Heard<S> heard) {
    Map<String, Row> open = rowsOf(schema, true);
    open.values()
        .removeIf(row ->
            inQuestion(row).findAny().isEmpty()
                && row.byColumn.keySet().stream().noneMatch(read::mayLookInside));
    Map<String, String> losses = new HashMap<>();
    if (open.isEmpty()) {
      return losses;
    }
    Optional<String> lone = loneRowOf(schema);
    for (boolean isEarlier : List.of(true, false)) {
      for (S version : isEarlier ? heard.before(texts) : heard.after(texts)) {
        Map<String, List<FieldHistory>> others = language.rowsOf(version, true);
        open.forEach((name, row) ->
            (others.containsKey(name)
                    ? Optional.of(name)
                    : lone.filter(name::equals)
                        .flatMap(_ -> loneRowOf(version))
                        .filter(other -> mayBeRenamed(name, row, other)))
                .map(other -> rowOf(version, other, others.getOrDefault(other, List.of())))
                .flatMap(other -> lossOf(row, other, isEarlier))
                .ifPresent(loss -> losses.putIfAbsent(name, loss)));
      }
    }
    return losses;
  }

  /** Otherwise they are taken for two types of event that share a subject. */
  private boolean mayBeRenamed(String name, Row row, String other) {
    return renames.hasSpareField(row.fields)
        || ("." + other).endsWith("." + name.substring(name.lastIndexOf('.') + 1));
  }

  private Optional<String> lossOf(Row row, Row other, boolean isEarlier) {
    Optional<String> ofColumns =
        isEarlier ? renames.lossSince(other.fields, row.fields, read.columns()) : Optional.empty();
    Set<String> gone = new LinkedHashSet<>();
    row.byColumn.forEach((column, own) -> {
      Contents then = other.byColumn.get(column);
      if (then != null) {
        gone.addAll(read.goneInside(column, own, then, isEarlier));
      }
    });
    return ofColumns.isPresent() || gone.isEmpty()
        ? ofColumns
        : Optional.of(
            ("lacks \"%s\", which %s schema has. If that was renamed, first have the views take both names."
                    + " To go on without it, %s")
                .formatted(
                    String.join("\", \"", gone),
                    isEarlier ? "an earlier" : "a later",
                    renames.wayOnWithout(List.copyOf(gone))));
  }

  private Optional<String> loneRowOf(S schema) {
    Set<String> names = language.rowsOf(schema, false).keySet();
    return names.size() == 1 ? names.stream().findAny() : Optional.empty();
  }

  private Map<String, Row> rowsOf(S schema, boolean withParts) {
    Map<String, Row> rows = new HashMap<>();
    language
        .rowsOf(schema, withParts)
        .forEach((name, fields) -> rows.put(name, rowOf(schema, name, fields)));
    return rows;
  }

  private Row rowOf(S schema, String name, List<FieldHistory> fields) {
    Map<String, Contents> byField = language.contentsOf(schema, name).fields();
    Map<String, Contents> byColumn = new TreeMap<>();
    byField.forEach(
        (field, inside) -> renames.columnOf(field).forEach(column -> byColumn.put(column, inside)));
    renames
        .fillersIn(fields)
        .forEach((column, filler) ->
            Optional.ofNullable(byField.get(filler.field()))
                .ifPresent(inside -> byColumn.put(column, inside)));
    return new Row(fields, byColumn);
  }
}
