package io.tidemark.sql.bind.statement;

import static java.util.function.Predicate.not;

import io.tidemark.expression.function.FilterGuards;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.access.Rights;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Defect;
import io.tidemark.plan.catalog.Definition;
import io.tidemark.plan.catalog.ObjectKind;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.catalog.ViewOptions;
import io.tidemark.plan.rights.Privilege;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.Inputs;
import io.tidemark.sql.bind.Outlook;
import io.tidemark.sql.bind.Parameters;
import io.tidemark.sql.bind.scalar.FunctionBody;
import io.tidemark.sql.grammar.SqlParser.CreateFunctionContext;
import io.tidemark.sql.grammar.SqlParser.DefinitionContext;
import io.tidemark.sql.grammar.SqlParser.WithOptionsContext;
import io.tidemark.sql.optimize.PlanMeaning;
import io.tidemark.sql.syntax.ScriptParser;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.text.Zone;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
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
    Relation old = catalog.find(version.qualifiedName()).orElse(null);
    if (old == null) {
      return new Statement.Create(version, false, true);
    }
    ObjectKind.of(version).require(old);
    if (old instanceof Relation.PlainView) {
      requireOnlyAddedColumns(old, version);
    }
    if (old instanceof Relation.SqlFunction function
        && !function.result().equals(((Relation.SqlFunction) version).result())) {
      throw Errors.of(
          SqlState.INVALID_FUNCTION_DEFINITION, "cannot change return type of existing function");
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

    Relation.Derived before = (Relation.Derived) old;
    boolean sameText = isSameText(before, version);
    boolean samePlan =
        old instanceof Relation.SqlFunction function
            ? sameText
                && resultOf(function, catalog)
                    .equals(resultOf((Relation.SqlFunction) version, catalog))
            : isSamePlan(before, version, catalog);
    Catalog after =
        with(
            catalog.removing(replaced),
            sameText || samePlan ? rememberingDiscards(before, version) : version);
    Relation first = after.userRelations().getLast();
    List<Relation> versions = new ArrayList<>(List.of(first));
    versions.addAll(
        nextVersions(affected.subList(1, affected.size()), catalog, after, old, first.id()));
    boolean discards = ViewOptions.discardHistory(Options.of(with));
    // The option asks to start afresh, but a script that has it loses nothing when it runs again.
    boolean hasDiscarded =
        (sameText || samePlan)
            && ViewOptions.haveDiscardedAs(optionsOf(before), optionsOf(version));
    boolean repeats =
        sameText
            && samePlan
            && !isOutdated(before, version, catalog)
            && before.columns().equals(version.columns())
            && shaping(before).equals(shaping(version))
            && (!discards || hasDiscarded);
    return new Statement.Replace(
        List.copyOf(versions),
        replaced,
        discards && !hasDiscarded,
        repeats,
        // The same text asks to build a failed operator again, unless it only comes from a script.
        !repeats || discards,
        false);
  }

  /**
   * Binds all that depends on a changed relation again.
   *
   * @param changed a catalog without the dependents, and with {@code successor} for {@code old}
   */
  static List<Relation> nextVersions(
      List<Relation> dependents,
      Catalog before,
      Catalog changed,
      Relation old,
      RelationId successor) {
    Map<RelationId, RelationId> successors = new HashMap<>(Map.of(old.id(), successor));
    List<Relation> versions = new ArrayList<>();
    Catalog after = changed;
    for (Relation dependent : dependents) {
      Relation.Derived moved =
          (Relation.Derived) dependent.renumbered(id -> successors.getOrDefault(id, id));
      Set<Inputs.CallShape> unchanged = callsOf((Relation.Derived) dependent, before);
      after =
          with(
              after,
              rememberingDiscards(moved, bindAgain(moved, after, old, not(unchanged::contains))));
      versions.add(after.userRelations().getLast());
      successors.put(dependent.id(), versions.getLast().id());
    }
    return List.copyOf(versions);
  }

  /** Replaces a view with its own definition, which does nothing unless the view has stopped. */
  static Statement.Ddl resume(QualifiedName name, Catalog catalog) {
    Relation old =
        catalog
            .find(name)
            .orElseThrow(() ->
                Errors.of(
                    SqlState.UNDEFINED_TABLE, "materialized view \"%s\" does not exist", name));
    ObjectKind.MATERIALIZED_VIEW.require(old);
    Statement.Replace same =
        (Statement.Replace)
            of(
                (Relation.Derived) bindAgain((Relation.Derived) old, catalog, old, _ -> false),
                null,
                catalog);
    return new Statement.Replace(same.versions(), same.replaced(), false, true, true, false);
  }

  /** An earlier release may have planned the same text wrongly, or kept state that did not fit. */
  private static boolean isOutdated(
      Relation.Derived old, Relation.Derived version, Catalog catalog) {
    if (!(old instanceof Relation.View stored && version instanceof Relation.View fresh)) {
      return false;
    }
    if (stored.isOfEarlierRelease()) {
      return stored.inheritance() != null || !stored.plan().equals(guarded(fresh.plan()));
    }
    // A plan that was fitted to kept state has parts of earlier queries. The upgrade has judged
    // that.
    return stored.inheritance() == null
        && !PlanMeaning.of(stored.plan(), catalog).equals(PlanMeaning.of(fresh.plan(), catalog));
  }

  /** Returns a plan as it runs today. An earlier release's runs as it is stored. */
  private static Rel guarded(Rel plan) {
    return FilterGuards.apply(plan, value -> !value.children().isEmpty());
  }

  /**
   * A query that is only built again has still discarded, or a script with the option would do so
   * anew.
   */
  private static Relation rememberingDiscards(Relation.Derived old, Relation version) {
    return version instanceof Relation.View view
        ? view.withOptions(ViewOptions.after(optionsOf(old), view.options()))
        : version;
  }

  /** The stored text may name an option that has been altered since. */
  private static Relation withoutAlterable(Relation version) {
    if (!(version instanceof Relation.View view)) {
      return version;
    }
    Map<String, String> options = new TreeMap<>(view.options());
    options.keySet().removeAll(ViewOptions.alterable(options).keySet());
    return view.withOptions(options);
  }

  private static Map<String, String> shaping(Relation.Derived view) {
    return ViewOptions.shaping(optionsOf(view));
  }

  private static Map<String, String> optionsOf(Relation.Derived view) {
    return view instanceof Relation.View materialized
        ? materialized.options()
        : Options.of(parse(view.definition()).getRuleContext(WithOptionsContext.class, 0));
  }

  /** Returns whether the queries have the same words, and their names mean the same relations. */
  private static boolean isSameText(Relation.Derived old, Relation.Derived version) {
    try {
      return words(bodyOf(parse(old.definition())))
              .equals(words(bodyOf(parse(version.definition()))))
          && meanings(old.definition()).equals(meanings(version.definition()));
    } catch (SqlException _) {
      // An earlier release accepted the old text.
      return false;
    }
  }

  private static ParseTree bodyOf(DefinitionContext statement) {
    return statement instanceof CreateFunctionContext create
        ? create.functionDefinition()
        : ViewBinder.queryOf(statement);
  }

  private static Set<List<Object>> meanings(Definition definition) {
    return definition.inputs().stream()
        .map(input -> List.<Object>of(input.name(), input.relation()))
        .collect(Collectors.toSet());
  }

  /**
   * Binds both texts as they were meant. The stored plan would not do: it may have been fitted to
   * kept state, or made before a column was added.
   */
  private static boolean isSamePlan(
      Relation.Derived old, Relation.Derived version, Catalog catalog) {
    try {
      return planOf(old.definition(), catalog).equals(planOf(version.definition(), catalog));
    } catch (SqlException _) {
      return false;
    }
  }

  private static Rel planOf(Definition definition, Catalog catalog) {
    DefinitionContext statement = parse(definition);
    return ViewBinder.planOf(
        statement, new Binding(catalog, new Parameters(List.of()), statement, definition));
  }

  /** Returns what a call means. The times in one text can mean others in another zone. */
  private static Expr resultOf(Relation.SqlFunction function, Catalog catalog) {
    Binding binding =
        new Binding(
            catalog, new Parameters(List.of()), parse(function.definition()), Outlook.of(Zone.UTC));
    FunctionBody body = FunctionBody.of(function);
    List<Expr> anything = List.copyOf(binding.ids().next(function.types()));
    return binding
        .inputs()
        .calling(function, body.isQuoted(), 0, () -> body.bind(function, anything, binding));
  }

  static DefinitionContext parse(Definition definition) {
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

  private static Set<Inputs.CallShape> callsOf(Relation.Derived relation, Catalog catalog) {
    if (relation.isSink()
        || catalog.userRelations().stream().noneMatch(Relation.SqlFunction.class::isInstance)) {
      return Set.of();
    }
    Definition definition = relation.definition();
    try {
      DefinitionContext statement = parse(definition);
      Binding binding = new Binding(catalog, new Parameters(List.of()), statement, definition);
      var _ = ViewBinder.bind(statement, definition.sql(), binding);
      return binding.inputs().calls();
    } catch (SqlException _) {
      // Only an earlier release accepted the text over its old inputs.
      return Set.of();
    }
  }

  /**
   * A call that {@code isNew}, since its arguments have other types now, chooses among all
   * functions. A view that an earlier release has misread chooses anew for every call.
   */
  private static Relation bindAgain(
      Relation.Derived dependent,
      Catalog catalog,
      Relation cause,
      Predicate<Inputs.CallShape> isNew) {
    Definition definition = dependent.definition();
    try {
      if (dependent.isSink()) {
        return SinkBinder.bindAgain((Relation.View) dependent, catalog);
      }
      DefinitionContext statement = parse(definition);
      Binding binding =
          new Binding(
              catalog,
              new Parameters(List.of()),
              statement,
              definition,
              dependent.header().owner());
      binding.noteReplaced(dependent);
      boolean isInDoubt = dependent.defects().contains(Defect.OTHER_MEANING);
      Rights owner = Rights.of(catalog, dependent.header().owner().name());
      binding
          .inputs()
          .reveal((function, call) ->
              (isInDoubt || isNew.test(call))
                  && owner.hasOnSchema(Privilege.USAGE, function.qualifiedName().schema()));
      // It may have been renamed, and an index that chose its own name might now choose another.
      return withoutAlterable(ViewBinder.bind(statement, definition.sql(), binding))
          .under(dependent.header());
    } catch (SqlException e) {
      throw Errors.of(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "cannot replace \"%s\" because %s \"%s\" would no longer fit: %s",
          cause.name(),
          ObjectKind.of(dependent).noun(),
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
