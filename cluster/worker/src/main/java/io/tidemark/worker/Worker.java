package io.tidemark.worker;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.Connectors;
import io.tidemark.dataflow.ViewFailure;
import io.tidemark.plan.state.FailureCause;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.LinkProbes;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.PlacementChange;
import io.tidemark.protocol.ReplicaDigest;
import io.tidemark.protocol.ShardRequest;
import io.tidemark.protocol.Timings;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToWorker;
import io.tidemark.query.QueryMemory;
import io.tidemark.query.ShardRequests;
import io.tidemark.query.write.Requests;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Network;
import io.tidemark.runtime.Platform;
import io.tidemark.runtime.Ticker;
import io.tidemark.storage.Retention;
import io.tidemark.storage.Shard;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.StorageFailure;
import io.tidemark.storage.Store;
import io.tidemark.storage.TableDirectory;
import io.tidemark.storage.node.Stores;
import io.tidemark.types.HeapGuard;
import io.tidemark.types.NodeId;
import io.tidemark.types.Stamp;
import io.tidemark.worker.backup.BackupUploads;
import io.tidemark.worker.context.GenerationScope;
import io.tidemark.worker.context.Lane;
import io.tidemark.worker.context.Overruns;
import io.tidemark.worker.context.WorkTotals;
import io.tidemark.worker.context.WorkerContext;
import io.tidemark.worker.epochs.PipelineWarmUp;
import io.tidemark.worker.exchange.DataMessage;
import io.tidemark.worker.exchange.Retransmitter;
import io.tidemark.worker.replicas.FeedMessage;
import io.tidemark.worker.replicas.Feeds;
import io.tidemark.worker.replicas.ReplicaManager;
import io.tidemark.worker.replicas.ReplicaMessage;
import io.tidemark.worker.replicas.Transfers;
import io.tidemark.worker.sinks.Shippers;
import io.tidemark.worker.sources.ArchiveOrders;
import io.tidemark.worker.sources.SharedSources;
import io.tidemark.worker.status.CoordinatorLink;
import io.tidemark.worker.status.RollCalls;
import io.tidemark.worker.status.StatusReports;
import io.tidemark.worker.status.Utilisation;
import io.tidemark.worker.status.WorkerSettings;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The worker role: moves from generation to generation as the commit log says. Its state belongs to
 * its control loop.
 */
public final class Worker {
  private static final Logger LOG = LoggerFactory.getLogger(Worker.class);
  private static final Duration TICK = Duration.ofMillis(100);
  private static final Duration RESTING_TICK = Duration.ofMillis(500);
  private static final Duration RETRY_DATAFLOW_AFTER = Duration.ofSeconds(1);

  /** Over two epochs of a cluster at rest. */
  private static final Duration LONGEST_SILENCE = Duration.ofSeconds(12);

  private final Platform platform;
  private final Network network;
  private final Connectors connectors;
  private final StoreKeeper keeper;
  private final HistoryKeeper history;
  private final Loop control;
  private final Loop transferLoop;
  private final Ticker ticker;
  private final List<Lane> lanes;
  private final Utilisation utilisation;
  private final CoordinatorLink uplink;
  private final LinkProbes links;
  private final StatusReports reports;
  private final WorkTotals totals = new WorkTotals();
  private final Shippers shippers;
  private final ReadServer reads;
  private final RollCalls rollCalls;
  private final BackupUploads backups;
  private final ArchiveOrders archives;
  private final Feeds feeds;
  private final ShardRequests requests;
  private final RandomGenerator random;
  private final RandomGenerator copyRandom;

  private volatile ToWorker.@Nullable Committed committed;
  private volatile @Nullable Generation generation;
  private volatile List<ReplicaDigest> digests = List.of();
  private Placement placement = Placement.NONE;
  private List<ToCoordinator.Holding> durable = List.of();
  private long noticeNanos;
  private long incarnation;
  private boolean resting;
  private boolean spare;
  private boolean member;

  private @Nullable PipelineWarmUp rehearsal;
  private boolean warm;

