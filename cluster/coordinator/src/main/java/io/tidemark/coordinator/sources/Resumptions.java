package io.tidemark.coordinator.sources;

import io.tidemark.connectors.MirrorCheck;
import io.tidemark.connectors.SourceMonitor;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.CommitLogRecord;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.KeyOrder;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.plan.ddl.Transactions;
import io.tidemark.plan.source.EventOffset;
import io.tidemark.plan.source.SourceFailure;
import io.tidemark.plan.source.SourceGaps;
import io.tidemark.plan.source.WayOn;
import io.tidemark.protocol.Command;
import io.tidemark.protocol.Outcome;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.runtime.Clock;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Holds each RESUME until the source's log has said what it still has, and then decides it. */
public final class Resumptions {
  private static final Verdict GO_ON = new GoOn(null);

  private final Clock clock;
  private final LongSupplier agreedMillis;
  private final ClusterState state;
  private final SourceWatch watch;
  private final Consumer<CommitLogRecord> log;

  /** When each request first came, by the wall clock. */
  private final Map<CommitLogRecord.Submitted, Long> held = new LinkedHashMap<>();

  public Resumptions(
      Clock clock,
      LongSupplier agreedMillis,
      ClusterState state,
      SourceWatch watch,
      Consumer<CommitLogRecord> log) {
    this.clock = clock;
    this.agreedMillis = agreedMillis;
    this.state = state;
    this.watch = watch;
    this.log = log;
  }

  /** What comes of one RESUME. */
  private sealed interface Verdict {}

  private record Wait() implements Verdict {}

  private record GoOn(@Nullable SourceGaps skipping) implements Verdict {}

  private record Follow(String mirrors) implements Verdict {}

  private record Refuse(String reason) implements Verdict {}

  /** Takes a request if it has a RESUME, and returns whether it has. */
  public boolean take(CommitLogRecord.Submitted request) {
    if (!(request.command() instanceof Command.Define define)
        || define.ddl().parts().stream().noneMatch(Resumptions::isResume)) {
      return false;
    }
    held.putIfAbsent(request, clock.wallMillis());
    step();
    return true;
  }

  /** Logs the requests that can be decided. */
  public void step() {
    for (CommitLogRecord.Submitted request : List.copyOf(held.keySet())) {
      Statement.Steps transaction = asTransaction(((Command.Define) request.command()).ddl());
      CommitLogRecord decision =
          decideAll(request, transaction, held.merge(request, clock.wallMillis(), Math::min));
      if (decision != null) {
        held.remove(request);
        log.accept(decision);
        transaction.steps().stream()
            .flatMap(step -> resumedBy(step, transaction).stream())
            .forEach(source -> watch.endTrial(source.id()));
      }
    }
  }

  /** Ties a lone RESUME to the source that it is decided for, which may yet lose its name. */
  private Statement.Steps asTransaction(Statement.Ddl ddl) {
    Catalog catalog = state.history().newestCatalog();
    return ddl instanceof Statement.Steps transaction
        ? transaction
        : new Statement.Steps(0, List.of(Transactions.step(catalog, ddl, catalog)), false);
  }

  /** Decides each RESUME of a transaction as if it had come alone. */
  private @Nullable CommitLogRecord decideAll(
      CommitLogRecord.Submitted request, Statement.Steps transaction, long sinceMillis) {
    List<Statement.Step> steps = new ArrayList<>();
    for (Statement.Step step : transaction.steps()) {
      Verdict verdict =
          resumedBy(step, transaction)
              .map(source ->
                  shown(
                      tryToDecide((Statement.PauseSource) step.ddl(), source, sinceMillis), source))
              .orElse(GO_ON);
      switch (verdict) {
        case GoOn(var gaps) -> steps.add(gaps == null ? step : step.skipping(gaps));
        case Follow(String mirrors) ->
            steps.add(step.with(((Statement.PauseSource) step.ddl()).following(mirrors)));
        case Refuse(String reason) -> {
          return new CommitLogRecord.Administered(
              request.gateway(),
              request.id(),
              null,
              new Outcome.Failed(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, reason));
        }
        case Wait _ -> {
          return null;
        }
      }
    }
    Command.Define sent = (Command.Define) request.command();
    return new CommitLogRecord.Submitted(
        request.gateway(),
        request.id(),
        new Command.Define(transaction.with(steps), sent.author(), sent.locks()));
  }

  private static Verdict shown(Verdict verdict, Relation.Source source) {
    return verdict instanceof Refuse(String reason)
        ? new Refuse(WayOn.shown(reason, source))
        : verdict;
  }

  /** Returns the source that a step resumes, unless its own transaction creates that. */
  private Optional<Relation.Source> resumedBy(Statement.Step step, Statement.Steps transaction) {
    return step.targets().values().stream()
        .filter(id -> isResume(step.ddl()) && id.value() < transaction.steps().getFirst().firstId())
        .flatMap(id -> state.history().newestCatalog().find(id).stream())
        .filter(Relation.Source.class::isInstance)
        .map(source -> asChanged((Relation.Source) source, transaction))
        .findAny();
  }

