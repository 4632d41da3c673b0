package io.tidemark.connectors.json;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;

/** Finds where JSON's tokens end. Each method declines what is wrong or does not end in time. */
final class Tokens {
  static final int DECLINED = -1;

  static final String ESCAPES = "\"\\/bfnrt";
  static final int MAX_DEPTH = 32;
  private static final byte[] TRUE = "true".getBytes(StandardCharsets.US_ASCII);
  private static final byte[] FALSE = "false".getBytes(StandardCharsets.US_ASCII);
  private static final byte[] NULL = "null".getBytes(StandardCharsets.US_ASCII);

  /** All the bytes of the strings passed, joined by a bitwise or. */
  private long stringBits;

  private boolean escapes;

  void forgetStrings() {
    stringBits = 0;
    escapes = false;
  }

  boolean stringsHadEscapes() {
    return escapes;
  }

  boolean stringsWereAscii() {
    return (stringBits & ByteTests.TOP_BITS) == 0;
  }

  /** Returns the position after any value, which white space may precede. */
  int valueEnd(byte[] bytes, int from, int end, int depth) {
    int at = from == DECLINED ? end : skipSpace(bytes, from, end);
    if (at == end || depth > MAX_DEPTH) {
      return DECLINED;
    }
    return switch (bytes[at]) {
      case '"' -> stringEnd(bytes, at + 1, end);
      case '{' -> membersEnd(bytes, at + 1, end, '}', depth + 1);
      case '[' -> membersEnd(bytes, at + 1, end, ']', depth + 1);
      case 't' -> wordEnd(bytes, at, end, TRUE);
      case 'f' -> wordEnd(bytes, at, end, FALSE);
      case 'n' -> wordEnd(bytes, at, end, NULL);
      default -> numberEnd(bytes, at, end);
    };
  }

  /** Like {@link #valueEnd}, but declines white space before the value. */
  int unspacedValueEnd(byte[] bytes, int at, int end) {
    return skipSpace(bytes, at, end) == at ? valueEnd(bytes, at, end, 0) : DECLINED;
  }

  private int membersEnd(byte[] bytes, int from, int end, char closer, int depth) {
    int after = expect(bytes, from, end, closer);
    for (int at = from; after == DECLINED && at != DECLINED; at = expect(bytes, at, end, ',')) {
      if (closer == '}') {
        at = expect(bytes, stringEnd(bytes, expect(bytes, at, end, '"'), end), end, ':');
      }
      at = valueEnd(bytes, at, end, depth);
      after = expect(bytes, at, end, closer);
    }
    return after;
  }

  /** Returns where a string that has no escapes ends. */
  int closingQuote(byte[] bytes, int from, int end) {
    int stop = plainEnd(bytes, from, end);
    return stop != DECLINED && bytes[stop] == '"' ? stop : DECLINED;
  }

  /**
   * Returns the closing quote of a string that starts here and is ASCII without escapes. It may
   * decline one that ends in the array's last word.
   */
  static int asciiStringEnd(byte[] bytes, int from) {
    if (bytes[from] != '"') {
      return DECLINED;
    }
    int at = from + 1;
    int length;
    // The step is computed, so that the compiler does not prepare for a long loop.
    do {
      if (at > bytes.length - Long.BYTES) {
        return DECLINED;
      }
      length = ByteTests.first(ByteTests.endsAsciiString(ByteTests.within(bytes, at)));
      at += length;
    } while (length == Long.BYTES);
    return bytes[at] == '"' ? at : DECLINED;
  }

  /** Returns the position after a string, from the one after its opening quote. */
  int stringEnd(byte[] bytes, int from, int end) {
    int at = from;
    while (at != DECLINED && (at = plainEnd(bytes, at, end)) != DECLINED) {
      if (bytes[at] == '"') {
        return at + 1;
      }
      escapes = true;
      at = bytes[at] == '\\' ? escapeEnd(bytes, at + 1, end) : DECLINED;
    }
    return DECLINED;
  }

  private static int escapeEnd(byte[] bytes, int at, int end) {
    if (at < end && ESCAPES.indexOf(bytes[at]) >= 0) {
      return at + 1;
    }
    int after = at + "u0000".length();
    boolean valid = after < end && bytes[at] == 'u';
    for (int i = at + 1; valid && i < after; i++) {
      valid = HexFormat.isHexDigit(bytes[i]);
    }
    return valid ? after : DECLINED;
  }

  private int plainEnd(byte[] bytes, int from, int end) {
    for (int at = from; at < end; at += Long.BYTES) {
      long word = ByteTests.at(bytes, at);
      long stops = ByteTests.endsPlainString(word);
      stringBits |= word & ((stops - 1) & ~stops);
      if (stops != 0) {
        int stop = at + ByteTests.first(stops);
        return stop < end ? stop : DECLINED;
      }
    }
    return DECLINED;
  }

  static int numberEnd(byte[] bytes, int from, int end) {
    int first = bytes[from] == '-' ? from + 1 : from;
    int at = digitsEnd(bytes, first, end);
    if (at == DECLINED || (bytes[first] == '0' && at > first + 1)) {
      return DECLINED;
    }
    if (bytes[at] == '.') {
      at = digitsEnd(bytes, at + 1, end);
    }
    if (at != DECLINED && (bytes[at] | ' ') == 'e') {
      boolean signed = at + 1 < end && (bytes[at + 1] == '+' || bytes[at + 1] == '-');
      at = digitsEnd(bytes, signed ? at + 2 : at + 1, end);
    }
    return at;
  }

  /** Declines unless there is at least one digit, and something after the digits. */
  private static int digitsEnd(byte[] bytes, int from, int end) {
    int at = from;
    long others;
    while ((others = ByteTests.notDigit(ByteTests.at(bytes, at))) == 0 && at < end) {
      at += Long.BYTES;
    }
    at += ByteTests.first(others);
    return at > from && at < end ? at : DECLINED;
  }

  private static int wordEnd(byte[] bytes, int at, int end, byte[] word) {
    int after = at + word.length;
    return after < end && Arrays.equals(word, 0, word.length, bytes, at, after) ? after : DECLINED;
  }

  /** Returns where the name of a field starts that follows a separator. */
  static int nameStart(byte[] bytes, int from, int end, char separator) {
    return expect(bytes, expect(bytes, from, end, separator), end, '"');
  }

  /** Returns whether only a closing brace and white space are left. */
  static boolean closes(byte[] bytes, int at, int end) {
    int after = expect(bytes, at, end, '}');
    return after != DECLINED && skipSpace(bytes, after, end) == end;
  }

  /** Returns the position after the character, which only white space may precede. */
  static int expect(byte[] bytes, int from, int end, char expected) {
    if (from == DECLINED) {
      return DECLINED;
    }
    int at = skipSpace(bytes, from, end);
    return at < end && bytes[at] == expected ? at + 1 : DECLINED;
  }

  static int skipSpace(byte[] bytes, int from, int end) {
    int at = from;
    while (at < end && bytes[at] <= ' ' && isSpace(bytes[at])) {
      at++;
    }
    return at;
  }

  static boolean isSpace(byte b) {
    return b == ' ' || b == '\n' || b == '\t' || b == '\r';
  }
}
