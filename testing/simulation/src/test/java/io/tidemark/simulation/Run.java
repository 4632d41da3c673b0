package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import io.tidemark.protocol.NodeVerb;
import io.tidemark.router.Snapshot;
import io.tidemark.types.NodeId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.IntStream;

/** One seed: a cluster under load and faults, and then healed. */
final class Run {
  private static final Duration FAULTS_FOR = Duration.ofSeconds(40);
  private static final Duration RECOVERS_WITHIN = Duration.ofSeconds(60);

  private final Simulation simulation;
  private final Bank bank = new Bank();
  private final Referee referee;
  private final SimulatedCluster cluster;
  private final Clients clients;
  private final Nemesis nemesis;
  private Optional<Backups> backups = Optional.empty();
  private Optional<Laggard> laggard = Optional.empty();

  /** What a run did, which the seed alone decides. */
  record Summary(
      int epochsChecked,
      int writesConfirmed,
      int versionsServed,
      int stepsServed,
      int nodeChanges,
      int diskTurns,
      int pinsReadWhileBehind,
      List<String> faults,
      Duration took) {}

  private Run(long seed, SimulatedCluster.Shape shape) {
    simulation = new Simulation(seed);
    cluster = new SimulatedCluster(simulation, shape, bank.logs);
    bank.logs.values().forEach(log -> log.timeArrivalsBy(simulation::now));
    referee = new Referee(bank, shape.nodes() >= shape.groupedFrom() ? 3000 : 2000);
    nemesis = new Nemesis(simulation, cluster, bank);
    clients = new Clients(simulation, cluster, bank, referee, nemesis::wasDiskFullLately);
    simulation.afterEveryStep(referee::rule);
  }

  static Summary of(long seed) {
    return of(seed, SimulatedCluster.Shape.small(3 + (int) (seed % 3)));
  }

  /** Runs a cluster that is just large enough for groups of three or four. */
  static Summary inGroups(long seed) {
    return of(seed, new SimulatedCluster.Shape(9 + (int) (seed % 3), 14, 2, 1));
  }

  /** Drains and refills one node after another all the time, so that faults meet moves. */
  static Summary whileMoving(long seed) {
    boolean grouped = seed % 4 == 3;
    Run run =
        new Run(
            seed,
            grouped
                ? new SimulatedCluster.Shape(10, 14, 2, 1)
                : SimulatedCluster.Shape.small(4 + (int) (seed % 4)));
    run.nemesis.keepWorkMoving();
    return play(run);
  }

  /** Adds machines that half work, so that faults meet workers that are being left out. */
  static Summary withGrayFaults(long seed) {
    SimulatedCluster.Shape shape =
        seed % 4 == 3
            ? new SimulatedCluster.Shape(10, 14, 2, 1)
            : SimulatedCluster.Shape.small(3 + (int) (seed % 4));
    Run run = new Run(seed, shape);
    // Two nodes of the larger cluster share each host, although they do not know it.
    run.nemesis.addGrayFaults(node -> shape.machine(seed % 4 == 3 ? node - node % 2 : node));
    run.simulation.runFor(Duration.ofSeconds(20));
    return play(run);
  }

  /** Does the same beside drains, lost disks and zones. */
  static Summary withGrayFaultsAndChanges(long seed) {
    SimulatedCluster.Shape shape =
        SimulatedCluster.Shape.small(4 + (int) (seed % 3))
            .inZones(node -> seed % 5 < 2 ? "z" + node % 3 : "");
    Run run = new Run(seed, shape);
    run.nemesis.addGrayFaults(shape::machine);
    if (seed % 2 == 0) {
      run.nemesis.keepWorkMoving();
    } else {
      run.nemesis.loseDisksInTurn();
    }
    run.simulation.runFor(Duration.ofSeconds(20));
    return play(run);
  }

  /** Takes the disk of one node after another, each as soon as the last has caught up. */
  static Summary losingDisksInTurn(long seed) {
    Run run = new Run(seed, SimulatedCluster.Shape.small(3 + (int) (seed % 3)));
    run.nemesis.loseDisksInTurn();
    return play(run);
  }

  /** Adds two serving nodes, which take their share of the clients and of the faults. */
  static Summary withServingNodes(long seed) {
    Run run = new Run(seed, SimulatedCluster.Shape.small(3 + (int) (seed % 2)).withServing(2));
    if (seed % 3 == 1) {
      run.nemesis.keepWorkMoving();
    } else if (seed % 3 == 2) {
      run.nemesis.loseDisksInTurn();
    }
    return play(run);
  }

  /** Adds a continuous backup whose store fails too, and returns how many points were restored. */
  static int withBackup(long seed) {
    Run run = new Run(seed, SimulatedCluster.Shape.small(4 + (int) (seed % 2)));
    if (seed % 3 == 1) {
      run.nemesis.keepWorkMoving();
    } else if (seed % 3 == 2) {
      run.nemesis.loseDisksInTurn();
    }
    Backups backups = new Backups(run.simulation, run.cluster);
    run.backups = Optional.of(backups);
    var _ = play(run);
    return backups.verify();
  }

