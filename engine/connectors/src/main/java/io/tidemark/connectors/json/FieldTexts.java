package io.tidemark.connectors.json;

import io.tidemark.connectors.decoding.FieldMatcher.Likeness;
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

  /** The last event in which each column's name occurred in another case. */
  private final long[] namedInOtherCaseIn;

  /** The last event that had a field for each column. */
  private final long[] seenIn;

  private long event;

  FieldTexts(int columns) {
    starts = new int[columns];
    ends = new int[columns];
    seenIn = new long[columns];
    namedInOtherCaseIn = new long[columns];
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

  /** Returns whether a column that is not missing has its text from a field of another spelling. */
  boolean isRespelled(int column) {
    return namedExactlyIn[column] != event && namedInOtherCaseIn[column] != event;
  }

  /**
   * Of several fields for one column, the one whose name is most like it wins, and then the last.
   */
  void set(int column, Likeness name, int start, int end) {
    if (name == Likeness.EXACT) {
      namedExactlyIn[column] = event;
    } else if (namedExactlyIn[column] == event) {
      return;
    } else if (name == Likeness.OTHER_CASE) {
      namedInOtherCaseIn[column] = event;
    } else if (namedInOtherCaseIn[column] == event) {
      return;
    }
    seenIn[column] = event;
    starts[column] = start;
    ends[column] = end;
  }
}
