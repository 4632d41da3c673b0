package io.tidemark.coordinator;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.Connectors;
import io.tidemark.consensus.ReplicatedLog;
import io.tidemark.consensus.ReplicatedLogs;
import io.tidemark.consensus.restart.Loss;
import io.tidemark.coordinator.backup.BackupSupervisor;
import io.tidemark.coordinator.membership.NodeRegistry;
import io.tidemark.coordinator.placement.PlacementManager;
import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.coordinator.reads.Announcer;
import io.tidemark.coordinator.reads.GatewayLeases;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.CommitLogRecord;
import io.tidemark.coordinator.state.LogFormat;
import io.tidemark.coordinator.state.Membership;
import io.tidemark.coordinator.state.Migration;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.ReplicaDigest;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToCoordinator.GatewayStatus;
import io.tidemark.protocol.ToCoordinator.WorkerStatus;
import io.tidemark.protocol.WorkerGroups;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.LoopPool;
import io.tidemark.runtime.Network;
import io.tidemark.runtime.Packed;
import io.tidemark.runtime.Platform;
import io.tidemark.runtime.Standstills;
import io.tidemark.runtime.Ticker;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.types.Compaction;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The coordinator role: applies the commit log, listens to all nodes, and leads when elected. */
public final class Coordinator {
  private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);
  private static final Duration TICK = Duration.ofMillis(5);
  private static final Duration IDLE_TICK = Duration.ofMillis(150);
  private static final Duration HEARTBEAT = Duration.ofMillis(200);

  /** A longer gap between ticks means that this process stood still. */
  private static final long STANDSTILL_NANOS = Duration.ofMillis(300).toNanos();

  private final Platform platform;
  private final Network network;
  private final SortedMap<NodeId, String> firstCoordinators;
  private final Connectors connectors;
  private final PlacementManager.Formation formation;
  private final Migration migration;
  private final Loop loop;
  private final LoopPool backupPool;
  private final LoopPool comparers;
  private final Ticker ticker;
  private final WorkerHeartbeats workers;
  private final GatewayLeases gateways;
  private final LockLeases locks;
  private final Announcer announcer;
  private final ClusterReporter reporter;
  private final RollCall rollCall;
  private final LostWorkers lostWorkers;
  private final HistoryCheck historyCheck;
  private final DigestCheck digestCheck;
  private final Origins origins;
  private final WaitLog waitLog;
  private final Standstills standstills;
  private final Absences absences;

  private @Nullable ReplicatedLog log;
  private @Nullable NodeRegistry register;
  private ClusterState state = ClusterState.empty();

  /**
   * Whether this node leads the log. It has a {@link #leader} only if nothing else is in the way.
   */
  private boolean elected;

  /** Whether a record of what the workers have shown is on its way into the log. */
  private boolean recording;

  private @Nullable Leader leader;
  private long tickedNanos;
  private long heartbeatNanos;

  private Coordinator(
      Platform platform,
      String machine,
      SortedMap<NodeId, String> coordinators,
      Set<NodeId> lostWorkers,
      Connectors connectors,
      PlacementManager.Formation formation,
      Migration migration) {
    this.platform = platform;
    this.network = platform.network();
    this.firstCoordinators = coordinators;
    this.connectors = connectors;
    this.formation = formation;
    this.migration = migration;
    loop = platform.newLoop("coordinator", Channel.COORDINATOR);
    backupPool = new LoopPool(platform, "backup-leader");
    comparers = new LoopPool(platform, "key-comparison");
    ticker = new Ticker(loop, platform.clock(), this::tick);
    workers = new WorkerHeartbeats(platform.clock(), network);
    locks = new LockLeases(platform.clock());
    gateways = new GatewayLeases(platform.clock());
    announcer = new Announcer(network, platform.clock(), gateways, () -> leader != null);
    reporter = new ClusterReporter(platform, workers, gateways);
    rollCall = new RollCall(network.self());
    this.lostWorkers = new LostWorkers(platform.disk(), lostWorkers);
    rollCall.giveUp(this.lostWorkers.givenUp());
    historyCheck =
        new HistoryCheck(
            network.self(),
            machine,
            workers,
            rollCall,
            formation.workers(),
            platform::knowsItsCluster);
    digestCheck = new DigestCheck(workers, rollCall);
    origins = new Origins(network.self(), platform.disk());
    tickedNanos = platform.clock().nanos();
    standstills = new Standstills(platform);
    absences = new Absences(platform.clock(), network.self(), () -> register().voters());
    waitLog = new WaitLog(network.self(), platform.clock());
  }

  /**
   * Starts the role, which runs for as long as the node lives.
   *
   * @param coordinators those that the cluster was created with, or else any way to find it
   * @param lost the coordinators that the operator has given up on
   * @param lostWorkers and the workers
   */
  public static void start(
      Platform platform,
      String machine,
      SortedMap<NodeId, String> coordinators,
      Loss lost,
      Set<NodeId> lostWorkers,
      Connectors connectors,
      PlacementManager.Formation formation,
      Migration migration) {
    Coordinator coordinator =
        new Coordinator(
            platform, machine, coordinators, lostWorkers, connectors, formation, migration);
    coordinator.loop.execute(() -> coordinator.open(lost));
  }

  private void open(Loss lost) {
    log =
        ReplicatedLogs.open(platform, loop, List.copyOf(firstCoordinators.keySet()), new Applier());
    platform.offerProbe(loop, this::waitingFor);
    register = new NodeRegistry(platform, log, firstCoordinators);
    rollCall.giveUp(log.proceedWithout(lost));
    network.listen(Channel.COORDINATOR, ToCoordinator.class, loop, this::receive);
    network.listen(
        Channel.CONFIRM,
        ToCoordinator.class,
        Runnable::run,
        (from, message) -> announcer.confirm(from, (ToCoordinator.Confirm) message));
    heartbeatNanos = platform.clock().nanos();
    ticker.within(TICK);
  }

  private ReplicatedLog log() {
    return requireNonNull(log);
  }

  private NodeRegistry register() {
    return requireNonNull(register);
  }

  private void step() {
    long gapNanos = platform.clock().nanos() - tickedNanos;
    tickedNanos += gapNanos;
    if (gapNanos > STANDSTILL_NANOS) {
      workers.excuse(gapNanos);
      if (leader != null) {
        leader.excuse();
      }
    }
    if (leader != null) {
      leader.step();
      leader.sinks().ship(announcer.served(), announcer.servedCatalog());
      leader.backups().step(announcer.served(), announcer.servedCatalog());
      leader.archives.step(announcer.served());
    }
    ticker.within(pause());
  }

  private Duration tick() {
    step();
    if (tickedNanos - heartbeatNanos >= HEARTBEAT.toNanos()) {
      heartbeatNanos = tickedNanos;
      heartbeat();
    }
    return pause();
  }

  private Duration pause() {
    return leader == null || leader.isResting() ? IDLE_TICK : TICK;
  }

  private void heartbeat() {
    locks.enter(log().era().number());
    List<NodeId> voters = register().voters();
    if (voters.contains(network.self()) && isFormed() && !state.history().latest().precedesRest()) {
      standstills.watch();
    }
    if (voters.contains(network.self()) || log().era().number() == 0) {
      ToCoordinator status = status();
      (voters.isEmpty() ? firstCoordinators.keySet() : voters)
          .forEach(node -> network.send(node, Channel.COORDINATOR, status));
    } else {
      // Workers report to the voters only, so what this node has heard of them is no longer true.
      workers.forget(_ -> true);
    }
    register().publish();
    register().seekVoters();
    announce();
    waitLog.note(log().isCaughtUp() ? obstacle() : "");
  }

  /** Returns what keeps this node from answering gateways and from leading, or an empty string. */
  private String obstacle() {
    List<NodeId> voters = register().voters();
    String history = historyCheck.obstacle(state, voters);
    if (!history.isEmpty()) {
      return history;
    }
    return isFormed() ? digestCheck.obstacle(state) : origins.obstacle(voters);
  }

  private boolean isFormed() {
    return state.placement().version() > 0;
  }

  private String waitingFor() {
    String logWait = log().waitingFor();
    return logWait.isEmpty() && log().isCaughtUp() ? obstacle() : logWait;
  }

  /** Starts or ends the leader's work, as what the workers know of the log's history allows. */
  private void reviewLead() {
    if (!elected || recording) {
      return;
    }
    // Their statuses may have come before the log had the digests.
    workers.forget(worker -> digestCheck.isStranger(state, worker));
    List<NodeId> ahead = historyCheck.ahead(state);
    List<ReplicaDigest> digests = digestCheck.unlogged(state);
    if (!ahead.equals(state.workersAhead())) {
      closeLeader();
      recording = true;
      log().append(Codec.encode(new CommitLogRecord.WorkersAhead(ahead)));
    } else if (!digests.isEmpty()) {
      closeLeader();
      if (obstacle().isEmpty()) {
        recording = true;
        log().append(Codec.encode(new CommitLogRecord.Digests(digests)));
      }
    } else if (leader == null && obstacle().isEmpty()) {
      leader =
          new Leader(
              platform,
              log(),
              state,
              workers,
              gateways,
              register(),
              connectors,
              formation,
              isFormed() ? Optional.empty() : origins.any(),
              migration,
              new BackupSupervisor(platform, state, workers, register(), loop, backupPool),
              comparers,
              absences);
      ticker.within(TICK);
    }
  }

  private void closeLeader() {
    if (leader != null) {
      leader.close();
      leader = null;
    }
  }

  private ToCoordinator status() {
    OptionalLong run = log().readyRun();
    return new ToCoordinator.CoordinatorStatus(
        waitingFor(),
        run.isPresent() ? run.getAsLong() : null,
        workers.up().size(),
        isFormed() ? null : origins.own(),
        platform.clock().wallMillis(),
        announcer.servedEpoch(),
        standstills.nanos(),
        absences.awakeNanos(),
        rollCall.status(),
        register().ping());
  }

  private void receive(NodeId from, ToCoordinator message) {
    switch (message) {
      case WorkerStatus status -> {
        accept(from, status, true);
        actOnStatuses();
      }
      case ToCoordinator.Gathered(Packed statuses) -> {
        for (ToCoordinator.Signed signed : statuses.unpack(ToCoordinator.Signed[].class)) {
          if (signed.status() instanceof WorkerStatus status) {
            accept(signed.worker(), status, false);
          } else {
            receive(signed.worker(), signed.status());
          }
        }
        actOnStatuses();
      }
      case ToCoordinator.StorageStatus status ->
          reporter.accept(from, status, state.history().newestCatalog());
      case ToCoordinator.Unreached answer -> {
        if (leader != null) {
          leader.surveyed(from, answer);
        }
      }
      case ToCoordinator.Pong(long dueNanos) -> {
        if (leader != null) {
          leader.slowWorkers().answered(from, dueNanos);
        }
      }
      case ToCoordinator.KeyPage page -> {
        if (leader != null) {
          leader.gapReviews.receive(page);
        }
      }
      case ToCoordinator.ViewFailed report -> {
        if (leader != null) {
          leader.viewFailed(report);
        }
      }
      case ToCoordinator.SliceStatus status -> {
        if (leader != null) {
          leader.sinks().accept(from, status);
        }
      }
      case ToCoordinator.LeadsPrepared answer -> {
        if (leader != null) {
          leader.heirs().accept(from, answer);
        }
      }
      case ToCoordinator.Archived answer -> {
        if (leader != null) {
          leader.archives.accept(from, answer);
        }
      }
      case ToCoordinator.BackedUp answer -> {
        if (leader != null) {
          leader.backups().accept(from, answer);
        }
      }
      case GatewayStatus status -> requests().renew(from, status, state, leader);
      case ToCoordinator.AskGateways question -> requests().askGateways(from, question);
      case ToCoordinator.ClaimLocks claim -> {
        locks.enter(log().era().number());
        locks
            .vote(from, claim, state, log().isCaughtUp() && log().leader().isPresent())
            .ifPresent(vote -> network.send(from, Channel.GATEWAY, vote));
      }
      case ToCoordinator.TellGateway(NodeId asker, var answer) ->
          network.send(asker, Channel.GATEWAY, answer);
      case ToCoordinator.CoordinatorStatus status -> {
        reporter.accept(from, status);
        absences.heard(from, status.awakeNanos());
        register().accept(from, status);
        rollCall.accept(from, status.rollCall());
        if (log().isCaughtUp() && log().leader().equals(Optional.of(from))) {
          historyCheck.leaderServes(status.servedEpoch());
          announcer.reconsider();
        }
        if (!isFormed()) {
          origins.accept(from, status.origin());
        }
        if (leader == null) {
          announce();
          reviewLead();
        }
      }
      case ToCoordinator.Presence presence ->
          register().accept(from, presence, state.history().newestCatalog().clusterVersion());
      case ToCoordinator.StandBy(int era) -> {
        if (era >= log().era().number()) {
          log().standBy();
          rollCall.waive();
          network.send(from, Channel.COORDINATOR, status());
        }
      }
      case ToCoordinator.WakeUp(long epoch) -> {
        if (leader != null) {
          leader.want(epoch + 1);
          step();
        }
      }
      case ToCoordinator.LookForFiles(RelationId source) -> {
        if (leader != null) {
          leader.watch().askForLook(source);
        }
      }
      case ToCoordinator.Submit request -> requests().submit(from, request, state, leader);
      case ToCoordinator.Confirm confirm -> announcer.confirm(from, confirm);
    }
  }

  private void actOnStatuses() {
    if (historyCheck.isVouchedFor() && log().isCaughtUp()) {
      announcer.reconsider();
    }
    step();
  }

  private void accept(NodeId worker, WorkerStatus status, boolean direct) {
    workers.accept(worker, status, direct);
    digestCheck.heard(worker);
    if (historyCheck.isStranger(state, worker) || digestCheck.isStranger(state, worker)) {
      workers.forget(worker::equals);
      if (log().isCaughtUp() && announcer.refuse(worker)) {
        LOG.warn(
            "{} is refused, since its replicas may be those of another cluster with this id. Start it on its right folder, or to let it join, empty its data folder.",
            worker);
      }
      return;
    }
    historyCheck.heard(state, worker);
    lostWorkers.heard(worker);
    register().noteWorkersClock(worker, status.wallMillis());
    if (status.history() != null) {
      announcer.admit(worker);
    }
    if (!historyCheck.isVouchedFor()) {
      announce();
    }
    if (leader == null || historyCheck.hasNews(state, worker) || status.anonymous()) {
      reviewLead();
    }
    if (leader != null) {
      leader.notifier().heard(worker, status);
    }
  }

  private GatewayRequests requests() {
    return new GatewayRequests(
        network, log(), register(), workers, gateways, locks, announcer, reporter);
  }

  private void announce() {
    workers.setTimings(state.placement().grid().timings());
    if (register == null || !log().isCaughtUp()) {
      return;
    }
    if (obstacle().isEmpty() && state.isUpgraded()) {
      int voters = register().voters().size();
      announcer.announce(
          log().era().number(), state, epoch -> historyCheck.isWitnessed(epoch, state, voters));
    } else {
      announcer.withdraw();
    }
  }

  /** Applies the log, and on the leader tells the other nodes what changed. */
  private final class Applier implements ReplicatedLog.StateMachine {
    @Override
    public byte[] compact(byte[] stored) {
      return Compaction.of(stored);
    }

    @Override
    public void apply(byte[] bytes) {
      Placement before = state.placement();
      CommitLogRecord record =
          Codec.decodeStored(bytes, CommitLogRecord.class, "the coordinators' log");
      if (leader != null && !state.fits(record)) {
        throw new InvariantViolation(
            "this leader has proposed a change of another catalog than the log's");
      }
      Membership membership = state.membership();
      List<ClusterState.Reply> replies = List.of();
      if (state.logFormat() == LogFormat.CHANGES) {
        replies = state.apply(record);
      } else {
        migration.replay(state, record);
      }
      if (record instanceof CommitLogRecord.Administered) {
        // The last report of a removed process must not win a place for whoever takes its name.
        workers.forget(worker ->
            membership.isRemoved(worker)
                && !state.membership().isRemoved(worker)
                && !state.placement().addresses().containsKey(worker));
      }
      if ((record instanceof CommitLogRecord.Adopt && state.logFormat() == LogFormat.CHANGES)
          || record instanceof CommitLogRecord.BeginMigration) {
        platform.stateOpened();
      }
      announce();
      if (record instanceof CommitLogRecord.WorkersAhead
          || record instanceof CommitLogRecord.Digests) {
        recording = false;
        reviewLead();
        return;
      }
      if (leader == null
          || record instanceof CommitLogRecord.Observed
          || record instanceof CommitLogRecord.ArchivesKnown
          || record instanceof CommitLogRecord.CutTaken) {
        return;
      }
      if (!(record instanceof CommitLogRecord.Commit)) {
        leader.stir();
        ticker.within(Duration.ZERO);
      }
      replies.forEach(reply -> network.send(reply.gateway(), Channel.GATEWAY, reply.message()));
      Placement placement = state.placement();
      if (placement.version() != before.version()) {
        leader.placed(placement.generation() != before.generation());
        leader.notifier().placed(before);
      } else if (record instanceof CommitLogRecord.Commit) {
        leader.notifier().committed();
        if (announcer.isHoldingBack()) {
          return;
        }
      } else if (record instanceof CommitLogRecord.StopSource stop) {
        state
            .history()
            .newestCatalog()
            .find(stop.source())
            .ifPresent(source ->
                LOG.error(
                    "Source {} has stopped: {}", source.name(), stop.failure().messageFor(source)));
      }
      announcer.tellAll();
    }

    @Override
    public boolean isResting() {
      return state.history().latest().precedesRest();
    }

    @Override
    public Duration leastPatience() {
      // A new leader rolls all workers back, and must first connect to them.
      WorkerGroups grid = state.placement().grid();
      return grid.isDirect() ? Duration.ZERO : grid.timings().silence();
    }

    @Override
    public byte[] snapshot() {
      return state.snapshot();
    }

    @Override
    public Set<Long> marks() {
      return platform.knowsItsCluster() ? Set.of() : LogMarks.of(state.placement());
    }

    @Override
    public Set<Long> marksOf(byte[] snapshot, List<byte[]> records) {
      return platform.knowsItsCluster() ? Set.of() : LogMarks.of(snapshot, records);
    }

    @Override
    public void restore(byte[] snapshot) {
      leadershipChanged(false);
      state = ClusterState.restore(snapshot);
      if (state.logFormat() == LogFormat.CHANGES) {
        platform.stateOpened();
      }
      loop.execute(Coordinator.this::announce);
    }

    @Override
    public void eraMayEnd() {
      announcer.withdraw();
      loop.execute(() -> register().publish());
    }

    @Override
    public void leadershipChanged(boolean leading) {
      closeLeader();
      elected = leading;
      recording = false;
      reviewLead();
      ticker.within(TICK);
    }
  }
}
