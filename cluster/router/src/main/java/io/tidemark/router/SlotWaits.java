package io.tidemark.router;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SecretOptions;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.progress.SlotState;
import io.tidemark.plan.source.SourceFailure;
import io.tidemark.plan.state.RelationStatus.HalfApplied;
import io.tidemark.plan.upstream.SlotOptions;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.runtime.Loop;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Waits for PostgreSQL sources. It belongs to the client's loop. */
record SlotWaits(Visibility visibility, WakeUp wakeUp, Loop loop) {
  private static final Duration BETWEEN_WAKE_UPS = Duration.ofMillis(50);

  /** PostgreSQL makes a slot only once its open transactions have ended. */
  private static final Duration FOR_FIRST_SLOT = Duration.ofSeconds(10);

  /** Completes once later queries see all transactions before a position. Cancel it to stop. */
  CompletableFuture<Void> forLsn(AwaitedSource awaited, long lsn) {
    return await(epoch -> {
      Relation.Source source = awaited.in(epoch);
      if (!SlotOptions.areIn(source)) {
        throw new SqlException(
            SqlState.WRONG_OBJECT_TYPE,
            "\"%s\" is not a PostgreSQL source".formatted(source.name()));
      }
      // What it has read may be of another server than the position, as after a failover.
      requireRunning(source, epoch);
      return isVisible(source, lsn, epoch.committed())
          && awaited.wasCalledBefore(
              requireNonNull(epoch.sources().get(source.id())).sightedMillis());
    });
  }

  /** Completes once the sources that some DDL has created or copies anew have their slots. */
  CompletableFuture<Void> forSnapshots(
      Statement.Ddl ddl, Snapshot after, CompletableFuture<?> cancel) {
    CompletableFuture<Void> all = CompletableFuture.completedFuture(null);
    for (Statement.Ddl part : ddl.parts()) {
      List<RelationId> ids =
          switch (part) {
            case Statement.Create(Relation.Source source, _, _) when SlotOptions.areIn(source) ->
                after.catalog().find(source.qualifiedName()).map(Relation::id).stream().toList();
            case Statement.PauseSource resume when resume.newOwner() != null ->
                after.catalog().find(resume.name()).map(Relation::id).stream().toList();
            default -> List.of();
          };
      for (RelationId id : ids) {
        all = all.thenCompose(_ -> forSnapshot(id, part instanceof Statement.Create, cancel));
      }
    }
    return all;
  }

  private CompletableFuture<Void> forSnapshot(
      RelationId id, boolean isFirst, CompletableFuture<?> cancel) {
    CompletableFuture<Void> result =
        await(epoch -> {
          if (!(epoch.catalog().find(id).orElse(null) instanceof Relation.Source source)
              || !SlotOptions.areIn(source)
              || source.paused()) {
            return true;
          }
          requireRunning(source, epoch);
          SecretOptions.missingFrom(source.options())
              .ifPresent(reason -> {
                throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "source \"%s\" cannot take its snapshot yet: %s"
                        .formatted(source.name(), reason));
              });
          return isVisible(
              source,
              SlotState.of(epoch.sources().get(id)).tables().values().stream()
                  .mapToLong(SlotState.CopiedTable::since)
                  .min()
                  .orElse(0),
              epoch.committed());
        });
    if (isFirst) {
      loop.execute(() -> loop.schedule(FOR_FIRST_SLOT, () -> result.complete(null)));
    }
    var _ =
        cancel.thenRun(() ->
            result.completeExceptionally(
                new SqlException(
                    SqlState.STATEMENT_COMPLETION_UNKNOWN,
                    "the change is recorded, and the source goes on with its snapshot")));
    return result;
  }

  static boolean isVisible(Relation.Source source, long lsn, CommittedEpoch epoch) {
    SlotState state = SlotState.of(epoch.sources().get(source.id()));
    Optional<HalfApplied> half = epoch.halfOf(source.id());
    return half.map(HalfApplied::wholeSnapshot).orElse(state.snapshot())
            == SlotOptions.of(source).snapshot()
        && half.map(HalfApplied::wholeOffset).orElse(state.offset()) - state.shift() >= lsn;
  }

  private static void requireRunning(Relation.Source source, EpochSnapshot epoch) {
    String stopped = epoch.committed().stoppedSources().get(source.id());
    if (stopped != null) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "source \"%s\" has stopped: %s"
              .formatted(source.name(), SourceFailure.fromStored(stopped).messageFor(source)));
    }
  }

  private CompletableFuture<Void> await(Predicate<EpochSnapshot> condition) {
    CompletableFuture<Void> result = visibility.await(condition, null);
    loop.execute(() -> keepAwake(result));
    return result;
  }

  /** A position that moves without any change does not end the cluster's rest. */
  private void keepAwake(CompletableFuture<Void> result) {
    if (!result.isDone()) {
      wakeUp.askIfDue();
      loop.schedule(BETWEEN_WAKE_UPS, () -> keepAwake(result));
    }
  }
}
