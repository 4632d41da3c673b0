package io.tidemark.simulation;

import io.tidemark.fakes.SimulatedDisk;
import io.tidemark.fakes.SimulatedNetwork;
import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import io.tidemark.protocol.NodeVerb;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;

/**
 * Brings faults about at random, several at a time. Only one node at a time loses or damages its
 * disk, though it may do so often, because two such losses at once can take all replicas of an
 * epoch.
 */
final class Nemesis {
  /** A status and the refusal that it causes can each be two seconds late. */
  private static final Duration NEWS_TRAVELS = Duration.ofSeconds(5);

  private static final List<Fault> DISK_LOSSES =
      List.of(Fault.WIPED_DISK, Fault.OLD_DISK, Fault.DAMAGED_DISK);

  private final Simulation simulation;
  private final RandomGenerator random;
  private final Bank bank;
  private final SimulatedCluster cluster;
  private final Map<NodeId, List<SimulatedDisk.Image>> oldDisks = new HashMap<>();
  private final List<String> history = new ArrayList<>();
  private SimulatedNode unlucky;
  private boolean inTurn;
  private int turns;
  private int swaps;
  private Duration swappedAt = Duration.ZERO;
  private boolean stopped;
  private boolean moving;
  private IntFunction<String> machines;
  private int changesDone;
  private Duration diskFullUntil = Duration.ZERO;

  private enum Fault {
    KILL,
    CRASH,
    CRASH_WHILE_WRITING,
    POWER_CUT,
    PAUSE,
    ISOLATE,
    CUT_ONE_WAY,
    LOSS,
    REORDERING,
    SLOW_NODE,
    CLOCK_JUMP,
    LOG_DOWN,
    STOP,
    DRAIN,
    REMOVE,
    CHANGE_COORDINATORS,
    WIPED_DISK,
    OLD_DISK,
    DAMAGED_DISK,
    FULL_DISK,
    FAILING_FSYNC
  }

  Nemesis(Simulation simulation, SimulatedCluster cluster, Bank bank) {
    this.simulation = simulation;
    this.random = simulation.random();
    this.bank = bank;
    this.cluster = cluster;
    this.unlucky = anyNode();
  }

  /** Returns the faults so far, for a failed run's message. */
  List<String> history() {
    return history;
  }

  /** Returns how many commands on nodes were carried out, not counting those that undo others. */
  int changesDone() {
    return changesDone;
  }

  boolean wasDiskFullLately() {
    return simulation.now().compareTo(diskFullUntil) < 0;
  }

  /** Adds drains and orderly stops at short intervals to the faults. */
  void keepWorkMoving() {
    moving = true;
  }

  /** Adds machines that half work, or are only said to, often two at once. */
  void addGrayFaults(IntFunction<String> machineOfNode) {
    machines = machineOfNode;
  }

  /** Has one node after another lose its disk, and lets any disk be full or fail its syncs. */
  void loseDisksInTurn() {
    inTurn = true;
  }

  /** Returns how often the losses of disks have passed to another node. */
  int turns() {
    return turns;
  }

  void start() {
    strikeSoon();
    if (inTurn) {
      copyDisks();
      loseDisk();
      passOnSoon();
    }
    if (moving) {
      moveSoon();
    }
    if (machines != null) {
      graySoon();
    }
  }

  private void graySoon() {
    simulation.schedule(
        Duration.ofMillis(random.nextInt(5000)),
        () -> {
          if (stopped) {
            return;
          }
          List<SimulatedNode> nodes = simulation.nodes();
          String machine = machines.apply(random.nextInt(nodes.size()));
          GrayFault fault =
              random.nextInt(3) == 0
                  ? GrayFault.FALSE_ALARM
                  : List.of(GrayFault.values()).get(random.nextInt(GrayFault.values().length));
          Duration length = Duration.ofMillis(random.nextInt(1000, 6000));
          history.add("%s: %s of %s for %s".formatted(simulation.now(), fault, machine, length));
          fault.strike(
              simulation,
              nodes.stream()
                  .filter(node -> machines.apply(nodes.indexOf(node)).equals(machine))
                  .toList(),
              anyNode(),
              length);
          graySoon();
        });
  }

