package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.exchange.Destination;
import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.graph.Input;
import io.tidemark.dataflow.layout.CountedRows;
import io.tidemark.types.Batch;
import io.tidemark.types.RelationId;

/** Sends whole rows with their weights. */
final class RowSender extends Sender {
  private final CountedRows codec;
  private final Destination destination;

  RowSender(RelationId view, Edge edge, Input input, Destination destination, ErrorLog errors) {
    super(view, edge.pipeline(), errors);
    codec = new CountedRows(input.types(), input.placement().shardColumns());
    this.destination = destination;
  }

  @Override
  void accept(Batch rows) {
    Batch output = runner.run(rows);
    runner.failures().forEach(failure -> fail(rows, failure.row(), failure.error()));
    destination.send(codec.encodeRows(output), codec.encodeWeights(output));
  }
}
