package io.tidemark.coordinator;

import static java.util.stream.Collectors.joining;

import io.tidemark.coordinator.epochs.EpochDriver;
import io.tidemark.coordinator.placement.PlacementLimits;
import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.TableLock;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.Incident.Cause;
import io.tidemark.protocol.Incident.Evidence;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Platform;
import io.tidemark.types.NodeId;
import io.tidemark.types.Stamp;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Measures for how long a commit has been due, and remembers why it has not come. */
final class CommitGaps {
  private final Clock clock;
  private final NodeId self;
  private final ClusterState state;
  private final WorkerHeartbeats workers;
  private long epoch;
  private long onTimeNanos;
  private long lookedNanos;
  private @Nullable Supplier<Cause> recovery;

  /**
   * The time since commits were last on time.
   *
   * @param stall why that is so long, or null if it is no stall
   * @param hasEnded whether they are on time again
   */
  record Gap(long millis, @Nullable Cause stall, boolean hasEnded) {}

  /**
   * Counts from the last commit of the leader before. If that rested, it counts from when the
   * leader fell silent, or else from the end of the rest.
   */
  CommitGaps(
      Platform platform,
      ClusterState state,
      WorkerHeartbeats workers,
      long nowMillis,
      Optional<Duration> leaderless,
      Absences absences) {
    clock = platform.clock();
    self = platform.network().self();
    this.state = state;
    this.workers = workers;
    CommittedEpoch latest = state.history().latest();
    epoch = latest.epoch();
    lookedNanos = clock.nanos();
    onTimeNanos = lookedNanos;
    if (epoch > 0) {
      long sinceNanos =
          TimeUnit.MILLISECONDS.toNanos(Math.max(0, nowMillis - latest.timeMicros() / 1000));
      onTimeNanos -=
          Math.max(
              Math.min(sinceNanos, leaderless.orElse(Duration.ZERO).toNanos()),
              sinceNanos - (latest.precedesRest() ? PlacementLimits.LONGEST_REST_NANOS : 0));
      // An election can be over before the last leader counts as silent, so this looks later.
      recovery = () -> election(absences);
    }
  }

  /** Until all could be heard, the evidence is the weaker, so that a fuller list replaces it. */
  private Cause election(Absences absences) {
    String names = absences.since(onTimeNanos).stream().map(NodeId::name).collect(joining(", "));
    return new Cause(
        absences.isInformed() ? Evidence.RECOVERY : Evidence.WAIT,
        "no coordinator led%s, until %s took over"
            .formatted(names.isEmpty() ? "" : " in the absence of " + names, self));
  }

  /** Takes a reason for which commits have stopped. The first one in a gap counts. */
  void noteRecovery(String reason) {
    if (recovery == null) {
      recovery = () -> new Cause(Evidence.RECOVERY, reason);
    }
  }

  /** Looks again, given the driver if epochs can commit. */
  Gap measure(@Nullable EpochDriver driver) {
    long now = clock.nanos();
    Stamp latest = state.history().latest().stamp();
    boolean hasRecovered = driver != null && latest.generation() == state.placement().generation();
    boolean isNoneDue =
        driver != null && driver.overdueNanos() == 0 && driver.proposed().equals(latest);
    boolean isOnTime = latest.epoch() != epoch || (hasRecovered && isNoneDue);
    long nanos = epoch == 0 ? 0 : now - onTimeNanos;
    Gap gap = new Gap(nanos / 1_000_000, nanos > stallNanos() ? cause(driver) : null, isOnTime);
    lookedNanos = now;
    if (isOnTime) {
      epoch = latest.epoch();
      onTimeNanos = now;
      // A commit that was already on its way does not end a recovery.
      recovery = hasRecovered ? null : recovery;
    }
    return gap;
  }

  private long stallNanos() {
    return state.placement().grid().timings().silence().toNanos();
  }

  private Cause cause(@Nullable EpochDriver driver) {
    if (recovery != null) {
      return recovery.get();
    }
    if (clock.nanos() - lookedNanos > stallNanos() / 2) {
      return new Cause(Evidence.WAIT, "the leading coordinator %s stood still".formatted(self));
    }
    Map<NodeId, ToCoordinator.Wait> late = driver == null ? Map.of() : driver.holdup().stragglers();
    // A silent worker's last report may say that it waits for others.
    String awaited =
        late.entrySet().stream()
            .min(
                Comparator.comparing((Map.Entry<NodeId, ToCoordinator.Wait> each) ->
                        workers.isPrompt(each.getKey()))
                    .thenComparing(each -> !each.getValue().nodes().isEmpty()))
            .map(each -> describe(each.getKey()))
            .orElse("the coordinators' log");
    return new Cause(Evidence.WAIT, "the next commit waited for " + awaited);
  }

  private String describe(NodeId worker) {
    if (!workers.isPrompt(worker)) {
      return worker + ", which was silent";
    }
    ToCoordinator.Activity activity = workers.status(worker).work().activity();
    String operator = activity.operator();
    return operator == null || operator.isEmpty()
        ? "%s (%s)%s".formatted(worker, activity.step(), heavyWork())
        : "%s (%s)".formatted(worker, operator);
  }

  /** Names what may be behind a step that works for all relations at once. */
  private String heavyWork() {
    Catalog catalog = state.history().newestCatalog();
    Stream<String> backfills =
        catalog.builds().stream()
            .flatMap(build -> catalog.find(build.id()).stream())
            .map(relation -> "the backfill of \"%s\"".formatted(relation.name()));
    Stream<String> writes =
        RelationStatus.all(TableLock.class, state.history().latest().errors())
            .flatMap(lock -> catalog.find(lock.view()).stream())
            .map(relation -> "a large write to \"%s\"".formatted(relation.name()));
    String all = Stream.concat(backfills, writes).collect(joining(" and "));
    return all.isEmpty() ? "" : ", during " + all;
  }
}
