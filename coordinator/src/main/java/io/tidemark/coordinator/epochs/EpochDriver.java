package io.tidemark.coordinator.epochs;

import io.tidemark.coordinator.placement.Workers;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.LogRecord;
import io.tidemark.plan.Catalog;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.EpochResult;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.ToCoordinator.Work;
import io.tidemark.protocol.ToWorker;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Network;
import io.tidemark.runtime.Platform;
import io.tidemark.types.NodeId;
import io.tidemark.types.Stamp;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Drives one generation: sends barriers, and commits each epoch once every member has sealed it and
 * every in-sync copy has it on disk. A generation has one driver ever, so an epoch has one plan.
 */
public final class EpochDriver {
  private static final long INTERVAL_NANOS = Duration.ofMillis(200).toNanos();

  /** The shortest epoch, used while a write or DDL waits. */
  private static final long HURRIED_NANOS = Duration.ofMillis(15).toNanos();

  private static final long RESEND_NANOS = Duration.ofMillis(100).toNanos();
  private static final int MAX_IN_FLIGHT = 3;

  private final Clock clock;
  private final Network network;
  private final ClusterState state;
  private final Workers workers;
  private final SourceWatch watch;
  private final Pacing pacing;
  private final Commits commits;
  private final Builds builds;
  private final EpochPlanner planner;
  private final long generation;

  /** Oldest first. The last is open, and the others wait for their commit. */
  private final Deque<Epoch> epochs = new ArrayDeque<>();

  private CommittedEpoch proposed;
  private long timeMicros;
  private long proposedNanos;
  private long resentNanos;
  private boolean windingDown;
  private boolean lastClosed;

  /** Where the driver's records go. */
  public interface Commits {
    void commit(Stamp predecessor, CommittedEpoch epoch);

    void append(LogRecord record);
  }

  private static final class Epoch {
    final EpochPlanner.Planned planned;
    final ToWorker.Barrier opener;
    final long openedNanos;
    long closedNanos;
    long timeMicros;
    boolean measured;

    Epoch(EpochPlanner.Planned planned, ToWorker.Barrier opener, long openedNanos) {
      this.planned = planned;
      this.opener = opener;
      this.openedNanos = openedNanos;
    }

    long number() {
      return planned.plan().stamp().epoch();
    }
  }

  public EpochDriver(
      Platform platform,
      ClusterState state,
      Workers workers,
      SourceWatch watch,
      Pacing pacing,
      Commits commits) {
    this.clock = platform.clock();
    this.network = platform.network();
    this.state = state;
    this.workers = workers;
    this.watch = watch;
    this.pacing = pacing;
    this.commits = commits;
    builds = new Builds(clock, state, watch, commits::append);
    planner = new EpochPlanner(clock, state, workers, watch, pacing, builds, commits::append);
    generation = state.placement().generation();
    proposed = state.history().latest();
    timeMicros = proposed.timeMicros();
    proposedNanos = clock.nanos();
    resentNanos = proposedNanos;
  }

  /** Returns the latest epoch whose commit is in the log or on its way there. */
  public Stamp proposed() {
    return proposed.stamp();
  }

  /**
   * Makes the open epoch the generation's last. The next generation then starts where the readers
   * and shards stand, and nothing rolls back.
   */
  public void windDown() {
    windingDown = true;
  }

  public boolean isWindingDown() {
    return windingDown;
  }

  /** Returns whether the commit of the last epoch is in the log. */
  public boolean hasWoundDown() {
    return lastClosed && epochs.size() == 1 && state.history().latest().epoch() == proposed.epoch();
  }

  public void restartDeadline() {
    proposedNanos = clock.nanos();
  }

  /** Returns for how long the workers have owed the next step. */
  public long overdueNanos() {
    long sinceProposal = clock.nanos() - proposedNanos;
    return switch (epochs.size()) {
      case 0 -> sinceProposal;
      case 1 -> 0;
      default -> Math.min(sinceProposal, clock.nanos() - epochs.getFirst().closedNanos);
    };
  }

  /**
   * Returns the nodes that the next step waits for, each with the nodes that it waits for in turn.
   */
  public SortedMap<NodeId, List<NodeId>> stragglers() {
    Placement placement = state.placement();
    long epoch = proposed.epoch() + 1;
    Function<NodeId, BitSet> holdings = workers.holdings(placement, epoch);
    SortedMap<NodeId, List<NodeId>> stragglers = new TreeMap<>();
    for (int shard = 0; shard < placement.shards().size(); shard++) {
      for (NodeId node : placement.shards().get(shard).inSync()) {
        Work work = workers.work(node, generation);
        if (work == null || (!epochs.isEmpty() && !holdings.apply(node).get(shard))) {
          stragglers.put(node, work == null ? List.of() : work.waitingFor());
        }
      }
    }
    return stragglers;
  }

