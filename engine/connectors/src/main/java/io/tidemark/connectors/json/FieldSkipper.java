package io.tidemark.connectors.json;

import io.tidemark.types.SqlType;

/** Checks and passes a field that the source does not have, or a text that no view reads. */
final class FieldSkipper extends FieldReader {
  FieldSkipper(Lead lead) {
    super(lead, SqlType.TEXT, null);
  }

  @Override
  int readUsual(Events events, int[] cursors, int event, int last, int firstRow) {
    byte[] bytes = events.bytes;
    Lead lead = this.lead;
    for (int size = events.size; event < size; event++) {
      int at = cursors[event];
      if (at > last || lead.differences(bytes, at) != 0) {
        break;
      }
      int quote = Tokens.asciiStringEnd(bytes, at + lead.length);
      if (quote == Tokens.DECLINED) {
        break;
      }
      cursors[event] = quote + 1;
    }
    return event;
  }

  @Override
  int readAny(Events events, int event, int at, int row) {
    int value = at + lead.length;
    events.nested[event] |=
        (lead.signs & Wrappers.FOREIGN) != 0
            && value < events.ends[event]
            && (events.bytes[value] == '{' || events.bytes[value] == '"');
    return super.readAny(events, event, at, row);
  }
}
