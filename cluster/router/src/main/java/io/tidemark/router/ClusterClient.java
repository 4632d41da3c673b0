package io.tidemark.router;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.access.AuditEvent;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.rights.SessionOrder;
import io.tidemark.plan.rights.SessionRow;
import io.tidemark.protocol.ClusterReport;
import io.tidemark.protocol.Command;
import io.tidemark.protocol.CoordinatorList;
import io.tidemark.protocol.CostReport;
import io.tidemark.protocol.HistoryPoint;
import io.tidemark.protocol.LastDay;
import io.tidemark.protocol.NodeVerb;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.ServingReplicas;
import io.tidemark.protocol.ShardResponse;
import io.tidemark.protocol.StepReport;
import io.tidemark.protocol.Timings;
import io.tidemark.protocol.ToGateway;
import io.tidemark.protocol.WorkerReport;
import io.tidemark.query.write.Transaction;
import io.tidemark.router.Cluster.Confirmation;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Platform;
import io.tidemark.runtime.Ticker;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A gateway's connection to the cluster. */
public final class ClusterClient implements Cluster {
  static final Duration TICK = Duration.ofMillis(10);
  private static final Duration HEARTBEAT = Duration.ofMillis(100);
  private static final long IN_USE_NANOS = Duration.ofSeconds(4).toNanos();

  private static final Logger LOG = LoggerFactory.getLogger(ClusterClient.class);

  private final AtomicBoolean hasLoggedLoss = new AtomicBoolean();
  private final Platform platform;
  private final LocalShards localShards;
  private final Loop loop;
  private final EpochFeed feed;
  private final EpochConfirmer confirmer;
  private final PressureGauge gauge;
  private final QueryDelay delay;
  private final LateWorkers late;
  private final ReadRouter reads;
  private final ReadBatches batches;
  private final Lease lease;
  private final Visibility visibility;
  private final SessionDirectory sessions;
  private final AdvisoryLocks locks;
  private final FailingFormulas formulas;
  private final CoordinatorCommands commands;
  private final Refusals refusals;
  private final UserWrites writes;
  private final DefinitionChanges definitions;
  private final Map<Long, Snapshot> pinned = new ConcurrentHashMap<>();
  private final WakeUp wakeUp;
  private final Ticker ticker;

  /** Whether a query has come since the last heartbeat. */
  private volatile boolean used;

  private long usedNanos;
  private long heartbeatNanos;
  private Duration pause = TICK;

  private ClusterClient(
      Platform platform, Supplier<CoordinatorList> roster, LocalShards localShards) {
    this.platform = platform;
    this.localShards = localShards;
    loop = platform.newLoop("client");
    feed = new EpochFeed(platform.network(), this::snapshotOf);
    wakeUp = new WakeUp(platform, loop, roster, feed);
    ticker = new Ticker(loop, platform.clock(), this::tick);
    usedNanos = platform.clock().nanos();
    heartbeatNanos = usedNanos;
    delay = new QueryDelay(platform.clock());
    lease = new Lease(platform, roster, feed, delay, localShards.serving());
    confirmer = new EpochConfirmer(platform, loop, roster, feed, lease, delay);
    gauge = new PressureGauge(platform.clock());
    late = new LateWorkers(platform.clock());
    reads = new ReadRouter(platform, feed, lease, gauge, late);
    batches = new ReadBatches(platform, feed, lease, gauge, late, reads);

    visibility = new Visibility(platform.clock(), loop, feed, confirmer);
    sessions = new SessionDirectory(platform, loop, roster);
    locks =
        new AdvisoryLocks(
            platform,
            loop,
            roster,
            visibility,
            () -> write(Transaction.nothing()),
            sessions::terminate);
    formulas = new FailingFormulas(platform, loop, this::newest);
    commands = new CoordinatorCommands(platform, loop, roster, lease.incarnation());
    refusals = new Refusals(commands, loop);
    writes = new UserWrites(this, platform, loop, feed, visibility, confirmer, this::use);
    definitions =
        new DefinitionChanges(
            this,
            platform,
            loop,
            visibility,
            commands,
            writes,
            new SlotWaits(visibility, wakeUp, loop));
  }