  /** Does whatever is due. */
  public void step() {
    while (epochs.size() > 1 && tryCommit(epochs.getFirst())) {
      epochs.removeFirst();
    }
    // Workers drop rows of a generation that they have not entered, so all must have before any
    // flow.
    if (epochs.isEmpty() ? stragglers().isEmpty() : isTimeToClose(epochs.getLast())) {
      sendBarrier();
    }
    if (clock.nanos() - resentNanos > RESEND_NANOS) {
      resendBarriers();
    }
  }

  private boolean isTimeToClose(Epoch open) {
    long inFlight = open.number() - 1 - state.history().latest().epoch();
    long ageNanos = clock.nanos() - open.openedNanos;
    if (lastClosed) {
      return false;
    }
    if (ageNanos >= INTERVAL_NANOS * pacing.stretch()) {
      return inFlight < MAX_IN_FLIGHT;
    }
    return inFlight == 0 && ageNanos >= HURRIED_NANOS && isAwaited(open);
  }

  private boolean isAwaited(Epoch open) {
    return planner.isOutdated()
        || open.planned.catalog().version() != proposed.catalogVersion()
        || open.planned.plan().loads().stream().anyMatch(load -> load.to() > load.from())
        || state.placement().memberNodes().stream()
            .map(node -> workers.work(node, generation))
            .anyMatch(work -> work != null && work.writesWaiting());
  }

  private void sendBarrier() {
    timeMicros = Math.max(timeMicros + 1, clock.wallMillis() * 1000);
    Epoch closing = epochs.peekLast();
    if (closing != null) {
      closing.closedNanos = clock.nanos();
      closing.timeMicros = timeMicros;
    }
    long number = (closing == null ? proposed.epoch() : closing.number()) + 1;
    EpochPlanner.Planned planned = planner.plan(new Stamp(generation, number));
    lastClosed = windingDown;
    ToWorker.Barrier barrier =
        new ToWorker.Barrier(
            timeMicros, lastClosed ? planned.plan().withoutEvents() : planned.plan());
    epochs.add(new Epoch(planned, barrier, clock.nanos()));
    state.placement().memberNodes().forEach(node -> network.send(node, Channel.WORKER, barrier));
    inviteToRehearse(planned);
  }

  private void inviteToRehearse(EpochPlanner.Planned planned) {
    EpochPlan plan = planned.plan();
    ToWorker invitation =
        new ToWorker.Rehearse(
            new EpochPlan(
                plan.stamp(), planned.catalog(), plan.eventBudget(), plan.feeds(), List.of()));
    workers.up().stream()
        .filter(
            node -> workers.status(node).cold() && !state.placement().memberNodes().contains(node))
        .forEach(node -> network.send(node, Channel.WORKER, invitation));
  }

  private void resendBarriers() {
    resentNanos = clock.nanos();
    for (NodeId node : state.placement().memberNodes()) {
      Work work = workers.work(node, generation);
      for (Epoch epoch : epochs) {
        if (work != null
            && work.opened() < epoch.number()
            && resentNanos - epoch.openedNanos > RESEND_NANOS) {
          network.send(node, Channel.WORKER, epoch.opener);
        }
      }
    }
  }

  private boolean tryCommit(Epoch epoch) {
    List<EpochResult> results = results(epoch.number());
    if (results.size() < state.placement().members().size()) {
      return false;
    }
    if (!epoch.measured) {
      epoch.measured = true;
      pacing.observe(
          epoch.closedNanos,
          clock.nanos(),
          results.stream().mapToInt(EpochResult::mostEvents).max().orElse(0),
          epoch.planned.plan());
    }
    Placement placement = state.placement();
    if (placement.shards().stream().anyMatch(shard -> shard.inSync().size() < placement.minCopies())
        || !stragglers().isEmpty()) {
      return false;
    }
    EpochSummary summary = new EpochSummary(epoch.planned, epoch.timeMicros, results, proposed);
    CommittedEpoch next = summary.toCommit(watch, clock.wallMillis());
    commits.commit(proposed.stamp(), next);
    proposed = next;
    proposedNanos = clock.nanos();
    summary.readings().forEach(reading -> reportFailure(epoch.planned.catalog(), reading));
    builds.review(epoch.planned.catalog(), next);
    return true;
  }

  private List<EpochResult> results(long epoch) {
    List<EpochResult> results = new ArrayList<>();
    for (Placement.Member member : state.placement().members()) {
      Work work = workers.work(member.node(), generation);
      if (work != null) {
        work.results().stream().filter(result -> result.epoch() == epoch).forEach(results::add);
      }
    }
    return results;
  }

  private void reportFailure(Catalog catalog, EpochResult.Reading reading) {
    String failure = reading.failure();
    if (failure == null) {
      return;
    }
    if (reading.view() != null) {
      builds.fail(
          reading.view(),
          "the history of source %s cannot be read: %s"
              .formatted(catalog.get(reading.source()).name(), failure));
    } else if (state.whyStopped(reading.source()) == null) {
      commits.append(new LogRecord.StopSource(reading.source(), failure));
    }
  }
}
