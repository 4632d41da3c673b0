package io.tidemark.connectors.json;

import io.tidemark.connectors.decoding.FieldMatcher.Likeness;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that lead up to a value, such as {@code ,"price":}, and what was learned about them
 * when they were first seen.
 */
final class Lead {
  final int length;
  final int column;
  final Likeness likeness;
  final int signs;

  /** Whether the column takes the value's JSON, and not its text. */
  final boolean takesJson;

  /**
   * Whether it opens or closes an object. Without it, the leads after it would mean other fields.
   */
  final boolean required;

  /** Whether the value is a jsonb or lies in one. */
  final boolean inDocument;

  /** The lead that came after this one's value the last time. */
  @Nullable Lead next;

  private final byte[] text;
  private final long firstWord;
  private final long firstMask;
  private final long lastWord;
  private final int lastWordAt;

  Lead(byte[] text, ColumnNames.Match match) {
    this(text, match, false, false);
  }

  Lead(byte[] text, ColumnNames.Match match, boolean required, boolean inDocument) {
    this.required = required;
    this.inDocument = inDocument;
    takesJson = match.takesJson();
    this.text = text;
    length = text.length;
    column = match.column();
    likeness = match.likeness();
    signs = match.signs();
    firstMask = length >= Long.BYTES ? -1 : (1L << (Byte.SIZE * length)) - 1;
    firstWord = ByteTests.at(text, 0);
    lastWordAt = Math.max(0, length - Long.BYTES);
    lastWord = ByteTests.at(text, lastWordAt);
  }

  /** Returns whether these bytes stand at the position, wholly before the end. */
  boolean standsAt(byte[] bytes, int at, int end) {
    return length <= end - at && standsAt(bytes, at);
  }

  private boolean standsAt(byte[] bytes, int at) {
    return at <= bytes.length - lastWordAt - Long.BYTES
        ? differences(bytes, at) == 0
        : Arrays.equals(text, 0, length, bytes, at, at + length);
  }

  /**
   * Returns zero if these bytes stand at a position, from which the array has room for them and a
   * word.
   */
  long differences(byte[] bytes, int at) {
    long differences =
        ((ByteTests.within(bytes, at) ^ firstWord)
                | (ByteTests.within(bytes, at + lastWordAt) ^ lastWord))
            & firstMask;
    return length <= 2 * Long.BYTES ? differences : differences | middleDifferences(bytes, at);
  }

  private long middleDifferences(byte[] bytes, int at) {
    long differences = 0;
    for (int i = Long.BYTES; i < lastWordAt; i += Long.BYTES) {
      differences |= ByteTests.within(bytes, at + i) ^ ByteTests.within(text, i);
    }
    return differences;
  }
}
