package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.exchange.Destination;
import io.tidemark.dataflow.graph.Panes;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.dataflow.pipeline.PipelineRunner;
import io.tidemark.dataflow.pipeline.RowFailure;
import io.tidemark.dataflow.runner.ErrorLog;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.RelationId;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.KeyCodec;
import java.util.Arrays;
import java.util.List;

/** Sends each pane's partial state to all the windows that have the pane. */
final class WindowCopier implements Destination {
  private final RelationId view;
  private final Destination groups;
  private final ErrorLog errors;
  private final KeyCodec paneCodec;
  private final KeyCodec windowCodec;
  private final Vector[] paneColumns;
  private final List<PipelineRunner> windows;
  private final BytesVector windowKeys = new BytesVector();
  private final BytesVector windowStates = new BytesVector();
  private int[] rows = {};

  WindowCopier(RelationId view, Panes panes, Destination groups, ErrorLog errors) {
    this.view = view;
    this.groups = groups;
    this.errors = errors;
    paneCodec = KeyCodec.of(panes.spec().keyTypes());
    windowCodec = KeyCodec.of(panes.windowTypes());
    paneColumns = Batch.vectorsOf(paneCodec.types());
    Pipeline keys = Pipeline.identity(paneCodec.types());
    windows = panes.windows().stream().map(keys::project).map(PipelineRunner::new).toList();
  }

  @Override
  public void send(BytesVector keys, BytesVector states) {
    Arrays.stream(paneColumns).forEach(Vector::clear);
    paneCodec.decode(keys, null, keys.size, paneColumns);
    Batch panes = new Batch(paneColumns, keys.size);
    rows = Scratch.atLeast(rows, keys.size);
    for (PipelineRunner window : windows) {
      Batch shifted = window.run(panes);
      for (RowFailure failure : window.failures()) {
        errors.add(
            view,
            failure.error(),
            () -> ErrorLog.describe(paneCodec.types(), panes, failure.row()),
            1);
      }
      for (int row = 0; row < shifted.size(); row++) {
        rows[row] = window.inputRow(row);
      }
      windowKeys.clear();
      windowCodec.encode(shifted, windowKeys);
      windowStates.select(states, rows, shifted.size());
      groups.send(windowKeys, windowStates);
    }
  }
}
