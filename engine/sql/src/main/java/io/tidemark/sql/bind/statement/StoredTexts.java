package io.tidemark.sql.bind.statement;

import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Definition;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.Inputs;
import io.tidemark.sql.bind.Parameters;
import io.tidemark.sql.grammar.SqlParser.DefinitionContext;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/** Binds the texts that a catalog holds as today's release means them. */
public final class StoredTexts {
  private StoredTexts() {}

  /** Returns the plan for a view's text, unless that is no longer accepted. */
  public static Optional<Rel> planOf(Relation.View view, Catalog catalog) {
    // A mark can be lifted, so a doubtful call also counts the functions that may have come later.
    Predicate<Inputs.CallShape> isDoubtful = doubtfulCalls(view, catalog);
    return bound(
        view,
        catalog,
        (function, call) -> isDoubtful.test(call) || cameBefore(function, view),
        ViewBinder::planOf);
  }

  /** Returns whether a doubtful call would mean another function if it chose among all. */
  public static boolean mayMeanOtherCalls(Relation.Derived text, Catalog catalog) {
    Predicate<Inputs.CallShape> isDoubtful = doubtfulCalls(text, catalog);
    return bound(
            text,
            catalog,
            (_, call) -> isDoubtful.test(call),
            (statement, binding) -> ViewBinder.bind(statement, text.definition().sql(), binding))
        .filter(fresh -> !fresh.dependencies().equals(text.dependencies()))
        .isPresent();
  }

  /** Returns whether a text has a name that releases up to 0.6.0 took for something else. */
  public static boolean hasMisreadName(Relation.Derived text, Catalog catalog) {
    return bound(
            text,
            catalog,
            (function, _) -> cameBefore(function, text),
            (statement, binding) -> {
              try {
                var _ = ViewBinder.bind(statement, text.definition().sql(), binding);
              } catch (SqlException _) {
                // What the name means now may not fit the rest of the text.
              }
              return binding.inputs().hasMisreadName();
            })
        .orElse(false);
  }

  /** Returns a plain view's or a function's definition anew, if its calls mean other functions. */
  public static Optional<Definition.Repair> withOtherCalls(Relation.Derived old, Catalog catalog) {
    // A repair must be certain, so all other calls keep their functions.
    Predicate<Inputs.CallShape> isDoubtful = doubtfulCalls(old, catalog);
    return bound(
            old,
            catalog,
            (function, call) -> isDoubtful.test(call) && cameBefore(function, old),
            (statement, binding) -> ViewBinder.bind(statement, old.definition().sql(), binding))
        .filter(fresh ->
            !fresh.dependencies().equals(old.dependencies())
                || (hasOtherInputs(old, catalog) && !fresh.columns().equals(old.columns())))
        .map(fresh -> new Definition.Repair(fresh.definition(), fresh.columns()));
  }

  /**
   * Returns the calls for which an earlier release may have the wrong overload: those with an
   * untyped argument, and those whose arguments have changed their types since the text was
   * written.
   */
  private static Predicate<Inputs.CallShape> doubtfulCalls(Relation.Derived text, Catalog catalog) {
    Optional<Set<Inputs.CallShape>> first =
        hasOtherInputs(text, catalog)
            ? bound(text, catalog, (_, _) -> false, StoredTexts::firstCalls)
            : Optional.empty();
    return call -> isUntyped(call) || first.filter(calls -> !calls.contains(call)).isPresent();
  }

  private static boolean hasOtherInputs(Relation.Derived text, Catalog catalog) {
    return text.definition().inputs().stream()
        .anyMatch(input ->
            catalog
                .find(input.relation())
                .filter(now -> !now.columns().containsAll(input.columns()))
                .isPresent());
  }

  private static Set<Inputs.CallShape> firstCalls(DefinitionContext statement, Binding binding) {
    binding.inputs().showFirstTypes();
    var _ = ViewBinder.planOf(statement, binding);
    return binding.inputs().calls();
  }

  private static boolean isUntyped(Inputs.CallShape call) {
    return call.arguments().contains(SqlType.UNKNOWN);
  }

  /** Ids only rise. A function with a higher one came later, or has been replaced. */
  private static boolean cameBefore(Relation.SqlFunction function, Relation text) {
    return function.id().compareTo(text.id()) < 0;
  }

  private static <T> Optional<T> bound(
      Relation.Derived relation,
      Catalog catalog,
      BiPredicate<Relation.SqlFunction, Inputs.CallShape> mayMean,
      BiFunction<DefinitionContext, Binding, T> binder) {
    try {
      DefinitionContext statement = Replacements.parse(relation.definition());
      Binding binding =
          new Binding(catalog, new Parameters(List.of()), statement, relation.definition());
      binding.noteReplaced(relation);
      binding.inputs().reveal(mayMean);
      return Optional.of(binder.apply(statement, binding));
    } catch (RuntimeException _) {
      // No text may keep a cluster from starting.
      return Optional.empty();
    }
  }
}
