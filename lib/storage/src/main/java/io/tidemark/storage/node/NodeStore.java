package io.tidemark.storage.node;

import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Platform;
import io.tidemark.storage.Holding;
import io.tidemark.storage.Retention;
import io.tidemark.storage.Shard;
import io.tidemark.storage.StorageFailure;
import io.tidemark.storage.Store;
import io.tidemark.storage.TableDirectory;
import io.tidemark.storage.TableId;
import io.tidemark.storage.Usage;
import io.tidemark.storage.file.Base;
import io.tidemark.storage.file.LostFiles;
import io.tidemark.storage.memory.Budget;
import io.tidemark.storage.segment.Directory;
import io.tidemark.storage.segment.Segment;
import io.tidemark.storage.segment.SegmentStack;
import io.tidemark.storage.shard.Holdings;
import io.tidemark.storage.shard.ShardState;
import io.tidemark.storage.shard.Size;
import io.tidemark.types.Stamp;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The store of one node. */
final class NodeStore implements Store {
  static final Duration SWEEP_DELAY = Duration.ofSeconds(1);
  private static final long BYTES_PER_LOADER = 32 << 20;
  private static final int SEGMENTS_PER_LOADER = 40;
  private static final int MAX_LOADERS = 6;

  final Budget budget;
  private final TableDirectory directory;
  final NodeFiles files;
  final Checkpointer checkpointer;
  final Evictor evictor;
  final @Nullable Predicate<TableId> isServed;
  private final Map<Integer, NodeShard> shards = new ConcurrentHashMap<>();
  private final Loop logLoop;
  private final Loop bulkLoop;
  private final Compactor compactor;
  private final LostFiles lostFiles;
  private final long firstLogPosition;
  private final AtomicBoolean sweepIsScheduled = new AtomicBoolean();
  private volatile Retention retention = new Retention(Stamp.ORIGIN, 0, new long[0], _ -> false);

  /** The replicas behind the shards, in their order. */
  private volatile List<StoredReplica> replicas = List.of();

  /** The shards again, for the look-up that every point read makes. */
  private volatile @Nullable NodeShard[] byNumber = {};

  private volatile long segmentBytes;
  private boolean closed;

  NodeStore(StoreOpener opener) {
    Platform platform = opener.platform;
    StoreLimits limits = opener.limits;
    isServed = opener.isServed;
    directory = isServed == null ? new TableDirectory() : new TableDirectory(isServed);
    logLoop = opener.loop("store-log");
    bulkLoop = opener.bulkLoop("store-compactor");
    budget = new Budget(limits.memoryBytes());
    files = new NodeFiles(platform.disk().folder(opener.folder()), logLoop, budget);
    lostFiles = new LostFiles(files.folder);
    firstLogPosition = files.log.end();
    checkpointer = new Checkpointer(files, platform.clock());
    // Writers wait for eviction, so it does not yield to them.
    evictor =
        new Evictor(budget, files, checkpointer, () -> replicas, opener.loop("store-evictor"));
    compactor =
        new Compactor(
            files,
            checkpointer,
            bulkLoop,
            () -> replicas,
            new LogAllowance(limits, platform.clock(), files.log.bytes()));
  }

  @Override
  public BitSet shards() {
    BitSet held = new BitSet();
    shards.keySet().forEach(held::set);
    return held;
  }

  @Override
  public @Nullable Shard shard(int shard) {
    @Nullable NodeShard[] known = byNumber;
    return shard >= 0 && shard < known.length ? known[shard] : null;
  }

  @Override
  public synchronized Shard create(int shard) {
    if (closed) {
      throw new StorageFailure("the store is closed", null);
    }
    return admit(register(shard, new ShardState(shard, budget)));
  }

  @Override
  public synchronized void remove(int shard) {
    files.manifest.remove(shard);
    release(shards.remove(shard));
    listReplicas();
  }

  @Override
  public CompletableFuture<Void> sync() {
    compactor.keepPace();
    return files.sync();
  }

  @Override
  public void retain(Retention retention) {
    this.retention = retention;
    scheduleSweep();
  }

  @Override
  public TableDirectory directory() {
    return directory;
  }

  @Override
  public long memoryBudgetBytes() {
    return budget.bytes;
  }

  @Override
  public Usage usage() {
    long live = 0;
    long pinned = 0;
    long segments = 0;
    for (StoredReplica replica : replicas) {
      Size size = replica.state.size();
      live += size.liveBytes();
      pinned += size.pinnedBytes();
      SegmentStack stack = replica.state.stack();
      segments += stack.fileBytes();
      for (Segment archive : stack.separateArchives()) {
        pinned += archive.directory.sum(Directory.Part::dataBytes);
        segments += archive.fileBytes();
      }
    }
    segmentBytes = segments;
    return new Usage(
        budget.memory.reservedBytes(),
        live,
        pinned,
        segments,
        files.log.bytes(),
        files.log.end() - firstLogPosition + checkpointer.writtenBytes(),
        pressure(),
        freeDiskShare());
  }

