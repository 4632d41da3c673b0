package io.tidemark.dataflow.topn;

import io.tidemark.dataflow.Operator;
import io.tidemark.dataflow.heap.HeapShard;
import io.tidemark.plan.Rel;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.RowCodec;
import java.util.List;
import java.util.function.Consumer;

/**
 * The top-N over what all shards' {@link CandidateFilter}s pass on. Those rows are few enough for
 * memory but, as the leaders of their shards, most change in every epoch. So they go to a log and
 * through one more filter, and only the rows that pass it are sorted.
 */
public final class CandidateMerge implements Operator {
  private final CandidateFunnel funnel;
  private final TopNOperator ranking;
  private final RowCodec outputCodec;
  private final Vector[] outputColumns;
  private final BytesVector encoded = new BytesVector();
  private final WeightSums difference = new WeightSums();

  /** Creates an operator whose state is this table, which needs no order. */
  public CandidateMerge(Rel.TopN topN, TableId table) {
    funnel = new CandidateFunnel(topN, table);
    ranking = new TopNOperator(topN, new TableId(table.relation(), table.part(), true));
    outputCodec = RowCodec.of(topN.types());
    outputColumns = Batch.vectorsOf(topN.types());
  }

  @Override
  public void process(List<Batch> inputs, ShardWriter state, Consumer<Batch> output) {
    if (inputs.getFirst().size() == 0) {
      return;
    }
    difference.clear();
    tallyLeaders(state, -1);
    funnel.process(inputs, state, _ -> {});
    tallyLeaders(state, 1);
    difference.emit(WeightSums.Decoder.of(outputCodec, outputColumns), output);
  }

  /** Ranks the stored candidates from scratch, in a table that is then thrown away. */
  private void tallyLeaders(ShardWriter state, int sign) {
    ranking.process(
        List.of(funnel.stored(state)),
        new HeapShard(),
        leaders -> {
          encoded.clear();
          outputCodec.encode(leaders, encoded);
          for (int row = 0; row < leaders.size(); row++) {
            difference.add(encoded, row, sign * leaders.weight(row));
          }
        });
  }
}
