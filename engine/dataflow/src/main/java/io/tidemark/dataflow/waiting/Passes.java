package io.tidemark.dataflow.waiting;

import io.tidemark.dataflow.exchange.Partitioner;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.graph.NodeInput;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.runner.SinkRunner;
import io.tidemark.dataflow.schedule.StageSchedule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Splits a node's records by key when they are too many or too large for one run, whose scratch
 * memory is many times their size.
 */
public final class Passes {
  private static final int RECORDS_PER_PASS = 16 << 10;
  private static final int BYTES_PER_PASS = 4 << 20;

  private Passes() {}

  public static boolean isOneEnough(long records, long bytes) {
    return records < 2 * RECORDS_PER_PASS && bytes < 2 * BYTES_PER_PASS;
  }

  public static int recordCount(List<Records> inputs) {
    int count = 0;
    for (Records records : inputs) {
      count += records.size();
    }
    return count;
  }

  public static long bytesOf(List<Records> inputs) {
    long bytes = 0;
    for (Records records : inputs) {
      bytes += records.bytes();
    }
    return bytes;
  }

  /**
   * Hands over all records, with those that the node must see together in the same call. Each call
   * says whether it is the last.
   */
  public static void forEach(
      StageSchedule.Task task,
      List<Records> inputs,
      int shardCount,
      BiConsumer<List<Records>, Boolean> pass) {
    OperatorNode node = task.node();
    int passesByCount = recordCount(inputs) / RECORDS_PER_PASS;
    int passes = (int) Math.max(passesByCount, bytesOf(inputs) / BYTES_PER_PASS);
    if (passes < 2
        || node instanceof OperatorNode.PartialTopN
        || node instanceof OperatorNode.TopNRefill
        || node instanceof OperatorNode.Thresholding) {
      pass.accept(inputs, true);
      return;
    }
    // A shard's keys share the first bits of their hashes, so passes go by the bits after those.
    int parts = Math.multiplyExact(shardCount, passes);
    boolean finely = passes > passesByCount;
    List<int[][]> rowsByInput =
        IntStream.range(0, inputs.size())
            .mapToObj(i -> rowsByPass(partitioner(task, i, finely, parts), inputs.get(i), passes))
            .toList();
    for (int number = 0; number < passes; number++) {
      List<Records> chosen = new ArrayList<>();
      for (int input = 0; input < inputs.size(); input++) {
        chosen.add(inputs.get(input).select(rowsByInput.get(input)[number]));
      }
      pass.accept(chosen, number == passes - 1);
    }
  }

  /**
   * Returns whether a task is a ranking that may get a partition's changes bit by bit. One over an
   * aggregate may rely on its table, or on a group's old and new row coming together.
   */
  private static boolean ranksInAnyOrder(StageSchedule.Task task) {
    return task.node() instanceof OperatorNode.Top top
        && top.input().edges().stream()
            .noneMatch(edge ->
                edge.origin() instanceof Edge.Upstream(int below)
                    && task.graph().nodes().get(below) instanceof OperatorNode.Grouping);
  }

  private static int[][] rowsByPass(Partitioner partitioner, Records records, int passes) {
    int[] partOf = partitioner.shardsOf(records.keys);
    int[] sizes = new int[passes];
    for (int row = 0; row < records.size(); row++) {
      sizes[partOf[row] % passes]++;
    }
    int[][] rows = new int[passes][];
    Arrays.setAll(rows, pass -> new int[sizes[pass]]);
    for (int row = records.size() - 1; row >= 0; row--) {
      int pass = partOf[row] % passes;
      rows[pass][--sizes[pass]] = row;
    }
    return rows;
  }

  /**
   * Returns what gives those of an input's records the same part that the node must see together.
   *
   * @param finely whether to split even a ranking's partitions, if it can do with that
   */
  static Partitioner partitioner(StageSchedule.Task task, int input, boolean finely, int parts) {
    return switch (task.node()) {
      case OperatorNode.Sinking node -> SinkRunner.byKey(node.input(), parts);
      case OperatorNode.Top _ when finely && ranksInAnyOrder(task) -> Partitioner.byWholeKey(parts);
      case OperatorNode.Grouping _,
          OperatorNode.Storing _,
          OperatorNode.Appending _,
          OperatorNode.Repeating _,
          OperatorNode.Closing _,
          OperatorNode.Expanding _,
          OperatorNode.Unnesting _,
          OperatorNode.Expiring _ ->
          Partitioner.byWholeKey(parts);
      default -> byShardColumns(task.node().inputs().get(input), parts);
    };
  }

  public static Partitioner byShardColumns(NodeInput input, int shardCount) {
    return Partitioner.byPrefix(
        input.placement().shardColumns().stream().map(input.types()::get).toList(), shardCount);
  }
}
