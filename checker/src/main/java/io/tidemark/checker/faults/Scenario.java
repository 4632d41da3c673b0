package io.tidemark.checker.faults;

import io.tidemark.checker.history.Clock;
import java.io.IOException;
import java.util.List;
import java.util.random.RandomGenerator;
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
  private final RandomGenerator random;
  private final int leader;
  private final Disruption disruption;

  Scenario(Cluster cluster, RandomGenerator random, int leader) {
    this.cluster = cluster;
    this.random = random;
    this.leader = leader;
    disruption = new Disruption(cluster, random);
  }

  Disruption play(FaultKind kind) throws IOException {
    begin(kind, random.nextInt(cluster.nodes().size()));
    // Longer than the 4 s within which commits should resume, so that a miss shows.
    Clock.sleepMillis(kind == FaultKind.KILL_FOR_LONG ? 25_000 : random.nextLong(4200, 5500));
    disruption.heal();
    return disruption;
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
    }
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
