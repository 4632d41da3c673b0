package io.tidemark.coordinator;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.Connectors;
import io.tidemark.consensus.ReplicatedLog;
import io.tidemark.coordinator.epochs.BuildMeter;
import io.tidemark.coordinator.epochs.EpochDriver;
import io.tidemark.coordinator.epochs.Pacing;
import io.tidemark.coordinator.epochs.Resumptions;
import io.tidemark.coordinator.epochs.SourceWatch;
import io.tidemark.coordinator.membership.Register;
import io.tidemark.coordinator.membership.Steward;
import io.tidemark.coordinator.placement.CopyIndex;
import io.tidemark.coordinator.placement.Supervisor;
import io.tidemark.coordinator.placement.Workers;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.History;
import io.tidemark.coordinator.state.LogRecord;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.Origin;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.PlacementChange;
import io.tidemark.protocol.ToCoordinator.Wait;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Codec;
import io.tidemark.runtime.Platform;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.NodeId;
import io.tidemark.types.Stamp;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a coordinator does while it leads. It starts with a generation of its own, so that nothing a
 * deposed leader still sends can mix with its epochs.
 */
final class Leader implements EpochDriver.Commits, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Leader.class);

  /** Copies are admitted and moved on one check in this many. */
  private static final int CHECKS_PER_GROWTH = 6;

  /**
   * A handover restarts the copying of shards, so it waits for the cluster to have been calm for
   * this long.
   */
  private static final long CALM_NANOS = Duration.ofSeconds(2).toNanos();

  private final Platform platform;
  private final Clock clock;
  private final ReplicatedLog log;
  private final ClusterState state;
  private final Workers workers;
  private final Gateways gateways;
  private final Steward steward;
  private final Supervisor supervisor;
  private final Broadcast broadcast;
  private final Herald herald;
  private final SourceWatch watch;
  private final BuildMeter meter;
  private final Resumptions resumptions;
  private final Pacing pacing = new Pacing();
  private final Patience patience = new Patience();
  private final long author;
  private final long startedNanos;
  private final PinTimers pinTimers;

  private @Nullable EpochDriver driver;
  private Stamp proposed;
  private long proposedPlacement;
  private long placedNanos;
  private long generationNanos;
  private long checkedNanos;
  private long grownNanos;
  private @Nullable String loggedObstacle;
  private String handoverReason = "";

  Leader(
      Platform platform,
      ReplicatedLog log,
      ClusterState state,
      Workers workers,
      Gateways gateways,
      Register register,
      Connectors connectors,
      Supervisor.Formation formation) {
    this.platform = platform;
    this.clock = platform.clock();
    pinTimers = new PinTimers(clock);
    this.log = log;
    this.state = state;
    this.workers = workers;
    this.gateways = gateways;
    steward = new Steward(platform, log, state, workers, register);
    Optional<Origin> origin =
        state.placement().version() == 0 ? OriginFile.read(platform.disk()) : Optional.empty();
    origin.ifPresent(backup -> append(new LogRecord.Restore(backup)));
    supervisor =
        new Supervisor(
            clock,
            workers,
            steward.departures(),
            origin
                .map(backup ->
                    new Supervisor.Formation(
                        backup.shards(), formation.workers(), formation.groupedFrom()))
                .orElse(formation),
            state.placement());
    broadcast = new Broadcast(platform.network(), state, workers);
    herald = new Herald(platform, state, workers, broadcast);
    watch = new SourceWatch(clock, connectors);
    meter = new BuildMeter(state, watch);
    resumptions = new Resumptions(clock, state, watch, this::append);
    author = platform.newRandom().nextLong();
    startedNanos = clock.nanos();
    checkedNanos = startedNanos - checkNanos();
    grownNanos = startedNanos;
    placedNanos = startedNanos;
    proposed = origin.map(Origin::epoch).orElse(state.history().latest()).stamp();
    proposedPlacement = state.placement().version();
    gateways.inherit(state.history());
    watch.follow(state.history().newestCatalog());
  }

  Herald herald() {
    return herald;
  }

  boolean awaitsCopies(NodeId node) {
    return supervisor.awaitsCopies(node, state.placement());
  }

  Steward steward() {
    return steward;
  }

  SourceWatch watch() {
    return watch;
  }

  /** Returns the nodes that the next commit waits for, if it is due. */
  Set<NodeId> stragglers() {
    return driver == null || driver.overdueNanos() == 0 ? Set.of() : driver.stragglers().keySet();
  }

  BuildMeter meter() {
    return meter;
  }

  /** Returns why no epochs commit, if the reason needs an operator or a node to come back. */
  @Nullable String obstacle() {
    Placement placement = state.placement();
    if (driver != null && copies().lacksCopies()) {
      return "commits wait until every shard has %d copies in sync"
          .formatted(placement.minCopies());
    }
    return supervisor.obstacle();
  }

  /** Logs a gateway's command, at once unless it has to wait for a source's answer. */
  void submit(LogRecord.Submitted request) {
    if (!resumptions.take(request)) {
      append(request);
    }
  }

  /** Does whatever is due. */
  void step() {
    // No commit may be decided by an in-sync set that a record on its way is about to replace.
    if (isPlacing()) {
      return;
    }
    if (clock.nanos() - checkedNanos >= checkNanos()) {
      checkedNanos = clock.nanos();
      herald.check();
      steward.check();
      gateways.forget(steward.departures()::isGone);
      supervise();
      expirePins();
      resumptions.step();
    }
    if (driver != null && !isPlacing()) {
      driver.step();
      if (driver.hasWoundDown() && !steward.succession().proceed()) {
        recover(handoverReason);
      }
    }
  }

  /** Does not count it against the workers that this process stood still. */
  void excuse() {
    if (driver != null) {
      driver.restartDeadline();
    }
  }

  /** Takes note of a placement that the log has accepted. */
  void placed(boolean newGeneration) {
    if (state.placementAuthor() != author) {
      throw new InvariantViolation(
          "placement %d is another leader's".formatted(state.placement().version()));
    }
    placedNanos = clock.nanos();
    if (newGeneration) {
      generationNanos = placedNanos;
      patience.generationStarted();
      driver = new EpochDriver(platform, state, workers, broadcast, watch, pacing, this);
    }
  }

  @Override
  public void commit(Stamp predecessor, CommittedEpoch epoch) {
    History history = state.history();
    // A new leader first gives the gateways time to renew their leases.
    boolean informed = clock.nanos() - startedNanos > Workers.SILENCE.toNanos();
    long floor = informed ? gateways.floor(history.latest().epoch()) : history.floor();
    append(new LogRecord.Commit(predecessor, epoch, floor, gateways.holds(history)));
    proposed = epoch.stamp();
    meter.observe();
    patience.committed(requireNonNull(driver).overdueNanos());
  }

  @Override
  public CopyIndex copies() {
    return supervisor.index(state.placement());
  }

  @Override
  public void append(LogRecord record) {
    log.append(Codec.encode(record));
  }

  @Override
  public void close() {
    watch.close();
  }

  private long checkNanos() {
    return state.placement().grid().tempo().check().toNanos();
  }

  private boolean isPlacing() {
    return state.placement().version() < proposedPlacement;
  }

  private void supervise() {
    Placement placement = state.placement();
    Optional<NodeId> failed = driver == null ? Optional.empty() : supervisor.failedNode(placement);
    if (driver == null) {
      if (!steward.succession().proceed()) {
        recover("the last one has no driver");
      }
    } else if (failed.isPresent()) {
      recover(failed.get() + " failed or restarted");
    } else if (driver.overdueNanos() > patience.forMessagesNanos() && breakStall(driver)) {
      patience.ranOut();
    } else if (!driver.isWindingDown() && steward.urgentHandover().isPresent()) {
      steward.urgentHandover().ifPresent(this::handOver);
    } else {
      boolean grow = clock.nanos() - grownNanos > CHECKS_PER_GROWTH * checkNanos();
      grownNanos = grow ? clock.nanos() : grownNanos;
      Placement adjusted = supervisor.adjust(placement, proposed.epoch(), grow);
      if (adjusted != null) {
        propose(adjusted);
      } else if (grow && !driver.isWindingDown()) {
        boolean calm = clock.nanos() - placedNanos > CALM_NANOS;
        supervisor
            .wantsHandover(placement, clock.nanos() - generationNanos, calm)
            .ifPresent(this::handOver);
      }
    }
    String obstacle = obstacle();
    if (obstacle != null && !obstacle.equals(loggedObstacle)) {
      LOG.warn("No epochs commit: {}", obstacle);
    }
    loggedObstacle = obstacle;
    if (obstacle != null && state.placement().version() > 0) {
      // While commits wait, no further notice would tell a copy that it is behind.
      herald.committed();
    }
  }

  private boolean breakStall(EpochDriver stalled) {
    SortedMap<NodeId, Wait> stragglers = stalled.stragglers();
    Optional<NodeId> culprit =
        Blame.culprit(stragglers, copies().inSyncNodes().size(), workers::load);
    // Work that is merely slow gets longer, since a rollback would only start it again.
    boolean atWork = stragglers.values().stream().anyMatch(wait -> wait.nodes().isEmpty());
    if (stragglers.isEmpty()
        || (atWork && stalled.overdueNanos() < patience.forWorkNanos())
        || (culprit.isEmpty() && stalled.overdueNanos() < 5 * patience.forMessagesNanos())) {
      return false;
    }
    culprit.ifPresent(supervisor::distrust);
    recover(
        "epoch %d waits for %s"
            .formatted(proposed.epoch() + 1, culprit.map(NodeId::name).orElse("most workers")));
    return true;
  }

  /** Starts the next generation at a barrier. */
  private void handOver(String reason) {
    handoverReason = reason;
    requireNonNull(driver).windDown();
  }

  private void recover(String reason) {
    driver = null;
    Placement next = supervisor.recover(state.placement(), proposed);
    if (next != null) {
      LOG.info(
          "Starting generation {} after epoch {} on {}, because {}",
          next.generation(),
          proposed.epoch(),
          next.grid().isDirect() ? next.memberNodes() : next.members().size() + " workers",
          reason);
      propose(next);
    }
  }

  private void propose(Placement placement) {
    proposedPlacement = placement.version();
    append(new LogRecord.Place(PlacementChange.between(state.placement(), placement), author));
  }

  private void expirePins() {
    pinTimers
        .lapsed(state.history().pins(), gateways.heard())
        .forEach(pin -> append(new LogRecord.ExpirePin(pin.epoch(), pin.serial())));
  }
}
