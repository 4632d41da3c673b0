package io.tidemark.coordinator.placement;

import io.tidemark.connectors.SourceReader;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.Placement.Member;
import io.tidemark.protocol.ShardPlacement;
import io.tidemark.runtime.Clock;
import io.tidemark.types.NodeId;
import io.tidemark.types.Stamp;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The leader's decisions about placement. A copy is trusted only for what its node has shown that
 * its disk holds, so an empty or old disk is never promoted or counted.
 */
public final class Supervisor {

  /** After a restart of the cluster, a short wait for slow starters saves catching them up. */
  private static final Duration START_GRACE = Duration.ofSeconds(5);

  /** While sources trail by this much, a handover that is not urgent waits, up to the grace. */
  private static final Duration TRAILING = Duration.ofMillis(700);

  private static final Duration CATCH_UP_GRACE = Duration.ofSeconds(20);

  /** Long enough for a slow disk's copies to be given other homes. */
  private static final Duration COPIES_MOVE = Duration.ofSeconds(15);

  private final Clock clock;
  private final Workers workers;
  private final Formation formation;
  private final Leavers leavers;
  private final Probation probation;
  private final Balance balance;
  private final Rehoming rehoming;
  private final long startedNanos;

  private final Map<NodeId, Long> relied = new HashMap<>();
  private @Nullable String obstacle;

  /** When the sources were last seen not to trail. */
  private long levelNanos;

  private List<Object> rightLeadersFor = List.of();
  private CopyIndex index = new CopyIndex(Placement.NONE);

  /**
   * The shape of a new cluster, and how many workers it waits for.
   *
   * @param groupedFrom how many members it takes for them to talk through groups
   */
  public record Formation(int shards, int workers, int groupedFrom) {}

  public Supervisor(
      Clock clock, Workers workers, Leavers leavers, Formation formation, Placement placement) {
    this.clock = clock;
    this.workers = workers;
    this.formation = formation;
    this.leavers = leavers;
    this.probation = new Probation(clock, Duration.ofSeconds(4), Duration.ofMinutes(2));
    this.balance = new Balance(clock, workers, placement);
    this.rehoming = new Rehoming(clock, workers, leavers, balance);
    this.startedNanos = clock.nanos();
    this.levelNanos = startedNanos;
  }

  /** Returns why the last attempt at a recovery found no way, if it did not. */
  public @Nullable String obstacle() {
    return obstacle;
  }

  /**
   * Returns a node without which the generation cannot go on: a member that failed, or any in-sync
   * node that restarted and so lost deltas that are not committed yet.
   */
  public Optional<NodeId> failedNode(Placement placement) {
    Set<NodeId> inSync = index(placement).inSync().keySet();
    Set<NodeId> members = new HashSet<>(placement.memberNodes());
    relied.keySet().retainAll(inSync);
    placement.members().forEach(member -> relied.put(member.node(), member.incarnation()));
    return inSync.stream()
        .filter(node ->
            workers.isUp(node)
                ? relied.computeIfAbsent(node, this::incarnation) != incarnation(node)
                : members.contains(node))
        .findFirst();
  }

  /** Returns whether a worker without copies may yet be given some. */
  public boolean awaitsCopies(NodeId node, Placement placement) {
    return workers.isUp(node) && !rehoming.accountsFor(node, index(placement));
  }

  /** Stops relying on a node that is up but holds commits back. */
  public void distrust(NodeId node) {
    if (workers.isUp(node)) {
      probation.impose(node, incarnation(node));
    }
  }

