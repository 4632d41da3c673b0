package io.tidemark.worker.exchange;

import io.tidemark.types.NodeId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Counts the messages of one stage over one hop, against what their senders say that they sent. */
final class StageReceiver {
  private final List<HopPeers> circles;
  private final int senders;
  private final Map<NodeId, Integer> received = new HashMap<>();
  private final Map<NodeId, Integer> sent = new HashMap<>();
  private int outstanding;

  StageReceiver(List<HopPeers> circles) {
    this.circles = circles;
    senders = circles.stream().mapToInt(circle -> circle.senders().size()).sum();
  }

  void arrived(NodeId sender) {
    received.merge(sender, 1, Integer::sum);
    outstanding--;
  }

  void expect(NodeId sender, int messages) {
    sent.put(sender, messages);
    outstanding += messages;
  }

  /** Takes a teller's numbers, one for each sender of its circle. */
  void expect(NodeId teller, int[] messages) {
    HopPeers circle =
        circles.stream().filter(each -> teller.equals(each.teller())).findAny().orElseThrow();
    for (int i = 0; i < messages.length; i++) {
      expect(circle.senders().get(i), messages[i]);
    }
  }

  /** No sender's messages can exceed its number, so it is enough that the sums agree. */
  boolean isComplete() {
    return sent.size() == senders && outstanding == 0;
  }

  /** Returns the nodes from which a message has yet to come. */
  List<NodeId> missing() {
    return circles.stream().flatMap(this::missing).toList();
  }

  private Stream<NodeId> missing(HopPeers circle) {
    NodeId teller = circle.teller();
    return teller != null && !sent.containsKey(teller)
        ? Stream.of(teller)
        : circle.senders().stream()
            .filter(sender -> !received.getOrDefault(sender, 0).equals(sent.get(sender)));
  }
}
