package io.tidemark.upgrade.log;

import static java.util.Objects.requireNonNull;

import io.tidemark.coordinator.state.CatalogDraft;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.CommitLogRecord;
import io.tidemark.coordinator.state.LogFormat;
import io.tidemark.coordinator.state.LoggedOutcomes;
import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.StagedTransaction;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.source.SourceGaps;
import io.tidemark.protocol.Command;
import io.tidemark.protocol.Outcome;
import io.tidemark.protocol.RequestId;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlState;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** Runs logged DDL, and takes builds to their end. */
final class OldCatalogKeeper {
  private final ClusterState state;
  private final CatalogDraft draft;
  private final SortedMap<RelationId, CommitLogRecord.Submitted> builds;
  private final LogFormat rules;

  OldCatalogKeeper(ClusterState state, CatalogDraft draft, LogFormat rules) {
    this.state = state;
    this.draft = draft;
    this.rules = rules;
    builds = draft.builds();
  }

  /** Carries out what a new request does to the catalog. */
  void run(CommitLogRecord.Submitted request) {
    try {
      if (request.command() instanceof Command.Define(var ddl, _, _)) {
        draft.answer(request, define(request, ddl));
      } else if (request.command() instanceof Command.Cancel(long sequence)) {
        cancel(request, sequence);
        draft.answer(request, LoggedOutcomes.done(sequence));
      }
    } catch (RuntimeException e) {
      draft.answer(request, LoggedOutcomes.failure(e));
    }
    failDroppedBuilds();
  }

  /**
   * Mends what releases up to 0.2.0 could break. A new generation follows, so no writes of the
   * epochs that were under way can commit.
   */
  void repair() {
    for (Optional<OldSoundness.Flaw> found = OldSoundness.flawOf(draft.catalog());
        found.isPresent();
        found = OldSoundness.flawOf(draft.catalog())) {
      OldSoundness.Flaw flaw = found.get();
      CommitLogRecord.Submitted request = builds.get(flaw.build().id());
      discard(flaw.build());
      if (request != null && !flaw.build().mayBeWritten()) {
        draft.answer(request, Outcome.Failed.of(flaw.error()));
      }
    }
    for (RelationId view : OldSoundness.danglingViews(draft.catalog())) {
      draft.define(OldSoundness.withoutDanglingScans(draft.catalog(), view));
      suspend(view, "its plan reads a relation that no longer exists", 0, false);
    }
    draft.define(OldCatalogGuard.withFootprints(draft.catalog()));
  }

  void commit(CommitLogRecord.Commit commit) {
    for (RelationId id : commit.written()) {
      Catalog catalog = draft.catalog();
      Build build = catalog.buildOf(id).orElse(null);
      if (build != null) {
        publish(build, OldTransactions.commitWritten(catalog, build, rules));
        builds.remove(id);
        draft.withhold();
        failDroppedBuilds();
      }
    }
    // Release 0.2.0 counted a DROP USER of 0.1.0 twice, and went on if no commit had named it yet.
    long version = commit.epoch().catalogVersion();
    if (version > draft.catalog().version()) {
      draft.define(draft.catalog().asVersion(version));
    }
  }

  /** Follows {@link #commit}, once the state has the epoch. */
  void discardAbandoned(CommitLogRecord.Commit commit) {
    // No later epoch runs the writes of a transaction that was abandoned in this one's catalog.
    for (Build build : state.history().catalogOf(commit.epoch()).builds()) {
      if (build.mayBeWritten() && !build.awaitsWrites() && builds.containsKey(build.id())) {
        discard(build);
      }
    }
  }

  private Outcome define(CommitLogRecord.Submitted request, Statement.Ddl ddl) {
    Catalog before = draft.catalog();
    Catalog after = OldCatalogChanges.apply(before, ddl, state.history().latest().errors(), rules);
    OldCatalogGuard.check(before, after, rules);
    Build build =
        after.builds().stream()
            .filter(each -> each.id().value() >= before.nextId())
            .findAny()
            .orElse(null);
    if (build == null) {
      publish(
          ddl instanceof Statement.Steps transaction
              ? transaction.steps()
              : List.of(OldTransactions.step(before, ddl, after)),
          after);
      return LoggedOutcomes.done(after.version());
    }
    draft.define(after);
    builds.put(build.id(), request);
    if (build.adds().stream().anyMatch(id -> after.get(id) instanceof Relation.View)) {
      return new Outcome.Pending();
    }
    return complete(build);
  }

  private void publish(Build build, Catalog after) {
    StagedTransaction staged = build.transaction();
    publish(staged == null ? List.of() : staged.steps(), after);
  }

  private void publish(List<Statement.Step> steps, Catalog after) {
    draft.define(after);
    draft.stoppedSources().removeIf(source -> after.find(source).isEmpty());
    for (Statement.Step step : steps) {
      if (step.ddl()
              instanceof Statement.PauseSource(QualifiedName name, boolean paused, _, _, _, _)
          && !paused) {
        RelationId source = step.targets().get(name);
        if (source == null) {
          OldCatalogChanges.published(after, name.joined())
              .ifPresent(named -> draft.stoppedSources().remove(named.id()));
        } else if (source.value() < steps.getFirst().firstId()) {
          // Any other is the transaction's own, whose id may be provisional.
          draft.stoppedSources().remove(source);
        }
      }
    }
  }