  /** Connects, and stays connected for as long as the node lives. */
  public static Cluster start(
      Platform platform, Supplier<CoordinatorList> roster, LocalShards localShards) {
    ClusterClient client = new ClusterClient(platform, roster, localShards);
    client.feed.onChange(() -> client.loop.execute(client::feedChanged));
    // Handled on the network's threads, so that a query waits for no further hop.
    platform.network().listen(Channel.GATEWAY, ToGateway.class, Runnable::run, client::receive);
    platform.network().listen(Channel.CONFIRMED, ToGateway.class, Runnable::run, client::receive);
    for (Channel channel : List.of(Channel.RESPONSE, Channel.ANSWERS)) {
      platform
          .network()
          .listen(channel, ShardResponse.class, Runnable::run, client::receiveResponse);
    }
    client.loop.execute(() -> client.ticker.within(TICK));
    return client;
  }

  @Override
  public Snapshot newest() {
    wakeUp.askIfDue();
    Snapshot newest = feed.newest();
    if (newest == null) {
      throw new SqlException(SqlState.CANNOT_CONNECT_NOW, "the cluster is starting");
    }
    return newest;
  }

  @Override
  public void confirm(Executor executor, Confirmation queries) {
    ServingReplicas serving = localShards.serving();
    Confirmation callback =
        serving == null ? queries : new ServedConfirmation(serving, executor, queries);
    use();
    if (wakeUp.askIfDue()) {
      confirmer.confirm(executor, callback);
    } else {
      wakeUp.then(() -> confirmer.confirm(executor, callback));
    }
  }

  @Override
  public void gatheringReads(Runnable work) {
    batches.gather(work);
  }

  @Override
  public CompletableFuture<?> scanTurn() {
    return reads.scanTurn();
  }

  @Override
  public Pressure pressure() {
    // A serving node's queries take nothing from ingest.
    return lease.isLocal() ? Pressure.NONE : gauge.pressure();
  }

  @Override
  public String slowness() {
    return delay.obstacle();
  }

  @Override
  public CompletableFuture<Snapshot> pinned(long epoch) {
    return confirmed(loop)
        .thenCompose(latest -> {
          lease.follow(epoch);
          Snapshot known = pinned.get(epoch);
          if (known != null && ((EpochSnapshot) latest).pinned().contains(epoch)) {
            return CompletableFuture.completedFuture(known);
          }
          return commands
              .run(new Command.FindPinned(epoch), ToGateway.Update.class, Outcomes.NO_LEADER)
              .thenApply(found -> {
                Snapshot snapshot =
                    snapshotOf(
                            new EpochFeed.Heard(
                                found.epoch(), requireNonNull(feed.catalogOf(found)), List.of()))
                        .underPin();
                pinned.put(epoch, snapshot);
                lease.follow(epoch);
                return snapshot;
              });
        });
  }

  @Override
  public CompletableFuture<Void> pin(Snapshot snapshot, int mostEpochs, @Nullable String user) {
    Snapshot.Hold hold = snapshot.hold();
    Supplier<CompletableFuture<Void>> pin =
        () ->
            commands
                .run(
                    new Command.Pin(snapshot.epoch(), mostEpochs, user),
                    Long.class,
                    Outcomes.NO_LEADER)
                .whenComplete((_, _) -> hold.close())
                .thenAccept(_ -> {});
    return lease.isLocal() ? ServedPins.take(snapshot.epoch(), lease, pin) : pin.get();
  }

  @Override
  public PinClaim claim(long epoch) {
    return lease.claim(epoch);
  }

  @Override
  public CompletableFuture<Boolean> release(long epoch) {
    return commands
        .run(new Command.Release(epoch), Long.class, Outcomes.UNKNOWN)
        .thenCompose(from ->
            visibility
                .await(snapshot -> snapshot.epoch() >= from, Outcomes.UNKNOWN)
                .thenApply(_ -> from > 0));
  }

