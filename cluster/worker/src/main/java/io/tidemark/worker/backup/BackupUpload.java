package io.tidemark.worker.backup;

import static java.util.Objects.requireNonNull;

import io.tidemark.protocol.BackupBlocks;
import io.tidemark.protocol.BackupExtent;
import io.tidemark.protocol.BackupPiece;
import io.tidemark.protocol.BackupPrefix;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToWorker;
import io.tidemark.runtime.ObjectStoreFailure;
import io.tidemark.runtime.Platform;
import io.tidemark.storage.EpochGone;
import io.tidemark.storage.Shard;
import io.tidemark.storage.StorageFailure;
import io.tidemark.types.NodeId;
import io.tidemark.types.Stamp;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out one order: exports shards from the store's files, and packs them side by side into
 * objects. Its steps run on a pool, one after the other, while the objects of earlier steps are on
 * their way.
 */
final class BackupUpload {
  private static final Logger LOG = LoggerFactory.getLogger(BackupUpload.class);
  private static final int MAX_OBJECT_BYTES = 8 << 20;
  private static final int HEAP_BYTES_PER_OBJECT_BYTE = 256;
  private static final int OBJECTS_IN_FLIGHT = 4;

  private final NodeId worker;
  private final Executor pool;
  private final ToWorker.BackUp order;
  private final IntFunction<@Nullable Shard> replicas;
  private final BackupPrefix prefix;
  private final long objectBytes;

  /** It is not the order's, which a restarted worker may get again. */
  private final long id;

  private final Deque<ToWorker.ShardHead> waiting;
  private final Deque<CompletableFuture<?>> inFlight = new ArrayDeque<>();
  private final Map<Integer, List<BackupExtent>> extents = new HashMap<>();
  private final Map<Integer, Stamp> ends = new LinkedHashMap<>();
  private final List<Integer> outrun = new ArrayList<>();
  private Shard.@Nullable Export export;
  private int objects;
  private volatile boolean cancelled;

  BackupUpload(
      Platform platform,
      Executor pool,
      ToWorker.BackUp order,
      IntFunction<@Nullable Shard> replicas) {
    worker = platform.network().self();
    this.pool = pool;
    this.order = order;
    this.replicas = replicas;
    prefix = new BackupPrefix(platform.objectStore(order.backup().options()));
    objectBytes =
        Math.min(MAX_OBJECT_BYTES, platform.memory().heapBytes() / HEAP_BYTES_PER_OBJECT_BYTE);
    id = platform.newRandom().nextLong();
    waiting = new ArrayDeque<>(order.heads());
  }

  /** Begins, and gives a listener the answer unless it is cancelled first. */
  void start(Consumer<ToCoordinator.BackedUp> listener) {
    var _ =
        CompletableFuture.runAsync(() -> prefix.requireManifest(order.number() - 1), pool)
            .thenComposeAsync(
                _ -> order.kind() == ToWorker.BackUp.Kind.PROBE ? probe() : step(), pool)
            .whenComplete((_, thrown) ->
                pool.execute(() -> {
                  closeExport();
                  if (!cancelled) {
                    listener.accept(thrown == null ? success() : failure(thrown));
                  }
                }));
  }

  /** Safe from any thread. */
  void cancel() {
    cancelled = true;
  }

  private ToCoordinator.BackedUp success() {
    List<BackupPiece> pieces = new ArrayList<>();
    ends.forEach((shard, end) ->
        pieces.add(new BackupPiece(shard, order.bases(), end, requireNonNull(extents.get(shard)))));
    return new ToCoordinator.BackedUp(order.id(), pieces, outrun, null);
  }

  private ToCoordinator.BackedUp failure(Throwable thrown) {
    return new ToCoordinator.BackedUp(
        order.id(), List.of(), List.of(), ObjectStoreFailure.of(thrown).getMessage());
  }

  /** A repeated probe uses the same name, and so takes no more room. */
  private CompletableFuture<Void> probe() {
    prefix.put(BackupPrefix.dataName(order.number(), worker.name().hashCode(), 0), new byte[1]);
    return CompletableFuture.allOf();
  }

  private CompletableFuture<Void> step() {
    if (cancelled || waiting.isEmpty()) {
      return CompletableFuture.allOf(inFlight.toArray(CompletableFuture<?>[]::new));
    }
    sendObject();
    CompletableFuture<?> room =
        inFlight.size() < OBJECTS_IN_FLIGHT
            ? CompletableFuture.completedFuture(true)
            : inFlight.remove();
    return room.thenComposeAsync(_ -> step(), pool);
  }

  private void sendObject() {
    List<byte[]> blocks = new ArrayList<>();
    Map<Integer, Integer> lengths = new LinkedHashMap<>();
    int size = 0;
    while (size < objectBytes && !waiting.isEmpty()) {
      ToWorker.ShardHead next = waiting.element();
      byte[] chunk = nextChunk(next);
      if (chunk == null) {
        endShard();
      } else {
        byte[] block = BackupBlocks.pack(chunk);
        blocks.add(block);
        lengths.merge(next.shard(), block.length, Integer::sum);
        size += block.length;
      }
    }
    if (size == 0) {
      return;
    }
    byte[] contents = new byte[size];
    blocks.forEach(ByteBuffer.wrap(contents)::put);
    String name = BackupPrefix.dataName(order.number(), id, objects++);
    int offset = 0;
    for (Map.Entry<Integer, Integer> run : lengths.entrySet()) {
      extents
          .computeIfAbsent(run.getKey(), _ -> new ArrayList<>())
          .add(BackupExtent.of(name, contents, offset, run.getValue()));
      offset += run.getValue();
    }
    inFlight.add(CompletableFuture.runAsync(() -> prefix.put(name, contents), pool));
  }

  private void endShard() {
    closeExport();
    waiting.remove();
    // The leader must hear of a base while the log still has the deltas that follow it.
    if (order.bases() && objects >= OBJECTS_IN_FLIGHT) {
      waiting.clear();
    }
  }

  /** Returns null once there is no more to be had of the shard. */
  private byte @Nullable [] nextChunk(ToWorker.ShardHead from) {
    try {
      if (export == null) {
        Shard replica = replicas.apply(from.shard());
        if (replica == null) {
          return null;
        }
        export = replica.export(from.head(), order.served());
      }
      byte[] chunk = export.next();
      if (export.isWhole() && !order.bases()) {
        outrun.add(from.shard());
        return null;
      }
      if (chunk == null) {
        ends.put(from.shard(), export.end());
      }
      return chunk;
    } catch (StorageFailure | EpochGone e) {
      LOG.info("Shard {} is left for a later upload: {}", from.shard(), e.getMessage());
      return null;
    }
  }

  private void closeExport() {
    if (export != null) {
      export.close();
      export = null;
    }
  }
}
