package io.tidemark.coordinator.reads;

import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToCoordinator.GatewayStatus;
import io.tidemark.protocol.ToGateway;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Network;
import io.tidemark.types.NodeId;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides which epoch gateways hear of and which gateways hear of any, and tells them. It belongs
 * to the coordinator's loop.
 */
public final class Announcer {
  private final Network network;
  private final EpochWitness witness;
  private final GatewayLeases gateways;
  private final BooleanSupplier leading;

  /** The epochs that may not be served yet. */
  private final NavigableMap<Long, Announcement> waiting = new TreeMap<>();

  /** The nodes of another cluster, whose gateways are not answered. Safe from any thread. */
  private final Set<NodeId> refused = ConcurrentHashMap.newKeySet();

  private @Nullable Offer offer;
  private @Nullable Announcement current;

  /** The latest state, and what says which of its epochs may be served. */
  private record Offer(int era, Announcement latest, LongPredicate mayServe) {}

  public Announcer(Network network, Clock clock, GatewayLeases gateways, BooleanSupplier leading) {
    this.network = network;
    this.gateways = gateways;
    this.leading = leading;
    witness = new EpochWitness(network, clock);
  }

  /** Announces the state, with the newest of its epochs that may be served. */
  public void announce(int era, ClusterState state, LongPredicate mayServe) {
    offer = new Offer(era, Announcement.of(state), mayServe);
    serve(offer);
  }

  /** Asks again whether the commits that are held back may be served. */
  public void reconsider() {
    if (offer != null && isHoldingBack()) {
      serve(offer);
    }
  }

  /** Returns whether a commit waits. The leader tells all gateways of it once it may be served. */
  public boolean isHoldingBack() {
    return !waiting.isEmpty();
  }

  /** Returns the epoch that gateways are told of, or 0. */
  public long servedEpoch() {
    return current == null ? 0 : current.epoch().epoch();
  }

  /** Returns the commit of that epoch. */
  public CommittedEpoch served() {
    return current == null ? CommittedEpoch.ORIGIN : current.epoch();
  }

  /** Returns the catalog of the epoch that gateways are told of. */
  public Catalog servedCatalog() {
    return current == null ? Catalog.EMPTY : current.catalog();
  }

  /** Answers a gateway that asks before it serves an epoch. Safe from any thread. */
  public void confirm(NodeId gateway, ToCoordinator.Confirm request) {
    if (!refused.contains(gateway)) {
      witness.answer(gateway, request);
    }
  }

  /** Stops answering a node of another cluster, and tells whether that is news. */
  public boolean refuse(NodeId node) {
    return refused.add(node);
  }

  public void admit(NodeId node) {
    refused.remove(node);
  }

  public Set<NodeId> refused() {
    return Collections.unmodifiableSet(refused);
  }

  /** Falls silent until the next announcement. */
  public void withdraw() {
    witness.withdraw();
    waiting.clear();
    offer = null;
    current = null;
  }

  public void tellAll() {
    gateways.heard().forEach(this::tell);
  }

  public void tell(GatewayStatus gateway) {
    if (current == null) {
      return;
    }
    ToGateway news =
        gateway.knowledge().newest().fits(current.placements().latest())
            ? current.updateFor(gateway.gateway(), gateway.knowledge())
            : current.doubtAbout(gateway.knowledge());
    if (news != null) {
      network.send(gateway.gateway(), Channel.GATEWAY, news);
    }
  }

  private void serve(Offer offered) {
    Announcement latest = offered.latest();
    Long firstHeld = waiting.isEmpty() ? null : waiting.firstKey();
    waiting.put(latest.epoch().epoch(), latest);
    Announcement served =
        waiting.reversed().values().stream()
            .filter(each -> isServed(each) || offered.mayServe().test(each.epoch().epoch()))
            .findFirst()
            .orElse(current);
    if (served != null) {
      waiting.headMap(served.epoch().epoch(), true).clear();
      current = latest.withEpochOf(served);
      witness.announce(offered.era(), current);
      if (firstHeld != null && !waiting.containsKey(firstHeld) && leading.getAsBoolean()) {
        tellAll();
      }
    }
    gateways.keepFrom(
        waiting.isEmpty()
            ? Long.MAX_VALUE
            : served == null ? waiting.firstKey() : served.epoch().epoch());
  }

  private boolean isServed(Announcement announcement) {
    return current != null && current.epoch().epoch() >= announcement.epoch().epoch();
  }
}
