package io.tidemark.types;

import java.util.Arrays;

/** Counts and checks characters in UTF-8 without decoding them. */
public final class Utf8 {
  /** By a character's length in bytes: the least code point that needs so many. */
  private static final int[] LEAST_POINTS = {0, 0, 0x80, 0x800, 0x10000};

  private Utf8() {}

  /** Returns the position after this many characters, or {@code to} if there are fewer. */
  public static int advance(byte[] utf8, int from, int to, long characters) {
    int at = from;
    for (long left = characters; left > 0 && at < to; left--) {
      do {
        at++;
      } while (at < to && (utf8[at] & 0xc0) == 0x80);
    }
    return at;
  }

  /** Returns a value of a {@linkplain SqlType#isPadded padded} type as clients see it. */
  public static byte[] padded(SqlType type, byte[] utf8) {
    int missing = type.scale();
    for (int at = 0; at < utf8.length && missing > 0; missing--) {
      at = advance(utf8, at, utf8.length, 1);
    }
    byte[] padded = Arrays.copyOf(utf8, utf8.length + missing);
    Arrays.fill(padded, utf8.length, padded.length, (byte) ' ');
    return padded;
  }

  /** Returns how many bytes of valid text the type keeps: only spaces may exceed its length. */
  public static int checkedLength(SqlType type, byte[] utf8, int from, int to) {
    check(utf8, from, to);
    while (type.isPadded() && to > from && utf8[to - 1] == ' ') {
      to--;
    }
    if (type.precision() == SqlType.ANY) {
      return to - from;
    }
    int end = advance(utf8, from, to, type.precision());
    for (int i = end; i < to; i++) {
      if (utf8[i] != ' ') {
        throw new SqlException(
            SqlState.STRING_DATA_RIGHT_TRUNCATION,
            "value too long for type " + TypeNames.declared(type));
      }
    }
    return end - from;
  }

  /** Refuses bytes that are not UTF-8, or hold a NUL. */
  public static void check(byte[] utf8, int from, int to) {
    if (!isValid(utf8, from, to)) {
      throw new SqlException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"");
    }
  }

  /** Returns whether bytes are UTF-8 with no NUL. */
  public static boolean isValid(byte[] utf8, int from, int to) {
    int at = from;
    while (at < to) {
      if (utf8[at] > 0) {
        at++;
        continue;
      }
      int length = Integer.numberOfLeadingZeros(~utf8[at] << 24);
      if (length < 2 || length > 4 || length > to - at) {
        return false;
      }
      int point = utf8[at++] & (0x7f >> length);
      for (int left = length - 1; left > 0; left--) {
        if ((utf8[at] & 0xc0) != 0x80) {
          return false;
        }
        point = point << 6 | (utf8[at++] & 0x3f);
      }
      if (point < LEAST_POINTS[length]
          || point > Character.MAX_CODE_POINT
          || (point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE)) {
        return false;
      }
    }
    return true;
  }
}
