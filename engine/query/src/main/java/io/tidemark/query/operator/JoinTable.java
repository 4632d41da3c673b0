package io.tidemark.query.operator;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.types.Batch;
import java.util.Arrays;

/** The right rows of a join, found by key in the order in which they came. */
final class JoinTable {
  static final int NONE = -1;

  private static final int INDEX_BYTES_PER_ROW = 32;
  private static final long MIXER = 0x9e3779b97f4a7c15L;

  private final RowBuffer rows;
  private final JoinKeys keys;

  /** The first row of each key, in a table that is at most half full. */
  private int[] slots = new int[0];

  private int[] following = new int[0];
  private int mask;

  JoinTable(HashJoin.Plan plan) {
    Shape shape = plan.rightShape();
    keys = new JoinKeys(shape.types(), plan.join().rightKeys(), plan.join().nullsMatch());
    rows = new RowBuffer(shape);
  }

  void clear() {
    rows.clear();
    keys.clear();
  }

  void add(Batch batch) {
    rows.addAll(batch);
    keys.add(batch);
  }

  /** Makes the rows findable, once all have been added. */
  void index() {
    mask = 4 * Integer.highestOneBit(keys.size() | 1) - 1;
    slots = Scratch.atLeast(slots, mask + 1);
    following = Scratch.atLeast(following, keys.size());
    Arrays.fill(slots, 0, mask + 1, NONE);
    for (int row = keys.size() - 1; row >= 0; row--) {
      if (keys.canMatch(row)) {
        int slot = slotOf(keys, row);
        following[row] = slots[slot];
        slots[slot] = row;
      }
    }
  }

  /** Writes the first row with each key, or {@link #NONE}. No key waits for the one before. */
  void findFirst(JoinKeys probes, int[] firstRows) {
    for (int probe = 0; probe < probes.size(); probe++) {
      firstRows[probe] = probes.canMatch(probe) ? slots[slotOf(probes, probe)] : NONE;
    }
  }

  /** Returns the next row with the same key, or {@link #NONE}. */
  int after(int row) {
    return following[row];
  }

  Batch rows() {
    return rows.batch();
  }

  long sizeBytes() {
    return rows.sizeBytes() + keys.stringBytes() + (long) INDEX_BYTES_PER_ROW * rows.size();
  }

  /** Returns the slot that has a key, or else the free one for it. */
  private int slotOf(JoinKeys probes, int probe) {
    long mixed = probes.words[probe] * MIXER;
    int slot = (int) (((mixed ^ (mixed >>> Integer.SIZE)) * MIXER) >>> Integer.SIZE) & mask;
    while (slots[slot] != NONE && !keys.equal(slots[slot], probes, probe)) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }
}
