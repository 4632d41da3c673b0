package io.tidemark.coordinator.placement;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.protocol.Lineage;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.Placement.Member;
import io.tidemark.protocol.Redundancy;
import io.tidemark.protocol.ShardPlacement;
import io.tidemark.protocol.Timings;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Platform;
import io.tidemark.types.NodeId;
import io.tidemark.types.Stamp;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Works out the leader's next placement from the workers' reports. {@link RecoveryRules} says which
 * replicas count, {@link Reassignment} where they should be, and {@link LeadMoves} which of them
 * lead.
 */
public final class PlacementManager {
  private final Clock clock;
  private final RandomGenerator random;
  private final WorkerHeartbeats workers;
  private final Formation formation;
  private final LeavingNodes leavers;
  private final ReliableWorkers trust;
  private final Weights weights;
  private final LeadMoves leads;
  private final Heirs heirs;
  private final NodeId self;
  private final Reassignment rehoming;
  private final CatchingUpReplicas latecomers;
  private final SlowWorkers slow;

  /** The life of each node in sync that this generation's deltas have gone to. */
  private final Map<NodeId, Long> relied = new HashMap<>();

  private @Nullable String obstacle;

  /** Since when a generation could have started, if not for workers that are still starting. */
  private OptionalLong gatheringSinceNanos = OptionalLong.empty();

  private boolean hasStartedGeneration;
  private long grownNanos;
  private long reviewedNanos;

  private ReplicaIndex index = new ReplicaIndex(Placement.NONE);

  /**
   * The shape of a new cluster, and how many workers it waits for.
   *
   * @param groupedFrom how many members it takes for them to talk through groups
   */
  public record Formation(int shards, int workers, int groupedFrom) {}

  public PlacementManager(
      Platform platform,
      WorkerHeartbeats workers,
      LeavingNodes leavers,
      Formation formation,
      Placement placement,
      Supplier<Catalog> catalog) {
    clock = platform.clock();
    random = platform.newRandom();
    this.workers = workers;
    this.formation = formation;
    this.leavers = leavers;
    trust = new ReliableWorkers(clock, workers, leavers);
    weights = new Weights(placement.members());
    slow = new SlowWorkers(platform, workers, trust);
    leads = new LeadMoves(workers, leavers, trust, weights);
    self = platform.network().self();
    heirs = new Heirs(platform, catalog);
    rehoming = new Reassignment(clock, workers, leavers, trust);
    latecomers = new CatchingUpReplicas(clock, workers, trust);
    grownNanos = clock.nanos();
    reviewedNanos = grownNanos;
  }

  public CatchingUpReplicas latecomers() {
    return latecomers;
  }

  public Heirs heirs() {
    return heirs;
  }

  /**
   * Returns whether this node stops, and has yet to hand leads over that need preparing. The next
   * coordinator to lead would move them at once.
   *
   * @param isSettled whether the last move has taken effect
   */
  public boolean isHandingOver(Placement placement, boolean isSettled) {
    return leavers.isStopping(self)
        && heirs.mayHaveIndexes()
        && (!isSettled
            || placement.shards().stream()
                .anyMatch(shard -> shard.leader().equals(self) && shard.inSync().size() > 1));
  }

  public ReliableWorkers trust() {
    return trust;
  }

  /** Returns why the last attempt at a recovery found no way, if it did not. */
  public @Nullable String obstacle() {
    return obstacle;
  }

  public ReplicaIndex index(Placement placement) {
    if (index.version() != placement.version()) {
      index = new ReplicaIndex(placement);
    }
    return index;
  }

  public SlowWorkers slow() {
    return slow;
  }

  /** Returns whether a worker without replicas may yet be given some. */
  public boolean awaitsReplicas(NodeId node, Placement placement) {
    return workers.isUp(node) && !rehoming.accountsFor(node, index(placement));
  }

