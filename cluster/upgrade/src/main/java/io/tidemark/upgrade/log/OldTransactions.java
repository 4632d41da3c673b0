package io.tidemark.upgrade.log;

import static io.tidemark.plan.catalog.Statement.Step.ABSENT;
import static java.util.Objects.requireNonNull;

import io.tidemark.coordinator.state.LogFormat;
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
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Applies the DDL of a transaction as one change. The relations that it adds first enter the
 * catalog as one hidden build. Once that is level, and the transaction's writes have succeeded, the
 * statements run again on the catalog of that moment, and their result takes over the built
 * relations.
 */
final class OldTransactions {
  private OldTransactions() {}

  /** Applies one statement as if its views needed no building. */
  private static Catalog applyAtOnce(
      Catalog before, Statement.Ddl ddl, List<RelationStatus> errors, LogFormat rules) {
    Catalog after = OldCatalogChanges.apply(before, ddl, errors, rules);
    // A commit takes the next id back, so if the statement adds nothing it may be another build's.
    return after.nextId() == before.nextId()
        ? after
        : after.buildOf(new RelationId(before.nextId())).map(after::publishing).orElse(after);
  }

  /** Returns a single statement as a step, with the relations that its names stand for. */
  static Statement.Step step(Catalog before, Statement.Ddl ddl, Catalog after) {
    SortedMap<QualifiedName, RelationId> targets = new TreeMap<>();
    ddl.targetNames()
        .forEach(name -> targets.put(QualifiedName.fromJoined(name.joined()), idOf(before, name)));
    return new Statement.Step(
        ddl, before.nextId(), after.nextId() - before.nextId(), null, targets);
  }

  private static RelationId idOf(Catalog catalog, QualifiedName name) {
    return OldCatalogChanges.named(catalog, name).map(Relation::id).orElse(ABSENT);
  }

  /** Returns the catalog with the transaction's build, or with its result if it needs none. */
  static Catalog stage(
      Catalog catalog, Statement.Steps transaction, List<RelationStatus> errors, LogFormat rules) {
    OldAuthors.require(transaction, catalog);
    SortedMap<RelationId, RelationId> ids = new TreeMap<>();
    List<Statement.Step> effective = new ArrayList<>();
    Catalog after = catalog;
    for (Statement.Step step : transaction.steps()) {
      if (rules != LogFormat.REQUESTS_OF_0_2
          && step.ddl() instanceof Statement.Create
          && step.idCount() == 0) {
        // It found its relation there, so nothing has checked that the new one could be made.
        continue;
      }
      Catalog before = after;
      int shift = before.nextId() - step.firstId();
      UnaryOperator<RelationId> real =
          id ->
              id.value() < step.firstId()
                  ? ids.getOrDefault(id, id)
                  : new RelationId(id.value() + shift);
      Statement.Ddl ddl = step.ddl().renumbered(real);
      SortedMap<QualifiedName, RelationId> targets = new TreeMap<>(step.targets());
      targets.replaceAll((_, id) -> real.apply(id));
      after = run(before, new Statement.Step(ddl, 0, 0, step.gaps(), targets), errors, rules);
      int count = after.nextId() - before.nextId();
      // With IF NOT EXISTS, somebody else may have made the relation meanwhile.
      if (rules != LogFormat.REQUESTS_OF_0_2
          && transaction.writes()
          && count == 0
          && ddl instanceof Statement.Create(Relation.Table table, _, _)) {
        throw takenMeanwhile(table.name());
      }
      for (int i = 0; i < step.idCount(); i++) {
        ids.put(
            new RelationId(step.firstId() + i),
            count == step.idCount() ? new RelationId(before.nextId() + i) : ABSENT);
      }
      if (after.version() != before.version()) {
        effective.add(
            new Statement.Step(unconditional(ddl), before.nextId(), count, step.gaps(), targets));
      }
    }
    List<Relation> added =
        after.userRelations().stream()
            .filter(relation -> relation.id().value() >= catalog.nextId())
            .collect(Collectors.toCollection(ArrayList::new));
    if (!transaction.writes() && added.stream().noneMatch(Relation.View.class::isInstance)) {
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
            ids,
            transaction.writes(),
            StagedTransaction.Phase.BUILDING,
            Footprint.NONE);
    return catalog.with(
        nextId,
        Stream.concat(
                catalog.userRelations().stream(),
                added.stream().map(relation -> relation.hidden(true)))
            .toList(),
        Stream.concat(catalog.builds().stream(), Stream.of(buildOf(staged, added))).toList());
  }

