package io.tidemark.connectors.json;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds the values of a flat JSON object in place. It guesses that each field is followed by the
 * same one as last time, which turns parsing a name into comparing two words.
 *
 * <p>It never rejects an event: it declines what is nested, escaped or wrong, and {@link
 * GeneralParser} decides. What it declines depends on the event alone, not on what it has learned.
 */
final class FlatScanner {
  private static final int DECLINED = -1;
  private static final int KNOWN_LEADS = 256;
  private static final int MAX_LEAD_BYTES = 256;
  private static final byte[] TRUE = "true".getBytes(StandardCharsets.US_ASCII);
  private static final byte[] FALSE = "false".getBytes(StandardCharsets.US_ASCII);
  private static final byte[] NULL = "null".getBytes(StandardCharsets.US_ASCII);

  private final ColumnNames names;
  private final StrictUtf8 utf8 = new StrictUtf8();
  private final Lead start = new Lead(new byte[0], new ColumnNames.Match(-1, false));
  private final @Nullable Lead[] known = new Lead[KNOWN_LEADS];

  /** All the bytes of the event's strings, joined by a bitwise or. */
  private long stringBits;

  FlatScanner(ColumnNames names) {
    this.names = names;
  }

  /** Returns false to decline. Otherwise the texts are valid UTF-8 and hold no NUL. */
  boolean scan(byte[] bytes, int from, int end, FieldTexts texts) {
    texts.clear();
    texts.bytes = bytes;
    stringBits = 0;
    int at = from;
    for (Lead previous = start; at != end - 1 || bytes[at] != '}' || at == from; ) {
      Lead lead = previous.next;
      if (lead == null || !lead.standsAt(bytes, at, end)) {
        if (at > from && closes(bytes, at, end)) {
          break;
        }
        lead = readLead(bytes, at, end, at == from ? '{' : ',');
        if (lead == null) {
          return false;
        }
        previous.next = lead;
      }
      at = readValue(bytes, at + lead.length, end, lead, texts);
      if (at == DECLINED || at >= end) {
        return false;
      }
      previous = lead;
    }
    return (stringBits & Words.TOP_BITS) == 0 || utf8.decode(bytes, from, end) != null;
  }

  /** Returns the position after the value. Bytes past the end may have been taken for its own. */
  private int readValue(byte[] bytes, int from, int end, Lead lead, FieldTexts texts) {
    int at = skipSpace(bytes, from, end);
    if (at == end) {
      return DECLINED;
    }
    byte first = bytes[at];
    if (first == '"') {
      int quote = closingQuote(bytes, at + 1, end);
      texts.set(lead.column, lead.exactName, at + 1, quote);
      return quote == DECLINED ? DECLINED : quote + 1;
    }
    int after =
        first <= '9'
            ? numberEnd(bytes, at, end)
            : wordEnd(bytes, at, end, first == 'n' ? NULL : first == 't' ? TRUE : FALSE);
    texts.set(lead.column, lead.exactName, first == 'n' ? FieldTexts.NULL : at, after);
    return after;
  }

  private int closingQuote(byte[] bytes, int from, int end) {
    for (int at = from; at < end; at += Long.BYTES) {
      long word = Words.at(bytes, at);
      long stops = Words.endsPlainString(word);
      stringBits |= word & ((stops - 1) & ~stops);
      if (stops != 0) {
        int stop = at + Words.first(stops);
        return stop < end && bytes[stop] == '"' ? stop : DECLINED;
      }
    }
    return DECLINED;
  }

  private static int numberEnd(byte[] bytes, int from, int end) {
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
    while ((others = Words.notDigit(Words.at(bytes, at))) == 0 && at < end) {
      at += Long.BYTES;
    }
    at += Words.first(others);
    return at > from && at < end ? at : DECLINED;
  }

  private static int wordEnd(byte[] bytes, int at, int end, byte[] word) {
    int after = at + word.length;
    return after < end && Arrays.equals(word, 0, word.length, bytes, at, after) ? after : DECLINED;
  }

  private @Nullable Lead readLead(byte[] bytes, int from, int end, char separator) {
    int nameStart = expect(bytes, expect(bytes, from, end, separator), end, '"');
    int nameEnd = nameStart == DECLINED ? DECLINED : closingQuote(bytes, nameStart, end);
    int after = nameEnd == DECLINED ? DECLINED : expect(bytes, nameEnd + 1, end, ':');
    if (after == DECLINED || after - from > MAX_LEAD_BYTES) {
      return null;
    }
    int hash = 0;
    for (int i = from; i < after; i++) {
      hash = 31 * hash + bytes[i];
    }
    // Two slots, so that two names with one hash do not keep evicting each other.
    int slot = Math.floorMod(hash, KNOWN_LEADS);
    for (int way = 0; way < 2; way++) {
      Lead lead = known[slot ^ way];
      if (lead != null && lead.standsAt(bytes, from, end)) {
        return lead;
      }
    }
    CharSequence name = utf8.decode(bytes, nameStart, nameEnd);
    if (name == null) {
      return null;
    }
    Lead lead = new Lead(Arrays.copyOfRange(bytes, from, after), names.find(name.toString()));
    known[slot ^ 1] = known[slot] == null ? known[slot ^ 1] : known[slot];
    known[slot] = lead;
    return lead;
  }

  private static boolean closes(byte[] bytes, int at, int end) {
    int after = expect(bytes, at, end, '}');
    return after != DECLINED && skipSpace(bytes, after, end) == end;
  }

  /** Returns the position after the character, which only white space may precede. */
  private static int expect(byte[] bytes, int from, int end, char expected) {
    if (from == DECLINED) {
      return DECLINED;
    }
    int at = skipSpace(bytes, from, end);
    return at < end && bytes[at] == expected ? at + 1 : DECLINED;
  }

  private static int skipSpace(byte[] bytes, int from, int end) {
    int at = from;
    while (at < end && bytes[at] <= ' ' && isSpace(bytes[at])) {
      at++;
    }
    return at;
  }

  private static boolean isSpace(byte b) {
    return b == ' ' || b == '\n' || b == '\t' || b == '\r';
  }
}
