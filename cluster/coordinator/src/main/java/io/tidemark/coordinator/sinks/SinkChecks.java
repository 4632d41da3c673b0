package io.tidemark.coordinator.sinks;

import io.tidemark.connectors.Connectors;
import io.tidemark.connectors.SinkFailure;
import io.tidemark.connectors.SinkTarget;
import io.tidemark.coordinator.backup.BackupSupervisor;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.CommitLogRecord;
import io.tidemark.plan.catalog.BackupDefinition;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SecretOptions;
import io.tidemark.plan.catalog.Sink;
import io.tidemark.plan.catalog.SinkProgress;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.source.WayOn;
import io.tidemark.protocol.Command;
import io.tidemark.protocol.Outcome;
import io.tidemark.protocol.SinkPosition;
import io.tidemark.runtime.Clock;
import io.tidemark.types.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Holds CREATE and RESUME of a sink or a backup until its target has been asked, and DROP until its
 * sinks have sent what came before. It refuses some.
 */
public final class SinkChecks {
  /** Well within the time for which a gateway waits for an answer. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(10).toNanos();

  private final Clock clock;
  private final ClusterState state;
  private final Connectors connectors;
  private final BackupSupervisor backups;
  private final SinkDrops drops;
  private final Consumer<CommitLogRecord.Submitted> accept;
  private final Consumer<CommitLogRecord> log;
  private final Map<List<Long>, Held> held = new LinkedHashMap<>();

  private record Held(
      CommitLogRecord.Submitted request,
      long sinceNanos,
      long epoch,
      List<Check> checks,
      List<SinkDrops.Doomed> doomed) {}

  /** Comes to the reason for a refusal, if there is one. */
  private record Check(CompletableFuture<Optional<String>> answer, Optional<String> ifSilent) {
    static Check decided(Optional<String> refusal) {
      return new Check(CompletableFuture.completedFuture(refusal), refusal);
    }
  }

  public SinkChecks(
      Clock clock,
      ClusterState state,
      Connectors connectors,
      BackupSupervisor backups,
      SinkSupervisor sinks,
      Consumer<CommitLogRecord.Submitted> accept,
      Consumer<CommitLogRecord> log) {
    this.clock = clock;
    this.state = state;
    this.connectors = connectors;
    this.backups = backups;
    drops = sinks.drops();
    this.accept = accept;
    this.log = log;
  }

  /** Takes any request. One that has nothing to check is accepted at once. */
  public void take(CommitLogRecord.Submitted request) {
    held.computeIfAbsent(
        List.of(request.id().client(), request.id().sequence()), _ -> hold(request));
    step();
  }

  private Held hold(CommitLogRecord.Submitted request) {
    long epoch = state.history().latest().epoch();
    if (!(request.command() instanceof Command.Define define)) {
      return new Held(request, clock.nanos(), epoch, List.of(), List.of());
    }
    List<SinkDrops.Doomed> doomed = drops.doomedBy(define.ddl());
    List<Check> checks;
    try {
      checks = checksOf(define.ddl().parts(), doomed);
    } catch (RuntimeException | StackOverflowError e) {
      checks = List.of(Check.decided(Optional.of("the statement could not be checked: " + e)));
    }
    return new Held(request, clock.nanos(), epoch, checks, doomed);
  }

  /** Passes on the requests that can be decided. */
  public void step() {
    for (List<Long> id : List.copyOf(held.keySet())) {
      Held each = held.get(id);
      if (each != null
          && ((each.checks.stream().allMatch(check -> check.answer.isDone())
                  && unsent(each).isEmpty())
              || clock.nanos() - each.sinceNanos > PATIENCE_NANOS)) {
        held.remove(id);
        each.checks.stream()
            .flatMap(check -> check.answer.getNow(check.ifSilent).stream())
            .findFirst()
            .or(() -> unsent(each))
            .ifPresentOrElse(reason -> refuse(each.request, reason), () -> pass(each));
      }
    }
  }

  private Optional<String> unsent(Held request) {
    return request.doomed.stream()
        .flatMap(sink -> drops.objection(sink, request.epoch).stream())
        .findFirst();
  }

  private void pass(Held request) {
    request.doomed.forEach(sink -> drops.note(sink, request.epoch));
    accept.accept(request.request);
  }

  private void refuse(CommitLogRecord.Submitted request, String reason) {
    log.accept(
        new CommitLogRecord.Administered(
            request.gateway(),
            request.id(),
            null,
            new Outcome.Failed(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, reason)));
  }