  private static Catalog run(
      Catalog catalog, Statement.Step step, List<RelationStatus> errors, LogFormat rules) {
    step.targets().forEach((name, id) -> requireTarget(catalog, step.ddl(), name, id));
    Catalog after = applyAtOnce(catalog, step.ddl(), errors, rules);
    return step.gaps() != null
            && step.ddl() instanceof Statement.PauseSource resume
            && OldCatalogChanges.published(after, resume.name().joined()).orElse(null)
                instanceof Relation.Source source
        ? after.updating(source.skipping(step.gaps()))
        : after;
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
      throw takenMeanwhile(name.toString());
    }
  }

  static SqlException takenMeanwhile(String name) {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "another session has created, dropped, renamed or replaced \"%s\" meanwhile; try again"
            .formatted(name));
  }

  /** Returns a statement that adds the same relations whenever it does not fail. */
  private static Statement.Ddl unconditional(Statement.Ddl ddl) {
    return switch (ddl) {
      case Statement.Create create ->
          new Statement.Create(create.relation(), false, create.orReplace());
      case Statement.Replace replace -> replace.unconditional();
      default -> ddl;
    };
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
  static Catalog commit(Catalog catalog, Build build, LogFormat rules) {
    if (build.transaction() == null) {
      return catalog.publishing(build);
    }
    Catalog done = replay(catalog, build, (before, step) -> run(before, step, List.of(), rules));
    List<Relation> unbuilt = unbuilt(catalog, build, done);
    if (rules != LogFormat.REQUESTS_OF_0_2 && !unbuilt.isEmpty()) {
      throw OldCatalogChanges.changedMeanwhile(unbuilt.getFirst());
    }
    return takingOver(catalog, build, done);
  }

  /** Returns the catalog in which a build has taken effect, if it is there and can. */
  static Optional<Catalog> tryCommit(Catalog catalog, RelationId build, LogFormat rules) {
    try {
      return catalog.buildOf(build).map(found -> commit(catalog, found, rules));
    } catch (SqlException | InvariantViolation _) {
      return Optional.empty();
    }
  }

  /**
   * Commits a transaction whose writes have committed, so that it can no longer fail. A build that
   * it drops may have ended by itself since. Under {@link LogFormat#REQUESTS_OF_0_2} other
   * statements can fail too. Those are left out, except that a new table, which may have rows, gets
   * a name that is free.
   */
  static Catalog commitWritten(Catalog catalog, Build build, LogFormat rules) {
    return tryCommit(catalog, build.id(), rules)
        .orElseGet(() -> {
          Catalog done = replay(catalog, build, OldTransactions::runIfPossible);
          List<RelationId> doomed =
              unbuilt(catalog, build, done).stream()
                  .flatMap(relation -> done.withDependents(relation.id()).stream())
                  .map(Relation::id)
                  .toList();
          return takingOver(catalog, build, done.removing(doomed));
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
                      QualifiedName.inPublic(
                          table.qualifiedName().joined() + "_" + step.firstId())),
                  false,
                  false);
          default -> step.ddl();
        };
    try {
      return run(catalog, step.with(ddl), List.of(), LogFormat.REQUESTS_OF_0_2);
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
              Catalog after = run(before, step, List.of(), LogFormat.REQUESTS_OF_0_3);
              parts.add(OldFootprints.of(step, before, after));
              return after;
            });
    return OldFootprints.ofAll(parts.stream());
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
                        ? published(catalog.get(made.id()), made.qualifiedName(), done)
                        : made)
                .toList(),
            done.builds())
        .asVersion(catalog.version() + 1);
  }

  private static Relation published(Relation built, QualifiedName name, Catalog done) {
    Relation relation = OldAlterations.fitted(built, done).hidden(false);
    return relation.qualifiedName().equals(name) ? relation : relation.renamed(name);
  }

  /** Returns the catalog in which a build's transaction is in another phase. */
  static Catalog advance(Catalog catalog, Build build, StagedTransaction.Phase phase) {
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
