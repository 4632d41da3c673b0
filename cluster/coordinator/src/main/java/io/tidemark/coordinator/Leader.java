package io.tidemark.coordinator;

import io.tidemark.connectors.Connectors;
import io.tidemark.consensus.ReplicatedLog;
import io.tidemark.coordinator.backup.BackupSupervisor;
import io.tidemark.coordinator.builds.BackfillMeter;
import io.tidemark.coordinator.cuts.CutTaker;
import io.tidemark.coordinator.epochs.Broadcast;
import io.tidemark.coordinator.epochs.ClockLeaps;
import io.tidemark.coordinator.epochs.EarlyWarmUps;
import io.tidemark.coordinator.epochs.EpochDriver;
import io.tidemark.coordinator.epochs.EpochTrace;
import io.tidemark.coordinator.epochs.ThresholdReviews;
import io.tidemark.coordinator.membership.MembershipManager;
import io.tidemark.coordinator.membership.NodeRegistry;
import io.tidemark.coordinator.membership.WorkerReach;
import io.tidemark.coordinator.pacing.Steering;
import io.tidemark.coordinator.placement.Heirs;
import io.tidemark.coordinator.placement.PlacementManager;
import io.tidemark.coordinator.placement.ReplicaIndex;
import io.tidemark.coordinator.placement.SlowWorkers;
import io.tidemark.coordinator.placement.StallDetector;
import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.coordinator.reads.GatewayLeases;
import io.tidemark.coordinator.reads.PinTimers;
import io.tidemark.coordinator.sinks.SinkChecks;
import io.tidemark.coordinator.sinks.SinkHandovers;
import io.tidemark.coordinator.sinks.SinkSupervisor;
import io.tidemark.coordinator.sources.ArchiveSupervisor;
import io.tidemark.coordinator.sources.ListAmendments;
import io.tidemark.coordinator.sources.PartitionAssigner;
import io.tidemark.coordinator.sources.Resumptions;
import io.tidemark.coordinator.sources.SlotReleases;
import io.tidemark.coordinator.sources.SourceWatch;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.CommitLogRecord;
import io.tidemark.coordinator.state.Migration;
import io.tidemark.coordinator.state.Proposer;
import io.tidemark.coordinator.state.ReadableEpochs;
import io.tidemark.coordinator.topic.GapReviews;
import io.tidemark.plan.source.SourceFailure;
import io.tidemark.protocol.ClusterReport.Decision;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.LastDay;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.PlacementChange;
import io.tidemark.protocol.RequestId;
import io.tidemark.protocol.RestorePoint;
import io.tidemark.protocol.Timings;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Platform;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import io.tidemark.types.Stamp;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a coordinator does while it leads. It starts with a generation of its own, so that nothing a
 * deposed leader still sends can mix with its epochs. Its phases are:
 *
 * <ul>
 *   <li>{@code Recovering}, at first and after a failure. It goes on to {@code Placing} once every
 *       shard has a replica of the last commit.
 *   <li>{@code Placing}, while a placement is on its way into the log. No commit may be decided by
 *       replicas that it is about to replace. A new generation then starts {@code Running}, and any
 *       other change goes back to the phase before.
 *   <li>{@code Running}, which commits epochs and moves work. A failure leads to {@code
 *       Recovering}.
 *   <li>{@code Abdicating}, which commits the open epoch before the log passes to other
 *       coordinators. If that fails, it goes on to {@code Recovering} with nothing to undo.
 * </ul>
 */
