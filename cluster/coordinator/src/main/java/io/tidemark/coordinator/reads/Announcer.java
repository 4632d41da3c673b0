package io.tidemark.coordinator.reads;

import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.protocol.ToCoordinator.GatewayStatus;
import io.tidemark.protocol.ToGateway;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Network;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Decides which epoch gateways hear of, and tells them. It belongs to the coordinator's loop. */
public final class Announcer {
  private final Network network;
  private final EpochWitness witness;
  private final GatewayLeases gateways;

  /** The epochs that may not be served yet. */
  private final NavigableMap<Long, Announcement> waiting = new TreeMap<>();

  private @Nullable Announcement current;

  public Announcer(Network network, EpochWitness witness, GatewayLeases gateways) {
    this.network = network;
    this.witness = witness;
    this.gateways = gateways;
  }

  /** Announces the state, with the newest of its epochs that may be served. */
  public void announce(int era, ClusterState state, LongPredicate mayServe) {
    Announcement latest = Announcement.of(state);
    Long firstHeld = waiting.isEmpty() ? null : waiting.firstKey();
    waiting.put(latest.epoch().epoch(), latest);
    Announcement served =
        waiting.reversed().values().stream()
            .filter(each -> isServed(each) || mayServe.test(each.epoch().epoch()))
            .findFirst()
            .orElse(current);
    if (served != null) {
      waiting.headMap(served.epoch().epoch(), true).clear();
      current = latest.withEpochOf(served);
      witness.announce(era, current);
      if (firstHeld != null && !waiting.containsKey(firstHeld)) {
        tellAll();
      }
    }
    gateways.keepFrom(
        waiting.isEmpty()
            ? Long.MAX_VALUE
            : served == null ? waiting.firstKey() : served.epoch().epoch());
  }

  /** Returns whether a commit is still being held back. */
  public boolean isWaiting() {
    return !waiting.isEmpty();
  }

  /** Falls silent until the next announcement. */
  public void withdraw() {
    witness.withdraw();
    waiting.clear();
    current = null;
  }

  public void tellAll() {
    gateways.heard().forEach(this::tell);
  }

  public void tell(GatewayStatus gateway) {
    ToGateway.Update update =
        current == null ? null : current.updateFor(gateway.gateway(), gateway.knowledge());
    if (update != null) {
      network.send(gateway.gateway(), Channel.GATEWAY, update);
    }
  }

  private boolean isServed(Announcement announcement) {
    return current != null && current.epoch().epoch() >= announcement.epoch().epoch();
  }
}
