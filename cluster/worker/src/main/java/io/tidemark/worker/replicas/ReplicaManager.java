package io.tidemark.worker.replicas;

import static java.util.Objects.requireNonNull;

import io.tidemark.protocol.Placement;
import io.tidemark.protocol.ShardPlacement;
import io.tidemark.protocol.StoringTimes;
import io.tidemark.protocol.Timings;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToWorker;
import io.tidemark.runtime.Channel;
import io.tidemark.storage.Delta;
import io.tidemark.storage.Shard;
import io.tidemark.types.NodeId;
import io.tidemark.types.Stamp;
import io.tidemark.worker.context.ReplicaContext;
import io.tidemark.worker.epochs.EpochPipeline;
import io.tidemark.worker.exchange.DataMessage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * This node's replicas during one generation. It ships the deltas of the shards that it leads,
 * applies those of the others, syncs once for each epoch, and fetches what a replica has missed. It
 * belongs to the control loop.
 */
public final class ReplicaManager implements EpochPipeline.Replicas {

  private final ReplicaContext context;
  private final Transfers transfers;
  private final TransferPace pace;
  private final ApplyQueue applying;
  private final boolean serving;
  private final long roomBytes;
  private final EarlyDeltas.Room earlyRoom;

  /** In the order of their shards. Several walks in each epoch would pay for a map's nodes. */
  private final List<ReplicaProgress> replicas = new ArrayList<>();

  private final @Nullable ReplicaProgress[] byShard;

  /** The syncs since the last commit, by the newest epoch that each had whole. */
  private final NavigableMap<Long, StoringTimes> storings = new TreeMap<>();

  private Placement placement;
  private Stamp committed;
  private Runnable onApplied = () -> {};
  private Consumer<List<Delta>> onDeltas = _ -> {};

  /** A replica whose head lies before this has missed deltas. */
  private long dueEpoch;

  private long nextDueEpoch;
  private long dueNanos;
  private long syncedEpoch;
  private long syncedNanos;
  private int syncsRunning;
  private long unsyncedBytes;

  /** Takes over the store's replicas, which must be rolled back and synced. */
  public ReplicaManager(ReplicaContext context, Placement placement, Transfers transfers) {
    this(context, placement, transfers, false);
  }

  /** Does the same for a serving node, which has all shards and is in no placement. */
  public static ReplicaManager serving(
      ReplicaContext context, Placement placement, Transfers transfers) {
    return new ReplicaManager(context, placement, transfers, true);
  }

  private ReplicaManager(
      ReplicaContext context, Placement placement, Transfers transfers, boolean serving) {
    this.serving = serving;
    this.context = context;
    this.placement = placement;
    this.transfers = transfers;
    byShard =
        new ReplicaProgress[Math.max(placement.shards().size(), context.store().shards().length())];
    pace = new TransferPace(context.clock());
    applying = new ApplyQueue(context, this::applied);
    roomBytes =
        Math.min(
            ReplicaLimits.MAX_UNSYNCED_BYTES,
            context.store().memoryBudgetBytes() / ReplicaLimits.STORE_BYTES_PER_UNSYNCED_BYTE);
    earlyRoom = new EarlyDeltas.Room(roomBytes);
    committed = placement.base();
    dueEpoch = committed.epoch();
    nextDueEpoch = dueEpoch;
    syncedEpoch = dueEpoch;
    dueNanos = context.clock().nanos();
    syncedNanos = dueNanos;
    context.store().shards().stream()
        .forEach(shard -> track(shard, context.shard(shard)).durable = context.shard(shard).head());
    place(placement);
  }

  /** Follows a change of assigned replicas or in-sync sets. */
  public void place(Placement next) {
    placement = next;
    for (int shard = 0; shard < next.shards().size(); shard++) {
      if (byShard[shard] == null && isHolder(shard)) {
        track(shard, context.store().create(shard));
      }
    }
    replicas.forEach(replica ->
        replica.inSync =
            !serving && next.shards().get(replica.shard).inSync().contains(context.self()));
  }

