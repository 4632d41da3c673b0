package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.exchange.Partitioner;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.NodeInput;
import io.tidemark.dataflow.graph.OperatorNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Splits a node's records by key when there are too many for one run, whose scratch memory is many
 * times their size.
 */
final class Passes {
  private static final int RECORDS_PER_PASS = 16 << 10;

  private Passes() {}

  static boolean isOneEnough(long records) {
    return records < 2 * RECORDS_PER_PASS;
  }

  static int recordCount(List<Records> inputs) {
    int count = 0;
    for (Records records : inputs) {
      count += records.size();
    }
    return count;
  }

  /**
   * Hands over all records, with those that the node must see together in the same call. Each call
   * says whether it is the last.
   */
  static void forEach(
      OperatorNode node,
      List<Records> inputs,
      int shardCount,
      BiConsumer<List<Records>, Boolean> pass) {
    int passes = recordCount(inputs) / RECORDS_PER_PASS;
    if (isOneEnough(recordCount(inputs))
        || node instanceof OperatorNode.Sifting
        || node instanceof OperatorNode.Thresholding) {
      pass.accept(inputs, true);
      return;
    }
    // A shard's keys share the first bits of their hashes, so passes go by the bits after those.
    int parts = Math.multiplyExact(shardCount, passes);
    List<int[][]> rowsByInput =
        IntStream.range(0, inputs.size())
            .mapToObj(i ->
                rowsByPass(partitioner(node, node.inputs().get(i), parts), inputs.get(i), passes))
            .toList();
    for (int number = 0; number < passes; number++) {
      List<Records> chosen = new ArrayList<>();
      for (int input = 0; input < inputs.size(); input++) {
        chosen.add(inputs.get(input).select(rowsByInput.get(input)[number]));
      }
      pass.accept(chosen, number == passes - 1);
    }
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

  private static Partitioner partitioner(OperatorNode node, NodeInput input, int parts) {
    return switch (node) {
      case OperatorNode.Grouping _,
          OperatorNode.Storing _,
          OperatorNode.Appending _,
          OperatorNode.Repeating _,
          OperatorNode.Expanding _,
          OperatorNode.Unnesting _,
          OperatorNode.Expiring _ ->
          Partitioner.byWholeKey(parts);
      default -> Wiring.byShardColumns(input, parts);
    };
  }
}
