package io.tidemark.coordinator.builds;

import io.tidemark.coordinator.state.CommitLogRecord;
import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.KeptState;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.Outcome;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlState;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Sees to it that what allowed a replacement still holds at its switch. The old version runs on in
 * the epochs that are under way when a build is found ready, and while its transaction writes, so
 * each of those is checked before it commits. It lasts for one generation.
 */
final class SwitchGuard {
  private final Consumer<CommitLogRecord> log;
  private final Set<RelationId> switched = new HashSet<>();
  private final Set<RelationId> failed = new HashSet<>();

  SwitchGuard(Consumer<CommitLogRecord> log) {
    this.log = log;
  }

  /**
   * Returns why a build must not be published right after an epoch. Every check that a later epoch
   * can turn belongs here.
   */
  private static Optional<String> objection(Catalog catalog, Build build, CommittedEpoch epoch) {
    return spoiltState(catalog, build, epoch.errors())
        .or(() -> new MoveChecks(catalog, build, epoch).objection())
        .or(() -> SinkBuilds.objection(catalog, build, epoch));
  }

  /** Notes that the record which publishes a build is in the log, or on its way there. */
  void switching(RelationId build) {
    switched.add(build);
  }

  boolean hasFailed(RelationId build) {
    return failed.contains(build);
  }

  /**
   * Returns why an epoch must be rolled back, if it is too late to just fail a build that it has an
   * objection to. It then runs again with the new version, or without the build's writes.
   *
   * @param written the builds whose transactions' writes are in the epoch
   */
  Optional<String> whyRollBack(Catalog catalog, CommittedEpoch epoch, List<RelationId> written) {
    for (Build build : catalog.builds()) {
      if (switched.contains(build.id()) || written.contains(build.id())) {
        Optional<String> reason = objection(catalog, build, epoch);
        if (reason.isPresent()) {
          fail(build, reason.get());
          return reason;
        }
      }
    }
    switched.addAll(written);
    return Optional.empty();
  }

  /**
   * Fails the builds whose state is spoilt in an epoch that is committing. The failure follows the
   * commit in the log, so a statement that is run again knows of the row.
   */
  void review(Catalog catalog, List<RelationStatus> errors) {
    List<RelationId> builds = catalog.builds().stream().map(Build::id).toList();
    switched.retainAll(builds);
    failed.retainAll(builds);
    for (Build build : catalog.builds()) {
      spoiltState(catalog, build, errors).ifPresent(reason -> fail(build, reason));
    }
  }

  private void fail(Build build, String reason) {
    if (!switched.contains(build.id()) && failed.add(build.id())) {
      log.accept(
          new CommitLogRecord.FinishBuild(
              build.id(), new Outcome.Failed(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, reason)));
    }
  }

  private static Optional<String> spoiltState(
      Catalog catalog, Build build, List<RelationStatus> errors) {
    return build.views(catalog).stream()
        .map(Relation.View::inheritance)
        .flatMap(Stream::<KeptState>ofNullable)
        .flatMap(state -> state.spoiltBy(errors).stream())
        .findFirst()
        .map(error ->
            "the new version cannot keep its state, since a row has failed meanwhile: %s; run the statement again"
                .formatted(error.in(catalog.get(error.view()).name()).getMessage()));
  }
}