  public void committed(ToWorker.Committed notice) {
    if (notice.stamp().epoch() > committed.epoch()) {
      committed = notice.stamp();
      storings.headMap(committed.epoch(), true).clear();
      // Far behind, the tables will be fresh sooner with this worker back at work than without.
      // One that is at work only fetches stand-ins, which would take the time that it is short of.
      Timings timings = placement.grid().timings();
      boolean isMissed =
          timings.isFarBehind(notice.lagMillis())
              && !placement.memberNodes().contains(context.self());
      pace.setBehind(timings.isBehind(notice.lagMillis()) && !isMissed);
    }
  }

  /** Has a task run whenever deltas of other leaders have been applied. */
  public void whenApplied(Runnable task) {
    onApplied = task;
  }

  /** Shows a listener all deltas that are sealed here or arrive, before they are committed. */
  public void whenDeltasPass(Consumer<List<Delta>> listener) {
    onDeltas = listener;
  }

  /** Returns how many replicas have missed deltas. */
  public long behind() {
    return replicas.stream().filter(replica -> replica.applied.epoch() < dueEpoch).count();
  }

  @Override
  public boolean standsAt(int shard, long epoch) {
    ReplicaProgress replica = byShard[shard];
    return replica != null && replica.isIdle() && replica.applied.epoch() == epoch;
  }

  @Override
  public void sealed(List<Delta> deltas) {
    SortedMap<NodeId, List<Delta>> byNode = new TreeMap<>();
    for (Delta delta : deltas) {
      ReplicaProgress replica = replica(delta.shard());
      replica.queued = delta.stamp();
      replica.applied = delta.stamp();
      placement
          .shards()
          .get(delta.shard())
          .holders()
          .forEach(node -> byNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(delta));
    }
    byNode.remove(context.self());
    byNode.forEach((node, its) ->
        context
            .network()
            .send(node, Channel.DATA, new DataMessage.Deltas(its.getFirst().stamp(), its)));
    syncIfEpochIsWhole();
    onDeltas.accept(deltas);
  }

  @Override
  public void applyBefore(long epoch) {
    applying.applyBefore(epoch);
  }

  @Override
  public @Nullable StoringTimes storing(long epoch) {
    Map.Entry<Long, StoringTimes> first = storings.ceilingEntry(epoch);
    return first == null ? null : first.getValue();
  }

  /** Takes deltas from their leader. */
  public void receive(List<Delta> deltas) {

    List<ReplicaProgress> touched = new ArrayList<>();
    for (Delta delta : deltas) {
      ReplicaProgress replica = byShard[delta.shard()];
      if (replica != null && (unsyncedBytes < roomBytes || replica.inSync)) {
        replica.early.add(delta);
        touched.add(replica);
      }
    }
    applyEarly(touched);
    onDeltas.accept(deltas);
  }

  /** Does what is due by time. */
  public void tick() {
    long now = context.clock().nanos();
    if (now - dueNanos > ReplicaLimits.LATE_NANOS) {
      dueNanos = now;
      dueEpoch = nextDueEpoch;
      nextDueEpoch = committed.epoch();
      transfers.expire();
      replicas.removeIf(this::removeIfObsolete);
    }
    if (syncsRunning == 0
        && now - syncedNanos > ReplicaLimits.LATE_NANOS
        && replicas.stream()
            .anyMatch(
                replica -> !replica.transferring && !replica.applied.equals(replica.durable))) {
      sync();
    }
    fetchMissing();
  }

  public List<ToCoordinator.Holding> durable() {
    return holdings(replicas, replica -> replica.shard, replica -> replica.durable);
  }

