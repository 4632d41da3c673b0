package io.tidemark.storage;

import io.tidemark.types.BytesVector;

/**
 * Lets a caller change values of whole words where they lie. It knows each by its <i>cell</i>,
 * which is the value's address plus its number of words. Cells last until the edit ends.
 */
public interface ValueEditor {
  /** The most words that a value can have, and the bits of a cell that count them. */
  int MAX_WORDS = Long.BYTES - 1;

  /** The cell of a value that cannot be edited. */
  long NO_CELL = 0;

  /**
   * Which values can be edited: those of whole words whose first has the mark, which it must keep.
   *
   * @param mask the bits that the mark takes
   * @param newWords the length of a new value, which is the mark and then zeros
   */
  record Format(long mask, long mark, int newWords) {
    public boolean matches(long firstWord, int length) {
      return (((firstWord & mask) ^ mark) | (length & ~(MAX_WORDS * Long.BYTES))) == 0
          && length > 0;
    }
  }

  /**
   * Returns each key's cell, after giving new values to those without. Keys may repeat. The array
   * lasts until the next call.
   */
  long[] open(BytesVector keys);

  /** Returns how many keys have got a cell. */
  int size();

  /** Appends each key that has got a cell, with its value before the edit, or NULL, and now. */
  void listOpened(BytesVector keys, BytesVector before, BytesVector after);
}
