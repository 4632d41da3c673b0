package io.tidemark.coordinator;

import io.tidemark.protocol.ToCoordinator.ClaimLocks;
import io.tidemark.protocol.ToGateway;
import io.tidemark.runtime.Clock;
import io.tidemark.types.NodeId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One coordinator's votes on advisory locks. A gateway holds a lock while a majority leases it the
 * key. Nothing is stored, so for one lease's time after its start a coordinator only renews. It
 * belongs to the coordinator's loop.
 */
final class LockLeases {
  private static final long LEASE_NANOS = ClaimLocks.LEASE.toNanos();

  private record Lease(long round, long sinceNanos, List<Long> keys) {}

  private final Clock clock;
  private final long startNanos;
  private final Map<NodeId, Lease> byGateway = new HashMap<>();

  LockLeases(Clock clock) {
    this.clock = clock;
    startNanos = clock.nanos();
  }

  /** Returns no answer to a claim that a later one has overtaken. */
  Optional<ToGateway.LocksGranted> vote(NodeId gateway, ClaimLocks claim) {
    long now = clock.nanos();
    byGateway.values().removeIf(lease -> now - lease.sinceNanos > LEASE_NANOS);
    Lease earlier = byGateway.get(gateway);
    if (earlier != null && earlier.round >= claim.round()) {
      return Optional.empty();
    }
    byGateway.remove(gateway);
    Set<Long> taken =
        byGateway.values().stream()
            .flatMap(lease -> lease.keys.stream())
            .collect(Collectors.toSet());
    List<Long> wanted = now - startNanos > LEASE_NANOS ? claim.wanted() : List.of();
    List<Long> granted =
        Stream.concat(claim.held().stream(), wanted.stream())
            .filter(key -> !taken.contains(key))
            .toList();
    byGateway.put(gateway, new Lease(claim.round(), now, granted));
    return Optional.of(
        new ToGateway.LocksGranted(
            claim.round(),
            claim.sentNanos(),
            granted,
            claim.wanted().stream().filter(taken::contains).toList()));
  }
}