  private Worker(Platform platform, WorkerSettings settings, Connectors connectors) {
    this.platform = platform;
    this.network = platform.network();
    this.connectors = connectors;
    requests = Requests.create(QueryMemory.of(platform.memory()));
    warm = settings.warmedUp();
    feeds = new Feeds(platform);
    control = platform.newLoop("worker", Channel.WORKER);
    ticker = new Ticker(control, platform.clock(), this::tick);
    transferLoop = platform.newBulkLoop("copy");

    Supplier<Store> opener = Stores.opener(platform, settings.storeBytes(), settings.lanes());
    keeper = new StoreKeeper(() -> load(opener), control, transferLoop, this::serve);
    utilisation = new Utilisation(platform.clock());
    uplink = new CoordinatorLink(platform, control, () -> settings.roster().get().coordinators());
    links = new LinkProbes(platform, Channel.DATA, due -> new DataMessage.Ping(due, false));
    reports =
        new StatusReports(platform, control, uplink, settings, utilisation, links, this::standing);
    history = new HistoryKeeper(platform, control, settings.roster(), reports::changed);
    SharedSources workerSources = new SharedSources(connectors, platform.clock(), settings.lanes());
    Overruns overruns = new Overruns(platform.clock());
    lanes =
        IntStream.range(0, settings.lanes())
            .mapToObj(i ->
                new Lane(
                    utilisation.measure(platform.newLaneLoop("lane-" + i)),
                    workerSources,
                    overruns))
            .toList();
    reads =
        new ReadServer(
            platform,
            requests,
            new ReadServer.Replicas(this::snapshot, this::isCollected, this::reportFailure),
            utilisation,
            lanes.size());
    rollCalls = new RollCalls(platform.network(), control);
    shippers =
        new Shippers(
            platform,
            connectors,
            new Shippers.Replicas(this::snapshot, this::reportFailure),
            control,
            settings.lanes(),
            LONGEST_SILENCE);
    backups = new BackupUploads(platform, control, this::replica);
    archives = new ArchiveOrders(platform, control, connectors.archivist());
    random = platform.newRandom();
    copyRandom = platform.newRandom();
  }

  /** Starts the role, which runs for as long as the node lives. */
  public static Worker start(Platform platform, WorkerSettings settings, Connectors connectors) {
    Worker worker = new Worker(platform, settings, connectors);
    worker.listen();
    worker.lanes.forEach(
        lane -> lane.loop().execute(() -> HeapGuard.guardThisThread(platform.memory())));
    worker.keeper.open();
    platform.offerProbe(worker.control, worker::obstacle);
    worker.control.execute(() -> worker.ticker.within(TICK));
    worker.reports.start(
        worker.transferLoop, worker.keeper::store, () -> worker.totals.report(worker.committed));
    return worker;
  }

  /**
   * Returns a reader of a local replica that holds a committed epoch, or null. It never waits for
   * the disk, and is safe from any thread.
   */
  public @Nullable ShardReader snapshotInMemory(int shard, Stamp stamp) {
    ShardReader reader = snapshot(shard, stamp);
    return reader == null ? null : reader.inMemory();
  }

  /** Returns the directory of the store that is open now, if one is. Safe from any thread. */
  public @Nullable TableDirectory directory() {
    Store open = keeper.store();
    return open == null ? null : open.directory();
  }

  @Nullable ShardReader snapshot(int shard, Stamp stamp) {
    Shard replica = replica(shard);
    return replica == null ? null : replica.snapshot(stamp);
  }

  private @Nullable Shard replica(int shard) {
    Store open = keeper.store();
    return open == null || !history.belongs() ? null : open.shard(shard);
  }

  boolean isCollected(long epoch) {
    ToWorker.Committed notice = committed;
    return notice != null
        && epoch < notice.floor()
        && Arrays.binarySearch(notice.pins(), epoch) < 0;
  }

  void reportFailure(StorageFailure failure) {
    control.execute(() -> fail(failure));
  }

  private String obstacle() {
    if (keeper.store() == null) {
      return Objects.requireNonNullElse(keeper.fault(), "the worker is loading its copies");
    }
    if (committed == null) {
      return "the worker has not heard of a commit";
    }
    if (platform.clock().nanos() - noticeNanos > LONGEST_SILENCE.toNanos()) {
      return "the worker has not heard of a commit lately, so its copies may be behind";
    }
    NodeId self = network.self();
    long behind =
        placement.shards().stream()
            .filter(shard -> shard.permanent().contains(self) && !shard.inSync().contains(self))
            .count();
    return behind == 0 ? "" : behind + " copies are not in sync";
  }

  private void listen() {
    network.listen(Channel.WORKER, ToWorker.class, control, this::receive);
    network.listen(Channel.FEED, FeedMessage.class, control, feeds::receive);
    network.listen(Channel.DATA, DataMessage.class, control, this::receiveData);
    network.listen(
        Channel.COPY,
        ReplicaMessage.class,
        Runnable::run,
        (from, message) -> inGeneration(current -> current.transfers().receive(from, message)));
    network.listen(
        Channel.REQUEST,
        ShardRequest.class,
        Runnable::run,
        (from, request) -> {
          switch (request) {
            case ShardRequest.Read read -> reads.receive(from, read);
            case ShardRequest.Reads batch -> reads.receive(from, batch);
            case ShardRequest.Write write ->
                control.execute(() -> inGeneration(current -> current.receive(from, write)));
          }
        });
  }

