package io.tidemark.dataflow.runner;

import io.tidemark.dataflow.bytes.Slices;
import io.tidemark.dataflow.layout.RowReader;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;

/** The old and new values of some keys of a table with one row for each key. NULL is no row. */
public record ValueChanges(BytesVector keys, BytesVector before, BytesVector after) {
  /** Stores and publishes the values that differ. The vectors may keep only those. */
  public void apply(ShardWriter state, TableId table, RowReader reader, ActiveRoutes activeRoutes) {
    if (keys.size > 0) {
      state.put(table, keys, after);
      publish(reader, activeRoutes);
    }
  }

  /** Does the same for values that are stored already. */
  void publish(RowReader reader, ActiveRoutes activeRoutes) {
    if (activeRoutes.isListening()) {
      dropUnchanged();
      if (keys.size > 0) {
        activeRoutes.retract(reader, keys, before);
        activeRoutes.publish(reader, keys, after);
      }
    }
  }

  void clear() {
    keys.clear();
    before.clear();
    after.clear();
  }

  private void dropUnchanged() {
    int kept = 0;
    for (int row = 0; row < keys.size; row++) {
      if (!Slices.equal(before, after, row)) {
        if (kept < row) {
          Slices.move(keys, row, kept);
          Slices.move(before, row, kept);
          Slices.move(after, row, kept);
        }
        kept++;
      }
    }
    Slices.truncate(keys, kept);
    Slices.truncate(before, kept);
    Slices.truncate(after, kept);
  }
}
