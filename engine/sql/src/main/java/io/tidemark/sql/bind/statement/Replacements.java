package io.tidemark.sql.bind.statement;

import io.tidemark.plan.Catalog;
import io.tidemark.plan.Definition;
import io.tidemark.plan.Relation;
import io.tidemark.plan.Statement;
import io.tidemark.plan.ViewOptions;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.Parameters;
import io.tidemark.sql.grammar.SqlParser.CreatePlainViewContext;
import io.tidemark.sql.grammar.SqlParser.CreateViewContext;
import io.tidemark.sql.grammar.SqlParser.DefinitionContext;
import io.tidemark.sql.grammar.SqlParser.WithOptionsContext;
import io.tidemark.sql.syntax.ScriptParser;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.antlr.v4.runtime.tree.Trees;
import org.jspecify.annotations.Nullable;

/** Turns CREATE OR REPLACE into new versions of a view and of all that depends on it. */
final class Replacements {
  private Replacements() {}

  /** Returns a plain CREATE if there is nothing to replace. */
  static Statement.Ddl of(
      Relation.Derived version, @Nullable WithOptionsContext with, Catalog catalog) {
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
    Map<RelationId, RelationId> successors = new HashMap<>();
    successors.put(old.id(), after.userRelations().getLast().id());
    for (Relation dependent : affected.subList(1, affected.size())) {
      Relation moved = dependent.renumbered(id -> successors.getOrDefault(id, id));
      after = with(after, bindAgain((Relation.Derived) moved, after, old));
      successors.put(dependent.id(), after.userRelations().getLast().id());
    }
    List<Relation> all = after.userRelations();
    boolean discards = ViewOptions.discardHistory(Options.of(with));
    return new Statement.Replace(
        List.copyOf(all.subList(all.size() - replaced.size(), all.size())),
        replaced,
        discards,
        repeats((Relation.Derived) old, version, discards));
  }

  /** Replaces a view with its own definition, which does nothing unless the view has stopped. */
  static Statement.Ddl resume(String name, Catalog catalog) {
    Relation old =
        catalog
            .find(name)
            .orElseThrow(() ->
                Errors.of(
                    SqlState.UNDEFINED_TABLE, "materialized view \"%s\" does not exist", name));
    Statement.ObjectKind.MATERIALIZED_VIEW.require(old);
    return of((Relation.Derived) bindAgain((Relation.Derived) old, catalog, old), null, catalog);
  }

  /**
   * Returns whether a version is the old one again. Adding {@code history = 'discard'} asks to
   * start afresh, but a script that has it can run twice without losing anything the second time.
   */
  private static boolean repeats(Relation.Derived old, Relation.Derived version, boolean discards) {
    if (!old.columns().equals(version.columns())
        || !old.dependencies().equals(version.dependencies())) {
      return false;
    }
    if (old instanceof Relation.View before && version instanceof Relation.View after) {
      // The stored plan may have been fitted to state that the view took over.
      return (before.plan().equals(after.plan()) || isSameQuery(before, after))
          && ViewOptions.shaping(before.options()).equals(ViewOptions.shaping(after.options()))
          && (!discards || ViewOptions.discardHistory(before.options()));
    }
    CreatePlainViewContext before = (CreatePlainViewContext) parse(old.definition());
    CreatePlainViewContext after = (CreatePlainViewContext) parse(version.definition());
    return words(before.query()).equals(words(after.query()))
        && old.definition().timeZone().equals(version.definition().timeZone())
        && (!discards || ViewOptions.discardHistory(Options.of(before.withOptions())));
  }

  private static boolean isSameQuery(Relation.View before, Relation.View after) {
    return parse(before.definition()) instanceof CreateViewContext first
        && parse(after.definition()) instanceof CreateViewContext second
        && words(first.query()).equals(words(second.query()))
        && before.definition().timeZone().equals(after.definition().timeZone())
        && before.definition().inputs().equals(after.definition().inputs());
  }

  private static DefinitionContext parse(Definition definition) {
    return ScriptParser.parse(definition.sql()).getFirst().definition();
  }

  /** Returns the tokens of a text, without its spacing and comments. */
  private static List<String> words(ParseTree text) {
    return Trees.getDescendants(text).stream()
        .filter(TerminalNode.class::isInstance)
        .map(TerminalNode.class::cast)
        .map(word -> word.getSymbol().getType() + " " + word.getText())
        .toList();
  }

  private static Catalog with(Catalog catalog, Relation relation) {
    Catalog added = catalog.adding(relation);
    return added.buildOf(added.userRelations().getLast().id()).map(added::publishing).orElse(added);
  }

  private static Relation bindAgain(Relation.Derived dependent, Catalog catalog, Relation cause) {
    Definition definition = dependent.definition();
    DefinitionContext statement = parse(definition);
    Binding binding = new Binding(catalog, new Parameters(List.of()), statement, definition);
    try {
      // It may have been renamed, and an index that chose its own name might now choose another.
      return ViewBinder.bind(statement, definition.sql(), binding).renamed(dependent.name());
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
