package io.tidemark.dataflow.runner;

import io.tidemark.dataflow.bytes.CountedRows;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.topn.SharedThreshold;
import java.util.List;

/** Runs a {@link SharedThreshold} under its epoch's review. */
public final class ThresholdRunner implements NodeRunner {
  private final SharedThreshold threshold;
  private final CountedRows rows;

  public ThresholdRunner(OperatorNode.Thresholding node, boolean imposes) {
    threshold = new SharedThreshold(node.topN(), node.table(), imposes);
    rows = new CountedRows(node.input().types(), node.input().key());
  }

  @Override
  public void run(Turn turn, List<Records> inputs, ActiveRoutes activeRoutes) {
    Records changes = inputs.getFirst();
    threshold.process(
        rows.decode(changes.keys, changes.values),
        turn.epoch().review(),
        turn.state(),
        activeRoutes::publish);
  }
}
