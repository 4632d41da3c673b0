package io.tidemark.connectors.avro;

import io.tidemark.connectors.SourceOptions;
import io.tidemark.connectors.decoding.FieldMatcher;
import io.tidemark.connectors.registry.SchemaRegistry;
import io.tidemark.connectors.registry.SchemaSearch;
import io.tidemark.plan.OtherFields;
import io.tidemark.plan.Relation;
import io.tidemark.plan.Upserts;
import io.tidemark.types.Column;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Asks a registry which fields have been renamed, as only a later schema tells. Calls block. */
public final class RenamedFields {
  private RenamedFields() {}

  /**
   * Returns a source whose columns from {@code firstNew} on know their fields' other names, if it
   * stores rows from Avro. Throws a {@link SqlException} if columns are added to an existing source
   * and the registry cannot be asked.
   */
  public static Relation.Source noteIn(
      Relation.Source source, int firstNew, Supplier<FieldMatcher> matcher) {
    if (!Upserts.feed(source) || !"avro".equals(source.options().get("format"))) {
      return source;
    }
    if (firstNew == 0) {
      return withOption(source, matcher);
    }
    List<Set<String>> fields = namesOfFields(new SourceOptions(source.options()), true);
    return source.widened(
        source.columns(),
        source.defaults().stream()
            .map(each ->
                each.column() < firstNew
                    ? each
                    : each.withAliases(
                        namesFor(source.columns().get(each.column()).name(), fields)))
            .toList());
  }

  private static Relation.Source withOption(
      Relation.Source source, Supplier<FieldMatcher> matching) {
    SourceOptions given = new SourceOptions(source.options());
    List<Set<String>> fields;
    try {
      fields = namesOfFields(given, false);
    } catch (SqlException _) {
      // The source stops at any rename that it has not heard of.
      return source;
    }
    List<Column> columns = source.columns();
    FieldMatcher matcher = matching.get();
    List<ColumnAliases.Alias> found = new ArrayList<>();
    for (Set<String> names : fields) {
      for (String name : names) {
        FieldMatcher.Found own = matcher.find(name);
        if (own != null && !source.primaryKey().contains(own.column())) {
          String column = columns.get(own.column()).name();
          names.stream()
              .filter(other -> !other.equals(name))
              .forEach(other -> found.add(new ColumnAliases.Alias(column, other)));
        }
      }
    }
    if (found.isEmpty()) {
      return source;
    }
    Map<String, String> options = new LinkedHashMap<>(source.options());
    options.put(ColumnAliases.OPTION, ColumnAliases.of(source, given).optionWith(found));
    return source.with(options, source.paused());
  }

  private static List<String> namesFor(String column, List<Set<String>> fields) {
    char hash = OtherFields.hashOf(column);
    return fields.stream()
        .filter(names -> names.stream().anyMatch(name -> OtherFields.hashOf(name) == hash))
        .flatMap(Set::stream)
        .filter(name -> !name.equals(column))
        .distinct()
        .sorted()
        .toList();
  }

  /**
   * Returns all the names of each field with aliases, from the topic's subject. Unless {@code
   * inAnyContext}, there are none if several contexts may have that subject.
   */
  private static List<Set<String>> namesOfFields(SourceOptions options, boolean inAnyContext) {
    SchemaRegistry registry = new SchemaRegistry(options, false);
    List<Set<String>> fields = new ArrayList<>();
    try {
      // A wrong login or URL must not pass for a registry without such a subject.
      var _ = registry.probe().join();
      Set<String> prefixes = new TreeSet<>(Set.of(""));
      for (JsonNode context : registry.bodyIfServed("/contexts")) {
        prefixes.add(SchemaSearch.prefixOf(context.stringValue(".")));
      }
      if (!inAnyContext && prefixes.size() > 1) {
        return fields;
      }
      for (String prefix : prefixes) {
        Map<String, Set<String>> byName = new HashMap<>();
        newNames(registry, prefix + options.text("topic") + "-value")
            .forEach((alias, name) ->
                byName.computeIfAbsent(name, _ -> new TreeSet<>(Set.of(name))).add(alias));
        fields.addAll(byName.values());
      }
    } catch (CompletionException | IllegalStateException | JacksonException e) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "only the registry can tell whether a new column is for a renamed field, so add it once that answers: "
              + registry.trouble(e));
    }
    return fields;
  }

  /** Returns, by each alias in a subject's latest schema, the name of its field there. */
  static Map<String, String> newNames(SchemaRegistry registry, String owner) {
    Map<String, String> names = new HashMap<>();
    JsonNode latest = registry.bodyIfServed(SchemaSearch.versionsOf(owner) + "latest");
    if (latest.path("schemaType").asString("AVRO").equals("AVRO")) {
      for (JsonNode field :
          NamedTypes.JSON.readTree(latest.path("schema").stringValue("{}")).path("fields")) {
        for (JsonNode alias : field.path("aliases")) {
          names.put(alias.asString(""), field.path("name").asString(""));
        }
      }
    }
    return names;
  }
}
