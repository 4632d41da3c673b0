package io.tidemark.router;

import static java.util.Objects.requireNonNull;

import io.tidemark.dataflow.compiler.NewViews;
import io.tidemark.dataflow.lane.DataflowPlan;
import io.tidemark.dataflow.reuse.StateReuse;
import io.tidemark.plan.catalog.AccessChange;
import io.tidemark.plan.catalog.Actor;
import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.FilePlace;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.ddl.CatalogChanges;
import io.tidemark.plan.ddl.RecountedColumns;
import io.tidemark.plan.ddl.Transactions;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.protocol.Outcome;
import io.tidemark.query.write.Transaction;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Platform;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.WorkLimit;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks and submits DDL, and waits until all queries see it. {@link Cluster} describes the calls.
 */
final class DefinitionChanges {
  private static final Outcome.Failed NOT_YET_COMMITTED =
      new Outcome.Failed(
          SqlState.STATEMENT_COMPLETION_UNKNOWN,
          "the change is recorded, and takes effect as soon as the cluster commits epochs again");
  private static final Outcome.Failed NOT_YET_STARTED =
      new Outcome.Failed(
          SqlState.STATEMENT_COMPLETION_UNKNOWN,
          "the source is recorded but cannot be reached; it will start where its topic ends once it can be");
  private static final Outcome.Failed GIVEN_UP =
      new Outcome.Failed(
          SqlState.CANNOT_CONNECT_NOW,
          "the transaction was given up before its writes were sent, and had no effect");
  private static final Outcome.Failed NOT_YET_FINAL =
      new Outcome.Failed(
          SqlState.STATEMENT_COMPLETION_UNKNOWN,
          "the change has taken effect, but a commit that it no longer allows is still under way");

  private final Cluster cluster;
  private final Platform platform;
  private final Loop loop;
  private final Visibility visibility;
  private final CoordinatorCommands commands;
  private final UserWrites writes;
  private final SlotWaits slots;

  /** Plans replacements, which can take minutes. It starts with the first. */
  private @Nullable Loop planner;

  DefinitionChanges(
      Cluster cluster,
      Platform platform,
      Loop loop,
      Visibility visibility,
      CoordinatorCommands commands,
      UserWrites writes,
      SlotWaits slots) {
    this.slots = slots;
    this.cluster = cluster;
    this.platform = platform;
    this.loop = loop;
    this.visibility = visibility;
    this.commands = commands;
    this.writes = writes;
  }

  CompletableFuture<Void> execute(
      Statement.Ddl ddl, List<AdvisoryLock> held, CompletableFuture<?> cancel) {
    return apply(ddl, held, false, cancel, NOT_YET_COMMITTED)
        .exceptionallyCompose(failure -> afterItsBuildHasGone(ddl, failure))
        .thenCompose(_ -> awaitOverruled(ddl, cancel))
        .thenCompose(_ -> awaitStarts(ddl))
        .thenCompose(_ -> slots.forSnapshots(ddl, cluster.newest(), cancel));
  }

  /** A client that goes on at once must not find a build that has failed in its way. */
  private CompletableFuture<Void> afterItsBuildHasGone(Statement.Ddl ddl, Throwable failure) {
    if (stateOf(failure) == SqlState.CANNOT_CONNECT_NOW
        || stateOf(failure) == SqlState.STATEMENT_COMPLETION_UNKNOWN
        || ddl.parts().stream()
            .flatMap(part -> part.added().stream())
            .noneMatch(Relation::needsBuild)) {
      return CompletableFuture.failedFuture(failure);
    }
    // A change of nothing is answered with the version of the catalog that lacks the build.
    return commands
        .define(
            new Statement.Steps(0, List.of(), false), null, List.of(), new CompletableFuture<>())
        .thenCompose(version ->
            visibility.await(snapshot -> snapshot.catalog().version() >= version, GIVEN_UP))
        .handle((_, _) -> failure)
        .thenCompose(CompletableFuture::failedFuture);
  }

  CompletableFuture<Void> commit(
      Statement.Steps ddl,
      Function<Map<RelationId, RelationId>, CompletableFuture<byte[]>> request,
      Permit permit,
      CompletableFuture<?> cancel,
      Duration lockTimeout) {
    return attempt(ddl, false, request, permit, cancel, lockTimeout)
        .thenCompose(committed ->
            committed
                ? CompletableFuture.completedFuture(true)
                : attempt(ddl, true, request, permit, cancel, lockTimeout)
                    .exceptionallyCompose(DefinitionChanges::withReasonForBackfill))
        .thenCompose(_ -> awaitOverruled(ddl, cancel))
        .thenCompose(_ -> awaitStarts(ddl))
        .thenCompose(_ -> slots.forSnapshots(ddl, cluster.newest(), cancel));
  }

  private static CompletableFuture<Boolean> withReasonForBackfill(Throwable failure) {
    return CompletableFuture.failedFuture(
        failure.getCause() instanceof SqlException error
                && error.state() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE
            ? cannotKeepState(error.getMessage())
            : failure);
  }

