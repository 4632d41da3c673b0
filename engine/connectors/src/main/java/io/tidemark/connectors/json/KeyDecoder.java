package io.tidemark.connectors.json;

import static java.util.Objects.requireNonNullElse;

import io.tidemark.connectors.json.JsonValue.Envelope;
import io.tidemark.plan.source.IdType;
import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import io.tidemark.types.Utf8;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.RowOrder;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects the keys of records, for a primary key and for {@code key_column} alike. A key is an
 * object with the key's columns, or else the value of the one column.
 */
public final class KeyDecoder {
  private static final int UUID_BYTES = 16;

  /** What is known of how the keys were written. */
  public enum Style {
    /** By any serializer, so a {@code bytea} takes the key's own bytes. */
    ANY,
    /** As text or JSON, in which a {@code bytea} is spelled out. */
    SPELLED,
    /** As {@link #SPELLED}, except that a {@code bytea} takes a key that is no text as it is. */
    SPELLED_OR_BINARY,
    /** By Debezium, as JSON. */
    DEBEZIUM,
    /** As the column's text or bytes, with no JSON to be looked for. */
    VERBATIM
  }

  private final JsonDecoder rows;
  private final ConnectJson connect;
  private final boolean decimalsAreText;
  private final Style style;
  private final boolean primary;
  private final boolean rejectsAmbiguous;
  private final MongoDocuments mongo;
  private @Nullable String surplusField;
  private boolean isVerbatim;

  /** The kind of the one column, or null if there are several. */
  private final SqlType.@Nullable Kind only;

  /** For a {@code primary} key, an object that lacks the column gives NULL and not its own text. */
  public KeyDecoder(List<Column> columns, boolean primary, Style style, ValueParser values) {
    BitSet all = new BitSet();
    all.set(0, columns.size());
    rows = new JsonDecoder(columns, all, List.of(), values);
    connect = new ConnectJson(columns, values.rules());
    mongo = new MongoDocuments(columns, values.rules());
    rejectsAmbiguous = values.rules().rejectsAmbiguous();
    decimalsAreText = values.decimalsAreText();
    this.style = style;
    this.primary = primary;
    only = columns.size() == 1 ? columns.getFirst().type().kind() : null;
  }

  /**
   * Adds a key and returns null, or returns why it cannot be read.
   *
   * @param length negative if the record has no key
   * @param bareValue whether the record has a value with no registry's header. Eight bytes are then
   *     taken for a binary number, even if they look like a header and three digits.
   */
  public @Nullable String add(byte[] bytes, int from, int length, boolean bareValue) {
    surplusField = null;
    mongo.forgetId();
    if (length < 0) {
      rows.addNulls();
      return null;
    }
    int end = from + length;
    if (isOnceMisread(bytes, from, end)) {
      rows.addBytes(bytes, from, end);
      return null;
    }
    boolean ownBytes =
        (only == SqlType.Kind.BYTEA && (style == Style.ANY || style == Style.VERBATIM))
            || (only == SqlType.Kind.UUID && length == UUID_BYTES && isBinary(bytes, from, end));
    int start = RegistryHeader.skip(bytes, from, end);
    JsonValue json = new JsonValue(bytes, start, end);
    try {
      if (style != Style.VERBATIM && (json.startsWith('{') || only == null)) {
        String notAnObject = rows.scan(bytes, start, end);
        if (notAnObject == null && (rows.foundColumn() || (primary && !ownBytes) || wraps(json))) {
          return addScanned(json);
        } else if (only == null) {
          return notAnObject;
        } else if (notAnObject == null && !ownBytes) {
          return rows.addText(bytes, start, end);
        }
      }
    } catch (UnreadableEvent e) {
      return e.reason();
    }
    if (ownBytes) {
      rows.addBytes(bytes, from, end);
      return null;
    }
    if (style != Style.VERBATIM && (start == from || hasId(bytes, from))) {
      if (json.startsWith('"') && rows.scanString(bytes, start, end)) {
        return rows.addScanned();
      } else if (start > from && !(bareValue && length == Long.BYTES) && json.isNumber()) {
        return rows.addText(bytes, start, end);
      }
    }
    String problem = rows.addText(bytes, from, end);
    return problem != null && isBinary(bytes, from, end)
        ? "it is binary, and only a bytea column takes a key's own bytes"
        : problem;
  }

  /** Says whether the next keys mean what they spell, so that none is MongoDB's. */
  public void takeVerbatim(boolean verbatim) {
    isVerbatim = verbatim;
  }

  /** Returns the type of the id in the record's key that was just added. */
  public IdType idType() {
    return mongo.idType();
  }

