package io.tidemark.connectors.registry;

import io.tidemark.connectors.SourceOptions;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.source.OtherFields;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;

/** Asks a registry which fields have been renamed, as only a later schema tells. Calls block. */
public final class RenamedFields {
  private RenamedFields() {}

  /**
   * Returns an upsert source whose columns from {@code firstNew} on know their fields' other names.
   * Throws a {@link SqlException} if columns are added to an existing source and the registry
   * cannot be asked.
   */
  public static Relation.Source noteIn(
      Relation.Source source, int firstNew, SchemaLanguage<?> language, LateRenames renames) {

    if (firstNew == 0) {
      return withOption(source, language, renames);
    }
    List<FieldHistory> fields = fieldsOf(new SourceOptions(source.options()), language, true);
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
      Relation.Source source, SchemaLanguage<?> language, LateRenames renames) {
    SourceOptions given = new SourceOptions(source.options());
    List<ColumnAliases.Alias> found;
    try {
      found = fieldsOf(given, language, false).stream().flatMap(renames::aliasesNeededFor).toList();
    } catch (SqlException _) {
      // The source stops at any rename that it has not heard of.
      return source;
    }
    if (found.isEmpty()) {
      return source;
    }
    Map<String, String> options = new LinkedHashMap<>(source.options());
    options.put(ColumnAliases.OPTION, ColumnAliases.of(source, given).optionWith(found));
    return source.with(options, source.paused());
  }

  private static List<String> namesFor(String column, List<FieldHistory> fields) {
    String folded = OtherFields.folded(column);
    return fields.stream()
        .map(field -> Stream.concat(field.allNames(), field.doubtful().stream()).toList())
        .filter(names -> names.stream().anyMatch(name -> OtherFields.folded(name).equals(folded)))
        .flatMap(List::stream)
        .filter(name -> !name.equals(column))
        .distinct()
        .sorted()
        .toList();
  }

  /**
   * Returns the fields of the topic's subject. Unless {@code inAnyContext}, there are none if
   * several contexts may have that subject, and none of the types that are parts of others.
   */
  private static List<FieldHistory> fieldsOf(
      SourceOptions options, SchemaLanguage<?> language, boolean inAnyContext) {
    SchemaRegistry registry = new SchemaRegistry(options, false);
    List<FieldHistory> fields = new ArrayList<>();
    try {
      // A wrong login or URL must not pass for a registry without such a subject.
      var _ = registry.probe().join();
      Set<String> prefixes = registry.contextPrefixes();
      if (!inAnyContext && prefixes.size() > 1) {
        return fields;
      }
      for (String prefix : prefixes) {
        String subject = prefix + options.text("topic") + "-value";
        language
            .subject(new SubjectVersions(registry, subject, language.name()).ask(), false)
            .fields(inAnyContext)
            .forEach(fields::add);
      }
    } catch (CompletionException | IllegalStateException | JacksonException e) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "only the registry can tell whether a new column is for a renamed field, so add it once that answers, or create a source with the column and move the views:  "
              + registry.trouble(e));
    }
    return fields;
  }
}
