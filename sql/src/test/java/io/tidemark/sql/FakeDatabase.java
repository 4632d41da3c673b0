package io.tidemark.sql;

import com.google.common.collect.Iterables;
import io.tidemark.plan.Catalog;
import io.tidemark.plan.Relation;
import io.tidemark.plan.Statement;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A catalog and its tables in memory. A view holds the rows that it had when it was created. */
final class FakeDatabase {
  private final Map<RelationId, List<List<String>>> tables = new HashMap<>();
  private Catalog catalog = Catalog.EMPTY;

  FakeDatabase(String script) {
    ParsedStatement.parseAll(script).forEach(s -> apply(s.bind(catalog, List.of()).statement()));
  }

  BoundStatement bind(String sql, SqlType... declared) {
    return Iterables.getOnlyElement(ParsedStatement.parseAll(sql)).bind(catalog, List.of(declared));
  }

  Statement statement(String sql) {
    return bind(sql).statement();
  }

  String plan(String sql) {
    Statement statement = statement(sql);
    return PlanText.of(
        statement instanceof Statement.Create create
            ? ((Relation.View) create.relation()).plan()
            : ((Statement.Query) statement).plan(),
        catalog);
  }

  String viewPlan(String name) {
    return PlanText.of(((Relation.View) relation(name)).plan(), catalog);
  }

  Relation relation(String name) {
    return catalog.find(name).orElseThrow();
  }

  List<List<String>> rows(Statement.Query query, Vector... parameters) {
    return new Interpreter(tables, parameters).run(query.plan());
  }

  void apply(Statement statement) {
    Interpreter interpreter = new Interpreter(tables);
    switch (statement) {
      case Statement.Create create -> add(create.relation());
      case Statement.Insert insert ->
          tables.get(insert.table()).addAll(interpreter.run(insert.rows()));
      case Statement.Delete delete ->
          tables.get(delete.table()).removeIf(row -> interpreter.holds(delete.condition(), row));
      case Statement.Update(var table, var condition, var newRow) ->
          tables
              .get(table)
              .replaceAll(
                  r -> interpreter.holds(condition, r) ? interpreter.evaluate(newRow, r) : r);
      default -> throw new IllegalArgumentException(statement.toString());
    }
  }

  private void add(Relation relation) {
    RelationId id = new RelationId(catalog.nextId());
    tables.put(id, new ArrayList<>());
    Relation added =
        switch (relation) {
          case Relation.Table t ->
              new Relation.Table(id, t.name(), t.columns(), t.primaryKey(), t.notNull());
          case Relation.Source s ->
              new Relation.Source(id, s.name(), s.columns(), s.primaryKey(), s.options(), false);
          case Relation.View v -> {
            tables.put(id, new Interpreter(tables).run(v.plan()));
            yield new Relation.View(
                id, v.name(), v.columns(), v.sql(), v.plan(), v.options(), false);
          }
          case Relation.Virtual virtual -> virtual;
        };
    catalog =
        new Catalog(
            catalog.version() + 1,
            id.value() + 1,
            Stream.concat(catalog.userRelations().stream(), Stream.of(added)).toList());
  }
}