  /** Adds a view that falls behind again and again, and pins beside it. */
  static Summary besideALaggard(long seed, int hastyTurns) {
    Run run = new Run(seed, SimulatedCluster.Shape.small(3 + (int) (seed % 3)));
    run.laggard =
        Optional.of(
            new Laggard(run.clients, run.referee, run.bank, run.simulation.random(), hastyTurns));
    return play(run);
  }

  private static Summary of(long seed, SimulatedCluster.Shape shape) {
    return play(new Run(seed, shape));
  }

  private static Summary play(Run run) {
    try {
      return run.play();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError(
          "%s failed after %s"
              .formatted(run.simulation, String.join("\n  ", run.nemesis.history())),
          e);
    }
  }

  private Summary play() {
    eventually("the first epoch", Session::latest);
    Bank.SCHEMA.forEach(sql -> await(sql, session().define(sql)));
    await("the counter's row", session().write("INSERT INTO counter VALUES ($1, 0)", 1));
    laggard.ifPresent(own -> {
      Laggard.SCHEMA.forEach(sql -> await(sql, session().define(sql)));
      Laggard.ROWS.forEach(sql -> await(sql, session().write(sql, 0)));
      own.start();
    });
    CompletableFuture<Snapshot> ready = session().latest();
    await("the first read", ready);
    clients.start(ready.join().epoch());
    backups.ifPresent(own -> {
      await("the backup", session().define(Backups.create("40 seconds")));
      own.startTrouble();
    });
    nemesis.start();
    simulation.runFor(FAULTS_FOR);

    nemesis.heal();
    backups.ifPresent(Backups::heal);
    simulation.runFor(Duration.ofSeconds(7));
    clients.stop();
    Duration deadline = simulation.now().plus(RECOVERS_WITHIN);
    putAllNodesBack();
    bank.logs.forEach((source, log) ->
        IntStream.range(0, log.ends().length)
            .forEach(partition ->
                eventually(
                    "all events",
                    session ->
                        session
                            .cluster()
                            .waitForOffset(
                                source, partition, log.ends()[partition] - 1, Duration.ZERO))));
    assertThat(simulation.now())
        .as("when all nodes and events were in")
        .isLessThanOrEqualTo(deadline);
    eventually(
        "every copy",
        session ->
            session
                .latest()
                .thenCompose(snapshot ->
                    session.query(
                        "SELECT name, state, detail FROM tidemark.nodes WHERE state <> 'up'",
                        snapshot))
                .thenAccept(states -> {
                  if (!states.isEmpty()) {
                    throw new SqlException(SqlState.CANNOT_CONNECT_NOW, "nodes are " + states);
                  }
                }));
    for (SimulatedNode node : simulation.nodes()) {
      Session session = cluster.sessionOn(node);
      Referee.Floor floor = referee.floor();
      await(
          "a read on " + node.id(),
          session.latest().thenCompose(snapshot -> clients.readServed(session, snapshot, floor)));
    }
    List.copyOf(clients.pins())
        .forEach(epoch -> await("pinned epoch " + epoch, clients.readPin(session(), epoch)));
    laggard.ifPresent(
        own -> own.pins().forEach(pin -> await(pin.toString(), own.read(session(), pin))));
    return new Summary(
        referee.epochsChecked(),
        referee.notesConfirmed(),
        referee.versions.servedCount(),
        referee.migrations.servedCount(),
        nemesis.changesDone(),
        nemesis.turns(),
        laggard.map(Laggard::readsWhileBehind).orElse(0),
        nemesis.history(),
        simulation.now());
  }

  private void putAllNodesBack() {
    List<NodeId> all = simulation.nodes().stream().map(SimulatedNode::id).toList();
    simulation.await("nodes that are stopping", RECOVERS_WITHIN, cluster::allRun);
    // The node that is drawn may be a removed one, which ends by design and takes its session
    // along.
    Duration deadline = simulation.now().plus(RECOVERS_WITHIN);
    CompletableFuture<?> added;
    do {
      simulation.await("a gateway", deadline.minus(simulation.now()), cluster::allRun);
      Session gateway = session();
      CompletableFuture<?> sent = gateway.cluster().administer(NodeVerb.ADD_NODES.name(), all);
      simulation.await(
          "all nodes to be in service",
          deadline.minus(simulation.now()),
          () -> sent.isDone() || !cluster.runs(gateway));
      added = sent;
    } while (!added.isDone());
    added.join();
    simulation.await("nodes that were removed", RECOVERS_WITHIN, cluster::allRun);
  }

  private Session session() {
    return cluster.anySession();
  }

  private void await(String what, CompletableFuture<?> operation) {
    simulation.await(what, RECOVERS_WITHIN, operation::isDone);
    operation.join();
  }

  /** Repeats an operation for as long as it fails with the code that says to try again. */
  private void eventually(String what, Function<Session, CompletableFuture<?>> operation) {
    Duration deadline = simulation.now().plus(RECOVERS_WITHIN);
    while (true) {
      try {
        await(what, operation.apply(session()));
        return;
      } catch (CompletionException e) {
        if (!(e.getCause() instanceof SqlException cause
                && cause.state() == SqlState.CANNOT_CONNECT_NOW)
            || simulation.now().compareTo(deadline) > 0) {
          throw new AssertionError("waited in vain for " + what, e);
        }
        simulation.runFor(Duration.ofMillis(500));
      }
    }
  }
}