  private void receiveData(NodeId from, DataMessage message) {
    if (message instanceof DataMessage.Numbered numbered && !from.equals(network.self())) {
      utilisation.links().carried(numbered.payload().heapBytes());
    }
    if (!(message instanceof DataMessage.Ping(long dueNanos, boolean isAnswer))) {
      inGeneration(current -> current.receive(from, message));
    } else if (isAnswer) {
      links.answered(from, dueNanos);
    } else {
      network.send(from, Channel.DATA, new DataMessage.Ping(dueNanos, true));
    }
  }

  private void inGeneration(Consumer<Generation> action) {
    Generation current = generation;
    if (current != null && !current.scope().hasEnded()) {
      try {
        action.accept(current);
      } catch (StorageFailure e) {
        current.scope().end();
        reportFailure(e);
      }
    }
  }

  private void receive(NodeId from, ToWorker message) {
    switch (message) {
      case ToWorker.Relay request -> {
        if (placement.version() == 0 && request.workers().contains(network.self())) {
          // It may be the first placement, without which this node knows no addresses.
          receive(from, request.message().unpack(ToWorker.class));
        }
        uplink.relay(request);
      }
      case ToWorker.Relayed relayed -> receive(from, uplink.open(from, relayed));
      case ToWorker.Report report -> uplink.gather(from, report);
      case ToWorker.Probe _ -> {
        uplink.bypassRelay();
        reports.changed();
      }
      case ToWorker.Ping(long dueNanos) ->
          network.send(from, Channel.COORDINATOR, new ToCoordinator.Pong(dueNanos));
      case ToWorker.RollCall order -> rollCalls.start(from, order);
      case ToWorker.ListKeys order -> reads.receive(from, order);
      case ToWorker.Hail hail -> rollCalls.receive(from, hail);
      case ToWorker.Assign(var changes) -> place(PlacementChange.apply(placement, changes));
      case ToWorker.WarmUpPipelines(EpochPlan plan, boolean early) -> warmUp(plan, early);
      case ToWorker.Barrier barrier -> {
        uplink.heardBarrierFrom(from);
        setResting(barrier.resting());
        warm = true;
        if (rehearsal != null) {
          rehearsal.stop();
        }
        inGeneration(current -> current.receive(barrier));
      }
      case ToWorker.PrepareLeads order -> inGeneration(current -> current.receive(from, order));
      case ToWorker.Committed notice -> retain(notice);
      case ToWorker.Ship order -> shippers.receive(from, order);
      case ToWorker.BackUp order -> backups.receive(from, order);
      case ToWorker.Archive orders -> archives.receive(from, orders);
    }
  }

  private void warmUp(EpochPlan plan, boolean early) {
    if (!warm && rehearsal == null) {
      Runnable ended =
          () -> {
            rehearsal = null;
            warm |= !early;
          };
      rehearsal =
          new PipelineWarmUp(
              platform.newLaneLoop("rehearsal"),
              platform.clock(),
              connectors,
              () -> control.execute(ended));
      rehearsal.start(plan, platform.memory());
    }
  }

  private void place(Placement next) {
    Store open = keeper.store();
    if (open == null || next.version() <= placement.version()) {
      return;
    }
    if (history.belongs()) {
      follow(next, open);
    } else if (history.leadsTo(next)
        && AnonymousReplicas.canBeJudgedBy(next, network.self(), incarnation)) {
      adoptFolder(next, open);
    }
  }

  /** The folder names this cluster only once what may be another's is durably gone. */
  private void adoptFolder(Placement first, Store open) {
    try {
      AnonymousReplicas.removeOutdated(open, first, network.self());
    } catch (StorageFailure e) {
      fail(e);
      return;
    }
    newScope(first)
        .afterSync(
            open,
            () -> {
              if (open.equals(keeper.store()) && first.version() > placement.version()) {
                follow(first, open);
              }
            });
  }

  private GenerationScope newScope(Placement entered) {
    return new GenerationScope(
        control, utilisation, this::fail, cause -> abandonGeneration(entered.generation(), cause));
  }

  private void follow(Placement next, Store open) {
    if (!history.admit(next)) {
      return;
    }
    boolean newGeneration = next.generation() > placement.generation();
    next.addressesSince(placement).forEach(network::introduce);
    placement = next;
    spare = next.shards().stream().noneMatch(shard -> shard.holders().contains(network.self()));
    member = next.memberNodes().contains(network.self());
    setResting(false);
    if (!newGeneration) {
      inGeneration(current -> current.place(next));
      return;
    }
    Retransmitter data =
        new Retransmitter(
            network,
            platform.clock(),
            platform.memory().sentMessages(),
            utilisation.links()::carried);
    WorkerContext context =
        new WorkerContext(
            data,
            platform.clock(),
            platform.memory(),
            open,
            lanes,
            totals,
            newScope(next),
            reports::changed);
    Generation entering =
        new Generation(
            context, next, requests, new Transfers(context, transferLoop, copyRandom), feeds, data);
    leaveGeneration(() ->
        entering.scope().onControlLoop(() -> entering.enter(incarnation, this::renewIncarnation)));
    generation = entering;
  }