  /** Returns the type of the id in an event that may be a flattened document of MongoDB's. */
  public IdType idTypeInEvent(byte[] bytes, int from, int length) {
    int end = from + length;
    return mongo.idTypeOfFlattened(
        JsonValue.ofEvent(bytes, RegistryHeader.skip(bytes, from, end), end));
  }

  /** Returns the quoted name of a field that the key just added has beside the key's columns. */
  public @Nullable String surplusField() {
    return surplusField;
  }

  /**
   * Adds the other key under which release 0.1.0 may have stored the row of the key just added, and
   * returns whether there is one. That release took backslashes in a binary key for escapes.
   */
  public boolean addFormerReading(byte[] bytes, int from, int length) {
    int end = from + length;
    if (!isOnceMisread(bytes, from, end)) {
      return false;
    }
    int count = column(0).size;
    boolean quoted = bytes[from] == '"' && rows.scanString(bytes, from, end);
    boolean differs =
        (quoted ? rows.addScanned() : rows.addText(bytes, from, end)) == null
            && RowOrder.compareValues(column(0), count - 1, column(0), count) != 0;
    if (!differs) {
      keepFirst(count);
    }
    return differs;
  }

  private boolean isOnceMisread(byte[] bytes, int from, int end) {
    return style == Style.SPELLED_OR_BINARY
        && only == SqlType.Kind.BYTEA
        && isBinary(bytes, from, end);
  }

  /** Adds the key's columns from a row of Debezium's, whose schema may have been applied. */
  @Nullable String addFromRow(JsonValue row, boolean typed) {
    try {
      return addPlain(typed ? row : connect.withoutSchema(row, decimalsAreText));
    } catch (UnreadableEvent e) {
      return e.reason();
    }
  }

  /** Adds the key's columns from an event that is a row, or returns why it cannot. */
  public @Nullable String addFromEvent(byte[] bytes, int from, int length) {
    int start = RegistryHeader.skip(bytes, from, from + length);
    String problem = rows.scan(bytes, start, from + length);
    try {
      return problem != null ? problem : addScanned(JsonValue.ofEvent(bytes, start, from + length));
    } catch (UnreadableEvent e) {
      return e.reason();
    }
  }

  /** Returns the values of a column so far. */
  public Vector column(int index) {
    return rows.column(index);
  }

  /** Takes back the last key, if there are more than this many. */
  public void keepFirst(int count) {
    rows.keepFirst(count);
  }

  public void clear() {
    rows.flush(_ -> {});
  }

  private static boolean wraps(JsonValue object) {
    Envelope members = object.envelope();
    return members != null && members.isConnects();
  }

  private @Nullable String addScanned(JsonValue object) throws UnreadableEvent {
    Envelope members = rows.wrapperIn(object.bytes, object.from, object.end);
    if (members != null) {
      JsonValue key = connect.unwrap(members);
      String ambiguity = connect.ambiguity();
      return ambiguity != null
          ? ambiguity
          : addPlain(requireNonNullElse(mongo.keyOf(key, primary), key));
    }
    JsonValue document = isVerbatim ? null : mongo.keyOf(object, primary);
    if (document != null) {
      return addPlain(document);
    }
    return style == Style.DEBEZIUM
        ? addPlain(connect.withoutSchema(object, decimalsAreText))
        : addFields(object);
  }

  /** Adds the object that was scanned last. */
  private @Nullable String addFields(JsonValue object) {
    if (rejectsAmbiguous && primary && rows.foundOtherField()) {
      surplusField = rows.otherFieldOf(object);
    }
    return rows.addScanned();
  }

  private @Nullable String addPlain(JsonValue key) {
    if (key.isNull()) {
      rows.addNulls();
      return null;
    } else if (key.startsWith('{') || only == null) {
      String problem = rows.scan(key.bytes, key.from, key.end);
      if (problem != null || primary || rows.foundColumn()) {
        return problem != null ? problem : addFields(key);
      }
    } else if (rows.scanString(key.bytes, key.from, key.end)) {
      return rows.addScanned();
    }
    return rows.addText(key.bytes, key.from, key.end);
  }

  /** Registries count their ids from 1, whereas a small binary number starts with zeros. */
  private static boolean hasId(byte[] bytes, int header) {
    return (int) ByteTests.at(bytes, header + 1) != 0;
  }

  private static boolean isBinary(byte[] bytes, int from, int end) {
    for (int at = from; at < end; at++) {
      if (bytes[at] >= 0 && bytes[at] < ' ' && !Tokens.isSpace(bytes[at])) {
        return true;
      }
    }
    return !Utf8.isValid(bytes, from, end);
  }
}