  /** Publishes a build that is level, or lets its transaction's writes come. */
  private Outcome complete(Build build) {
    Catalog catalog = draft.catalog();
    try {
      if (draft.requestOf(build).command()
          instanceof Command.Define(Statement.Steps transaction, _, _)) {
        OldAuthors.require(transaction, catalog);
      }
      if (build.transaction() != null && build.transaction().writes()) {
        draft.define(OldCatalogGuard.admitWrites(catalog, build, rules));
      } else {
        Catalog after = OldTransactions.commit(catalog, build, rules);
        OldCatalogGuard.check(catalog, after, rules);
        publish(build, after);
        builds.remove(build.id());
      }
      return LoggedOutcomes.done(draft.catalog().version());
    } catch (RuntimeException e) {
      discard(build);
      return LoggedOutcomes.failure(e);
    }
  }

  private void discard(Build build) {
    draft.define(draft.catalog().removing(build.adds()));
    builds.remove(build.id());
  }

  private void cancel(CommitLogRecord.Submitted request, long sequence) {
    RequestId target =
        new RequestId(
            request.id().client(), sequence, request.id().settledBelow(), request.id().underWay());
    Outcome.Failed cancelled =
        new Outcome.Failed(
            SqlState.QUERY_CANCELED, "the statement was cancelled and had no effect");
    if (state.receiptsOf(request.gateway(), target).isNew(target)) {
      // The cancel has overtaken it. The receipt keeps it from running when it arrives.
      draft.answer(request.gateway(), target, cancelled);
      return;
    }
    for (RelationId view : List.copyOf(builds.keySet())) {
      RequestId id = requireNonNull(builds.get(view)).id();
      if (id.client() == target.client() && id.sequence() == sequence) {
        finishBuild(new CommitLogRecord.FinishBuild(view, cancelled));
      }
    }
  }

  void addGaps(RelationId id, SourceGaps gaps) {
    Catalog catalog = draft.catalog();
    if (catalog.find(id).orElse(null) instanceof Relation.Source source) {
      draft.define(catalog.updating(source.skipping(gaps)));
    }
  }

  void startBuild(CommitLogRecord.StartBuild start) {
    Catalog catalog = draft.catalog();
    if (catalog.find(start.view()).orElse(null) instanceof Relation.View view && view.building()) {
      Map<RelationId, List<Long>> starts = new TreeMap<>(view.starts());
      starts.keySet().removeAll(view.backfills());
      starts.putAll(start.starts());
      draft.define(catalog.updating(view.startingAt(starts)));
      start.gaps().forEach(this::addGaps);
    }
  }

  void finishBuild(CommitLogRecord.FinishBuild finish) {
    Catalog catalog = draft.catalog();
    Build build = catalog.buildOf(finish.view()).orElse(null);
    if (build == null) {
      return;
    }
    CommitLogRecord.Submitted request = draft.requestOf(build);
    Outcome failure = finish.failure();
    if (build.mayBeWritten()) {
      if (failure != null && build.awaitsWrites()) {
        draft.define(OldTransactions.advance(catalog, build, StagedTransaction.Phase.ABANDONED));
      }
    } else if (failure == null) {
      draft.answer(request, complete(build));
      failDroppedBuilds();
    } else {
      discard(build);
      draft.answer(request, failure);
    }
  }

  void suspend(RelationId id, String reason, int operator, boolean holds) {
    Catalog before = draft.catalog();
    List<RelationId> stopping = before.withDependents(id).stream().map(Relation::id).toList();
    List<RelationId> doomed =
        before.userRelations().stream()
            .filter(relation ->
                stopping.contains(relation.id())
                    || (relation instanceof Relation.View view
                        && stopping.stream().anyMatch(view::follows)))
            .map(Relation::id)
            .toList();
    for (Relation relation : doomed.stream().map(before::get).toList()) {
      if (relation.building()) {
        String name = draft.catalog().find(id).orElse(relation).name();
        Outcome.Failed failure =
            new Outcome.Failed(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "\"%s\" cannot be kept up to date: %s".formatted(name, reason));
        finishBuild(new CommitLogRecord.FinishBuild(relation.id(), failure));
      }
    }
    Catalog catalog = draft.catalog();
    if (catalog.find(id).isPresent() && catalog.runsOperatorsOf(id)) {
      draft.define(catalog.suspending(id, reason, operator, holds));
    }
    // The epochs under way are rolled back, so no writes of theirs can commit.
    for (Build build : catalog.builds()) {
      Catalog now = draft.catalog();
      if (build.mayBeWritten()
          && (!Collections.disjoint(build.adds(), doomed)
              || OldTransactions.tryCommit(now, build.id(), rules).isEmpty())) {
        discard(build);
      }
    }
  }

  private void failDroppedBuilds() {
    for (RelationId view : List.copyOf(builds.keySet())) {
      if (draft.catalog().find(view).isEmpty()) {
        Outcome dropped = new Outcome.Failed(SqlState.QUERY_CANCELED, "a DROP has ended the build");
        draft.answer(requireNonNull(builds.remove(view)), dropped);
      }
    }
  }
}
