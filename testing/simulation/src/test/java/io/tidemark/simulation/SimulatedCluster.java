package io.tidemark.simulation;

import io.tidemark.consensus.ReplicatedLogs;
import io.tidemark.consensus.restart.Loss;
import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.WorkerGroups;
import io.tidemark.runtime.Platform;
import io.tidemark.server.node.NodeConfig;
import io.tidemark.server.node.NodeLifecycle;
import io.tidemark.server.node.Roles;
import io.tidemark.types.NodeId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;

/** Nodes of production code in a simulation. The first three coordinate, and all work and serve. */
final class SimulatedCluster {

  private static final int COORDINATORS = 3;
  private static final String SERVING = "serving";

  final SinkTopics topics;

  /** The option that each node reads as it starts. */
  final Set<NodeId> lostWorkers = new HashSet<>();

  private final Simulation simulation;
  private final Map<NodeId, Platform> stopping = new HashMap<>();
  private final Map<NodeId, NodeLifecycle> lifecycles = new HashMap<>();
  private final SortedMap<NodeId, Session> sessions = new TreeMap<>();

  /**
   * How large a cluster is, and from how many workers on it uses groups.
   *
   * @param perMachine above 1, the coordinators do not work, and the workers do nothing else
   * @param serving how many serving nodes there are beside the others
   */
  record Shape(
      int nodes,
      int shards,
      int groupedFrom,
      int perMachine,
      int coordinators,
      int serving,
      IntFunction<String> zone) {
    Shape(int nodes, int shards, int groupedFrom, int perMachine) {
      this(nodes, shards, groupedFrom, perMachine, COORDINATORS, 0, _ -> "");
    }

    Shape withCoordinators(int count) {
      return new Shape(nodes, shards, groupedFrom, perMachine, count, serving, zone);
    }

    Shape withServing(int count) {
      return new Shape(nodes, shards, groupedFrom, perMachine, coordinators, count, zone);
    }

    Shape inZones(IntFunction<String> ofNode) {
      return new Shape(nodes, shards, groupedFrom, perMachine, coordinators, serving, ofNode);
    }

    static Shape small(int nodes) {
      return new Shape(nodes, 6, WorkerGroups.GROUPED_FROM, 1);
    }

    Set<Role> roles(boolean coordinates) {
      if (perMachine > 1) {
        return coordinates ? EnumSet.of(Role.COORDINATOR, Role.GATEWAY) : EnumSet.of(Role.WORKER);
      }
      return coordinates
          ? EnumSet.of(Role.COORDINATOR, Role.WORKER, Role.GATEWAY)
          : EnumSet.of(Role.WORKER, Role.GATEWAY);
    }

    String machine(int node) {
      return perMachine > 1 ? "m" + (node - coordinators) / perMachine : "n" + node;
    }
  }

  SimulatedCluster(Simulation simulation, int nodes, Map<String, EventLog> logs) {
    this(simulation, Shape.small(nodes), logs);
  }

  SimulatedCluster(Simulation simulation, Shape shape, Map<String, EventLog> logs) {
    int nodes = shape.nodes();
    this.simulation = simulation;
    if (LoggerFactory.getLogger(SimulatedCluster.class).isInfoEnabled()) {
      simulation.afterEveryStep(() -> MDC.put("simulation", simulation.now().toString()));
    }
    topics = new SinkTopics(simulation);
    simulation.network().requireIntroductions();
    List<NodeId> names =
        IntStream.range(0, nodes + shape.serving())
            .mapToObj(i -> new NodeId(i < nodes ? "n" + i : SERVING + (i - nodes)))
            .toList();
    SortedMap<NodeId, String> coordinators = new TreeMap<>();
    names.subList(0, shape.coordinators()).forEach(name -> coordinators.put(name, name + ":1"));
    for (NodeId name : names) {
      boolean coordinates = coordinators.containsKey(name);
      NodeConfig config =
          new NodeConfig(
              name,
              "simulated",
              isServing(name) ? Set.of(Role.SERVING) : shape.roles(coordinates),
              Path.of("unused"),
              name + ":1",
              name + ":1",
              InetSocketAddress.createUnresolved("unused", 0),
              coordinators,
              Loss.NONE,
              lostWorkers,
              shape.machine(names.indexOf(name)),
              shape.zone().apply(names.indexOf(name)),
              2,
              1 << 28,
              shape.shards(),
              shape.perMachine() > 1 ? nodes - shape.coordinators() : nodes,
              shape.groupedFrom(),
              null);
      SimulatedNode node = simulation.addNode(name, platform -> start(config, platform, logs));
      if (coordinates) {
        ReplicatedLogs.create(node.disk().root(), List.copyOf(coordinators.keySet()));
      }
    }
    simulation.nodes().forEach(SimulatedNode::start);
  }