  private static SqlException cannotKeepState(String obstacle) {
    return new SqlException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "the transaction had no effect. A replaced view could not keep its state, as happens if a written row fails in its old version; commit the replacement before the writes. Backfilling it instead failed: "
            + obstacle);
  }

  /**
   * Tries to commit a transaction. Completes with false if it had no effect, and its own writes may
   * have spoilt the state that a new view was to keep. They would do so in every try that is not
   * {@code cautious}.
   */
  private CompletableFuture<Boolean> attempt(
      Statement.Steps ddl,
      boolean cautious,
      Function<Map<RelationId, RelationId>, CompletableFuture<byte[]>> request,
      Permit permit,
      CompletableFuture<?> cancel,
      Duration lockTimeout) {
    CompletableFuture<Boolean> abandon = new CompletableFuture<>();
    // It takes effect with its writes, and those heed the locks of their session.
    return apply(ddl, List.of(), cautious, CompletableFuture.anyOf(cancel, abandon), GIVEN_UP)
        .exceptionally(failure -> {
          // Without the writes nothing takes effect, so the outcome is known.
          throw stateOf(failure) == SqlState.STATEMENT_COMPLETION_UNKNOWN
              ? GIVEN_UP.toException()
              : new CompletionException(failure.getCause());
        })
        .thenCompose(_ -> {
          Snapshot built = cluster.newest();
          Build build = buildOf(ddl, built).orElseThrow(GIVEN_UP::toException);
          boolean atRisk = !cautious && canBeSpoilt(build, built.catalog());
          return request
              .apply(requireNonNull(build.transaction()).ids())
              .thenCompose(bytes ->
                  writes
                      .write(bytes, build.id(), permit, cancel, lockTimeout)
                      .thenApply(_ -> true)
                      .exceptionallyCompose(failure -> {
                        if (!atRisk
                            || cancel.isDone()
                            || stateOf(failure) != SqlState.CANNOT_CONNECT_NOW
                            || buildOf(ddl, cluster.newest())
                                .filter(Build::awaitsWrites)
                                .isPresent()) {
                          throw new CompletionException(failure.getCause());
                        }
                        if (!Transaction.carriesItsRows(bytes)) {
                          throw cannotKeepState("the rows of a large write cannot be sent twice");
                        }
                        return awaitGone(ddl).thenApply(_ -> false);
                      }));
        })
        .exceptionallyCompose(failure -> {
          abandon.complete(true);
          // A client that tries again at once must not find this attempt in its way.
          CompletableFuture<Void> gone =
              stateOf(failure) == SqlState.CANNOT_CONNECT_NOW
                      || stateOf(failure) == SqlState.STATEMENT_COMPLETION_UNKNOWN
                  ? CompletableFuture.completedFuture(null)
                  : awaitGone(ddl);
          Throwable reported =
              cancel.isDone() && stateOf(failure) == SqlState.CANNOT_CONNECT_NOW
                  ? Outcomes.CANCELLED.toException()
                  : failure;
          return gone.handle((_, _) -> reported).thenCompose(CompletableFuture::failedFuture);
        });
  }

  /** An abandoned build stays in the catalog until an epoch has committed without its writes. */
  private CompletableFuture<Void> awaitGone(Statement.Steps ddl) {
    return visibility.await(snapshot -> buildOf(ddl, snapshot).isEmpty(), GIVEN_UP);
  }

  private static boolean canBeSpoilt(Build build, Catalog catalog) {
    return catalog
        .views()
        .filter(view -> build.adds().contains(view.id()))
        .map(Relation.View::inheritance)
        .anyMatch(kept -> kept != null && !kept.provisos().isEmpty());
  }

  private static @Nullable SqlState stateOf(Throwable failure) {
    return failure.getCause() instanceof SqlException error ? error.state() : null;
  }

  private static Optional<Build> buildOf(Statement.Steps ddl, Snapshot snapshot) {
    return snapshot.catalog().builds().stream().filter(build -> build.isOf(ddl.token())).findAny();
  }

  private CompletableFuture<Void> apply(
      Statement.Ddl sent,
      List<AdvisoryLock> held,
      boolean cautious,
      CompletableFuture<?> cancel,
      Outcome.Failed ifUnseen) {
    Actor author = sent instanceof Statement.Steps signed ? signed.author() : null;
    Statement.Ddl ddl = sent instanceof Statement.Steps signed ? signed.unwrapped() : sent;
    // A gateway that is cut off says so before it sends anything, while the outcome is still known.
    return cluster
        .confirmed(loop)
        // After a quick answer this would run on the caller's stack, which a deep view overflows.
        .thenComposeAsync(
            snapshot ->
                ddl.parts().stream().anyMatch(Statement.Replace.class::isInstance)
                    ? planAside(ddl, cautious, snapshot, cancel)
                        .thenComposeAsync(
                            planned -> commands.define(planned, author, held, cancel), loop)
                    : commands.define(plan(ddl, cautious, snapshot), author, held, cancel),
            loop)
        .thenCompose(version ->
            visibility.await(snapshot -> snapshot.catalog().version() >= version, ifUnseen));
  }

  /** All queries of this gateway need its loop. */
  private synchronized CompletableFuture<Statement.Ddl> planAside(
      Statement.Ddl ddl, boolean cautious, Snapshot snapshot, CompletableFuture<?> cancel) {
    planner = planner == null ? platform.newBulkLoop("replacements") : planner;
    CompletableFuture<Statement.Ddl> planned = new CompletableFuture<>();
    var _ = cancel.thenRun(() -> planned.completeExceptionally(Outcomes.CANCELLED.toException()));
    WorkLimit untilCancelled = planned::isDone;
    return planned.completeAsync(
        () -> untilCancelled.over(() -> plan(ddl, cautious, snapshot)), planner);
  }

  private static Statement.Ddl plan(Statement.Ddl ddl, boolean cautious, Snapshot snapshot) {
    Catalog catalog = catalogFor(ddl, snapshot);
    // A blocked view has missed nothing, so its next version may keep all its state.
    List<RelationStatus> errors =
        ((EpochSnapshot) snapshot)
            .committed().errors().stream().filter(error -> !error.blocks()).toList();
    var sources = ((EpochSnapshot) snapshot).committed().sources();
    // Readers of files do not report it.
    Predicate<RelationId> hasDropped =
        id ->
            sources.containsKey(id)
                && (sources.get(id).connector().hasDroppedLargeValues()
                    || catalog.find(id).filter(FilePlace::isReadBy).isPresent());
    Statement.Ddl named = RecountedColumns.namedIn(ddl, hasDropped);
    RecountedColumns.requireNoClosedRows(named, catalog, hasDropped);
    Statement.Ddl planned =
        NewViews.compile(
            StateReuse.plan(named, catalog, snapshot.shardCount(), errors, cautious),
            catalog,
            snapshot.shardCount());

    checkCompiles(planned, catalog, snapshot);
    return planned;
  }

  /**
   * A transaction whose writes may have run takes effect whatever rights it loses. To refuse the
   * loss would let its user hold that off for ever, so it counts at once and is confirmed last.
   */
  private CompletableFuture<Void> awaitOverruled(Statement.Ddl ddl, CompletableFuture<?> cancel) {
    Catalog catalog = cluster.newest().catalog();
    List<RelationId> overruled =
        ddl.parts().stream().anyMatch(AccessChange.class::isInstance)
            ? catalog.builds().stream()
                .filter(Build::mayBeWritten)
                .map(Build::id)
                .filter(id -> Transactions.tryCommit(catalog, id).isEmpty())
                .toList()
            : List.of();
    if (overruled.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> over =
        visibility.await(
            snapshot -> overruled.stream().allMatch(id -> snapshot.catalog().buildOf(id).isEmpty()),
            null);
    var _ = cancel.thenRun(() -> over.completeExceptionally(NOT_YET_FINAL.toException()));
    return over;
  }

  /** A source that starts at its log's end must not miss what is sent after its CREATE returns. */
  private CompletableFuture<Void> awaitStarts(Statement.Ddl ddl) {
    Set<QualifiedName> names = new HashSet<>();
    for (Statement.Ddl part : ddl.parts()) {
      if (part instanceof Statement.Create(Relation.Source source, _, _)
          && source.startsAtLatest()) {
        names.add(source.qualifiedName());
      } else if (part instanceof Statement.Rename rename && names.remove(rename.name())) {
        names.add(rename.target());
      }
    }
    if (names.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    // From here on they go by id, since other sessions may rename them meanwhile.
    List<RelationId> ids =
        cluster.newest().catalog().sources().stream()
            .filter(source -> !source.building() && names.contains(source.qualifiedName()))
            .map(Relation::id)
            .toList();
    return visibility.await(
        snapshot ->
            ids.stream()
                .allMatch(id ->
                    snapshot.sources().containsKey(id) || snapshot.catalog().find(id).isEmpty()),
        NOT_YET_STARTED);
  }

  /**
   * Returns the catalog to try a statement on. A build that is in its way may have failed since the
   * epoch, so only the coordinators can refuse it for that.
   */
  private static Catalog catalogFor(Statement.Ddl ddl, Snapshot snapshot) {
    Catalog catalog = snapshot.catalog();
    try {
      var _ = CatalogChanges.apply(catalog, ddl, snapshot.errors());
      return catalog;
    } catch (SqlException _) {
      return catalog.removing(catalog.builds().stream().map(Build::id).toList());
    }
  }

  /** Refuses views that workers could not run, before they reach the catalog. */
  private static void checkCompiles(Statement.Ddl ddl, Catalog catalog, Snapshot snapshot) {
    Catalog after =
        switch (ddl) {
          case Statement.Create(Relation.View view, _, _) -> catalog.adding(view);
          case Statement.Replace replace -> catalog.adding(replace.versions(), replace.replaced());
          case Statement.Steps _ -> CatalogChanges.apply(catalog, ddl, snapshot.errors());
          default -> catalog;
        };
    if (after.builds().size() > catalog.builds().size()) {
      DataflowPlan.of(after, snapshot.shardCount()).check();
    }
  }
}