  @Override
  public double pressure() {
    return budget.pressure(files.log.queuedBytes());
  }

  @Override
  public double freeDiskShare() {
    long free = files.freeBytes();
    return (double) free / Math.max(1, free + segmentBytes + files.log.bytes());
  }

  @Override
  public long freeDiskBytes() {
    return files.freeBytes();
  }

  @Override
  public boolean isReserveLow() {
    return files.isReserveLow();
  }

  @Override
  public List<Holding> holdings() {
    Holdings holdings = new Holdings();
    replicas.forEach(replica -> replica.state.addTo(holdings));
    holdings.add(
        null, Holding.Purpose.FREE, budget.memory.reservedBytes() - holdings.memoryBytes(), 0);
    holdings.add(null, Holding.Purpose.LOG, files.log.queuedBytes(), files.log.bytes());
    return holdings.list();
  }

  @Override
  public void close() {
    files.close();
    checkpointer.close();
    synchronized (this) {
      closed = true;
      shards.values().forEach(NodeStore::release);
      shards.clear();
      listReplicas();
    }
  }

  int replicaCount() {
    return replicas.size();
  }

  Retention retention() {
    return retention;
  }

  /** Puts a replica that the manifest names in service, in place of any other of its shard. */
  synchronized Shard admit(StoredReplica replica) {
    NodeShard admitted = new NodeShard(this, replica);
    release(shards.put(replica.shard, admitted));
    listReplicas();
    return admitted;
  }

  /** Puts an imported state behind a shard, in place of its replica. */
  synchronized void replace(NodeShard target, ShardState state) {
    StoredReplica old = target.replica;
    if (shards.get(old.shard) != target) {
      state.close();
      throw new StorageFailure("shard %d was removed during its import".formatted(old.shard), null);
    }
    target.replace(register(old.shard, state));
    listReplicas();
  }

  /** Loads the replicas, or closes the store and throws. */
  void restart(StoreOpener opener) {
    int stored = files.manifest.bases().stream().mapToInt(base -> base.segments().size()).sum();
    long wanted = Math.max(files.log.bytes() / BYTES_PER_LOADER, stored / SEGMENTS_PER_LOADER);
    List<Loop> loaders = new ArrayList<>();
    while (loaders.size() < Math.min(MAX_LOADERS, wanted)) {
      loaders.add(opener.laneLoop("store-loader-" + loaders.size()));
    }
    try {
      new Restart(this, new ParallelJobs(loaders)).load();
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  private StoredReplica register(int shard, ShardState state) {
    Base base =
        new Base(
            shard,
            files.manifest.newId(),
            state.stack().ids(),
            state.head().stamp(),
            files.log.end());
    files.manifest.add(base);
    return new StoredReplica(base, state, files, directory);
  }

  private static void release(@Nullable NodeShard shard) {
    if (shard != null) {
      shard.close();
    }
  }

  private void listReplicas() {
    replicas =
        shards.values().stream()
            .map(shard -> shard.replica)
            .sorted(Comparator.comparingInt(replica -> replica.shard))
            .toList();
    @Nullable NodeShard[] known =
        new NodeShard[replicas.isEmpty() ? 0 : replicas.getLast().shard + 1];
    shards.forEach((number, shard) -> known[number] = shard);
    byNumber = known;
    budget.shareBetween(Math.max(replicas.size(), files.manifest.size()));
  }

  private void scheduleSweep() {
    if (sweepIsScheduled.compareAndSet(false, true)) {
      bulkLoop.schedule(SWEEP_DELAY, this::sweep);
    }
  }

  /** Replicas collect as they take deltas. This does it for those that take none. */
  private void sweep() {
    sweepIsScheduled.set(false);
    shards.values().forEach(NodeShard::closeUnused);
    for (StoredReplica replica : replicas) {
      if (!replica.collectIfIdle(retention)) {
        scheduleSweep();
      }
      replica.state.relaxEstimate();
      if (!replica.state.stack().archives().isEmpty()) {
        replica.ifUnclaimed(() -> checkpointer.dropReleasedArchives(replica));
      }
    }
    files.attempt(() -> lostFiles.noteCommitted(retention.committed().epoch()));
    files.attempt(files.manifest::trimLog);
    evictor.keepUp();
    evictor.reload();
    segmentBytes = usage().segmentBytes();
    compactor.findBloat();
    compactor.wake();
  }
}
