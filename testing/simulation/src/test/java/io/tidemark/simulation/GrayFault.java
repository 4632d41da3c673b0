package io.tidemark.simulation;

import static java.time.Duration.ofMillis;

import io.tidemark.fakes.SimulatedNetwork;
import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import io.tidemark.runtime.Channel;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;

/** The ways in which a machine half works. */
enum GrayFault {
  STUTTER,
  HARD_STUTTER,
  QUARTER_CPU,
  FLAP,
  SLOW_FSYNC,
  FSYNC_STALLS,
  SLOW_LINK,
  SLOW_LINKS,
  LOSSY_LINK,
  LOSSY_LINKS,

  /** It has no room for the rows and deltas, although small messages would pass. */
  NARROW_LINK,
  NARROW_LINKS,

  /** One link has no room for the barriers and reports. */
  NARROW_CONTROL,

  /** The machine is well, but its reports say that it stands still. */
  FALSE_ALARM;

  private static final int NARROW_BYTES_PER_SECOND = 1000;

  /** Returns whether it lies between the machine and one other node. */
  boolean isOfOneLink() {
    return this == SLOW_LINK || this == LOSSY_LINK || this == NARROW_LINK || this == NARROW_CONTROL;
  }

  /** Has all nodes of a machine suffer it for a time. */
  void strike(
      Simulation simulation, List<SimulatedNode> machine, SimulatedNode peer, Duration length) {
    new Spell(simulation, machine, simulation.now().plus(length)).begin(this, peer);
  }

  private record Spell(Simulation simulation, List<SimulatedNode> machine, Duration end) {
    void begin(GrayFault fault, SimulatedNode peer) {
      RandomGenerator random = simulation.random();
      List<SimulatedNode> peers = fault.isOfOneLink() ? List.of(peer) : simulation.nodes();
      switch (fault) {
        case STUTTER -> stop(() -> random.nextInt(300, 700), () -> random.nextInt(1000, 2000));
        case HARD_STUTTER -> stop(() -> 700, () -> 1000);
        case QUARTER_CPU -> {
          stop(() -> 75, () -> 100);
          // Simulated work would otherwise take no time.
          slowDown("lane", ofMillis(150), left());
        }
        case FLAP -> stop(() -> random.nextInt(2000, 4000), () -> random.nextInt(6000, 8000));
        case SLOW_FSYNC -> slowDown("log", ofMillis(1200), left());
        case FSYNC_STALLS -> stall();
        case FALSE_ALARM -> slowDown("standstills", ofMillis(400), left());
        case SLOW_LINK, SLOW_LINKS ->
            impair(peers, new SimulatedNetwork.Impairment(ofMillis(200), 0, _ -> Long.MAX_VALUE));
        case LOSSY_LINK, LOSSY_LINKS ->
            impair(
                peers, new SimulatedNetwork.Impairment(Duration.ZERO, 0.05, _ -> Long.MAX_VALUE));
        case NARROW_LINK, NARROW_LINKS -> narrow(peers, Set.of(Channel.DATA, Channel.COPY));
        case NARROW_CONTROL -> narrow(peers, Set.of(Channel.WORKER, Channel.COORDINATOR));
      }
    }

    private Duration left() {
      return end.minus(simulation.now());
    }

    private void stop(IntSupplier stoppedMillis, IntSupplier periodMillis) {
      if (left().isPositive()) {
        machine.forEach(SimulatedNode::pause);
        simulation.schedule(
            ofMillis(stoppedMillis.getAsInt()), () -> machine.forEach(SimulatedNode::resume));
        simulation.schedule(
            ofMillis(periodMillis.getAsInt()), () -> stop(stoppedMillis, periodMillis));
      }
    }

    private void stall() {
      if (left().isPositive()) {
        slowDown("log", ofMillis(2000), ofMillis(100));
        simulation.schedule(ofMillis(simulation.random().nextInt(2000, 5000)), this::stall);
      }
    }

    private void slowDown(String loop, Duration mostDelay, Duration length) {
      machine.forEach(node -> node.slowLoops(name -> name.contains(loop), mostDelay));
      simulation.schedule(length, () -> machine.forEach(SimulatedNode::restoreLoopSpeed));
    }

    private void narrow(List<SimulatedNode> peers, Set<Channel> channels) {
      impair(
          peers,
          new SimulatedNetwork.Impairment(
              Duration.ZERO,
              0,
              channel -> channels.contains(channel) ? NARROW_BYTES_PER_SECOND : Long.MAX_VALUE));
    }

    private void impair(List<SimulatedNode> peers, SimulatedNetwork.Impairment impairment) {
      for (SimulatedNode node : machine) {
        for (SimulatedNode peer : peers) {
          if (!machine.contains(peer)) {
            simulation.network().impair(node.id(), peer.id(), impairment);
            simulation.schedule(left(), () -> simulation.network().repair(node.id(), peer.id()));
          }
        }
      }
    }
  }
}
