package io.tidemark.sql.bind;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.tidemark.plan.SortKey;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.postgres.CatalogRows;
import io.tidemark.plan.postgres.ClassEntry;
import io.tidemark.plan.postgres.Description;
import io.tidemark.plan.rights.Acl;
import io.tidemark.sql.grammar.SqlParser.CreateViewContext;
import io.tidemark.sql.grammar.SqlParser.DefinitionContext;
import io.tidemark.sql.grammar.SqlParser.NameListContext;
import io.tidemark.sql.grammar.SqlParser.QueryContext;
import io.tidemark.sql.syntax.ScriptParser;
import io.tidemark.types.CatalogType;
import io.tidemark.types.RelationId;
import io.tidemark.types.TypeNames;
import io.tidemark.types.WireType;
import io.tidemark.types.text.Identifiers;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What the catalog's functions say about one version of the definitions, by object id. */
public final class Descriptions {
  /** A dump with these words fails to load, where a time in another zone would go unnoticed. */
  private static final String UNREAD = " AS AN EARLIER RELEASE HAS READ IT";

  /** Finds the times of a stored text, unless it cannot be bound. */
  public interface Times {
    Optional<WrittenTimes.Findings> of(Relation.Derived relation);
  }

  private final List<ClassEntry> entries;
  private final Map<Integer, Relation.SqlFunction> functions;

  private final Catalog catalog;
  private final List<String> path;
  private final Times times;

  /** The schema in which each bare name is found. */
  private final Map<String, String> firstSchemas = new HashMap<>();

  Descriptions(Catalog catalog, List<String> path, Times times) {
    this.times = times;
    this.catalog = catalog;
    this.path = path;
    functions = ClassEntry.functionsOf(catalog);
    entries = ClassEntry.allOf(catalog);
    for (String schema : wholePath()) {
      entries.stream()
          .filter(entry -> entry.schema().equals(schema))
          .forEach(entry -> firstSchemas.putIfAbsent(entry.name(), schema));
    }
  }

  /** Returns the path with pg_catalog, which is always on it. */
  List<String> wholePath() {
    return path.contains(QualifiedName.PG_CATALOG)
        ? path
        : Stream.concat(Stream.of(QualifiedName.PG_CATALOG), path.stream()).toList();
  }

  private boolean isVisible(ClassEntry entry) {
    return entry.schema().equals(firstSchemas.get(entry.name()));
  }

  Map<Integer, String> hiddenFunctions() {
    return Maps.transformValues(
        Maps.filterValues(functions, each -> !path.contains(each.qualifiedName().schema())),
        Relation::name);
  }

  /** Returns the names that the values of a type such as regclass are shown with. */
  Map<Integer, String> names(CatalogType type) {
    Map<Integer, String> names = new LinkedHashMap<>();
    if (type == CatalogType.REGCLASS) {
      entries.forEach(entry ->
          names.put(
              entry.oid(),
              (isVisible(entry) ? "" : quoted(entry.schema()) + ".") + quoted(entry.name())));
    } else {
      ids(type).forEach((name, id) -> names.putIfAbsent(id, name));
    }
    return names;
  }

  /** Returns the catalog's names for the values of such a type, the usual one first. */
  Map<String, Integer> ids(CatalogType type) {
    Map<String, Integer> ids = new LinkedHashMap<>();
    switch (type) {
      case REGCLASS ->
          // A key may have been given the name of a relation, which must not hide it.
          entries.stream()
              .sorted(Comparator.comparing(entry -> !entry.isPrimaryKey()))
              .forEach(entry -> spellings(entry).forEach(name -> ids.put(name, entry.oid())));
      case REGTYPE ->
          CatalogRows.types()
              .forEach((name, known) ->
                  Stream.of(TypeNames.of(known), name)
                      .forEach(spelling -> ids.put(spelling, WireType.oidOf(known))));
      case REGNAMESPACE ->
          catalog.access().schemas().forEach((name, schema) -> ids.put(quoted(name), schema.oid()));
      case REGROLE -> roles().forEach((oid, name) -> ids.put(quoted(name), oid));
      case REGPROC ->
          CatalogRows.FUNCTIONS.forEach((name, oid) ->
              Stream.of(name, "pg_catalog." + name).forEach(spelling -> ids.put(spelling, oid)));
      case OID, INT2VECTOR, NAMES -> {}
    }
    return ids;
  }

  Map<Integer, String> roles() {
    return catalog.roles().names().stream()
        .collect(Collectors.toMap(catalog.roles()::oidOf, name -> name));
  }

  Map<Integer, Boolean> visibility() {
    return entries.stream().collect(Collectors.toMap(ClassEntry::oid, this::isVisible));
  }

  /** Returns the query of each view, as it must be written under the path. */
  Map<Integer, String> queries() {
    Map<Integer, String> queries = new LinkedHashMap<>();
    for (ClassEntry entry : entries) {
      if (!entry.isIndex()
          && entry.table() instanceof Relation.Derived view
          && !entry.schema().equals("tidemark")) {
        String sql = view.definition().sql();
        DefinitionContext create = ScriptParser.parse(sql).getFirst().definition();
        Optional<WrittenTimes.Findings> found = times.of(view);
        String query =
            new CurrentText(catalog, path, view.definition(), found)
                .of(
                    create.getChild(QueryContext.class, 0),
                    sql,
                    found.map(WrittenTimes.Findings::fixed).orElse(List.of()));
        NameListContext names = create.getRuleContext(NameListContext.class, 0);
        boolean hasZone =
            view instanceof Relation.View
                && found.map(WrittenTimes.Findings::usesZone).orElse(true);
        if (names != null || hasZone) {
          query =
              "SELECT * FROM (%s) AS %s".formatted(query, quoted(entry.name()))
                  + (names == null ? "" : " " + ScriptParser.sourceOf(names, sql))
                  + (hasZone ? inZone(view.definition().timeZone()) : "");
        }
        query += found.isEmpty() && sql.contains("'") ? UNREAD : "";
        boolean closes = create instanceof CreateViewContext stored && stored.emit != null;
        queries.put(entry.oid(), query + (closes ? " EMIT ON WINDOW CLOSE;" : ";"));
      }
    }
    return queries;
  }

