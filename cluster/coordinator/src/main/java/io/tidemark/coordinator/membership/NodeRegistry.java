package io.tidemark.coordinator.membership;

import io.tidemark.consensus.ReplicatedLog;
import io.tidemark.consensus.log.Era;
import io.tidemark.coordinator.placement.SlowWorkers;
import io.tidemark.coordinator.state.CatalogRoom;
import io.tidemark.protocol.CoordinatorList;
import io.tidemark.protocol.NodeRelease;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.ToCoordinator.CoordinatorStatus;
import io.tidemark.protocol.ToCoordinator.Ping;
import io.tidemark.protocol.ToCoordinator.Presence;
import io.tidemark.protocol.ToNode;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Network;
import io.tidemark.runtime.Platform;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a coordinator last heard of each node as a whole. It also tells the nodes who the
 * coordinators are. None of it is durable.
 */
public final class NodeRegistry {
  /** Nodes call at least this often. */
  private static final long CALL_NANOS = Duration.ofMillis(5500).toNanos();

  private static final long PRESENT_NANOS = 2 * CALL_NANOS;
  private static final long SEEK_NANOS = Duration.ofSeconds(1).toNanos();

  /** Coordinators, and nodes that are stopping, call several times a second. */
  private static final long RECENT_NANOS = Duration.ofMillis(600).toNanos();

  /** Covers the time that a heartbeat takes, and clocks that differ a little. */
  private static final long TOLERATED_SKEW_MILLIS = 1000;

  private final Clock clock;
  private final Network network;
  private final ReplicatedLog log;
  private final SortedMap<NodeId, String> firstAddresses;
  private final SortedMap<NodeId, Heard<Presence>> nodes = new TreeMap<>();
  private final SortedSet<NodeId> stopping = new TreeSet<>();
  private final Map<NodeId, Heard<CoordinatorStatus>> coordinators = new HashMap<>();
  private final Map<NodeId, Heard<Long>> clocks = new HashMap<>();
  private final Set<NodeId> workers = new HashSet<>();
  private final RoundTrips roundTrips;
  private int publishedEra;
  private long soughtNanos;
  private long soughtVotersNanos;

  private record Heard<T>(T message, long atNanos) {}

  /** Takes the addresses of the coordinators that the cluster was created with. */
  public NodeRegistry(
      Platform platform, ReplicatedLog log, SortedMap<NodeId, String> firstAddresses) {
    this.clock = platform.clock();
    this.network = platform.network();
    this.log = log;
    roundTrips = new RoundTrips(clock, network.self());
    this.firstAddresses = firstAddresses;
    soughtNanos = clock.nanos();
    soughtVotersNanos = soughtNanos;
  }

  /** Notes a node's call, and tells it to stop if it cannot run the cluster's version. */
  public void accept(NodeId node, Presence presence, int clusterVersion) {
    if (presence.release().newestVersion() < clusterVersion) {
      network.send(node, Channel.MEMBERSHIP, new ToNode.TooOld(presence.run(), clusterVersion));
    }
    nodes.put(node, new Heard<>(presence, clock.nanos()));
    noteClock(node, presence.wallMillis());
    if (presence.stopping()) {
      stopping.add(node);
    } else {
      stopping.remove(node);
    }
    if (presence.era() < log.era().number()) {
      sendRoster(node);
    }
  }

  public void accept(NodeId coordinator, CoordinatorStatus status) {
    coordinators.put(coordinator, new Heard<>(status, clock.nanos()));
    roundTrips.accept(coordinator, status.ping());
  }

  public Ping ping() {
    return roundTrips.ping(majorityNanos());
  }

  private @Nullable Long majorityNanos() {
    return roundTrips.nanosToReach(voters().size() / 2 + 1, votersWhose(_ -> true));
  }

  /** Workers report theirs too, since an epoch may open before their nodes have called. */
  public void noteWorkersClock(NodeId worker, long wallMillis) {
    workers.add(worker);
    noteClock(worker, wallMillis);
  }

