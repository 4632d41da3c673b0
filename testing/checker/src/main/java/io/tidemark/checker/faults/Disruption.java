package io.tidemark.checker.faults;

import io.tidemark.checker.history.Clock;
import io.tidemark.testkit.faults.GrayFault;
import io.tidemark.testkit.faults.Network.Link;
import io.tidemark.testkit.faults.Network.Obstacle;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** One fault while it lasts: the steps that it takes, and how to undo them. */
final class Disruption {
  interface Step {
    void run() throws IOException;
  }

  private final Cluster cluster;
  private final RandomGenerator random;
  private final SortedSet<Integer> hit = new TreeSet<>();
  private final List<String> notes = new ArrayList<>();
  private final List<Step> undo = new ArrayList<>();

  Disruption(Cluster cluster, RandomGenerator random) {
    this.cluster = cluster;
    this.random = random;
  }

  List<Integer> nodesHit() {
    return List.copyOf(hit);
  }

  String detail() {
    return String.join("; ", notes);
  }

  /** Undoes all steps so far. */
  void heal() throws IOException {
    for (Step step : undo) {
      step.run();
    }
    undo.clear();
  }

  void kill(int... nodes) {
    List<Node> victims = Arrays.stream(nodes).mapToObj(node -> hit(node, "kill")).toList();
    Node.kill(victims);
    victims.forEach(victim -> undo.add(victim::start));
  }

  void pause(int node) {
    Node victim = hit(node, "pause");
    victim.signal("STOP");
    undo.add(() -> victim.signal("CONT"));
  }

  void isolate(int node) {
    obstruct(node, "isolate", link -> link.from() == node || link.to() == node, 0);
  }

  void mute(int node) {
    obstruct(node, "mute", link -> link.from() == node, 0);
  }

  void deafen(int node) {
    obstruct(node, "deafen", link -> link.to() == node, 0);
  }

  void cutLink(int node, int other) {
    hit(other, "cut a link to");
    obstruct(node, "from", Set.of(new Link(node, other), new Link(other, node))::contains, 0);
  }

  void slowDown(int node) {
    long millis = random.nextLong(100, 900);
    obstruct(
        node,
        "delay by " + millis + " ms",
        link -> link.from() == node || link.to() == node,
        millis);
  }

  /** A narrow link carries a small part of even a light load's traffic. */
  void halfBreak(GrayFault fault, int node, int other) {
    hit(node, fault.toString());
    if (fault.hitsOneLink()) {
      hit(other, "to");
    }
    long narrowBytes = random.nextLong(5_000, 50_000);
    if (fault == GrayFault.NARROW_LINK || fault == GrayFault.NARROW_LINKS) {
      notes.add(narrowBytes + " bytes a second");
    }
    undo.add(
        fault.begin(cluster, new GrayFault.Aim(node, other, narrowBytes, random.nextLong()))::run);
  }

  void wipeDisk(int node) throws IOException {
    kill(node);
    hit(node, "wipe").disk().wipe();
  }

  void restoreOldDisk(int node) throws IOException {
    kill(node);
    hit(node, "restore an old disk on").disk().restoreCopy();
  }

  void damageFile(int node) throws IOException {
    kill(node);
    notes.add(cluster.nodes().get(node).disk().damage(random));
  }

  void shiftClock(int node) throws IOException {
    long seconds =
        List.of(5L, 900L, 86_400L).get(random.nextInt(3)) * (random.nextBoolean() ? 1 : -1);
    WallClock clock = hit(node, "shift by " + seconds + " s the clock of").clock();
    clock.shift(seconds);
    undo.add(() -> {
      clock.shift(0);
      // The library looks at its file once a second.
      Clock.sleepMillis(2000);
    });
  }

  void killBroker() {
    notes.add("kill the broker");
    cluster.broker().kill();
    undo.add(cluster.broker()::restart);
  }

  private void obstruct(int node, String what, Predicate<Link> links, long delayMillis) {
    boolean lose = random.nextBoolean();
    hit(node, what);
    notes.add(lose ? "held bytes are lost" : "held bytes arrive late");
    Obstacle obstacle = new Obstacle(links.and(link -> link.from() != link.to()), delayMillis);
    cluster.network().add(obstacle);
    undo.add(() -> cluster.network().remove(obstacle, lose));
  }

  void note(String what) {
    notes.add(what);
  }

  Node hit(int node, String what) {
    Node victim = cluster.nodes().get(node);
    hit.add(node);
    notes.add(what + " " + victim.name());
    return victim;
  }
}
