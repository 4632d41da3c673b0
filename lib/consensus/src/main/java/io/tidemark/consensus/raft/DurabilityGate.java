package io.tidemark.consensus.raft;

import io.microraft.RaftEndpoint;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.RaftMessage;
import io.microraft.transport.Transport;
import io.tidemark.consensus.log.LogStore;
import io.tidemark.consensus.wire.VoterMessage;
import io.tidemark.consensus.wire.Voters;
import io.tidemark.runtime.Clock;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Stands between MicroRaft and the network, and holds each promise back until the disk has what it
 * rests on. Requests pass at once, so that the sender's sync overlaps the receivers'.
 */
final class DurabilityGate implements Transport {
  /** How long a voter leaves the candidate that it voted for to announce itself. */
  private static final long GRACE_NANOS = Duration.ofMillis(150).toNanos();

  /** Matches no request of the leader's. */
  private static final long NO_SEQUENCE = -1;

  private final Voters voters;
  private final LogStore store;
  private final Translator translator;
  private final Clock clock;
  private final Backoff backoff;
  private long graceEndNanos;

  DurabilityGate(
      Voters voters, LogStore store, Translator translator, Clock clock, Backoff backoff) {
    this.voters = voters;
    this.store = store;
    this.translator = translator;
    this.clock = clock;
    this.backoff = backoff;
    graceEndNanos = clock.nanos();
  }

  @Override
  public void send(RaftEndpoint target, RaftMessage outgoing) {
    if (outgoing instanceof InstallSnapshotRequest install && !install.isSenderLeader()) {
      // Its receiver would acknowledge it to a leader, and there may be none.
      return;
    }
    NodeId to = Member.nodeOf(target);
    VoterMessage.Raft message = translator.toWire(to, outgoing);
    switch (message) {
      case VoterMessage.AskPreVote _, VoterMessage.PreVote _ -> {
        // Otherwise, on slow disks, each election would be overtaken by the next.
        boolean inGrace =
            message instanceof VoterMessage.AskPreVote && clock.nanos() - graceEndNanos < 0;
        if (store.isDurable() && !inGrace) {
          voters.send(to, message);
        }
      }
      case VoterMessage.Vote vote when vote.granted() ->
          afterSync(() -> {
            graceEndNanos = clock.nanos() + GRACE_NANOS * backoff.stretch();
            voters.send(to, vote);
          });
      case VoterMessage.Appended appended -> {
        if (!store.isDurable() && store.failure().isEmpty()) {
          // Acknowledges nothing, but keeps the leader from stepping down over a slow sync.
          voters.send(to, new VoterMessage.Appended(appended.term(), NO_SEQUENCE, 0));
        }
        afterSync(() -> voters.send(to, appended));
      }
      default -> voters.send(to, message);
    }
  }

  @Override
  public boolean isReachable(RaftEndpoint endpoint) {
    return true;
  }

  void receive(NodeId from, VoterMessage.Raft message, Consumer<RaftMessage> handler) {
    RaftMessage incoming = translator.fromWire(from, message);
    if (message instanceof VoterMessage.Vote) {
      // A candidate's own vote counts only once its term is durable.
      afterSync(() -> handler.accept(incoming));
    } else {
      handler.accept(incoming);
    }
  }

  /** While the disk fails, messages are lost rather than heaped up. */
  private void afterSync(Runnable action) {
    if (store.failure().isEmpty()) {
      store.whenDurable(action);
    }
  }
}
