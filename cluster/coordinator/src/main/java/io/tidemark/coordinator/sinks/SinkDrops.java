package io.tidemark.coordinator.sinks;

import static java.util.Objects.requireNonNull;

import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.plan.catalog.AccessChange;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Sink;
import io.tidemark.plan.catalog.SinkProgress;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.ddl.StepRunner;
import io.tidemark.plan.ddl.Transactions;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a statement from dropping sinks that have yet to send what was committed before it. To
 * pause a sink is to say that its changes may go.
 */
record SinkDrops(
    ClusterState state, SliceReports reports, BacklogLimits limits, SinkHandovers handovers) {
  private static final Logger LOG = LoggerFactory.getLogger(SinkDrops.class);

  /** A sink, as a transaction leaves it just before it drops it. */
  record Doomed(RelationId origin, Relation relation, boolean handsOver) {}

  /** Finds the sinks that some DDL would drop now, by whatever statement or cascade. */
  List<Doomed> doomedBy(Statement.Ddl ddl) {
    List<Doomed> doomed = new ArrayList<>();
    Map<RelationId, RelationId> versions = new TreeMap<>();
    Catalog newest = state.history().newestCatalog();
    for (SinkProgress progress : state.history().latest().sinks()) {
      progress.versionIn(newest).ifPresent(version -> versions.put(progress.origin(), version));
    }
    if (versions.isEmpty() || ddl.parts().stream().noneMatch(SinkDrops::drops)) {
      return doomed;
    }
    Statement.Ddl whole = ddl instanceof Statement.Steps steps ? steps.unwrapped() : ddl;
    try {
      if (whole instanceof Statement.Steps transaction) {
        StepRunner runner = new StepRunner(newest, List.of(), false);
        for (Statement.Step step : transaction.steps()) {
          Catalog before = runner.catalog();
          runner.run(step);
          follow(versions, before, runner.catalog(), doomed);
        }
      } else {
        follow(versions, newest, Transactions.applyAtOnce(newest, whole, List.of()), doomed);
      }
      Set<String> takenOver =
          new OutputStarts(newest, ddl.parts())
              .newSinks().stream()
                  .filter(sink -> !sink.hasSnapshot())
                  .map(Sink::topic)
                  .collect(Collectors.toSet());
      doomed.replaceAll(each ->
          new Doomed(
              each.origin, each.relation, takenOver.contains(Sink.of(each.relation).topic())));
    } catch (RuntimeException _) {
      // It gets this error when it runs.
    }
    return doomed;
  }

  private static boolean drops(Statement.Ddl ddl) {
    return ddl instanceof Statement.Drop
        || ddl instanceof AccessChange.DropOwned
        || ddl instanceof AccessChange.DropSchemas;
  }

  private static void follow(
      Map<RelationId, RelationId> versions, Catalog before, Catalog after, List<Doomed> doomed) {
    versions.replaceAll(
        (_, id) -> after.find(id).isPresent() ? id : after.successorOf(id).orElse(id));
    for (var sink : List.copyOf(versions.keySet())) {
      RelationId id = requireNonNull(versions.get(sink));
      if (after.find(id).isEmpty()) {
        doomed.add(new Doomed(sink, before.get(id), false));
        versions.remove(sink);
      }
    }
  }

  /** Returns why a sink must not be dropped yet, by a statement that came after an epoch. */
  Optional<String> objection(Doomed doomed, long epoch) {
    Sink sink = Sink.of(doomed.relation);
    return progressOf(doomed)
        .filter(progress -> !doomed.relation.building() && !sink.isPaused())
        .filter(progress -> progress.stop() == null && owes(progress, epoch))
        .filter(progress -> !failsAtItsSnapshot(progress))
        .map(progress ->
            doomed.handsOver
                ? whyNoHandover(sink, progress)
                : "%s; try again once it has, or first run ALTER SINK %s PAUSE to give them up"
                    .formatted(debtOf(sink, progress), doomed.relation.qualifiedName().quoted()));
  }

  /** A paused sink hands nothing over, so that is no way on here. */
  private String whyNoHandover(Sink sink, SinkProgress progress) {
    CommittedEpoch latest = state.history().latest();
    return handovers
        .obstacle(progress, state.history().catalogOf(latest), latest)
        .orElseGet(() -> debtOf(sink, progress) + "; try again once it has");
  }

  private String debtOf(Sink sink, SinkProgress progress) {
    return "sink \"%s\" has yet to send the changes after epoch %d, which a drop would discard%s"
        .formatted(
            sink.name(),
            reports.sentEpoch(progress),
            reports.errorOf(progress).map(" (%s)"::formatted).orElse(""));
  }

  /** Its topic has never been whole, as when the brokers were mistyped. */
  private boolean failsAtItsSnapshot(SinkProgress progress) {
    return progress.unsentBuilds().containsKey(progress.origin())
        && reports.errorOf(progress).isPresent();
  }

  private boolean owes(SinkProgress progress, long epoch) {
    // The span of one that waits may never end, and need not if it is empty.
    boolean hasNothing =
        reports.hasAll(progress) && reports.backlogBytes(progress) == 0 && !limits.folds(progress);
    return reports.sentEpoch(progress)
        < (hasNothing ? Math.min(epoch, progress.lastEpochBeforeOpenSpan()) : epoch);
  }

  /** Logs what is lost with a sink. */
  void note(Doomed doomed, long epoch) {
    progressOf(doomed)
        .filter(progress -> !doomed.relation.building() && owes(progress, epoch))
        .ifPresent(progress ->
            LOG.warn(
                "Dropping sink {} discards its changes after epoch {}, {} bytes",
                doomed.relation.name(),
                reports.sentEpoch(progress),
                reports.backlogBytes(progress)));
  }

  private Optional<SinkProgress> progressOf(Doomed doomed) {
    return state.history().latest().sinks().stream()
        .filter(progress -> progress.origin().equals(doomed.origin))
        .findAny();
  }
}
