package io.tidemark.router;

import io.tidemark.protocol.ShardPlacement;
import io.tidemark.protocol.ShardRequest;
import io.tidemark.protocol.ShardResponse;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Network;
import io.tidemark.runtime.Platform;
import io.tidemark.types.NodeId;
import io.tidemark.types.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Sends the point reads that one thread makes in a row as one message for each worker. Those that a
 * worker declines go to the {@link ReadRouter}. Those that it is slow with go to other replicas as
 * well, again in batches, and later reads avoid it. Safe from any thread.
 */
final class ReadBatches {
  private static final int MAX_READS = 256;

  private final Network network;
  private final Clock clock;
  private final EpochFeed feed;
  private final Lease lease;
  private final PressureGauge gauge;
  private final ReadRouter router;
  private final WorkerLoads loads;
  private final LateWorkers late;
  private final Patience patience = new Patience();
  private final RecentAnswers recent = new RecentAnswers();
  private final AtomicLong ids;
  private final Map<Long, Batch> pending = new ConcurrentHashMap<>();

  @SuppressWarnings(
      "ThreadLocalUsage") // It is empty between calls, and a process may be many nodes.
  private final ThreadLocal<@Nullable Gathering> gathering = new ThreadLocal<>();

  private record Read(Stamp stamp, int shard, byte[] request, CompletableFuture<byte[]> result) {}

  /** Reads that were first asked for at one moment, and have yet to be divided into batches. */
  private final class Gathering {
    final long sinceNanos;

    /** How often these reads have been sent, this time too. */
    final int attempt;

    private @Nullable ReplicaCover<Read> cover;

    Gathering(long sinceNanos, int attempt) {
      this.sinceNanos = sinceNanos;
      this.attempt = attempt;
    }

    void add(Stamp stamp, int shard, byte[] request, CompletableFuture<byte[]> result) {
      List<NodeId> workers = fittest(feed.placement().shards().get(shard).inSync());
      if (workers.isEmpty()) {
        router.takeOver(stamp, shard, request, result);
        return;
      }
      cover = cover == null ? new ReplicaCover<>(ids.get()) : cover;
      cover.add(new Read(stamp, shard, request, result), workers);
    }

    void send() {
      if (cover != null) {
        cover.assign(this::send);
      }
    }

    private void send(NodeId worker, List<Read> reads) {
      Batch batch = new Batch(worker, reads.getFirst().stamp, this);
      for (Read read : reads) {
        if (batch.results.size() == MAX_READS || !batch.reads.stamp().equals(read.stamp)) {
          batch.send();
          batch = new Batch(worker, read.stamp, this);
        }
        batch.reads.shards().add(read.shard);
        batch.reads.requests().add(read.request);
        batch.results.add(read.result);
      }
      batch.send();
    }
  }

  /**
   * Returns the replicas that are equally good to ask. This node is never among them: its replica
   * has just failed to answer in place.
   */
  private List<NodeId> fittest(List<NodeId> replicas) {
    List<NodeId> prompt = new ArrayList<>(replicas.size());
    List<NodeId> slow = new ArrayList<>();
    for (NodeId replica : replicas) {
      if (!replica.equals(network.self()) && !network.isUnreachable(replica, Channel.REQUEST)) {
        (late.isAvoided(replica) ? slow : prompt).add(replica);
      }
    }
    if (!prompt.isEmpty()) {
      loads.removeBusy(prompt);
      return prompt;
    }
    // A replica here is better than a slow one elsewhere.
    return slow.isEmpty() || replicas.contains(network.self())
        ? List.of()
        : List.of(late.promptest(slow));
  }

  private final class Batch {
    final NodeId worker;
    final ShardRequest.Reads reads;
    final Snapshot.Hold hold;
    final List<CompletableFuture<byte[]>> results = new ArrayList<>();
    final long sinceNanos;
    final int attempt;
    private long sentNanos;
    private long overdueNanos;

    /** Whether its reads have been passed on, so that its answer is only a bonus. */
    private final AtomicBoolean passedOn = new AtomicBoolean();

