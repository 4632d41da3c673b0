package io.tidemark.coordinator.epochs;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.SourceMonitor;
import io.tidemark.coordinator.builds.Backfills;
import io.tidemark.coordinator.cuts.CutTaker;
import io.tidemark.coordinator.pacing.Allocation;
import io.tidemark.coordinator.pacing.Rest;
import io.tidemark.coordinator.pacing.Steering;
import io.tidemark.coordinator.placement.ReplicaIndex;
import io.tidemark.coordinator.placement.StallDetector;
import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.coordinator.sinks.SinkHandovers;
import io.tidemark.coordinator.sources.Offsets;
import io.tidemark.coordinator.sources.PartitionAssigner;
import io.tidemark.coordinator.sources.SourceWatch;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.CommitLogRecord;
import io.tidemark.protocol.Assignment;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.Timings;
import io.tidemark.protocol.ToCoordinator.Wait;
import io.tidemark.protocol.ToCoordinator.Work;
import io.tidemark.protocol.ToWorker;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Platform;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import io.tidemark.types.Stamp;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Drives one generation: sends barriers, and commits each epoch once every member has sealed it and
 * every in-sync replica has it on disk. A generation has one driver ever, so an epoch has one plan.
 * Each barrier can bring the newest placement's members and leaders into force.
 */
public final class EpochDriver {
  private final Clock clock;
  private final Broadcast broadcast;
  private final ReadinessCheck sealing = new ReadinessCheck();
  private final ReadinessCheck storing = new ReadinessCheck();
  private final ClusterState state;
  private final WorkerHeartbeats workers;
  private final SourceWatch watch;
  private final Steering pacing;
  private final Commits commits;
  private final EpochPlanner planner;
  private final PartitionAssigner readers;
  private final EpochTrace trace;
  private final ThresholdReviews reviews;
  private final Rest rest;
  private final EpochCommitter committer;
  private final long generation;

  /** The version of the placement that began the generation. */
  private final long firstVersion;

  /** Oldest first. The last is open, and the others wait for their commit. */
  private final Deque<UncommittedEpoch> epochs = new ArrayDeque<>();

  /** That of the newest placement. */
  private Assignment assignment;

  private long firstNumber;
  private final EpochTime time;
  private long proposedNanos;
  private long resentNanos;
  private long wantedEpoch;
  private boolean windingDown;
  private boolean lastClosed;
  private Optional<String> whyRollBack = Optional.empty();

  /** Where the driver's records go, and whose replicas they wait for. */
  public interface Commits {
    ReplicaIndex replicas();

    /** Returns whether they wait for a moment, so that further replicas can get in sync. */
    boolean areHeldBack();

    void commit(Stamp predecessor, CommittedEpoch epoch, List<RelationId> written);

    void append(CommitLogRecord record);

    SinkHandovers sinkHandovers();

    /** Returns the time of day, as far as a majority of the coordinators has come. */
    long agreedWallMillis();
  }

  public EpochDriver(
      Platform platform,
      ClusterState state,
      WorkerHeartbeats workers,
      Broadcast broadcast,
      SourceWatch watch,
      CutTaker cutTaker,
      Steering pacing,
      PartitionAssigner readers,
      EpochTrace trace,
      ThresholdReviews reviews,
      ClockLeaps leaps,
      Commits commits) {
    this.clock = platform.clock();
    this.broadcast = broadcast;
    rest = new Rest(clock);
    assignment = Assignment.of(state.placement());
    firstVersion = assignment.version();
    this.readers = readers;
    this.trace = trace;
    this.reviews = reviews;
    reviews.ask();
    this.state = state;
    this.workers = workers;
    this.watch = watch;
    this.pacing = pacing;
    this.commits = commits;
    Backfills builds =
        new Backfills(
            clock, state, watch, pacing.paced(), commits.sinkHandovers()::areDone, commits::append);
    planner =
        new EpochPlanner(
            clock,
            state,
            workers,
            watch,
            cutTaker.cuts(),
            pacing,
            readers,
            builds,
            commits::append);
    generation = state.placement().generation();
    committer =
        new EpochCommitter(
            platform, state, workers, watch, cutTaker, pacing, readers, trace, planner, builds,
            commits);
    CommittedEpoch latest = state.history().latest();
    time = new EpochTime(latest, state.history().catalogOf(latest), leaps, clock.nanos());
    proposedNanos = clock.nanos();
    resentNanos = proposedNanos;
  }