final class Leader implements EpochDriver.Commits, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Leader.class);

  private sealed interface Phase {}

  private record Recovering(String reason) implements Phase {}

  private record Placing(Phase before) implements Phase {}

  private record Running(EpochDriver driver) implements Phase {}

  private record Abdicating(EpochDriver driver) implements Phase {}

  private final Platform platform;
  private final Clock clock;
  private final Proposer proposer;
  private final ClusterState state;
  private final WorkerHeartbeats workers;
  private final GatewayLeases gateways;
  private final NodeRegistry register;
  private final MembershipManager membershipManager;
  private final PlacementManager placementManager;
  private final Broadcast broadcast;
  private final WorkerNotifier notifier;
  private final SourceWatch watch;
  private final CutTaker cutTaker;
  private final BackfillMeter meter;
  private final Resumptions resumptions;
  private final SlotReleases slotReleases;
  final ArchiveSupervisor archives;
  final GapReviews gapReviews;
  final EpochTrace trace;
  private final ThresholdReviews reviews;
  private final ClockLeaps leaps;
  private final SinkSupervisor sinks;
  private final BackupSupervisor backups;
  private final SinkChecks sinkChecks;
  private final SchemaReviews schemaReviews;
  private final ListAmendments listAmendments;
  private final Steering pacing = new Steering();
  private final PartitionAssigner readers;
  private final Rollbacks rollbacks;
  private final WorkerReach reach;
  private final EarlyWarmUps rehearsals;
  private final long author;
  private final long startedNanos;
  private final PinTimers pinTimers;
  private final WriteTimers writeTimers;
  private final CommitGaps gaps;
  private final IncidentRecorder incidents;

  private Phase phase = new Recovering("this coordinator has taken the lead");
  private Stamp proposed;
  private long checkedNanos;
  private @Nullable String loggedObstacle;

  Leader(
      Platform platform,
      ReplicatedLog log,
      ClusterState state,
      WorkerHeartbeats workers,
      GatewayLeases gateways,
      NodeRegistry register,
      Connectors connectors,
      PlacementManager.Formation formation,
      Optional<RestorePoint> origin,
      Migration migration,
      BackupSupervisor backups,
      Executor comparers,
      Absences absences) {
    this.backups = backups;
    this.platform = platform;
    this.clock = platform.clock();
    trace = new EpochTrace(platform.network().self());
    reviews = new ThresholdReviews(platform.clock());
    pinTimers = new PinTimers(clock);
    writeTimers = new WriteTimers(clock);

    proposer =
        new Proposer(state, record -> log.append(Codec.encodeCompactly(record)), register::heaps);
    this.state = state;
    this.workers = workers;
    this.gateways = gateways;
    this.register = register;
    membershipManager = new MembershipManager(platform, log, proposer, state, workers, register);

    proposer.begin(origin, migration);
    placementManager =
        new PlacementManager(
            platform,
            workers,
            membershipManager.departures(),
            origin
                .map(backup ->
                    new PlacementManager.Formation(
                        backup.shards(), formation.workers(), formation.groupedFrom()))
                .orElse(formation),
            state.placement(),
            () -> state.history().newestCatalog());
    broadcast = new Broadcast(platform, state, workers, placementManager.trust());
    notifier = new WorkerNotifier(platform, state, workers, broadcast);
    watch = new SourceWatch(clock, connectors);
    cutTaker =
        new CutTaker(
            clock,
            state.cuts(),
            watch::logFinding,
            cut -> append(new CommitLogRecord.CutTaken(cut)));
    slotReleases = new SlotReleases(clock, state, connectors, this::append);
    meter = new BackfillMeter(state, watch);
    leaps = new ClockLeaps(clock);
    resumptions = new Resumptions(clock, register::agreedWallMillis, state, watch, this::append);
    archives =
        new ArchiveSupervisor(
            platform, state, workers, watch, register::agreedWallMillis, this::append);
    gapReviews = new GapReviews(platform, state, watch, connectors, comparers, this::append);
    author = platform.newRandom().nextLong();
    sinks = new SinkSupervisor(platform, state, workers, author);
    sinkChecks =
        new SinkChecks(clock, state, connectors, backups, sinks, this::submitChecked, this::append);
    schemaReviews = new SchemaReviews(connectors, watch, proposer, migration);
    listAmendments = new ListAmendments(connectors, watch, proposer, migration);
    proposer.completeWith(
        (before, after) -> listAmendments.complete(before, after, state.history().latest()));
    startedNanos = clock.nanos();
    checkedNanos = startedNanos - checkNanos();
    readers = new PartitionAssigner(clock);
    readers.inherit(state.history());
    rollbacks = new Rollbacks(platform, state, workers, placementManager);
    reach = new WorkerReach(platform, workers, register, placementManager.trust());
    rehearsals = new EarlyWarmUps(platform.network(), state, workers);
    proposed = origin.map(RestorePoint::epoch).orElse(state.history().latest()).stamp();
    gaps =
        new CommitGaps(
            platform,
            state,
            workers,
            register.agreedWallMillis(),
            log.sinceOtherLeader(),
            absences);
    incidents =
        new IncidentRecorder(clock, state, new SourceReporter(state, watch, workers), gaps, this);
    gateways.inherit(state.history());
    watch.follow(state.history().newestCatalog());
  }

  WorkerNotifier notifier() {
    return notifier;
  }

  boolean awaitsReplicas(NodeId node) {
    return placementManager.awaitsReplicas(node, state.placement());
  }

  boolean isRelieved(NodeId node) {
    return placementManager.trust().isRelieved(node);
  }

  @Nullable String whyLeftOut(NodeId node) {
    return placementManager.trust().whyLeftOut(node);
  }

  Heirs heirs() {
    return placementManager.heirs();
  }

  SlowWorkers slowWorkers() {
    return placementManager.slow();
  }

  MembershipManager membershipManager() {
    return membershipManager;
  }

  SinkSupervisor sinks() {
    return sinks;
  }

  BackupSupervisor backups() {
    return backups;
  }

  SourceWatch watch() {
    return watch;
  }

  /** Returns the nodes that the next commit waits for, if it is due. */
  Set<NodeId> stragglers() {
    return driver().map(driver -> driver.holdup().stragglers().keySet()).orElse(Set.of());
  }

  /** Returns the present output of each controller. */
  List<Decision> decisions() {
    return new Decisions(pacing, readers, placementManager.trust()).list(state, workers);
  }

  LastDay lastDay() {
    return incidents.lastDay();
  }

  BackfillMeter meter() {
    return meter;
  }

  /** Returns why no epochs commit, if the reason needs an operator or a node to come back. */
  @Nullable String obstacle() {
    if (driver().isPresent() && replicas().lacksReplicas()) {
      return "commits wait until every shard has " + state.placement().redundancy();
    }
    return placementManager.obstacle();
  }

  /** Logs a gateway's command, at once unless it has to wait for a source's answer. */
  void submit(CommitLogRecord.Submitted request) {
    sinkChecks.take(request);
  }

  private void submitChecked(CommitLogRecord.Submitted request) {
    if (!resumptions.take(request)) {
      append(request);
    }
  }

  /** Notes that a gateway has repeated a request which is in the log. */
  void repeated(RequestId id) {
    writeTimers.askedAbout(id);
  }

  /** Does whatever is due. */
  void step() {
    if (driver().isPresent()) {
      watch.renew(state.history().newestCatalog(), source -> state.whyStopped(source) != null);
    }
    cutTaker.look(state.history().newestCatalog(), state.history().latest());
    if (incidents.isDue()) {
      incidents.look(driver().filter(_ -> !replicas().lacksReplicas()).orElse(null));
    }
    if (!(phase instanceof Placing) && clock.nanos() - checkedNanos >= checkNanos()) {
      checkedNanos = clock.nanos();
      notifier.check();
      membershipManager.check(finishing());
      gateways.forget(membershipManager.departures()::isGoneAndStopped);
      Optional<StallDetector.Holdup> holdup = driver().map(EpochDriver::holdup);
      slowWorkers().review(state.placement(), replicas(), state.history().latest(), holdup);
      rollbacks.review(holdup);
      considerRivals();
      supervise();
      expirePins();
      writeTimers.lapsed(state, gateways).forEach(this::append);
      watch.look();
      resumptions.step();
      slotReleases.step();
      if (gapReviews.step()) {
        stir();
      }
      sinkChecks.step();
      if (phase instanceof Running && state.isUpgraded()) {
        schemaReviews.step();
        listAmendments.step(state.history().latest());
        backups.logBeginnings(proposer);
      }
    }
    switch (phase) {
      case Running(EpochDriver driver) -> driver.step();
      case Abdicating(EpochDriver driver) -> {
        driver.step();
        if (driver.hasWoundDown() && !membershipManager.voterChange().proceed()) {
          recover("the log was to pass to another coordinator");
        }
      }
      case Recovering _, Placing _ -> {}
    }
    if (!(phase instanceof Placing) && watch.hasNewFaults()) {
      watch.takeFaults().forEach(this::stop);
      recover("a source's connector has failed");
    }
  }

  private void stop(RelationId source, String reason) {
    if (state.whyStopped(source) == null) {
      append(
          new CommitLogRecord.StopSource(
              source, new SourceFailure(SourceFailure.Kind.OTHER, reason)));
    }
  }

  /** Returns whether no epoch is due soon. */
  boolean isResting() {
    return phase instanceof Running(EpochDriver driver) && driver.isResting();
  }

  /** Ends a rest, because the log has changed. */
  void stir() {
    driver().ifPresent(EpochDriver::stir);
  }

  /** Has an epoch come soon even at rest. */
  void want(long epoch) {
    driver().ifPresent(driver -> driver.want(epoch));
  }

  /** Does not count it against the workers that this process stood still. */
  void excuse() {
    slowWorkers().commitIsLate();
    driver().ifPresent(EpochDriver::restartDeadline);
  }

  /** Takes note of a placement that the log has accepted. */
  void placed(boolean newGeneration) {
    if (state.placementAuthor() != author || !(phase instanceof Placing(Phase before))) {
      throw new InvariantViolation(
          "placement %d is another leader's".formatted(state.placement().version()));
    }
    phase =
        newGeneration
            ? new Running(
                new EpochDriver(
                    platform, state, workers, broadcast, watch, cutTaker, pacing, readers, trace,
                    reviews, leaps, this))
            : before;
    driver().ifPresent(EpochDriver::placed);
  }

  @Override
  public void commit(Stamp predecessor, CommittedEpoch epoch, List<RelationId> written) {
    ReadableEpochs history = state.history();
    // A new leader first gives the gateways time to renew their leases.
    boolean informed = clock.nanos() - startedNanos > WorkerHeartbeats.SILENCE.toNanos();
    long floor = informed ? gateways.floor(history.latest().epoch()) : history.floor();
    append(
        new CommitLogRecord.Commit(
            predecessor,
            sinks.addTo(
                epoch.comparedWith(agreedWallMillis()), !written.isEmpty(), proposer.history()),
            floor,
            gateways.holds(history, epoch.epoch()),
            written));
    if (proposed.generation() != epoch.stamp().generation()) {
      LOG.info(
          "Generation {} commits its first epoch, {}, after epoch {}",
          epoch.stamp().generation(),
          epoch.epoch(),
          predecessor.epoch());
    }
    proposed = epoch.stamp();
    meter.observe();
    pacing.failures().committed(history.newestCatalog(), clock.nanos());
    rollbacks.committed(driver().orElseThrow().overdueNanos());
  }

  @Override
  public SinkHandovers sinkHandovers() {
    return sinks.handovers();
  }

  @Override
  public long agreedWallMillis() {
    return register.agreedWallMillis();
  }

  @Override
  public boolean areHeldBack() {
    return placementManager.latecomers().areAwaited();
  }

  @Override
  public ReplicaIndex replicas() {
    return placementManager.index(state.placement());
  }

  @Override
  public void append(CommitLogRecord record) {
    proposer.propose(record);
  }

  @Override
  public void close() {
    gapReviews.close();
    watch.close();
  }

  /** Prefers the coordinators that reach the workers, or else the sources, as this one does not. */
  private void considerRivals() {
    List<NodeId> rivals =
        reach.betterPlaced(state.placement(), obstacle() != null, slowWorkers().areCommitsLate());
    membershipManager.voterChange().prefer(rivals.isEmpty() ? watch.betterPlaced() : rivals);
    if (watch.seemsCutOff()) {
      membershipManager.voterChange().tryNext();
    }
    if (!rivals.isEmpty() && membershipManager.voterChange().isDue()) {
      // The open epochs cannot be committed first.
      phase = new Recovering("this coordinator is slow, or does not reach the workers");
    }
  }

  private Timings timings() {
    return state.placement().grid().timings();
  }

  private long checkNanos() {
    return timings().check().toNanos();
  }

  private Optional<EpochDriver> driver() {
    return switch (phase instanceof Placing(Phase before) ? before : phase) {
      case Running(EpochDriver driver) -> Optional.of(driver);
      case Abdicating(EpochDriver driver) -> Optional.of(driver);
      case Recovering _, Placing _ -> Optional.empty();
    };
  }

  private Set<NodeId> finishing() {
    return driver().map(EpochDriver::finishing).orElse(Set.of());
  }

  private void supervise() {
    switch (phase) {
      case Recovering(String reason) -> {
        if (!membershipManager.voterChange().proceed()) {
          recover(reason);
        }
      }
      case Running(EpochDriver driver) -> {
        if (canGoOn(driver)) {
          if (membershipManager.voterChange().isDue()
              && !replicas().lacksReplicas()
              && !placementManager.isHandingOver(state.placement(), driver.isSettled())) {
            driver.windDown();
            phase = new Abdicating(driver);
          } else {
            adjust(driver.isSettled() && !isFirstCommitDue());
          }
        }
      }
      case Abdicating(EpochDriver driver) -> {
        if (canGoOn(driver)) {
          adjust(false);
        }
      }
      case Placing _ -> {}
    }
    String obstacle = obstacle();
    if (obstacle != null && !obstacle.equals(loggedObstacle)) {
      LOG.warn("No epochs commit: {}", obstacle);
    }
    loggedObstacle = obstacle;
    if (obstacle != null && state.placement().version() > 0) {
      gaps.noteRecovery(obstacle);
      // While commits wait, no further notice would tell a replica that it is behind.
      notifier.committed();
    }
  }

  /**
   * Returns whether the generation has all that it needs for its first commit, but not that commit.
   * No epoch goes on while a placement is logged, so on a slow log one move after another would put
   * it off.
   */
  private boolean isFirstCommitDue() {
    return proposed.generation() != state.placement().generation()
        && !replicas().lacksReplicas()
        && !areHeldBack();
  }

  /** Starts a recovery, and returns false, if the uncommitted epochs cannot be finished. */
  private boolean canGoOn(EpochDriver driver) {
    Optional<String> trouble = rollbacks.whyNow(driver, phase instanceof Abdicating);
    trouble.ifPresent(this::recover);
    return trouble.isEmpty();
  }

  /** Drops what is unfit. If the last move has taken effect, it also takes the next step. */
  private void adjust(boolean mayGrow) {
    Placement next =
        placementManager.step(
            state.placement(),
            pacing.isBehind(state.placement().grid().timings()),
            proposed.epoch(),
            mayGrow);
    if (next != null) {
      propose(next);
    }
  }

  private void recover(String reason) {
    gaps.noteRecovery(reason);
    phase = new Recovering(reason);
    Placement next = placementManager.recover(state.placement(), proposed);
    if (next != null) {
      LOG.info(
          "Starting generation {} after epoch {} on {}, because {}",
          next.generation(),
          proposed.epoch(),
          next.grid().isDirect() ? next.memberNodes() : next.members().size() + " workers",
          reason);
      propose(next);
    } else {
      rehearsals.invite();
    }
  }

  private void propose(Placement placement) {
    phase = new Placing(phase);
    append(
        new CommitLogRecord.Place(PlacementChange.between(state.placement(), placement), author));
  }

  /** Goes on without one side of a cut, if a worker's answer shows one. */
  void surveyed(NodeId worker, ToCoordinator.Unreached answer) {
    rollbacks
        .surveyed(worker, answer)
        .filter(_ -> phase instanceof Running)
        .ifPresent(this::recover);
  }

  /** Rolls back at once, and without the view if it keeps failing. */
  void viewFailed(ToCoordinator.ViewFailed report) {
    if (phase instanceof Running && report.generation() == state.placement().generation()) {
      pacing
          .failures()
          .judge(report, state.history().newestCatalog(), clock.nanos())
          .ifPresent(this::append);
      // Otherwise the worker has it rolled back after a pause.
      if (!pacing.failures().isHopeless()) {
        recover("a view failed: " + report.reason());
      }
    }
  }

  private void expirePins() {
    pinTimers
        .lapsed(state.history().pins(), gateways.heard())
        .forEach(pin -> append(new CommitLogRecord.ExpirePin(pin.epoch(), pin.serial())));
    pinTimers.ages().ifPresent(this::append);
  }
}
