package io.tidemark.plan.postgres;

import io.tidemark.plan.Expr;
import io.tidemark.plan.SortKey;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.CatalogSchema;
import io.tidemark.plan.catalog.ColumnDefault;
import io.tidemark.plan.catalog.Principal;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SystemRelations;
import io.tidemark.plan.catalog.ViewPurpose;
import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import io.tidemark.types.TypeNames;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A row of pg_class: a relation, or the index that stands for a primary key.
 *
 * @param key the order of an index, in terms of its table's columns; empty for anything else
 * @param table what an index is on, and otherwise the relation itself
 */
public record ClassEntry(
    int oid, String name, Principal owner, char kind, Relation table, List<SortKey> key) {

  static final int FIRST_OID = 16384;

  /** A relation, the index of its primary key, and that constraint. */
  private static final int OIDS_PER_RELATION = 3;

  /** Lists what statements may name at a catalog's epoch. */
  public static List<ClassEntry> allOf(Catalog catalog) {
    return Stream.concat(CatalogSchema.relations(), catalog.relations())
        .filter(relation -> !relation.building() && !relation.equals(SystemRelations.REJECTIONS))
        .filter(relation -> !relation.isSink() && !(relation instanceof Relation.SqlFunction))
        .flatMap(relation -> entries(relation, catalog))
        .toList();
  }

  /** Lists users' functions by their ids. They belong in pg_proc instead. */
  public static Map<Integer, Relation.SqlFunction> functionsOf(Catalog catalog) {
    Map<Integer, Relation.SqlFunction> functions = new TreeMap<>();
    for (Relation relation : catalog.userRelations()) {
      if (relation instanceof Relation.SqlFunction function && !function.building()) {
        functions.put(oidOf(function), function);
      }
    }
    return functions;
  }

  private static Stream<ClassEntry> entries(Relation relation, Catalog catalog) {
    int oid = oidOf(relation);
    String name = relation.qualifiedName().name();
    Principal owner = relation.header().owner();
    if (relation instanceof Relation.View view
        && view.purpose() instanceof ViewPurpose.Index(List<SortKey> order)) {
      return Stream.of(
          new ClassEntry(oid, name, owner, 'i', catalog.get(view.reads().first()), order));
    }
    char kind =
        switch (relation) {
          case Relation.Table _, Relation.SourceTable _, Relation.Virtual _ -> 'r';
          case Relation.Source _ -> 'f';
          case Relation.View _ -> 'm';
          case Relation.PlainView _, Relation.SqlFunction _ -> 'v';
        };
    ClassEntry own = new ClassEntry(oid, name, owner, kind, relation, List.of());
    List<SortKey> key = SortKey.ascending(primaryKey(relation));
    String keyName =
        relation instanceof Relation.Table written && written.givenKeyName() != null
            ? written.keyName()
            : Relation.keyNameOf(name);
    return key.isEmpty()
        ? Stream.of(own)
        : Stream.of(own, new ClassEntry(oid + 1, keyName, owner, 'i', relation, key));
  }

  private static List<Integer> primaryKey(Relation relation) {
    return switch (relation) {
      case Relation.Table table -> table.primaryKey();
      case Relation.Source source -> source.primaryKey();
      case Relation.SourceTable table -> table.primaryKey();
      default -> List.of();
    };
  }

  static int oidOf(Relation relation) {
    return CatalogSchema.fixedOidOf(relation)
        .orElse(FIRST_OID + OIDS_PER_RELATION * relation.id().value());
  }

  /** Returns the id of one of pg_catalog's tables. */
  static int oidOfListing(String name) {
    return oidOf(
        CatalogSchema.find(new QualifiedName(QualifiedName.PG_CATALOG, name)).orElseThrow());
  }

  public String schema() {
    return table.qualifiedName().schema();
  }

  public boolean isIndex() {
    return !key.isEmpty();
  }

  public boolean isPrimaryKey() {
    return isIndex() && oid == tableOid() + 1;
  }

  public int constraintOid() {
    return oid + 1;
  }

  public List<Column> columns() {
    return isIndex()
        ? key.stream().map(part -> table.columns().get(part.column())).toList()
        : table
            .columns()
            .subList(
                0, table.columns().size() - (CatalogSchema.fixedOidOf(table).isPresent() ? 1 : 0));
  }

  /** Returns the expressions of the defaults, by their columns' positions. */
  Map<Integer, String> defaults() {
    Map<Integer, String> texts = new TreeMap<>();
    if (kind == 'r' || kind == 'f') {
      table.defaults().stream()
          .filter(
              each -> !(each.value() instanceof Expr.Literal constant && constant.text() == null))
          .forEach(each -> texts.put(each.column(), textOf(each)));
    }
    return texts;
  }

  private static String textOf(ColumnDefault given) {
    if (!(given.value() instanceof Expr.Literal(String text, SqlType type)) || text == null) {
      // A dump with these words fails to load, where no default would go unnoticed.
      return given.computation().orElse("what an earlier release has stored");
    }
    return switch (type.kind()) {
      case BOOLEAN -> String.valueOf(text.startsWith("t"));
      case SMALLINT, INTEGER, BIGINT, NUMERIC, REAL, DOUBLE ->
          text.matches("\\d+(\\.\\d+)?") ? text : cast(text, type);
      default -> cast(text, type);
    };
  }

  private static String cast(String text, SqlType type) {
    return "'%s'::%s"
        .formatted(text.replace("'", "''"), type.isPadded() ? "bpchar" : TypeNames.of(type));
  }

  int tableOid() {
    return oidOf(table);
  }

  boolean isNotNull(int column) {
    return !isIndex()
        && (primaryKey(table).contains(column)
            || (table instanceof Relation.Table written && written.notNull().contains(column)));
  }
}
