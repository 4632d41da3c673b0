package io.tidemark.dataflow.accumulator;

import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlType;
import org.jspecify.annotations.Nullable;

/** A {@link RetractableExtreme} whose side table holds {@link ValueTries}. */
final class HashedExtreme extends RetractableExtreme implements ValueTries.Outcome {
  private final ValueTries tries = new ValueTries();

  HashedExtreme(SqlType type, boolean maximum) {
    super(type, maximum);
  }

  @Override
  public boolean spillsInOrder() {
    return false;
  }

  @Override
  public void spill(BytesVector groupKeys, ShardWriter state, TableId table) {
    for (int group = 0; group < groupKeys.size; group++) {
      if (values.size(group) > 0 && mustSpill(group)) {
        for (int e = values.first(group); e != ValueCounts.NO_ENTRY; e = values.next(e)) {
          if (tries.isFull()) {
            tries.apply(state, table, this);
          }
          tries.add(
              groupKeys, group, values.data(), values.start(e), values.length(e), values.count(e));
        }
        values.drop(group);
      }
    }
    tries.apply(state, table, this);
  }

  @Override
  public void resized(int group, int moreValues) {
    spilled[group] += moreValues;
  }

  @Override
  public void smallestChanged(int group, byte @Nullable [] smallest) {
    winners.forget(group);
    if (smallest != null) {
      winners.offer(group, smallest, 0, smallest.length);
    }
  }
}
