package io.tidemark.connectors.json;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Tells from an event's bytes, without parsing them, that none of its strings holds JSON text or
 * base64 made of digits. That spares most events a second decoding. A test may answer true in vain.
 */
public final class StringSigns {
  private static final long ONES = 0x0101010101010101L;
  private static final long LOWER_CASE = ONES * ' ';
  private static final List<byte[]> WORDS =
      Stream.of("true", "false", "null").map(word -> word.getBytes(US_ASCII)).toList();

  private StringSigns() {}

  /**
   * Returns whether a quote may be followed by a bracket, an escape or a space, or there may be two
   * underscores, as in the names of Debezium's fields and headers. Each loop is short and has no
   * branch, since only then does the compiler make vector instructions of it.
   */
  public static boolean needCloserLook(byte[] bytes, int from, int end) {
    return end > bytes.length - Long.BYTES
        || ((openings(bytes, from, end)
                    | pairs(bytes, from, end, ONES * '"', ONES * ' ')
                    | pairs(bytes, from, end, ONES * '_', ONES * '_'))
                & ByteTests.TOP_BITS)
            != 0;
  }

  private static long openings(byte[] bytes, int from, int end) {
    long found = 0;
    for (int at = from; at < end; at += Long.BYTES) {
      // This makes '}' of either opening bracket and of a backslash, and of no letter or comma.
      long next = ((ByteTests.within(bytes, at + 1) | LOWER_CASE) + ONES) | ONES;
      found |= zeroIn((ByteTests.within(bytes, at) ^ (ONES * '"')) | (next ^ (ONES * '}')));
    }
    return found;
  }

  private static long pairs(byte[] bytes, int from, int end, long first, long second) {
    long found = 0;
    for (int at = from; at < end; at += Long.BYTES) {
      found |=
          zeroIn(
              (ByteTests.within(bytes, at) ^ first) | (ByteTests.within(bytes, at + 1) ^ second));
    }
    return found;
  }

  private static long zeroIn(long word) {
    return (word - ONES) & ~word;
  }

  /** Returns whether a string may hold an object, an array or a string, or else any JSON text. */
  public static boolean mayHoldJson(byte[] bytes, int from, int end, boolean withScalars) {
    for (int at = from; at < end; at += Long.BYTES) {
      long quotes = zeroIn(ByteTests.at(bytes, at) ^ (ONES * '"')) & ByteTests.TOP_BITS;
      for (; quotes != 0; quotes &= quotes - 1) {
        if (mayBeginJson(bytes, at + ByteTests.first(quotes) + 1, end, withScalars)) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean mayBeginJson(byte[] bytes, int from, int end, boolean withScalars) {
    int at = from;
    while (at < end && bytes[at] == ' ') {
      at++;
    }
    return at < end
        && switch (bytes[at]) {
          case '{', '[' -> true;
          case '\\' -> !escapesNonAscii(bytes, at, end);
          case 't', 'f', 'n' -> withScalars && mayBeWord(bytes, at, end);
          case '-', '0', '1', '2', '3', '4', '5', '6', '7', '8', '9' ->
              withScalars && mayBeNumber(bytes, at + 1, end);
          default -> false;
        };
  }

  private static boolean escapesNonAscii(byte[] bytes, int at, int end) {
    return end - at > 5
        && bytes[at + 1] == 'u'
        && (bytes[at + 2] != '0' || bytes[at + 3] != '0' || bytes[at + 4] > '7');
  }

  private static boolean mayBeWord(byte[] bytes, int at, int end) {
    for (byte[] word : WORDS) {
      int alike = Arrays.mismatch(word, 0, word.length, bytes, at, end);
      if (alike < 0 || alike == word.length || (at + alike < end && bytes[at + alike] == '\\')) {
        return true;
      }
    }
    return false;
  }

  private static boolean mayBeNumber(byte[] bytes, int from, int end) {
    for (int at = from; at < end; at++) {
      byte next = bytes[at];
      if (next == '"' || next == '\\') {
        return true;
      } else if (next == '-'
          ? (bytes[at - 1] | ' ') != 'e'
          : (next < '0' || next > '9') && ".eE+ ".indexOf(next) < 0) {
        return false;
      }
    }
    return false;
  }
}