  /** Another node's disk is next, once the last one's node and all others are up and in sync. */
  private void passOnSoon() {
    simulation.schedule(
        Duration.ofMillis(700),
        () -> {
          if (stopped) {
            return;
          }
          passOnSoon();
          Session session = cluster.sessionOn(unlucky);
          if (session != null && simulation.now().minus(swappedAt).toSeconds() >= 3) {
            int before = swaps;
            var _ =
                session
                    .latest()
                    .thenCompose(at -> session.query("SELECT state FROM tidemark.nodes", at))
                    .thenAccept(
                        states -> simulation.schedule(Duration.ZERO, () -> passOn(states, before)));
          }
        });
  }

  private void passOn(List<String> states, int swapsWhenAsked) {
    if (!stopped
        && swaps == swapsWhenAsked
        && states.equals(Collections.nCopies(simulation.nodes().size(), "up"))) {
      for (SimulatedNode last = unlucky; unlucky.equals(last); ) {
        unlucky = anyNode();
      }
      turns++;
      loseDisk();
    }
  }

  private void loseDisk() {
    strike(DISK_LOSSES.get(random.nextInt(DISK_LOSSES.size())), unlucky);
  }

  private void copyDisks() {
    for (SimulatedNode node : inTurn ? simulation.nodes() : List.of(unlucky)) {
      oldDisks.computeIfAbsent(node.id(), _ -> new ArrayList<>()).add(node.disk().copy());
    }
  }

  private void moveSoon() {
    simulation.schedule(
        Duration.ofMillis(random.nextInt(500, 4000)),
        () -> {
          if (!stopped) {
            strike(random.nextInt(3) == 0 ? Fault.STOP : Fault.DRAIN, anyNode());
            moveSoon();
          }
        });
  }

  private void strikeSoon() {
    simulation.schedule(
        Duration.ofMillis(random.nextInt(100, inTurn ? 8000 : 5000)),
        () -> {
          if (!stopped) {
            copyDisks();
            strike(Fault.values()[random.nextInt(Fault.values().length)], anyNode());
            strikeSoon();
          }
        });
  }

  /** Ends all faults, and starts the nodes that are down. */
  void heal() {
    stopped = true;
    simulation.network().heal();
    bank.logs.values().forEach(log -> log.setReachable(true));
    simulation.nodes().forEach(Nemesis::restore);
  }

