package io.tidemark.connectors.json;

import java.util.Arrays;

/** Where the text of each column's value lies, for one event. */
final class FieldTexts {
  static final int NULL = -1;

  byte[] bytes = new byte[0];

  /** {@link #NULL} for a field that is missing or null. */
  final int[] starts;

  final int[] ends;

  /** Those of all the fields, as {@link Wrappers} defines them. */
  int signs;

  /** The last event in which each column's exact name occurred. */
  private final long[] namedExactlyIn;

  /** The last event that had a field for each column. */
  private final long[] seenIn;

  private long event;

  FieldTexts(int columns) {
    starts = new int[columns];
    ends = new int[columns];
    seenIn = new long[columns];
    namedExactlyIn = new long[columns];
  }

  void clear() {
    Arrays.fill(starts, NULL);
    signs = 0;
    event++;
  }

  /** Tells a field that is missing from one that is null. */
  boolean isMissing(int column) {
    return seenIn[column] != event;
  }

  /** Of several fields for one column the last wins, but an exact name beats any other. */
  void set(int column, boolean exactName, int start, int end) {
    if (exactName) {
      namedExactlyIn[column] = event;
    } else if (column < 0 || namedExactlyIn[column] == event) {
      return;
    }
    seenIn[column] = event;
    starts[column] = start;
    ends[column] = end;
  }
}
