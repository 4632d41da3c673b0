package io.tidemark.coordinator;

import io.tidemark.coordinator.placement.Workers;
import io.tidemark.coordinator.state.History;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToCoordinator.GatewayStatus;
import io.tidemark.runtime.Clock;
import io.tidemark.types.NodeId;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The gateways' leases, which decide what the next commit keeps readable. They run on this node's
 * monotonic time.
 */
final class Gateways {
  /** A silent gateway's transactions keep their epochs at least as long as a pin does. */
  private static final long LEASE_NANOS = Leader.PIN_LIFETIME.toNanos();

  private final Clock clock;
  private final SortedMap<NodeId, Lease> leases = new TreeMap<>();

  private static final class Lease {
    final GatewayStatus status;
    final long renewedNanos;

    /** Set once the gateway is silent: the newest epoch that it can have begun a transaction at. */
    long lastPossibleEpoch = -1;

    Lease(GatewayStatus status, long renewedNanos) {
      this.status = status;
      this.renewedNanos = renewedNanos;
    }
  }

  Gateways(Clock clock) {
    this.clock = clock;
  }

  /** Renews a lease, and returns false for a status that was seen or overtaken. */
  boolean accept(GatewayStatus status) {
    Lease last = leases.get(status.gateway());
    if (last != null
        && last.status.incarnation() == status.incarnation()
        && last.status.sequence() >= status.sequence()) {
      return false;
    }
    leases.put(status.gateway(), new Lease(status, clock.nanos()));
    return true;
  }

  /** Starts leases afresh for a new leader, which may never have heard from those in the log. */
  void inherit(History history) {
    history
        .holds()
        .forEach((gateway, held) -> {
          Lease own = leases.get(gateway);
          if (own == null || !isHeard(own)) {
            ToCoordinator.Knowledge nothing = new ToCoordinator.Knowledge(0, -1, -1);
            Lease lease =
                new Lease(
                    new GatewayStatus(gateway, 0, 0, nothing, 0, held),
                    clock.nanos() - Workers.SILENCE.toNanos());
            lease.lastPossibleEpoch = 0;
            leases.put(gateway, lease);
          }
        });
  }

  Set<NodeId> known() {
    return leases.keySet();
  }

  boolean isHeard(NodeId gateway) {
    Lease lease = leases.get(gateway);
    return lease != null && isHeard(lease);
  }

  List<GatewayStatus> heard() {
    return leases.values().stream().filter(this::isHeard).map(lease -> lease.status).toList();
  }

  /** Returns the oldest epoch that short queries may be reading. */
  long floor(long latestEpoch) {
    // A gateway that has yet to hear of any epoch will start at the latest.
    return heard().stream()
        .mapToLong(GatewayStatus::floor)
        .filter(floor -> floor > 0)
        .min()
        .orElse(latestEpoch);
  }

  /**
   * Returns the epochs that each gateway holds, or may hold for all that it has been able to say.
   */
  SortedMap<NodeId, List<Long>> holds(History history) {
    SortedMap<NodeId, List<Long>> holds = new TreeMap<>();
    leases.forEach((gateway, lease) -> {
      SortedSet<Long> held = new TreeSet<>(lease.status.held());
      if (!isHeard(lease)) {
        if (lease.lastPossibleEpoch < 0) {
          lease.lastPossibleEpoch = history.latest().epoch();
        }
        // Any coordinator that confirms epochs to it also passes its heartbeats on, so it stopped
        // learning of new ones about when it fell silent.
        history.readableEpochs(lease.status.floor(), lease.lastPossibleEpoch).forEach(held::add);
      }
      if (!held.isEmpty() && clock.nanos() - lease.renewedNanos < LEASE_NANOS) {
        holds.put(gateway, List.copyOf(held));
      }
    });
    return holds;
  }

  private boolean isHeard(Lease lease) {
    return clock.nanos() - lease.renewedNanos < Workers.SILENCE.toNanos();
  }
}
