package io.tidemark.worker.exchange;

import static java.util.Objects.requireNonNull;

import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Network;
import io.tidemark.types.NodeId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A barrier collector's work on one stage: turns what each sender sent into what each receiver is
 * due.
 */
final class BarrierCollector {
  private final Network network;
  private final HopPeers hopPeers;
  private final Map<NodeId, int[]> sent = new HashMap<>();

  BarrierCollector(Network network, HopPeers hopPeers) {
    this.network = network;
    this.hopPeers = hopPeers;
  }

  void add(NodeId sender, DataMessage.Sent barrier) {
    sent.put(sender, barrier.messages());
    if (sent.size() < hopPeers.senders().size()) {
      return;
    }
    int[][] bySender =
        hopPeers.senders().stream()
            .map(node -> requireNonNull(sent.get(node)))
            .toArray(int[][]::new);
    for (int receiver = 0; receiver < hopPeers.receivers().size(); receiver++) {
      int[] due = new int[bySender.length];
      for (int i = 0; i < due.length; i++) {
        due[i] = bySender[i][receiver];
      }
      network.send(
          hopPeers.receivers().get(receiver),
          Channel.DATA,
          new DataMessage.Due(barrier.leg(), due));
    }
  }

  /** Returns the senders whose barriers have yet to come, if this node is the barrier collector. */
  List<NodeId> missing() {
    return network.self().equals(hopPeers.collector())
        ? hopPeers.senders().stream().filter(sender -> !sent.containsKey(sender)).toList()
        : List.of();
  }
}
