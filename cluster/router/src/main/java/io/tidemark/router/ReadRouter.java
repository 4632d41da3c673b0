package io.tidemark.router;

import io.tidemark.protocol.ShardPlacement;
import io.tidemark.protocol.ShardRequest;
import io.tidemark.protocol.ShardResponse;
import io.tidemark.query.QueryMemory;
import io.tidemark.query.ReadCache;
import io.tidemark.query.ShardAccess;
import io.tidemark.query.spill.Workspace;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Network;
import io.tidemark.runtime.Platform;
import io.tidemark.types.NodeId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.Stamp;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gets a read answered by some replica of its shard. Replicas answer at exactly the epoch or not at
 * all, so when one is slow another can be asked too, and the first answer wins. Safe from any
 * thread.
 */
final class ReadRouter {
  private static final long BULK_PATIENCE_NANOS = Duration.ofSeconds(1).toNanos();
  static final long POINT_DEADLINE_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long BULK_DEADLINE_NANOS = Duration.ofSeconds(30).toNanos();

  /** How long to wait once every replica has said that it cannot answer. */
  private static final long PAUSE_NANOS = Duration.ofMillis(30).toNanos();

  private final Network network;
  private final Clock clock;
  private final EpochFeed feed;
  private final Lease lease;
  private final PressureGauge gauge;
  private final LateWorkers late;
  private final Patience patience = new Patience();
  private final ScanQueue scans;
  private final ReadCache cache;
  private final QueryMemory memory;
  private final AtomicLong ids;
  private final Map<Long, Pending> pending = new ConcurrentHashMap<>();

  /** What a read is, which decides who is asked first and how long it may take. */
  private enum Kind {
    POINT,
    /** As quick as a point read, but for several shards of one worker. */
    SWEEP,
    FIRST_PAGE,
    LATER_PAGE
  }

  private static final class Pending {
    final NodeId first;
    final ShardRequest.Read read;
    final long startedNanos;
    final CompletableFuture<byte[]> result;
    final AtomicInteger attempts = new AtomicInteger();
    volatile long retryNanos;

    /** Who was asked last, until it says that it cannot answer. */
    volatile @Nullable NodeId awaited;

    Pending(
        NodeId first, ShardRequest.Read read, long startedNanos, CompletableFuture<byte[]> result) {
      this.first = first;
      this.result = result;
      this.read = read;
      this.startedNanos = startedNanos;
      this.retryNanos = startedNanos + BULK_PATIENCE_NANOS;
    }
  }

  ReadRouter(
      Platform platform, EpochFeed feed, Lease lease, PressureGauge gauge, LateWorkers late) {
    this.network = platform.network();
    this.clock = platform.clock();
    cache = new ReadCache(platform.memory().readCacheBytes());
    memory = QueryMemory.of(platform.memory()).with(Workspace.of(platform));
    this.feed = feed;
    this.lease = lease;
    this.gauge = gauge;
    this.late = late;
    this.scans =
        new ScanQueue(
            clock,
            () -> lease.isLocal() ? ShardPlacement.REPLICAS : feed.placement().addresses().size());
    this.ids = new AtomicLong(platform.newRandom().nextLong());
  }

  QueryMemory memory() {
    return memory;
  }

  ReadCache cache() {
    return cache;
  }

  /** Returns the worker that is asked first for a sweep or a page. */
  NodeId workerOf(int shard) {
    return firstFor(Kind.SWEEP, shard);
  }

  /** Scans are spread over the leaders. A point read stays here if it can, or else spares them. */
  private NodeId firstFor(Kind kind, int shard) {
    if (lease.isLocal()) {
      return network.self();
    }
    ShardPlacement placed = feed.placement().shards().get(shard);
    List<NodeId> inSync = placed.inSync();
    NodeId usual = placed.leader();
    if (kind == Kind.POINT) {
      usual =
          inSync.contains(network.self())
              ? network.self()
              : inSync.get((inSync.indexOf(usual) + 1) % inSync.size());
    }
    return late.isAvoided(usual) ? late.promptest(inSync) : usual;
  }

  CompletableFuture<byte[]> read(Stamp stamp, int shard, byte[] request) {
    return holding(
        stamp, () -> start(stamp, shard, request, Kind.POINT, new CompletableFuture<>()));
  }

  CompletableFuture<byte[]> readAtWorker(Stamp stamp, int shard, byte[] request) {
    return holding(
        stamp, () -> start(stamp, shard, request, Kind.SWEEP, new CompletableFuture<>()));
  }

  CompletableFuture<?> scanTurn() {
    return scans.scanTurn();
  }