  private List<Check> checksOf(List<Statement.Ddl> parts, List<SinkDrops.Doomed> doomed) {
    OutputStarts starts = new OutputStarts(state.history().newestCatalog(), parts);
    List<Check> checks = new ArrayList<>();
    for (BackupDefinition backup : starts.backups()) {
      checks.add(new Check(backups.refusalOf(backup, starts.catalog()), Optional.empty()));
    }
    for (Sink sink : starts.newSinks()) {
      List<String> others =
          state.history().latest().sinks().stream()
              .filter(other -> !other.hasLostChanges())
              .filter(
                  other -> doomed.stream().noneMatch(each -> each.origin().equals(other.origin())))
              .map(other -> other.identity().sink())
              .toList();
      // A sink may be created while its brokers are away. Its slices then ask before they send.
      checks.add(
          ask(
              connectors.target(sink).survey().thenApply(found -> found.objectionTo(sink, others)),
              Optional.empty()));
    }
    for (SinkProgress progress : state.history().latest().sinks()) {
      progress
          .versionIn(starts.catalog())
          .flatMap(starts::resumedSink)
          .ifPresent(sink -> checks.addAll(checkResume(sink, progress)));
    }
    return checks;
  }

  /**
   * Each slice of a restored sink checks its own position too, but none may go on unless all can.
   */
  private List<Check> checkResume(Sink sink, SinkProgress progress) {
    String lead = "sink %s cannot go on: ".formatted(sink.name());
    Optional<String> missing = SecretOptions.missingFrom(sink.options());
    if (missing.isPresent()) {
      return List.of(Check.decided(missing.map(lead::concat)));
    }
    SinkProgress.Identity identity = progress.identity();
    if (progress.hasLostChanges() || identity.earlierHistories().isEmpty()) {
      return List.of(
          Check.decided(
              Optional.ofNullable(progress.stop())
                  .filter(SinkProgress.Stop::forGood)
                  .map(stop -> shown(lead + stop.reason(), progress))));
    }
    List<String> slices =
        IntStream.range(0, sink.slices(state.placement().shards().size()))
            .mapToObj(identity::sliceName)
            .toList();
    Optional<String> ifSilent =
        Optional.of(lead + "it was restored, and its brokers do not say how far its topic has got");
    SinkTarget target = connectors.target(sink);
    Check ofPositions =
        ask(
            target
                .positions(slices)
                .thenApply(found -> conflictIn(found, progress).map(lead::concat)),
            ifSilent);
    if (sink.sharesTopic() || !awaitsFirstResume(progress)) {
      return List.of(ofPositions);
    }
    String remedy =
        shown(
            ". If another sink has taken its place since the backup, create it again on an empty topic. If none has, "
                + WayOn.bySharingTopic(),
            progress);
    return List.of(
        ofPositions,
        ask(
            target.doubtAboutEnd(slices).thenApply(doubt -> doubt.map(why -> lead + why + remedy)),
            ifSilent));
  }

  private String shown(String error, SinkProgress progress) {
    Catalog catalog = state.history().newestCatalog();
    return progress.versionIn(catalog).map(id -> WayOn.shown(error, catalog.get(id))).orElse(error);
  }

  private boolean awaitsFirstResume(SinkProgress progress) {
    Catalog catalog = state.history().newestCatalog();
    return progress
        .versionIn(catalog)
        .map(id -> Sink.of((Relation.View) catalog.get(id)).mayAwaitFirstResume())
        .orElse(true);
  }

  /** Takes the positions of all slices that have written a sink's topic, the latest last. */
  private Optional<String> conflictIn(
      SequencedMap<String, String> positions, SinkProgress progress) {
    SinkProgress.Identity identity = progress.identity();
    List<String> known =
        state.history().latest().sinks().stream().map(each -> each.identity().sink()).toList();
    // After several restores, it has stood still since the history in which it last wrote.
    long restoredEpoch = Collections.min(identity.earlierHistories().values());
    boolean isSucceeded = false;
    boolean hasGoneOn = false;
    for (Map.Entry<String, String> each : positions.entrySet()) {
      String sink = SinkProgress.Identity.sinkOf(each.getKey());
      SinkPosition position = SinkPosition.parse(each.getValue());
      if (!sink.equals(identity.sink())) {
        // One that was taking over when the backup was made goes on from this one's last epoch.
        boolean wasNeighbour =
            progress.dropped().stream().anyMatch(other -> other.identity().sink().equals(sink));
        long lastEpoch =
            wasNeighbour ? restoredEpoch : Math.min(restoredEpoch, progress.sentEpoch());
        isSucceeded |= !known.contains(sink) && position.epoch() > lastEpoch;
      } else if (position.conflictWith(identity).isPresent()) {
        return position.conflictWith(identity);
      } else {
        isSucceeded = false;
        restoredEpoch =
            Math.max(
                restoredEpoch, identity.earlierHistories().getOrDefault(position.history(), 0L));
        hasGoneOn |= position.history() == identity.history();
      }
    }
    return isSucceeded && !hasGoneOn
        ? Optional.of("its topic is ahead: a sink that the backup lacks has written to it since")
        : Optional.empty();
  }

  private static Check ask(
      CompletableFuture<Optional<String>> conflict, Optional<String> ifSilent) {
    return new Check(
        conflict.exceptionally(thrown -> {
          SinkFailure failure = SinkFailure.of(thrown);
          return failure.kind() == SinkFailure.Kind.PASSING
              ? ifSilent.map(reason -> reason + ": " + failure.getMessage())
              : Optional.ofNullable(failure.getMessage());
        }),
        ifSilent);
  }
}