  @Override
  public CompletableFuture<Void> execute(
      Statement.Ddl ddl, List<AdvisoryLock> held, CompletableFuture<?> cancel) {
    return definitions.execute(ddl, held, cancel);
  }

  @Override
  public CompletableFuture<Void> commit(
      Statement.Steps ddl,
      Function<Map<RelationId, RelationId>, CompletableFuture<byte[]>> request,
      Permit permit,
      CompletableFuture<?> cancel,
      Duration lockTimeout) {
    return definitions.commit(ddl, request, permit, cancel, lockTimeout);
  }

  @Override
  public CompletableFuture<Boolean> administer(String verb, List<NodeId> nodes) {
    Command order = new Command.Administer(NodeVerb.valueOf(verb), nodes);
    return confirmed(loop).thenCompose(_ -> commands.run(order, Boolean.class, Outcomes.UNKNOWN));
  }

  @Override
  public CompletableFuture<byte[]> write(
      byte[] request, Permit permit, CompletableFuture<?> cancel, Duration lockTimeout) {
    return writes.write(request, null, permit, cancel, lockTimeout);
  }

  @Override
  public CompletableFuture<Void> waitForOffset(
      String source, int partition, long offset, Duration age) {
    return new OffsetWait(visibility, wakeUp, loop, clock(), source, partition, offset, age)
        .start();
  }

  @Override
  public CompletableFuture<Void> waitForLsn(String source, long lsn) {
    return new SlotWaits(visibility, wakeUp, loop)
        .forLsn(new AwaitedSource(source, clock().nanos()), lsn);
  }

  @Override
  public CompletableFuture<Void> awaitAlignment(List<RelationId> views) {
    return visibility.await(
        snapshot ->
            snapshot.errors().stream()
                .noneMatch(error -> snapshot.endsSoon(error) && views.contains(error.view())),
        null);
  }

  @Override
  public void serve(Sessions own) {
    sessions.serve(own);
  }

  @Override
  public CompletableFuture<Set<Integer>> signal(SessionOrder order) {
    return sessions
        .ask(order)
        .thenApply(found ->
            found.values().stream()
                .flatMap(List::stream)
                .map(SessionRow::pid)
                .collect(Collectors.toSet()));
  }

  @Override
  public CompletableFuture<Optional<AdvisoryLock>> lock(long key, int pid, Duration patience) {
    return locks.acquire(key, pid, patience);
  }

  @Override
  public void endLease() {
    lease.end();
  }

  FailingFormulas formulas() {
    return formulas;
  }

  SessionDirectory sessions() {
    return sessions;
  }

  Clock clock() {
    return platform.clock();
  }

  LocalShards localShards() {
    return localShards;
  }

  ReadRouter reads() {
    return reads;
  }

  ReadBatches batches() {
    return batches;
  }

  Snapshot.Hold hold(long epoch) {
    return lease.hold(epoch);
  }

  CompletableFuture<ClusterReport> report() {
    return commands.run(new Command.Report(), ClusterReport.class, Outcomes.NO_LEADER);
  }

  CompletableFuture<Command.Audit> auditLog() {
    return commands.run(new Command.ReportAudit(), Command.Audit.class, Outcomes.NO_LEADER);
  }

  @Override
  public void audit(AuditEvent refusal) {
    refusals.add(refusal);
  }

  CompletableFuture<CostReport> costs() {
    return commands.run(new Command.ReportCosts(), CostReport.class, Outcomes.NO_LEADER);
  }

  CompletableFuture<WorkerReport> workers() {
    return commands.run(new Command.ReportWorkers(), WorkerReport.class, Outcomes.NO_LEADER);
  }

  CompletableFuture<StepReport> steps() {
    return commands.run(new Command.ReportSteps(), StepReport.class, Outcomes.NO_LEADER);
  }

  CompletableFuture<LastDay> lastDay() {
    return commands.run(new Command.ReportLastDay(), LastDay.class, Outcomes.NO_LEADER);
  }

