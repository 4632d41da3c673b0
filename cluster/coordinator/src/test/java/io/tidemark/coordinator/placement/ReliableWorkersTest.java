package io.tidemark.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.coordinator.Statuses;
import io.tidemark.fakes.Simulation;
import io.tidemark.protocol.KnownHistory;
import io.tidemark.protocol.ToCoordinator.WorkerStatus;
import io.tidemark.types.NodeId;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReliableWorkersTest {
  private static final List<NodeId> NODES =
      Stream.of("a", "b", "c", "d", "slow").map(NodeId::new).toList();

  private static final WorkerStatus UP = Statuses.knowing(KnownHistory.NONE, false);

  private ReliableWorkers reliable;

  @Test
  void aNewCutPardonsOnlyThoseBeyondTheLast() {
    new Simulation(1)
        .addNode(
            new NodeId("leader"),
            platform -> {
              WorkerHeartbeats workers = new WorkerHeartbeats(platform.clock(), platform.network());
              NODES.forEach(node -> workers.accept(node, UP, true));
              reliable = new ReliableWorkers(platform.clock(), workers, new NobodyLeaves());
            })
        .start();
    reliable.withdraw(new NodeId("slow"), Cause.DISK);

    assertThat(leftOutAfterCut("a", "b")).containsExactly("a", "slow");
    assertThat(leftOutAfterCut("c", "d")).containsExactly("c", "slow");
    assertThat(leftOutAfterCut("c", "b")).containsExactly("c", "slow");
  }

  private Stream<String> leftOutAfterCut(String far, String near) {
    reliable.takeSides(new CutSurvey.Sides(List.of(new NodeId(far)), List.of(new NodeId(near))));
    return NODES.stream().filter(node -> !reliable.isTrusted(node)).map(NodeId::name);
  }

  private static final class NobodyLeaves implements LeavingNodes {
    @Override
    public boolean isStopping(NodeId node) {
      return false;
    }

    @Override
    public boolean isDeparting(NodeId node) {
      return false;
    }

    @Override
    public boolean isRemoved(NodeId node) {
      return false;
    }
  }
}
