package io.tidemark.worker.replicas;

import static java.util.Objects.requireNonNull;

import io.tidemark.protocol.Placement;
import io.tidemark.protocol.ShardPlacement;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.runtime.Channel;
import io.tidemark.storage.Delta;
import io.tidemark.storage.Shard;
import io.tidemark.types.NodeId;
import io.tidemark.types.Stamp;
import io.tidemark.worker.context.WorkerContext;
import io.tidemark.worker.epochs.EpochPipeline;
import io.tidemark.worker.exchange.DataMessage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * This node's copies during one generation. It ships the deltas of the shards that it leads,
 * applies those of the others, syncs once for each epoch, and fetches what a copy has missed. It
 * belongs to the control loop.
 */
public final class ReplicaManager implements EpochPipeline.Replicas {

  private final WorkerContext context;
  private final Transfers transfers;
  private final TransferPace pace;
  private final ApplyQueue applying;
  private final SortedMap<Integer, ReplicaProgress> copies = new TreeMap<>();
  private Placement placement;
  private Stamp committed;
  private Runnable onApplied = () -> {};

  /** A copy whose head lies before this has missed deltas. */
  private long dueEpoch;

  private long nextDueEpoch;
  private long dueNanos;
  private long syncedEpoch;
  private long syncedNanos;
  private int syncsRunning;
  private long unsyncedBytes;

