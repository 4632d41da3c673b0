package io.tidemark.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.types.NodeId;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplicaPlacerTest {
  @Test
  void replicasAreSpreadEvenlyAndOverDifferentMachines() {
    SortedMap<NodeId, ReplicaPlacer.Site> sites = sites(8, 2, 1);

    List<List<NodeId>> assigned = fresh(256, sites);

    assertApart(assigned, sites, 1);
    assertThat(loads(assigned)).allSatisfy(replicas -> assertThat(replicas).isBetween(95L, 97L));
    assertThat(ReplicaPlacer.spread(assigned, sites)).isEqualTo(assigned);
  }

  @Test
  void aLostWorkersShardsGetThreeReplicasOnTheRest() {
    SortedMap<NodeId, ReplicaPlacer.Site> rest = sites(5, 2, 1);

    List<List<NodeId>> assigned = ReplicaPlacer.spread(fresh(64, sites(6, 2, 1)), rest);

    assertThat(assigned)
        .allSatisfy(nodes ->
            assertThat(nodes).hasSize(3).doesNotHaveDuplicates().isSubsetOf(rest.keySet()));
  }

  @Test
  void doublingAndHalvingEachMoveHalfOfTheReplicas() {
    List<List<NodeId>> before = fresh(256, sites(6, 1, 3));

    List<List<NodeId>> doubled = ReplicaPlacer.spread(before, sites(12, 1, 3));
    List<List<NodeId>> halved = ReplicaPlacer.spread(doubled, sites(6, 1, 3));

    assertApart(doubled, sites(12, 1, 3), 3);
    assertThat(loads(doubled)).hasSize(12).containsOnly(64L);
    assertThat(loads(halved)).hasSize(6).containsOnly(128L);
    List<NodeId> leaders =
        LeaderPlacer.choose(before.stream().map(List::getFirst).toList(), doubled, _ -> 100);
    assertThat(loads(List.of(leaders))).hasSize(12).containsOnly(21L, 22L);
    assertThat(LeaderPlacer.choose(leaders, doubled, _ -> 100)).isEqualTo(leaders);
    assertThat(moved(before, doubled)).isEqualTo(384);
    assertThat(moved(doubled, halved)).isEqualTo(384);
  }

  @Test
  void replicasMoveApartWhenAZoneIsAdded() {
    SortedMap<NodeId, ReplicaPlacer.Site> sites = sites(6, 1, 2);
    List<List<NodeId>> assigned = fresh(64, sites);
    assertApart(assigned, sites, 2);

    sites.put(new NodeId("far"), new ReplicaPlacer.Site("far", "far"));

    assertApart(ReplicaPlacer.spread(assigned, sites), sites, 3);
  }

  @Test
  void aThousandWorkersAllLeadAndShareFewReplicaSets() {
    SortedMap<NodeId, ReplicaPlacer.Site> sites = sites(1000, 10, 4);

    List<List<NodeId>> assigned = fresh(4096, sites);
    List<NodeId> leaders =
        LeaderPlacer.choose(assigned.stream().map(List::getFirst).toList(), assigned, _ -> 100);

    assertApart(assigned, sites, 3);
    assertThat(loads(assigned)).hasSize(1000).containsOnly(12L, 13L);
    assertThat(assigned.stream().distinct().count()).isLessThan(1500);
    assertThat(loads(List.of(leaders))).hasSize(1000).containsOnly(4L, 5L);
    assertThat(moved(assigned, ReplicaPlacer.spread(assigned, sites(990, 10, 4)))).isLessThan(140);
  }

  @Test
  void itSettlesWhateverComesAndGoes() {
    Random random = new Random(1);
    List<List<NodeId>> assigned = Collections.nCopies(64, List.of());
    for (int step = 0; step < 300; step++) {
      SortedMap<NodeId, ReplicaPlacer.Site> sites = new TreeMap<>();
      int zones = 1 + random.nextInt(4);
      random
          .ints(1 + random.nextInt(12), 0, 16)
          .forEach(i ->
              sites.put(
                  new NodeId("w" + i), new ReplicaPlacer.Site("z" + i / 2 % zones, "m" + i / 2)));

      assigned = ReplicaPlacer.spread(assigned, sites);

      assertThat(assigned)
          .allSatisfy(nodes ->
              assertThat(nodes).hasSize(Math.min(3, sites.size())).doesNotHaveDuplicates());
      assertThat(ReplicaPlacer.spread(assigned, sites)).isEqualTo(assigned);
    }
  }

  private static void assertApart(
      List<List<NodeId>> assigned, SortedMap<NodeId, ReplicaPlacer.Site> sites, int zones) {
    for (List<NodeId> nodes : assigned) {
      assertThat(nodes.stream().map(sites::get).map(ReplicaPlacer.Site::machine).distinct())
          .hasSize(3);
      assertThat(nodes.stream().map(sites::get).map(ReplicaPlacer.Site::zone).distinct())
          .hasSize(zones);
    }
  }

  private static List<List<NodeId>> fresh(int shards, SortedMap<NodeId, ReplicaPlacer.Site> sites) {
    return ReplicaPlacer.spread(Collections.nCopies(shards, List.of()), sites);
  }

  private static Collection<Long> loads(List<List<NodeId>> assigned) {
    return assigned.stream()
        .flatMap(List::stream)
        .collect(Collectors.groupingBy(node -> node, Collectors.counting()))
        .values();
  }

  private static long moved(List<List<NodeId>> before, List<List<NodeId>> after) {
    return IntStream.range(0, before.size())
        .mapToLong(shard ->
            after.get(shard).stream().filter(node -> !before.get(shard).contains(node)).count())
        .sum();
  }

  private static SortedMap<NodeId, ReplicaPlacer.Site> sites(
      int workers, int perMachine, int zones) {
    SortedMap<NodeId, ReplicaPlacer.Site> sites = new TreeMap<>();
    for (int i = 0; i < workers; i++) {
      int machine = i / perMachine;
      sites.put(new NodeId("w" + i), new ReplicaPlacer.Site("z" + machine % zones, "m" + machine));
    }
    return sites;
  }
}