  private void noteClock(NodeId node, long wallMillis) {
    clocks.put(node, new Heard<>(wallMillis, clock.nanos()));
  }

  /**
   * Returns the time of day, unless that is far from what a majority of the coordinators has
   * reached. An epoch's time never falls, so one clock that jumps would otherwise hold it for good,
   * and a slow one would keep all windows from closing. A sole coordinator goes by a majority of
   * all nodes instead, once two others can outvote it.
   */
  public long agreedWallMillis() {
    List<NodeId> voters = voters();
    List<Long> others = voters.size() > 1 ? clocksOfCoordinators(voters) : clocksOfNodes();
    int electors = voters.size() > 1 || others.size() < 2 ? voters.size() : others.size() + 1;
    long own = clock.wallMillis();
    return Stream.concat(Stream.of(own), others.stream())
        .sorted(Comparator.reverseOrder())
        .skip(electors / 2)
        .findFirst()
        .map(reached ->
            Math.clamp(own, reached - TOLERATED_SKEW_MILLIS, reached + TOLERATED_SKEW_MILLIS))
        .orElse(own);
  }

  private List<Long> clocksOfCoordinators(List<NodeId> voters) {
    return voters.stream()
        .filter(node -> !node.equals(network.self()))
        .flatMap(node -> Stream.ofNullable(coordinators.get(node)))
        .map(last -> last.message.wallMillis() + millisSince(last))
        .toList();
  }

  /**
   * If fewer than two are heard, as after a pause, workers' last readings make up the number. Those
   * cannot hold the time back for good, since such a cluster commits only with a second live
   * worker.
   */
  private List<Long> clocksOfNodes() {
    List<Heard<Long>> newestFirst =
        clocks.entrySet().stream()
            .filter(node -> !node.getKey().equals(network.self()))
            .filter(node -> isPresent(node.getValue()) || workers.contains(node.getKey()))
            .map(Map.Entry::getValue)
            .sorted(Comparator.comparingLong(last -> -last.atNanos))
            .toList();
    return newestFirst.stream()
        .limit(Math.max(2, newestFirst.stream().filter(this::isPresent).count()))
        .map(last -> last.message + millisSince(last))
        .toList();
  }

  private boolean isPresent(Heard<?> heard) {
    return within(heard, PRESENT_NANOS) != null;
  }

  private long millisSince(Heard<?> heard) {
    return (clock.nanos() - heard.atNanos) / 1_000_000;
  }

  /** Tells all nodes if the coordinators have changed, since their queries wait for that. */
  public void publish() {
    if (publishedEra < log.era().number()) {
      publishedEra = log.era().number();
      nodes.keySet().forEach(this::sendRoster);
    }
  }

  /** Returns the coordinators, or none if this node cannot tell yet. */
  public List<NodeId> voters() {
    return log.era().voters();
  }

  /**
   * Now and then calls the workers that do not call. One that has lost its disk knows only the
   * coordinators that it was started with, and those may all be gone.
   */
  void seek(Map<NodeId, String> addresses) {
    if (log.era().number() > 1 && clock.nanos() - soughtNanos > SEEK_NANOS) {
      soughtNanos = clock.nanos();
      addresses.forEach((node, address) -> {
        if (!hasHeardOf(node)) {
          network.introduce(node, address);
        }
      });
      callSilent(addresses.keySet());
    }
  }

  /** Does the same for the other coordinators, without whom there may never be a leader. */
  public void seekVoters() {
    if (log.era().number() > 1 && clock.nanos() - soughtVotersNanos > SEEK_NANOS) {
      soughtVotersNanos = clock.nanos();
      callSilent(voters());
    }
  }

  private void callSilent(Collection<NodeId> all) {
    all.stream()
        .filter(node -> within(nodes.get(node), CALL_NANOS) == null)
        .forEach(this::sendRoster);
  }

