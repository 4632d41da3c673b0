package io.tidemark.connectors.json;

import io.tidemark.types.Vector;
import java.util.Arrays;
import java.util.List;

/**
 * An order of fields, with their spelling and white space. It reads events that follow it a field
 * at a time: the first field of them all, then the second. Each loop then does one thing, and no
 * event waits for the one before. Any field may be missing but the first, and those whose leads
 * have brackets.
 *
 * <p>It never rejects an event. It declines what differs, is wrong or has no column, and what it
 * does read it reads as {@link GeneralParser} would.
 */
final class EventShape {
  private final Lead first;
  private final List<FieldReader> fields;
  private final List<Vector> absent;
  private final Tokens tokens = new Tokens();
  private final int[] cursors = new int[Events.CAPACITY];
  private final boolean[] hasColumn = new boolean[Events.CAPACITY];

  /** Makes a shape of some fields. The columns that it has no field for are {@code absent}. */
  EventShape(List<FieldReader> fields, List<Vector> absent) {
    first = fields.getFirst().lead;
    this.fields = fields;
    this.absent = absent;
  }

  /** Returns whether it has no field for a column. */
  boolean lacks(Vector column) {
    return absent.contains(column);
  }

  /** Returns whether an event has no other fields than these, nor another order. */
  boolean fits(Events events, int event) {
    int at = events.starts[event];
    int end = events.ends[event];
    for (int i = 0; i < fields.size() && at != Tokens.DECLINED; i++) {
      Lead lead = fields.get(i).lead;
      if (!lead.standsAt(events.bytes, at, end)) {
        at = lead.required ? Tokens.DECLINED : at;
      } else if (fields.get(i) instanceof Brackets) {
        at += lead.length;
      } else {
        at = tokens.unspacedValueEnd(events.bytes, at + lead.length, end);
      }
    }
    return Tokens.closes(events.bytes, at, end);
  }

  /** Writes a row for each event, from a row on. Those of declined events mean nothing. */
  void read(Events events, int firstRow) {
    byte[] bytes = events.bytes;
    for (int event = 0; event < events.size; event++) {
      int start = events.starts[event];
      cursors[event] = first.standsAt(bytes, start, events.ends[event]) ? start : bytes.length;
    }
    if ((first.signs & Wrappers.ROW) != 0) {
      for (FieldReader field : fields) {
        field.read(events, cursors, firstRow);
      }
    } else {
      readNotingColumns(events, firstRow);
    }
    for (Vector column : absent) {
      for (int event = 0; event < events.size; event++) {
        column.addNull();
      }
    }
  }

  /** Reads the fields, and declines each event that has none for a column. */
  private void readNotingColumns(Events events, int firstRow) {
    int rowless = events.size;
    Arrays.fill(hasColumn, false);
    for (FieldReader field : fields) {
      if (rowless > 0 && (field.lead.signs & Wrappers.ROW) != 0) {
        rowless -= noteColumn(events, field.lead);
      }
      field.read(events, cursors, firstRow);
    }
    for (int event = 0; rowless > 0 && event < events.size; event++) {
      cursors[event] = hasColumn[event] ? cursors[event] : events.bytes.length;
    }
  }

  /** Returns for how many events this is the first field of a column. */
  private int noteColumn(Events events, Lead lead) {
    int count = 0;
    for (int event = 0; event < events.size; event++) {
      if (!hasColumn[event] && lead.standsAt(events.bytes, cursors[event], events.ends[event])) {
        hasColumn[event] = true;
        count++;
      }
    }
    return count;
  }

  /** Returns how many events in a row, from the first, have been read and hold no other object. */
  int countPlain(Events events) {
    int event = 0;
    while (event < events.size
        && cursors[event] == events.ends[event] - 1
        && events.bytes[cursors[event]] == '}'
        && !events.nested[event]) {
      event++;
    }
    return event;
  }

  /** Returns whether the last {@link #read} came to the end of an event's object. */
  boolean hasRead(Events events, int event) {
    int at = cursors[event];
    int end = events.ends[event];
    return at == end - 1
        ? events.bytes[at] == '}'
        : at < end && Tokens.closes(events.bytes, at, end);
  }
}
