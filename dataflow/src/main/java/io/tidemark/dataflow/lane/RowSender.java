package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.exchange.Destination;
import io.tidemark.dataflow.graph.Route;
import io.tidemark.dataflow.layout.CountedRows;
import io.tidemark.types.Batch;

/** Sends whole rows with their weights. */
final class RowSender extends Sender {
  private final CountedRows codec;
  private final Destination destination;

  RowSender(Route route, Destination destination, ErrorLog errors) {
    super(route.view(), route.edge().pipeline(), errors);
    codec = new CountedRows(route.input().types(), route.input().key());
    this.destination = destination;
  }

  @Override
  void accept(Batch rows) {
    Batch output = runner.run(rows);
    runner.failures().forEach(failure -> fail(rows, failure.row(), failure.error()));
    destination.send(codec.encodeRows(output), codec.encodeWeights(output));
  }
}
