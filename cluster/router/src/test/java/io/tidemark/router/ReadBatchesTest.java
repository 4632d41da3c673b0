package io.tidemark.router;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.Simulation;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.CoordinatorList;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.PlacementChange;
import io.tidemark.protocol.ShardPlacement;
import io.tidemark.protocol.ShardRequest;
import io.tidemark.protocol.ShardResponse;
import io.tidemark.protocol.ToGateway;
import io.tidemark.runtime.Platform;
import io.tidemark.types.NodeId;
import io.tidemark.types.Stamp;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReadBatchesTest {
  private static final Stamp STAMP = new Stamp(1, 5);
  private static final NodeId ANN = new NodeId("ann");
  private static final NodeId BOB = new NodeId("bob");
  private static final NodeId CY = new NodeId("cy");

  private final Simulation simulation = new Simulation(1);
  private Lease lease;
  private ReadBatches batches;

  @Test
  void theEpochStaysHeldWhileASlowWorkersReadsAreDividedAmongOthers() {
    List.of(ANN, BOB, CY).forEach(worker -> simulation.addNode(worker, _ -> {}).start());
    simulation.addNode(new NodeId("gateway"), this::startGateway).start();
    simulation.runFor(Duration.ofSeconds(1));
    List<CompletableFuture<byte[]>> results = new ArrayList<>();
    batches.gather(
        () -> List.of(0, 1).forEach(shard -> results.add(batches.read(STAMP, shard, new byte[1]))));
    simulation.runFor(Duration.ofMillis(200));

    List<Boolean> held = new ArrayList<>();
    simulation
        .network()
        .dropIf(sent -> {
          long id = ((ShardRequest.Reads) sent.message()).id();
          batches.receive(new ShardResponse.Answers(id, List.of(new byte[1]), false, 0));
          held.add(lease.isHolding());
          return true;
        });
    batches.tick();

    assertThat(held).hasSize(2).startsWith(true);
    assertThat(results).allMatch(CompletableFuture::isDone);
    assertThat(lease.isHolding()).isFalse();
  }

  private void startGateway(Platform platform) {
    EpochFeed feed =
        new EpochFeed(
            platform.network(),
            _ -> {
              throw new AssertionError("there is no catalog");
            });
    feed.accept(annHasBothShards());
    lease =
        new Lease(
            platform,
            () -> new CoordinatorList(1, List.of(ANN), Map.of()),
            feed,
            new QueryDelay(platform.clock()),
            null);
    PressureGauge gauge = new PressureGauge(platform.clock());
    LateWorkers late = new LateWorkers(platform.clock());
    ReadRouter router = new ReadRouter(platform, feed, lease, gauge, late);
    batches = new ReadBatches(platform, feed, lease, gauge, late, router);
  }

  private static ToGateway.Update annHasBothShards() {
    Placement none = Placement.NONE;
    List<ShardPlacement> shards =
        List.of(
            new ShardPlacement(ANN, List.of(ANN, BOB), List.of(ANN, BOB)),
            new ShardPlacement(ANN, List.of(ANN, CY), List.of(ANN, CY)));
    Placement first =
        new Placement(
            1,
            1,
            none.base(),
            none.lineage(),
            none.members(),
            none.addresses(),
            none.redundancy(),
            shards,
            none.grid());
    CommittedEpoch epoch =
        new CommittedEpoch(STAMP, 0, 0, 0, 0, new TreeMap<>(), new TreeMap<>(), List.of());
    return new ToGateway.Update(
        epoch, List.of(), null, List.of(PlacementChange.between(none, first)));
  }
}
