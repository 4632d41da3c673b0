package io.tidemark.dataflow.accumulator;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.KeyCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sums distinct values. The summary is the sum of those in the side table.
 *
 * <p>A set does not keep the scales of numerics, since 1.0 and 1.00 are one value. The result gets
 * its scale from a plain sum of the same rows.
 */
final class DistinctSum extends DistinctCount {
  private final Accumulator sum;

  private final @Nullable Accumulator plainSum;
  private final DecimalVector plainResults = new DecimalVector();
  private final BytesVector queued = new BytesVector();
  private final Vector[] decoded;
  private final Selection selection = new Selection();
  private int[] queuedGroups = {};
  private long[] queuedWeights = {};

  DistinctSum(SqlType argument, boolean retractable) {
    super(argument, retractable);
    decoded = Batch.vectorsOf(List.of(argument));
    sum = Accumulators.sum(argument, retractable);
    summaries.add(sum);
    plainSum =
        argument.kind() == SqlType.Kind.NUMERIC && !KeyCodec.isLossless(argument)
            ? Accumulators.sum(argument, retractable)
            : null;
    if (plainSum != null) {
      summaries.add(plainSum);
    }
  }

  @Override
  public void add(Selection rows, Vector argument) {
    super.add(rows, argument);
    if (plainSum != null) {
      plainSum.add(rows, argument);
    }
  }

  @Override
  public void spill(BytesVector groupKeys, ShardWriter state, TableId table) {
    super.spill(groupKeys, state, table);
    sumQueued();
  }

  @Override
  void spilledChanged(int group, int entry, int change) {
    queue(group, entry, change);
  }

  private void queue(int group, int entry, int weight) {
    queuedGroups = Scratch.atLeast(queuedGroups, queued.size + 1);
    queuedWeights = Scratch.atLeast(queuedWeights, queued.size + 1);
    queuedGroups[queued.size] = group;
    queuedWeights[queued.size] = weight;
    queued.add(values.data(), values.start(entry), values.length(entry));
  }

  private void sumQueued() {
    decoded[0].clear();
    codec.decode(queued, decoded);
    selection.reset(queued.size, queuedGroups, queuedWeights);
    sum.add(selection, decoded[0]);
    queued.clear();
  }

  @Override
  public void load(StateReader in) {
    merge(in);
  }

  @Override
  public void results(int groupCount, Vector out, FailureSink failures) {
    for (int group = 0; group < groupCount; group++) {
      for (int e = values.first(group); e != ValueCounts.NO_ENTRY; e = values.next(e)) {
        queue(group, e, 1);
      }
    }
    sumQueued();
    sum.results(groupCount, out, failures);
    if (plainSum != null && out instanceof DecimalVector sums) {
      plainSum.results(groupCount, plainResults, failures);
      for (int group = 0; group < groupCount; group++) {
        if (!sums.isNull(group) && sums.isFinite(group)) {
          int scale = plainResults.get(group).scale();
          sums.set(group, sums.get(group).setScale(scale, java.math.RoundingMode.UNNECESSARY));
        }
      }
    }
  }
}
