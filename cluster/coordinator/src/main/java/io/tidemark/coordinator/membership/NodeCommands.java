package io.tidemark.coordinator.membership;

import io.tidemark.consensus.ReplicatedLogs;
import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.CommitLogRecord;
import io.tidemark.coordinator.state.Membership;
import io.tidemark.coordinator.state.Membership.Departure;
import io.tidemark.protocol.Command.Administer;
import io.tidemark.protocol.Outcome;
import io.tidemark.protocol.RequestId;
import io.tidemark.protocol.ShardPlacement;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.types.NodeId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Checks operators' commands on nodes, and says when each has been carried out. */
public final class NodeCommands {
  private static final Outcome DONE = new Outcome.Done(Codec.encode(true));

  private final ClusterState state;
  private final NodeRegistry register;
  private final WorkerHeartbeats workers;
  private final Departures departures;

  public NodeCommands(
      ClusterState state, NodeRegistry register, WorkerHeartbeats workers, Departures departures) {
    this.state = state;
    this.register = register;
    this.workers = workers;
    this.departures = departures;
  }

  /** Returns what to log for a new command. A refusal is logged too, so that repeats share it. */
  public CommitLogRecord decide(NodeId gateway, RequestId id, Administer command) {
    try {
      Membership.Change change = changeFor(command);
      checkCoordinators(state.membership().with(change), change);
      checkWorkersRemain(state.membership().with(change), change);
      return new CommitLogRecord.Administered(gateway, id, change, new Outcome.Pending());
    } catch (SqlException refusal) {
      return new CommitLogRecord.Administered(gateway, id, null, Outcome.Failed.of(refusal));
    }
  }

  /** Returns how far a command has come that the log has accepted. */
  public Outcome progress(Administer command) {
    Membership wanted = state.membership();
    List<NodeId> nodes = command.nodes();
    return switch (command.verb()) {
      case ADD_NODES -> DONE;
      case DRAIN_NODES -> outcome(nodes.stream().allMatch(wanted::isDeparting), holdNothing(nodes));
      case REMOVE_NODES -> removal(nodes);
      case REPLACE_NODE -> removal(nodes.subList(0, 1));
      case SET_COORDINATORS ->
          outcome(
              wanted.coordinators().equals(sorted(nodes)), register.voters().equals(sorted(nodes)));
    };
  }

  private Outcome removal(List<NodeId> nodes) {
    return outcome(
        nodes.stream().allMatch(departures::isRemoved),
        nodes.stream().allMatch(node -> departures.isGone(node) && !isRunning(node)));
  }

  private static Outcome outcome(boolean stillWanted, boolean done) {
    if (!stillWanted) {
      return new Outcome.Failed(SqlState.QUERY_CANCELED, "a later command has overruled this one");
    }
    return done ? DONE : new Outcome.Pending();
  }

  private boolean holdNothing(List<NodeId> nodes) {
    Set<NodeId> drained = Set.copyOf(nodes);
    return state.placement().shards().stream()
        .allMatch(shard -> Collections.disjoint(drained, shard.holders()));
  }

