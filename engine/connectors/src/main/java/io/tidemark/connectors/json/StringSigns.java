package io.tidemark.connectors.json;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tidemark.types.Column;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Tells from an event's bytes, without parsing them, that no string for some columns holds JSON
 * text or base64 made of digits. That spares most events a second decoding. A test may answer true
 * in vain.
 */
public final class StringSigns {
  private static final long ONES = 0x0101010101010101L;

  /** How many bytes after a place a test of it reads. */
  private static final int REACH = Long.BYTES + 1;

  private static final List<byte[]> WORDS =
      Stream.of("true", "false", "null").map(word -> word.getBytes(US_ASCII)).toList();

  private final int[] nameHashes;

  /** The elements of an array have no name before them. */
  private final boolean hasArrays;

  public StringSigns(List<Column> columns) {
    nameHashes = columns.stream().mapToInt(column -> hashOf(column.name())).toArray();
    hasArrays = columns.stream().anyMatch(column -> column.type().element() != null);
  }

  /**
   * Returns whether a quote may be followed by a bracket, an escape or a space, or by underscores,
   * as in the names of Debezium's fields. The loop has one test and no branch, since only then does
   * the compiler make vector instructions of it.
   */
  public static boolean needCloserLook(byte[] bytes, int from, int end) {
    if (end > bytes.length - REACH) {
      return true;
    }
    long found = 0;
    for (int at = from; at < end; at += Long.BYTES) {
      found |= tellingQuotes(bytes, at);
    }
    return (found & ByteTests.TOP_BITS) != 0;
  }

  /**
   * Plus five, the low bits are 0 for an opening bracket, 1 for a backslash, 4 for an underscore
   * and 5 for a space. Letters, digits and what follows a string all give others.
   */
  private static long tellingQuotes(byte[] bytes, int at) {
    long next = ByteTests.within(bytes, at + 1) + ONES * 5;
    // An underscore does not count before a small letter or a digit, as in "_id".
    long isLone = (ByteTests.within(bytes, at + 2) >>> 3) & ~(next << 2) & (ONES * 4);
    return zeroIn((ByteTests.within(bytes, at) ^ (ONES * '"')) | (next & (isLone | (ONES * 0x1A))));
  }

  /** Returns whether there may be two underscores in a row, as in Debezium's headers. */
  public static boolean mayHaveUnderscores(byte[] bytes, int from, int end) {
    if (end > bytes.length - Long.BYTES) {
      return true;
    }
    long found = 0;
    for (int at = from; at < end; at += Long.BYTES) {
      found |=
          zeroIn(
              (ByteTests.within(bytes, at) ^ (ONES * '_'))
                  | (ByteTests.within(bytes, at + 1) ^ (ONES * '_')));
    }
    return (found & ByteTests.TOP_BITS) != 0;
  }

  private static long zeroIn(long word) {
    return (word - ONES) & ~word;
  }

  /**
   * Returns whether a string may hold an object, an array or a string, or any JSON text if the
   * event may have a field of Debezium's.
   */
  public boolean mayHoldDocument(byte[] bytes, int from, int end) {
    for (int quote = nextTellingQuote(bytes, from + 1, end);
        quote < end;
        quote = nextTellingQuote(bytes, quote + 1, end)) {
      if (quote + 2 < end && bytes[quote + 1] == '_' && bytes[quote + 2] == '_') {
        return mayHoldJson(bytes, from, end);
      } else if (bytes[quote] == '"'
          && mayBeginJson(bytes, quote + 1, end, false)
          && mayBeForColumn(bytes, from, quote)) {
        return true;
      }
    }
    return false;
  }

  /** Near the array's end it returns each place in turn. A loop with a call would be far slower. */
  private static int nextTellingQuote(byte[] bytes, int from, int end) {
    int at = from;
    for (int last = Math.min(end, bytes.length - REACH); at < last; at += Long.BYTES) {
      long quotes = tellingQuotes(bytes, at) & ByteTests.TOP_BITS;
      if (quotes != 0) {
        return at + ByteTests.first(quotes);
      }
    }
    return at;
  }

  /** Returns whether a string may hold any JSON text. */
  public boolean mayHoldJson(byte[] bytes, int from, int end) {
    for (int at = from + 1; at < end; at += Long.BYTES) {
      long quotes = zeroIn(ByteTests.at(bytes, at) ^ (ONES * '"')) & ByteTests.TOP_BITS;
      if (!hasArrays) {
        // A field's value follows a colon or white space.
        long before = ByteTests.at(bytes, at - 1);
        quotes &= zeroIn(before ^ (ONES * ':')) | ((before - ONES * '!') & ~before);
      }
      for (; quotes != 0; quotes &= quotes - 1) {
        int quote = at + ByteTests.first(quotes);
        if (mayBeginJson(bytes, quote + 1, end, true) && mayBeForColumn(bytes, from, quote)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Goes back from a string's opening quote through the name before it, at whatever depth. */
  private boolean mayBeForColumn(byte[] bytes, int from, int quote) {
    int colon = lastBefore(bytes, from, quote);
    if (bytes[colon] != ':') {
      return hasArrays && (bytes[colon] == '[' || bytes[colon] == ',');
    }
    int hash = 0;
    for (int at = lastBefore(bytes, from, colon) - 1; at > from; at--) {
      if (bytes[at] < 0 || bytes[at - 1] == '\\') {
        return true;
      } else if (bytes[at] == '"') {
        break;
      }
      hash = withLetter(hash, (char) bytes[at]);
    }
    for (int each : nameHashes) {
      if (each == hash) {
        return true;
      }
    }
    return false;
  }

  private static int lastBefore(byte[] bytes, int from, int end) {
    int at = end - 1;
    while (at > from && Tokens.isSpace(bytes[at])) {
      at--;
    }
    return at;
  }

  /** Returns what all the spellings of a name in ASCII have in common. */
  private static int hashOf(String name) {
    int hash = 0;
    for (int at = name.length() - 1; at >= 0; at--) {
      hash = withLetter(hash, Character.toLowerCase(Character.toUpperCase(name.charAt(at))));
    }
    return hash;
  }

  private static int withLetter(int hash, char letter) {
    int lower = letter | ' ';
    return lower >= 'a' && lower <= 'z' ? 31 * hash + lower : hash;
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
