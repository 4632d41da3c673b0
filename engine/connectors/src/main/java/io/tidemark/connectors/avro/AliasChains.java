package io.tidemark.connectors.avro;

import io.tidemark.connectors.registry.FieldHistory;
import io.tidemark.connectors.registry.SchemaLanguage.Versions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.avro.Schema;

/**
 * Follows each field of a row through the versions of a subject. A version need not repeat the
 * aliases of those before it.
 */
final class AliasChains {
  /**
   * One of the records that a version's values may be, and those of its fields that have aliases.
   */
  private record Row(Schema record, List<Schema.Field> renamed) {
    Row(Schema record) {
      this(
          record, record.getFields().stream().filter(field -> !field.aliases().isEmpty()).toList());
    }

    Stream<Schema.Field> named(Collection<String> names) {
      return names.stream().map(record::getField).filter(Objects::nonNull);
    }

    /** Returns the names of the fields that have one of these, as their own or as an alias. */
    List<String> heirsOf(Collection<String> names) {
      return Stream.concat(
              named(names),
              renamed.stream().filter(field -> !Collections.disjoint(field.aliases(), names)))
          .map(Schema.Field::name)
          .distinct()
          .toList();
    }
  }

  private record Version(List<String> texts, Schema root, List<Row> rows) {
    /** Returns what stands for a record of another version. */
    Optional<Row> like(Schema record, boolean isOnlyRow) {
      return rows.stream()
          .filter(row -> row.record.getFullName().equals(record.getFullName()))
          .findFirst()
          .or(() ->
              rows.stream()
                  .filter(row ->
                      (isOnlyRow && rows.size() == 1)
                          || row.record.getAliases().contains(record.getFullName())
                          || record.getAliases().contains(row.record.getFullName()))
                  .findFirst());
    }
  }

  private final List<Version> versions = new ArrayList<>();
  private final boolean areAll;
  private final boolean debezium;

  AliasChains(Versions subject, boolean debezium) {
    this.debezium = debezium;
    for (List<String> texts : subject.texts()) {
      try {
        Schema root = AvroLanguage.schemaOf(texts);
        versions.add(new Version(texts, root, rowsOf(root).stream().map(Row::new).toList()));
      } catch (RuntimeException | StackOverflowError _) {
        // The records of such a version are rejected, and those of the others go on.
      }
    }
    areAll = subject.areAll() && versions.size() == subject.texts().size();
  }

  /** Returns the records whose fields may feed columns. */
  List<Schema> rowsOf(Schema value) {
    return rowsOf(value, debezium);
  }

  static List<Schema> rowsOf(Schema value, boolean debezium) {
    return recordsOf(value)
        .flatMap(record ->
            debezium
                ? Stream.ofNullable(record.getField("after"))
                    .flatMap(after -> recordsOf(after.schema()))
                : Stream.of(record))
        .toList();
  }

  private static Stream<Schema> recordsOf(Schema value) {
    return RecordFields.branchesOf(value).stream()
        .filter(branch -> branch.getType() == Schema.Type.RECORD);
  }

  /** Returns, for each row of a schema, all names and aliases of its fields in all versions. */
  Stream<List<String>> namesBeside(Schema value) {
    List<Schema> rows = rowsOf(value);
    return rows.stream()
        .map(row ->
            Stream.concat(
                    Stream.of(row),
                    rowsLike(row, rows.size() == 1, versions).stream().map(Row::record))
                .flatMap(record -> record.getFields().stream())
                .flatMap(field -> Stream.concat(Stream.of(field.name()), field.aliases().stream()))
                .distinct()
                .toList());
  }

  Stream<FieldHistory> allFields() {
    return versions.stream()
        .flatMap(version ->
            version.rows.stream().flatMap(row -> fieldsOf(row.record, version.texts).stream()));
  }

  /** Follows the fields of a row. A schema that is none of the versions counts as the oldest. */
  List<FieldHistory> fieldsOf(Schema record, List<String> texts) {
    int at = versions.stream().map(Version::texts).toList().indexOf(texts);
    // A lone record may change its name, or its namespace, without an alias.
    boolean isOnlyRow = at < 0 || versions.get(at).rows.size() == 1;
    List<Row> before = rowsLike(record, isOnlyRow, versions.subList(0, Math.max(0, at)).reversed());
    List<Row> after = rowsLike(record, isOnlyRow, versions.subList(at + 1, versions.size()));
    // Any record of a later version that lacks this one may have taken its place.
    List<Row> unlinked =
        versions.subList(at + 1, versions.size()).stream()
            .filter(version -> version.like(record, isOnlyRow).isEmpty())
            .flatMap(version -> version.rows.stream())
            .toList();
    Row own = new Row(record);
    return record.getFields().stream()
        .map(field -> follow(field, own, before, after, areAll && at >= 0))
        .map(field -> field.doubting(heirsIn(unlinked, field), Set.of(), Set.of()))
        .toList();
  }

  private static List<String> heirsIn(List<Row> rows, FieldHistory field) {
    List<String> names = Stream.concat(Stream.of(field.name()), field.otherNames()).toList();
    return rows.stream()
        .flatMap(row -> row.heirsOf(names).stream())
        .filter(heir -> !names.contains(heir))
        .toList();
  }

  private static List<Row> rowsLike(Schema record, boolean isOnlyRow, List<Version> others) {
    return others.stream().flatMap(version -> version.like(record, isOnlyRow).stream()).toList();
  }

  private static FieldHistory follow(
      Schema.Field field, Row own, List<Row> before, List<Row> after, boolean isComplete) {
    Set<String> earlier = new LinkedHashSet<>();
    Set<String> aliases = new LinkedHashSet<>(field.aliases());
    String name = field.name();
    for (Row row : before) {
      Schema.Field then =
          Stream.concat(row.named(List.of(name)), row.named(aliases)).findFirst().orElse(null);
      // An alias also takes the values of a field that once stood beside this one.
      row.named(aliases).forEach(other -> earlier.add(other.name()));
      if (then != null) {
        name = then.name();
        aliases.addAll(then.aliases());
      }
    }
    Set<String> later = new LinkedHashSet<>();
    List<String> names = List.of(field.name());
    for (Row row : after) {
      List<String> heirs = row.heirsOf(names);
      if (heirs.isEmpty()) {
        // A version may give only the first of its names as the alias.
        heirs =
            row.renamed.stream()
                .filter(heir ->
                    heir.aliases().contains(field.name())
                        || !Collections.disjoint(heir.aliases(), aliases))
                .map(Schema.Field::name)
                .toList();
      }
      names = heirs.isEmpty() ? names : heirs;
      later.addAll(heirs);
    }
    aliases.removeAll(earlier);
    return new FieldHistory(
        field.name(),
        free(earlier, field, own),
        free(aliases, field, own),
        isComplete,
        free(later, field, own),
        List.of(),
        Set.of(),
        Set.of());
  }

  /** Leaves out the names that only other versions give a field, and its own gives to another. */
  private static List<String> free(Set<String> names, Schema.Field field, Row own) {
    return names.stream()
        .filter(name ->
            name.equals(field.name())
                || field.aliases().contains(name)
                || own.heirsOf(List.of(name)).isEmpty())
        .toList();
  }
}