  /**
   * Returns a node without which the generation cannot go on: a member that failed, or any in-sync
   * node that restarted and so lost deltas that are not committed yet.
   *
   * @param working the members of the placement and of all uncommitted epochs
   */
  public Optional<NodeId> failedNode(Placement placement, Collection<Member> working) {
    Set<NodeId> inSync = index(placement).inSync().keySet();
    relied.keySet().retainAll(inSync);
    return working.stream()
        .filter(member -> !workers.isRunning(member))
        .map(Member::node)
        .findFirst()
        .or(() ->
            inSync.stream()
                .filter(node ->
                    workers.isUp(node)
                        && relied.computeIfAbsent(node, this::incarnation) != incarnation(node))
                .findFirst());
  }

  /**
   * Returns a new generation that goes on from the base, or null if it cannot start yet. Only the
   * shards of leaders that are unfit change hands.
   */
  public @Nullable Placement recover(Placement old, Stamp base) {
    obstacle = null;
    relied.clear();
    heirs.forget();
    if (old.shards().isEmpty()) {
      return form(base);
    }
    RecoveryRules rules =
        new RecoveryRules(redundancy(old, addresses(old)), trust::isTrusted, trust::isOutOfReach);
    Function<NodeId, BitSet> holdings = workers.holdings(old, base.epoch());
    List<NodeId> up = workers.up();
    List<ShardPlacement> shards = new ArrayList<>();
    for (ShardPlacement before : old.shards()) {
      int shard = shards.size();
      ShardPlacement after = rules.survivors(before, holds(holdings, shard, base.epoch()), up);
      if (after == null) {
        List<NodeId> loading = before.holders().stream().filter(workers::isLoading).toList();
        obstacle =
            loading.isEmpty()
                ? "no running worker holds shard %d at epoch %d; start one of %s with its data"
                    .formatted(shard, base.epoch(), before.inSync())
                : "%s are loading their copies".formatted(loading);
        return null;
      }
      shards.add(after);
    }
    if (!hasStartedGeneration && awaitsStarters(old)) {
      obstacle = "waiting for workers to start";
      return null;
    }
    Set<NodeId> ready = leads.ready(old, shards);
    weights.keepOnly(ready);
    return nextGeneration(old, base, leads.replaceUnfit(shards, ready, _ -> true));
  }

  /**
   * Does what is due at one of the leader's checks. Returns the next placement of the same
   * generation, or null if nothing is to change.
   *
   * @param isBehind whether any source is, since a move takes nothing from those that are not
   * @param proposedEpoch the latest epoch whose commit is in the log or on its way there
   * @param mayGrow whether the last move has taken effect, so that the next may follow
   */
  public @Nullable Placement step(
      Placement placement, boolean isBehind, long proposedEpoch, boolean mayGrow) {
    long now = clock.nanos();
    Timings timings = placement.grid().timings();
    if (now - reviewedNanos >= PlacementLimits.REVIEW.toNanos()) {
      reviewedNanos = now;
      review(placement, proposedEpoch, isBehind);
    }
    boolean waited = latecomers.endWaitIfOver(placement, proposedEpoch);
    boolean grow =
        mayGrow
            && (waited
                || now - grownNanos > PlacementLimits.CHECKS_PER_STEP * timings.check().toNanos());
    grownNanos = grow ? now : grownNanos;
    return adjust(placement, proposedEpoch, grow);
  }

  /** Applies the rule that moves work, and waits for replicas that trail. */
  private void review(Placement placement, long committedEpoch, boolean behind) {
    latecomers.review(placement, index(placement), committedEpoch);
    Map<NodeId, Double> busy =
        leads.ready(placement, placement.shards()).stream()
            .collect(Collectors.toMap(node -> node, node -> workers.status(node).strain().busy()));
    weights.review(busy, behind);
    trust.reviewMachines(busy.values(), slow.areCommitsLate());
  }

