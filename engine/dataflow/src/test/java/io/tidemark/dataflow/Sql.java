package io.tidemark.dataflow;

import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.sql.ParsedStatement;
import io.tidemark.types.RelationId;
import io.tidemark.types.text.Zone;
import java.util.ArrayList;
import java.util.List;

/** Builds catalogs from SQL, as a coordinator would. */
final class Sql {
  private Sql() {}

  static Catalog create(Catalog catalog, String script) {
    return create(catalog, script, Zone.UTC);
  }

  static Catalog create(Catalog catalog, String script, Zone zone) {
    Catalog current = catalog;
    for (ParsedStatement statement : ParsedStatement.parseAll(script)) {
      Statement.Create create =
          (Statement.Create) statement.bind(current, List.of(), zone).statement();
      List<Relation> relations = new ArrayList<>(current.userRelations());
      relations.add(withId(create.relation(), new RelationId(current.nextId())));
      current = new Catalog(current.version() + 1, current.nextId() + 1, relations);
    }
    return current;
  }

  static Rel plan(Catalog catalog, String query) {
    return ((Statement.Query)
            ParsedStatement.parseAll(query).getFirst().bind(catalog, List.of()).statement())
        .plan();
  }

  static String source(String name, String columns) {
    return "CREATE SOURCE %s (%s) WITH (connector = 'kafka', brokers = 'localhost:9092', topic = 't', format = 'json');"
        .formatted(name, columns);
  }

  static String upsertSource(String name, String columns) {
    return source(name, columns).replace("'json'", "'json', envelope = 'upsert'");
  }

  /** Its keys may change their partitions. */
  static String upsertSourceByTime(String name, String columns) {
    return upsertSource(name, columns).replace("'upsert'", "'upsert', key_order = 'record_time'");
  }

  private static Relation withId(Relation relation, RelationId id) {
    return switch (relation) {
      case Relation.Source s ->
          new Relation.Source(
              id,
              RelationHeader.inPublic(s.name()),
              s.columns(),
              s.primaryKey(),
              s.options(),
              false);
      case Relation.SourceTable t -> t.withId(id);
      case Relation.Table t ->
          new Relation.Table(
              id, RelationHeader.inPublic(t.name()), t.columns(), t.primaryKey(), t.notNull());
      case Relation.View v -> v.renumbered(old -> old.equals(v.id()) ? id : old);
      case Relation.Virtual _, Relation.SqlFunction _, Relation.PlainView _ ->
          relation.renumbered(_ -> id);
    };
  }
}