  WakeUp wakeUp() {
    return wakeUp;
  }

  private EpochSnapshot snapshotOf(EpochFeed.Heard heard) {
    lease.heard(heard.epoch());
    return new EpochSnapshot(this, heard, feed.placement().shards().size(), feed.newest());
  }

  private void receive(NodeId coordinator, ToGateway message) {
    switch (message) {
      case ToGateway.Update update -> {
        feed.accept(update);
        confirmer.spare(coordinator);
      }
      case ToGateway.Unrecognised(HistoryPoint theirs, boolean isLost) -> {
        if (isLost || theirs.contradicts(feed.placement())) {
          giveUpLostEpochs();
        } else {
          confirmer.noteBehind(theirs.stamp().generation());
        }
      }
      case ToGateway.Kept kept -> lease.keepLocally(kept.notice());
      case ToGateway.UsualDelay usual -> delay.compareWith(usual);
      case ToGateway.Confirmed answer -> confirmer.receive(coordinator, answer);
      case ToGateway.SessionsAsked asked ->
          loop.execute(() -> sessions.receive(coordinator, asked));
      case ToGateway.LocksGranted vote -> loop.execute(() -> locks.receive(coordinator, vote));
      case ToGateway.SessionsFound found -> loop.execute(() -> sessions.receive(found));
      case ToGateway.Settled answer -> loop.execute(() -> commands.settle(answer));
    }
  }

  /** A gateway's caches, transactions and subscriptions go by numbers that now mean other rows. */
  private void giveUpLostEpochs() {
    String cause = "the cluster has lost commits that this node has served";
    if (!localShards.areAWorkers()) {
      platform.halt(new IllegalStateException(cause + "; start the node again"));
    } else if (!hasLoggedLoss.getAndSet(true)) {
      // A worker has to stay, since its word stops coordinators that have old disks.
      LOG.error("No query is answered here, since {}. Restore them, or restart the node.", cause);
    }
  }

  private void receiveResponse(NodeId worker, ShardResponse response) {
    late.heardFrom(worker);
    switch (response) {
      case ShardResponse.Answer answer -> reads.receive(answer);
      case ShardResponse.Answers answers -> batches.receive(answers);
      case ShardResponse.Miss miss -> reads.receive(miss);
      case ShardResponse.Declined declined -> loop.execute(() -> writes.decline(declined));
      case ShardResponse.Written written -> loop.execute(() -> writes.acknowledge(written));
    }
  }

  private void feedChanged() {
    wakeUp.check();
    visibility.check();
    Placement placement = feed.placement();
    writes.follow(placement);
    if (localShards.serving() != null) {
      localShards.serving().place(placement);
    }
    EpochSnapshot newest = feed.newest();
    if (newest != null) {
      pinned.keySet().retainAll(newest.pinned());
      gauge.observe(newest.committed(), placement.grid().timings());
    }
  }

  /**
   * Notes a query. The ticks that hedge and repeat requests come often only while there are some.
   */
  private void use() {
    if (!used) {
      used = true;
      loop.execute(() -> {
        usedNanos = platform.clock().nanos();
        ticker.within(TICK);
      });
    }
  }

  private Duration tick() {
    delay.ticked(pause);
    confirmer.tick();
    late.tick();
    batches.tick();
    reads.tick();
    commands.tick();
    writes.tick();
    long now = platform.clock().nanos();
    if (now - heartbeatNanos >= HEARTBEAT.toNanos()) {
      heartbeatNanos = now;
      used = false;
      lease.renew();
      visibility.check();
    }
    pause = pauseAt(now);
    return pause;
  }

  private Duration pauseAt(long now) {
    if (now - usedNanos < IN_USE_NANOS || lease.isHolding()) {
      return TICK;
    }
    EpochSnapshot newest = feed.newest();
    return newest != null && newest.precedesRest() ? Timings.RESTING_HEARTBEAT : HEARTBEAT;
  }
}
