package io.tidemark.connectors.json;

import static io.tidemark.connectors.json.Tokens.DECLINED;

import io.tidemark.types.BytesVector;
import io.tidemark.types.Decimals;
import io.tidemark.types.Json;
import io.tidemark.types.JsonParser;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.Utf8;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import org.jspecify.annotations.Nullable;

/**
 * Reads one field of many events. Subclasses have a loop for the usual values of a type, and leave
 * the rest to {@link #readAny}. A loop may run past an event's end, since {@link EventShape}
 * declines such an event in the end.
 */
sealed class FieldReader
    permits IntegerReader, NumericReader, TextReader, TimestampReader, FieldSkipper, Brackets {
  private static final int MAX_PLAIN_DIGITS = 100;

  /** How far after a lead the loops for numbers and times may look. */
  private static final int USUAL_BYTES = 5 * Long.BYTES;

  final Lead lead;
  final SqlType type;

  /** Valid text of up to so many bytes needs no further check. */
  final int sureBytes;

  /** Null if the value is only checked, as text. */
  private final @Nullable Vector column;

  private final ValueParser values;
  private final Tokens tokens = new Tokens();
  private final Unescaper unescaper = new Unescaper();

  FieldReader(Lead lead, SqlType type, @Nullable Vector column) {
    this(lead, type, column, ValueParser.DEFAULT);
  }

  FieldReader(Lead lead, SqlType type, @Nullable Vector column, ValueParser values) {
    this.values = values;
    this.lead = lead;
    this.type = type;
    this.column = column;
    boolean text = type.kind() == SqlType.Kind.TEXT || type.kind() == SqlType.Kind.VARCHAR;
    sureBytes =
        !text || type.isPadded()
            ? -1
            : type.precision() == SqlType.ANY ? Integer.MAX_VALUE : type.precision();
  }

  static FieldReader of(Lead lead, SqlType type, Vector column, ValueParser values) {
    return switch (type.kind()) {
      case INTEGER, BIGINT -> new IntegerReader(lead, type, column);
      case NUMERIC -> new NumericReader(lead, type, column);
      case TEXT, VARCHAR ->
          type.isPadded()
              ? new FieldReader(lead, type, column, values)
              : new TextReader(lead, type, column);
      case TIMESTAMP, TIMESTAMPTZ -> new TimestampReader(lead, type, column, values);
      default -> new FieldReader(lead, type, column, values);
    };
  }

  /**
   * Moves each event's cursor past the field, and appends a row for each. The cursor of a declined
   * event lies at or past the array's end.
   */
  final void read(Events events, int[] cursors, int firstRow) {
    if (column != null) {
      column.reserve(firstRow + events.size);
    }
    int last = lastUsualCursor(events);
    for (int event = readUsual(events, cursors, 0, last, firstRow);
        event < events.size;
        event = readUsual(events, cursors, event + 1, last, firstRow)) {
      cursors[event] = readAny(events, event, cursors[event], firstRow + event);
    }
    if (column != null) {
      column.size = firstRow + events.size;
    }
  }

  /**
   * Reads from one event on, and returns the first that it leaves to {@link #readAny}. Such a loop
   * makes no call, since even a rare one would drive its values out of the registers.
   *
   * @param last the {@link #lastUsualCursor}
   */
  int readUsual(Events events, int[] cursors, int event, int last, int firstRow) {
    return event;
  }

  /** Returns the last cursor after which the array has the lead and {@link #USUAL_BYTES}. */
  final int lastUsualCursor(Events events) {
    return events.bytes.length - lead.length - USUAL_BYTES;
  }

  /** Reads the lead and any value, or a NULL if the lead is not there, and returns the cursor. */
  int readAny(Events events, int event, int at, int row) {
    int end = events.ends[event];
    int after = at;
    if (column != null) {
      column.size = row;
    }
    if (lead.standsAt(events.bytes, at, end)) {
      after = readValue(events.bytes, at + lead.length, end);
    } else if (lead.required) {
      after = DECLINED;
    }
    if (column != null && column.size == row) {
      column.setNull(row);
    }
    return after == DECLINED ? events.bytes.length : after;
  }

  private int readValue(byte[] bytes, int at, int end) {
    tokens.forgetStrings();
    int after = tokens.unspacedValueEnd(bytes, at, end);
    if (after == DECLINED || !(tokens.stringsWereAscii() || Utf8.isValid(bytes, at, after))) {
      return DECLINED;
    }
    if (lead.inDocument && (!isPlain(bytes, at, after) || type.kind() == SqlType.Kind.JSONB)) {
      return addFromDocument(bytes, at, after) ? after : DECLINED;
    } else if (lead.column < 0 || bytes[at] == 'n') {
      return after;
    }
    boolean added;
    if (bytes[at] != '"' || lead.takesJson) {
      added = add(bytes, at, after - at);
    } else if (!tokens.stringsHadEscapes()) {
      added = add(bytes, at + 1, after - at - 2);
    } else {
      int length = unescaper.unescape(bytes, at + 1, after - 1);
      added = length != DECLINED && add(unescaper.text(), 0, length);
    }
    return added ? after : DECLINED;
  }

  /** Returns whether a value is a scalar that a jsonb takes, and spells the same. */
  private boolean isPlain(byte[] bytes, int from, int to) {
    return switch (bytes[from]) {
      case '{', '[' -> false;
      case '"' -> !tokens.stringsHadEscapes();
      case 't', 'f', 'n' -> true;
      default -> {
        boolean plain =
            to - from <= MAX_PLAIN_DIGITS && (bytes[from] != '-' || bytes[from + 1] != '0');
        for (int at = from; plain && at < to; at++) {
          plain = bytes[at] <= '9';
        }
        yield plain;
      }
    };
  }

  private boolean addFromDocument(byte[] bytes, int from, int to) {
    try {
      if (column == null) {
        JsonParser.checkPart(bytes, from, to);
        return true;
      }
      Json value = JsonParser.normalizePart(bytes, from, to);
      if (type.kind() == SqlType.Kind.JSONB) {
        ((ObjectVector) column).add(value);
        return true;
      }
      byte[] text = value.text();
      return add(text, 0, text.length);
    } catch (SqlException _) {
      return false;
    }
  }

  private boolean add(byte[] text, int from, int length) {
    if (column instanceof BytesVector strings && length <= sureBytes) {
      strings.add(text, from, length);
    } else if (column != null) {
      try {
        if (lead.inDocument) {
          // This stands for a cast in a view, which knows no other spellings.
          Decimals.checkCheap(type, text, from, length);
          TextFormat.parse(type, text, from, length, column);
        } else {
          values.parse(type, text, from, length, column);
        }
      } catch (SqlException _) {
        return false;
      }
    }
    return true;
  }
}