  /**
   * PostgreSQL has no zone for a materialized view. But it tests this condition before all else,
   * and undoes the setting when a REFRESH ends. Unlike AT TIME ZONE in the text, that also reaches
   * implicit casts, and the plain views and functions below.
   */
  private static String inZone(String zone) {
    return " WHERE (SELECT pg_catalog.set_config('TimeZone', %s, true)) IS NOT NULL"
        .formatted(TextEdit.literal(zone));
  }

  /** Returns each index's statement under "id 0", and its columns under "id 1" and so on. */
  Map<String, String> indexes() {
    Map<String, String> texts = new LinkedHashMap<>();
    for (ClassEntry index : entries.stream().filter(ClassEntry::isIndex).toList()) {
      texts.put(
          index.oid() + " 0",
          "CREATE %sINDEX %s ON %s.%s USING btree (%s)"
              .formatted(
                  index.isPrimaryKey() ? "UNIQUE " : "",
                  quoted(index.name()),
                  quoted(index.schema()),
                  quoted(index.table().qualifiedName().name()),
                  key(index)));
      for (int i = 0; i < index.key().size(); i++) {
        texts.put(index.oid() + " " + (i + 1), quoted(index.columns().get(i).name()));
      }
    }
    return texts;
  }

  /** Returns each comment under "id column", and an object's also under "id" and "id pg_class". */
  Map<String, String> comments() {
    Map<String, String> texts = new LinkedHashMap<>();
    for (Description each : Description.allOf(catalog)) {
      texts.put(each.oid() + " " + each.column(), each.text());
      if (each.column() == 0) {
        texts.put(each.oid() + " " + each.listing(), each.text());
        texts.put(String.valueOf(each.oid()), each.text());
      }
    }
    return texts;
  }

  /** Returns each function's body as a RETURN clause, which includes what STRICT does. */
  Map<Integer, String> bodies() {
    return Maps.transformValues(
        functions,
        function -> {
          FunctionText body = FunctionText.of(function);
          // After RETURN, constants are read once. Those in a quoted body are read for each call.
          Optional<WrittenTimes.Findings> found = times.of(function);
          List<TextEdit> constants =
              found
                  .map(each -> body.quoted() == null ? each.fixed() : each.floating())
                  .orElse(List.of());
          String value =
              new CurrentText(catalog, path, function.definition(), found)
                  .of(body.expression(), body.source(function), constants);
          String given =
              IntStream.rangeClosed(1, body.strict() ? function.columns().size() : 0)
                  .mapToObj(i -> "$" + i + " IS NOT NULL")
                  .collect(Collectors.joining(" AND "));
          return "RETURN "
              + (given.isEmpty() ? value : "CASE WHEN %s THEN %s END".formatted(given, value));
        });
  }

  /** Returns the most views that lie one above the other. */
  int longestChain() {
    Map<RelationId, Integer> heights = new HashMap<>();
    return entries.stream().mapToInt(entry -> height(entry.table(), heights)).max().orElse(0);
  }

  private int height(Relation relation, Map<RelationId, Integer> known) {
    Integer height = known.get(relation.id());
    if (height == null) {
      height =
          relation.dependencies().stream()
              .flatMap(id -> catalog.find(id).stream())
              .mapToInt(input -> 1 + height(input, known))
              .max()
              .orElse(0);
      known.put(relation.id(), height);
    }
    return height;
  }

  /** Returns each role's name as a list of privileges has it. */
  Map<Integer, String> rolesInLists() {
    return Maps.transformValues(roles(), Acl::quoted);
  }

  Map<Integer, String> results() {
    return Maps.transformValues(functions, function -> TypeNames.of(function.result()));
  }

  Map<Integer, String> parameters() {
    return Maps.transformValues(
        functions,
        function ->
            function.columns().stream()
                .map(each ->
                    (each.name().isEmpty() ? "" : quoted(each.name()) + " ")
                        + TypeNames.of(each.type()))
                .collect(Collectors.joining(", ")));
  }

  Map<Integer, String> constraints() {
    return entries.stream()
        .filter(ClassEntry::isPrimaryKey)
        .collect(
            Collectors.toMap(
                ClassEntry::constraintOid, index -> "PRIMARY KEY (" + key(index) + ")"));
  }

  private static String key(ClassEntry index) {
    return Streams.zip(
            index.columns().stream(),
            index.key().stream(),
            (column, part) -> quoted(column.name()) + direction(part))
        .collect(Collectors.joining(", "));
  }

  public static String direction(SortKey part) {
    String nulls = part.nullsFirst() ? " NULLS FIRST" : " NULLS LAST";
    return (part.descending() ? " DESC" : "")
        + (part.descending() == part.nullsFirst() ? "" : nulls);
  }

  private Stream<String> spellings(ClassEntry entry) {
    String name = quoted(entry.name());
    String qualified = quoted(entry.schema()) + "." + name;
    return isVisible(entry) ? Stream.of(name, qualified) : Stream.of(qualified);
  }

  private static String quoted(String name) {
    return Identifiers.quoted(name);
  }
}
