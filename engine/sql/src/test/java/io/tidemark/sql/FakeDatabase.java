package io.tidemark.sql;

import com.google.common.collect.Iterables;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.sql.bind.BoundStatement;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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
      case Statement.Create create -> publish(catalog.adding(create.relation()));
      case Statement.Replace replace ->
          publish(catalog.adding(replace.versions(), replace.replaced()));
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

  private void publish(Catalog added) {
    catalog = added.builds().isEmpty() ? added : added.publishing(added.builds().getFirst());
    for (Relation relation : catalog.userRelations()) {
      if (!tables.containsKey(relation.id())) {
        tables.put(
            relation.id(),
            relation instanceof Relation.View view
                ? new Interpreter(tables).run(view.plan())
                : new ArrayList<>());
      }
    }
  }
}
