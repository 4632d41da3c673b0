package io.tidemark.connectors.json;

import io.tidemark.types.LongVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Timestamps;
import io.tidemark.types.Vector;
import io.tidemark.types.text.IsoTimestamps;

/**
 * Reads ISO 8601 timestamps. Most have the minute, the number of digits and the zone of the one
 * before, and then only their seconds are converted.
 */
final class TimestampReader extends FieldReader {
  private static final int COLON_AT = "2030-01-31T12:00".length();
  private static final int FRACTION_AT = "2030-01-31T12:00:00.".length();
  private static final int MICRO_DIGITS = 6;
  private static final int SECOND_DIGITS = 2;
  private static final long MICROS_PER_MINUTE = 60 * Timestamps.MICROS_PER_SECOND;
  private static final int UNUSUAL = -1;

  /** Of the word at the last colon: that, and the byte after the seconds. */
  private static final long SEPARATORS = 0xFF0000FFL;

  private final LongVector column;

  /** A longer fraction needs rounding, and is left to the general parser. */
  private final int maxDigits;

  /** The last minute's text and time. Until there is one, no text has these separators. */
  private long separators = -1;

  private long dateWord;
  private long clockWord;
  private long minuteMicros;

  /** The bytes of {@link #digitsAt} that the last text had. */
  private long digitMask;

  /** The zone that followed, with its closing quote, and its place in the text. */
  private long zoneWord;

  private long zoneMask;
  private int zoneAt;
  private int zoneEnd;

  TimestampReader(Lead lead, SqlType type, Vector column, ValueParser parser) {
    super(lead, type, column, parser);
    this.column = (LongVector) column;
    maxDigits = type.isRoundedTimestamp() ? type.precision() : MICRO_DIGITS;
  }

  @Override
  int readUsual(Events events, int[] cursors, int event, int last, int firstRow) {
    byte[] bytes = events.bytes;
    Lead lead = this.lead;
    long[] values = column.values;
    for (int size = events.size; event < size; event++) {
      int at = cursors[event];
      int from = at + lead.length + 1;
      if (at > last || (lead.differences(bytes, at) | differencesFromLast(bytes, from)) != 0) {
        break;
      }
      long micros = microsInMinute(digitsAt(bytes, from), digitMask);
      if (micros == UNUSUAL) {
        break;
      }
      values[firstRow + event] = minuteMicros + micros;
      cursors[event] = from + zoneEnd;
    }
    return event;
  }

  @Override
  int readAny(Events events, int event, int at, int row) {
    byte[] bytes = events.bytes;
    int from = at + lead.length + 1;
    if (at > lastUsualCursor(events) || lead.differences(bytes, at) != 0 || !learn(bytes, from)) {
      return super.readAny(events, event, at, row);
    }
    column.values[row] = minuteMicros + microsInMinute(digitsAt(bytes, from), digitMask);
    return from + zoneEnd;
  }

  /** Returns a text's two digits of seconds, and then the six bytes where a fraction would be. */
  private static long digitsAt(byte[] bytes, int from) {
    return (ByteTests.within(bytes, from + COLON_AT) >>> Byte.SIZE & 0xFFFF)
        | ByteTests.within(bytes, from + FRACTION_AT) << (Byte.SIZE * SECOND_DIGITS);
  }

  private static long microsInMinute(long digits, long mask) {
    long micros = ByteTests.number(digits & mask, Long.BYTES);
    return (ByteTests.notDigit(digits) & mask) == 0 && micros < MICROS_PER_MINUTE
        ? micros
        : UNUSUAL;
  }

  private long differencesFromLast(byte[] bytes, int from) {
    return (bytes[from - 1] ^ '"')
        | ((ByteTests.within(bytes, from + COLON_AT) & SEPARATORS) ^ separators)
        | differencesOfMinute(bytes, from, zoneAt);
  }

  private long differencesOfMinute(byte[] bytes, int from, int zone) {
    return (ByteTests.within(bytes, from) ^ dateWord)
        | (ByteTests.within(bytes, from + Long.BYTES) ^ clockWord)
        | ((ByteTests.within(bytes, from + zone) & zoneMask) ^ zoneWord);
  }

  /** Makes a text the last one and returns true, unless it has another form. */
  private boolean learn(byte[] bytes, int from) {
    boolean hasPoint = bytes[from + FRACTION_AT - 1] == '.';
    int places =
        hasPoint
            ? ByteTests.first(ByteTests.notDigit(ByteTests.within(bytes, from + FRACTION_AT)))
            : 0;
    int zone = hasPoint ? FRACTION_AT + places : FRACTION_AT - 1;
    long mask = -1L >>> (Byte.SIZE * (MICRO_DIGITS - places));
    long micros = microsInMinute(digitsAt(bytes, from), mask);
    if (bytes[from - 1] != '"'
        || bytes[from + COLON_AT] != ':'
        || (hasPoint && places == 0)
        || places > maxDigits
        || micros == UNUSUAL) {
      return false;
    }
    int zoneBytes = zoneEnd - zoneAt;
    if (zoneBytes == 0 || differencesOfMinute(bytes, from, zone) != 0) {
      int quote = Tokens.asciiStringEnd(bytes, from - 1);
      zoneBytes = quote + 1 - from - zone;
      long time =
          zoneBytes < 1 || zoneBytes >= Long.BYTES
              ? IsoTimestamps.OTHER_FORM
              : IsoTimestamps.parse(bytes, from, quote, type.kind() == SqlType.Kind.TIMESTAMPTZ);
      if (time == IsoTimestamps.OTHER_FORM) {
        return false;
      }
      dateWord = ByteTests.within(bytes, from);
      clockWord = ByteTests.within(bytes, from + Long.BYTES);
      minuteMicros = time - micros;
      zoneMask = (1L << (Byte.SIZE * zoneBytes)) - 1;
      zoneWord = ByteTests.within(bytes, from + zone) & zoneMask;
    }
    separators = ByteTests.within(bytes, from + COLON_AT) & SEPARATORS;
    digitMask = mask;
    zoneAt = zone;
    zoneEnd = zone + zoneBytes;
    return true;
  }
}
