package io.tidemark.coordinator.epochs;

import io.tidemark.coordinator.placement.ReliableWorkers;
import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.protocol.ToWorker;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Network;
import io.tidemark.runtime.Packed;
import io.tidemark.runtime.Platform;
import io.tidemark.types.NodeId;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends one message to many workers: in a cluster with groups, once to each group, whose relay
 * hands it on.
 */
public final class Broadcast {
  /** So few get a message directly, which is how a repeat gets past a broken link. */
  private static final int FEW = 2;

  private final Network network;
  private final Clock clock;
  private final ClusterState state;
  private final WorkerHeartbeats workers;
  private final ReliableWorkers trust;
  private final Map<Integer, NodeId> relays = new HashMap<>();
  private long relayedNanos;

  public Broadcast(
      Platform platform, ClusterState state, WorkerHeartbeats workers, ReliableWorkers trust) {
    network = platform.network();
    clock = platform.clock();
    relayedNanos = clock.nanos();
    this.state = state;
    this.workers = workers;
    this.trust = trust;
  }

  /**
   * Sends a message that these workers have missed. A group of which many have gets another relay,
   * since its heartbeats do not show whether a relay receives or hands on.
   */
  public void repeat(Collection<NodeId> to, ToWorker message) {
    Set<NodeId> missing = new HashSet<>(to);
    List<List<NodeId>> groups = state.placement().grid().groups();
    for (int group = 0; group < groups.size(); group++) {
      if (groups.get(group).stream().filter(missing::contains).count() > FEW) {
        List<NodeId> seats = groups.get(group);
        relays.compute(group, (_, relay) -> successor(seats, relay));
      }
    }
    deliver(to, message);
  }

  public void send(Collection<NodeId> to, ToWorker message) {
    if (message instanceof ToWorker.Committed || message instanceof ToWorker.Barrier) {
      relayedNanos = clock.nanos();
    }
    deliver(to, message);
  }

  private void deliver(Collection<NodeId> to, ToWorker message) {
    List<List<NodeId>> groups = state.placement().grid().groups();
    Set<NodeId> left = new LinkedHashSet<>(to);
    if (!groups.isEmpty() && to.size() > FEW) {
      Packed packed = Packed.of(message);
      for (int group = 0; group < groups.size(); group++) {
        List<NodeId> addressed = groups.get(group).stream().filter(left::contains).toList();
        NodeId relay = addressed.size() > FEW ? relay(group, groups.get(group)) : null;
        if (relay != null) {
          network.send(relay, Channel.WORKER, new ToWorker.Relay(addressed, packed));
          addressed.forEach(left::remove);
        }
      }
    }
    network.sendToAll(left, Channel.WORKER, message);
  }

  /** Returns for how long neither a barrier nor the notice of a commit has been sent. */
  public long silentNanos() {
    return clock.nanos() - relayedNanos;
  }

  /** A relay keeps its job for as long as it seems fit for it. */
  private @Nullable NodeId relay(int group, List<NodeId> seats) {
    return relays.compute(
        group,
        (_, relay) ->
            relay != null && seats.contains(relay) && isFit(relay)
                ? relay
                : successor(seats, relay));
  }

  private @Nullable NodeId successor(List<NodeId> seats, @Nullable NodeId relay) {
    int first = relay == null ? 0 : seats.indexOf(relay) + 1;
    return IntStream.range(first, first + seats.size())
        .mapToObj(seat -> seats.get(seat % seats.size()))
        .filter(this::isFit)
        .findFirst()
        .orElse(null);
  }

  /** A worker without a store takes no placement, and so knows no other worker's address. */
  private boolean isFit(NodeId node) {
    return workers.isPrompt(node) && trust.mayLead(node);
  }
}
