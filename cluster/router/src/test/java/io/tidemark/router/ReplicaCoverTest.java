package io.tidemark.router;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.types.NodeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReplicaCoverTest {
  private static final int WORKERS = 15;
  private static final int ROUNDS = 3000;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void eachReadGoesToOneOfItsReplicasAndFewWorkersAreAsked() {
    List<NodeId> asked = new ArrayList<>();
    for (int round = 0; round < ROUNDS; round++) {
      List<List<NodeId>> replicas = Stream.generate(this::threeWorkers).limit(11).toList();
      ReplicaCover<Integer> cover = new ReplicaCover<>(round);
      List<Integer> all = IntStream.range(0, replicas.size()).boxed().toList();
      all.forEach(read -> cover.add(read, replicas.get(read)));

      List<Integer> assigned = new ArrayList<>();
      cover.assign((worker, reads) -> {
        assertThat(reads).isNotEmpty().allMatch(read -> replicas.get(read).contains(worker));
        asked.add(worker);
        assigned.addAll(reads);
      });

      assertThat(assigned).containsExactlyInAnyOrderElementsOf(all);
    }
    // Choosing for each read as it comes asks 5.7 workers.
    assertThat((double) asked.size() / ROUNDS).isLessThan(4.2);
  }

  @Test
  void aHotShardsReplicasTakeTurns() {
    List<NodeId> replicas = threeWorkers();
    Map<NodeId, Integer> asked = new HashMap<>();
    for (int round = 0; round < ROUNDS; round++) {
      ReplicaCover<Integer> cover = new ReplicaCover<>(round);
      cover.add(round, replicas);
      cover.assign((worker, _) -> asked.merge(worker, 1, Integer::sum));
    }

    assertThat(asked.values()).hasSize(3).allMatch(count -> count > ROUNDS / 4);
  }

  private List<NodeId> threeWorkers() {
    return random
        .ints(0, WORKERS)
        .distinct()
        .limit(3)
        .mapToObj(i -> new NodeId("node" + i))
        .toList();
  }
}
