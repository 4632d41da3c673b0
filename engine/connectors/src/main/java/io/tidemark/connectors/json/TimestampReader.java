package io.tidemark.connectors.json;

import io.tidemark.types.Decimals;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Timestamps;
import io.tidemark.types.Vector;
import io.tidemark.types.text.IsoTimestamps;

/**
 * Reads ISO 8601 timestamps. Most have the minute and the zone of the one before, and then only
 * their seconds are converted.
 */
final class TimestampReader extends FieldReader {
  private static final int SECONDS_AT = "2030-01-31T12:00".length();
  private static final int FRACTION_AT = "2030-01-31T12:00:00.".length();
  private static final int MICRO_DIGITS = 6;
  private static final int UNUSUAL = -1;

  private final LongVector column;

  /** A longer fraction needs rounding, and is left to {@link #readAny}. */
  private final int maxDigits;

  /** The last minute's text and time. Until there is one, no text has both of these words. */
  private long dateWord;

  private long clockWord;
  private long minuteMicros;

  /** The zone that followed, with its closing quote. */
  private long zoneWord = -1;

  private long zoneMask;
  private int zoneBytes;

  /** Where the zone of the last text starts, as {@link #microsInMinute} found. */
  private int zoneAt;

  TimestampReader(Lead lead, SqlType type, Vector column, ValueParser parser) {
    super(lead, type, column, parser);
    this.column = (LongVector) column;
    maxDigits = type.isRoundedTimestamp() ? type.precision() : MICRO_DIGITS;
  }

  @Override
  void readEach(Events events, int[] cursors, int firstRow) {
    byte[] bytes = events.bytes;
    long[] values = column.values;
    for (int event = 0; event < events.size; event++) {
      int at = cursors[event];
      int from = at + lead.length + 1;
      if (lead.standsAt(bytes, at) && (byte) ByteTests.at(bytes, from - 1) == '"') {
        long micros = microsInMinute(bytes, from);
        if (micros != UNUSUAL
            && (isInLastMinute(bytes, from) || learnMinute(bytes, from, micros))) {
          values[firstRow + event] = minuteMicros + micros;
          cursors[event] = zoneAt + zoneBytes;
          continue;
        }
      }
      cursors[event] = readAny(events, event, at, firstRow + event);
    }
  }

  private long microsInMinute(byte[] bytes, int from) {
    long word = ByteTests.at(bytes, from + SECONDS_AT);
    long seconds = ByteTests.number(word >>> Byte.SIZE, 2);
    if ((byte) word != ':'
        || ByteTests.first(ByteTests.notDigit(word >>> Byte.SIZE)) != 2
        || seconds > 59) {
      return UNUSUAL;
    }
    long micros = seconds * Timestamps.MICROS_PER_SECOND;
    zoneAt = from + FRACTION_AT - 1;
    if ((byte) (word >>> (3 * Byte.SIZE)) != '.') {
      return micros;
    }
    long fraction = ByteTests.at(bytes, from + FRACTION_AT);
    int digits = ByteTests.first(ByteTests.notDigit(fraction));
    zoneAt = from + FRACTION_AT + digits;
    return digits == 0 || digits > maxDigits
        ? UNUSUAL
        : micros + ByteTests.number(fraction, digits) * Decimals.powerOfTen(MICRO_DIGITS - digits);
  }

  private boolean isInLastMinute(byte[] bytes, int from) {
    return ((ByteTests.at(bytes, from) ^ dateWord)
            | (ByteTests.at(bytes, from + Long.BYTES) ^ clockWord)
            | ((ByteTests.at(bytes, zoneAt) & zoneMask) ^ zoneWord))
        == 0;
  }

  private boolean learnMinute(byte[] bytes, int from, long micros) {
    int quote = Tokens.asciiStringEnd(bytes, from - 1);
    long time =
        quote < zoneAt
            ? IsoTimestamps.OTHER_FORM
            : IsoTimestamps.parse(bytes, from, quote, type.kind() == SqlType.Kind.TIMESTAMPTZ);
    if (time == IsoTimestamps.OTHER_FORM) {
      return false;
    }
    dateWord = ByteTests.at(bytes, from);
    clockWord = ByteTests.at(bytes, from + Long.BYTES);
    minuteMicros = time - micros;
    zoneBytes = quote + 1 - zoneAt;
    zoneMask = (1L << (Byte.SIZE * zoneBytes)) - 1;
    zoneWord = ByteTests.at(bytes, zoneAt) & zoneMask;
    return true;
  }
}