  private void strike(Fault fault, SimulatedNode node) {
    Duration length =
        Duration.ofMillis(random.nextInt(4) == 0 ? random.nextInt(300) : random.nextInt(300, 6000));
    boolean isUnluckys =
        inTurn ? DISK_LOSSES.contains(fault) : fault.compareTo(Fault.WIPED_DISK) >= 0;
    SimulatedNode victim = isUnluckys ? unlucky : node;
    history.add("%s: %s of %s for %s".formatted(simulation.now(), fault, victim.id(), length));
    Runnable undo = () -> restore(victim);
    switch (fault) {
      case KILL -> ifRunning(victim, SimulatedNode::kill);
      case CRASH -> ifRunning(victim, SimulatedNode::crash);
      case CRASH_WHILE_WRITING ->
          ifRunning(victim, running -> running.crashAtDiskChange(random.nextInt(1, 20)));
      case POWER_CUT -> {
        simulation.nodes().forEach(each -> ifRunning(each, SimulatedNode::crash));
        undo =
            () ->
                simulation
                    .nodes()
                    .forEach(each ->
                        simulation.schedule(
                            Duration.ofMillis(random.nextInt(1000)), () -> restore(each)));
      }
      case PAUSE -> ifRunning(victim, SimulatedNode::pause);
      case ISOLATE, CUT_ONE_WAY, LOSS, REORDERING -> {
        disturbNetwork(fault, victim);
        undo = simulation.network()::heal;
      }
      case SLOW_NODE -> victim.slowLoops(_ -> true, Duration.ofMillis(random.nextInt(5, 200)));
      case CLOCK_JUMP -> victim.jumpWallClock(Duration.ofSeconds(random.nextInt(-7200, 7200)));
      case LOG_DOWN -> {
        bank.logs.get("cheques").setReachable(false);
        undo = () -> bank.logs.get("cheques").setReachable(true);
      }
      case STOP -> ifRunning(victim, cluster::stop);
      case DRAIN, REMOVE -> {
        administer(
            fault == Fault.DRAIN ? NodeVerb.DRAIN_NODES : NodeVerb.REMOVE_NODES,
            List.of(victim.id()));
        simulation.schedule(
            length.multipliedBy(3), () -> administer(NodeVerb.ADD_NODES, List.of(victim.id())));
      }
      case CHANGE_COORDINATORS -> {
        List<NodeId> nodes =
            new ArrayList<>(simulation.nodes().stream().map(SimulatedNode::id).toList());
        nodes.removeIf(SimulatedCluster::isServing);
        Collections.shuffle(nodes, random);
        administer(
            NodeVerb.SET_COORDINATORS,
            nodes.subList(0, nodes.size() >= 5 && random.nextBoolean() ? 5 : 3));
      }
      case WIPED_DISK -> swapDisk(SimulatedDisk::wipe);
      case OLD_DISK -> {
        List<SimulatedDisk.Image> images = oldDisks.get(unlucky.id());
        swapDisk(disk -> disk.restore(images.get(random.nextInt(images.size()))));
      }
      case DAMAGED_DISK -> swapDisk(disk -> disk.flipRandomByte(_ -> true));
      case FULL_DISK -> {
        victim.disk().setCapacity(victim.disk().usedBytes());
        diskFullUntil =
            Collections.max(
                List.of(diskFullUntil, simulation.now().plus(length).plus(NEWS_TRAVELS)));
      }
      case FAILING_FSYNC -> victim.disk().failSyncs(true);
    }
    simulation.schedule(length, undo);
  }

  /** The command may be refused, overruled or lost. */
  private void administer(NodeVerb verb, List<NodeId> nodes) {
    Session session = cluster.anySession();
    if (session != null) {
      var _ =
          session
              .cluster()
              .administer(verb.name(), List.copyOf(nodes))
              .thenRun(() -> changesDone += verb == NodeVerb.ADD_NODES ? 0 : 1);
    }
  }

  private void disturbNetwork(Fault fault, SimulatedNode node) {
    SimulatedNetwork network = simulation.network();
    switch (fault) {
      case ISOLATE ->
          network.isolate(
              random.nextBoolean() ? List.of(node.id()) : List.of(node.id(), anyNode().id()));
      case CUT_ONE_WAY ->
          simulation.nodes().stream()
              .filter(other -> other != node && random.nextBoolean())
              .forEach(other -> network.cut(node.id(), other.id()));
      case LOSS -> network.setLoss(random.nextDouble(0.001, 0.1));
      default ->
          network.setReordering(
              random.nextDouble(0.01, 0.3), Duration.ofMillis(random.nextInt(5, 2000)));
    }
  }

  private void swapDisk(Consumer<SimulatedDisk> change) {
    swaps++;
    swappedAt = simulation.now();
    ifRunning(unlucky, SimulatedNode::crash);
    change.accept(unlucky.disk());
  }

  private static void restore(SimulatedNode node) {
    node.disk().setCapacity(Long.MAX_VALUE);
    node.disk().failSyncs(false);
    node.disk().losePowerAtChange(0);
    node.restoreLoopSpeed();
    if (!node.isRunning()) {
      node.start();
    } else if (node.isPaused()) {
      node.resume();
    }
  }

  private static void ifRunning(SimulatedNode node, Consumer<SimulatedNode> action) {
    if (node.isRunning()) {
      action.accept(node);
    }
  }

  private SimulatedNode anyNode() {
    return simulation.nodes().get(random.nextInt(simulation.nodes().size()));
  }
}
