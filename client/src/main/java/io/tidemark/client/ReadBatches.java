package io.tidemark.client;

import io.tidemark.protocol.ShardPlacement;
import io.tidemark.protocol.ShardRequest;
import io.tidemark.protocol.ShardResponse;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Network;
import io.tidemark.runtime.Platform;
import io.tidemark.types.NodeId;
import io.tidemark.types.Stamp;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Sends the point reads that one thread makes in a row as one message for each worker. A batch is
 * tried once. Whatever it leaves unanswered, for any reason, goes to the {@link ReadRouter}. Safe
 * from any thread.
 */
final class ReadBatches {
  private static final int MAX_READS = 256;
  private static final long PATIENCE_NANOS = Duration.ofMillis(100).toNanos();
  private static final long SHUN_NANOS = Duration.ofSeconds(1).toNanos();

  private final Network network;
  private final Clock clock;
  private final EpochFeed feed;
  private final Lease lease;
  private final PressureGauge gauge;
  private final ReadRouter router;
  private final AtomicLong ids;

  @SuppressWarnings(
      "ThreadLocalUsage") // It is empty between calls, and one process may simulate many nodes.
  private final ThreadLocal<@Nullable Map<NodeId, Batch>> gathering = new ThreadLocal<>();

  private final Map<Long, Batch> pending = new ConcurrentHashMap<>();

  /** Workers that have let a batch wait, and when that was noticed. */
  private final Map<NodeId, Long> shunned = new ConcurrentHashMap<>();

  private final class Batch {
    final NodeId worker;
    final ShardRequest.Reads reads;
    final Snapshot.Hold hold;
    final List<CompletableFuture<byte[]>> results = new ArrayList<>();
    final long startedNanos = clock.nanos();

    Batch(NodeId worker, Stamp stamp) {
      this.worker = worker;
      reads =
          new ShardRequest.Reads(
              ids.incrementAndGet(), stamp, new ArrayList<>(), new ArrayList<>());
      hold = lease.hold(stamp.epoch());
    }

    void send() {
      pending.put(reads.id(), this);
      network.send(worker, Channel.REQUEST, reads);
    }

    void finish(List<byte[]> answers, @Nullable NodeId silent) {
      try (hold) {
        for (int i = 0; i < results.size(); i++) {
          CompletableFuture<byte[]> result = results.get(i);
          if (i < answers.size() && answers.get(i).length > 0) {
            result.complete(answers.get(i));
          } else {
            router.retry(
                reads.stamp(), reads.shards().get(i), reads.requests().get(i), silent, result);
          }
        }
      }
    }
  }

  ReadBatches(
      Platform platform, EpochFeed feed, Lease lease, PressureGauge gauge, ReadRouter router) {
    this.network = platform.network();
    this.clock = platform.clock();
    this.feed = feed;
    this.lease = lease;
    this.gauge = gauge;
    this.router = router;
    this.ids = new AtomicLong(platform.newRandom().nextLong());
  }

  /** Works as {@link Cluster#gatheringReads} does. */
  void gather(Runnable work) {
    Map<NodeId, Batch> open = new LinkedHashMap<>();
    gathering.set(open);
    try {
      work.run();
    } finally {
      gathering.set(null);
      open.values().forEach(Batch::send);
    }
  }

  CompletableFuture<byte[]> read(Stamp stamp, int shard, byte[] request) {
    Map<NodeId, Batch> open = gathering.get();
    Batch batch = open == null ? null : choose(open, stamp, feed.placement().shards().get(shard));
    if (open == null || batch == null) {
      return router.read(stamp, shard, request, false);
    }
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    batch.reads.shards().add(shard);
    batch.reads.requests().add(request);
    batch.results.add(result);
    if (batch.results.size() == MAX_READS) {
      open.remove(batch.worker);
      batch.send();
    }
    return result;
  }

  void receive(ShardResponse.Answers response) {
    if (response.strained()) {
      gauge.workerIsStrained();
    }
    Batch batch = pending.remove(response.id());
    if (batch != null) {
      batch.finish(response.answers(), null);
    }
  }

  void tick() {
    long now = clock.nanos();
    shunned.values().removeIf(sinceNanos -> now - sinceNanos > SHUN_NANOS);
    for (Batch batch : List.copyOf(pending.values())) {
      if (now - batch.startedNanos > PATIENCE_NANOS && pending.remove(batch.reads.id(), batch)) {
        shunned.put(batch.worker, now);
        batch.finish(List.of(), batch.worker);
      }
    }
  }

  /**
   * A message costs many times what a read does, so a worker that gets one anyway comes first. This
   * node is never chosen: its copy has just failed to answer in place.
   */
  private @Nullable Batch choose(Map<NodeId, Batch> open, Stamp stamp, ShardPlacement shard) {
    List<NodeId> copies = shard.inSync();
    Batch smallest = null;
    for (NodeId copy : copies) {
      Batch batch = open.get(copy);
      if (batch != null
          && batch.reads.stamp().equals(stamp)
          && (smallest == null || batch.results.size() < smallest.results.size())) {
        smallest = batch;
      }
    }
    long first = ids.get();
    for (int i = 0; smallest == null && i < copies.size(); i++) {
      NodeId copy = copies.get(Math.floorMod(first + i, copies.size()));
      if (!open.containsKey(copy) && isWorthAsking(copy)) {
        smallest = new Batch(copy, stamp);
        open.put(copy, smallest);
      }
    }
    return smallest;
  }

  private boolean isWorthAsking(NodeId worker) {
    return !worker.equals(network.self())
        && !shunned.containsKey(worker)
        && !network.isUnreachable(worker, Channel.REQUEST);
  }
}
