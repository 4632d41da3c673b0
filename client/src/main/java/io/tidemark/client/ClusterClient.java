package io.tidemark.client;

import static java.util.Objects.requireNonNull;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.dataflow.DataflowPlan;
import io.tidemark.dataflow.graph.Succession;
import io.tidemark.plan.Build;
import io.tidemark.plan.Catalog;
import io.tidemark.plan.CatalogChanges;
import io.tidemark.plan.Relation;
import io.tidemark.plan.SessionOrder;
import io.tidemark.plan.SessionRow;
import io.tidemark.plan.Statement;
import io.tidemark.plan.ViewError;
import io.tidemark.protocol.ClusterReport;
import io.tidemark.protocol.Command;
import io.tidemark.protocol.NodeVerb;
import io.tidemark.protocol.Outcome;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.RequestId;
import io.tidemark.protocol.Roster;
import io.tidemark.protocol.ShardResponse;
import io.tidemark.protocol.Tempo;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToGateway;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Codec;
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
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A gateway's connection to the cluster. */
public final class ClusterClient implements Cluster {
  private static final Duration TICK = Duration.ofMillis(10);
  private static final Duration HEARTBEAT = Duration.ofMillis(100);
  private static final long IN_USE_NANOS = Duration.ofSeconds(4).toNanos();
  private static final long MAX_WRITE_BYTES_IN_FLIGHT =
      Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 4);

  /** Workers take about this long to enter a new generation. */
  private static final Duration RECOVERY = Duration.ofMillis(100);

  private static final Outcome.Failed OUTCOME_UNKNOWN =
      new Outcome.Failed(
          SqlState.STATEMENT_COMPLETION_UNKNOWN,
          "the cluster did not confirm the statement in time; it may or may not take effect");
  private static final Outcome.Failed NOT_YET_COMMITTED =
      new Outcome.Failed(
          SqlState.STATEMENT_COMPLETION_UNKNOWN,
          "the change is recorded, and takes effect as soon as the cluster commits epochs again");
  private static final Outcome.Failed NOT_YET_STARTED =
      new Outcome.Failed(
          SqlState.STATEMENT_COMPLETION_UNKNOWN,
          "the source is recorded but cannot be reached; it will start where its topic ends once it can be");
  private static final Outcome.Failed GIVEN_UP =
      new Outcome.Failed(
          SqlState.CANNOT_CONNECT_NOW,
          "the transaction was given up before its writes were sent, and had no effect");
  private static final Outcome.Failed NO_LEADER =
      new Outcome.Failed(SqlState.CANNOT_CONNECT_NOW, "no leading coordinator answers");

  private final Platform platform;
  private final Supplier<Roster> roster;
  private final LocalShards localShards;
  private final Loop loop;
  private final EpochFeed feed;
  private final Confirmer confirmer;
  private final PressureGauge gauge;
  private final ReadRouter reads;
  private final ReadBatches batches;
  private final Lease lease;
  private final Visibility visibility;
  private final SessionDirectory sessions;
  private final Requester commands;
  private final Requester writes;
  private final AtomicLong writeBytesInFlight = new AtomicLong();
  private final Map<Long, Snapshot> pinned = new ConcurrentHashMap<>();
  private @Nullable NodeId sequencer;
  private final WakeUp wakeUp;
  private final Ticker ticker;

  /** Whether a query has come since the last heartbeat. */
  private volatile boolean used;

  private long usedNanos;
  private long heartbeatNanos;
  private long generation;

  private ClusterClient(Platform platform, Supplier<Roster> roster, LocalShards localShards) {
    this.platform = platform;
    this.roster = roster;
    this.localShards = localShards;
    loop = platform.newLoop("client");
    feed = new EpochFeed(platform.network(), this::snapshotOf);
    wakeUp = new WakeUp(platform, loop, roster, feed);
    ticker = new Ticker(loop, platform.clock(), this::tick);
    usedNanos = platform.clock().nanos();
    heartbeatNanos = usedNanos;
    lease = new Lease(platform, roster, feed);
    confirmer = new Confirmer(platform, loop, roster, feed, lease);
    gauge = new PressureGauge(platform.clock());
    reads = new ReadRouter(platform, feed, lease, gauge);
    batches = new ReadBatches(platform, feed, lease, gauge, reads);

    visibility = new Visibility(platform.clock(), loop, feed, confirmer);
    sessions = new SessionDirectory(platform, loop, roster);
    commands = new Requester(platform, Duration.ofMillis(300));
    writes = new Requester(platform, Duration.ofSeconds(1));
  }

  /** Connects, and stays connected for as long as the node lives. */
  public static Cluster start(Platform platform, Supplier<Roster> roster, LocalShards localShards) {
    ClusterClient client = new ClusterClient(platform, roster, localShards);
    client.feed.onChange(() -> client.loop.execute(client::feedChanged));
    // Handled on the network's threads, so that a query waits for no further hop.
    platform.network().listen(Channel.GATEWAY, ToGateway.class, Runnable::run, client::receive);
    platform.network().listen(Channel.CONFIRMED, ToGateway.class, Runnable::run, client::receive);
    platform
        .network()
        .listen(
            Channel.RESPONSE,
            ShardResponse.class,
            Runnable::run,
            (_, response) -> client.receive(response));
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
  public void confirm(Executor executor, Confirmation callback) {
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
    return gauge.pressure();
  }

  @Override
  public CompletableFuture<Snapshot> pinned(long epoch) {
    return confirmed(loop)
        .thenCompose(latest -> {
          Snapshot known = pinned.get(epoch);
          if (known != null && ((EpochSnapshot) latest).pinned().contains(epoch)) {
            return CompletableFuture.completedFuture(known);
          }
          return command(new Command.FindPinned(epoch), ToGateway.Update.class, NO_LEADER)
              .thenApply(found -> {
                Snapshot snapshot =
                    snapshotOf(
                        new EpochFeed.Heard(
                            found.epoch(), requireNonNull(found.catalog()), List.of()));
                pinned.put(epoch, snapshot);
                return snapshot;
              });
        });
  }

  @Override
  public CompletableFuture<Void> pin(Snapshot snapshot) {
    Snapshot.Hold hold = snapshot.hold();
    return command(new Command.Pin(snapshot.epoch()), Long.class, NO_LEADER)
        .whenComplete((_, _) -> hold.close())
        .thenAccept(_ -> {});
  }

  @Override
  public CompletableFuture<Boolean> release(long epoch) {
    return command(new Command.Release(epoch), Long.class, OUTCOME_UNKNOWN)
        .thenCompose(from ->
            visibility
                .await(snapshot -> snapshot.epoch() >= from, OUTCOME_UNKNOWN)
                .thenApply(_ -> from > 0));
  }

  @Override
  public CompletableFuture<Void> execute(Statement.Ddl ddl, CompletableFuture<?> cancel) {
    return apply(ddl, cancel, NOT_YET_COMMITTED).thenCompose(_ -> awaitStarts(ddl));
  }

  @Override
  public CompletableFuture<Void> commit(
      Statement.Steps ddl,
      Function<Map<RelationId, RelationId>, CompletableFuture<byte[]>> request,
      CompletableFuture<?> cancel) {
    CompletableFuture<Boolean> abandon = new CompletableFuture<>();
    return apply(ddl, CompletableFuture.anyOf(cancel, abandon), GIVEN_UP)
        .exceptionally(failure -> {
          // Without the writes nothing takes effect, so the outcome is known.
          throw stateOf(failure) == SqlState.STATEMENT_COMPLETION_UNKNOWN
              ? GIVEN_UP.toException()
              : new CompletionException(failure.getCause());
        })
        .thenCompose(_ -> {
          Build build = buildOf(ddl, newest()).orElseThrow(GIVEN_UP::toException);
          return request
              .apply(requireNonNull(build.transaction()).ids())
              .thenCompose(bytes -> write(bytes, build.id()));
        })
        .exceptionallyCompose(failure -> {
          abandon.complete(true);
          // A client that tries again at once must not find this attempt in its way.
          CompletableFuture<Void> gone =
              stateOf(failure) == SqlState.CANNOT_CONNECT_NOW
                      || stateOf(failure) == SqlState.STATEMENT_COMPLETION_UNKNOWN
                  ? CompletableFuture.completedFuture(null)
                  : visibility.await(snapshot -> buildOf(ddl, snapshot).isEmpty(), GIVEN_UP);
          return gone.handle((_, _) -> failure).thenCompose(CompletableFuture::failedFuture);
        })
        .thenCompose(_ -> awaitStarts(ddl));
  }

  private static @Nullable SqlState stateOf(Throwable failure) {
    return failure.getCause() instanceof SqlException error ? error.state() : null;
  }

  private static Optional<Build> buildOf(Statement.Steps ddl, Snapshot snapshot) {
    return snapshot.catalog().builds().stream()
        .filter(build -> build.transaction() != null && build.transaction().token() == ddl.token())
        .findAny();
  }

  private CompletableFuture<Void> apply(
      Statement.Ddl ddl, CompletableFuture<?> cancel, Outcome.Failed ifUnseen) {
    // A gateway that is cut off says so before it sends anything, while the outcome is still known.
    return confirmed(loop)
        .thenCompose(snapshot -> {
          Catalog catalog = catalogFor(ddl, snapshot);
          List<ViewError> errors = ((EpochSnapshot) snapshot).committed().errors();
          Statement.Ddl planned = Succession.plan(ddl, catalog, snapshot.shardCount(), errors);
          checkCompiles(planned, catalog, snapshot);
          return define(planned, cancel);
        })
        .thenCompose(version ->
            visibility.await(snapshot -> snapshot.catalog().version() >= version, ifUnseen));
  }

  private CompletableFuture<Void> awaitStarts(Statement.Ddl ddl) {
    return CompletableFuture.allOf(
        ddl.parts().stream().map(this::awaitStart).toArray(CompletableFuture<?>[]::new));
  }

  /** A source that starts at its log's end must not miss what is sent after its CREATE returns. */
  private CompletableFuture<Void> awaitStart(Statement.Ddl ddl) {
    if (ddl instanceof Statement.Create create
        && create.relation() instanceof Relation.Source source
        && source.startsAtLatest()) {
      return visibility.await(
          snapshot ->
              snapshot
                  .catalog()
                  .find(source.name())
                  .filter(Relation.Source.class::isInstance)
                  .map(created -> snapshot.sources().containsKey(created.id()))
                  .orElse(true),
          NOT_YET_STARTED);
    }
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<Boolean> administer(String verb, List<NodeId> nodes) {
    Command order = new Command.Administer(NodeVerb.valueOf(verb), nodes);
    return confirmed(loop).thenCompose(_ -> command(order, Boolean.class, OUTCOME_UNKNOWN));
  }

  @Override
  public CompletableFuture<byte[]> write(byte[] request) {
    return write(request, null);
  }

  private CompletableFuture<byte[]> write(byte[] request, @Nullable RelationId build) {
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    if (writeBytesInFlight.getAndAdd(request.length) > MAX_WRITE_BYTES_IN_FLIGHT) {
      result.completeExceptionally(
          new SqlException(
              SqlState.INSUFFICIENT_RESOURCES, "too many writes are waiting; try again later"));
    } else {
      // Otherwise this would run on the caller's thread whenever the confirmation is first.
      var _ =
          confirmed(loop)
              .whenCompleteAsync(
                  (_, failure) -> {
                    if (failure == null) {
                      new WriteCall(loop, platform.clock(), this::submit, result)
                          .start(request, build);
                    } else {
                      result.completeExceptionally(failure);
                    }
                  },
                  loop);
    }
    return result.whenComplete((_, _) -> writeBytesInFlight.addAndGet(-request.length));
  }

  private CompletableFuture<byte[]> submit(byte[] request, @Nullable RelationId build) {
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    use();
    writes.submit(
        new WriteSender(platform.network(), feed, request, build), OUTCOME_UNKNOWN, answer);
    return answer;
  }

  @Override
  public CompletableFuture<Void> waitForOffset(String source, int partition, long offset) {
    return visibility.await(snapshot -> snapshot.contains(source, partition, offset), null);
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
    return command(new Command.Report(), ClusterReport.class, NO_LEADER);
  }

  private EpochSnapshot snapshotOf(EpochFeed.Heard heard) {
    return new EpochSnapshot(this, heard, feed.placement().shards().size());
  }

  private <T> CompletableFuture<T> command(
      Command command, Class<T> resultType, Outcome.Failed onSilence) {
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    loop.execute(() -> submit(command, onSilence, result));
    return result.thenApply(bytes -> Codec.decode(bytes, resultType));
  }

  private long submit(Command command, Outcome.Failed onSilence, CompletableFuture<byte[]> result) {
    return commands.submit(
        id ->
            roster
                .get()
                .coordinators()
                .forEach(node ->
                    platform
                        .network()
                        .send(node, Channel.COORDINATOR, new ToCoordinator.Submit(id, command))),
        onSilence,
        result);
  }

  /** Completes with the catalog version that has the change. */
  private CompletableFuture<Long> define(Statement.Ddl ddl, CompletableFuture<?> cancel) {
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    loop.execute(() -> {
      Command stop = new Command.Cancel(submit(new Command.Define(ddl), OUTCOME_UNKNOWN, result));
      var _ = cancel.thenCompose(_ -> command(stop, Long.class, OUTCOME_UNKNOWN));
    });
    return result.thenApply(bytes -> Codec.decode(bytes, Long.class));
  }

  /**
   * Returns the catalog to try a statement on. A build that is in its way may have failed since the
   * epoch, so only the coordinators can refuse it for that.
   */
  private static Catalog catalogFor(Statement.Ddl ddl, Snapshot snapshot) {
    Catalog catalog = snapshot.catalog();
    try {
      var _ = CatalogChanges.apply(catalog, ddl, snapshot.errors());
      return catalog;
    } catch (SqlException _) {
      return catalog.removing(catalog.builds().stream().map(Build::id).toList());
    }
  }

  /** Refuses views that workers could not run, before they reach the catalog. */
  private static void checkCompiles(Statement.Ddl ddl, Catalog catalog, Snapshot snapshot) {
    Catalog after =
        switch (ddl) {
          case Statement.Create(Relation.View view, _, _) -> catalog.adding(view);
          case Statement.Replace replace -> catalog.adding(replace.versions(), replace.replaced());
          case Statement.Steps _ -> CatalogChanges.apply(catalog, ddl, snapshot.errors());
          default -> catalog;
        };
    if (after.builds().size() > catalog.builds().size()) {
      DataflowPlan.of(after, snapshot.shardCount()).check();
    }
  }

  private void receive(NodeId coordinator, ToGateway message) {
    switch (message) {
      case ToGateway.Update update -> {
        feed.accept(update);
        confirmer.spare(coordinator);
      }
      case ToGateway.Confirmed answer -> confirmer.receive(coordinator, answer);
      case ToGateway.SessionsAsked asked ->
          loop.execute(() -> sessions.receive(coordinator, asked));
      case ToGateway.SessionsFound found -> loop.execute(() -> sessions.receive(found));
      case ToGateway.Settled(RequestId id, Outcome outcome) ->
          loop.execute(() -> {
            CompletableFuture<byte[]> result = commands.settle(id, outcome);
            if (result != null) {
              Outcomes.complete(result, outcome);
            }
          });
    }
  }

  private void receive(ShardResponse response) {
    switch (response) {
      case ShardResponse.Answer answer -> reads.receive(answer);
      case ShardResponse.Answers answers -> batches.receive(answers);
      case ShardResponse.Miss miss -> reads.receive(miss);
      case ShardResponse.Written written -> loop.execute(() -> acknowledge(written));
    }
  }

  private void acknowledge(ShardResponse.Written written) {
    CompletableFuture<byte[]> result = writes.settle(written.id(), written.outcome());
    if (result != null) {
      var _ =
          visibility
              .await(snapshot -> snapshot.epoch() >= written.epoch(), OUTCOME_UNKNOWN)
              .whenComplete((_, failure) ->
                  Outcomes.complete(result, failure == null ? written.outcome() : OUTCOME_UNKNOWN));
    }
  }

  private void feedChanged() {
    wakeUp.check();
    visibility.check();
    Placement placement = feed.placement();
    NodeId leader =
        placement.shards().isEmpty()
            ? null
            : placement.shards().get(Dataflow.SINGLETON_SHARD).leader();
    if (placement.generation() != generation || !Objects.equals(leader, sequencer)) {
      generation = placement.generation();
      sequencer = leader;
      writes.resendWithin(RECOVERY);
    }
    EpochSnapshot newest = feed.newest();
    if (newest != null) {
      pinned.keySet().retainAll(newest.pinned());
      gauge.observe(newest.committed(), placement.grid().tempo());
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
    confirmer.tick();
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
    if (now - usedNanos < IN_USE_NANOS || lease.isHolding()) {
      return TICK;
    }
    EpochSnapshot newest = feed.newest();
    return newest != null && newest.precedesRest() ? Tempo.RESTING_HEARTBEAT : HEARTBEAT;
  }
}
