package io.tidemark.coordinator.pacing;

import static io.tidemark.coordinator.pacing.ModelWorker.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.progress.ReaderOrders;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.EpochResult;
import io.tidemark.protocol.ReadingEffort;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What one worker among many does to the size of an epoch. */
class ManyWorkersTest {
  private static final List<EpochPlan.Feed> FEEDS =
      List.of(
          new EpochPlan.Feed(
              new RelationId(1),
              "",
              IntStream.range(0, 200).toArray(),
              new long[200],
              null,
              true,
              0,
              EpochPlan.Pace.FREE,
              false,
              ReaderOrders.NONE,
              false,
              List.of()));

  private final ModelWorker model = new ModelWorker();

  @ParameterizedTest
  @CsvSource({
    "one of many is held up, 100, 20, 400000",
    "one of many has a hot key, 100, 400, 100000",
    "one of three is held up, 3, 20, 100000"
  })
  void onlyItsOwnWorkLetsOneOfManyCutTheBudget(
      String what, int workers, long cpuMillis, int events) {
    List<EpochResult> results = new ArrayList<>(Collections.nCopies(workers - 1, result(100, 20)));
    results.add(result(400, cpuMillis));
    seal(results);

    assertThat(model.allocate().laneEvents()).as(what).isEqualTo(events);
  }

  @ParameterizedTest
  @CsvSource({"0, 0.01, 400000", "0, 0.125, 50000", "0, 100, 2000", "1, 0.125, 400000"})
  void anEpochFitsTheHeapOfTheFullestShardsLeader(long replayed, double inputShare, int events) {
    ReadingEffort effort = new ReadingEffort(1, 100_000, replayed, 0.01);
    seal(List.of(result(50, 50), ModelWorker.result(effort, Map.of(), MILLI, MILLI, inputShare)));

    assertThat(model.steering.eventsPerLane(model.allocate(), ModelWorker.ROOMY, List.of()))
        .isEqualTo(events);
  }

  @Test
  void manyReadersNeverOverrunAHotShardWhateverTheLastEpochWasLike() {
    HeapPacing heap = new HeapPacing();
    // All 200 readers fill the shard's room with 20,000 events each.
    assertThat(heap.limit(400_000, FEEDS)).isLessThanOrEqualTo(20_000);
    for (int epoch = 0; epoch < 4; epoch++) {
      read(heap, 200, heap.limit(400_000, FEEDS), true);
    }
    assertThat(heap.limit(400_000, FEEDS)).isEqualTo(20_000);

    read(heap, 200, 100, false);
    assertThat(heap.limit(400_000, FEEDS)).as("after events without rows").isEqualTo(20_000);
    read(heap, 1, 20_000, true);
    assertThat(heap.limit(400_000, FEEDS)).as("after only one has read").isEqualTo(20_100);
    read(heap, 200, 20_100, false);
    assertThat(heap.limit(400_000, FEEDS)).as("after a full epoch without rows").isEqualTo(40_200);
  }

  private static void read(HeapPacing heap, int readers, int events, boolean makesRows) {
    double share = makesRows ? (double) readers * events / (200 * 20_000) / 16 : 0;
    ReadingEffort effort = new ReadingEffort(1, events, 0, 0.01);
    heap.observe(
        FEEDS,
        Collections.nCopies(readers, ModelWorker.result(effort, Map.of(), MILLI, MILLI, share)));
  }

  @Test
  void aFirstReaderIsTriedWithLittleAndLaterOnesAreLikeTheOthers() {
    ReadingCapacity capacity = new ReadingCapacity();
    List<NodeId> members = Stream.of("a", "b", "c", "new").map(NodeId::new).toList();
    assertThat(capacity.offsets(members, 100_000)).containsOnly(1000);

    for (int i = 0; i < 3; i++) {
      int events = 10_000 * (i + 1);
      capacity.observe(members.get(i), events, new ReadingEffort(1, events, 0, 0.5));
    }
    assertThat(capacity.offsets(members, 100_000)).containsExactly(20_000, 40_000, 60_000, 40_000);
  }

  private static EpochResult result(long busyMillis, long cpuMillis) {
    return ModelWorker.result(
        new ReadingEffort(1, 100_000, 0, 0.01), Map.of(), busyMillis * MILLI, cpuMillis * MILLI, 0);
  }

  private void seal(List<EpochResult> results) {
    for (int epoch = 0; epoch < Price.EPOCHS; epoch++) {
      long closedNanos = model.nowNanos;
      model.nowNanos += 400 * MILLI;
      var _ =
          model.steering.sealed(
              ModelWorker.PLAIN, model.catalog, model.latest, results, closedNanos, model.nowNanos);
    }
  }
}