  /**
   * Returns a new generation that goes on from the base, or null if some shard has no copy of it.
   */
  public @Nullable Placement recover(Placement old, Stamp base) {
    obstacle = null;
    relied.clear();
    if (old.shards().isEmpty()) {
      return form(base);
    }
    if (clock.nanos() - startedNanos < START_GRACE.toNanos()
        && !workers.known().containsAll(index(old).inSyncNodes())) {
      obstacle = "waiting for workers to start";
      return null;
    }
    Function<NodeId, BitSet> holdings = workers.holdings(old, base.epoch());
    List<NodeId> up = workers.up();
    List<ShardPlacement> shards = new ArrayList<>();
    for (int i = 0; i < old.shards().size(); i++) {
      int shard = i;
      ShardPlacement copies = old.shards().get(shard);
      Predicate<NodeId> holds =
          node -> workers.isUp(node) && (base.epoch() == 0 || holdings.apply(node).get(shard));
      List<NodeId> valid = copies.holders().stream().filter(holds).toList();
      valid = valid.isEmpty() ? up.stream().filter(holds).limit(1).toList() : valid;
      if (valid.isEmpty()) {
        obstacle =
            "no running worker holds shard %d at epoch %d; start one of %s with its data"
                .formatted(shard, base.epoch(), copies.inSync());
        return null;
      }
      shards.add(copies.withInSync(trusted(valid, old.minCopies())));
    }
    return nextGeneration(old, base, shards);
  }

  /**
   * Returns why a new generation would spread the work better, if it would.
   *
   * @param calm whether copies have stopped moving; until then only a relief is worth a handover
   */
  public Optional<String> wantsHandover(Placement placement, long generationNanos, boolean calm) {
    boolean trailing = isCatchingUp(placement);
    Optional<NodeId> slowDisk = balance.relieveDisk(placement, trailing);
    if (slowDisk.isPresent()) {
      // Until its copies had moved, every commit would still wait for that disk.
      probation.impose(slowDisk.get(), incarnation(slowDisk.get()), COPIES_MOVE);
      return Optional.of("the disk of " + slowDisk.get() + " cannot keep up");
    }
    Optional<NodeId> relieved = balance.relieve(placement, generationNanos, trailing);
    if (relieved.isPresent()) {
      return Optional.of(relieved.get() + " cannot keep up");
    }
    if (!calm) {
      return Optional.empty();
    }
    if (balance.level()) {
      return Optional.of("the workers' speeds differ");
    }
    if (!trailing) {
      levelNanos = clock.nanos();
    } else if (Math.min(generationNanos, clock.nanos() - levelNanos) < CATCH_UP_GRACE.toNanos()) {
      return Optional.empty();
    }
    return balance
        .restore(placement, generationNanos)
        .map(node -> node + " has room for more")
        .or(() ->
            leadersAreRight(placement)
                ? Optional.empty()
                : Optional.of("shards change their leaders"));
  }

  /** The search is repeated only when something that it depends on has changed. */
  private boolean leadersAreRight(Placement placement) {
    List<Object> inputs =
        List.of(
            placement.version(),
            workers.up().stream()
                .map(node ->
                    List.of(
                        node,
                        balance.weight(node),
                        isOnProbation(node),
                        workers.status(node).cold()))
                .toList());
    if (!inputs.equals(rightLeadersFor)
        && !chooseLeaders(placement.shards())
            .equals(placement.shards().stream().map(ShardPlacement::leader).toList())) {
      return false;
    }
    rightLeadersFor = inputs;
    return true;
  }

