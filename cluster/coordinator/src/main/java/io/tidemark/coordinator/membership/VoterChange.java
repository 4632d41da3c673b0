package io.tidemark.coordinator.membership;

import io.tidemark.consensus.ReplicatedLog;
import io.tidemark.consensus.log.Era;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToNode;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Network;
import io.tidemark.runtime.Platform;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the log on: to the coordinators that an operator has named, or to another leader because
 * this one is stopping or cannot reach the sources. The leader first lets its epochs commit, so
 * that nothing rolls back.
 */
public final class VoterChange {
  private static final Logger LOG = LoggerFactory.getLogger(VoterChange.class);

  /** Epochs wait this long for an attempt, and then run at least as long before the next. */
  private static final long ATTEMPT_NANOS = Duration.ofMillis(700).toNanos();

  private static final long INVITE_NANOS = Duration.ofMillis(40).toNanos();

  private final Clock clock;
  private final Network network;
  private final ReplicatedLog log;
  private final ClusterState state;
  private final NodeRegistry register;
  private long attemptNanos;
  private long invitedNanos;
  private int attempts;
  private List<NodeId> preferred = List.of();

  public VoterChange(
      Platform platform, ReplicatedLog log, ClusterState state, NodeRegistry register) {
    this.clock = platform.clock();
    this.network = platform.network();
    this.log = log;
    this.state = state;
    this.register = register;
    attemptNanos = clock.nanos() - 3 * ATTEMPT_NANOS;
    invitedNanos = attemptNanos;
  }

  /** Has the nodes that are to become coordinators get ready. */
  public void prepare() {
    for (NodeId node : state.membership().coordinators()) {
      if (!register.voters().contains(node)) {
        network.send(node, Channel.MEMBERSHIP, new ToNode.Summons());
        network.send(node, Channel.COORDINATOR, new ToCoordinator.StandBy(log.era().number()));
      }
    }
  }

  /** Names the nodes that should rather lead than this one, if they are coordinators. */
  public void prefer(List<NodeId> nodes) {
    preferred = nodes;
  }

  /** Prefers the next coordinator in turn, unless one of those that are preferred is ready. */
  public void tryNext() {
    List<NodeId> turn = new ArrayList<>(register.voters());
    Collections.rotate(turn, -turn.indexOf(network.self()));
    if (heirs().isEmpty()) {
      preferred =
          turn.stream().skip(1).filter(node -> register.seat(node).isPresent()).limit(1).toList();
    }
  }

  /** Returns whether successors are ready. */
  public boolean isDue() {
    return clock.nanos() - attemptNanos >= 3 * ATTEMPT_NANOS
        && (!seats().isEmpty() || !heirs().isEmpty());
  }

  /** Tries to pass the log on, if that is due. Returns whether epochs should go on waiting. */
  public boolean proceed() {
    if (isDue()) {
      attemptNanos = clock.nanos();
      attempts++;
      SortedMap<NodeId, Era.Seat> seats = seats();
      if (!seats.isEmpty()) {
        LOG.info("Passing the log on to the coordinators {}", seats.keySet());
        log.changeVoters(seats);
      }
    }
    if (clock.nanos() - attemptNanos >= ATTEMPT_NANOS) {
      return false;
    }
    List<NodeId> heirs = heirs();
    if (!heirs.isEmpty() && clock.nanos() - invitedNanos >= INVITE_NANOS) {
      invitedNanos = clock.nanos();
      log.handOverTo(heirs.get(attempts % heirs.size()));
    }
    return true;
  }

  /** Returns the coordinators that could lead instead of this one, if it should not go on. */
  List<NodeId> heirs() {
    boolean stopping = register.isStopping(network.self());
    return register.voters().stream()
        .filter(node ->
            (stopping || (preferred.contains(node) && !node.equals(network.self())))
                && register.seat(node).isPresent())
        .toList();
  }

  /** Returns the next era's seats, or none unless all its voters are ready. */
  private SortedMap<NodeId, Era.Seat> seats() {
    List<NodeId> wanted = state.membership().coordinators();
    SortedMap<NodeId, Era.Seat> seats = new TreeMap<>();
    if (!wanted.equals(register.voters())) {
      wanted.forEach(node -> register.seat(node).ifPresent(seat -> seats.put(node, seat)));
    }
    return seats.size() == wanted.size() ? seats : Collections.emptySortedMap();
  }
}