    Batch(NodeId worker, Stamp stamp, Gathering origin) {
      this.worker = worker;
      sinceNanos = origin.sinceNanos;
      attempt = origin.attempt;
      reads =
          new ShardRequest.Reads(
              ids.incrementAndGet(), stamp, new ArrayList<>(), new ArrayList<>());
      hold = lease.hold(stamp.epoch());
    }

    void send() {
      sentNanos = clock.nanos();
      overdueNanos =
          sentNanos + patience.nanos(attempt, ShardPlacement.REPLICAS, sentNanos - sinceNanos);
      pending.put(reads.id(), this);
      network.send(worker, Channel.REQUEST, reads);
    }

    void finish(List<byte[]> answers) {
      patience.answeredAfter(clock.nanos() - sentNanos);
      for (int i = 0; i < answers.size(); i++) {
        if (answers.get(i).length > 0) {
          recent.put(reads.stamp(), reads.shards().get(i), reads.requests().get(i), answers.get(i));
          results.get(i).complete(answers.get(i));
        }
      }
      passOn(router::takeOver);
    }

    void tick(long now) {
      if (now - sinceNanos > ReadRouter.POINT_DEADLINE_NANOS) {
        pending.remove(reads.id());
        passOn((_, shard, _, result) -> result.completeExceptionally(ReadRouter.unanswered(shard)));
      } else if (now - overdueNanos > 0 && !passedOn.get()) {
        late.awaits(worker);
        Gathering again = new Gathering(sinceNanos, attempt + 1);
        // This batch lets go of the epoch before the next ones exist.
        try (var _ = lease.hold(reads.stamp().epoch())) {
          passOn(again::add);
          again.send();
        }
      }
    }

    private void passOn(Taker taker) {
      if (passedOn.compareAndSet(false, true)) {
        try (hold) {
          for (int i = 0; i < results.size(); i++) {
            if (!results.get(i).isDone()) {
              taker.take(
                  reads.stamp(), reads.shards().get(i), reads.requests().get(i), results.get(i));
            }
          }
        }
      }
    }
  }

  private interface Taker {
    void take(Stamp stamp, int shard, byte[] request, CompletableFuture<byte[]> result);
  }

  ReadBatches(
      Platform platform,
      EpochFeed feed,
      Lease lease,
      PressureGauge gauge,
      LateWorkers late,
      ReadRouter router) {
    this.network = platform.network();
    this.clock = platform.clock();
    this.feed = feed;
    this.lease = lease;
    this.gauge = gauge;
    this.late = late;
    this.router = router;
    this.loads = new WorkerLoads(clock);
    this.ids = new AtomicLong(platform.newRandom().nextLong());
  }

  /** Works as {@link Cluster#gatheringReads} does. */
  void gather(Runnable work) {
    Gathering batches = new Gathering(clock.nanos(), 1);
    gathering.set(batches);
    try {
      work.run();
    } finally {
      gathering.set(null);
      batches.send();
    }
  }

  CompletableFuture<byte[]> read(Stamp stamp, int shard, byte[] request) {
    Gathering batches = gathering.get();
    if (batches == null || lease.isLocal()) {
      return router.read(stamp, shard, request);
    }
    byte[] known = recent.get(stamp, shard, request);
    if (known != null) {
      return CompletableFuture.completedFuture(known);
    }
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    batches.add(stamp, shard, request, result);
    return result;
  }

  void receive(ShardResponse.Answers response) {
    if (response.strained()) {
      gauge.workerIsStrained();
    }
    Batch batch = pending.remove(response.id());
    if (batch != null) {
      // Among few workers, all reads would swing to whichever is least busy at the moment.
      if (!feed.placement().grid().isDirect()) {
        loads.heard(batch.worker, response.busyPercent());
      }
      batch.finish(response.answers());
    }
  }

  void tick() {
    long now = clock.nanos();
    loads.forgetOld();
    List.copyOf(pending.values()).forEach(batch -> batch.tick(now));
  }
}
