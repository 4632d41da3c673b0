package io.tidemark.storage.node;

import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Platform;
import io.tidemark.storage.Holding;
import io.tidemark.storage.Retention;
import io.tidemark.storage.Shard;
import io.tidemark.storage.StorageFailure;
import io.tidemark.storage.Store;
import io.tidemark.storage.Usage;
import io.tidemark.storage.file.Base;
import io.tidemark.storage.format.UnknownFormat;
import io.tidemark.storage.memory.Memory;
import io.tidemark.storage.shard.Holdings;
import io.tidemark.storage.shard.ShardState;
import io.tidemark.types.Stamp;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The store of one node. */
public final class NodeStore implements Store {
  private static final Logger LOG = LoggerFactory.getLogger(NodeStore.class);
  private static final Duration SWEEP_DELAY = Duration.ofSeconds(1);
  private static final long MIN_LOG_BYTES = 1 << 10;
  private static final long MAX_IDLE_LOG_BYTES = 256 << 20;
  private static final int BUDGET_PER_LOG_BYTE = 64;
  private static final long LOG_BYTES_PER_LOADER = 32 << 20;
  private static final int MAX_LOADERS = 6;

  final NodeFiles files;
  final Memory memory = new Memory();

  private final Map<Integer, NodeShard> shards = new ConcurrentHashMap<>();
  private final Loop bulkLoop;
  private final Compactor compactor;
  private final long memoryBudgetBytes;
  private final long firstLogPosition;
  private final AtomicBoolean sweepIsScheduled = new AtomicBoolean();
  private volatile Retention retention = new Retention(Stamp.ORIGIN, 0, new long[0], _ -> false);
  private boolean wasOverBudget;
  private boolean closed;

  private NodeStore(Platform platform, long memoryBudgetBytes) {
    Loop logLoop = platform.newLoop("store-log");
    this.bulkLoop = platform.newBulkLoop("store-compactor");
    this.memoryBudgetBytes = memoryBudgetBytes;
    this.files = new NodeFiles(platform.disk().folder("shards"), logLoop);
    this.firstLogPosition = files.log.end();
    long minAllowance =
        Math.clamp(memoryBudgetBytes / BUDGET_PER_LOG_BYTE, MIN_LOG_BYTES, MAX_IDLE_LOG_BYTES);
    this.compactor = new Compactor(files, bulkLoop, this::copies, minAllowance);
    List<Loop> loaders = new ArrayList<>(List.of(logLoop));
    while (loaders.size() < Math.min(MAX_LOADERS, files.log.bytes() / LOG_BYTES_PER_LOADER)) {
      loaders.add(platform.newLoop("store-loader-" + loaders.size()));
    }
    for (Copy copy : new Restart(files, memory, new Crew(loaders)).load()) {
      shards.put(copy.shard, new NodeShard(this, copy));
    }
  }

  /** See {@link Stores#open}. */
  public static Store open(Platform platform, long memoryBudgetBytes) {
    try {
      return new NodeStore(platform, memoryBudgetBytes);
    } catch (UncheckedIOException | UnknownFormat e) {
      throw new StorageFailure("the store cannot be opened: " + e.getMessage(), e);
    }
  }

  @Override
  public BitSet shards() {
    BitSet held = new BitSet();
    shards.keySet().forEach(held::set);
    return held;
  }

  @Override
  public @Nullable Shard shard(int shard) {
    return shards.get(shard);
  }

  @Override
  public synchronized Shard create(int shard) {
    if (closed) {
      throw new StorageFailure("the store is closed", null);
    }
    Copy copy = register(shard, new ShardState(shard, memory), Base.NO_SEGMENT, SegmentSize.NONE);
    NodeShard created = new NodeShard(this, copy);
    release(shards.put(shard, created));
    return created;
  }

  @Override
  public synchronized void remove(int shard) {
    files.manifest.remove(shard);
    release(shards.remove(shard));
  }

  @Override
  public CompletableFuture<Void> sync() {
    compactor.wake();
    return files.sync();
  }

  @Override
  public void retain(Retention retention) {
    this.retention = retention;
    scheduleSweep();
  }

  @Override
  public Usage usage() {
    long live = 0;
    long pinned = 0;
    long segments = 0;
    for (Copy copy : copies()) {
      live += copy.state.size().liveBytes();
      pinned += copy.state.size().pinnedBytes();
      segments += copy.segment.fileBytes();
    }
    long written = files.log.end() - firstLogPosition + compactor.segmentBytesWritten();
    double pressure = Math.max(0, 10.0 * memory.usedBytes() / memoryBudgetBytes - 9);
    long free = files.folder.freeBytes();
    return new Usage(
        memory.reservedBytes(),
        live,
        pinned,
        segments,
        files.log.bytes(),
        written,
        pressure,
        free / (1.0 + free + segments + files.log.bytes()));
  }

  @Override
  public List<Holding> holdings() {
    Holdings holdings = new Holdings();
    Usage usage = usage();
    holdings.add(null, Holding.Purpose.LIVE_ROWS, memory.usedBytes(), usage.segmentBytes());
    holdings.add(null, Holding.Purpose.FREE, usage.memoryBytes() - holdings.memoryBytes(), 0);
    holdings.add(null, Holding.Purpose.LOG, files.log.queuedBytes(), usage.logBytes());
    return holdings.list();
  }

  @Override
  public void close() {
    files.close();
    synchronized (this) {
      closed = true;
      shards.values().forEach(NodeStore::release);
      shards.clear();
    }
  }

  Retention retention() {
    return retention;
  }

  /** Puts an imported state behind a shard, in place of its copy. */
  synchronized void replace(NodeShard target, ShardState state, long segmentId, SegmentSize size) {
    Copy old = target.copy;
    if (shards.get(old.shard) != target) {
      state.close();
      throw new StorageFailure("shard %d was removed during its import".formatted(old.shard), null);
    }
    target.copy = register(old.shard, state, segmentId, size);
    old.state.close();
  }

  private Copy register(int shard, ShardState state, long segmentId, SegmentSize size) {
    Base base =
        new Base(shard, files.manifest.newId(), segmentId, state.head().stamp(), files.log.end());
    files.manifest.add(base);
    return new Copy(base, state, size, files);
  }

  private static void release(@Nullable NodeShard shard) {
    if (shard != null) {
      shard.copy.state.close();
    }
  }

  private List<Copy> copies() {
    return shards.values().stream()
        .map(shard -> shard.copy)
        .sorted(Comparator.comparingInt(copy -> copy.shard))
        .toList();
  }

  private void scheduleSweep() {
    if (sweepIsScheduled.compareAndSet(false, true)) {
      bulkLoop.schedule(SWEEP_DELAY, this::sweep);
    }
  }

  /** Copies collect as they take deltas. This does it for those that take none. */
  private void sweep() {
    sweepIsScheduled.set(false);
    for (Copy copy : copies()) {
      if (!copy.collectIfIdle(retention)) {
        scheduleSweep();
      }
    }
    compactor.findBloat();
    compactor.wake();
    boolean isOverBudget = memory.usedBytes() > memoryBudgetBytes;
    if (isOverBudget && !wasOverBudget) {
      LOG.warn(
          "Rows take {} bytes of memory, over the budget of {}",
          memory.usedBytes(),
          memoryBudgetBytes);
    }
    wasOverBudget = isOverBudget;
  }
}
