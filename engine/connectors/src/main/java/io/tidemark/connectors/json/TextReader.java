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
  void readEach(Events events, int[] cursors, int firstRow) {
    byte[] bytes = events.bytes;
    for (int event = 0; event < events.size; event++) {
      int at = cursors[event];
      int from = at + lead.length + 1;
      int quote =
          lead.standsAt(bytes, at) ? Tokens.asciiStringEnd(bytes, from - 1) : Tokens.DECLINED;
      if (quote == Tokens.DECLINED || quote - from > sureBytes) {
        cursors[event] = readAny(events, event, at, firstRow + event);
        continue;
      }
      int length = quote - from;
      if (length <= Long.BYTES) {
        column.reserveBytes(Long.BYTES);
        ByteTests.put(column.data, column.used, ByteTests.at(bytes, from));
        column.take(firstRow + event, length);
      } else {
        column.set(firstRow + event, bytes, from, length);
      }
      cursors[event] = quote + 1;
    }
  }
}
