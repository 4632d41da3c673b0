package io.tidemark.connectors.json;

import io.tidemark.types.DecimalVector;
import io.tidemark.types.Decimals;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;

/** Reads numerics with no sign and up to seven digits on each side, that need no rounding. */
final class NumericReader extends FieldReader {
  private static final int MAX_DIGITS = Long.BYTES - 1;

  private final DecimalVector column;
  private final boolean declared;
  private final int maxWholeDigits;
  private final int maxScale;

  NumericReader(Lead lead, SqlType type, Vector column) {
    super(lead, type, column);
    this.column = (DecimalVector) column;
    declared = type.precision() != SqlType.ANY;
    maxScale = declared ? Math.max(type.scale(), 0) : MAX_DIGITS;
    int digits = DecimalVector.MAX_COMPACT_SCALE;
    maxWholeDigits =
        Math.min(MAX_DIGITS, (declared ? Math.min(type.precision(), digits) : digits) - maxScale);
  }

  @Override
  int readUsual(Events events, int[] cursors, int event, int last, int firstRow) {
    byte[] bytes = events.bytes;
    Lead lead = this.lead;
    long[] values = column.unscaled;
    byte[] scales = column.scales;
    for (int size = events.size; event < size; event++) {
      int at = cursors[event];
      if (at > last) {
        break;
      }
      int from = at + lead.length;
      long whole = ByteTests.within(bytes, from);
      int digits = ByteTests.wholeDigits(whole);
      boolean hasPoint = (byte) (whole >>> (Byte.SIZE * digits)) == '.';
      long fraction = ByteTests.within(bytes, from + digits + 1);
      int places = hasPoint ? ByteTests.first(ByteTests.notDigit(fraction)) : 0;
      if (digits == 0
          || digits > maxWholeDigits
          || places > Math.min(maxScale, MAX_DIGITS)
          || lead.differences(bytes, at) != 0) {
        break;
      }
      int scale = declared ? maxScale : places;
      long unscaled = ByteTests.number(whole, digits) * Decimals.powerOfTen(scale);
      if (places > 0) {
        unscaled += ByteTests.number(fraction, places) * Decimals.powerOfTen(scale - places);
        digits += 1 + places;
      }
      values[firstRow + event] = unscaled;
      scales[firstRow + event] = (byte) scale;
      cursors[event] = from + digits;
    }
    return event;
  }
}
