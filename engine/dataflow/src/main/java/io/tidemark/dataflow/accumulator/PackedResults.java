package io.tidemark.dataflow.accumulator;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.bytes.Words;
import io.tidemark.storage.ValueEditor;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Vector;
import java.util.List;

/**
 * Reads counts, sums and extremes straight from the fields of {@link PackedStates}, without loading
 * an accumulator. It belongs to one thread.
 */
public final class PackedResults {
  /** By how many the general states may outnumber the packed ones before it gives up. */
  private static final int MAX_LEAD = 8;

  private final List<PackedAccumulator> parts;
  private final ValueEditor.Format format;

  /** The {@linkplain BitField spot} of each state that is not NULL. */
  private long[] spots = {};

  private int size;
  private int[] general = {};
  private int generalCount;

  /** An accumulator whose packed fields are its result. */
  interface Fields {
    /** Replaces the vector's rows with the results of the states at so many spots. */
    void results(byte[] data, long[] spots, int count, Vector out);
  }

  PackedResults(List<PackedAccumulator> parts, ValueEditor.Format format) {
    this.parts = parts;
    this.format = format;
  }

  /**
   * Finds the states that are not NULL and returns true, unless most of them are not packed.
   *
   * @param rows gets their rows
   */
  public boolean open(BytesVector states, int[] rows) {
    spots = Scratch.atLeast(spots, states.size);
    general = Scratch.atLeast(general, states.size);
    size = 0;
    generalCount = 0;
    for (int row = addPacked(states, 0, rows);
        row < states.size;
        row = addPacked(states, row + 1, rows)) {
      general[generalCount++] = size;
      rows[size++] = row;
      if (2 * generalCount - size > MAX_LEAD) {
        return false;
      }
    }
    if (2 * generalCount >= size) {
      return false;
    }
    // A packed state stands in for the others, so the loops over fields need no test.
    int standIn = 0;
    while (standIn < generalCount && general[standIn] == standIn) {
      standIn++;
    }
    for (int i = 0; i < generalCount; i++) {
      spots[general[i]] = spots[standIn];
    }
    return true;
  }

  /** Goes up to the first general state, and returns its row. */
  private int addPacked(BytesVector states, int from, int[] rows) {
    byte[] data = states.data;
    int[] starts = states.starts;
    int[] lengths = states.lengths;
    boolean[] nulls = states.nulls;
    long[] spots = this.spots;
    ValueEditor.Format format = this.format;
    int count = size;
    int row = from;
    for (int end = states.size; row < end; row++) {
      if (!nulls[row]) {
        if (!format.matches(Words.load(data, starts[row]), lengths[row])) {
          break;
        }
        spots[count] = BitField.spot(starts[row], lengths[row] >>> 3);
        rows[count++] = row;
      }
    }
    size = count;
    return row;
  }

  /** Returns how many states are not NULL. */
  public int size() {
    return size;
  }

  /** Returns how many of those are not packed. */
  public int generalCount() {
    return generalCount;
  }

  /** Returns the place among the results of one of the states that are not packed. */
  public int general(int index) {
    return general[index];
  }

  /** Gives one accumulator's results for the opened states. Those of general ones mean nothing. */
  public void read(int state, BytesVector states, Vector out) {
    ((Fields) parts.get(state)).results(states.data, spots, size, out);
  }
}
