package io.tidemark.connectors.registry;

import io.tidemark.connectors.registry.ColumnAliases.Alias;
import io.tidemark.connectors.registry.Framed.SchemaId;
import io.tidemark.connectors.registry.SchemaLanguage.Subject;
import io.tidemark.connectors.registry.SchemaLanguage.Versions;
import io.tidemark.plan.source.UnfilledColumn;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells which columns a reader would fill otherwise today or stop for, of those that events had no
 * field of that name for. It reads their schemas as a reader does. Calls block, and come one at a
 * time.
 */
final class FilledColumns<S> {
  /** A replica of the registry may lag behind the one that a reader has asked. */
  private static final int DENIALS_BELIEVED = 10;

  /** Gives the present versions of subjects. */
  interface Subjects {
    Versions named(String subject);

    /** Returns those of the topic's values. */
    Versions ofTopic();
  }

  private final SchemaRegistry registry;
  private final SchemaLanguage<S> language;
  private final LateRenames renames;
  private final Map<String, SchemaSearch.Texts> byId = new HashMap<>();
  private final Map<String, Integer> denials = new HashMap<>();
  private final Map<Versions, Edition> editions = new WeakHashMap<>();

  FilledColumns(SchemaRegistry registry, SchemaLanguage<S> language, LateRenames renames) {
    this.registry = registry;
    this.language = language;
    this.renames = renames;
  }

  Set<UnfilledColumn> among(Set<UnfilledColumn> unfilled, Subjects subjects) {
    Set<UnfilledColumn> filled = new HashSet<>();
    unfilled.stream()
        .collect(Collectors.groupingBy(EventType::of))
        .forEach((type, columns) -> {
          Predicate<String> isFilled = filledIn(type, subjects);
          columns.stream().filter(each -> isFilled.test(each.column())).forEach(filled::add);
        });
    return filled;
  }

  /**
   * Returns what an earlier release read the events of any version without. If no version is known,
   * that may be any column.
   */
  Set<UnfilledColumn> allUnfilledIn(Versions versions) {
    if (versions.texts().isEmpty()) {
      return renames
          .unfilledBy(List.of())
          .map(EventType.UNKNOWN::without)
          .collect(Collectors.toSet());
    }
    Edition edition = editionOf(versions);
    Set<UnfilledColumn> all = new HashSet<>();
    edition.byDigest.forEach((digest, texts) ->
        edition
            .rowsOf(texts, false)
            .forEach((row, fields) ->
                renames
                    .unfilledWithoutOptionBy(fields)
                    .map(new EventType(digest, row)::without)
                    .forEach(all::add)));
    return all;
  }

  private Predicate<String> filledIn(EventType type, Subjects subjects) {
    if (!type.hasId()) {
      Edition edition = editionOf(subjects.ofTopic());
      return edition.filledIn(type, edition.byDigest.get(type.schema()));
    }
    try {
      SchemaSearch.Texts texts =
          byId.computeIfAbsent(
              type.schema(), id -> registry.schema(SchemaId.parse(id), language.name()));
      return editionOf(subjects.named(texts.subject())).filledIn(type, texts.inOrder());
    } catch (SchemaSearch.NotFound _) {
      return denials.merge(type.schema(), 1, Integer::sum) < DENIALS_BELIEVED
          ? _ -> false
          : editionOf(subjects.ofTopic()).filledIn(type, null);
    }
  }

  private Edition editionOf(Versions versions) {
    return editions.computeIfAbsent(versions, Edition::new);
  }

  /** What follows from one state of a subject. */
  private final class Edition {
    private final Subject<S> subject;
    private final Map<String, List<String>> byDigest = new HashMap<>();
    private final Map<String, Map<String, List<FieldHistory>>> rowsBySchema = new HashMap<>();

    Edition(Versions versions) {
      subject = language.subject(versions, false);
      versions.texts().forEach(texts -> byDigest.put(EventType.digestOf(texts), texts));
    }

    /** An unknown or deleted schema has no texts, and may have had any former name. */
    Predicate<String> filledIn(EventType type, @Nullable List<String> texts) {
      Filler then = type.filler();
      if (texts == null && then != null) {
        return column -> then.isDeclared() && !renames.declares(column, then.field());
      } else if (texts == null) {
        return Stream.concat(
                    subject.fields(false).flatMap(renames::aliasesNeededFor).map(Alias::column),
                    renames.aliasedColumns())
                .collect(Collectors.toSet())
            ::contains;
      }
      List<FieldHistory> fields =
          rowsBySchema.computeIfAbsent(type.schema(), _ -> rowsOf(texts, true)).get(type.row());
      if (fields == null) {
        return _ -> false;
      }
      Predicate<String> isDoubted = renames.doubtsIn(fields)::containsKey;
      if (then == null) {
        Set<String> unfilled = renames.unfilledBy(fields).collect(Collectors.toSet());
        return isDoubted.or(column -> !unfilled.contains(column));
      }
      Map<String, Filler> fillers = renames.fillersIn(fields);
      return isDoubted.or(column -> {
        Filler now = fillers.get(column);
        // A rename stays true although the version that showed it is deleted, unless it is denied.
        return now == null
            ? then.isDeclared() || renames.isMentioned(column)
            : !now.field().equals(then.field());
      });
    }

    Map<String, List<FieldHistory>> rowsOf(List<String> texts, boolean withParts) {
      return subject
          .parseIfRight(texts)
          .map(schema -> language.rowsOf(schema, withParts))
          .orElse(Map.of());
    }
  }
}
