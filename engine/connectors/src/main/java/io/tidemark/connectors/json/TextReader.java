package io.tidemark.connectors.json;

import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;

/** Reads strings of ASCII that have no escapes. */
final class TextReader extends FieldReader {
  private final BytesVector column;

  TextReader(Lead lead, SqlType type, Vector column) {
    super(lead, type, column);
    this.column = (BytesVector) column;
  }

  @Override
  int readUsual(Events events, int[] cursors, int event, int last, int firstRow) {
    byte[] bytes = events.bytes;
    Lead lead = this.lead;
    column.reserveBytes(Long.BYTES);
    byte[] data = column.data;
    int[] starts = column.starts;
    int[] lengths = column.lengths;
    int used = column.used;
    for (int size = events.size; event < size; event++) {
      int at = cursors[event];
      int from = at + lead.length + 1;
      if (at > last || lead.differences(bytes, at) != 0) {
        break;
      }
      int length = Tokens.asciiStringEnd(bytes, from - 1) - from;
      if (length < 0 || length > sureBytes || length > data.length - Long.BYTES - used) {
        break;
      }
      if (length <= Long.BYTES) {
        ByteTests.put(data, used, ByteTests.within(bytes, from));
      } else {
        System.arraycopy(bytes, from, data, used, length);
      }
      starts[firstRow + event] = used;
      lengths[firstRow + event] = length;
      used += length;
      cursors[event] = from + length + 1;
    }
    column.used = used;
    return event;
  }
}
