package io.tidemark.bench.failover;

import io.tidemark.testkit.LocalCluster;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Fails a local cluster's nodes, and brings them back. */
final class Injector {
  private final LocalCluster cluster;
  private final Duration away;
  private final Consumer<Recovery> onFault;
  private final Victims choice;

  Injector(LocalCluster cluster, Duration away, Consumer<Recovery> onFault) {
    this.cluster = cluster;
    choice = new Victims(cluster);
    this.away = away;
    this.onFault = onFault;
  }

  /** Injects faults one after the other, and heals none before the last has had its time. */
  void play(List<Injection> injections) throws InterruptedException, SQLException {
    Map<Integer, Fault> victims = new LinkedHashMap<>();
    for (Injection injection : injections) {
      int node = choice.choose(injection.target(), victims.keySet());
      victims.put(node, injection.fault());
      Recovery recovery =
          switch (injection.fault()) {
            case KILL_ALL -> stopAll(Fault.KILL_ALL, nodes().boxed().collect(Collectors.toSet()));
            case PAUSE_ALL, PAUSE_SOURCES -> stopAll(injection.fault(), Set.of());
            default -> hit(injection, node, victims.keySet());
          };
      if (victims.size() == injections.size()) {
        recovery.healed(System.currentTimeMillis());
      }
    }
    // A start waits for all nodes, so those that are paused go first.
    victims.entrySet().stream()
        .sorted(Map.Entry.comparingByValue(Comparator.comparing(fault -> fault != Fault.PAUSE)))
        .forEachOrdered(victim -> victim.getValue().heal(cluster, victim.getKey()));
  }

  private Recovery hit(Injection injection, int node, Set<Integer> victims)
      throws InterruptedException {
    Recovery recovery =
        begin(
            injection + " " + cluster.members().get(node).name(),
            victims,
            System.currentTimeMillis());
    injection.fault().begin(cluster, node);
    Thread.sleep(Math.max(0, away.toMillis() - recovery.ageMillis()));
    return recovery;
  }

  /** No event can be read during such a fault, so the times count from its end. */
  private Recovery stopAll(Fault fault, Set<Integer> victims) throws InterruptedException {
    long startMillis = System.currentTimeMillis() + away.toMillis();
    Recovery recovery = begin(fault.name(), victims, startMillis);
    fault.begin(cluster, 0);
    Thread.sleep(Math.max(0, -recovery.ageMillis()));
    return recovery;
  }

  private Recovery begin(String name, Set<Integer> victims, long millis) {
    System.out.println(Instant.now() + "  " + name);
    Recovery recovery =
        new Recovery(
            name, victims.stream().map(cluster::sqlPort).collect(Collectors.toSet()), millis);
    onFault.accept(recovery);
    return recovery;
  }

  private IntStream nodes() {
    return IntStream.range(0, cluster.members().size());
  }
}
