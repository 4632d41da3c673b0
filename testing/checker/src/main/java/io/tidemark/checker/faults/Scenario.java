package io.tidemark.checker.faults;

import io.tidemark.checker.history.Clock;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;

/** Plays one fault from its start to its healing. It harms at most one disk. */
final class Scenario {
  private static final List<FaultKind> HARMLESS_TO_DISKS =
      List.of(
          FaultKind.KILL,
          FaultKind.PAUSE,
          FaultKind.ISOLATE,
          FaultKind.MUTE,
          FaultKind.DEAFEN,
          FaultKind.SLOW_NETWORK);
  private static final List<FaultKind> HARMFUL_TO_DISKS =
      List.of(FaultKind.WIPE_DISK, FaultKind.OLD_DISK, FaultKind.DAMAGE_FILE);

  private final Cluster cluster;
  private final Random random;
  private final int leader;
  private final Disruption disruption;
  private final Operator calm;
  private final Operator troubled;

  Scenario(Cluster cluster, Random random, int leader) {
    this.cluster = cluster;
    this.random = random;
    this.leader = leader;
    disruption = new Disruption(cluster, random);
    calm = new Operator(cluster, random, disruption, () -> {});
    troubled = new Operator(cluster, random, disruption, this::makeTrouble);
  }

  Disruption disruption() {
    return disruption;
  }

  void play(FaultKind kind) throws IOException {
    play(kind, random.nextInt(cluster.nodes().size()));
  }

  void play(FaultKind kind, int node) throws IOException {
    switch (kind) {
      case ROLLING_RESTART -> calm.restart(node);
      case JOIN -> calm.join();
      case DRAIN -> calm.drain(node);
      case REPLACE -> calm.replace(node, false);
      case REPLACE_DEAD -> calm.replace(node, true);
      case SET_COORDINATORS -> calm.setCoordinators();
      case JOIN_IN_TROUBLE -> troubled.join();
      case DRAIN_IN_TROUBLE -> troubled.drain(node);
      case REPLACE_IN_TROUBLE -> troubled.replace(node, false);
      case SET_COORDINATORS_IN_TROUBLE -> troubled.setCoordinators();
      default -> fail(kind, node);
    }
  }

  /** Fails a running node for a while, at about the time that a command is carried out. */
  private void makeTrouble() throws IOException {
    List<Node> running = cluster.nodes().stream().filter(node -> node.pid() != 0).toList();
    Optional<String> leads = cluster.health().leader().filter(_ -> random.nextBoolean());
    Node any = running.get(random.nextInt(running.size()));
    int victim =
        cluster
            .nodes()
            .indexOf(
                running.stream()
                    .filter(node -> leads.equals(Optional.of(node.name())))
                    .findFirst()
                    .orElse(any));
    Clock.sleepMillis(random.nextLong(random.nextBoolean() ? 200 : 2000));
    FaultKind kind = anyOf(HARMLESS_TO_DISKS);
    if (kind == FaultKind.KILL) {
      disruption.kill(victim);
    } else {
      begin(kind, victim);
    }
    Clock.sleepMillis(random.nextLong(1000, 5000));
    disruption.heal();
  }

  private void fail(FaultKind kind, int node) throws IOException {
    begin(kind, node);
    // Longer than the 4 s within which commits should resume, so that a miss shows.
    Clock.sleepMillis(kind == FaultKind.KILL_FOR_LONG ? 25_000 : random.nextLong(4200, 5500));
    disruption.heal();
  }

  private void begin(FaultKind kind, int node) throws IOException {
    switch (kind) {
      case KILL, KILL_FOR_LONG -> {
        disruption.kill(node);
        cluster.nodes().get(node).disk().saveCopy();
      }
      case KILL_LEADER -> disruption.kill(leader);
      case KILL_ALL -> disruption.kill(IntStream.range(0, cluster.nodes().size()).toArray());
      case PAUSE -> disruption.pause(node);
      case PAUSE_LEADER -> disruption.pause(leader);
      case ISOLATE -> disruption.isolate(node);
      case ISOLATE_LEADER -> disruption.isolate(leader);
      case MUTE -> disruption.mute(node);
      case DEAFEN -> disruption.deafen(node);
      case CUT_LINK -> disruption.cutLink(node, otherThan(node));
      case SLOW_NETWORK -> disruption.slowDown(node);
      case FLAP -> flap(node);
      case WIPE_DISK -> disruption.wipeDisk(node);
      case OLD_DISK -> disruption.restoreOldDisk(node);
      case DAMAGE_FILE -> disruption.damageFile(node);
      case CLOCK -> disruption.shiftClock(random.nextBoolean() ? leader : node);
      case RESTART_BROKER -> disruption.killBroker();
      case TWO_AT_ONCE -> {
        begin(anyOf(random.nextBoolean() ? HARMLESS_TO_DISKS : HARMFUL_TO_DISKS), node);
        // Often in the middle of the recovery from the first.
        Clock.sleepMillis(random.nextLong(2000));
        begin(anyOf(HARMLESS_TO_DISKS), otherThan(node));
      }
      case FORGETFUL_MAJORITY -> leaveForgetfulMajority(node % Cluster.COORDINATORS);
      case STUTTER, QUARTER_CPU, SLOW_FSYNC, FSYNC_STALLS, NARROW_LINK, NARROW_LINKS, LOSSY_LINKS ->
          halfBreak(kind, node);
      case STUTTER_LEADER, QUARTER_CPU_LEADER -> halfBreak(kind, leader);
      case STUTTER_AND_WIPE -> {
        halfBreak(kind, node);
        disruption.wipeDisk(otherThan(node));
      }
      default -> throw new IllegalArgumentException(kind + " is no failure");
    }
  }

  /** Returns once the cluster has had the time to leave the node out. */
  private void halfBreak(FaultKind kind, int node) {
    disruption.halfBreak(kind.gray().orElseThrow(), node, otherThan(node));
    Clock.sleepMillis(4000);
  }

  private void flap(int node) throws IOException {
    for (int round = 0; round < 4; round++) {
      disruption.isolate(random.nextBoolean() ? node : otherThan(node));
      Clock.sleepMillis(random.nextLong(700, 1800));
      disruption.heal();
      Clock.sleepMillis(random.nextLong(500));
    }
  }

  private void leaveForgetfulMajority(int forgetful) throws IOException {
    int behind = (forgetful + 1) % Cluster.COORDINATORS;
    int witness = (forgetful + 2) % Cluster.COORDINATORS;
    disruption.pause(forgetful);
    cluster.nodes().get(forgetful).disk().saveCopy();
    disruption.heal();
    disruption.isolate(behind);
    Clock.sleepMillis(4000);
    begin(random.nextBoolean() ? FaultKind.OLD_DISK : FaultKind.WIPE_DISK, forgetful);
    // Cut off first, so that the witness tells the others nothing in between.
    Disruption ofWitness = new Disruption(cluster, random);
    ofWitness.isolate(witness);
    disruption.heal();
    disruption.isolate(witness);
    ofWitness.heal();
    Clock.sleepMillis(3000);
  }

  private int otherThan(int node) {
    int count = cluster.nodes().size();
    return (node + 1 + random.nextInt(count - 1)) % count;
  }

  private FaultKind anyOf(List<FaultKind> kinds) {
    return kinds.get(random.nextInt(kinds.size()));
  }
}
