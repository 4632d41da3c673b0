package io.tidemark.consensus.wire;

import io.tidemark.consensus.log.DiskCondition;
import io.tidemark.consensus.log.Era;
import io.tidemark.consensus.log.LogContents;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Network;
import io.tidemark.types.NodeId;
import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** The voters of one era, as one run of one of them reaches them. */
public final class Voters {
  private final Era era;
  private final Network network;
  private final long run;
  private final IntSupplier incidentsOver;
  private final Supplier<Set<Long>> marks;
  private boolean left;

  public Voters(
      Era era, Network network, long run, IntSupplier incidentsOver, Supplier<Set<Long>> marks) {
    this.marks = marks;
    this.incidentsOver = incidentsOver;
    this.era = era;
    this.network = network;
    this.run = run;
  }

  public Era era() {
    return era;
  }

  public long run() {
    return run;
  }

  /** Returns the voters, sorted. */
  public List<NodeId> all() {
    return era.voters();
  }

  public NodeId self() {
    return network.self();
  }

  public List<NodeId> others() {
    return all().stream().filter(voter -> !voter.equals(self())).toList();
  }

  public int majority() {
    return all().size() / 2 + 1;
  }

  /** Says that the era is over, so that nothing more is sent or done in it. */
  public void leave() {
    left = true;
  }

  public boolean hasLeft() {
    return left;
  }

  public void send(NodeId to, VoterMessage message) {
    if (!left) {
      network.send(to, Channel.RAFT, new Envelope.Within(era.number(), marks.get(), message));
    }
  }

  /** Tells a restarted voter what this one holds. */
  public void answer(
      NodeId to,
      VoterMessage.Survey survey,
      DiskCondition condition,
      int term,
      LogContents history) {
    LogContents newer = history.end().isAfter(survey.end()) ? history : null;
    send(
        to,
        new VoterMessage.Report(
            survey.run(), survey.round(), all(), condition, term, newer, incidentsOver.getAsInt()));
  }
}
