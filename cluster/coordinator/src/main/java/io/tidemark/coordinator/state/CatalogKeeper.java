package io.tidemark.coordinator.state;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.access.AuditEvent;
import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.StagedTransaction;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.ddl.CatalogChanges;
import io.tidemark.plan.ddl.CatalogGuard;
import io.tidemark.plan.ddl.Transactions;
import io.tidemark.plan.source.SourceGaps;
import io.tidemark.protocol.Command;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.Outcome;
import io.tidemark.protocol.RequestId;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlState;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Works out, on the leader, what becomes of the catalog: it runs DDL, and takes builds to their
 * end.
 */
final class CatalogKeeper {
  private final ClusterState state;
  private final CatalogDraft draft;
  private final CatalogRoom room;
  private final SortedMap<RelationId, CommitLogRecord.Submitted> builds;

  CatalogKeeper(ClusterState state, CatalogDraft draft, CatalogRoom room) {
    this.room = room;
    this.state = state;
    this.draft = draft;
    builds = draft.builds();
  }

  /** Carries out a new request for DDL, or to cancel some. */
  void run(CommitLogRecord.Submitted request) {
    try {
      if (request.command() instanceof Command.Define command) {
        command.requireUsers(draft.catalog());
        draft.answer(request, define(request, command.ddl()));
      } else if (request.command() instanceof Command.Cancel(long sequence)) {
        cancel(request, sequence);
        draft.answer(request, LoggedOutcomes.done(sequence));
      }
    } catch (RuntimeException e) {
      draft.answer(request, LoggedOutcomes.failure(e));
    }
    failDroppedBuilds();
  }

  /** Publishes the transactions whose writes an epoch has. */
  void commit(CommitLogRecord.Commit commit) {
    for (RelationId id : commit.written()) {
      Catalog catalog = draft.catalog();
      Build build = catalog.buildOf(id).orElse(null);
      if (build != null) {
        publish(build, Transactions.commitWritten(catalog, build));
        draft.audit(draft.requestOf(build), AuditEvent.DONE);
        builds.remove(id);
        draft.withhold();
        failDroppedBuilds();
      }
    }
    // No later epoch runs the writes of a transaction that was abandoned in this one's catalog.
    for (Build build : state.history().catalogOf(commit.epoch()).builds()) {
      if (build.mayBeWritten() && !build.awaitsWrites() && builds.containsKey(build.id())) {
        discard(build);
      }
    }
  }

  private Outcome define(CommitLogRecord.Submitted request, Statement.Ddl ddl) {
    Catalog before = draft.catalog();
    Catalog applied = CatalogChanges.apply(before, ddl, state.history().latest().errors());
    Catalog after = withoutMootMarks(before, applied);
    CatalogGuard.check(before, after);
    room.check(before, after, state.history().heldCatalogs());
    Build build =
        after.builds().stream()
            .filter(each -> each.id().value() >= before.nextId())
            .findAny()
            .orElse(null);
    if (build == null) {
      publish(
          ddl instanceof Statement.Steps transaction
              ? transaction.steps()
              : List.of(Transactions.step(before, ddl, after)),
          after);
      return LoggedOutcomes.done(after.version());
    }
    draft.define(after);
    builds.put(build.id(), request);
    if (build.adds().stream().anyMatch(id -> after.get(id).needsBuild())) {
      return new Outcome.Pending();
    }
    return complete(build);
  }

  /** A change of its aliases marks an upsert source, but one that has never read has no rows. */
  private Catalog withoutMootMarks(Catalog before, Catalog after) {
    Predicate<Relation> isMoot =
        relation ->
            relation instanceof Relation.Source
                && !relation.defects().isEmpty()
                && hasNeverRead(relation.id(), before);
    return after.sources().stream().noneMatch(isMoot)
        ? after
        : after.rewriting(each -> isMoot.test(each) ? each.marked(List.of()) : each);
  }

  /** While it has a view, an epoch that is still open may have read it. */
  private boolean hasNeverRead(RelationId source, Catalog newest) {
    CommittedEpoch latest = state.history().latest();
    SourceProgress read = latest.sources().get(source);
    return (read == null || Arrays.equals(read.offsets(), read.origins()))
        && Stream.of(newest, state.history().catalogOf(latest))
            .allMatch(catalog -> catalog.inputs().readersOf(source).isEmpty());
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
          after.find(name).ifPresent(named -> draft.stoppedSources().remove(named.id()));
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
      if (draft.requestOf(build).command() instanceof Command.Define command) {
        command.requireUsers(catalog);
      }
      if (build.transaction() != null && build.transaction().writes()) {
        draft.define(CatalogGuard.admitWrites(catalog, build));
      } else {
        Catalog after = Transactions.commit(catalog, build);
        CatalogGuard.check(catalog, after);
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
    if (build.mayBeWritten()) {
      draft.audit(draft.requestOf(build), SqlState.SERIALIZATION_FAILURE.code());
    }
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

  private void addGaps(RelationId id, SourceGaps gaps) {
    Catalog catalog = draft.catalog();
    if (catalog.find(id).orElse(null) instanceof Relation.Source source) {
      draft.define(catalog.updating(source.skipping(gaps)));
    }
  }

  void raiseClusterVersion(int version) {
    if (draft.catalog().clusterVersion() < version) {
      draft.define(draft.catalog().next().clusterVersion(version).build());
    }
  }

  void startBuild(CommitLogRecord.StartBuild start) {
    Catalog catalog = draft.catalog();
    if (catalog.find(start.view()).orElse(null) instanceof Relation.View view && view.building()) {
      draft.define(catalog.updating(view.backfilledFrom(start.starts(), start.leftOut())));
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
        draft.define(Transactions.advance(catalog, build, StagedTransaction.Phase.ABANDONED));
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
    if (!holds && before.find(id).filter(Relation::hasStateOfItsOwn).isPresent()) {
      // It was judged as a build, and has been published since. It is judged anew if it fails
      // again.
      return;
    }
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
              || Transactions.tryCommit(now, build.id()).isEmpty())) {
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
