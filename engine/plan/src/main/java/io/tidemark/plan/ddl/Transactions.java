package io.tidemark.plan.ddl;

import static io.tidemark.plan.catalog.Statement.Step.ABSENT;
import static java.util.Objects.requireNonNull;

import io.tidemark.plan.access.Authorizer;
import io.tidemark.plan.catalog.AccessChange;
import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Definition;
import io.tidemark.plan.catalog.Footprint;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.catalog.StagedTransaction;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Applies the DDL of a transaction as one change. The relations that it adds first enter the
 * catalog as one hidden build. Once that is level, and the transaction's writes have succeeded, the
 * statements run again on the catalog of that moment, and their result takes over the built
 * relations.
 */
public final class Transactions {
  private Transactions() {}

  /** Applies one statement as if its views needed no building. */
  public static Catalog applyAtOnce(
      Catalog before, Statement.Ddl ddl, List<RelationStatus> errors) {
    Catalog after = CatalogChanges.apply(before, ddl, errors);
    // A commit takes the next id back, so if the statement adds nothing it may be another build's.
    return after.nextId() == before.nextId()
        ? after
        : after.buildOf(new RelationId(before.nextId())).map(after::publishing).orElse(after);
  }

  /**
   * Returns a statement as the step that leads from one of a transaction's catalogs to the next.
   */
  public static Statement.Step step(Catalog before, Statement.Ddl written, Catalog after) {
    Statement.Ddl ddl =
        written instanceof AccessChange.ChangeRights change
            ? RightsChanges.spelledOut(before, change)
            : written;
    SortedMap<QualifiedName, RelationId> targets = new TreeMap<>();
    ddl.targetNames().forEach(name -> targets.put(name, idOf(before, name)));
    return new Statement.Step(
        ddl, before.nextId(), after.nextId() - before.nextId(), null, targets);
  }

  /**
   * Returns some statements that add no relations as one, which takes effect as a whole or not at
   * all.
   */
  public static Statement.Ddl together(Catalog catalog, List<? extends Statement.Ddl> parts) {
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    return new Statement.Steps(
        0, parts.stream().map(part -> step(catalog, part, catalog)).toList(), false);
  }

  private static RelationId idOf(Catalog catalog, QualifiedName name) {
    return catalog.holderOf(name).map(Relation::id).orElse(ABSENT);
  }

