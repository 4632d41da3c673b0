package io.tidemark.connectors.json;

import static io.tidemark.connectors.json.Tokens.DECLINED;
import static io.tidemark.connectors.json.Tokens.expect;
import static io.tidemark.connectors.json.Tokens.skipSpace;

import io.tidemark.types.Utf8;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds the values of a JSON object in place. It guesses that each field is followed by the same
 * one as last time, which turns parsing a name into comparing two words.
 *
 * <p>It never rejects an event: it declines what is wrong or has a column's text escaped, and
 * {@link GeneralParser} decides. What it declines depends on the event alone, not on what it has
 * learned.
 */
final class PredictingScanner {
  private static final int KNOWN_LEADS = 256;
  private static final long MIXER = 0x9e3779b97f4a7c15L;
  private static final int MAX_LEAD_BYTES = 256;

  private final ColumnNames names;
  private final Tokens tokens = new Tokens();
  private final StrictUtf8 utf8 = new StrictUtf8();
  private final Lead start = new Lead(new byte[0], new ColumnNames.Match(-1, 0));
  private final @Nullable Lead[] known = new Lead[KNOWN_LEADS];

  PredictingScanner(ColumnNames names) {
    this.names = names;
  }

  /** Returns false to decline. Otherwise the texts are valid UTF-8 and hold no NUL. */
  boolean scan(byte[] bytes, int from, int end, FieldTexts texts) {
    texts.clear();
    texts.bytes = bytes;
    tokens.forgetStrings();
    int at = from;
    for (Lead previous = start; at != end - 1 || bytes[at] != '}' || at == from; ) {
      Lead lead = previous.next;
      if (lead == null || !lead.standsAt(bytes, at, end)) {
        if (at > from && Tokens.closes(bytes, at, end)) {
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
      texts.signs |= lead.signs;
      previous = lead;
    }
    return tokens.stringsWereAscii() || Utf8.isValid(bytes, from, end);
  }

  private int readValue(byte[] bytes, int from, int end, Lead lead, FieldTexts texts) {
    int at = skipSpace(bytes, from, end);
    if (at == end) {
      return DECLINED;
    } else if (lead.column < 0) {
      return tokens.valueEnd(bytes, at, end, 0);
    }
    byte first = bytes[at];
    if (first == '"' && !lead.takesJson) {
      int quote = tokens.closingQuote(bytes, at + 1, end);
      texts.set(lead.column, lead.likeness, at + 1, quote);
      return quote == DECLINED ? DECLINED : quote + 1;
    }
    int after =
        (first <= '9' && first != '"')
            ? Tokens.numberEnd(bytes, at, end)
            : tokens.valueEnd(bytes, at, end, 0);
    texts.set(lead.column, lead.likeness, first == 'n' ? FieldTexts.NULL : at, after);
    return after;
  }

  private @Nullable Lead readLead(byte[] bytes, int from, int end, char separator) {
    int nameStart = Tokens.nameStart(bytes, from, end, separator);
    int nameEnd = nameStart == DECLINED ? DECLINED : tokens.closingQuote(bytes, nameStart, end);
    int after = nameEnd == DECLINED ? DECLINED : expect(bytes, nameEnd + 1, end, ':');
    if (after == DECLINED || after - from > MAX_LEAD_BYTES) {
      return null;
    }
    int length = after - from;
    long head = ByteTests.at(bytes, from) << (Byte.SIZE * Math.max(0, Long.BYTES - length));
    long tail = length > Long.BYTES ? ByteTests.at(bytes, after - Long.BYTES) : 0;
    int hash = (int) (((31 * head + tail + length) * MIXER) >>> (Long.SIZE - Byte.SIZE));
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
}
