package io.tidemark.connectors.protobuf;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.decoding.DecodingRules;
import io.tidemark.connectors.decoding.FloatText;
import io.tidemark.connectors.protobuf.MessageType.Field;
import io.tidemark.connectors.protobuf.MessageType.Label;
import io.tidemark.connectors.registry.ColumnAliases;
import io.tidemark.connectors.registry.JsonTexts;
import io.tidemark.connectors.registry.UnreadableRecord;
import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import io.tidemark.types.SqlType.Kind;
import io.tidemark.types.Utf8;
import java.io.ByteArrayOutputStream;
import java.math.BigInteger;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import tools.jackson.core.JacksonException;

/**
 * Collects Protobuf messages, or single fields, as JSON texts in which the defaults are spelled
 * out.
 */
public final class ProtobufToJson extends JsonTexts {
  /** What is written of the fields that fill no column. */
  private enum Others {
    VALUES,
    /** Also the own name of a field that fills a column under another. */
    VALUES_AND_NAMES,
    /** The same, but no value that could fail. */
    NAMES
  }

  final ColumnFields ofValues;
  private final ColumnFields ofKeys;
  private final Set<String> keyColumns;

  /** Whether the field at hand is part of a key. */
  private boolean isInKey;

  public ProtobufToJson(List<Column> columns, DecodingRules rules, ColumnAliases aliases) {
    ofValues = new ColumnFields(columns, rules, aliases);
    ofKeys =
        new ColumnFields(
            columns.stream().filter(rules::spellsKeys).toList(), rules, ColumnAliases.NONE);
    keyColumns = rules.keyColumns();
  }

  /** Adds a record's key. */
  public void addKey(Message message, byte[] bytes) throws UnreadableRecord {
    add(message, bytes, ofKeys, false, Others.VALUES);
  }

  /**
   * Adds a record's value. A field that fills no column cannot make it fail.
   *
   * @param followsKey whether the record's key gives the key's columns, if the message does not
   */
  public void addValue(Message message, byte[] bytes, boolean followsKey) throws UnreadableRecord {
    int start = size();
    try {
      add(message, bytes, ofValues, followsKey, Others.VALUES_AND_NAMES);
    } catch (UnreadableRecord _) {
      keepFirst(start);
      add(message, bytes, ofValues, followsKey, Others.NAMES);
    }
  }

  private void add(
      Message message, byte[] bytes, ColumnFields columns, boolean followsKey, Others others)
      throws UnreadableRecord {
    begin(message);
    try {
      MessageFields fields = read(message.type, bytes, WireReader.span(message.from, message.end));
      if (message.type.wellKnown == WellKnown.NONE) {
        writeRow(fields, columns, followsKey, others);
      } else {
        writeMessage(fields, Kind.UNKNOWN, 0);
      }
      json.flush();
    } catch (IllegalArgumentException | JacksonException e) {
      abandonValue();
      throw message.type.misfit(e);
    }
  }

  /** Begins a message whose fields are added one by one. */
  void begin(Message message) {
    beginValue(message.end - message.from);
  }

  /** Adds a field that has a value, for a column of some type. */
  void addField(MessageFields fields, int index, SqlType column) throws UnreadableRecord {
    try {
      writeField(fields, index, kindOf(column), 0);
      json.flush();
    } catch (IllegalArgumentException | JacksonException e) {
      abandonValue();
      throw fields.type.misfit(e);
    }
  }

  /** Returns about how many bytes {@link #addValue} would write. */
  public int weigh(Message message, byte[] bytes) {
    int length = message.end - message.from;
    if (length < MEASURED_BYTES && message.type.namesBytes >= 0) {
      return length + message.type.namesBytes;
    }
    int before = beginCounting();
    try {
      add(message, bytes, ofValues, false, Others.VALUES_AND_NAMES);
    } catch (UnreadableRecord _) {
      // What it writes until then takes memory too.
    }
    return takeBack(before);
  }

  private static Kind kindOf(SqlType column) {
    return Objects.requireNonNullElse(column.element(), column).kind();
  }

