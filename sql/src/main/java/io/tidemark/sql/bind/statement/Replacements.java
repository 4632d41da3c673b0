package io.tidemark.sql.bind.statement;

import io.tidemark.plan.Catalog;
import io.tidemark.plan.Definition;
import io.tidemark.plan.Relation;
import io.tidemark.plan.Statement;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.Parameters;
import io.tidemark.sql.grammar.SqlParser.DefinitionContext;
import io.tidemark.sql.syntax.ScriptParser;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.Collections;
import java.util.List;

/** Turns CREATE OR REPLACE into new versions of a view and of all that depends on it. */
final class Replacements {
  private Replacements() {}

  /** Returns a plain CREATE if there is nothing to replace. */
  static Statement.Ddl of(Relation.Derived version, Catalog catalog) {
    Relation old = catalog.find(version.name()).orElse(null);
    if (old == null) {
      return new Statement.Create(version, false, true);
    }
    Statement.ObjectKind.of(version).require(old);
    if (old instanceof Relation.PlainView) {
      requireOnlyAddedColumns(old, version);
    }
    List<Relation> affected =
        catalog.withDependents(old.id()).stream().filter(relation -> !relation.building()).toList();
    List<RelationId> replaced = affected.stream().map(Relation::id).toList();
    if (!Collections.disjoint(version.dependencies(), replaced)) {
      throw Errors.of(
          SqlState.INVALID_OBJECT_DEFINITION,
          "\"%s\" cannot read itself or a view that depends on it",
          version.name());
    }

    Catalog after = with(catalog.removing(replaced), version);
    for (Relation dependent : affected.subList(1, affected.size())) {
      after = with(after, bindAgain((Relation.Derived) dependent, after, old));
    }
    List<Relation> all = after.userRelations();
    return new Statement.Replace(
        List.copyOf(all.subList(all.size() - replaced.size(), all.size())), replaced);
  }

  private static Catalog with(Catalog catalog, Relation relation) {
    Catalog added = catalog.adding(relation);
    return added.buildOf(added.userRelations().getLast().id()).map(added::publishing).orElse(added);
  }

  private static Relation bindAgain(Relation.Derived dependent, Catalog catalog, Relation cause) {
    Definition definition = dependent.definition();
    DefinitionContext statement = ScriptParser.parse(definition.sql()).getFirst().definition();
    Binding binding = new Binding(catalog, new Parameters(List.of()), statement, definition);
    try {
      Relation.Derived bound = ViewBinder.bind(statement, definition.sql(), binding);
      // An index that chose its own name might now choose another.
      return bound instanceof Relation.View view
          ? new Relation.View(
              view.id(),
              dependent.name(),
              view.columns(),
              view.definition(),
              view.plan(),
              view.options(),
              view.indexKey(),
              false)
          : bound;
    } catch (SqlException e) {
      throw Errors.of(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "cannot replace \"%s\" because %s \"%s\" would no longer fit: %s",
          cause.name(),
          Statement.ObjectKind.of(dependent).noun(),
          dependent.name(),
          e.getMessage());
    }
  }

  private static void requireOnlyAddedColumns(Relation old, Relation version) {
    if (version.columns().size() < old.columns().size()) {
      throw Errors.of(
          SqlState.INVALID_TABLE_DEFINITION, "cannot drop columns from view \"%s\"", old.name());
    }
    for (int i = 0; i < old.columns().size(); i++) {
      if (!old.columns().get(i).equals(version.columns().get(i))) {
        throw Errors.of(
            SqlState.INVALID_TABLE_DEFINITION,
            "cannot change the name or type of view column \"%s\"",
            old.columns().get(i).name());
      }
    }
  }
}
