package io.tidemark.coordinator.state;

import static java.util.Objects.requireNonNull;

import io.tidemark.coordinator.state.ClusterState.Reply;
import io.tidemark.plan.Build;
import io.tidemark.plan.Catalog;
import io.tidemark.plan.CatalogChanges;
import io.tidemark.plan.CatalogGuard;
import io.tidemark.plan.Relation;
import io.tidemark.plan.Rules;
import io.tidemark.plan.Soundness;
import io.tidemark.plan.SourceGaps;
import io.tidemark.plan.StagedTransaction;
import io.tidemark.plan.Statement;
import io.tidemark.plan.Transactions;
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

/**
 * The part of the {@link ClusterState} that changes the catalog: it runs DDL, and takes builds to
 * their end.
 */
final class CatalogKeeper {
  final SortedMap<RelationId, String> stoppedSources;

  /** The request that has asked for each build. */
  final SortedMap<RelationId, CommitLogRecord.Submitted> builds;

  private final ReadableEpochs history;
  private final ReceiptBook receipts;
  private Rules rules;

  CatalogKeeper(ClusterState.Image image, ReadableEpochs history, ReceiptBook receipts) {
    this.history = history;
    this.receipts = receipts;
    stoppedSources = image.stoppedSources();
    builds = image.builds();
    rules = image.rules();
  }

  Rules rules() {
    return rules;
  }

  CommitLogRecord.Submitted requestOf(Build build) {
    return requireNonNull(builds.get(build.id()));
  }

  /** A new generation follows, so no writes of the epochs that were under way can commit. */
  void adopt(Rules adopted, List<Reply> replies) {
    rules = adopted;
    for (Optional<Soundness.Flaw> found = Soundness.flawOf(history.newestCatalog());
        found.isPresent();
        found = Soundness.flawOf(history.newestCatalog())) {
      Soundness.Flaw flaw = found.get();
      CommitLogRecord.Submitted request = builds.get(flaw.build().id());
      discard(flaw.build());
      if (request != null && !flaw.build().mayBeWritten()) {
        replies.add(receipts.settle(request, Outcome.Failed.of(flaw.error())));
      }
    }
    for (RelationId view : Soundness.danglingViews(history.newestCatalog())) {
      history.define(Soundness.withoutDanglingScans(history.newestCatalog(), view));
      suspend(view, "its plan reads a relation that no longer exists", 0, false, replies);
    }
    history.define(CatalogGuard.withFootprints(history.newestCatalog()));
  }

  void commit(CommitLogRecord.Commit commit, List<Reply> replies) {
    for (RelationId id : commit.written()) {
      Catalog catalog = history.newestCatalog();
      Build build = catalog.buildOf(id).orElse(null);
      if (build != null) {
        publish(build, Transactions.commitWritten(catalog, build, rules));
        builds.remove(id);
        history.withhold();
        failDroppedBuilds(replies);
      }
    }
    history.commit(commit);
    // No later epoch runs the writes of a transaction that was abandoned in this one's catalog.
    for (Build build : history.catalogOf(commit.epoch()).builds()) {
      if (build.mayBeWritten() && !build.awaitsWrites() && builds.containsKey(build.id())) {
        discard(build);
      }
    }
  }