  private static boolean takesNumbers(Kind column) {
    return switch (column) {
      case SMALLINT, INTEGER, BIGINT, NUMERIC -> true;
      default -> false;
    };
  }

  private MessageFields read(MessageType type, byte[] bytes, long span) {
    spend(type.fields.length);
    MessageFields fields = new MessageFields(type);
    fields.read(bytes, span);
    return fields;
  }

  /**
   * The fields without a column follow the others, since an upsert source notes that they exist.
   */
  private void writeRow(
      MessageFields fields, ColumnFields columns, boolean followsKey, Others others) {
    json.writeStartObject();
    int[] indexes = columns.of(fields.type);
    BitSet written = new BitSet();
    for (int i = 0; i < indexes.length; i++) {
      Column column = columns.columns.get(i);
      int index = indexes[i];
      if (index >= 0) {
        written.set(index);
        if ((followsKey && keyColumns.contains(column.name()))
            ? fields.count(index) > 0
            : fields.hasValue(index)) {
          json.writeName(column.name());
          isInKey = columns.equals(ofKeys) || keyColumns.contains(column.name());
          writeField(fields, index, kindOf(column.type()), 0);
        }
      }
    }
    for (int index = 0; index < fields.values.length; index++) {
      String name = fields.type.fields[index].name();
      if (!fields.hasValue(index)) {
        continue;
      }
      // Debezium's own fields, such as __deleted, are needed without a column.
      boolean isNeeded =
          name.startsWith("__") && others != Others.VALUES && !columns.isColumn(name);
      if (isNeeded || (!written.get(index) && others != Others.NAMES)) {
        json.writeName(name);
        writeField(fields, index, Kind.UNKNOWN, 0);
      } else if (others != Others.VALUES && !columns.isColumn(name)) {
        json.writeBooleanProperty(name, true);
      }
    }
    json.writeEndObject();
  }

  private void writeMembers(MessageFields fields, int depth) {
    for (int index = 0; index < fields.values.length; index++) {
      if (fields.hasValue(index)) {
        json.writeName(fields.type.fields[index].name());
        writeField(fields, index, Kind.UNKNOWN, depth);
      }
    }
  }

  private void writeMessage(MessageFields fields, Kind column, int depth) {
    checkRoom(depth);
    switch (fields.type.wellKnown) {
      case NONE -> {
        json.writeStartObject();
        writeMembers(fields, depth);
        json.writeEndObject();
      }
      case WRAPPER, JSON -> writeOnlyField(fields, column, depth);
      case TIMESTAMP -> json.writeString(WellKnown.instantOf(fields).toString());
      case DURATION -> json.writeString(WellKnown.durationOf(fields));
      case DATE -> json.writeString(WellKnown.dateOf(fields));
      case TIME_OF_DAY -> json.writeString(WellKnown.timeOf(fields));
      case DECIMAL -> json.writeNumber(WellKnown.decimalOf(fields));
    }
  }

  /** The one enum among such fields stands for JSON's null. */
  private void writeOnlyField(MessageFields fields, Kind column, int depth) {
    for (int index = 0; index < fields.values.length; index++) {
      if (fields.hasValue(index) && fields.type.fields[index].type() != FieldType.ENUM) {
        writeField(fields, index, column, depth);
        return;
      }
    }
    json.writeNull();
  }

