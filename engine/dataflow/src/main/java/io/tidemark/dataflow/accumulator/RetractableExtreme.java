package io.tidemark.dataflow.accumulator;

import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The minimum or maximum of values that can be retracted. The summary is the best value in the side
 * table, which is ordered, so that a retracted winner's successor is one short scan away.
 */
class RetractableExtreme extends SetAccumulator {
  final BytesExtreme winners;
  private final BitSet dethroned = new BitSet();
  private final BytesVector successor = new BytesVector();
  private final BytesVector successorCount = new BytesVector();

  RetractableExtreme(SqlType type, boolean maximum) {
    super(true);
    winners = new BytesExtreme(type, maximum);
    summaries.add(winners);
  }

  @Override
  BytesVector encode(Selection rows, Vector argument) {
    return winners.encode(rows, argument);
  }

  @Override
  public boolean spillsInOrder() {
    return true;
  }

  @Override
  void spilledChanged(int group, int entry, int change) {
    if (change > 0) {
      offer(group, entry);
    } else if (Arrays.equals(values.value(entry), winners.get(group))) {
      dethroned.set(group);
    }
  }

  private void offer(int group, int entry) {
    winners.offer(group, values.data(), values.start(entry), values.length(entry));
  }

  @Override
  public void spill(BytesVector groupKeys, ShardWriter state, TableId table) {
    dethroned.clear();
    super.spill(groupKeys, state, table);
    dethroned.stream().forEach(group -> findSuccessor(group, groupKeys.bytes(group), state, table));
  }

  private void findSuccessor(int group, byte[] groupKey, ShardWriter state, TableId table) {
    winners.forget(group);
    successor.clear();
    successorCount.clear();
    if (state.scan(table, KeyRange.prefixed(groupKey), null, 1, successor, successorCount) == 1) {
      winners.offer(
          group,
          successor.data,
          successor.starts[0] + groupKey.length,
          successor.lengths[0] - groupKey.length);
    }
  }

  @Override
  public void results(int groupCount, Vector out, FailureSink failures) {
    for (int group = 0; group < groupCount; group++) {
      for (int e = values.first(group); e != ValueCounts.NO_ENTRY; e = values.next(e)) {
        offer(group, e);
      }
    }
    winners.results(groupCount, out, failures);
  }
}
