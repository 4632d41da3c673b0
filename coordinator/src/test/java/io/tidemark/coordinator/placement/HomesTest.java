package io.tidemark.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.types.NodeId;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HomesTest {
  @Test
  void copiesAreSpreadEvenlyAndOverDifferentMachines() {
    SortedMap<NodeId, String> machines = machines(8);
    List<List<NodeId>> homes = spread(Collections.nCopies(256, List.of()), machines);

    assertThat(homes)
        .allSatisfy(nodes -> assertThat(nodes.stream().map(machines::get).distinct()).hasSize(3));
    assertThat(
            homes.stream()
                .flatMap(List::stream)
                .collect(Collectors.groupingBy(node -> node, Collectors.counting()))
                .values())
        .allSatisfy(copies -> assertThat(copies).isBetween(95L, 97L));
    assertThat(spread(homes, machines)).isEqualTo(homes);
  }

  @Test
  void aLostWorkersShardsGetThreeCopiesOnTheRest() {
    List<List<NodeId>> homes =
        spread(spread(Collections.nCopies(64, List.of()), machines(6)), machines(5));

    assertThat(homes)
        .allSatisfy(nodes ->
            assertThat(nodes).hasSize(3).doesNotHaveDuplicates().isSubsetOf(machines(5).keySet()));
  }

  private static List<List<NodeId>> spread(
      List<List<NodeId>> current, SortedMap<NodeId, String> machines) {
    return Homes.spread(current, machines, _ -> 100);
  }

  /** Two workers on each machine. */
  private static SortedMap<NodeId, String> machines(int workers) {
    SortedMap<NodeId, String> machines = new TreeMap<>();
    IntStream.range(0, workers).forEach(i -> machines.put(new NodeId("w" + i), "m" + i / 2));
    return machines;
  }
}