  /**
   * Works out what {@link #step} returns.
   *
   * @param grow whether to admit replicas, reassign them and level leads, and not only drop what is
   *     unfit
   */
  private @Nullable Placement adjust(Placement old, long committedEpoch, boolean grow) {
    ReplicaIndex replicas = index(old);
    RecoveryRules rules =
        new RecoveryRules(old.redundancy(), trust::isTrusted, trust::isOutOfReach);
    Function<NodeId, BitSet> onDisk = workers.holdings(old, committedEpoch);
    // To admit such a worker would make the next commit wait for what it is not going to get.
    Function<NodeId, BitSet> holdings =
        node ->
            !replicas.inSync().containsKey(node)
                    && workers.mayHaveMissedNext(node, old.generation(), committedEpoch)
                ? new BitSet()
                : onDisk.apply(node);
    List<ShardPlacement> shards = new ArrayList<>(withLeadsMoved(old, grow));
    List<List<NodeId>> assigned = grow ? rehoming.assigned(old, replicas) : replicas.assigned();
    BitSet doubtful = new BitSet();
    if (!assigned.equals(replicas.assigned())) {
      doubtful.set(0, assigned.size());
    } else if (grow) {
      doubtful.or(replicas.unsettled());
    }
    replicas
        .inSync()
        .forEach((node, expected) -> {
          BitSet lacking = (BitSet) expected.clone();
          if (trust.isTrusted(node)) {
            lacking.andNot(holdings.apply(node));
          }
          doubtful.or(lacking);
        });
    doubtful.stream()
        .forEach(shard ->
            shards.set(
                shard,
                rules.adjust(
                    shards.get(shard),
                    assigned.get(shard),
                    holds(holdings, shard, committedEpoch),
                    grow)));
    SortedMap<NodeId, String> addresses = grow ? addresses(old) : old.addresses();
    if (shards.equals(old.shards())
        && addresses.equals(old.addresses())
        && (!grow || redundancy(old, addresses).equals(old.redundancy()))
        && (!grow || members(shards).equals(old.members()))) {
      return null;
    }
    return next(old, old.generation(), old.base(), old.lineage(), shards, addresses);
  }

  private List<ShardPlacement> withLeadsMoved(Placement old, boolean level) {
    boolean anyUnfit = !old.memberNodes().stream().allMatch(trust::mayLead);
    if (!anyUnfit && !level) {
      return old.shards();
    }
    Set<NodeId> ready = leads.ready(old, old.shards());
    Predicate<NodeId> canLead =
        node -> workers.isUp(node) && workers.work(node, old.generation()) != null;
    List<ShardPlacement> moved =
        anyUnfit ? leads.replaceUnfit(old.shards(), ready, canLead) : old.shards();
    if (!level && moved.equals(old.shards())) {
      return moved;
    }
    return heirs.allow(
        old.shards(),
        moved.equals(old.shards()) ? leads.level(old, ready, canLead) : moved,
        node -> workers.isUp(node) && !trust.isLeftOut(node));
  }

  private Predicate<NodeId> holds(Function<NodeId, BitSet> holdings, int shard, long epoch) {
    return node -> workers.isUp(node) && (epoch == 0 || holdings.apply(node).get(shard));
  }

  /**
   * A new leader waits a moment for workers of which it cannot tell yet whether they will be up.
   * That saves catching up a slow starter, and a second recovery for the former leader's worker.
   * When all have just started, it waits longer for those that load their replicas, since the
   * others would need their share of the CPUs to catch up.
   */
  private boolean awaitsStarters(Placement old) {
    if (gatheringSinceNanos.isEmpty()) {
      gatheringSinceNanos = OptionalLong.of(clock.nanos());
    }
    long waitedNanos = clock.nanos() - gatheringSinceNanos.getAsLong();
    List<NodeId> inSync = index(old).inSyncNodes();
    if (waitedNanos < PlacementLimits.COLD_GATHER.toNanos()
        && workers.up().stream().allMatch(node -> workers.status(node).cold())
        && inSync.stream().anyMatch(workers::isLoading)) {
      return true;
    }
    return waitedNanos < PlacementLimits.GATHER.toNanos()
        && inSync.stream()
            .anyMatch(node ->
                !workers.known().contains(node)
                    || workers.isLoading(node)
                    || (trust.isTrusted(node) && !workers.isPrompt(node)));
  }