  /** Returns the latest epoch whose commit is in the log or on its way there. */
  public Stamp proposed() {
    return committer.proposed().stamp();
  }

  /**
   * Makes the open epoch the generation's last. The next generation then starts where the readers
   * and shards stand, and nothing rolls back.
   */
  public void windDown() {
    windingDown = true;
  }

  /** Takes note of a change of the placement within the generation. */
  public void placed() {
    Assignment next = Assignment.of(state.placement());
    assignment = next.worksLike(assignment) ? assignment : next;
  }

  /** Returns why the oldest epoch under way must not commit, if there is a reason. */
  public Optional<String> whyRollBack() {
    return whyRollBack;
  }

  /** Returns the view or source that took the most time in the last epoch. */
  public Optional<RelationId> costliest() {
    return planner.costs().costliest();
  }

  public boolean hasBegun() {
    return !epochs.isEmpty();
  }

  /** Returns whether all uncommitted epochs have the placement's members and leaders. */
  public boolean isSettled() {
    return epochs.isEmpty() || epochs.getFirst().assignment.version() == assignment.version();
  }

  /** Returns the members of the placement and of all uncommitted epochs. */
  public List<Placement.Member> working() {
    return isSettled()
        ? assignment.members()
        : Stream.concat(Stream.of(assignment), epochs.stream().map(epoch -> epoch.assignment))
            .flatMap(each -> each.members().stream())
            .distinct()
            .toList();
  }

  /** Returns the former members whose last epochs have yet to commit. */
  public Set<NodeId> finishing() {
    Set<NodeId> nodes = new TreeSet<>();
    if (!isSettled()) {
      working().forEach(member -> nodes.add(member.node()));
      state.placement().memberNodes().forEach(nodes::remove);
    }
    return nodes;
  }

  /** Returns whether the commit of the last epoch is in the log. */
  public boolean hasWoundDown() {
    return lastClosed
        && epochs.size() == 1
        && state.history().latest().epoch() == committer.proposed().epoch();
  }

  /** Ends a rest, because the log has changed. */
  public void stir() {
    rest.stir();
  }

  /** Has an epoch come soon even at rest, because a query waits for it. */
  public void want(long epoch) {
    wantedEpoch = Math.max(wantedEpoch, epoch);
  }