  /**
   * Returns the placement with its copies brought up to date, or null if they are. Leaders and the
   * generation stay, so nothing rolls back.
   *
   * @param committedEpoch the latest epoch whose commit is in the log or on its way there
   * @param grow whether to admit copies and move homes as well, rather than only drop copies
   */
  public @Nullable Placement adjust(Placement old, long committedEpoch, boolean grow) {
    Function<NodeId, BitSet> holdings = workers.holdings(old, committedEpoch);
    CopyIndex copies = index(old);
    List<List<NodeId>> homes = grow ? rehoming.homes(old, copies) : copies.homes();
    BitSet doubtful = new BitSet();
    if (!homes.equals(copies.homes())) {
      doubtful.set(0, homes.size());
    } else if (grow) {
      doubtful.or(copies.unsettled());
    }
    copies
        .inSync()
        .forEach((node, expected) -> {
          BitSet lacking = (BitSet) expected.clone();
          if (workers.isUp(node) && !isOnProbation(node)) {
            lacking.andNot(holdings.apply(node));
          }
          doubtful.or(lacking);
        });
    List<ShardPlacement> shards = new ArrayList<>(old.shards());
    doubtful.stream()
        .forEach(shard ->
            shards.set(
                shard,
                adjust(
                    shards.get(shard),
                    homes.get(shard),
                    old.minCopies(),
                    grow,
                    node ->
                        workers.isUp(node)
                            && (committedEpoch == 0 || holdings.apply(node).get(shard)))));
    SortedMap<NodeId, String> addresses = grow ? addresses(old) : old.addresses();
    if (shards.equals(old.shards()) && addresses.equals(old.addresses())) {
      return null;
    }
    return new Placement(
        old.version() + 1,
        old.generation(),
        old.base(),
        old.lineage(),
        old.members(),
        addresses,
        minCopies(old, shards),
        shards,
        old.grid());
  }

  private ShardPlacement adjust(
      ShardPlacement copies,
      List<NodeId> homes,
      int minCopies,
      boolean grow,
      Predicate<NodeId> holds) {
    List<NodeId> valid =
        (grow ? copies.holders() : copies.inSync())
            .stream().filter(node -> node.equals(copies.leader()) || holds.test(node)).toList();
    List<NodeId> inSync = new ArrayList<>(trusted(valid, minCopies));
    if (!inSync.contains(copies.leader())) {
      inSync.add(copies.leader());
    }
    if (inSync.containsAll(homes) && homes.size() >= minCopies) {
      inSync.removeIf(node -> !homes.contains(node) && !node.equals(copies.leader()));
    }
    return new ShardPlacement(copies.leader(), homes, inSync);
  }

  public CopyIndex index(Placement placement) {
    if (index.version() != placement.version()) {
      index = new CopyIndex(placement);
    }
    return index;
  }

  private boolean isCatchingUp(Placement placement) {
    long recentMillis = clock.wallMillis() - TRAILING.toMillis();
    return placement.memberNodes().stream()
        .map(node -> workers.work(node, placement.generation()))
        .filter(Objects::nonNull)
        .flatMap(work -> work.oldestUnreadMillis().values().stream())
        .anyMatch(oldest -> oldest != SourceReader.Backlog.UNKNOWN && oldest < recentMillis);
  }

  private @Nullable Placement form(Stamp base) {
    List<NodeId> up = workers.up();
    if (up.size() < formation.workers()) {
      obstacle =
          "waiting for %d workers to form the cluster; %d have joined"
              .formatted(formation.workers(), up.size());
      return null;
    }
    List<List<NodeId>> homes =
        rehoming.spread(Collections.nCopies(formation.shards(), List.of()), up);
    // All are cold alike, so all lead from the start.
    List<NodeId> leaders =
        Leaders.choose(
            homes.stream().map(List::getFirst).toList(), homes, balance::weight, balance::cost);
    List<ShardPlacement> shards =
        IntStream.range(0, homes.size())
            .mapToObj(i -> new ShardPlacement(leaders.get(i), homes.get(i), homes.get(i)))
            .toList();
    if (base.equals(Stamp.ORIGIN)) {
      return nextGeneration(Placement.NONE, base, shards);
    }
    // Each shard of a backup lies on some worker, as if it had been that shard's last copy.
    return recover(Placement.NONE.withShards(shards, Math.min(2, up.size())), base);
  }