  /** Returns the catalog with the transaction's build, or with its result if it needs none. */
  static Catalog stage(Catalog catalog, Statement.Steps transaction, List<RelationStatus> errors) {
    transaction.requireUsers(catalog);
    // The nodes were checked just now, and a larger transaction may take effect much later.
    if (transaction.parts().stream()
            .anyMatch(part ->
                part instanceof Statement.FinalizeUpgrade
                    || part instanceof Statement.AcceptAllState
                    || part instanceof Statement.ResetTime)
        && (transaction.writes() || transaction.steps().size() > 1)) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "ALTER CLUSTER must be the only change in its transaction");
    }
    StepRunner runner = new StepRunner(catalog, errors, transaction.writes());
    transaction
        .steps()
        .forEach(step -> runner.run(step.actor() == null ? step.by(transaction.author()) : step));
    Catalog after = runner.catalog();
    List<Statement.Step> effective = runner.effective();
    List<Relation> added =
        after.userRelations().stream()
            .filter(relation -> relation.id().value() >= catalog.nextId())
            .collect(Collectors.toCollection(ArrayList::new));
    if (!transaction.writes() && added.stream().noneMatch(Relation::needsBuild)) {
      return effective.isEmpty() ? catalog : after.asVersion(catalog.version() + 1);
    }
    int nextId = after.nextId();
    if (added.isEmpty()) {
      // A build goes by the id of its first relation.
      added.add(
          new Relation.PlainView(
              new RelationId(nextId++),
              RelationHeader.inPublic("COMMIT"),
              List.of(),
              new Definition("", List.of()),
              true));
    }
    StagedTransaction staged =
        new StagedTransaction(
            transaction.token(),
            effective,
            catalog.nextId(),
            runner.ids(),
            transaction.writes(),
            StagedTransaction.Phase.BUILDING,
            Footprint.NONE);
    return catalog.with(
        nextId,
        Stream.concat(
                catalog.userRelations().stream(),
                added.stream().map(relation -> Alterations.fitted(relation, catalog).hidden(true)))
            .toList(),
        Stream.concat(catalog.builds().stream(), Stream.of(buildOf(staged, added))).toList());
  }

  static Catalog run(Catalog catalog, Statement.Step step, List<RelationStatus> errors) {
    step.targets().forEach((name, id) -> requireTarget(catalog, step.ddl(), name, id));
    if (step.actor() != null) {
      Authorizer.of(catalog, step.actor()).require(step.ddl());
    }
    Catalog after = applyAtOnce(catalog, step.ddl(), errors);
    return step.gaps() != null
            && step.ddl() instanceof Statement.PauseSource resume
            && after.find(resume.name()).orElse(null) instanceof Relation.Source source
        ? after.updating(source.skipping(step.gaps()))
        : after;
  }

  /** What was built goes by its id, so a step that took other ids would give it a wrong name. */
  private static Catalog runAgain(Catalog catalog, Statement.Step staged) {
    Catalog after = run(catalog, staged, List.of());
    if (after.nextId() != staged.firstId() + staged.idCount()) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "a statement of the transaction would no longer add the same relations; try again");
    }
    return after;
  }

  private static void requireTarget(
      Catalog catalog, Statement.Ddl ddl, QualifiedName name, RelationId target) {
    RelationId found = idOf(catalog, name);
    boolean droppedAlready =
        ddl instanceof Statement.Drop drop
            && drop.ifExists()
            && found.equals(ABSENT)
            && catalog.find(target).isEmpty();
    if (!found.equals(target) && !droppedAlready) {
      throw Statement.takenMeanwhile(name.toString());
    }
  }

  private static Build buildOf(StagedTransaction staged, List<Relation> added) {
    Map<RelationId, RelationId> predecessors = new LinkedHashMap<>();
    Set<Boolean> discards = new HashSet<>();
    for (Statement.Step step : staged.steps()) {
      if (step.ddl() instanceof Statement.Replace replace) {
        discards.add(replace.discards());
        for (int i = 0; i < step.idCount(); i++) {
          RelationId old = replace.replaced().get(i);
          predecessors.put(new RelationId(step.firstId() + i), predecessors.getOrDefault(old, old));
        }
      }
    }
    if (discards.size() > 1) {
      throw SqlException.unsupported(
          "a transaction with replacements both with and without history = 'discard'");
    }
    List<RelationId> ids = added.stream().map(Relation::id).toList();
    predecessors.keySet().retainAll(ids);
    predecessors.values().removeIf(old -> old.value() >= staged.firstId());
    return new Build(
        Stream.concat(predecessors.keySet().stream(), ids.stream()).distinct().toList(),
        List.copyOf(predecessors.values()),
        discards.contains(true),
        staged);
  }

  /**
   * Returns the catalog in which a build has taken effect.
   *
   * @throws SqlException if one of its statements no longer can
   */
  public static Catalog commit(Catalog catalog, Build build) {
    if (build.transaction() == null) {
      return withAllowedSinks(catalog.publishing(build));
    }
    Catalog done = replay(catalog, build, Transactions::runAgain);
    List<Relation> unbuilt = unbuilt(catalog, build, done);
    if (!unbuilt.isEmpty()) {
      throw Targets.changedMeanwhile(unbuilt.getFirst());
    }
    return withAllowedSinks(takingOver(catalog, build, done));
  }

  /** A new version of a view may read what the owner of a sink above it may not. */
  private static Catalog withAllowedSinks(Catalog published) {
    return AccessChanges.withoutForbiddenSinks(published).asVersion(published.version());
  }

  /** Returns the catalog in which a build has taken effect, if it is there and can. */
  public static Optional<Catalog> tryCommit(Catalog catalog, RelationId build) {
    try {
      return catalog.buildOf(build).map(found -> commit(catalog, found));
    } catch (SqlException | InvariantViolation _) {
      return Optional.empty();
    }
  }

  /**
   * Commits a transaction whose writes have committed, so that it can no longer fail. A build that
   * it drops may have ended by itself since. If an earlier release has admitted it, others can fail
   * too. Those are left out, except that a new table, which may have rows, gets a name that is
   * free.
   */
  public static Catalog commitWritten(Catalog catalog, Build build) {
    return tryCommit(catalog, build.id())
        .orElseGet(() -> {
          Catalog done = replay(catalog, build, Transactions::runIfPossible);
          List<RelationId> doomed =
              unbuilt(catalog, build, done).stream()
                  .flatMap(relation -> done.withDependents(relation.id()).stream())
                  .map(Relation::id)
                  .toList();
          return withAllowedSinks(takingOver(catalog, build, done.removing(doomed)));
        });
  }

  private static Catalog runIfPossible(Catalog catalog, Statement.Step step) {
    Statement.Ddl ddl =
        switch (step.ddl()) {
          case Statement.Drop drop ->
              new Statement.Drop(drop.kind(), drop.names(), true, drop.cascade());
          case Statement.Create(Relation.Table table, _, _)
              when !idOf(catalog, table.qualifiedName()).equals(ABSENT) ->
              new Statement.Create(
                  table.renamed(
                      table
                          .qualifiedName()
                          .sibling(table.qualifiedName().name() + "_" + step.firstId())),
                  false,
                  false);
          default -> step.ddl();
        };
    try {
      return runAgain(catalog, step.with(ddl).by(null));
    } catch (SqlException | InvariantViolation _) {
      return catalog.with(
          step.firstId() + step.idCount(), catalog.userRelations(), catalog.builds());
    }
  }

  /** Returns all that a transaction's statements would touch if it committed now. */
  static Footprint footprintOf(Catalog catalog, Build build) {
    List<Footprint> parts = new ArrayList<>();
    var _ =
        replay(
            catalog,
            build,
            (before, step) -> {
              Catalog after = runAgain(before, step);
              parts.add(Footprint.of(step, before, after));
              return after;
            });
    return Footprint.ofAll(parts.stream());
  }

  /** Runs a transaction's statements again, so that they give their relations the same ids. */
  private static Catalog replay(
      Catalog catalog, Build build, BiFunction<Catalog, Statement.Step, Catalog> runner) {
    StagedTransaction staged = requireNonNull(build.transaction());
    Catalog after = catalog.removing(build.adds());
    after = after.with(staged.firstId(), after.userRelations(), after.builds());
    for (Statement.Step step : staged.steps()) {
      after = runner.apply(after, step);
    }
    return after;
  }

  /**
   * Returns the relations that the statements leave behind now, and did not when they were staged.
   */
  private static List<Relation> unbuilt(Catalog catalog, Build build, Catalog done) {
    int firstId = requireNonNull(build.transaction()).firstId();
    return done.userRelations().stream()
        .filter(relation -> relation.id().value() >= firstId)
        .filter(relation -> catalog.find(relation.id()).isEmpty())
        .toList();
  }

  /** Puts the relations that were built in the places of those that the statements have made. */
  private static Catalog takingOver(Catalog catalog, Build build, Catalog done) {
    return done.with(
            catalog.nextId(),
            done.userRelations().stream()
                .map(made ->
                    build.adds().contains(made.id())
                        ? published(catalog.get(made.id()), made.header(), done)
                        : made)
                .toList(),
            done.builds())
        .asVersion(catalog.version() + 1);
  }

  private static Relation published(Relation built, RelationHeader header, Catalog done) {
    Relation relation = Alterations.fitted(built, done).hidden(false);
    return (relation.qualifiedName().equals(header.name())
            ? relation
            : relation.renamed(header.name()))
        .under(header);
  }

  /** Returns the catalog in which a build's transaction is in another phase. */
  public static Catalog advance(Catalog catalog, Build build, StagedTransaction.Phase phase) {
    return restaged(catalog, build, requireNonNull(build.transaction()).in(phase));
  }

  static Catalog restaged(Catalog catalog, Build build, StagedTransaction staged) {
    Build next = new Build(build.adds(), build.replaces(), build.discards(), staged);
    return catalog.with(
        catalog.nextId(),
        catalog.userRelations(),
        catalog.builds().stream()
            .map(other -> other.id().equals(build.id()) ? next : other)
            .toList());
  }
}
