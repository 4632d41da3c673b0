package io.tidemark.dataflow.layout;

import io.tidemark.dataflow.aggregate.AggregateSpec;
import io.tidemark.dataflow.aggregate.GroupDecoder;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.dataflow.pipeline.PipelineRunner;
import io.tidemark.dataflow.pipeline.RowFailure;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Vector;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Reads an aggregate's table through a pipeline, computing only what the wanted columns need. */
public final class GroupReader implements RowReader {
  private final GroupDecoder decoder;
  private final PipelineRunner runner;
  private final int[] wanted;
  private final Vector[] columns;
  private final List<FailedRow> failures = new ArrayList<>();

  public GroupReader(AggregateSpec spec, Pipeline output, BitSet wanted) {
    Pipeline narrowed = output.select(wanted.stream().boxed().toList());
    decoder = new GroupDecoder(spec, narrowed.columnsRead());
    runner = new PipelineRunner(narrowed);
    this.wanted = wanted.stream().toArray();
    columns = Batch.vectorsOf(output.types());
  }

  @Override
  public Batch read(BytesVector keys, BytesVector values) {
    Batch rows = runner.run(decoder.decode(keys, values), decoder.failures());
    failures.clear();
    for (RowFailure failure : runner.failures()) {
      failures.add(new FailedRow(failure.error(), decoder.describe(keys, failure.row())));
    }
    for (int i = 0; i < wanted.length; i++) {
      columns[wanted[i]] = rows.column(i);
    }
    return new Batch(columns, rows.size());
  }

  @Override
  public List<FailedRow> failures() {
    return failures;
  }
}
