package io.tidemark.coordinator.state;

import static java.util.Objects.requireNonNull;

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
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.Outcome;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.PlacementChange;
import io.tidemark.protocol.Receipts;
import io.tidemark.protocol.RequestId;
import io.tidemark.protocol.RestorePoint;
import io.tidemark.protocol.ToGateway;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.runtime.codec.Stored;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All that coordinators keep durably. It changes only by {@link #apply}, on leaders and followers
 * alike.
 */
public final class ClusterState {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterState.class);
  private static final int FORMAT_VERSION = 1;

  private final ReadableEpochs history;
  private final SortedMap<RelationId, String> stoppedSources;
  private final SortedMap<RelationId, CommitLogRecord.Submitted> builds;
  private final SortedMap<NodeId, SortedMap<Long, Receipts>> receipts;
  private Placements placements;
  private long placementAuthor;
  private Membership membership;
  private List<NodeId> workersAhead;
  private Rules rules;

  /** A snapshot of the log. */
  @Stored("coordinator-snapshot")
  record Image(
      int formatVersion,
      ReadableEpochs.Image history,
      CommitLogRecord.Place placed,
      Membership membership,
      List<NodeId> workersAhead,
      SortedMap<RelationId, String> stoppedSources,
      SortedMap<RelationId, CommitLogRecord.Submitted> builds,
      SortedMap<NodeId, SortedMap<Long, Receipts>> receipts,
      Rules rules) {}

  /** An outcome to send. */
  public record Reply(NodeId gateway, ToGateway.Settled message) {}

  private ClusterState(Image image) {
    history = new ReadableEpochs(image.history());
    placements = new Placements(image.placed().change());
    placementAuthor = image.placed().author();
    membership = image.membership();
    workersAhead = image.workersAhead();
    stoppedSources = image.stoppedSources();
    builds = image.builds();
    receipts = image.receipts();
    rules = image.rules();
  }

  public static ClusterState empty() {
    return new ClusterState(
        new Image(
            FORMAT_VERSION,
            ReadableEpochs.Image.EMPTY,
            new CommitLogRecord.Place(PlacementChange.between(Placement.NONE, Placement.NONE), 0),
            Membership.UNCHANGED,
            List.of(),
            new TreeMap<>(),
            new TreeMap<>(),
            new TreeMap<>(),
            Rules.V1));
  }

  public static ClusterState restore(byte[] snapshot) {
    return new ClusterState(
        Codec.decodeStored(snapshot, Image.class, FORMAT_VERSION, "the coordinators' state"));
  }

  public byte[] snapshot() {
    return Codec.encode(
        new Image(
            FORMAT_VERSION,
            history.image(),
            new CommitLogRecord.Place(placements.whole(), placementAuthor),
            membership,
            workersAhead,
            stoppedSources,
            builds,
            receipts,
            rules));
  }

  public ReadableEpochs history() {
    return history;
  }

  public Placement placement() {
    return placements.latest();
  }

  public Membership membership() {
    return membership;
  }

  public Placements placements() {
    return placements;
  }

  /** Returns the {@code author} of the current placement. */
  public long placementAuthor() {
    return placementAuthor;
  }

  /** Returns those of the last {@link CommitLogRecord.WorkersAhead}. */
  public List<NodeId> workersAhead() {
    return workersAhead;
  }

  /** Returns a copy of why each stopped source has stopped. */
  public SortedMap<RelationId, String> stoppedSources() {
    return new TreeMap<>(stoppedSources);
  }

  public @Nullable String whyStopped(RelationId source) {
    return stoppedSources.get(source);
  }

  public Receipts receiptsOf(NodeId gateway, RequestId id) {
    return receipts
        .getOrDefault(gateway, Collections.emptySortedMap())
        .getOrDefault(id.client(), Receipts.NONE);
  }

  /**
   * Applies a committed record, and returns the outcomes that it decided. It must not throw, since
   * it would again at each restart.
   */
  public List<Reply> apply(CommitLogRecord record) {
    List<Reply> replies = new ArrayList<>();
    switch (record) {
      case CommitLogRecord.Commit commit -> {
        if (commit.epoch().stamp().generation() == placement().generation()
            && commit.predecessor().equals(history.latest().stamp())) {
          commit(commit, replies);
        }
      }
      case CommitLogRecord.Place place -> place(place);
      case CommitLogRecord.WorkersAhead(List<NodeId> workers) -> workersAhead = workers;
      case CommitLogRecord.Adopt adopt -> adopt(adopt.rules(), replies);
      case CommitLogRecord.Restore(RestorePoint origin) -> {
        if (placement().version() == 0) {
          history.startFrom(origin);
          stoppedSources.putAll(origin.epoch().stoppedSources());
        }
      }
      case CommitLogRecord.Submitted request -> {
        if (receiptsOf(request.gateway(), request.id()).isNew(request.id())) {
          replies.add(settle(request, run(request, replies)));
          failDroppedBuilds(replies);
        }
      }
      case CommitLogRecord.Administered(
              NodeId gateway,
              RequestId id,
              var change,
              Outcome outcome) -> {
        if (receiptsOf(gateway, id).isNew(id)) {
          membership = change == null ? membership : membership.with(change);
          replies.add(settle(gateway, id, outcome));
        }
      }
      case CommitLogRecord.SkipGaps skip -> replies.addAll(skipGaps(skip));
      case CommitLogRecord.StartBuild start -> startBuild(start);
      case CommitLogRecord.FinishBuild finish -> finishBuild(finish, replies);
      case CommitLogRecord.StopSource stop ->
          stoppedSources.putIfAbsent(stop.source(), stop.reason());
      case CommitLogRecord.SuspendView(
              RelationId view,
              String reason,
              int operator,
              boolean holds) ->
          suspend(view, reason, operator, holds, replies);
      case CommitLogRecord.AgePins(var seconds) -> history.age(seconds);
      case CommitLogRecord.ExpirePin expiry -> history.expire(expiry.epoch(), expiry.serial());
    }
    return replies;
  }

  /** A new generation follows, so no writes of the epochs that were under way can commit. */
  private void adopt(Rules adopted, List<Reply> replies) {
    rules = adopted;
    for (Optional<Soundness.Flaw> found = Soundness.flawOf(history.newestCatalog());
        found.isPresent();
        found = Soundness.flawOf(history.newestCatalog())) {
      Soundness.Flaw flaw = found.get();
      CommitLogRecord.Submitted request = builds.get(flaw.build().id());
      discard(flaw.build());
      if (request != null && !flaw.build().mayBeWritten()) {
        replies.add(settle(request, Outcome.Failed.of(flaw.error())));
      }
    }
    for (RelationId view : Soundness.danglingViews(history.newestCatalog())) {
      history.define(Soundness.withoutDanglingScans(history.newestCatalog(), view));
      suspend(view, "its plan reads a relation that no longer exists", 0, false, replies);
    }
    history.define(CatalogGuard.withFootprints(history.newestCatalog()));
  }

  private void commit(CommitLogRecord.Commit commit, List<Reply> replies) {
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

  /** Returns the request that has asked for a build. */
  public CommitLogRecord.Submitted requestOf(Build build) {
    return requireNonNull(builds.get(build.id()));
  }

  private void place(CommitLogRecord.Place place) {
    if (place.change().fromVersion() != placement().version()) {
      return;
    }
    Placements next = placements.then(place.change());
    boolean fits =
        next.latest().generation() == placement().generation()
            ? place.author() == placementAuthor
            : next.latest().base().equals(history.latest().stamp());
    if (fits) {
      placements = next;
      placementAuthor = place.author();
    }
  }

  private Outcome run(CommitLogRecord.Submitted request, List<Reply> replies) {
    try {
      return switch (request.command()) {
        case Command.Define(var ddl) -> define(request, ddl);
        case Command.Cancel(long sequence) -> {
          cancel(request, sequence, replies);
          yield done(sequence);
        }
        case Command.Pin(long epoch, int mostEpochs) -> {
          history.pin(epoch, mostEpochs);
          yield done(epoch);
        }
        case Command.Release(long epoch) ->
            done(history.release(epoch) ? history.latest().epoch() + 1 : 0L);
        case Command.FindPinned(long epoch) -> {
          CommittedEpoch found = history.pinned(epoch);
          yield done(new ToGateway.Update(found, List.of(), history.catalogOf(found), List.of()));
        }
        case Command.Report _, Command.Administer _ ->
            throw new InvariantViolation(request.command() + " was logged as it came");
      };
    } catch (RuntimeException e) {
      return failure(e);
    }
  }

  /**
   * A change is worked out before any of it is kept, so even a bug in that fails only its request.
   */
  private static Outcome failure(RuntimeException cause) {
    if (cause instanceof SqlException refusal) {
      return Outcome.Failed.of(refusal);
    }
    LOG.error("A command could not be applied, and has no effect", cause);
    return new Outcome.Failed(
        SqlState.INTERNAL_ERROR, "internal error; the coordinators' logs have its cause");
  }

  private Outcome define(CommitLogRecord.Submitted request, Statement.Ddl ddl) {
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
      return done(after.version());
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
      return done(history.newestCatalog().version());
    } catch (RuntimeException e) {
      discard(build);
      return failure(e);
    }
  }

  private void discard(Build build) {
    history.define(history.newestCatalog().removing(build.adds()));
    builds.remove(build.id());
  }

  private void cancel(CommitLogRecord.Submitted request, long sequence, List<Reply> replies) {
    RequestId target =
        new RequestId(
            request.id().client(), sequence, request.id().settledBelow(), request.id().underWay());
    Outcome.Failed cancelled =
        new Outcome.Failed(
            SqlState.QUERY_CANCELED, "the statement was cancelled and had no effect");
    if (receiptsOf(request.gateway(), target).isNew(target)) {
      // The cancel has overtaken it. The receipt keeps it from running when it arrives.
      replies.add(settle(request.gateway(), target, cancelled));
      return;
    }
    for (RelationId view : List.copyOf(builds.keySet())) {
      RequestId id = requireNonNull(builds.get(view)).id();
      if (id.client() == target.client() && id.sequence() == sequence) {
        finishBuild(new CommitLogRecord.FinishBuild(view, cancelled), replies);
      }
    }
  }

  private List<Reply> skipGaps(CommitLogRecord.SkipGaps skip) {
    CommitLogRecord.Submitted request = skip.request();
    if (receiptsOf(request.gateway(), request.id()).isNew(request.id())) {
      addGaps(skip.source(), skip.gaps());
    }
    return apply(request);
  }

  private void addGaps(RelationId id, SourceGaps gaps) {
    Catalog catalog = history.newestCatalog();
    if (catalog.find(id).orElse(null) instanceof Relation.Source source) {
      history.define(catalog.updating(source.skipping(gaps)));
    }
  }

  private void startBuild(CommitLogRecord.StartBuild start) {
    Catalog catalog = history.newestCatalog();
    if (catalog.find(start.view()).orElse(null) instanceof Relation.View view && view.building()) {
      Map<RelationId, List<Long>> starts = new TreeMap<>(view.starts());
      starts.keySet().removeAll(view.backfills());
      starts.putAll(start.starts());
      history.define(catalog.updating(view.startingAt(starts)));
      start.gaps().forEach(this::addGaps);
    }
  }

  private void finishBuild(CommitLogRecord.FinishBuild finish, List<Reply> replies) {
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
      replies.add(settle(request, complete(build)));
      failDroppedBuilds(replies);
    } else {
      discard(build);
      replies.add(settle(request, failure));
    }
  }

  private void suspend(
      RelationId id, String reason, int operator, boolean holds, List<Reply> replies) {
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

  private void failDroppedBuilds(List<Reply> replies) {
    for (RelationId view : List.copyOf(builds.keySet())) {
      if (history.newestCatalog().find(view).isEmpty()) {
        Outcome dropped = new Outcome.Failed(SqlState.QUERY_CANCELED, "a DROP has ended the build");
        replies.add(settle(requireNonNull(builds.remove(view)), dropped));
      }
    }
  }

  private Reply settle(CommitLogRecord.Submitted request, Outcome outcome) {
    // A look-up can run again. Its answer holds a catalog, and receipts pile up behind a long
    // build.
    if (request.command() instanceof Command.FindPinned) {
      return new Reply(request.gateway(), new ToGateway.Settled(request.id(), outcome));
    }
    return settle(request.gateway(), request.id(), outcome);
  }

  private Reply settle(NodeId gateway, RequestId id, Outcome outcome) {
    Receipts updated = receiptsOf(gateway, id).with(id, outcome);
    receipts.computeIfAbsent(gateway, _ -> new TreeMap<>()).put(id.client(), updated);
    return new Reply(gateway, new ToGateway.Settled(id, outcome));
  }

  private static Outcome done(Object result) {
    return new Outcome.Done(Codec.encode(result));
  }
}