  private Placement nextGeneration(Placement old, Stamp base, List<ShardPlacement> copies) {
    List<NodeId> leaders = chooseLeaders(copies);
    List<ShardPlacement> shards =
        IntStream.range(0, copies.size())
            .mapToObj(i ->
                new ShardPlacement(leaders.get(i), copies.get(i).homes(), copies.get(i).inSync()))
            .toList();
    List<Member> members =
        new TreeSet<>(leaders)
            .stream()
                .map(node -> new Member(node, incarnation(node), balance.weight(node)))
                .toList();
    long generation = old.generation() + 1;
    return new Placement(
        old.version() + 1,
        generation,
        base,
        old.lineage().then(generation, base.epoch()),
        members,
        addresses(old),
        minCopies(old, shards),
        shards,
        old.grid()
            .next(
                members.stream()
                    .map(Member::node)
                    .sorted(Comparator.comparing(node -> workers.status(node).machine()))
                    .toList(),
                formation.groupedFrom()));
  }

  /**
   * Prefers nodes that are done catching up, so that a returning node takes its lead back in one
   * step.
   */
  private List<NodeId> chooseLeaders(List<ShardPlacement> shards) {
    Set<NodeId> leading = shards.stream().map(ShardPlacement::leader).collect(Collectors.toSet());
    boolean anyIsWarm =
        leading.stream().anyMatch(node -> workers.isUp(node) && !workers.status(node).cold());
    Set<NodeId> catchingUp = new HashSet<>();
    shards.forEach(shard ->
        shard.homes().stream()
            .filter(node -> !shard.inSync().contains(node) && !leading.contains(node))
            .forEach(catchingUp::add));
    workers.up().stream()
        .filter(node -> !leading.contains(node) && anyIsWarm && workers.status(node).cold())
        .forEach(catchingUp::add);
    List<List<NodeId>> candidates = new ArrayList<>();
    for (ShardPlacement shard : shards) {
      List<NodeId> fit =
          prefer(
              prefer(shard.inSync(), node -> !leavers.isStopping(node)),
              node -> !isOnProbation(node));
      // A shard that has moved to newcomers only may keep its leader until one of them is warm.
      boolean onlyNewcomers = shard.homes().stream().allMatch(balance::isWarming);
      candidates.add(
          prefer(
              prefer(fit, node -> !catchingUp.contains(node)),
              node ->
                  shard.homes().contains(node)
                      || (onlyNewcomers
                          && node.equals(shard.leader())
                          && !leavers.isDeparting(node))));
    }
    return Leaders.choose(
        shards.stream().map(ShardPlacement::leader).toList(),
        candidates,
        balance::weight,
        balance::cost);
  }

  /** Leaves out nodes on probation, unless a commit could not do without them. */
  private List<NodeId> trusted(List<NodeId> valid, int minCopies) {
    List<NodeId> trusted = valid.stream().filter(node -> !isOnProbation(node)).toList();
    return trusted.size() < minCopies ? valid : trusted;
  }

  /** Once every shard has had two copies, no commit is ever made with fewer. */
  private static int minCopies(Placement old, List<ShardPlacement> shards) {
    return shards.stream().allMatch(shard -> shard.inSync().size() >= 2) ? 2 : old.minCopies();
  }

  private static List<NodeId> prefer(List<NodeId> nodes, Predicate<NodeId> wish) {
    List<NodeId> preferred = nodes.stream().filter(wish).toList();
    return preferred.isEmpty() ? nodes : preferred;
  }

  private SortedMap<NodeId, String> addresses(Placement old) {
    SortedMap<NodeId, String> addresses = new TreeMap<>(old.addresses());
    workers.up().forEach(node -> addresses.put(node, workers.status(node).address()));
    CopyIndex copies = index(old);
    addresses
        .keySet()
        .removeIf(node ->
            leavers.isRemoved(node)
                && !copies.homeNodes().contains(node)
                && !copies.inSync().containsKey(node));
    return addresses;
  }

  /** A node that is about to stop is relied on as little as one that has held commits back. */
  private boolean isOnProbation(NodeId node) {
    return workers.isUp(node)
        && (leavers.isStopping(node) || probation.applies(node, incarnation(node)));
  }

  private long incarnation(NodeId node) {
    return workers.status(node).incarnation();
  }
}
