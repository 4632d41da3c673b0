package io.tidemark.plan.postgres;

import io.tidemark.plan.SortKey;
import io.tidemark.plan.access.Rights;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.CatalogSchema;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.rights.User;
import io.tidemark.types.Batch;
import io.tidemark.types.CatalogType;
import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.WireType;
import io.tidemark.types.text.TextFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Makes the rows of pg_catalog's tables from one epoch's definitions. A source's options may hold
 * secrets, so of those only the connector's name is read.
 */
public final class CatalogRows {
  private static final int ARRAY_IN = 750;
  private static final int ARRAY_RECEIVE = 2400;

  /** The ids of the functions that read values, by which drivers recognise their types. */
  public static final Map<String, Integer> FUNCTIONS =
      Stream.concat(
              Stream.of(Map.entry("array_in", ARRAY_IN), Map.entry("array_recv", ARRAY_RECEIVE)),
              Stream.of(WireType.values()).map(CatalogRows::receiverOf))
          .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue));

  private static final int INTERNAL = 12;
  private static final int SQL = 14;
  private static final int HEAP = 2;
  private static final int BTREE = 403;
  private static final int DEFAULT_COLLATION = 100;
  private static final int DESCENDING = 1;
  private static final int NULLS_FIRST = 2;

  private final Relation table;
  private final Catalog catalog;
  private final AccessRows access;
  private final Vector[] vectors;

  private CatalogRows(Relation table, Catalog catalog, Rights viewer) {
    this.catalog = catalog;
    access = new AccessRows(catalog, viewer);
    this.table = table;
    vectors = Batch.vectorsOf(table.types());
  }

  public static Batch of(Relation table, Catalog catalog) {
    return of(table, catalog, _ -> true, Rights.of(catalog, User.BUILT_IN));
  }

  /** Returns the rows about only some of the relations, as one role sees them. */
  public static Batch of(
      Relation table, Catalog catalog, Predicate<Relation> relations, Rights viewer) {
    CatalogRows rows = new CatalogRows(table, catalog, viewer);
    rows.fill(
        ClassEntry.allOf(catalog).stream().filter(entry -> relations.test(entry.table())).toList());
    return new Batch(rows.vectors, rows.vectors[0].size);
  }

  /** Returns all types, those of arrays too, by their names in pg_type. */
  public static Map<String, SqlType> types() {
    Map<String, SqlType> types = new LinkedHashMap<>();
    for (WireType type : WireType.values()) {
      types.put(type.internalName(), type.type());
      types.put("_" + type.internalName(), SqlType.arrayOf(type.type()));
    }
    return types;
  }

  private void fill(List<ClassEntry> entries) {
    List<ClassEntry> indexes = entries.stream().filter(ClassEntry::isIndex).toList();
    List<ClassEntry> sources = entries.stream().filter(entry -> entry.kind() == 'f').toList();
    switch (table.qualifiedName().name()) {
      case "pg_namespace" -> access.schemas().forEach(this::add);
      case "pg_usable_schema" -> access.usableSchemas().forEach(this::add);
      case "pg_class" -> {
        Set<Integer> indexed =
            indexes.stream().map(ClassEntry::tableOid).collect(Collectors.toSet());
        entries.forEach(entry -> addClass(entry, indexed.contains(entry.oid())));
      }
      case "pg_attribute" -> entries.forEach(this::addAttributes);
      case "pg_index" -> indexes.forEach(this::addIndex);
      case "pg_constraint" ->
          indexes.stream().filter(ClassEntry::isPrimaryKey).forEach(this::addConstraint);
      case "pg_type" -> {
        types().forEach(this::addType);
        // No column has this type, but drivers take the longest name from its length.
        add(Map.of("oid", 19, "typname", "name", "typlen", 64, "typcategory", "S", "typinput", 0));
        addType(CatalogType.NAMES.sqlName(), CatalogType.NAMES.type());
        add(
            Map.of(
                "oid",
                WireType.oidOf(CatalogType.INT2VECTOR.type()),
                "typname",
                "int2vector",
                "typlen",
                -1,
                "typcategory",
                "A",
                "typinput",
                0));
      }
      case "pg_proc" -> {
        new TreeMap<>(FUNCTIONS).forEach((name, oid) -> add(Map.of("oid", oid, "proname", name)));
        // Every user may call them, and so sees them.
        ClassEntry.functionsOf(catalog).forEach(this::addFunction);
      }
      case "pg_language" -> {
        add(Map.of("oid", INTERNAL, "lanname", "internal", "lanpltrusted", false));
        add(Map.of("oid", SQL, "lanname", "sql", "lanpltrusted", true));
      }
      case "pg_foreign_data_wrapper" ->
          sources.stream()
              .limit(1)
              .forEach(_ -> add(Map.of("oid", ClassEntry.FIRST_OID, "fdwname", "tidemark")));
      case "pg_foreign_server" ->
          servers(sources)
              .forEach((name, oid) ->
                  add(Map.of("oid", oid, "srvname", name, "srvfdw", ClassEntry.FIRST_OID)));
      case "pg_foreign_table" -> {
        Map<String, Integer> servers = servers(sources);
        sources.forEach(source ->
            add(
                Map.of(
                    "ftrelid",
                    source.oid(),
                    "ftserver",
                    servers.getOrDefault(connector(source), 0))));
      }
      case "pg_attrdef" -> entries.forEach(this::addDefaults);
      case "pg_depend" -> DependencyRows.of(catalog, entries).forEach(this::add);
      case "pg_rewrite" ->
          entries.stream()
              .filter(DependencyRows::hasRule)
              .forEach(view -> add(Map.of("oid", view.oid(), "ev_class", view.oid())));
      case "pg_extension" ->
          add(
              Map.of(
                  "oid",
                  DependencyRows.EXTENSION_OID,
                  "extname",
                  QualifiedName.TIDEMARK,
                  "extversion",
                  "1.0",
                  "extnamespace",
                  catalog.access().schema(QualifiedName.TIDEMARK).oid()));
      case "pg_init_privs" -> access.initial().forEach(this::add);
      case "pg_am" -> {
        add(Map.of("oid", HEAP, "amname", "heap", "amtype", "t"));
        add(Map.of("oid", BTREE, "amname", "btree", "amtype", "i"));
      }
      case "pg_settings" -> {
        add(Map.of("name", "default_transaction_isolation", "setting", "repeatable read"));
        add(Map.of("name", "max_index_keys", "setting", 32));
      }
      case "pg_description" ->
          Description.allOf(catalog)
              .forEach(each ->
                  add(
                      Map.of(
                          "objoid",
                          each.oid(),
                          "classoid",
                          each.listingOid(),
                          "objsubid",
                          each.column(),
                          "description",
                          each.text())));
      case "pg_roles" -> access.roles(entries).forEach(this::add);
      case "pg_db_role_setting" -> access.settings().forEach(this::add);
      case "pg_auth_members" -> access.members().forEach(this::add);
      case "pg_default_acl" -> access.defaults().forEach(this::add);
      case "pg_grant" ->
          entries.stream()
              .filter(entry -> !entry.isIndex())
              .flatMap(access::grants)
              .forEach(this::add);
      case "pg_database" -> add(access.database());
      case "pg_collation", "pg_tablespace" -> add(Map.of());
      default -> {}
    }
  }

  private void addFunction(int oid, Relation.SqlFunction function) {
    String types =
        function.types().stream()
            .map(type -> String.valueOf(WireType.oidOf(type)))
            .collect(Collectors.joining(",", "{", "}"));
    add(
        Map.of(
            "oid",
            oid,
            "proname",
            function.bareName(),
            "pronamespace",
            catalog.access().schema(function.qualifiedName().schema()).oid(),
            "proowner",
            catalog.roles().oidOf(function.header().owner().name()),
            "prorettype",
            WireType.oidOf(function.result()),
            "proargtypes",
            types,
            "pronargs",
            function.columns().size(),
            "prolang",
            SQL));
  }

  /** Each connector counts as a server, with the id of its first source. */
  private static Map<String, Integer> servers(List<ClassEntry> sources) {
    return sources.stream()
        .collect(
            Collectors.toMap(CatalogRows::connector, ClassEntry::oid, Math::min, TreeMap::new));
  }

  private void addDefaults(ClassEntry entry) {
    entry
        .defaults()
        .forEach((column, text) ->
            add(
                Map.of(
                    "oid",
                    ClassEntry.FIRST_OID + vectors[0].size,
                    "adrelid",
                    entry.oid(),
                    "adnum",
                    column + 1,
                    "adbin",
                    text)));
  }

  private static String connector(ClassEntry source) {
    return ((Relation.Source) source.table()).options().getOrDefault("connector", "");
  }

  private void addClass(ClassEntry entry, boolean indexed) {
    int method =
        switch (entry.kind()) {
          case 'i' -> BTREE;
          case 'r', 'm' -> HEAP;
          default -> 0;
        };
    add(
        access.ofClass(
            Map.of(
                "oid",
                entry.oid(),
                "relname",
                entry.name(),
                "relnamespace",
                schemaOid(entry),
                "relam",
                method,
                "relhasindex",
                indexed,
                "relkind",
                entry.kind(),
                "relnatts",
                entry.columns().size()),
            entry));
  }

  private void addAttributes(ClassEntry entry) {
    List<Column> columns = entry.columns();
    Set<Integer> defaulted = entry.defaults().keySet();
    for (int i = 0; i < columns.size(); i++) {
      SqlType type = columns.get(i).type();
      add(
          Map.of(
              "attrelid", entry.oid(),
              "attname", columns.get(i).name(),
              "atttypid", WireType.oidOf(type),
              "attlen", WireType.sizeOf(type),
              "attnum", i + 1,
              "attndims", type.element() == null ? 0 : 1,
              "atttypmod", WireType.modifierOf(type),
              "attnotnull", entry.isNotNull(i),
              "atthasdef", defaulted.contains(i),
              "attcollation", collation(type)));
    }
  }

  private void addIndex(ClassEntry index) {
    add(
        Map.of(
            "indexrelid", index.oid(),
            "indrelid", index.tableOid(),
            "indnatts", index.key().size(),
            "indnkeyatts", index.key().size(),
            "indisunique", index.isPrimaryKey(),
            "indisprimary", index.isPrimaryKey(),
            "indkey", array(index, part -> part.column() + 1),
            "indcollation", array(index, _ -> 0),
            "indclass", array(index, _ -> 0),
            "indoption", array(index, CatalogRows::flags)));
  }

  private void addConstraint(ClassEntry key) {
    add(
        Map.of(
            "oid", key.constraintOid(),
            "conname", key.name(),
            "connamespace", schemaOid(key),
            "conrelid", key.tableOid(),
            "conindid", key.oid(),
            "conkey", array(key, part -> part.column() + 1)));
  }

  private void addType(String name, SqlType type) {
    SqlType element = type.element();
    add(
        Map.of(
            "oid",
            WireType.oidOf(type),
            "typname",
            name,
            "typlen",
            WireType.sizeOf(type),
            "typcategory",
            category(type),
            "typelem",
            element == null
                ? 0
                : CatalogType.NAMES.is(type) ? CatalogType.NAME_OID : WireType.oidOf(element),
            "typarray",
            element == null ? WireType.oidOf(SqlType.arrayOf(type)) : 0,
            "typinput",
            element == null ? 0 : ARRAY_IN,
            "typreceive",
            element == null ? receiverOf(WireType.of(type)).getValue() : ARRAY_RECEIVE,
            "typcollation",
            collation(type)));
  }

  /** Returns the name and the id that PostgreSQL has for what reads a type's binary form. */
  private static Map.Entry<String, Integer> receiverOf(WireType type) {
    return switch (type) {
      case BOOLEAN -> Map.entry("boolrecv", 2436);
      case SMALLINT -> Map.entry("int2recv", 2404);
      case INTEGER -> Map.entry("int4recv", 2406);
      case BIGINT -> Map.entry("int8recv", 2408);
      case REAL -> Map.entry("float4recv", 2424);
      case DOUBLE -> Map.entry("float8recv", 2426);
      case NUMERIC -> Map.entry("numeric_recv", 2460);
      case TEXT -> Map.entry("textrecv", 2414);
      case VARCHAR -> Map.entry("varcharrecv", 2432);
      case BYTEA -> Map.entry("bytearecv", 2412);
      case UUID -> Map.entry("uuid_recv", 2961);
      case DATE -> Map.entry("date_recv", 2468);
      case TIME -> Map.entry("time_recv", 2470);
      case TIMESTAMP -> Map.entry("timestamp_recv", 2474);
      case TIMESTAMPTZ -> Map.entry("timestamptz_recv", 2476);
      case INTERVAL -> Map.entry("interval_recv", 2478);
      case JSON -> Map.entry("json_recv", 323);
      case JSONB -> Map.entry("jsonb_recv", 3805);
      case OID -> Map.entry("oidrecv", 2418);
      case BPCHAR -> Map.entry("bpcharrecv", 2430);
    };
  }

  private int schemaOid(ClassEntry entry) {
    return catalog.access().schema(entry.schema()).oid();
  }

  private static int flags(SortKey part) {
    return (part.descending() ? DESCENDING : 0) | (part.nullsFirst() ? NULLS_FIRST : 0);
  }

  private static String array(ClassEntry index, Function<SortKey, Integer> element) {
    return index.key().stream()
        .map(element.andThen(String::valueOf))
        .collect(Collectors.joining(",", "{", "}"));
  }

  private static int collation(SqlType type) {
    return category(Objects.requireNonNullElse(type.element(), type)) == 'S'
        ? DEFAULT_COLLATION
        : 0;
  }

  private static char category(SqlType type) {
    return switch (type.kind()) {
      case ARRAY -> 'A';
      case BOOLEAN -> 'B';
      case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> 'D';
      case SMALLINT, INTEGER, BIGINT, REAL, DOUBLE, NUMERIC -> 'N';
      case TEXT, VARCHAR, UNKNOWN -> 'S';
      case INTERVAL -> 'T';
      case BYTEA, UUID, JSON, JSONB -> 'U';
    };
  }

  /** Adds a row, with the defaults in the columns that are not named. */
  private void add(Map<String, Object> values) {
    for (int i = 0; i < vectors.length; i++) {
      Column column = table.columns().get(i);
      Object value = values.get(column.name());
      String text = value == null ? CatalogSchema.defaultOf(table, column) : value.toString();
      TextFormat.parse(column.type(), text, vectors[i]);
    }
  }
}