  /** Ends the current generation, and runs the task once no loop works for it any more. */
  private void leaveGeneration(Runnable then) {
    Generation leaving = generation;
    generation = null;
    if (leaving != null) {
      leaving.end();
      transferLoop.execute(leaving.transfers()::close);
    }
    List<Loop> loops =
        Stream.concat(lanes.stream().map(Lane::loop), Stream.of(transferLoop)).toList();
    GenerationScope.afterPassOver(loops, control, then);
  }

  private void retain(ToWorker.Committed notice) {
    ToWorker.Committed last = committed;
    if (last == null || notice.stamp().epoch() >= last.stamp().epoch()) {
      committed = notice;
      noticeNanos = platform.clock().nanos();
      history.committed(notice.stamp());
      Store open = keeper.store();
      if (open != null) {
        open.retain(
            new Retention(notice.stamp(), notice.floor(), notice.pins(), DroppedTables.of(notice)));
      }
      inGeneration(current -> current.committed(notice));
    }
  }

  private void setResting(boolean now) {
    resting = now;
    if (!now) {
      ticker.within(TICK);
    }
  }

  private Duration tick() {
    utilisation.links().waited(ticker.lateNanos());
    inGeneration(Generation::tick);
    Timings timings = placement.grid().timings();
    boolean isOnTime = platform.clock().nanos() - noticeNanos < timings.resend().toNanos();
    Generation current = generation;
    ToWorker.Committed notice = committed;
    boolean isLate =
        !resting && (!isOnTime || (notice != null && timings.isBehind(notice.lagMillis())));
    links.tick(
        isLate && current != null ? current.work().waitingFor().nodes() : List.of(), placement);
    return resting ? RESTING_TICK : Collections.max(List.of(TICK, timings.heartbeat()));
  }

  private StatusReports.Standing standing() {
    Generation current = generation;
    ReplicaManager replicas = current == null ? null : current.replicas();
    if (replicas != null) {
      durable = replicas.durable();
    }
    return new StatusReports.Standing(
        incarnation,
        keeper.store(),
        keeper.fault(),
        !warm,
        placement,
        spare,
        member,
        history.known(),
        !history.belongs(),
        placement.version() > 0 || keeper.store() == null ? List.of() : digests,
        durable,
        current == null ? List.of() : current.transfers().silentPeers(),
        current == null ? ToCoordinator.Work.idle(0, List.of()) : current.work());
  }

  private void abandonGeneration(long failed, Throwable cause) {
    LOG.error("The dataflow failed, so uncommitted epochs will roll back", cause);
    reportUntilRecovery(
        cause instanceof ViewFailure failure
            ? new ToCoordinator.ViewFailed(
                failed, failure.view(), failure.reason(), failure.operator(), failure.kind())
            : new ToCoordinator.ViewFailed(
                failed, null, ViewFailure.reasonFor(cause), 0, FailureCause.OTHER));
    // The pause keeps a failure that recurs from filling the log.
    control.schedule(
        RETRY_DATAFLOW_AFTER,
        () -> {
          if (placement.generation() == failed) {
            renewIncarnation();
          }
        });
  }

  private void reportUntilRecovery(ToCoordinator.ViewFailed report) {
    if (placement.generation() == report.generation()) {
      uplink.tellCoordinators(report);
      control.schedule(TICK, () -> reportUntilRecovery(report));
    }
  }

  private void renewIncarnation() {
    incarnation = random.nextLong();
  }

  /** Runs on the loop for transfers, since it takes long. */
  private Store load(Supplier<Store> opener) {
    Store opened = opener.get();
    try {
      digests = history.needsComparing(opened) ? ReplicaDigests.of(opened) : List.of();
      return opened;
    } catch (StorageFailure e) {
      opened.close();
      throw e;
    }
  }

  private void serve(Store opened) {
    renewIncarnation();
    history.read(opened);
    placement = Placement.NONE;
    durable =
        ReplicaManager.holdings(
            opened.shards().stream().boxed().toList(),
            shard -> shard,
            shard -> requireNonNull(opened.shard(shard)).head());
    reports.changed();
  }

  private void fail(StorageFailure failure) {
    keeper.fail(
        failure,
        closeStore -> {
          durable = List.of();
          leaveGeneration(closeStore);
          reports.changed();
        });
  }
}
