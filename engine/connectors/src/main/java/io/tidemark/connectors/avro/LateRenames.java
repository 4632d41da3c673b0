package io.tidemark.connectors.avro;

import io.tidemark.connectors.avro.ColumnAliases.Alias;
import io.tidemark.connectors.decoding.DecodingRules;
import io.tidemark.connectors.decoding.FieldMatcher;
import io.tidemark.connectors.registry.SchemaLookups;
import io.tidemark.types.Column;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Stops an upsert source at a schema that gives a column's field a former name under which the
 * stored rows were not read. See journal/added-columns-of-upserts.md.
 */
public final class LateRenames {
  private final List<Column> columns;
  private final DecodingRules rules;
  private final FieldMatcher matcher;
  private final ColumnAliases known;

  /** By identity, since schemas that differ only in their aliases are equal. */
  private final IdentityHashMap<Schema, Optional<String>> reasons = new IdentityHashMap<>();

  public LateRenames(List<Column> columns, DecodingRules rules, ColumnAliases known) {
    this.columns = columns;
    this.rules = rules;
    this.known = known;
    matcher = new FieldMatcher(columns, rules);
  }

  /** Returns why the source must stop before a record of a schema, or else null. */
  public @Nullable String reasonToStop(Schema value) {
    if (reasons.size() > SchemaLookups.MAX_SCHEMAS) {
      reasons.clear();
    }
    return reasons.computeIfAbsent(value, this::judge).orElse(null);
  }

  private Optional<String> judge(Schema value) {
    List<Alias> late =
        FieldNames.fieldsOfRow(value, rules.debezium())
            .flatMap(this::aliasesNeededFor)
            .filter(alias -> !known.include(alias))
            .toList();
    return late.stream()
        .findFirst()
        .map(first ->
            ("has a schema by which the field \"%s\" belongs in column \"%s\", so rows from before that rename may lack their value; "
                    + "create a source with aliases = '%s' and move the views to it, "
                    + "or run ALTER SOURCE ... SET (aliases = '%3$s') and RESUME, and send any such records again")
                .formatted(first.field(), first.column(), known.optionWith(late)));
  }

  /** A key needs none, since no row is stored without it. */
  private Stream<Alias> aliasesNeededFor(Schema.Field field) {
    return Stream.concat(Stream.of(field.name()), field.aliases().stream())
        .flatMap(this::columnOf)
        .filter(column -> !rules.keyColumns().contains(column))
        .flatMap(column ->
            FieldNames.formerNames(field)
                .filter(name -> columnOf(name).noneMatch(column::equals))
                .map(name -> new Alias(column, name)));
  }

  private Stream<String> columnOf(String name) {
    FieldMatcher.Found found = matcher.find(name);
    return found == null ? Stream.empty() : Stream.of(columns.get(found.column()).name());
  }
}