  /** Returns the latest word of a node that seems to be running. */
  @Nullable Presence presence(NodeId node) {
    return within(nodes.get(node), PRESENT_NANOS);
  }

  /** Returns null for a node that has not called lately. */
  public @Nullable NodeRelease releaseOf(NodeId node) {
    Presence presence = presence(node);
    return presence == null ? null : presence.release();
  }

  /** Returns the heaps of the nodes that are running, or have replicas to come back to. */
  public List<CatalogRoom.Heap> heaps(Placement placement) {
    Map<NodeId, Integer> replicas = new HashMap<>();
    placement.shards().stream()
        .flatMap(shard -> shard.permanent().stream())
        .forEach(node -> replicas.merge(node, 1, Integer::sum));
    List<CatalogRoom.Heap> heaps = new ArrayList<>();
    nodes.forEach((node, heard) -> {
      if (isPresent(heard) || replicas.containsKey(node)) {
        int shards =
            heard.message.serving() ? placement.shards().size() : replicas.getOrDefault(node, 0);
        heaps.add(new CatalogRoom.Heap(node, heard.message.heapBytes(), shards));
      }
    });
    return heaps;
  }

  boolean hasHeardOf(NodeId node) {
    return nodes.containsKey(node);
  }

  boolean isStopping(NodeId node) {
    return stopping.contains(node) && within(nodes.get(node), PRESENT_NANOS) != null;
  }

  /** Returns whether a node's last word, a while ago, was that it is stopping. */
  boolean hasStopped(NodeId node) {
    Heard<Presence> last = nodes.get(node);
    return last != null && last.message.stopping() && !isPresent(last);
  }

  List<NodeId> stopping() {
    stopping.removeIf(node -> !isStopping(node));
    return List.copyOf(stopping);
  }

  /** Returns the seat that a node could take in the next era now, if it could. */
  Optional<Era.Seat> seat(NodeId node) {
    Presence presence = presence(node);
    CoordinatorStatus status = within(coordinators.get(node), RECENT_NANOS);
    return presence == null || presence.stopping() || status == null || status.readyRun() == null
        ? Optional.empty()
        : Optional.of(new Era.Seat(presence.address(), status.readyRun()));
  }

  List<NodeId> hearingMoreWorkersThan(int count) {
    return votersWhose(status -> status.workersUp() > count);
  }

  /** Returns the coordinators that a majority answers so much sooner than it answers this one. */
  List<NodeId> nearerBy(long nanos) {
    Long own = majorityNanos();
    return votersWhose(status -> {
      Long theirs = status.ping().majorityNanos();
      return own != null && theirs != null && own - theirs > nanos;
    });
  }

  /** Returns the coordinators beside which this one's standstills stand out. */
  List<NodeId> steadier() {
    Heard<CoordinatorStatus> own = coordinators.get(network.self());
    return votersWhose(status ->
        own != null && SlowWorkers.standsOut(own.message.stoppedNanos(), status.stoppedNanos()));
  }

  private List<NodeId> votersWhose(Predicate<CoordinatorStatus> test) {
    return voters().stream()
        .filter(node -> {
          CoordinatorStatus status = within(coordinators.get(node), RECENT_NANOS);
          return status != null && test.test(status);
        })
        .toList();
  }

  private void sendRoster(NodeId node) {
    Era era = log.era();
    SortedMap<NodeId, String> addresses =
        new TreeMap<>(era.seats().isEmpty() ? firstAddresses : Map.of());
    era.seats().forEach((voter, seat) -> addresses.put(voter, seat.address()));
    network.send(
        node,
        Channel.MEMBERSHIP,
        new ToNode.Coordinators(CoordinatorList.of(era.number(), addresses)));
  }

  private <T> @Nullable T within(@Nullable Heard<T> heard, long nanos) {
    return heard != null && clock.nanos() - heard.atNanos < nanos ? heard.message : null;
  }
}