  static boolean isServing(NodeId node) {
    return node.name().startsWith(SERVING);
  }

  /** Stops the node as SIGTERM does, and starts it again as a service manager would. */
  void stop(SimulatedNode node) {
    Platform process = node.platform();
    stopping.put(node.id(), process);
    var _ =
        lifecycles
            .get(node.id())
            .leave()
            .thenRun(() ->
                simulation.schedule(
                    Duration.ZERO,
                    () -> {
                      if (node.isRunning() && node.platform().equals(process)) {
                        Optional.ofNullable(sessions.get(node.id()))
                            .ifPresent(session -> session.cluster().endLease());
                        node.kill();
                        simulation.schedule(
                            Duration.ofMillis(simulation.random().nextInt(3000)),
                            () -> {
                              if (!node.isRunning()) {
                                node.start();
                              }
                            });
                      }
                    }));
  }

  /** Has the node announce its stop, as it does while its sessions are still open. */
  void beginToStop(SimulatedNode node) {
    var _ = lifecycles.get(node.id()).leave();
  }

  /** Returns whether all nodes run, and none is about to stop. */
  boolean allRun() {
    return simulation.nodes().stream()
        .allMatch(node -> node.isRunning() && !node.platform().equals(stopping.get(node.id())));
  }

  private void start(NodeConfig config, Platform platform, Map<String, EventLog> logs) {
    NodeLifecycle lifecycle = new NodeLifecycle(platform, config);
    lifecycles.put(config.name(), lifecycle);
    Roles.start(
            config,
            platform,
            new LogConnectors(logs, platform.clock(), topics),
            lifecycle,
            /* warmedUp= */ false)
        .ifPresent(gateway ->
            sessions.put(config.name(), new Session(gateway, platform.newLoop("session"))));
    var _ =
        lifecycle
            .removed()
            .thenRun(() ->
                stop(
                    simulation.nodes().stream()
                        .filter(node -> node.id().equals(config.name()))
                        .findAny()
                        .orElseThrow()));
  }

  /** Returns the session of the node's latest process, or null if that does not run now. */
  Session sessionOn(SimulatedNode node) {
    return node.isRunning() && !node.isPaused() ? sessions.get(node.id()) : null;
  }

  boolean runs(Session session) {
    return simulation.nodes().stream()
        .anyMatch(node -> node.isRunning() && session.equals(sessions.get(node.id())));
  }

  /** Returns a session on a random running node, or null if the one drawn does not run. */
  Session anySession() {
    return sessionOn(
        simulation.nodes().get(simulation.random().nextInt(simulation.nodes().size())));
  }

  /** Repeats an operation for as long as it fails with the code that says to try again. */
  <T> T eventually(Function<Session, CompletableFuture<T>> operation) {
    for (int attempt = 1; ; attempt++) {
      CompletableFuture<T> result = operation.apply(anySession());
      simulation.await("a statement", Duration.ofSeconds(60), result::isDone);
      if (attempt == 60
          || !(result.isCompletedExceptionally()
              && result.exceptionNow() instanceof SqlException e
              && e.state() == SqlState.CANNOT_CONNECT_NOW)) {
        return result.join();
      }
      simulation.runFor(Duration.ofMillis(500));
    }
  }
}
