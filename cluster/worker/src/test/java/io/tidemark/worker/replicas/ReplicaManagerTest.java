package io.tidemark.worker.replicas;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.Redundancy;
import io.tidemark.protocol.ShardPlacement;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Platform;
import io.tidemark.storage.Delta;
import io.tidemark.storage.Shard;
import io.tidemark.storage.Store;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

/** What a replica keeps while it lacks an earlier delta, or its disk hangs. */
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

  @Test
  void aDiskThatHangsGetsFewSyncsAndThenCatchesUp() {
    Shard led = Stores.open(start(LEADER), STORE_BYTES).create(0);
    Platform follower = start(FOLLOWER);
    Store store = Stores.open(follower, STORE_BYTES);
    CompletableFuture<Void> healed = new CompletableFuture<>();
    AtomicInteger syncs = new AtomicInteger();
    Store hanging =
        Reflection.newProxy(
            Store.class,
            (_, method, arguments) -> {
              if (!method.getName().equals("sync")) {
                return method.invoke(store, arguments);
              }
              syncs.incrementAndGet();
              return healed.thenCompose(_ -> store.sync());
            });
    ReplicaManager replicas =
        new ReplicaManager(contextOn(follower, hanging), placing(List.of(LEADER, FOLLOWER)), null);

    for (int epoch = 1; epoch <= 500; epoch++) {
      replicas.receive(List.of(write(led, epoch, 10)));
      simulation.runFor(Duration.ofMillis(100));
    }
    assertThat(syncs).hasValueLessThanOrEqualTo(ReplicaLimits.MOST_SYNCS);

    healed.complete(null);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(replicas.durable()).singleElement().returns(500L, held -> held.head().epoch());
  }

  private static Placement placing(List<NodeId> inSync) {
    return Placement.NONE.withShards(
        List.of(new ShardPlacement(LEADER, List.of(LEADER, FOLLOWER), inSync)), Redundancy.NONE);
  }

  private long headOnceTheFirstArrivesLast(int epochs, int bytes, List<NodeId> inSync) {
    Shard led = Stores.open(start(LEADER), STORE_BYTES).create(0);
    List<Delta> deltas =
        IntStream.rangeClosed(1, epochs).mapToObj(epoch -> write(led, epoch, bytes)).toList();

    Platform follower = start(FOLLOWER);
    WorkerContext context = contextOn(follower, Stores.open(follower, STORE_BYTES));
    ReplicaManager replicas = new ReplicaManager(context, placing(inSync), null);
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

  private static WorkerContext contextOn(Platform platform, Store store) {
    Loop loop = platform.newLoop("worker");
    return new WorkerContext(
        platform.network(),
        platform.clock(),
        platform.memory(),
        store,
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
