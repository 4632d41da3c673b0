package io.tidemark.gateway;

import io.tidemark.dataflow.heap.HeapShard;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.query.QueryMemory;
import io.tidemark.query.wire.RequestKind;
import io.tidemark.query.wire.WireReader;
import io.tidemark.query.write.Requests;
import io.tidemark.router.AdvisoryLock;
import io.tidemark.router.Cluster;
import io.tidemark.router.Cluster.Confirmation;
import io.tidemark.router.Permit;
import io.tidemark.router.Pressure;
import io.tidemark.router.Snapshot;
import io.tidemark.storage.ShardReader;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Column;
import io.tidemark.types.LongVector;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A cluster whose epoch rises with each confirmation. The table {@code notes} stays empty, and
 * {@code numbers} holds 1 to {@link #rowCount}. It records changes, and leaves them pending if told
 * to.
 */
final class FakeCluster implements Cluster {
  private static final List<Column> COLUMNS =
      List.of(new Column("n", SqlType.BIGINT), new Column("label", SqlType.TEXT));
  static final Relation NUMBERS =
      new Relation.Virtual(new RelationId(1000), RelationHeader.inPublic("numbers"), COLUMNS);
  static final Relation NOTES =
      new Relation.Table(
          new RelationId(1001), RelationHeader.inPublic("notes"), COLUMNS, List.of(0), List.of(0));

  volatile boolean diskFull;
  volatile Permit lastPermit = Permit.LASTING;
  final AtomicLong epoch = new AtomicLong();
  final AtomicInteger holds = new AtomicInteger();
  volatile @Nullable Sessions sessions;
  final AtomicInteger pinCount = new AtomicInteger();
  final Set<PinClaim> claims = ConcurrentHashMap.newKeySet();
  volatile CompletableFuture<Void> pinOutcome = CompletableFuture.completedFuture(null);
  volatile List<RelationStatus> errors = List.of();
  volatile Set<RelationId> fresh = Set.of();
  final List<byte[]> writes = new CopyOnWriteArrayList<>();
  final List<Statement.Ddl> ddl = new CopyOnWriteArrayList<>();
  final List<CompletableFuture<Void>> offsetWaits = new CopyOnWriteArrayList<>();
  final List<CompletableFuture<Void>> alignmentWaits = new CopyOnWriteArrayList<>();
  final List<CompletableFuture<byte[]>> reads = new CopyOnWriteArrayList<>();
  private final Map<Long, Snapshot> pins = new ConcurrentHashMap<>();
  final List<CompletableFuture<?>> withdrawals = new CopyOnWriteArrayList<>();
  final List<CompletableFuture<?>> cancels = new CopyOnWriteArrayList<>();
  volatile Catalog catalog = new Catalog(1, 1002, List.of(NUMBERS, NOTES));
  volatile @Nullable Catalog catalogAtNextConfirmation;
  volatile int rowCount = 5;
  volatile Duration staleness = Duration.ZERO;
  volatile Pressure pressure = Pressure.NONE;
  volatile boolean cutOff;

  /** Whether it acts as a serving node that is catching up, and never gets an epoch's rows. */
  volatile boolean lacksRows;

  volatile int unheardEpochs;
  volatile boolean epochRises = true;
  final AtomicInteger refusedConfirmations = new AtomicInteger();

  /** Gets the answer to the next confirmation, to deliver when it likes. */
  final AtomicReference<CompletableFuture<Runnable>> interceptor = new AtomicReference<>();

  /** If set, it runs the answers to reads, unless they ask for changed rows. */
  volatile @Nullable Executor scanner;

  volatile boolean shardsSilent;
  volatile boolean replicasTrail;
  volatile Runnable atEachLocalRead = () -> {};
  final Set<String> readingThreads = ConcurrentHashMap.newKeySet();

  /** Once this is set, {@code notes} keeps its rows in it. */
  volatile @Nullable HeapShard stored;

  volatile CompletableFuture<Void> changeOutcome = CompletableFuture.completedFuture(null);

  @Override
  public Snapshot newest() {
    return new Epoch(epoch.get() - unheardEpochs, catalog);
  }

  @Override
  public void confirm(Executor executor, Confirmation callback) {
    if (cutOff) {
      refusedConfirmations.incrementAndGet();
      executor.execute(
          () -> callback.failed(new SqlException(SqlState.CANNOT_CONNECT_NOW, "cut off")));
    } else {
      catalog = Objects.requireNonNullElse(catalogAtNextConfirmation, catalog);
      Snapshot snapshot = new Epoch(epoch.addAndGet(epochRises ? 1 : 0), catalog);
      Runnable outcome = lacksRows ? callback::awaitsRows : () -> callback.confirmed(snapshot);
      Runnable answer = () -> executor.execute(outcome);
      CompletableFuture<Runnable> interested = interceptor.getAndSet(null);
      if (interested == null || !interested.complete(answer)) {
        answer.run();
      }
    }
  }

  @Override
  public CompletableFuture<Void> awaitAlignment(List<RelationId> views) {
    CompletableFuture<Void> wait = new CompletableFuture<>();
    alignmentWaits.add(wait);
    return wait;
  }

  @Override
  public Pressure pressure() {
    return pressure;
  }

  @Override
  public CompletableFuture<Snapshot> pinned(long number) {
    return pins.containsKey(number)
        ? CompletableFuture.completedFuture(pins.get(number))
        : CompletableFuture.failedFuture(new SqlException(SqlState.SNAPSHOT_TOO_OLD, "not pinned"));
  }

  @Override
  public CompletableFuture<Void> pin(Snapshot snapshot, int mostEpochs, @Nullable String user) {
    if (pins.size() >= mostEpochs) {
      return CompletableFuture.failedFuture(
          new SqlException(SqlState.INSUFFICIENT_RESOURCES, "too many pins"));
    }
    pins.put(snapshot.epoch(), snapshot.underPin());
    pinCount.incrementAndGet();
    return pinOutcome.thenRunAsync(() -> {});
  }

  @Override
  public PinClaim claim(long number) {
    PinClaim claim =
        new PinClaim() {
          @Override
          public boolean stands() {
            return claims.contains(this);
          }

          @Override
          public void close() {
            claims.remove(this);
          }
        };
    claims.add(claim);
    return claim;
  }

  @Override
  public CompletableFuture<Boolean> administer(String verb, List<NodeId> nodes) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Boolean> release(long number) {
    pinCount.decrementAndGet();
    boolean found = pins.remove(number) != null;
    return pinOutcome.thenApplyAsync(_ -> found);
  }

  @Override
  public CompletableFuture<Void> execute(
      Statement.Ddl statement, List<AdvisoryLock> held, CompletableFuture<?> cancel) {
    ddl.add(statement instanceof Statement.Steps signed ? signed.unwrapped() : statement);
    cancels.add(cancel);
    return changeOutcome;
  }

  @Override
  public CompletableFuture<Void> commit(
      Statement.Steps steps,
      Function<Map<RelationId, RelationId>, CompletableFuture<byte[]>> request,
      Permit permit,
      CompletableFuture<?> cancel,
      Duration lockTimeout) {
    return execute(steps, cancel)
        .thenCompose(_ -> request.apply(Map.of()))
        .thenCompose(this::write)
        .thenAccept(_ -> {});
  }

  @Override
  public CompletableFuture<byte[]> write(
      byte[] request, Permit permit, CompletableFuture<?> cancel, Duration lockTimeout) {
    lastPermit = permit;
    withdrawals.add(cancel);
    writes.add(request);
    if (diskFull && Requests.create(QueryMemory.DETACHED).mayStoreRows(request)) {
      return CompletableFuture.failedFuture(
          new SqlException(SqlState.INSUFFICIENT_RESOURCES, "the disk is full"));
    }
    return changeOutcome.thenApply(_ ->
        Requests.create(QueryMemory.DETACHED)
            .write(request, catalog, shard(), epoch.get() + 1, (_, _) -> {}));
  }

  @Override
  public CompletableFuture<Void> waitForLsn(String source, long lsn) {
    return waitForOffset(source, 0, lsn, Duration.ZERO);
  }

  @Override
  public CompletableFuture<Void> waitForOffset(
      String source, int partition, long offset, Duration age) {
    CompletableFuture<Void> wait = new CompletableFuture<>();
    offsetWaits.add(wait);
    return wait;
  }

  @Override
  public void serve(Sessions own) {
    sessions = own;
  }

  private HeapShard shard() {
    return Objects.requireNonNullElseGet(stored, HeapShard::new);
  }

  private final class Epoch implements Snapshot {
    private final long number;
    private final Catalog definitions;
    private List<RelationStatus> failures = errors;
    private boolean isPinned;

    Epoch(long number, Catalog definitions) {
      this.number = number;
      this.definitions = definitions;
    }

    @Override
    public long epoch() {
      return number;
    }

    @Override
    public long timeMicros() {
      return number;
    }

    @Override
    public Catalog catalog() {
      return definitions;
    }

    @Override
    public List<RelationStatus> errors() {
      return failures;
    }

    @Override
    public boolean isPinned() {
      return isPinned;
    }

    @Override
    public Snapshot underPin() {
      Epoch pinned = new Epoch(number, definitions);
      pinned.failures = failures;
      pinned.isPinned = true;
      return pinned;
    }

    @Override
    public Duration staleness(RelationId relation) {
      return fresh.contains(relation) ? Duration.ZERO : staleness;
    }

    @Override
    public CompletableFuture<Batch> rows(Relation.Virtual table) {
      LongVector numbers = new LongVector();
      BytesVector labels = new BytesVector();
      for (int n = 1; n <= rowCount; n++) {
        numbers.add(n);
        labels.add("number " + n);
      }
      return CompletableFuture.completedFuture(new Batch(new Vector[] {numbers, labels}, rowCount));
    }

    @Override
    public CompletableFuture<byte[]> backupPage(int shard, byte[] position) {
      throw new UnsupportedOperationException();
    }

    @Override
    public byte[] origin() {
      throw new UnsupportedOperationException();
    }

    @Override
    public Hold hold() {
      holds.incrementAndGet();
      return holds::decrementAndGet;
    }

    @Override
    public int shardCount() {
      return 1;
    }

    @Override
    public boolean awaitsReplicas() {
      return replicasTrail;
    }

    @Override
    public ShardReader local(int shard) {
      readingThreads.add(Thread.currentThread().getName());
      atEachLocalRead.run();
      return shardsSilent ? null : shard();
    }

    @Override
    public CompletableFuture<byte[]> read(int shard, byte[] request, boolean bulk) {
      Executor answering = scanner;
      if (answering != null
          && RequestKind.read(new WireReader(request)) != RequestKind.READ_CHANGED) {
        return CompletableFuture.supplyAsync(
            () -> Requests.create(QueryMemory.DETACHED).read(request, shard(), _ -> null),
            answering);
      }
      CompletableFuture<byte[]> answer = new CompletableFuture<>();
      reads.add(answer);
      return answer;
    }
  }
}
