package io.tidemark.worker.replicas;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.Redundancy;
import io.tidemark.protocol.ShardPlacement;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Platform;
import io.tidemark.storage.Delta;
import io.tidemark.storage.Shard;
import io.tidemark.storage.TableId;
import io.tidemark.storage.node.Stores;
import io.tidemark.types.BytesVector;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import io.tidemark.types.Stamp;
import io.tidemark.worker.context.GenerationScope;
import io.tidemark.worker.context.Lane;
import io.tidemark.worker.context.WorkTotals;
import io.tidemark.worker.context.WorkerContext;
import io.tidemark.worker.status.Utilisation;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

/** What a replica keeps of the deltas that arrive while it lacks an earlier one. */
class ReplicaManagerTest {
  private static final NodeId LEADER = new NodeId("leader");
  private static final NodeId FOLLOWER = new NodeId("follower");
  private static final long STORE_BYTES = 64 << 20;

  private final Simulation simulation = new Simulation(1);

  @Test
  void largeDeltasAreNotHoarded() {
    assertThat(headOnceTheFirstArrivesLast(20, 1 << 20, List.of(LEADER))).isEqualTo(1);
  }

  @Test
  void manySmallOnesAreKept() {
    assertThat(headOnceTheFirstArrivesLast(500, 10, List.of(LEADER))).isEqualTo(500);
  }

  @Test
  void aReplicaThatCommitsWaitForKeepsAll() {
    assertThat(headOnceTheFirstArrivesLast(4, 3 << 20, List.of(LEADER, FOLLOWER))).isEqualTo(4);
  }

  private long headOnceTheFirstArrivesLast(int epochs, int bytes, List<NodeId> inSync) {
    Shard led = Stores.open(start(LEADER), STORE_BYTES).create(0);
    List<Delta> deltas =
        IntStream.rangeClosed(1, epochs).mapToObj(epoch -> write(led, epoch, bytes)).toList();

    WorkerContext context = contextOn(start(FOLLOWER));
    Placement placement =
        Placement.NONE.withShards(
            List.of(new ShardPlacement(LEADER, List.of(LEADER, FOLLOWER), inSync)),
            Redundancy.NONE);
    ReplicaManager replicas = new ReplicaManager(context, placement, null);
    deltas.subList(1, epochs).forEach(delta -> replicas.receive(List.of(delta)));
    replicas.receive(deltas.subList(0, 1));
    simulation.runFor(Duration.ofSeconds(1));
    return context.shard(0).head().epoch();
  }

  private Platform start(NodeId name) {
    SimulatedNode node = simulation.addNode(name, _ -> {});
    node.start();
    return node.platform();
  }

  private static WorkerContext contextOn(Platform platform) {
    Loop loop = platform.newLoop("worker");
    return new WorkerContext(
        platform.network(),
        platform.clock(),
        platform.memory(),
        Stores.open(platform, STORE_BYTES),
        List.of(new Lane(loop, null, null)),
        new WorkTotals(),
        new GenerationScope(
            loop, new Utilisation(platform.clock()), Assertions::fail, Assertions::fail),
        () -> {});
  }

  private static Delta write(Shard shard, int epoch, int bytes) {
    BytesVector keys = new BytesVector();
    BytesVector values = new BytesVector();
    keys.add("row " + epoch);
    values.add("x".repeat(bytes));
    shard.writer().put(new TableId(new RelationId(1), 0, false), keys, values);
    return shard.seal(new Stamp(1, epoch));
  }
}
