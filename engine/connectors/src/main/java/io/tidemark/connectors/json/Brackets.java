package io.tidemark.connectors.json;

import io.tidemark.types.SqlType;

/** Passes the braces that close the objects inside an event's last field. */
final class Brackets extends FieldReader {
  Brackets(byte[] text) {
    super(new Lead(text, new ColumnNames.Match(-1, 0), true, true), SqlType.TEXT, null);
  }

  @Override
  int readUsual(Events events, int[] cursors, int event, int last, int firstRow) {
    byte[] bytes = events.bytes;
    for (; event < events.size; event++) {
      int at = cursors[event];
      cursors[event] = lead.standsAt(bytes, at, bytes.length) ? at + lead.length : bytes.length;
    }
    return event;
  }
}
