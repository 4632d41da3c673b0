package io.tidemark.coordinator.membership;

import io.tidemark.coordinator.placement.LeavingNodes;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.protocol.ShardPlacement;
import io.tidemark.protocol.ToCoordinator.Presence;
import io.tidemark.protocol.ToNode;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Network;
import io.tidemark.types.NodeId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;

/** Tells the nodes that are stopping, or were removed, when the cluster can do without them. */
public final class Departures implements LeavingNodes {
  private final Network network;
  private final ClusterState state;
  private final NodeRegistry register;
  private final VoterChange voterChange;

  public Departures(
      Network network, ClusterState state, NodeRegistry register, VoterChange voterChange) {
    this.network = network;
    this.state = state;
    this.register = register;
    this.voterChange = voterChange;
  }

  @Override
  public boolean isStopping(NodeId node) {
    return register.isStopping(node);
  }

  @Override
  public boolean isDeparting(NodeId node) {
    return state.membership().isDeparting(node);
  }

  @Override
  public boolean isRemoved(NodeId node) {
    return state.membership().isRemoved(node);
  }

  /** Returns whether a node was removed, and has no part in the cluster any more. */
  public boolean isGone(NodeId node) {
    return isRemoved(node)
        && !state.placement().addresses().containsKey(node)
        && !register.voters().contains(node);
  }

  /**
   * Returns whether such a node is also known to have stopped. One that is only silent may be cut
   * off, with transactions that are still open.
   */
  public boolean isGoneAndStopped(NodeId node) {
    return isGone(node) && register.hasStopped(node);
  }

  /** Takes the former members whose last epochs have yet to commit. */
  public void answer(Set<NodeId> finishing) {
    List<NodeId> stopping = register.stopping();
    Set<NodeId> needed = stopping.isEmpty() ? Set.of() : needed();
    stopping.forEach(node ->
        tell(
            node,
            run -> new ToNode.Leave(run, !needed.contains(node) && !finishing.contains(node))));
    for (NodeId node : state.membership().departures().keySet()) {
      if (isGone(node) && !isStopping(node)) {
        tell(node, ToNode.Removed::new);
      }
    }
  }

  /** Returns the nodes with a duty that is about to go to another. The rest need not wait. */
  private Set<NodeId> needed() {
    Set<NodeId> needed = new HashSet<>();
    for (ShardPlacement shard : state.placement().shards()) {
      List<NodeId> staying = shard.inSync().stream().filter(node -> !isStopping(node)).toList();
      if (state.placement().redundancy().isMetBy(staying)) {
        needed.addAll(shard.inSync());
      } else if (!staying.isEmpty()) {
        needed.add(shard.leader());
      }
    }
    if (!voterChange.heirs().isEmpty()) {
      needed.add(network.self());
    }
    return needed;
  }

  private void tell(NodeId node, LongFunction<ToNode> message) {
    Presence presence = register.presence(node);
    if (presence != null) {
      network.send(node, Channel.MEMBERSHIP, message.apply(presence.run()));
    }
  }
}
