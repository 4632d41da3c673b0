package io.tidemark.connectors.json;

import io.tidemark.types.SqlType;

/** Checks and passes a field that the source does not have, or a text that no view reads. */
final class FieldSkipper extends FieldReader {
  FieldSkipper(Lead lead) {
    super(lead, SqlType.TEXT, null);
  }

  @Override
  void readEach(Events events, int[] cursors, int firstRow) {
    byte[] bytes = events.bytes;
    for (int event = 0; event < events.size; event++) {
      int at = cursors[event];
      int quote =
          lead.standsAt(bytes, at)
              ? Tokens.asciiStringEnd(bytes, at + lead.length)
              : Tokens.DECLINED;
      cursors[event] = quote == Tokens.DECLINED ? skipAny(events, event, at) : quote + 1;
    }
  }

  private int skipAny(Events events, int event, int at) {
    int value = at + lead.length;
    events.nested[event] |=
        (lead.signs & Wrappers.FOREIGN) != 0
            && value < events.ends[event]
            && (events.bytes[value] == '{' || events.bytes[value] == '"');
    return readAny(events, event, at, 0);
  }
}