  Outcome define(CommitLogRecord.Submitted request, Statement.Ddl ddl) {
    Catalog before = history.newestCatalog();
    Catalog after = CatalogChanges.apply(before, ddl, history.latest().errors(), rules);
    CatalogGuard.check(before, after, rules);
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
      return ReceiptBook.done(after.version());
    }
    history.define(after);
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
    history.define(after);
    stoppedSources.keySet().removeIf(source -> after.find(source).isEmpty());
    for (Statement.Step step : steps) {
      if (step.ddl() instanceof Statement.PauseSource(String name, boolean paused, _) && !paused) {
        RelationId source = step.targets().get(name);
        if (source == null) {
          after.find(name).ifPresent(named -> stoppedSources.remove(named.id()));
        } else if (source.value() < steps.getFirst().firstId()) {
          // Any other is the transaction's own, whose id may be provisional.
          stoppedSources.remove(source);
        }
      }
    }
  }

  /** Publishes a build that is level, or lets its transaction's writes come. */
  private Outcome complete(Build build) {
    Catalog catalog = history.newestCatalog();
    try {
      if (requestOf(build).command() instanceof Command.Define(Statement.Steps transaction)) {
        transaction.requireUsers(catalog);
      }
      if (build.transaction() != null && build.transaction().writes()) {
        history.define(CatalogGuard.admitWrites(catalog, build, rules));
      } else {
        Catalog after = Transactions.commit(catalog, build, rules);
        CatalogGuard.check(catalog, after, rules);
        publish(build, after);
        builds.remove(build.id());
      }
      return ReceiptBook.done(history.newestCatalog().version());
    } catch (RuntimeException e) {
      discard(build);
      return ReceiptBook.failure(e);
    }
  }

  private void discard(Build build) {
    history.define(history.newestCatalog().removing(build.adds()));
    builds.remove(build.id());
  }

  void cancel(CommitLogRecord.Submitted request, long sequence, List<Reply> replies) {
    RequestId target =
        new RequestId(
            request.id().client(), sequence, request.id().settledBelow(), request.id().underWay());
    Outcome.Failed cancelled =
        new Outcome.Failed(
            SqlState.QUERY_CANCELED, "the statement was cancelled and had no effect");
    if (receipts.of(request.gateway(), target).isNew(target)) {
      // The cancel has overtaken it. The receipt keeps it from running when it arrives.
      replies.add(receipts.settle(request.gateway(), target, cancelled));
      return;
    }
    for (RelationId view : List.copyOf(builds.keySet())) {
      RequestId id = requireNonNull(builds.get(view)).id();
      if (id.client() == target.client() && id.sequence() == sequence) {
        finishBuild(new CommitLogRecord.FinishBuild(view, cancelled), replies);
      }
    }
  }

  void addGaps(RelationId id, SourceGaps gaps) {
    Catalog catalog = history.newestCatalog();
    if (catalog.find(id).orElse(null) instanceof Relation.Source source) {
      history.define(catalog.updating(source.skipping(gaps)));
    }
  }

  void startBuild(CommitLogRecord.StartBuild start) {
    Catalog catalog = history.newestCatalog();
    if (catalog.find(start.view()).orElse(null) instanceof Relation.View view && view.building()) {
      Map<RelationId, List<Long>> starts = new TreeMap<>(view.starts());
      starts.keySet().removeAll(view.backfills());
      starts.putAll(start.starts());
      history.define(catalog.updating(view.startingAt(starts)));
      start.gaps().forEach(this::addGaps);
    }
  }

  void finishBuild(CommitLogRecord.FinishBuild finish, List<Reply> replies) {
    Catalog catalog = history.newestCatalog();
    Build build = catalog.buildOf(finish.view()).orElse(null);
    if (build == null) {
      return;
    }
    CommitLogRecord.Submitted request = requestOf(build);
    Outcome failure = finish.failure();
    if (build.mayBeWritten()) {
      if (failure != null && build.awaitsWrites()) {
        history.define(Transactions.advance(catalog, build, StagedTransaction.Phase.ABANDONED));
      }
    } else if (failure == null) {
      replies.add(receipts.settle(request, complete(build)));
      failDroppedBuilds(replies);
    } else {
      discard(build);
      replies.add(receipts.settle(request, failure));
    }
  }

  void suspend(RelationId id, String reason, int operator, boolean holds, List<Reply> replies) {
    Catalog before = history.newestCatalog();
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
        String name = history.newestCatalog().find(id).orElse(relation).name();
        Outcome.Failed failure =
            new Outcome.Failed(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "\"%s\" cannot be kept up to date: %s".formatted(name, reason));
        finishBuild(new CommitLogRecord.FinishBuild(relation.id(), failure), replies);
      }
    }
    Catalog catalog = history.newestCatalog();
    if (catalog.find(id).isPresent() && catalog.runsOperatorsOf(id)) {
      history.define(catalog.suspending(id, reason, operator, holds));
    }
    // The epochs under way are rolled back, so no writes of theirs can commit.
    for (Build build : catalog.builds()) {
      Catalog now = history.newestCatalog();
      if (build.mayBeWritten()
          && (!Collections.disjoint(build.adds(), doomed)
              || Transactions.tryCommit(now, build.id(), rules).isEmpty())) {
        discard(build);
      }
    }
  }

  void failDroppedBuilds(List<Reply> replies) {
    for (RelationId view : List.copyOf(builds.keySet())) {
      if (history.newestCatalog().find(view).isEmpty()) {
        Outcome dropped = new Outcome.Failed(SqlState.QUERY_CANCELED, "a DROP has ended the build");
        replies.add(receipts.settle(requireNonNull(builds.remove(view)), dropped));
      }
    }
  }
}