  /**
   * Returns a source as it will read after its transaction, which may remove the cause of a stop.
   */
  private static Relation.Source asChanged(Relation.Source committed, Statement.Steps transaction) {
    Relation.Source source = committed;
    for (Statement.Step step : transaction.steps()) {
      Relation.Source changed =
          switch (step.ddl()) {
            case Statement.ReconnectSource change -> change.source();
            case Statement.WidenColumns(Relation.Source wider, _, _, _) -> wider;
            case Statement.AddColumns(Relation.Source wider, _) -> wider;
            default -> source;
          };
      if (changed.id().equals(source.id())) {
        source =
            source.withOptions(changed.options()).widened(changed.columns(), changed.defaults());
      }
    }
    return source;
  }

  private static boolean isResume(Statement.Ddl ddl) {
    return ddl instanceof Statement.PauseSource pause && !pause.paused();
  }

  /** Trials run a connector's code, whose failure must not end the leader. */
  private Verdict tryToDecide(
      Statement.PauseSource resume, Relation.Source source, long sinceMillis) {
    try {
      return decide(resume, source, sinceMillis);
    } catch (RuntimeException | StackOverflowError e) {
      return new Refuse("source %s cannot go on: %s".formatted(source.name(), e));
    }
  }

  private Verdict decide(Statement.PauseSource resume, Relation.Source source, long sinceMillis) {
    if (resume.reject() != null) {
      return reject(source, resume.reject());
    }
    SourceProgress progress = state.history().latest().sources().get(source.id());
    Verdict ofMirror =
        resume.mirror() == null || progress == null ? null : followMirror(resume, source, progress);
    if (ofMirror != null) {
      return ofMirror;
    }
    if (outlastsTrial(state.failureOf(source.id()), resume, source, progress)) {
      return new Refuse(
          "source %s cannot go on: %s".formatted(source.name(), state.whyStopped(source.id())));
    }
    if (progress == null
        || !(resume.skipsGaps()
            || state.history().newestCatalog().hasPublishedReader(source.id()))) {
      // Its first view decides where it goes on.
      return GO_ON;
    }
    if (watch.isUnreachable(source.id())) {
      if (!resume.skipsGaps()) {
        return GO_ON;
      }
      // One look fails whenever a partition changes its leader.
      return clock.wallMillis() - sinceMillis < SourceWatch.FIRST_ANSWER.toMillis()
          ? new Wait()
          : new Refuse(
              "source %s cannot be reached, so what it has lost is not known"
                  .formatted(source.name()));
    }
    SourceMonitor.Found found = watch.found(source.id());
    if (found == null || found.askedMillis() < sinceMillis) {
      return new Wait();
    }
    if (!found.identity().equals(progress.identity())) {
      return new Refuse(
          "source %s cannot go on: %s".formatted(source.name(), WayOn.inOtherTopic()));
    }
    if (SourceState.standstillOf(source, state) == null) {
      return GO_ON;
    }
    long[] offsets = source.gaps().past(progress.offsets());
    List<Integer> gone = History.of(found).partitionsLacking(offsets);
    String outdated = OutdatedRows.refusal(source, progress, gone);
    if (outdated != null
        && Upserts.feed(source)
        && !state.history().newestCatalog().hasPublishedReader(source.id())) {
      return new Refuse(outdated);
    }
    SourceFailure stopped = state.failureOf(source.id());
    // No gap lets a source pass a bad event.
    if (resume.skipsGaps() && (stopped == null || stopped.event() == null || !gone.isEmpty())) {
      return skipGaps(source, progress, found);
    }
    if (!gone.isEmpty()) {
      return new Refuse(
          "unread events of source %s are gone from partitions %s; %s"
              .formatted(source.name(), gone, WayOn.pastGap()));
    }
    // Where no second reader can make a trial, the source stops again if the cause is still there.
    return stopped == null || watch.hasOneReader(source)
        ? GO_ON
        : tryReading(resume, source, progress, found, stopped.event());
  }

  /**
   * Returns whether a stop still holds, although a trial may pass. A longer retention brings no
   * delete back, and a reader does not know the keys' partitions.
   */
  private static boolean outlastsTrial(
      @Nullable SourceFailure stop,
      Statement.PauseSource resume,
      Relation.Source source,
      @Nullable SourceProgress progress) {
    return (stop != null && stop.kind() == SourceFailure.Kind.KEY_MOVED)
        ? !KeyOrder.isByRecordTime(source)
        : !resume.skipsGaps() && missesRecords(stop) && !skipsMissingOffsets(source, progress);
  }

