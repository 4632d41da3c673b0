package io.tidemark.coordinator.epochs;

import io.tidemark.connectors.SourceMonitor;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.CommitLogRecord;
import io.tidemark.plan.NeededDeletes;
import io.tidemark.plan.Relation;
import io.tidemark.plan.SourceGaps;
import io.tidemark.plan.Statement;
import io.tidemark.plan.Upserts;
import io.tidemark.protocol.Command;
import io.tidemark.protocol.Outcome;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.runtime.Clock;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Holds each RESUME until the source's log has said what it still has, and then decides it. */
public final class Resumptions {
  private final Clock clock;
  private final ClusterState state;
  private final SourceWatch watch;
  private final Consumer<CommitLogRecord> log;

  /** When each request first came, by the wall clock. */
  private final Map<CommitLogRecord.Submitted, Long> held = new LinkedHashMap<>();

  public Resumptions(
      Clock clock, ClusterState state, SourceWatch watch, Consumer<CommitLogRecord> log) {
    this.clock = clock;
    this.state = state;
    this.watch = watch;
    this.log = log;
  }

  /** Takes a request if it is a RESUME, and returns whether it is. */
  public boolean take(CommitLogRecord.Submitted request) {
    if (resumesIn(request).isEmpty()) {
      return false;
    }
    held.putIfAbsent(request, clock.wallMillis());
    step();
    return true;
  }

  /** Logs the requests that can be decided. */
  public void step() {
    for (CommitLogRecord.Submitted request : List.copyOf(held.keySet())) {
      CommitLogRecord decision =
          decideAll(request, held.merge(request, clock.wallMillis(), Math::min));
      if (decision != null) {
        held.remove(request);
        log.accept(decision);
        SourceWatch.sourcesOf(state.history().newestCatalog()).stream()
            .filter(source -> resumesIn(request).contains(source.name()))
            .forEach(source -> watch.endTrial(source.id()));
      }
    }
  }

  /** Decides each RESUME of a transaction as if it had come alone. */
  private @Nullable CommitLogRecord decideAll(CommitLogRecord.Submitted request, long sinceMillis) {
    if (!(request.command() instanceof Command.Define(Statement.Steps transaction))) {
      return decide(request, sinceMillis);
    }
    List<Statement.Step> steps = new ArrayList<>();
    for (Statement.Step step : transaction.steps()) {
      CommitLogRecord decision = decide(asking(request, step.ddl()), sinceMillis);
      switch (decision) {
        case CommitLogRecord.Submitted _ -> steps.add(step);
        case CommitLogRecord.SkipGaps skip ->
            steps.add(new Statement.Step(step.ddl(), step.firstId(), step.idCount(), skip.gaps()));
        case null, default -> {
          return decision;
        }
      }
    }
    return asking(request, new Statement.Steps(transaction.token(), steps, transaction.writes()));
  }

  private static CommitLogRecord.Submitted asking(
      CommitLogRecord.Submitted request, Statement.Ddl ddl) {
    return new CommitLogRecord.Submitted(request.gateway(), request.id(), new Command.Define(ddl));
  }

  /** Returns the names of the sources that a request resumes. */
  private static List<String> resumesIn(CommitLogRecord.Submitted request) {
    return request.command() instanceof Command.Define(Statement.Ddl ddl)
        ? ddl.parts().stream()
            .flatMap(part -> Stream.ofNullable(resumeIn(asking(request, part))))
            .map(Statement.PauseSource::name)
            .toList()
        : List.of();
  }

  private @Nullable CommitLogRecord decide(CommitLogRecord.Submitted request, long sinceMillis) {
    Statement.PauseSource resume = resumeIn(request);
    if (resume == null
        || !(state.history().newestCatalog().find(resume.name()).orElse(null)
            instanceof Relation.Source source)) {
      return request;
    }
    SourceProgress progress = state.history().latest().sources().get(source.id());
    if (!resume.skipsGaps() && missesDeletes(state.whyStopped(source.id()))) {
      // A longer retention would let the trial pass, but brings no delete back.
      return refusal(
          request,
          "source %s cannot go on: %s".formatted(source.name(), state.whyStopped(source.id())));
    }
    if (progress == null
        || !(resume.skipsGaps()
            || Backfills.hasPublishedReader(state.history().newestCatalog(), source.id()))) {
      // Its first view decides where it goes on.
      return request;
    }
    if (watch.isUnreachable(source.id())) {
      return resume.skipsGaps()
          ? refusal(
              request,
              "source %s cannot be reached, so what it has lost is not known"
                  .formatted(source.name()))
          : request;
    }
    SourceMonitor.Found found = watch.found(source.id());
    if (found == null || found.askedMillis() < sinceMillis) {
      return null;
    }
    if (!found.identity().equals(progress.identity())) {
      return refusal(
          request,
          "the topic of source %s was deleted and created again; create a new source"
              .formatted(source.name()));
    }
    if (!source.paused() && state.whyStopped(source.id()) == null) {
      return request;
    }
    long[] offsets = source.gaps().past(progress.offsets());
    List<Integer> gone = Offsets.behind(offsets, found.starts());
    if (resume.skipsGaps()) {
      return skipGaps(request, source, progress, found);
    }
    if (!gone.isEmpty()) {
      return refusal(
          request,
          "unread events of source %s are gone from partitions %s; RESUME WITH (history = 'available') goes on without them"
              .formatted(source.name(), gone));
    }
    return state.whyStopped(source.id()) == null ? request : tryReading(request, source, progress);
  }

  /**
   * Kafka does not say which records compaction has removed, so that gap covers all unread ones.
   */
  private @Nullable CommitLogRecord skipGaps(
      CommitLogRecord.Submitted request,
      Relation.Source source,
      SourceProgress progress,
      SourceMonitor.Found found) {
    boolean compacted = missesDeletes(state.whyStopped(source.id()));
    if (!compacted && Upserts.feed(source) && found.cleanup().compacts()) {
      TrialRead trial = watch.trial(source, progress);
      if (!trial.isOver()) {
        return null;
      }
      compacted = missesDeletes(trial.failure().orElse(null));
    }
    long[] offsets = source.gaps().past(progress.offsets());
    SourceGaps gaps =
        new SourceGaps(
            Offsets.gaps(offsets, found.starts()),
            clock.wallMillis(),
            compacted
                ? Offsets.gaps(Offsets.later(offsets, found.starts()), found.ends())
                : List.of());
    return new CommitLogRecord.SkipGaps(request, source.id(), gaps);
  }

  private static boolean missesDeletes(@Nullable String failure) {
    return failure != null && failure.contains(NeededDeletes.MAY_BE_GONE);
  }

  private @Nullable CommitLogRecord tryReading(
      CommitLogRecord.Submitted request, Relation.Source source, SourceProgress progress) {
    TrialRead trial = watch.trial(source, progress);
    if (!trial.isOver()) {
      return null;
    }
    return trial
        .failure()
        .map(reason ->
            refusal(request, "source %s cannot go on: %s".formatted(source.name(), reason)))
        .orElse(request);
  }

  private static CommitLogRecord refusal(CommitLogRecord.Submitted request, String reason) {
    return new CommitLogRecord.Administered(
        request.gateway(),
        request.id(),
        null,
        new Outcome.Failed(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, reason));
  }

  private static Statement.@Nullable PauseSource resumeIn(CommitLogRecord.Submitted request) {
    return request.command() instanceof Command.Define(Statement.PauseSource resume)
            && !resume.paused()
        ? resume
        : null;
  }
}