  /** Takes over the store's copies, which must be rolled back and synced. */
  public ReplicaManager(WorkerContext context, Placement placement, Transfers transfers) {
    this.context = context;
    this.placement = placement;
    this.transfers = transfers;
    pace = new TransferPace(context.clock());
    applying = new ApplyQueue(context, this::applied);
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

  /** Follows a change of homes or in-sync sets. */
  public void place(Placement next) {
    placement = next;
    for (int shard = 0; shard < next.shards().size(); shard++) {
      if (!copies.containsKey(shard) && isHolder(shard)) {
        track(shard, context.store().create(shard));
      }
    }
    copies
        .values()
        .forEach(
            copy -> copy.inSync = next.shards().get(copy.shard).inSync().contains(context.self()));
  }

  public void committed(Stamp stamp, boolean behind) {
    if (stamp.epoch() > committed.epoch()) {
      committed = stamp;
      pace.setBehind(behind);
    }
  }

  /** Has a task run whenever deltas of other leaders have been applied. */
  public void whenApplied(Runnable task) {
    onApplied = task;
  }

  @Override
  public boolean standsAt(int shard, long epoch) {
    ReplicaProgress copy = copies.get(shard);
    return copy != null && copy.isIdle() && copy.applied.epoch() == epoch;
  }

  @Override
  public void sealed(List<Delta> deltas) {
    SortedMap<NodeId, List<Delta>> byNode = new TreeMap<>();
    for (Delta delta : deltas) {
      ReplicaProgress copy = copy(delta.shard());
      copy.queued = delta.stamp();
      copy.applied = delta.stamp();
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
  }

  @Override
  public void applyBefore(long epoch) {
    applying.applyBefore(epoch);
  }

  /** Takes deltas from their leader. */
  public void receive(List<Delta> deltas) {
    long room =
        Math.min(
            ReplicaLimits.MAX_UNSYNCED_BYTES,
            context.store().memoryBudgetBytes() / ReplicaLimits.STORE_BYTES_PER_UNSYNCED_BYTE);
    List<ReplicaProgress> touched = new ArrayList<>();
    for (Delta delta : deltas) {
      ReplicaProgress copy = copies.get(delta.shard());
      if (copy != null && (unsyncedBytes < room || copy.inSync)) {
        copy.early.put(delta.stamp().epoch(), delta);
        touched.add(copy);
      }
    }
    applyEarly(touched);
  }

  /** Does what is due by time. */
  public void tick() {
    long now = context.clock().nanos();
    if (now - dueNanos > ReplicaLimits.LATE_NANOS) {
      dueNanos = now;
      dueEpoch = nextDueEpoch;
      nextDueEpoch = committed.epoch();
      transfers.expire();
      copies.values().removeIf(this::removeIfObsolete);
    }
    if (syncsRunning == 0
        && now - syncedNanos > ReplicaLimits.LATE_NANOS
        && copies.values().stream()
            .anyMatch(copy -> !copy.transferring && !copy.applied.equals(copy.durable))) {
      sync();
    }
    fetchMissing();
  }

  public List<ToCoordinator.Holding> durable() {
    return holdings(copies.values(), copy -> copy.shard, copy -> copy.durable);
  }

  /** Groups shards by their heads, leaving out those without one. */
  public static <T> List<ToCoordinator.Holding> holdings(
      Collection<T> copies, ToIntFunction<T> shardOf, Function<T, @Nullable Stamp> headOf) {
    Map<Stamp, BitSet> byHead = new LinkedHashMap<>();
    for (T copy : copies) {
      Stamp head = headOf.apply(copy);
      if (head != null) {
        byHead.computeIfAbsent(head, _ -> new BitSet()).set(shardOf.applyAsInt(copy));
      }
    }
    return byHead.entrySet().stream()
        .map(entry -> new ToCoordinator.Holding(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** Returns the other nodes whose deltas for the next commit have not arrived. */
  public List<NodeId> awaitedLeaders() {
    return copies.values().stream()
        .filter(copy -> copy.queued.epoch() <= committed.epoch() && copy.inSync)
        .map(copy -> placement.shards().get(copy.shard).leader())
        .filter(node -> !node.equals(context.self()))
        .distinct()
        .toList();
  }

  /** Says what this node has yet to do with the deltas of the next commit, if anything. */
  public @Nullable String owedStep() {
    long next = committed.epoch() + 1;
    String step = null;
    for (ReplicaProgress copy : copies.values()) {
      if (copy.queued.epoch() >= next && copy.inSync) {
        if (copy.applied.epoch() < next) {
          return "applying deltas";
        }
        step = copy.durable == null || copy.durable.epoch() < next ? "syncing deltas" : step;
      }
    }
    return step;
  }

  private ReplicaProgress track(int shard, Shard stored) {
    ReplicaProgress copy = new ReplicaProgress(shard, stored.head(), context.clock().nanos());
    copies.put(shard, copy);
    return copy;
  }

  private ReplicaProgress copy(int shard) {
    return requireNonNull(copies.get(shard));
  }

  private boolean isHolder(int shard) {
    ShardPlacement holders = placement.shards().get(shard);
    return holders.homes().contains(context.self()) || holders.inSync().contains(context.self());
  }

  /** Removes a copy that belongs elsewhere, but only once it is outdated and replaced in full. */
  private boolean removeIfObsolete(ReplicaProgress copy) {
    boolean obsolete =
        !isHolder(copy.shard)
            && copy.isIdle()
            && copy.applied.epoch() < dueEpoch
            && placement.shards().get(copy.shard).inSync().size() >= ShardPlacement.COPIES;
    if (obsolete) {
      context.store().remove(copy.shard);
    }
    return obsolete;
  }

  /** Gives the lanes the deltas that follow each copy's head, unless they still have some of it. */
  private void applyEarly(List<ReplicaProgress> touched) {
    List<List<Delta>> runs = new ArrayList<>();
    for (ReplicaProgress copy : touched) {
      if (copy.isIdle()) {
        List<Delta> run = new ArrayList<>();
        for (Delta next = copy.early.get(copy.queued.epoch() + 1);
            next != null && next.predecessor().equals(copy.queued);
            next = copy.early.get(copy.queued.epoch() + 1)) {
          copy.queued = next.stamp();
          unsyncedBytes += next.changes().length;
          run.add(next);
        }
        if (!run.isEmpty()) {
          runs.add(run);
        }
        // A transfer will bring all that is committed by the time it starts.
        copy.early.headMap(Math.max(copy.queued.epoch(), dueEpoch), true).clear();
      }
      while (copy.early.size() > ReplicaLimits.MAX_EARLY_DELTAS) {
        copy.early.pollFirstEntry();
      }
    }
    applying.add(runs);
  }

  private void applied(List<Delta> heads) {
    List<ReplicaProgress> waiting = new ArrayList<>();
    for (Delta head : heads) {
      ReplicaProgress copy = copy(head.shard());
      copy.applied = head.stamp();
      if (!copy.early.isEmpty()) {
        waiting.add(copy);
      }
    }
    syncIfEpochIsWhole();
    applyEarly(waiting);
    onApplied.run();
  }

  private void syncIfEpochIsWhole() {
    long whole =
        copies.values().stream()
            .filter(copy ->
                copy.inSync
                    || (!copy.transferring
                        && copy.queued.epoch() >= committed.epoch()
                        && isHolder(copy.shard)))
            .mapToLong(copy -> copy.applied.epoch())
            .min()
            .orElse(syncedEpoch);
    if (whole > syncedEpoch) {
      syncedEpoch = whole;
      sync();
    }
  }

  private void sync() {
    record Synced(ReplicaProgress copy, Stamp head, int attempts) {}
    List<Synced> heads =
        copies.values().stream()
            .filter(copy -> !copy.transferring)
            .map(copy -> new Synced(copy, copy.applied, copy.attempts))
            .toList();
    long bytes = unsyncedBytes;
    syncsRunning++;
    syncedNanos = context.clock().nanos();
    context
        .tenure()
        .afterSync(
            context.store(),
            () -> {
              syncsRunning--;
              unsyncedBytes = Math.max(0, unsyncedBytes - bytes);
              for (Synced synced : heads) {
                ReplicaProgress copy = synced.copy;
                if (copy.attempts == synced.attempts
                    && (copy.durable == null || copy.durable.epoch() < synced.head.epoch())) {
                  copy.durable = synced.head;
                }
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
    for (ReplicaProgress copy : copies.values()) {
      if (copy.applied.epoch() < dueEpoch
          && copy.isIdle()
          && now - copy.retryNanos >= 0
          && isHolder(copy.shard)
          && need(copy) == need
          && pace.allows(need)) {
        List<NodeId> senders =
            placement.shards().get(copy.shard).inSync().stream()
                .filter(node -> !node.equals(context.self()))
                .toList();
        if (!senders.isEmpty()) {
          fetch(copy, senders.get((copy.shard + copy.attempts) % senders.size()));
        }
      }
    }
  }

  private TransferPace.Need need(ReplicaProgress copy) {
    ShardPlacement shard = placement.shards().get(copy.shard);
    if (copy.inSync || shard.inSync().size() < placement.minCopies()) {
      return TransferPace.Need.URGENT;
    }
    return shard.inSync().size() < shard.homes().size()
        ? TransferPace.Need.REPAIR
        : TransferPace.Need.MOVE;
  }

  private void fetch(ReplicaProgress copy, NodeId sender) {
    copy.transferring = true;
    copy.attempts++;
    copy.durable = null;
    Runnable ended = pace.start();
    transfers.fetch(
        copy.shard,
        sender,
        committed,
        head -> {
          ended.run();
          copy.transferring = false;
          copy.retryNanos =
              context.clock().nanos() + (head.equals(copy.applied) ? ReplicaLimits.LATE_NANOS : 0);
          copy.queued = head;
          copy.applied = head;
          applyEarly(List.of(copy));
          fetchMissing();
          onApplied.run();
        });
  }
}