  private Membership.Change changeFor(Administer command) {
    List<NodeId> nodes = command.nodes();
    if (nodes.isEmpty() || Set.copyOf(nodes).size() < nodes.size()) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "name at least one node, and none twice");
    }
    return switch (command.verb()) {
      case ADD_NODES -> new Membership.Change(nodes, new TreeMap<>(), List.of());
      case DRAIN_NODES ->
          new Membership.Change(List.of(), departing(nodes, Departure.DRAINED), List.of());
      case REMOVE_NODES ->
          new Membership.Change(List.of(), departing(nodes, Departure.REMOVED), List.of());
      case SET_COORDINATORS -> new Membership.Change(List.of(), new TreeMap<>(), sorted(nodes));
      case REPLACE_NODE -> replacement(nodes);
    };
  }

  private Membership.Change replacement(List<NodeId> nodes) {
    if (nodes.size() != 2) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "name one node and its replacement");
    }
    NodeId old = nodes.getFirst();
    NodeId heir = nodes.getLast();
    requireRunning(heir);
    List<NodeId> coordinators = new ArrayList<>(coordinatorsOf(state.membership()));
    if (coordinators.contains(old) && coordinators.contains(heir)) {
      throw refusal(
          "%s is a coordinator already, so it cannot take the place of %s".formatted(heir, old));
    }
    return new Membership.Change(
        List.of(heir),
        departing(List.of(old), Departure.REMOVED),
        Collections.replaceAll(coordinators, old, heir) ? sorted(coordinators) : List.of());
  }

  private SortedMap<NodeId, Departure> departing(List<NodeId> nodes, Departure departure) {
    SortedMap<NodeId, Departure> departing = new TreeMap<>();
    for (NodeId node : nodes) {
      if (!isKnown(node)) {
        throw new SqlException(
            SqlState.UNDEFINED_OBJECT, "the cluster has no node \"%s\"".formatted(node));
      }
      departing.put(node, departures.isRemoved(node) ? Departure.REMOVED : departure);
    }
    return departing;
  }

  private void checkCoordinators(Membership next, Membership.Change change) {
    if (!change.coordinators().isEmpty()
        && !ReplicatedLogs.COUNTS.contains(change.coordinators().size())) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "a cluster needs 1, 3 or 5 coordinators");
    }
    if (!change.coordinators().equals(register.voters())) {
      change.coordinators().forEach(this::requireRunning);
    }
    for (NodeId node : change.coordinators()) {
      ToCoordinator.Presence presence = register.presence(node);
      if (presence != null && presence.serving()) {
        throw refusal("%s is a serving node, so it cannot be a coordinator".formatted(node));
      }
    }
    for (NodeId node : coordinatorsOf(next)) {
      if (next.isRemoved(node)) {
        throw refusal(
            "%s cannot be both removed and a coordinator; see replace_node and set_coordinators"
                .formatted(node));
      }
    }
  }

  private void checkWorkersRemain(Membership next, Membership.Change change) {
    if (holdNothing(List.copyOf(change.departures().keySet()))) {
      return;
    }
    long serving =
        workers.up().stream()
            .filter(node -> !departures.isDeparting(node))
            .limit(ShardPlacement.REPLICAS)
            .count();
    long replicas = Math.max(serving, state.placement().shards().getFirst().permanent().size());
    List<NodeId> remaining = workers.up().stream().filter(node -> !next.isDeparting(node)).toList();
    if (remaining.size() < replicas) {
      throw refusal(
          "each shard has %d copies, and only %d running workers would remain; start another first"
              .formatted(replicas, remaining.size()));
    }
    if (remaining.stream().map(node -> workers.status(node).machine()).distinct().count()
        < state.placement().redundancy().machines()) {
      throw refusal(
          "commits need two machines, and the workers that would remain are all on one; start another first");
    }
  }

  private List<NodeId> coordinatorsOf(Membership membership) {
    return membership.coordinators().isEmpty() ? register.voters() : membership.coordinators();
  }

  private boolean isKnown(NodeId node) {
    return register.hasHeardOf(node)
        || register.voters().contains(node)
        || state.placement().addresses().containsKey(node)
        || state.history().holds().containsKey(node)
        || state.membership().isDeparting(node);
  }

  private boolean isRunning(NodeId node) {
    return register.presence(node) != null && !register.isStopping(node);
  }

  private void requireRunning(NodeId node) {
    if (!isRunning(node)) {
      throw refusal("node \"%s\" is not running".formatted(node));
    }
  }

  private static SqlException refusal(String reason) {
    return new SqlException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, reason);
  }

  private static List<NodeId> sorted(List<NodeId> nodes) {
    return nodes.stream().sorted().toList();
  }
}