  private @Nullable Placement form(Stamp base) {
    List<NodeId> up = workers.up();
    if (up.size() < formation.workers()) {
      obstacle =
          "waiting for %d workers to form the cluster; %d have joined"
              .formatted(formation.workers(), up.size());
      return null;
    }
    weights.startEqual(up);
    List<List<NodeId>> assigned =
        rehoming.spread(Collections.nCopies(formation.shards(), List.of()), up);
    List<NodeId> leaders =
        LeaderPlacer.choose(assigned.stream().map(List::getFirst).toList(), assigned, weights::of);
    List<ShardPlacement> shards =
        IntStream.range(0, assigned.size())
            .mapToObj(i -> new ShardPlacement(leaders.get(i), assigned.get(i), assigned.get(i)))
            .toList();
    if (base.equals(Stamp.ORIGIN)) {
      return nextGeneration(Placement.NONE, base, shards);
    }
    // Each shard of a backup lies on some worker, as if it had been that shard's last replica.
    Redundancy needed = redundancy(Placement.NONE, addresses(Placement.NONE)).raisedTo(shards);
    Placement restored = recover(Placement.NONE.withShards(shards, needed), base);
    weights.startEqual(up);
    return restored;
  }

  private Placement nextGeneration(Placement old, Stamp base, List<ShardPlacement> shards) {
    hasStartedGeneration = true;
    long generation = old.generation() + 1;
    Lineage lineage =
        old.lineage()
            .then(generation, base.epoch())
            .naming(generation, random.nextLong())
            .withLastingId();
    return next(old, generation, base, lineage, shards, addresses(old));
  }

  private Placement next(
      Placement old,
      long generation,
      Stamp base,
      Lineage lineage,
      List<ShardPlacement> shards,
      SortedMap<NodeId, String> addresses) {
    List<Member> members = members(shards);
    List<NodeId> byMachine =
        members.stream()
            .map(Member::node)
            .sorted(Comparator.comparing(node -> workers.status(node).machine()))
            .toList();
    return new Placement(
        old.version() + 1,
        generation,
        base,
        lineage,
        members,
        addresses,
        redundancy(old, addresses).raisedTo(shards),
        shards,
        old.grid().next(byMachine, formation.groupedFrom()));
  }

  private List<Member> members(List<ShardPlacement> shards) {
    return shards.stream()
        .map(ShardPlacement::leader)
        .distinct()
        .sorted()
        .map(node -> new Member(node, incarnation(node), weights.of(node)))
        .toList();
  }

  private SortedMap<NodeId, String> addresses(Placement old) {
    SortedMap<NodeId, String> addresses = new TreeMap<>(old.addresses());
    workers.up().forEach(node -> addresses.put(node, workers.status(node).address()));
    ReplicaIndex replicas = index(old);
    addresses
        .keySet()
        .removeIf(node ->
            leavers.isRemoved(node)
                && !replicas.assignedNodes().contains(node)
                && !replicas.inSync().containsKey(node));
    return addresses;
  }

  /**
   * Returns what commits have needed so far, with the machines of these workers as they are now.
   */
  private Redundancy redundancy(Placement old, SortedMap<NodeId, String> addresses) {
    SortedMap<NodeId, String> machines = new TreeMap<>(old.redundancy().machineOf());
    workers.up().forEach(node -> machines.put(node, workers.status(node).machine()));
    machines.keySet().retainAll(addresses.keySet());
    return old.redundancy().on(machines);
  }

  private long incarnation(NodeId node) {
    return workers.status(node).incarnation();
  }
}
