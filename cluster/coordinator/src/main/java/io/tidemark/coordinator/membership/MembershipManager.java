package io.tidemark.coordinator.membership;

import io.tidemark.consensus.ReplicatedLog;
import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.Proposer;
import io.tidemark.protocol.Command;
import io.tidemark.protocol.Receipts;
import io.tidemark.protocol.RequestId;
import io.tidemark.protocol.ToGateway;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Network;
import io.tidemark.runtime.Platform;
import io.tidemark.types.NodeId;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The leader's care of the nodes that come and go. */
public final class MembershipManager {
  private final Network network;
  private final Proposer proposer;
  private final ClusterState state;
  private final NodeRegistry register;
  private final VoterChange voterChange;
  private final Departures departures;
  private final NodeCommands administration;

  /** The last command that was accepted or refused. The next must be judged with it applied. */
  private @Nullable Decided last;

  private record Decided(NodeId gateway, RequestId id) {}

  public MembershipManager(
      Platform platform,
      ReplicatedLog log,
      Proposer proposer,
      ClusterState state,
      WorkerHeartbeats workers,
      NodeRegistry register) {
    this.network = platform.network();
    this.proposer = proposer;
    this.state = state;
    this.register = register;
    voterChange = new VoterChange(platform, log, state, register);
    departures = new Departures(network, state, register, voterChange);
    administration = new NodeCommands(state, register, workers, departures);
  }

  public VoterChange voterChange() {
    return voterChange;
  }

  public Departures departures() {
    return departures;
  }

  /** Does whatever is due, given the former members whose last epochs have yet to commit. */
  public void check(Set<NodeId> finishing) {
    voterChange.prepare();
    departures.answer(finishing);
    register.seek(state.placement().addresses());
  }

  /** Takes a command, which its gateway repeats until it hears that it has been carried out. */
  public void submit(NodeId gateway, RequestId id, Command.Administer command) {
    Receipts receipts = state.receiptsOf(gateway, id);
    if (receipts.isNew(id)) {
      if (last == null || !state.receiptsOf(last.gateway, last.id).isNew(last.id)) {
        last = new Decided(gateway, id);
        proposer.propose(administration.decide(gateway, id, command));
      }
    } else if (receipts.outcomeOf(id) != null) {
      network.send(
          gateway, Channel.GATEWAY, new ToGateway.Settled(id, administration.progress(command)));
    }
  }
}
