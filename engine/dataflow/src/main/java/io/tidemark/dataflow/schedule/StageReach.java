package io.tidemark.dataflow.schedule;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.dataflow.ThresholdReview;
import io.tidemark.dataflow.exchange.Distribution;
import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.graph.NodeInput;
import io.tidemark.dataflow.graph.OperatorNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The shards that one stage involves. It follows from the schedule alone, so all workers agree on
 * it without a message. Nobody may change the sets.
 *
 * @param working those in which the stage can have rows or state
 * @param fed those that it can send rows to
 */
public record StageReach(BitSet working, BitSet fed) {
  /**
   * Returns the reach of each stage, from 0 on, in an epoch with or without a {@link
   * ThresholdReview}.
   */
  public static List<StageReach> of(StageSchedule schedule, int shardCount, boolean reviews) {
    List<StageReach> stages =
        Stream.generate(() -> new StageReach(new BitSet(), new BitSet()))
            .limit(schedule.lastStage() + 1)
            .toList();
    stages.getFirst().working.set(0, shardCount);
    stages.getFirst().fed.set(0, shardCount);
    stages.get(StageSchedule.FIRST_SHARD_STAGE).working.set(0, shardCount);
    List<BitSet> byTask = new ArrayList<>();
    for (StageSchedule.Task task : schedule.tasks()) {
      BitSet shards = new BitSet();
      boolean isIdle = !reviews && task.node() instanceof OperatorNode.TopNRefill;
      for (NodeInput input : isIdle ? List.<NodeInput>of() : task.node().inputs()) {
        for (Edge edge : input.edges()) {
          Optional<StageSchedule.Task> producer = schedule.producer(task.view(), edge);
          BitSet reached =
              input.placement() instanceof Distribution.Unmoved
                      && producer.filter(from -> from.stage() == task.stage()).isPresent()
                  ? byTask.get(producer.orElseThrow().number())
                  : shardsOf(task.node(), input.placement(), shardCount);
          shards.or(reached);
          // Failed or rejected rows, and those that a paced view has stored, come from other
          // stages.
          producer
              .filter(_ -> !schedule.isPaced(task.view()))
              .map(from -> IntStream.of(from.stage()))
              .orElseGet(() -> IntStream.range(0, task.stage()))
              .filter(stage -> stage < task.stage())
              .forEach(stage -> stages.get(stage).fed.or(reached));
        }
      }
      byTask.add(shards);
      stages.get(task.stage()).working.or(shards);
    }
    return stages;
  }

  private static BitSet shardsOf(OperatorNode node, Distribution placement, int shardCount) {
    BitSet shards = new BitSet();
    if (node instanceof OperatorNode.Sinking) {
      // A sink has its own slices, whatever its input asks for.
      shards.set(0, shardCount);
    } else if (placement.equals(Distribution.singleton())) {
      shards.set(Dataflow.SINGLETON_SHARD);
    } else if (placement instanceof Distribution.Funnelled(int few)) {
      IntStream.range(0, few).forEach(i -> shards.set(i * (shardCount / few)));
    } else {
      shards.set(0, shardCount);
    }
    return shards;
  }
}
