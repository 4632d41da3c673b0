package io.tidemark.dataflow.runner;

import io.tidemark.dataflow.Operator;
import io.tidemark.dataflow.bytes.CountedRows;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.types.Batch;
import java.util.List;
import java.util.stream.IntStream;

/** Runs an operator that works on columns. */
public final class OperatorRunner implements NodeRunner {
  private final Operator operator;
  private final List<CountedRows> codecs;

  public OperatorRunner(OperatorNode node, Operator operator) {
    this.operator = operator;
    codecs =
        node.inputs().stream().map(input -> new CountedRows(input.types(), input.key())).toList();
  }

  @Override
  public void run(Turn turn, List<Records> inputs, ActiveRoutes activeRoutes) {

    List<Batch> batches =
        IntStream.range(0, inputs.size())
            .mapToObj(i -> codecs.get(i).decode(inputs.get(i).keys, inputs.get(i).values))
            .toList();
    operator.process(batches, turn.state(), activeRoutes::publish);
  }
}
