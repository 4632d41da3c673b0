package io.tidemark.worker.exchange;

import static java.util.Objects.requireNonNull;

import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Network;
import io.tidemark.types.NodeId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A teller's work on one stage: turns what each sender sent into what each receiver is due. */
final class BarrierCollector {
  private final Network network;
  private final HopPeers circle;
  private final Map<NodeId, int[]> sent = new HashMap<>();

  BarrierCollector(Network network, HopPeers circle) {
    this.network = network;
    this.circle = circle;
  }

  void add(NodeId sender, DataMessage.Sent barrier) {
    sent.put(sender, barrier.messages());
    if (sent.size() < circle.senders().size()) {
      return;
    }
    int[][] bySender =
        circle.senders().stream().map(node -> requireNonNull(sent.get(node))).toArray(int[][]::new);
    for (int receiver = 0; receiver < circle.receivers().size(); receiver++) {
      int[] due = new int[bySender.length];
      for (int i = 0; i < due.length; i++) {
        due[i] = bySender[i][receiver];
      }
      network.send(
          circle.receivers().get(receiver), Channel.DATA, new DataMessage.Due(barrier.leg(), due));
    }
  }

  /** Returns the senders whose barriers have yet to come, if this node is the teller. */
  List<NodeId> missing() {
    return network.self().equals(circle.teller())
        ? circle.senders().stream().filter(sender -> !sent.containsKey(sender)).toList()
        : List.of();
  }
}
