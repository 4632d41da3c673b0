package io.tidemark.connectors.protobuf;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.decoding.DecodingRules;
import io.tidemark.connectors.decoding.FieldMatcher;
import io.tidemark.connectors.protobuf.MessageType.Field;
import io.tidemark.connectors.protobuf.MessageType.Label;
import io.tidemark.connectors.registry.JsonTexts;
import io.tidemark.connectors.registry.UnreadableRecord;
import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import io.tidemark.types.Utf8;
import java.io.ByteArrayOutputStream;
import java.math.BigInteger;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.IntPredicate;
import tools.jackson.core.JacksonException;

/**
 * Collects Protobuf messages, or single fields, as JSON texts in which the defaults are spelled
 * out.
 */
public final class ProtobufToJson extends JsonTexts {
  private final List<Column> columns;
  private final FieldMatcher matcher;
  private final Set<String> keyColumns;
  private final Map<MessageType, int[]> columnFields = new WeakHashMap<>();

  public ProtobufToJson(List<Column> columns, DecodingRules rules) {
    this.columns = columns;
    matcher = new FieldMatcher(columns, rules);
    keyColumns = rules.keyColumns();
  }

  /** See {@link ColumnFields#of}. */
  int[] columnFields(MessageType type) {
    return columnFields.computeIfAbsent(type, _ -> ColumnFields.of(type, matcher, columns.size()));
  }

  /**
   * Adds a record's key or value.
   *
   * @param followsKey whether the record's key gives the key's columns, if the message does not
   */
  public void add(Message message, byte[] bytes, boolean followsKey) throws UnreadableRecord {
    begin(message);
    try {
      MessageFields fields = read(message.type, bytes, WireReader.span(message.from, message.end));
      if (message.type.wellKnown == WellKnown.NONE) {
        writeRow(fields, followsKey);
      } else {
        writeMessage(fields, 0);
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
      writeField(fields, index, takesNumbers(column), 0);
      json.flush();
    } catch (IllegalArgumentException | JacksonException e) {
      abandonValue();
      throw fields.type.misfit(e);
    }
  }

  /** Returns about how many bytes {@link #add} would write. */
  public int weigh(Message message, byte[] bytes) {
    int length = message.end - message.from;
    if (length < MEASURED_BYTES && message.type.namesBytes >= 0) {
      return length + message.type.namesBytes;
    }
    int before = beginCounting();
    try {
      add(message, bytes, false);
    } catch (UnreadableRecord _) {
      // What it writes until then takes memory too.
    }
    return takeBack(before);
  }

  private static boolean takesNumbers(SqlType column) {
    return switch (Objects.requireNonNullElse(column.element(), column).kind()) {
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
  private void writeRow(MessageFields fields, boolean followsKey) {
    json.writeStartObject();
    int[] indexes = columnFields(fields.type);
    BitSet written = new BitSet();
    for (int i = 0; i < indexes.length; i++) {
      Column column = columns.get(i);
      int index = indexes[i];
      if (index >= 0) {
        written.set(index);
        if ((followsKey && keyColumns.contains(column.name()))
            ? fields.count(index) > 0
            : fields.hasValue(index)) {
          json.writeName(column.name());
          writeField(fields, index, takesNumbers(column.type()), 0);
        }
      }
    }
    writeMembers(fields, index -> !written.get(index), 0);
    json.writeEndObject();
  }

  private void writeMembers(MessageFields fields, IntPredicate wanted, int depth) {
    for (int index = 0; index < fields.values.length; index++) {
      if (wanted.test(index) && fields.hasValue(index)) {
        json.writeName(fields.type.fields[index].name());
        writeField(fields, index, false, depth);
      }
    }
  }

  private void writeMessage(MessageFields fields, int depth) {
    checkRoom(depth);
    switch (fields.type.wellKnown) {
      case NONE -> {
        json.writeStartObject();
        writeMembers(fields, _ -> true, depth);
        json.writeEndObject();
      }
      case WRAPPER, JSON -> writeOnlyField(fields, depth);
      case TIMESTAMP -> json.writeString(WellKnown.instantOf(fields).toString());
      case DURATION -> json.writeString(WellKnown.durationOf(fields));
      case DATE -> json.writeString(WellKnown.dateOf(fields));
      case TIME_OF_DAY -> json.writeString(WellKnown.timeOf(fields));
      case DECIMAL -> json.writeNumber(WellKnown.decimalOf(fields));
    }
  }

  /** The one enum among such fields stands for JSON's null. */
  private void writeOnlyField(MessageFields fields, int depth) {
    for (int index = 0; index < fields.values.length; index++) {
      if (fields.hasValue(index) && fields.type.fields[index].type() != FieldType.ENUM) {
        writeField(fields, index, false, depth);
        return;
      }
    }
    json.writeNull();
  }

  private void writeField(MessageFields fields, int index, boolean asNumber, int depth) {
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
      fields.forEach(index, value -> writeValue(field, fields.bytes, value, asNumber, depth));
      json.writeEndArray();
    } else if (fields.count(index) == 0 && field.declaredDefault() != null) {
      writeDefault(field, field.declaredDefault(), asNumber);
    } else if (fields.count(index) > 1 && field.message() != null) {
      // The parts of a message merge just as if they had been written together.
      ByteArrayOutputStream whole = new ByteArrayOutputStream();
      fields.forEach(
          index,
          span -> whole.write(fields.bytes, WireReader.startOf(span), WireReader.lengthOf(span)));
      spend(2 * whole.size());
      writeValue(field, whole.toByteArray(), WireReader.span(0, whole.size()), false, depth);
    } else {
      writeValue(field, fields.bytes, fields.values[index], asNumber, depth);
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
    writeField(entry, 1, false, depth);
  }

  private void writeValue(Field field, byte[] bytes, long value, boolean asNumber, int depth) {
    checkRoom(depth);
    switch (field.type()) {
      case DOUBLE -> json.writeNumber(Double.longBitsToDouble(value));
      case FLOAT -> json.writeNumber(Float.intBitsToFloat((int) value));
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
      case MESSAGE -> writeMessage(read(requireNonNull(field.message()), bytes, value), depth + 1);
      case UNKNOWN -> json.writeNull();
      default -> {
        String symbol = asNumber ? null : field.symbols().get((int) value);
        if (symbol == null) {
          json.writeNumber(field.type().integerOf(value));
        } else {
          json.writeString(symbol);
        }
      }
    }
  }

  /** Writes a default that a schema of proto2 declares. */
  private void writeDefault(Field field, String text, boolean asNumber) {
    switch (field.type()) {
      case STRING -> json.writeString(text);
      case BYTES -> json.writeString("\\x" + HexFormat.of().formatHex(text.getBytes(ISO_8859_1)));
      case BOOL -> json.writeBoolean(text.equals("true"));
      case DOUBLE, FLOAT ->
          json.writeNumber(
              Double.parseDouble(text.replace("inf", "Infinity").replace("nan", "NaN")));
      case ENUM ->
          field.symbols().entrySet().stream()
              .filter(symbol -> asNumber && symbol.getValue().equals(text))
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
