package io.tidemark.plan;

import static java.util.Objects.requireNonNull;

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
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Applies the DDL of a transaction as one change. The relations that it adds first enter the
 * catalog as one hidden build. Once that is level, and the transaction's writes have succeeded, the
 * statements run again on the catalog of that moment, and their result takes over the built
 * relations.
 */
public final class Transactions {
  /** No catalog has a relation of this id, so a statement that names it fails. */
  private static final RelationId GONE = new RelationId(0);

  private Transactions() {}

  /** Applies one statement as if its views needed no building. */
  public static Catalog applyAtOnce(Catalog before, Statement.Ddl ddl, List<ViewError> errors) {
    Catalog after = CatalogChanges.apply(before, ddl, errors);
    // A commit takes the next id back, so if the statement adds nothing it may be another build's.
    return after.nextId() == before.nextId()
        ? after
        : after.buildOf(new RelationId(before.nextId())).map(after::publishing).orElse(after);
  }

  /** Returns the catalog with the transaction's build, or with its result if it needs none. */
  static Catalog stage(Catalog catalog, Statement.Steps transaction, List<ViewError> errors) {
    SortedMap<RelationId, RelationId> ids = new TreeMap<>();
    List<Statement.Step> effective = new ArrayList<>();
    Catalog after = catalog;
    for (Statement.Step step : transaction.steps()) {
      Catalog before = after;
      int shift = before.nextId() - step.firstId();
      Statement.Ddl ddl =
          step.ddl()
              .renumbered(id ->
                  id.value() < step.firstId()
                      ? ids.getOrDefault(id, id)
                      : new RelationId(id.value() + shift));
      after = run(before, new Statement.Step(ddl, 0, 0, step.gaps()), errors);
      int count = after.nextId() - before.nextId();
      // With IF NOT EXISTS, somebody else may have made the relation meanwhile.
      for (int i = 0; i < step.idCount(); i++) {
        ids.put(
            new RelationId(step.firstId() + i),
            count == step.idCount() ? new RelationId(before.nextId() + i) : GONE);
      }
      if (after.version() != before.version()) {
        effective.add(new Statement.Step(unconditional(ddl), before.nextId(), count, step.gaps()));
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
              new RelationId(nextId++), "COMMIT", List.of(), new Definition("", List.of()), true));
    }
    StagedTransaction staged =
        new StagedTransaction(
            transaction.token(),
            effective,
            catalog.nextId(),
            ids,
            transaction.writes(),
            StagedTransaction.Phase.BUILDING);
    return catalog.with(
        nextId,
        Stream.concat(
                catalog.userRelations().stream(),
                added.stream().map(relation -> relation.withBuilding(true)))
            .toList(),
        Stream.concat(catalog.builds().stream(), Stream.of(buildOf(staged, added))).toList());
  }

  private static Catalog run(Catalog catalog, Statement.Step step, List<ViewError> errors) {
    Catalog after = applyAtOnce(catalog, step.ddl(), errors);
    return step.gaps() != null
            && step.ddl() instanceof Statement.PauseSource resume
            && after.find(resume.name()).orElse(null) instanceof Relation.Source source
        ? after.updating(source.skipping(step.gaps()))
        : after;
  }

  /** Returns a statement that adds the same relations whenever it does not fail. */
  private static Statement.Ddl unconditional(Statement.Ddl ddl) {
    return switch (ddl) {
      case Statement.Create create ->
          new Statement.Create(create.relation(), false, create.orReplace());
      case Statement.Replace replace ->
          new Statement.Replace(replace.versions(), replace.replaced(), replace.discards(), false);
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
  public static Catalog commit(Catalog catalog, Build build) {
    StagedTransaction staged = build.transaction();
    if (staged == null) {
      return catalog.publishing(build);
    }
    Catalog after = catalog.removing(build.adds());
    after = after.with(staged.firstId(), after.userRelations(), after.builds());
    for (Statement.Step step : staged.steps()) {
      after = run(after, step, List.of());
    }
    Catalog done = after;
    return after
        .with(
            catalog.nextId(),
            after.userRelations().stream()
                .map(relation ->
                    build.adds().contains(relation.id())
                        ? Alterations.fitted(catalog.get(relation.id()), done).withBuilding(false)
                        : relation)
                .toList(),
            after.builds())
        .asVersion(catalog.version() + 1);
  }

  /** Returns the catalog in which a build's transaction is in another phase. */
  public static Catalog advance(Catalog catalog, Build build, StagedTransaction.Phase phase) {
    Build next =
        new Build(
            build.adds(),
            build.replaces(),
            build.discards(),
            requireNonNull(build.transaction()).in(phase));
    return catalog.with(
        catalog.nextId(),
        catalog.userRelations(),
        catalog.builds().stream().map(other -> other.equals(build) ? next : other).toList());
  }

  /**
   * Fails if a change of the catalog could stop a transaction whose writes may have run. Nothing
   * could take those back.
   */
  public static void requireRoom(Catalog before, Catalog after) {
    List<RelationId> writing =
        Stream.concat(before.builds().stream(), after.builds().stream())
            .filter(Build::mayBeWritten)
            .map(Build::id)
            .distinct()
            .toList();
    for (RelationId first : writing) {
      Catalog committed = tryCommit(after, first).orElseThrow(Transactions::conflict);
      for (RelationId second : writing) {
        if (!second.equals(first) && tryCommit(committed, second).isEmpty()) {
          throw conflict();
        }
      }
    }
  }

  /** Returns the catalog in which a build has taken effect, if it is there and can. */
  public static Optional<Catalog> tryCommit(Catalog catalog, RelationId build) {
    try {
      return catalog.buildOf(build).map(found -> commit(catalog, found));
    } catch (SqlException _) {
      return Optional.empty();
    }
  }

  private static SqlException conflict() {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "another transaction is committing a change to the same relations; try again");
  }
}
