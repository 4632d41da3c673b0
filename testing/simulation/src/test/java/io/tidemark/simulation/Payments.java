package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.SimulatedDisk;
import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import io.tidemark.protocol.NodeVerb;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** A cluster with one table, for tests that stage their faults step by step. Nodes go by number. */
final class Payments {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  final Simulation simulation;
  final SimulatedCluster cluster;

  Payments(SimulatedCluster.Shape shape) {
    this(shape, Map.of());
  }

  Payments(SimulatedCluster.Shape shape, Map<String, EventLog> logs) {
    this(shape, logs, 1);
  }

  Payments(SimulatedCluster.Shape shape, Map<String, EventLog> logs, long seed) {
    simulation = new Simulation(seed);
    cluster = new SimulatedCluster(simulation, shape, logs);
    simulation.runFor(Duration.ofSeconds(2));
    outcome(session(0).define("CREATE TABLE payments (id BIGINT)"));
  }

  /** Returns whether all of so many inserts are confirmed. */
  boolean pay(int gateway, int times) {
    for (int i = 0; i < times; i++) {
      if (outcome(session(gateway).write("INSERT INTO payments VALUES ($1)", i)).isEmpty()) {
        return false;
      }
    }
    return true;
  }

  /** Returns the number of rows, or nothing if the gateway gives no answer in several tries. */
  Optional<Integer> count(int gateway) {
    return count(session(gateway));
  }

  Optional<Integer> count(Session session) {
    Optional<List<String>> rows = Optional.empty();
    for (int attempt = 0; attempt < 5 && rows.isEmpty(); attempt++) {
      rows =
          outcome(
              session
                  .latest()
                  .thenCompose(snapshot -> session.query("SELECT id FROM payments", snapshot)));
    }
    return rows.map(List::size);
  }

  /** Gives a command, and waits a while for its outcome. */
  CompletableFuture<?> administer(NodeVerb verb, int... numbers) {
    CompletableFuture<?> done = order(verb, numbers);
    outcome(done);
    return done;
  }

  CompletableFuture<?> order(NodeVerb verb, int... numbers) {
    return session(0)
        .cluster()
        .administer(verb.name(), nodes(numbers).stream().map(SimulatedNode::id).toList());
  }

  /** Returns the nodes that a condition on {@code tidemark.nodes} picks. */
  int[] nodesWhere(String condition) {
    return query("SELECT name FROM tidemark.nodes WHERE " + condition).stream()
        .mapToInt(name -> Integer.parseInt(name.substring(1)))
        .toArray();
  }

  List<String> query(String sql) {
    Session session = session(0);
    return outcome(session.latest().thenCompose(snapshot -> session.query(sql, snapshot)))
        .orElseThrow();
  }

  /** Runs a statement, and gives its sinks a second. */
  void runAndWait(String sql) {
    Session session = session(0);
    CompletableFuture<?> done =
        sql.matches("(INSERT|UPDATE|DELETE).*") ? session.write(sql, 0) : session.define(sql);
    simulation.await(sql, Duration.ofSeconds(60), done::isDone);
    done.join();
    simulation.runFor(Duration.ofSeconds(1));
  }

  SimulatedNode node(int number) {
    return simulation.node(new NodeId("n" + number));
  }

  void kill(int... numbers) {
    nodes(numbers).forEach(SimulatedNode::kill);
  }

  void start(int... numbers) {
    nodes(numbers).forEach(SimulatedNode::start);
    simulation.runFor(Duration.ofMillis(10));
  }

  /** Tells the nodes, from their next start on, not to wait for these workers. */
  void giveUp(int... numbers) {
    nodes(numbers).forEach(node -> cluster.lostWorkers.add(node.id()));
  }

  List<SimulatedDisk.Image> copyDisks() {
    return IntStream.range(0, 3).mapToObj(node -> disk(node).copy()).toList();
  }

  void startOn(List<SimulatedDisk.Image> disks) {
    kill(0, 1, 2);
    IntStream.range(0, 3).forEach(node -> disk(node).restore(disks.get(node)));
    start(0, 1, 2);
    assertThat(count(0)).isPresent();
  }

  SimulatedDisk disk(int number) {
    return node(number).disk();
  }

  Session session(int gateway) {
    return cluster.sessionOn(node(gateway));
  }

  <T> Optional<T> outcome(CompletableFuture<T> operation) {
    simulation.runUntil(operation::isDone, PATIENCE);
    return Optional.ofNullable(operation.exceptionally(_ -> null).getNow(null));
  }

  private List<SimulatedNode> nodes(int... numbers) {
    return Arrays.stream(numbers).mapToObj(this::node).toList();
  }
}