  /** Returns whether the open epoch may stay open for long. */
  public boolean isResting() {
    UncommittedEpoch open = epochs.peekLast();
    return open != null && open.opener.resting() && rest.isQuiet() && wantedEpoch < open.number();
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

  /** Describes what the next step waits for. */
  public StallDetector.Holdup holdup() {
    List<NodeId> inSync = commits.replicas().inSyncNodes();
    UncommittedEpoch due = epochs.peekFirst();
    long overdueNanos = overdueNanos();
    if (overdueNanos == 0) {
      return new StallDetector.Holdup(0, 0, inSync.size(), new TreeMap<>(), List.of());
    }
    boolean sealed = due != null && !due.results.isEmpty();
    Stream<NodeId> late =
        due == null || sealed
            ? inSync.stream().filter(node -> !hasStored(node))
            : due.assignment.members().stream()
                .filter(member -> due.sealedBy(member, workers) == null)
                .map(Placement.Member::node);
    SortedMap<NodeId, Wait> stragglers = new TreeMap<>();
    late.forEach(node -> {
      Work work = workers.work(node, generation);
      stragglers.put(node, work == null ? Wait.NONE : work.waitingFor());
    });
    List<NodeId> deaf =
        due == null
            ? inSync.stream()
                .filter(node ->
                    workers.isUp(node) && workers.status(node).placementVersion() < firstVersion)
                .toList()
            : sealed
                ? List.of()
                : epochs.stream().skip(1).findFirst().orElseThrow().unopened(workers);
    long sealedNanos = sealed ? Math.min(overdueNanos, clock.nanos() - due.sealedNanos) : 0;
    return new StallDetector.Holdup(overdueNanos, sealedNanos, inSync.size(), stragglers, deaf);
  }

  /** Does whatever is due. */
  public void step() {
    time.look(clock.nanos());
    trace.committed(state.history().latest().epoch(), clock.nanos());
    if (commits.replicas().lacksReplicas()) {
      // A replica that is built now would lack the deltas of any epoch that was sealed meanwhile.
      restartDeadline();
      return;
    }
    noteSeals();
    while (epochs.size() > 1 && whyRollBack.isEmpty() && tryCommit(epochs.getFirst())) {
      epochs.removeFirst();
    }
    if (epochs.size() > 1 && whyRollBack.isEmpty()) {
      whyRollBack = planner.costs().judgeOverdue(epochs.getFirst());
    }
    if (!epochs.isEmpty() && rest.isQuiet() && isStirring(epochs.getLast())) {
      rest.stir();
    }
    // Workers drop rows of a generation that they have not entered, so all must have before any
    // flow.
    if (epochs.isEmpty() ? allHaveStored() : isTimeToClose(epochs.getLast())) {
      sendBarrier();
    }
    if (clock.nanos() - resentNanos > timings().resend().toNanos()) {
      resendBarriers();
    }
  }

  private boolean allHaveStored() {
    return storing.allMatch(commits.replicas().inSyncNodes(), this::hasStored);
  }

  /** Returns whether a node is in this generation, with its replicas of the next epoch on disk. */
  private boolean hasStored(NodeId node) {
    if (workers.work(node, generation) == null) {
      return false;
    }
    BitSet lacking = (BitSet) requireNonNull(commits.replicas().inSync().get(node)).clone();
    lacking.andNot(workers.holding(node, state.placement(), committer.proposed().epoch() + 1));
    return epochs.isEmpty() || lacking.isEmpty();
  }

  private boolean isTimeToClose(UncommittedEpoch open) {
    long inFlight = open.number() - Math.max(firstNumber, state.history().latest().epoch() + 1);
    long ageNanos = clock.nanos() - open.openedNanos;
    if (lastClosed) {
      return false;
    }
    long restNanos = isResting() ? rest.restNanos(open.openedNanos) : 0;
    // Workers go on to such an epoch's ends after its barrier, and must not idle until the next
    // plan.
    Allocation allocation = open.planned.allocation();
    boolean hurries = open.planned.plan().isCatchingUp() && allocation.mayHurry();
    if (ageNanos >= Math.max(restNanos, open.opener.length().toNanos())
        || (hurries && 2 * ageNanos >= timings().epoch().toNanos())) {
      return inFlight < Timings.EPOCHS_IN_FLIGHT
          && unsealed().size() <= (hurries || allocation.mayQueue() ? 1 : 0);
    }
    return inFlight == 0 && isAwaited(open);
  }

  /** Returns the closed epochs that some member has yet to seal. */
  private List<UncommittedEpoch> unsealed() {
    return epochs.stream()
        .filter(epoch -> epoch.results.isEmpty() && !epoch.equals(epochs.getLast()))
        .toList();
  }

  private void noteSeals() {
    for (UncommittedEpoch epoch : unsealed()) {
      List<Placement.Member> members = epoch.assignment.members();
      if (!sealing.allMatch(members, member -> epoch.sealedBy(member, workers) != null)) {
        return;
      }
      epoch.results =
          members.stream()
              .map(member -> requireNonNull(epoch.sealedBy(member, workers)).unpack())
              .toList();
      epoch.sealedNanos = clock.nanos();
      epoch.workNanos =
          pacing.sealed(
              epoch.planned.plan(),
              epoch.planned.catalog(),
              committer.proposed(),
              epoch.results,
              epoch.closedNanos,
              clock.nanos());
    }
  }

  /** Returns whether anything has come since the open epoch began that needs epochs. */
  private boolean isStirring(UncommittedEpoch open) {
    // Otherwise the first epoch after a rest could only show that it is as fresh as the last.
    watch.follow(state.history().newestCatalog());
    return windingDown
        || isAwaited(open)
        || (open.opener.resting() && workers.haveEventsIn(open.planned.plan().stamp()))
        || (open.hasDiskRoom()
            && (!commits.replicas().unsettled().isEmpty()
                || open.planned.plan().feeds().stream().anyMatch(this::hasUnread)));
  }

  private boolean hasUnread(EpochPlan.Feed feed) {
    SourceMonitor.Found found = watch.found(feed.source());
    return feed.reading()
        && found != null
        && (found.ends().length > feed.starts().length
            || !Offsets.behind(feed.starts(), found.ends()).isEmpty());
  }

  private boolean isAwaited(UncommittedEpoch open) {
    return planner.isOutdated()
        || open.assignment.version() != assignment.version()
        || readers.anyRests()
        || open.planned.catalog().version() != committer.proposed().catalogVersion()
        || open.planned.plan().loads().stream().anyMatch(load -> load.to() > load.from())
        || workers.areWritesWaiting(generation);
  }

  private void sendBarrier() {
    UncommittedEpoch closing = epochs.peekLast();
    long timeMicros = time.atBarrier(closing, commits.agreedWallMillis());
    if (closing != null) {
      time.close(closing, clock.nanos());
    }
    if (closing == null) {
      firstNumber = EpochNumbers.firstAfter(committer.proposed(), commits.agreedWallMillis());
    }
    long number = closing == null ? firstNumber : closing.number() + 1;
    EpochPlanner.Planned planned =
        planner.plan(new Stamp(generation, number), assignment, timeMicros);
    lastClosed = windingDown;
    EpochPlan plan = lastClosed ? planned.plan().withoutEvents() : planned.plan();
    boolean reassigns = closing == null || closing.assignment.version() != assignment.version();
    Set<NodeId> addressees =
        new LinkedHashSet<>(closing == null ? List.of() : closing.assignment.memberNodes());
    if (addressees.addAll(assignment.memberNodes())) {
      plan = plan.withRunnable(planned.catalog());
    }
    ToWorker.Barrier barrier =
        new ToWorker.Barrier(
            closing == null ? committer.proposed().epoch() : closing.number(),
            timeMicros,
            plan,
            reassigns ? assignment : null,
            rest.isQuiet() && !lastClosed,
            planned.allocation().length(),
            reviews.takeNext(rest.isQuiet()),
            state.history().latest().sinks());
    epochs.add(
        new UncommittedEpoch(
            planned,
            barrier,
            assignment,
            List.copyOf(addressees),
            state.stoppedSources(),
            clock.nanos()));
    broadcast.send(addressees, barrier);
    inviteToWarmUp(planned);
  }

  private void inviteToWarmUp(EpochPlanner.Planned planned) {
    EpochPlan plan = planned.plan();
    ToWorker invitation =
        new ToWorker.WarmUpPipelines(
            new EpochPlan(
                plan.stamp(), planned.catalog(), plan.eventBudget(), plan.feeds(), List.of()),
            false);
    Set<NodeId> members = new HashSet<>(state.placement().memberNodes());
    broadcast.send(
        workers.up().stream()
            .filter(node -> workers.status(node).cold() && !members.contains(node))
            .toList(),
        invitation);
  }

  private void resendBarriers() {
    resentNanos = clock.nanos();
    for (UncommittedEpoch epoch : epochs) {
      if (resentNanos - epoch.openedNanos > timings().resend().toNanos()) {
        // A worker whose reports are late may be busy with this very barrier.
        broadcast.repeat(
            epoch.unopened(workers).stream().filter(workers::isPrompt).toList(), epoch.opener);
      }
    }
  }

  private Timings timings() {
    return assignment.timings();
  }

  private boolean tryCommit(UncommittedEpoch epoch) {
    if (epoch.results.isEmpty()) {
      return false;
    }
    whyRollBack = reviews.judge(epoch.results);
    if (whyRollBack.isPresent() || !allHaveStored() || commits.areHeldBack()) {
      return false;
    }
    boolean precedesRest = epochs.stream().skip(1).findFirst().orElseThrow().opener.resting();
    whyRollBack = committer.propose(epoch, precedesRest, timings());
    if (whyRollBack.isPresent()) {
      return false;
    }
    proposedNanos = clock.nanos();
    if (committer.wasBusy(epoch)) {
      rest.stir();
    }
    return true;
  }
}
