package io.tidemark.consensus.wire;

import io.tidemark.consensus.log.Condition;
import io.tidemark.consensus.log.History;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Network;
import io.tidemark.types.NodeId;
import java.util.List;

/** The voters, sorted, as one run of one of them reaches them. */
public record Voters(List<NodeId> all, Network network, long run) {
  public NodeId self() {
    return network.self();
  }

  public List<NodeId> others() {
    return all.stream().filter(voter -> !voter.equals(self())).toList();
  }

  public int majority() {
    return all.size() / 2 + 1;
  }

  public void send(NodeId to, Message message) {
    network.send(to, Channel.RAFT, message);
  }

  /** Tells a restarted voter what this one holds. */
  public void answer(
      NodeId to, Message.Survey survey, Condition condition, int term, History history) {
    History newer = history.end().isAfter(survey.end()) ? history : null;
    send(to, new Message.Report(survey.run(), survey.round(), all, condition, term, newer));
  }
}
