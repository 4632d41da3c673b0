package io.tidemark.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.types.NodeId;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkerGroupsTest {
  private final WorkerGroups grid = WorkerGroups.DIRECT.next(nodes(0, 1000), 96);

  @Test
  void onlyLargeClustersHaveGroups() {
    assertThat(WorkerGroups.DIRECT.next(nodes(0, 95), 96).isDirect()).isTrue();
    assertThat(grid.groups())
        .hasSize(32)
        .allMatch(group -> group.size() == 31 || group.size() == 32);
    assertThat(grid.next(nodes(0, 50), 96).isDirect()).isTrue();
  }

  @Test
  void aFailureMovesNobody() {
    assertThat(grid.next(nodes(10, 1000), 96)).isEqualTo(grid);
  }

  @Test
  void newcomersMoveNobody() {
    WorkerGroups next = grid.next(nodes(10, 1030), 96);

    assertThat(next.groups().stream().flatMap(List::stream))
        .containsExactlyInAnyOrderElementsOf(nodes(10, 1030));
    for (int group = 1; group < 32; group++) {
      assertThat(next.groups().get(group))
          .startsWith(grid.groups().get(group).toArray(NodeId[]::new));
    }
  }

  @Test
  void twiceTheWorkersGetMoreGroups() {
    assertThat(grid.next(nodes(0, 2000), 96).groups()).hasSize(45);
  }

  private static List<NodeId> nodes(int from, int to) {
    return IntStream.range(from, to).mapToObj(i -> new NodeId("n" + i)).toList();
  }
}