  /** Groups shards by their heads, leaving out those without one. */
  public static <T> List<ToCoordinator.Holding> holdings(
      Collection<T> replicas, ToIntFunction<T> shardOf, Function<T, @Nullable Stamp> headOf) {
    Map<Stamp, BitSet> byHead = new LinkedHashMap<>();
    Stamp last = null;
    BitSet shards = new BitSet();
    for (T replica : replicas) {
      Stamp head = headOf.apply(replica);
      if (head != null) {
        shards = head.equals(last) ? shards : byHead.computeIfAbsent(head, _ -> new BitSet());
        shards.set(shardOf.applyAsInt(replica));
        last = head;
      }
    }
    return byHead.entrySet().stream()
        .map(entry -> new ToCoordinator.Holding(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** Returns the other nodes whose deltas for the next commit have not arrived. */
  public List<NodeId> awaitedLeaders() {
    Set<NodeId> leaders = new LinkedHashSet<>();
    for (ReplicaProgress replica : replicas) {
      if (replica.queued.epoch() <= committed.epoch() && replica.inSync) {
        leaders.add(placement.shards().get(replica.shard).leader());
      }
    }
    leaders.remove(context.self());
    return List.copyOf(leaders);
  }

  /** Says what this node has yet to do with the deltas of the next commit, if anything. */
  public @Nullable String owedStep() {
    long next = committed.epoch() + 1;
    String step = null;
    for (ReplicaProgress replica : replicas) {
      if (replica.queued.epoch() >= next && replica.inSync) {
        if (replica.applied.epoch() < next) {
          return "applying deltas";
        }
        step = replica.durable == null || replica.durable.epoch() < next ? "syncing deltas" : step;
      }
    }
    return step;
  }

  private ReplicaProgress track(int shard, Shard stored) {
    ReplicaProgress replica =
        new ReplicaProgress(shard, stored.head(), earlyRoom, context.clock().nanos());
    byShard[shard] = replica;
    replicas.add(
        ~Collections.binarySearch(replicas, replica, Comparator.comparingInt(each -> each.shard)),
        replica);
    return replica;
  }

  private ReplicaProgress replica(int shard) {
    return requireNonNull(byShard[shard]);
  }

  private boolean isHolder(int shard) {
    ShardPlacement holders = placement.shards().get(shard);
    return serving
        || holders.assigned().contains(context.self())
        || holders.inSync().contains(context.self());
  }

  /**
   * Removes a replica that belongs elsewhere, but only once it is outdated and replaced in full.
   */
  private boolean removeIfObsolete(ReplicaProgress replica) {
    boolean obsolete =
        !isHolder(replica.shard)
            && replica.isIdle()
            && replica.applied.epoch() < dueEpoch
            && placement.shards().get(replica.shard).inSync().size() >= ShardPlacement.REPLICAS;
    if (obsolete) {
      replica.early.dropThrough(Long.MAX_VALUE);
      context.store().remove(replica.shard);
      byShard[replica.shard] = null;
    }
    return obsolete;
  }

  /**
   * Gives the lanes the deltas that follow each replica's head, unless they still have some of it.
   */
  private void applyEarly(List<ReplicaProgress> touched) {
    List<List<Delta>> runs = new ArrayList<>();
    for (ReplicaProgress replica : touched) {
      if (replica.isIdle()) {
        List<Delta> run = new ArrayList<>();
        for (Delta next = replica.early.firstAfter(replica.queued.epoch());
            next != null && next.predecessor().equals(replica.queued);
            next = replica.early.firstAfter(replica.queued.epoch())) {
          replica.queued = next.stamp();
          unsyncedBytes += next.changes().length;
          run.add(next);
        }
        if (!run.isEmpty()) {
          runs.add(run);
        }
        // A transfer will bring all that is committed by the time it starts.
        replica.early.dropThrough(Math.max(replica.queued.epoch(), dueEpoch));
      }
      // Commits wait for a replica that is in sync, so only a few epochs can gather for it.
      if (!replica.inSync) {
        replica.early.trim();
      }
    }
    applying.add(runs);
  }

  private void applied(List<Delta> heads) {
    List<ReplicaProgress> waiting = new ArrayList<>();
    for (Delta head : heads) {
      ReplicaProgress replica = replica(head.shard());
      replica.applied = head.stamp();
      if (!replica.early.isEmpty()) {
        waiting.add(replica);
      }
    }
    syncIfEpochIsWhole();
    applyEarly(waiting);
    onApplied.run();
  }

  private void syncIfEpochIsWhole() {
    long whole = Long.MAX_VALUE;
    for (int i = replicas.size() - 1; i >= 0 && whole > syncedEpoch; i--) {
      ReplicaProgress replica = replicas.get(i);
      if (replica.inSync
          || (!replica.transferring
              && replica.queued.epoch() >= committed.epoch()
              && isHolder(replica.shard))) {
        whole = Math.min(whole, replica.applied.epoch());
      }
    }
    if (whole > syncedEpoch && whole != Long.MAX_VALUE && syncsRunning < ReplicaLimits.MOST_SYNCS) {
      syncedEpoch = whole;
      sync();
    }
  }

  private void sync() {
    record Synced(ReplicaProgress replica, Stamp head, int attempts) {}
    List<Synced> heads =
        replicas.stream()
            .filter(replica -> !replica.transferring)
            .map(replica -> new Synced(replica, replica.applied, replica.attempts))
            .toList();
    long bytes = unsyncedBytes;
    syncsRunning++;
    syncedNanos = context.clock().nanos();
    long epoch = syncedEpoch;
    long startNanos = syncedNanos;
    long applyingNanos = applying.takeSpentNanos();
    context
        .scope()
        .afterSync(
            context.store(),
            () -> {
              boolean mayHaveHeldOneBack = syncsRunning-- == ReplicaLimits.MOST_SYNCS;
              storings.putIfAbsent(
                  epoch, new StoringTimes(applyingNanos, startNanos, context.clock().nanos()));
              unsyncedBytes = Math.max(0, unsyncedBytes - bytes);
              for (Synced synced : heads) {
                ReplicaProgress replica = synced.replica;
                if (replica.attempts == synced.attempts
                    && (replica.durable == null || replica.durable.epoch() < synced.head.epoch())) {
                  replica.durable = synced.head;
                }
              }
              if (mayHaveHeldOneBack) {
                syncIfEpochIsWhole();
              }
              context.statusChanged().run();
            });
  }

  private void fetchMissing() {
    for (TransferPace.Need need : TransferPace.Need.values()) {
      fetchMissing(need);
    }
  }

  private void fetchMissing(TransferPace.Need need) {
    long now = context.clock().nanos();
    for (ReplicaProgress replica : replicas) {
      if (replica.applied.epoch() < dueEpoch
          && replica.isIdle()
          && now - replica.retryNanos >= 0
          && isHolder(replica.shard)
          && need(replica) == need
          && pace.allows(need)) {
        List<NodeId> senders =
            placement.shards().get(replica.shard).inSync().stream()
                .filter(node -> !node.equals(context.self()))
                .toList();
        if (!senders.isEmpty()) {
          // A rollback ends all transfers, so the next generation begins with another sender.
          long turn = replica.shard + replica.attempts + placement.generation();
          fetch(replica, senders.get((int) (turn % senders.size())));
        }
      }
    }
  }

  private TransferPace.Need need(ReplicaProgress replica) {
    if (serving) {
      return TransferPace.Need.REPAIR;
    }
    ShardPlacement shard = placement.shards().get(replica.shard);
    if (replica.inSync || !placement.redundancy().isMetBy(shard.inSync())) {
      return TransferPace.Need.URGENT;
    }
    return shard.inSync().size() < shard.assigned().size()
        ? TransferPace.Need.REPAIR
        : TransferPace.Need.MOVE;
  }

  private void fetch(ReplicaProgress replica, NodeId sender) {
    replica.transferring = true;
    replica.attempts++;
    replica.durable = null;
    Runnable ended = pace.start();
    transfers.fetch(
        replica.shard,
        sender,
        committed,
        head -> {
          ended.run();
          replica.transferring = false;
          replica.retryNanos =
              context.clock().nanos()
                  + (head.equals(replica.applied) ? ReplicaLimits.LATE_NANOS : 0);
          replica.queued = head;
          replica.applied = head;
          applyEarly(List.of(replica));
          fetchMissing();
          onApplied.run();
        });
  }
}
