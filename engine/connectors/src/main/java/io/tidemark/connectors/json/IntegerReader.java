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
  int readUsual(Events events, int[] cursors, int event, int last, int firstRow) {
    byte[] bytes = events.bytes;
    Lead lead = this.lead;
    long[] values = column.values;
    for (int size = events.size; event < size; event++) {
      int at = cursors[event];
      if (at > last) {
        break;
      }
      int from = at + lead.length;
      long word = ByteTests.within(bytes, from);
      int digits = ByteTests.wholeDigits(word);
      if (digits == 0 || lead.differences(bytes, at) != 0) {
        break;
      }
      long value = ByteTests.number(word, digits);
      long rest = ByteTests.within(bytes, from + digits);
      if (ByteTests.startsWithDigit(rest)) {
        int more = ByteTests.first(ByteTests.notDigit(rest));
        value = value * Decimals.powerOfTen(more) + ByteTests.number(rest, more);
        digits += more;
        if (value > max || more == Long.BYTES) {
          break;
        }
      }
      values[firstRow + event] = value;
      cursors[event] = from + digits;
    }
    return event;
  }
}
