package io.tidemark.worker.exchange;

import io.tidemark.types.NodeId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Counts the messages of one stage over one hop, against what their senders say that they sent. */
final class StageReceiver {
  private final List<HopPeers> hops;
  private final int senders;
  private final Map<NodeId, Integer> received = new HashMap<>();
  private final Map<NodeId, Integer> sent = new HashMap<>();
  private int outstanding;

  StageReceiver(List<HopPeers> hops) {
    this.hops = hops;
    senders = hops.stream().mapToInt(hopPeers -> hopPeers.senders().size()).sum();
  }

  void arrived(NodeId sender) {
    received.merge(sender, 1, Integer::sum);
    outstanding--;
  }

  void expect(NodeId sender, int messages) {
    sent.put(sender, messages);
    outstanding += messages;
  }

  /** Takes a barrier collector's numbers, one for each sender of its hop. */
  void expect(NodeId collector, int[] messages) {
    HopPeers hopPeers =
        hops.stream().filter(each -> collector.equals(each.collector())).findAny().orElseThrow();
    for (int i = 0; i < messages.length; i++) {
      expect(hopPeers.senders().get(i), messages[i]);
    }
  }

  /** No sender's messages can exceed its number, so it is enough that the sums agree. */
  boolean isComplete() {
    return sent.size() == senders && outstanding == 0;
  }

  /** Returns the nodes from which a message has yet to come. */
  List<NodeId> missing() {
    return hops.stream().flatMap(this::missing).toList();
  }

  private Stream<NodeId> missing(HopPeers hopPeers) {
    NodeId collector = hopPeers.collector();
    return collector != null && !sent.containsKey(collector)
        ? Stream.of(collector)
        : hopPeers.senders().stream()
            .filter(sender -> !received.getOrDefault(sender, 0).equals(sent.get(sender)));
  }
}
