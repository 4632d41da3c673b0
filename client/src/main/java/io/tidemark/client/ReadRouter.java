package io.tidemark.client;

import io.tidemark.protocol.ShardPlacement;
import io.tidemark.protocol.ShardRequest;
import io.tidemark.protocol.ShardResponse;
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

/**
 * Gets a read answered by some copy of its shard. Copies answer at exactly the epoch or not at all,
 * so when one is slow another can be asked too, and the first answer wins. Safe from any thread.
 */
final class ReadRouter {
  private static final long POINT_PATIENCE_NANOS = Duration.ofMillis(150).toNanos();
  private static final long BULK_PATIENCE_NANOS = Duration.ofSeconds(1).toNanos();
  static final long POINT_DEADLINE_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long BULK_DEADLINE_NANOS = Duration.ofSeconds(30).toNanos();

  /** How long to wait once every copy has said that it cannot answer. */
  private static final long PAUSE_NANOS = Duration.ofMillis(30).toNanos();

  private final Network network;
  private final Clock clock;
  private final EpochFeed feed;
  private final Lease lease;
  private final PressureGauge gauge;
  private final ScanQueue scans;
  private final AtomicLong ids;
  private final Map<Long, Pending> pending = new ConcurrentHashMap<>();

  private static final class Pending {
    final ShardRequest.Read read;
    final long startedNanos;

    final CompletableFuture<byte[]> result;
    final AtomicInteger attempts = new AtomicInteger();
    volatile long retryNanos;

    Pending(ShardRequest.Read read, long startedNanos, CompletableFuture<byte[]> result) {

      this.result = result;
      this.read = read;
      this.startedNanos = startedNanos;
      this.retryNanos = startedNanos + POINT_PATIENCE_NANOS;
    }
  }

  ReadRouter(Platform platform, EpochFeed feed, Lease lease, PressureGauge gauge) {
    this.network = platform.network();
    this.clock = platform.clock();
    this.feed = feed;
    this.lease = lease;
    this.gauge = gauge;
    this.scans = new ScanQueue(feed::placement);
    this.ids = new AtomicLong(platform.newRandom().nextLong());
  }

  CompletableFuture<byte[]> read(Stamp stamp, int shard, byte[] request, boolean bulk) {
    Supplier<CompletableFuture<byte[]>> read =
        () -> start(stamp, shard, request, bulk, new CompletableFuture<>());
    return holding(stamp, bulk ? () -> scans.add(read) : read);
  }

  static SqlException unanswered(int shard) {
    return new SqlException(
        SqlState.CANNOT_CONNECT_NOW, "no copy of shard %d answers".formatted(shard));
  }

  /** Gets a point read answered that a batch could not. */
  void takeOver(Stamp stamp, int shard, byte[] request, CompletableFuture<byte[]> result) {
    var _ = holding(stamp, () -> start(stamp, shard, request, false, result));
  }

  /** Another copy may be asked long after the epoch would otherwise have been given up. */
  private CompletableFuture<byte[]> holding(Stamp stamp, Supplier<CompletableFuture<byte[]>> read) {
    Snapshot.Hold hold = lease.hold(stamp.epoch());
    CompletableFuture<byte[]> result = read.get();
    var _ = result.whenComplete((_, _) -> hold.close());
    return result;
  }

  private CompletableFuture<byte[]> start(
      Stamp stamp, int shard, byte[] request, boolean bulk, CompletableFuture<byte[]> result) {
    boolean behind = bulk && gauge.scansMustYield();
    Pending read =
        new Pending(
            new ShardRequest.Read(ids.incrementAndGet(), stamp, shard, bulk, behind, request),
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
      Outcomes.complete(read.result, answer.outcome());
    }
  }

  void receive(ShardResponse.Miss miss) {
    Pending read = pending.get(miss.id());
    if (read == null) {
      return;
    }
    if (miss.collected()) {
      fail(
          read,
          new SqlException(
              SqlState.SNAPSHOT_TOO_OLD,
              "epoch %d is no longer kept".formatted(read.read.stamp().epoch())));
    } else if (read.attempts.get() % copies(read).size() == 0) {
      read.retryNanos = clock.nanos() + PAUSE_NANOS;
    } else {
      askNext(read);
    }
  }

  void tick() {
    long now = clock.nanos();
    pending.values().removeIf(read -> read.result.isDone());
    for (Pending read : pending.values()) {
      if (now - read.startedNanos
          > (read.read.bulk() ? BULK_DEADLINE_NANOS : POINT_DEADLINE_NANOS)) {
        fail(read, unanswered(read.read.shard()));
      } else if (now - read.retryNanos > 0) {
        askNext(read);
      }
    }
  }

  private void fail(Pending read, SqlException cause) {
    pending.remove(read.read.id());
    read.result.completeExceptionally(cause);
  }

  private void askNext(Pending read) {
    List<NodeId> copies = copies(read);
    long now = clock.nanos();
    // Ever more rarely, since asking again adds to the load that may be the cause.
    long pointPatienceNanos = Math.max(POINT_PATIENCE_NANOS, (now - read.startedNanos) / 2);
    read.retryNanos = now + (read.read.bulk() ? BULK_PATIENCE_NANOS : pointPatienceNanos);
    network.send(
        copies.get(read.attempts.getAndIncrement() % copies.size()), Channel.REQUEST, read.read);
  }

  /** Returns the copies to try, best first. Scans are spread; a point read stays here if it can. */
  private List<NodeId> copies(Pending read) {
    ShardPlacement shard = feed.placement().shards().get(read.read.shard());
    List<NodeId> copies = new ArrayList<>(shard.holders());
    List<NodeId> inSync = copies.subList(0, shard.inSync().size());
    int local = read.read.bulk() ? -1 : inSync.indexOf(network.self());
    Collections.rotate(
        inSync, local >= 0 ? -local : -inSync.indexOf(shard.leader()) - (read.read.bulk() ? 0 : 1));

    return copies;
  }
}
