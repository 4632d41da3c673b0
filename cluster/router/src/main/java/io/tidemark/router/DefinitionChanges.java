package io.tidemark.router;

import static java.util.Objects.requireNonNull;

import io.tidemark.dataflow.compiler.NewViews;
import io.tidemark.dataflow.lane.DataflowPlan;
import io.tidemark.dataflow.reuse.StateReuse;
import io.tidemark.plan.Build;
import io.tidemark.plan.Catalog;
import io.tidemark.plan.CatalogChanges;
import io.tidemark.plan.Relation;
import io.tidemark.plan.Statement;
import io.tidemark.plan.ViewError;
import io.tidemark.protocol.Outcome;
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

  private final Cluster cluster;
  private final Platform platform;
  private final Loop loop;
  private final Visibility visibility;
  private final CoordinatorCommands commands;
  private final UserWrites writes;

  /** Plans replacements, which can take minutes. It starts with the first. */
  private @Nullable Loop planner;

  DefinitionChanges(
      Cluster cluster,
      Platform platform,
      Loop loop,
      Visibility visibility,
      CoordinatorCommands commands,
      UserWrites writes) {
    this.cluster = cluster;
    this.platform = platform;
    this.loop = loop;
    this.visibility = visibility;
    this.commands = commands;
    this.writes = writes;
  }

  CompletableFuture<Void> execute(Statement.Ddl ddl, CompletableFuture<?> cancel) {
    return apply(ddl, cancel, NOT_YET_COMMITTED).thenCompose(_ -> awaitStarts(ddl));
  }

  CompletableFuture<Void> commit(
      Statement.Steps ddl,
      Function<Map<RelationId, RelationId>, CompletableFuture<byte[]>> request,
      CompletableFuture<?> cancel,
      Duration lockTimeout) {
    CompletableFuture<Boolean> abandon = new CompletableFuture<>();
    return apply(ddl, CompletableFuture.anyOf(cancel, abandon), GIVEN_UP)
        .exceptionally(failure -> {
          // Without the writes nothing takes effect, so the outcome is known.
          throw stateOf(failure) == SqlState.STATEMENT_COMPLETION_UNKNOWN
              ? GIVEN_UP.toException()
              : new CompletionException(failure.getCause());
        })
        .thenCompose(_ -> {
          Build build = buildOf(ddl, cluster.newest()).orElseThrow(GIVEN_UP::toException);
          return request
              .apply(requireNonNull(build.transaction()).ids())
              .thenCompose(bytes -> writes.write(bytes, build.id(), cancel, lockTimeout));
        })
        .exceptionallyCompose(failure -> {
          abandon.complete(true);
          // A client that tries again at once must not find this attempt in its way.
          CompletableFuture<Void> gone =
              stateOf(failure) == SqlState.CANNOT_CONNECT_NOW
                      || stateOf(failure) == SqlState.STATEMENT_COMPLETION_UNKNOWN
                  ? CompletableFuture.completedFuture(null)
                  : visibility.await(snapshot -> buildOf(ddl, snapshot).isEmpty(), GIVEN_UP);
          Throwable reported =
              cancel.isDone() && stateOf(failure) == SqlState.CANNOT_CONNECT_NOW
                  ? Outcomes.CANCELLED.toException()
                  : failure;
          return gone.handle((_, _) -> reported).thenCompose(CompletableFuture::failedFuture);
        })
        .thenCompose(_ -> awaitStarts(ddl));
  }

  private static @Nullable SqlState stateOf(Throwable failure) {
    return failure.getCause() instanceof SqlException error ? error.state() : null;
  }

  private static Optional<Build> buildOf(Statement.Steps ddl, Snapshot snapshot) {
    return snapshot.catalog().builds().stream()
        .filter(build -> build.transaction() != null && build.transaction().token() == ddl.token())
        .findAny();
  }

  private CompletableFuture<Void> apply(
      Statement.Ddl ddl, CompletableFuture<?> cancel, Outcome.Failed ifUnseen) {
    // A gateway that is cut off says so before it sends anything, while the outcome is still known.
    return cluster
        .confirmed(loop)
        .thenCompose(snapshot ->
            ddl.parts().stream().anyMatch(Statement.Replace.class::isInstance)
                ? planAside(ddl, snapshot, cancel)
                    .thenComposeAsync(planned -> commands.define(planned, cancel), loop)
                : commands.define(plan(ddl, snapshot), cancel))
        .thenCompose(version ->
            visibility.await(snapshot -> snapshot.catalog().version() >= version, ifUnseen));
  }

  /** All queries of this gateway need its loop. */
  private synchronized CompletableFuture<Statement.Ddl> planAside(
      Statement.Ddl ddl, Snapshot snapshot, CompletableFuture<?> cancel) {
    planner = planner == null ? platform.newBulkLoop("replacements") : planner;
    CompletableFuture<Statement.Ddl> planned = new CompletableFuture<>();
    var _ = cancel.thenRun(() -> planned.completeExceptionally(Outcomes.CANCELLED.toException()));
    WorkLimit untilCancelled = planned::isDone;
    return planned.completeAsync(() -> untilCancelled.over(() -> plan(ddl, snapshot)), planner);
  }

  private static Statement.Ddl plan(Statement.Ddl ddl, Snapshot snapshot) {
    Catalog catalog = catalogFor(ddl, snapshot);
    // A blocked view has missed nothing, so its next version may keep all its state.
    List<ViewError> errors =
        ((EpochSnapshot) snapshot)
            .committed().errors().stream().filter(error -> !error.blocks()).toList();
    Statement.Ddl planned =
        NewViews.compile(
            StateReuse.plan(ddl, catalog, snapshot.shardCount(), errors),
            catalog,
            snapshot.shardCount());

    checkCompiles(planned, catalog, snapshot);
    return planned;
  }

  /** A source that starts at its log's end must not miss what is sent after its CREATE returns. */
  private CompletableFuture<Void> awaitStarts(Statement.Ddl ddl) {
    Set<String> names = new HashSet<>();
    for (Statement.Ddl part : ddl.parts()) {
      if (part instanceof Statement.Create(Relation.Source source, _, _)
          && source.startsAtLatest()) {
        names.add(source.name());
      } else if (part instanceof Statement.Rename rename && names.remove(rename.name())) {
        names.add(rename.newName());
      }
    }
    if (names.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    // From here on they go by id, since other sessions may rename them meanwhile.
    List<RelationId> ids =
        cluster.newest().catalog().sources().stream()
            .filter(source -> !source.building() && names.contains(source.name()))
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
