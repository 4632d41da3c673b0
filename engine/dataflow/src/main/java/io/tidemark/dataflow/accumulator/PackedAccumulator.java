package io.tidemark.dataflow.accumulator;

import io.tidemark.types.Vector;
import java.util.List;

/** How one accumulator's state lies in the fields of a packed state. See {@link PackedStates}. */
interface PackedAccumulator {
  List<BitField> fields();

  /**
   * Adds the selected rows to their cells. It leaves those selected that have no cell or do not
   * fit, which have changed nothing. Only rows that can be retracted have weights.
   */
  void addInPlace(long[] cells, Selection rows, Vector argument);

  /** Adds the states at the reader's cursors to the accumulator's groups. */
  void merge(StateReader in);

  /** As {@link Accumulator#load}. */
  default void load(StateReader in) {
    merge(in);
  }

  /** Raises each group's number of words to what it needs, perhaps above what a state can have. */
  void measure(int[] words, int groupCount);

  /** Writes a group that has just been measured into a state whose fields are zero. */
  void write(int group, byte[] data, long spot);
}