  private void writeField(MessageFields fields, int index, Kind column, int depth) {
    Field field = fields.type.fields[index];
    if (field.type() == FieldType.UNKNOWN && fields.count(index) > 0) {
      throw fields.problem(index, "is a group, or of a type that the schema does not define");
    } else if (field.label() == Label.MAP) {
      json.writeStartObject();
      fields.forEach(
          index,
          span -> writeEntry(read(requireNonNull(field.message()), fields.bytes, span), depth));
      json.writeEndObject();
    } else if (field.repeats()) {
      json.writeStartArray();
      fields.forEach(index, value -> writeValue(field, fields.bytes, value, column, depth));
      json.writeEndArray();
    } else if (fields.count(index) == 0 && field.declaredDefault() != null) {
      writeDefault(field, field.declaredDefault(), column);
    } else if (fields.count(index) > 1 && field.message() != null) {
      // The parts of a message merge just as if they had been written together.
      ByteArrayOutputStream whole = new ByteArrayOutputStream();
      fields.forEach(
          index,
          span -> whole.write(fields.bytes, WireReader.startOf(span), WireReader.lengthOf(span)));
      spend(2 * whole.size());
      writeValue(field, whole.toByteArray(), WireReader.span(0, whole.size()), column, depth);
    } else {
      writeValue(field, fields.bytes, fields.values[index], column, depth);
    }
  }

  private void writeEntry(MessageFields entry, int depth) {
    long key = entry.integer(1);
    json.writeName(
        switch (entry.type.fields[0].type()) {
          case STRING ->
              new String(
                  checkedText(entry.bytes, key),
                  WireReader.startOf(key),
                  WireReader.lengthOf(key),
                  UTF_8);
          case BOOL -> Boolean.toString(key != 0);
          case UINT64, FIXED64 -> Long.toUnsignedString(key);
          default -> Long.toString(key);
        });
    writeField(entry, 1, Kind.UNKNOWN, depth);
  }

  private void writeValue(Field field, byte[] bytes, long value, Kind column, int depth) {
    checkRoom(depth);
    switch (field.type()) {
      case DOUBLE -> json.writeNumber(Double.longBitsToDouble(value));
      case FLOAT ->
          FloatText.write(
              Float.intBitsToFloat((int) value),
              isInKey ? FloatText.kindInKey(column) : column,
              json);
      case BOOL -> json.writeBoolean(value != 0);
      case UINT64, FIXED64 -> json.writeNumber(Long.toUnsignedString(value));
      case STRING ->
          json.writeUTF8String(
              checkedText(bytes, value), WireReader.startOf(value), WireReader.lengthOf(value));
      case BYTES ->
          json.writeString(
              "\\x"
                  + HexFormat.of()
                      .formatHex(bytes, WireReader.startOf(value), WireReader.endOf(value)));
      case MESSAGE ->
          writeMessage(read(requireNonNull(field.message()), bytes, value), column, depth + 1);
      case UNKNOWN -> json.writeNull();
      default -> {
        String symbol = takesNumbers(column) ? null : field.symbols().get((int) value);
        if (symbol == null) {
          json.writeNumber(field.type().integerOf(value));
        } else {
          json.writeString(symbol);
        }
      }
    }
  }

  /** Writes a default that a schema of proto2 declares. */
  private void writeDefault(Field field, String text, Kind column) {
    switch (field.type()) {
      case STRING -> json.writeString(new String(text.getBytes(ISO_8859_1), UTF_8));
      case BYTES -> json.writeString("\\x" + HexFormat.of().formatHex(text.getBytes(ISO_8859_1)));
      case BOOL -> json.writeBoolean(text.equals("true"));
      case DOUBLE, FLOAT ->
          json.writeNumber(
              Double.parseDouble(text.replace("inf", "Infinity").replace("nan", "NaN")));
      case ENUM ->
          field.symbols().entrySet().stream()
              .filter(symbol -> takesNumbers(column) && symbol.getValue().equals(text))
              .findAny()
              .ifPresentOrElse(
                  symbol -> json.writeNumber(symbol.getKey()), () -> json.writeString(text));
      default -> {
        int radix = text.matches("-?0[xX].*") ? 16 : text.matches("-?0.*") ? 8 : 10;
        json.writeNumber(new BigInteger(text.replaceFirst("0[xX]", ""), radix));
      }
    }
  }

  private static byte[] checkedText(byte[] bytes, long span) {
    WireReader.check(
        Utf8.isValid(bytes, WireReader.startOf(span), WireReader.endOf(span)),
        "a string is not valid UTF-8");
    return bytes;
  }
}
