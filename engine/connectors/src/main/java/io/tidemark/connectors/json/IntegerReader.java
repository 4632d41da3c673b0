package io.tidemark.connectors.json;

import io.tidemark.types.Decimals;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;

/**
 * Reads integers of up to 15 digits with no sign. A fraction or an exponent need not be looked for:
 * no lead and no end of an object starts with one.
 */
final class IntegerReader extends FieldReader {
  private final LongVector column;
  private final long max;

  IntegerReader(Lead lead, SqlType type, Vector column) {
    super(lead, type, column);
    this.column = (LongVector) column;
    max = type.kind() == SqlType.Kind.BIGINT ? Long.MAX_VALUE : Integer.MAX_VALUE;
  }

  @Override
  void readEach(Events events, int[] cursors, int firstRow) {
    byte[] bytes = events.bytes;
    long[] values = column.values;
    for (int event = 0; event < events.size; event++) {
      int at = cursors[event];
      int from = at + lead.length;
      long word = ByteTests.at(bytes, from);
      int digits = ByteTests.wholeDigits(word);
      if (digits > 0 && lead.standsAt(bytes, at)) {
        long value = ByteTests.number(word, digits);
        long rest = ByteTests.at(bytes, from + digits);
        if (ByteTests.startsWithDigit(rest)) {
          int more = ByteTests.first(ByteTests.notDigit(rest));
          value = value * Decimals.powerOfTen(more) + ByteTests.number(rest, more);
          digits += more;
        }
        if (value <= max && digits < 2 * Long.BYTES) {
          values[firstRow + event] = value;
          cursors[event] = from + digits;
          continue;
        }
      }
      cursors[event] = readAny(events, event, at, firstRow + event);
    }
  }
}
