package io.tidemark.dataflow.layout;

import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.dataflow.pipeline.PipelineRunner;
import io.tidemark.dataflow.topn.ListReader;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.codec.KeyCodec;
import java.util.BitSet;
import java.util.List;

/** A view whose table is its top-N's state: a list of rows under each partition's key. */
record ListedLayout(Relation relation, OperatorNode.SmallTopN listing, Pipeline output)
    implements StoredLayout {
  @Override
  public TableId table() {
    return listing.table();
  }

  @Override
  public List<Integer> keyColumns() {
    return output.copiesOf(listing.topN().partition());
  }

  @Override
  public boolean hasWholeKey() {
    return true;
  }

  @Override
  public int shardKeyLength() {
    return listing.topN().partition().size();
  }

  @Override
  public RowReader newReader(BitSet wanted) {
    ListReader lists = new ListReader(listing.topN(), table());
    PipelineRunner columns = new PipelineRunner(output);
    return (keys, values) -> columns.run(lists.read(keys, values));
  }

  @Override
  public BytesVector keysOf(Batch rows) {
    BytesVector keys = new BytesVector();
    KeyCodec.of(relation.types(), keyColumns()).encode(rows, keys);
    return keys;
  }

  @Override
  public RowWriter newWriter() {
    throw new InvariantViolation(relation.name() + " is written only by its ranking");
  }
}