  /** Returns null if the topic is the one that the source has been reading. */
  private @Nullable Verdict followMirror(
      Statement.PauseSource resume, Relation.Source source, SourceProgress progress) {
    Relation.Source committed = (Relation.Source) state.history().newestCatalog().get(source.id());
    boolean isStopped = state.whyStopped(source.id()) != null;
    boolean isRedirected = !committed.options().equals(source.options());
    if (isRedirected && SourceState.standstillOf(committed, state) == null) {
      return new Refuse(
          "source %s may still be reading, so commit its new options before the RESUME"
              .formatted(source.name()));
    }
    if (!isRedirected && !isStopped && watch.isReading(source, progress)) {
      return null;
    }
    // The planner is about to stop it, which would undo an earlier RESUME.
    boolean isDue = isStopped || isRedirected || watch.isUnreachable(source.id());
    return switch (watch.compareMirror(source, progress)) {
      case null -> new Wait();
      case MirrorCheck.SameTopic _ -> null;
      case MirrorCheck.Follows(String option) -> isDue ? new Follow(option) : new Wait();
      case MirrorCheck.Unproven(String option, _) when resume.skipsGaps() ->
          isDue ? new Follow(option) : new Wait();
      case MirrorCheck.Unproven(_, String reason) ->
          new Refuse(
              "source %s cannot go on: %s; %s"
                  .formatted(source.name(), reason, WayOn.intoUnprovenMirror()));
      case MirrorCheck.Doubted(String reason) ->
          new Refuse("source %s cannot go on: %s".formatted(source.name(), reason));
    };
  }

  /** Makes no trial, which bad events in two partitions would each fail for the other. */
  private Verdict reject(Relation.Source source, EventOffset event) {
    SourceFailure failure = state.failureOf(source.id());
    return failure != null && event.equals(failure.event())
        ? GO_ON
        : new Refuse(
            "source %s has not stopped at the event %s%s"
                .formatted(source.name(), event, failure == null ? "" : ": " + failure.message()));
  }

  /**
   * Kafka does not say which records compaction has removed, so that gap covers all unread ones.
   */
  private Verdict skipGaps(
      Relation.Source source, SourceProgress progress, SourceMonitor.Found found) {
    boolean compacted = missesRecords(state.failureOf(source.id()));
    if (!compacted && found.cleanup().compacts() && !watch.hasOneReader(source)) {
      TrialRead trial = watch.trial(source, progress, _ -> true);
      if (!trial.isOver(found.ends())) {
        return new Wait();
      }
      compacted = missesRecords(trial.failure());
    }
    long[] offsets = source.gaps().past(progress.offsets());
    // A time that lies ahead would excuse all gaps until then.
    long nowMillis = Math.min(clock.wallMillis(), agreedMillis.getAsLong());
    SourceGaps gaps =
        new SourceGaps(
            History.of(found).goneAfter(offsets),
            // A loss that the trial has not reached is not accepted, so the source stops there.
            compacted ? nowMillis : source.gaps().acceptedMillis(),
            Stream.concat(
                    compacted
                        ? Offsets.gaps(History.of(found).readableFrom(offsets), found.ends())
                            .stream()
                        : Stream.empty(),
                    unprovenRecords(source, progress, found))
                .toList());
    return new GoOn(gaps);
  }

  /** Returns the last records read that have expired, and that others may have replaced unseen. */
  private Stream<SourceGaps.Gap> unprovenRecords(
      Relation.Source source, SourceProgress progress, SourceMonitor.Found found) {
    return watch.keeper(source.id()).unproven(progress).stream()
        .filter(gap -> History.of(found).logStarts()[gap.partition()] == gap.to());
  }

  /** Returns whether the source's option may take it past a gap, which a trial then shows. */
  private static boolean skipsMissingOffsets(
      Relation.Source source, @Nullable SourceProgress progress) {
    return SourceGaps.SKIP.equals(source.options().get(SourceGaps.MISSING_OFFSETS))
        && progress != null
        && !progress.connector().mayBeCompacted();
  }

  private static boolean missesRecords(@Nullable SourceFailure failure) {
    return failure != null && failure.kind() == SourceFailure.Kind.RECORDS_GONE;
  }

  private Verdict tryReading(
      Statement.PauseSource resume,
      Relation.Source source,
      SourceProgress progress,
      SourceMonitor.Found found,
      @Nullable EventOffset event) {
    // Another partition's bad event must not bar the way: only a stop at it lets it be rejected.
    TrialRead trial = watch.trial(source, progress, p -> event == null || p == event.partition());
    if (!trial.isOver(found.ends())) {
      return new Wait();
    }
    SourceFailure failure = trial.failure();
    if (resume.skipsGaps() && (failure == null || missesRecords(failure))) {
      return skipGaps(source, progress, found);
    }
    return failure == null || endsOneOfSeveralStops(source, failure)
        ? GO_ON
        : new Refuse("source %s cannot go on: %s".formatted(source.name(), failure.message()));
  }

  /**
   * Returns whether a transaction's options take a source from its stop to another at an event. To
   * refuse it would take them back, and each of the two errors would advise what the other refuses.
   */
  private boolean endsOneOfSeveralStops(Relation.Source changed, SourceFailure next) {
    Relation committed = state.history().newestCatalog().find(changed.id()).orElseThrow();
    SourceFailure stop = state.failureOf(changed.id());
    return next.event() != null
        && !changed.options().equals(((Relation.Source) committed).options())
        && (stop == null || !stop.message().equals(next.message()));
  }
}
