package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.exchange.Partitioner;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.Input;
import io.tidemark.dataflow.graph.Node;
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
      Node node, List<Records> inputs, int shardCount, BiConsumer<List<Records>, Boolean> pass) {
    int passes = recordCount(inputs) / RECORDS_PER_PASS;
    if (isOneEnough(recordCount(inputs))
        || node instanceof Node.Sifting
        || node instanceof Node.Thresholding) {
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

  private static Partitioner partitioner(Node node, Input input, int parts) {
    return switch (node) {
      case Node.Grouping _,
          Node.Storing _,
          Node.Appending _,
          Node.Repeating _,
          Node.Expanding _,
          Node.Unnesting _,
          Node.Expiring _ ->
          Partitioner.byWholeKey(parts);
      default -> Wiring.byShardColumns(input, parts);
    };
  }
}