  ShardAccess.Scan startScan(Stamp stamp) {
    Snapshot.Hold hold = lease.hold(stamp.epoch());
    ScanQueue.Scan pages = scans.newScan();
    return new ShardAccess.Scan() {
      @Override
      public CompletableFuture<byte[]> read(int shard, byte[] request) {
        return pages.add(first ->
            holding(
                stamp,
                () ->
                    start(
                        stamp,
                        shard,
                        request,
                        first ? Kind.FIRST_PAGE : Kind.LATER_PAGE,
                        new CompletableFuture<>())));
      }

      @Override
      public boolean isLarge() {
        return pages.isLarge();
      }

      @Override
      public void close() {
        pages.close();
        hold.close();
      }
    };
  }

  static SqlException unanswered(int shard) {
    return new SqlException(
        SqlState.CANNOT_CONNECT_NOW, "no copy of shard %d answers".formatted(shard));
  }

  /** Gets a point read answered that a batch could not. */
  void takeOver(Stamp stamp, int shard, byte[] request, CompletableFuture<byte[]> result) {
    var _ = holding(stamp, () -> start(stamp, shard, request, Kind.POINT, result));
  }

  /** Another replica may be asked long after the epoch would otherwise have been given up. */
  private CompletableFuture<byte[]> holding(Stamp stamp, Supplier<CompletableFuture<byte[]>> read) {
    Snapshot.Hold hold = lease.hold(stamp.epoch());
    CompletableFuture<byte[]> result = read.get();
    var _ = result.whenComplete((_, _) -> hold.close());
    return result;
  }

  private CompletableFuture<byte[]> start(
      Stamp stamp, int shard, byte[] request, Kind kind, CompletableFuture<byte[]> result) {
    boolean bulk = kind == Kind.FIRST_PAGE || kind == Kind.LATER_PAGE;
    Pending read =
        new Pending(
            firstFor(kind, shard),
            new ShardRequest.Read(
                ids.incrementAndGet(), stamp, shard, bulk, kind == Kind.LATER_PAGE, request),
            clock.nanos(),
            result);
    pending.put(read.read.id(), read);
    askNext(read);
    return read.result;
  }

  void receive(ShardResponse.Answer answer) {
    if (answer.strained()) {
      gauge.workerIsStrained();
    }
    Pending read = pending.remove(answer.id());
    if (read != null) {
      if (!read.read.bulk()) {
        patience.answeredAfter(clock.nanos() - read.startedNanos);
      }
      Outcomes.complete(read.result, answer.outcome());
    }
  }

  void receive(ShardResponse.Miss miss) {
    Pending read = pending.get(miss.id());
    if (read == null) {
      return;
    }
    read.awaited = null;
    if (miss.collected()) {
      fail(
          read,
          new SqlException(
              SqlState.SNAPSHOT_TOO_OLD,
              "epoch %d is no longer kept".formatted(read.read.stamp().epoch())));
    } else if (read.attempts.get() % replicas(read).size() == 0) {
      read.retryNanos = clock.nanos() + PAUSE_NANOS;
    } else {
      askNext(read);
    }
  }

  void tick() {
    scans.advance();
    long now = clock.nanos();
    pending.values().removeIf(read -> read.result.isDone());
    for (Pending read : pending.values()) {
      if (now - read.startedNanos
          > (read.read.bulk() ? BULK_DEADLINE_NANOS : POINT_DEADLINE_NANOS)) {
        fail(read, unanswered(read.read.shard()));
      } else if (now - read.retryNanos > 0) {
        NodeId awaited = read.awaited;
        if (awaited != null && !read.read.bulk()) {
          late.awaits(awaited);
        }
        askNext(read);
      }
    }
  }

  private void fail(Pending read, SqlException cause) {
    pending.remove(read.read.id());
    read.result.completeExceptionally(cause);
  }

  private void askNext(Pending read) {
    List<NodeId> replicas = replicas(read);
    long now = clock.nanos();
    int asked = read.attempts.incrementAndGet();
    NodeId next = replicas.get((asked - 1) % replicas.size());
    read.retryNanos =
        now
            + (read.read.bulk()
                ? BULK_PATIENCE_NANOS
                : patience.nanos(asked, replicas.size(), now - read.startedNanos));
    read.awaited = next;
    network.send(next, Channel.REQUEST, read.read);
  }

  /** Returns the replicas to try, best first. */
  private List<NodeId> replicas(Pending read) {
    if (lease.isLocal()) {
      // Otherwise a spike would go back to the workers at the worst moment.
      return List.of(network.self());
    }
    ShardPlacement shard = feed.placement().shards().get(read.read.shard());
    List<NodeId> replicas = new ArrayList<>(shard.holders());
    List<NodeId> inSync = replicas.subList(0, shard.inSync().size());
    Collections.rotate(inSync, -Math.max(0, inSync.indexOf(read.first)));
    return replicas;
  }
}
