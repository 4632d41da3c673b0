package io.tidemark.coordinator;

import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.protocol.Command;
import io.tidemark.protocol.ToCoordinator.ClaimLocks;
import io.tidemark.protocol.ToGateway;
import io.tidemark.runtime.Clock;
import io.tidemark.types.NodeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * One coordinator's votes on advisory locks. A gateway holds a lock while a majority leases it the
 * key. Nothing is stored, so for one lease's time after its start a coordinator only renews. So it
 * does after a change of the coordinators, since a holder's majority may have been another. A
 * backfill outlives its gateway, so the log has the keys of its session, and nobody gets them anew
 * until it has ended. It belongs to the coordinator's loop.
 */
final class LockLeases {
  private static final long LEASE_NANOS = ClaimLocks.LEASE.toNanos();
  private static final long TRUSTED_NANOS = ClaimLocks.TRUSTED.toNanos();

  /** One run of a gateway. */
  private record Holder(NodeId gateway, long process) {}

  /** What a gateway has been granted. Its DDL counts only from {@code trustedFromNanos} on. */
  private record Lease(
      long round, long doubts, long sinceNanos, long trustedFromNanos, List<Long> keys) {
    boolean hasLapsed(long nowNanos) {
      return nowNanos - sinceNanos > LEASE_NANOS;
    }
  }

  private final Clock clock;
  private final Map<Holder, Lease> byHolder = new HashMap<>();
  private int era;
  private long quietSinceNanos;
  private long doubtMark;

  LockLeases(Clock clock) {
    this.clock = clock;
    quietSinceNanos = clock.nanos();
    doubtMark = quietSinceNanos;
  }

  /** Takes note of the coordinators' present era. */
  void enter(int present) {
    if (present != era) {
      era = present;
      quietSinceNanos = clock.nanos();
      doubtMark++;
    }
  }

  /** Returns false for DDL that has been on its way for longer than its locks have lasted. */
  boolean allow(NodeId gateway, Command command) {
    List<Long> needed = locksOf(command);
    return needed.isEmpty()
        || byHolder.entrySet().stream()
            .filter(each -> each.getKey().gateway.equals(gateway))
            .map(Map.Entry::getValue)
            .anyMatch(lease ->
                clock.nanos() - lease.sinceNanos < TRUSTED_NANOS
                    && clock.nanos() - lease.trustedFromNanos >= 0
                    && lease.keys.containsAll(needed));
  }

  private static List<Long> locksOf(Command command) {
    return command instanceof Command.Define define ? define.locks() : List.of();
  }

  /**
   * Returns no answer to a claim that a later one has overtaken, or whose gateway still counts the
   * votes of former coordinators.
   *
   * @param isCurrent whether the state follows a leader's log, without which it only renews
   */
  Optional<ToGateway.LocksGranted> vote(
      NodeId gateway, ClaimLocks claim, ClusterState state, boolean isCurrent) {
    long now = clock.nanos();
    Holder holder = new Holder(gateway, claim.process());
    endLapsed(holder, now);
    Lease earlier = byHolder.get(holder);
    if (earlier != null && !earlier.hasLapsed(now) && earlier.round >= claim.round()) {
      return Optional.empty();
    }
    if (earlier != null && earlier.doubts != claim.doubts()) {
      doubtMark++;
    }
    byHolder.remove(holder);
    Set<Long> taken =
        byHolder.values().stream()
            .flatMap(lease -> lease.keys.stream())
            .collect(Collectors.toCollection(HashSet::new));
    List<Long> granted = new ArrayList<>(claim.held());
    granted.removeAll(taken);
    Catalog catalog = state.history().newestCatalog();
    catalog.builds().forEach(build -> taken.addAll(locksOf(state.requestOf(build).command())));
    if (isCurrent && claim.era() == era && now - quietSinceNanos > LEASE_NANOS) {
      claim.wanted().stream().filter(key -> !taken.contains(key)).forEach(granted::add);
    }
    long trustedFromNanos = earlier == null ? now : earlier.trustedFromNanos;
    if (earlier != null && earlier.hasLapsed(now) && !claim.held().isEmpty()) {
      // The claim may have been held up with DDL behind it. A true holder will repeat that.
      trustedFromNanos = now + TRUSTED_NANOS;
    }
    byHolder.put(holder, new Lease(claim.round(), claim.doubts(), now, trustedFromNanos, granted));
    return claim.era() < era
        ? Optional.empty()
        : Optional.of(
            new ToGateway.LocksGranted(
                claim.round(),
                claim.sentNanos(),
                List.copyOf(granted),
                claim.wanted().stream().filter(taken::contains).toList(),
                catalog.version(),
                doubtMark));
  }

  /** Frees the keys of lapsed leases, and forgets those of a gateway's other runs. */
  private void endLapsed(Holder asker, long now) {
    byHolder.replaceAll((_, lease) -> {
      if (lease.keys.isEmpty() || !lease.hasLapsed(now)) {
        return lease;
      }
      doubtMark++;
      return new Lease(
          lease.round, lease.doubts, lease.sinceNanos, lease.trustedFromNanos, List.of());
    });
    byHolder
        .entrySet()
        .removeIf(each ->
            each.getKey().gateway.equals(asker.gateway)
                && !each.getKey().equals(asker)
                && each.getValue().hasLapsed(now));
  }
}
