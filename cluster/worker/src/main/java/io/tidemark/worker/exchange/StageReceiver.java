package io.tidemark.worker.exchange;

import io.tidemark.types.NodeId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Counts the messages of one stage over one hop, against what their senders say that they sent. */
final class StageReceiver {
  private final List<NodeId> senders;
  private final Map<NodeId, Integer> received = new HashMap<>();
  private final Map<NodeId, Integer> sent = new HashMap<>();
  private int outstanding;

  StageReceiver(List<NodeId> senders) {
    this.senders = senders;
  }

  void arrived(NodeId sender) {
    received.merge(sender, 1, Integer::sum);
    outstanding--;
  }

  void expect(NodeId sender, int messages) {
    sent.put(sender, messages);
    outstanding += messages;
  }

  /** No sender's messages can exceed its number, so it is enough that the sums agree. */
  boolean isComplete() {
    return sent.size() == senders.size() && outstanding == 0;
  }

  /** Returns the nodes from which a message has yet to come. */
  List<NodeId> missing() {
    return senders.stream()
        .filter(sender -> !received.getOrDefault(sender, 0).equals(sent.get(sender)))
        .toList();
  }
}
