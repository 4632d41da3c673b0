package io.tidemark.connectors.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.tidemark.connectors.avro.AvroToJson;
import io.tidemark.connectors.decoding.Ambiguities;
import io.tidemark.connectors.decoding.ArrayFields;
import io.tidemark.connectors.decoding.BinaryText;
import io.tidemark.connectors.decoding.DecodingRules;
import io.tidemark.connectors.json.JsonValue.Envelope;
import io.tidemark.connectors.registry.UnreadableRecord;
import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Base64;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Rewrites what Kafka Connect's JSON converter writes as plain JSON. The converter stores dates,
 * times, decimals and bytes as its Avro converter does, with bytes in base64. So each such value is
 * handed to {@link AvroToJson}, and a type means the same in both formats.
 *
 * <p>A result lasts until the next call.
 */
final class ConnectJson {
  static final int MAX_SCHEMAS = 8;
  static final int MAX_SCHEMA_BYTES = 1 << 20;
  private static final int MAX_VARINT_BYTES = 10;
  private static final String SCALED_DECIMAL = "io.debezium.data.VariableScaleDecimal";

  // The first eight bytes of a wrapper's first name, as Kafka Connect spells it.
  private static final long SCHEMA_WORD = ByteTests.at("\"schema\"".getBytes(UTF_8), 0);
  private static final long PAYLOAD_WORD = ByteTests.at("\"payload".getBytes(UTF_8), 0);

  /** How to rewrite a value. */
  private sealed interface Plan {}

  /** The fields that need rewriting. */
  private record Struct(Map<String, Plan> fields) implements Plan {}

  private record Stored(Schema schema, SqlType column) implements Plan {}

  /** An array whose elements need rewriting. */
  private record Each(Plan element) implements Plan {}

  /** A map. It is an object if its keys are strings, and otherwise an array of pairs. */
  private record Entries(Plan key, Plan value) implements Plan {}

  private record Pair(Plan key, Plan value) implements Plan {}

  /** An optional field with a default, which the converter may have written for a NULL. */
  private record Defaulted(String field, JsonNode value, Plan plan) implements Plan {}

  /** An object whose fields come with no schema. */
  private record Untyped(BooleanSupplier decimalsAreText) implements Plan {}

  private record Known(JsonValue schema, Plan plan, NullWitnesses witnesses, ArrayFields arrays) {}

  private static final Plan AS_IT_IS = new Struct(Map.of());
  private static final Schema DAYS = named(Schema.Type.LONG, "io.debezium.time.Date");
  private static final Schema MICROS = named(Schema.Type.LONG, "io.debezium.time.MicroDuration");
  private static final Schema BYTES = Schema.create(Schema.Type.BYTES);
  private static final Schema SCALED =
      SchemaBuilder.record(SCALED_DECIMAL)
          .fields()
          .requiredInt("scale")
          .requiredBytes("value")
          .endRecord();

  /**
   * A string that is no number, time or bytea. An older source passes over a field of another
   * spelling that has such a value.
   */
  private static final byte[] UNFIT = "\"\\\\x?\"".getBytes(UTF_8);

  private final List<Column> columns;
  private final ColumnNames names;
  private final DecodingRules rules;
  private final AvroToJson out;
  private @Nullable String ambiguity;
  private @Nullable String fieldWithDefault;
  private @Nullable ArrayFields arrays;

  /** The newest first. */
  private final Deque<Known> known = new ArrayDeque<>();

  ConnectJson(List<Column> columns, DecodingRules rules) {
    this.columns = columns;
    this.rules = rules;
    names = new ColumnNames(columns, rules);
    out = new AvroToJson(List.of(), rules);
  }

  /** Returns why the last result may not mean what it says, or else null. */
  @Nullable String ambiguity() {
    return ambiguity;
  }

  /** Returns why a default in the last result may stand for a NULL, or else null. */
  @Nullable String doubtedDefault() {
    return fieldWithDefault == null ? null : rules.whyDefaultIsAmbiguous(fieldWithDefault);
  }

  /** Returns the arrays of the new row, by the last wrapper's schema if it had one. */
  @Nullable ArrayFields arrays() {
    return arrays;
  }

  /** Returns false if an event's first bytes show that it is no wrapper, as they mostly do. */
  static boolean mayWrap(byte[] bytes, int from, int end) {
    int quote = RegistryHeader.skip(bytes, from, end) + 1;
    while (quote < end && bytes[quote] != '"') {
      quote++;
    }
    if (end - quote < Long.BYTES) {
      return false;
    }
    long word = ByteTests.at(bytes, quote);
    return word == SCHEMA_WORD || word == PAYLOAD_WORD;
  }

  /** Returns a wrapper's payload. One that is no struct is meant for the first column. */
  JsonValue unwrap(Envelope wrapper) throws UnreadableEvent {
    Known schema = learn(wrapper.field("schema"));
    JsonValue payload = wrapper.field("payload");
    JsonValue plain = rewritten(payload, schema.plan);
    arrays = schema.schema.isNull() ? null : schema.arrays;
    if (fieldWithDefault != null && schema.witnesses.anyIsNullIn(payload)) {
      fieldWithDefault = null;
    }
    return plain;
  }

  /** Rewrites a row that Debezium wrote with no schema, as far as its columns leave no doubt. */
  JsonValue withoutSchema(JsonValue row, boolean decimalsAreText) throws UnreadableEvent {
    return withoutSchema(row, JsonValue.NULL, decimalsAreText);
  }

  /** Also takes the same event's old row, which may show how its decimals are written. */
  JsonValue withoutSchema(JsonValue row, JsonValue old, boolean decimalsAreText)
      throws UnreadableEvent {
    return rewritten(
        row,
        new Untyped(() ->
            decimalsAreText
                || hasDecimalInText(row)
                || (old.startsWith('{') && hasDecimalInText(old))));
  }

  /** One setting of Debezium's covers all of a row's decimals. */
  private boolean hasDecimalInText(JsonValue row) {
    boolean[] found = {false};
    row.forEachField((name, value) -> {
      int column = names.find(name).column();
      found[0] |=
          column >= 0
              && columns.get(column).type().kind() == SqlType.Kind.NUMERIC
              && value.startsWith('"')
              && DecimalTexts.isPlainlyANumber(value.text());
    });
    return found[0];
  }

  private JsonValue rewritten(JsonValue value, Plan plan) throws UnreadableEvent {
    ambiguity = null;
    fieldWithDefault = null;
    if (plan.equals(AS_IT_IS)) {
      return value;
    }
    out.clear();
    write(value, plan);
    return new JsonValue(out.bytes(), 0, out.size());
  }

  private Known learn(JsonValue schema) throws UnreadableEvent {
    for (Known entry : known) {
      if (schema.hasText(entry.schema.bytes)) {
        return entry;
      }
    }
    if (schema.end - schema.from > MAX_SCHEMA_BYTES) {
      throw new UnreadableEvent("the event's \"schema\" has over 1 MiB");
    }
    JsonNode tree = schema.tree();
    Plan plan =
        isStruct(tree)
            ? structPlan(tree, true)
            : columns.isEmpty() ? AS_IT_IS : columnPlan(tree, columns.getFirst(), true);
    if (known.size() == MAX_SCHEMAS) {
      known.removeLast();
    }
    byte[] text = schema.copy();
    known.addFirst(
        new Known(
            new JsonValue(text, 0, text.length),
            plan,
            new NullWitnesses(tree, true, rules),
            arraysOf(tree)));
    return known.getFirst();
  }

  /** Returns the part of an event's schema that describes the new row. */
  static JsonNode rowOf(JsonNode event, DecodingRules rules) {
    JsonNode row = event;
    for (JsonNode part : event.path("fields")) {
      if (rules.debezium() && part.path("field").asString("").equals("after")) {
        row = part;
      }
    }
    return row;
  }

  private ArrayFields arraysOf(JsonNode event) {
    ArrayFields arrays = new ArrayFields();
    for (JsonNode field : rowOf(event, rules).path("fields")) {
      if (field.has("items")) {
        JsonNode items = field.path("items");
        arrays.add(
            field.path("field").asString(""),
            items.path("type").asString(""),
            items.path("name").asString(""),
            field.path("parameters").path(ArrayFields.ORIGIN_TYPE).asString(""));
      }
    }
    return arrays;
  }

  private Plan structPlan(JsonNode struct, boolean isRow) {
    Map<String, Plan> fields = new HashMap<>();
    for (JsonNode field : struct.path("fields")) {
      String name = field.path("field").asString("");
      int column = names.find(name).column();
      boolean holdsRow = (name.equals("before") || name.equals("after")) && isStruct(field);
      Plan plan =
          holdsRow
              ? structPlan(field, rules.debezium() && name.equals("after"))
              : column >= 0 ? columnPlan(field, columns.get(column), isRow) : AS_IT_IS;
      if (!plan.equals(AS_IT_IS)) {
        fields.put(name, plan);
      }
    }
    return new Struct(fields);
  }

  private Plan columnPlan(JsonNode field, Column column, boolean ofRow) {
    Plan plan = valuePlan(field, rules.spellingFor(column, ofRow, field.has("items")));
    return ofRow && rules.distrustsDefaultOf(column) && NullWitnesses.isOptionalWithDefault(field)
        ? new Defaulted(column.name(), field.path("default"), plan)
        : plan;
  }

  private static Plan valuePlan(JsonNode field, SqlType column) {
    String name = field.path("name").asString("");
    if (field.has("items")) {
      Plan element = valuePlan(field.path("items"), column);
      return element.equals(AS_IT_IS) ? AS_IT_IS : new Each(element);
    } else if (field.has("values")) {
      Plan key = valuePlan(field.path("keys"), SqlType.TEXT);
      Plan value = valuePlan(field.path("values"), SqlType.TEXT);
      return key.equals(AS_IT_IS) && value.equals(AS_IT_IS) ? AS_IT_IS : new Entries(key, value);
    } else if (isStruct(field)) {
      Map<String, Plan> parts = new HashMap<>();
      for (JsonNode part : field.path("fields")) {
        parts.put(part.path("field").asString(""), valuePlan(part, SqlType.TEXT));
      }
      parts.values().removeIf(AS_IT_IS::equals);
      return new Struct(parts);
    }
    Schema schema =
        switch (field.path("type").asString("")) {
          case "int8", "int16", "int32", "int64" ->
              name.isEmpty() ? null : named(Schema.Type.LONG, name);
          // Only a duration is read differently for its name.
          case "float", "double" ->
              name.endsWith("Duration")
                      || (!name.isEmpty() && column.kind() == SqlType.Kind.INTERVAL)
                  ? named(Schema.Type.DOUBLE, name)
                  : null;
          case "bytes" -> named(Schema.Type.BYTES, name);
          case "string" ->
              switch (requireNonNullElse(column.element(), column).kind()) {
                case JSON, JSONB ->
                    name.equals(AvroToJson.JSON_TYPE) ? named(Schema.Type.STRING, name) : null;
                default -> null;
              };
          case "struct" -> name.equals(SCALED_DECIMAL) ? SCALED : null;
          default -> null;
        };
    if (schema == null) {
      return AS_IT_IS;
    }
    if (schema.getType() == Schema.Type.BYTES) {
      Map<String, String> parameters = new HashMap<>();
      field
          .path("parameters")
          .forEachEntry((key, value) -> parameters.put(key, value.asString("")));
      schema.addProp("connect.parameters", parameters);
    }
    return new Stored(schema, column);
  }

  /** A decimal of no fixed scale has fields too, but is one value. */
  private static boolean isStruct(JsonNode schema) {
    return schema.has("fields") && !schema.path("name").asString("").equals(SCALED_DECIMAL);
  }

  private static Schema named(Schema.Type type, String name) {
    Schema schema = Schema.create(type);
    schema.addProp("connect.name", name);
    return schema;
  }

  private void write(JsonValue value, Plan plan) throws UnreadableEvent {
    if (plan instanceof Stored stored) {
      writeStored(value, stored);
      return;
    } else if (plan instanceof Defaulted(String field, JsonNode otherwise, Plan inner)) {
      // A tree takes much memory, and no default is longer than its schema.
      if (value.end - value.from <= MAX_SCHEMA_BYTES && otherwise.equals(value.tree())) {
        fieldWithDefault = field;
      }
      var _ = writePart(value.from, value, inner);
      return;
    }
    int[] copied = {value.from};
    if (value.startsWith('[')) {
      value.forEachElement((_, item) -> {
        Plan inner =
            switch (plan) {
              case Each each -> each.element;
              case Entries map -> new Pair(map.key, map.value);
              case Pair pair -> copied[0] == value.from ? pair.key : pair.value;
              default -> AS_IT_IS;
            };
        copied[0] = writePart(copied[0], item, inner);
      });
    } else {
      value.forEachField((name, field) -> {
        int written = out.size();
        try {
          Plan inner =
              switch (plan) {
                case Struct struct -> struct.fields.get(name);
                case Entries map -> map.value;
                case Untyped untyped -> impliedPlan(name, field, untyped);
                default -> null;
              };
          copied[0] = inner == null ? copied[0] : writePart(copied[0], field, inner);
        } catch (UnreadableEvent e) {
          if (!(plan instanceof Untyped) || names.findAlwaysKnown(name) >= 0) {
            throw new UnreadableEvent("field " + Wrappers.quoted(name) + ": " + e.reason());
          }
          out.keepFirst(written);
          out.addAsItIs(value.bytes, copied[0], field.from - copied[0]);
          out.addAsItIs(UNFIT, 0, UNFIT.length);
          copied[0] = field.end;
        }
      });
    }
    out.addAsItIs(value.bytes, copied[0], value.end - copied[0]);
  }

  /** Writes a part after the text that precedes it, and returns its end. */
  private int writePart(int copied, JsonValue part, Plan plan) throws UnreadableEvent {
    out.addAsItIs(part.bytes, copied, part.from - copied);
    if (plan.equals(AS_IT_IS)) {
      out.addAsItIs(part.bytes, part.from, part.end - part.from);
    } else {
      write(part, plan);
    }
    if (out.size() > AvroToJson.MAX_BYTES) {
      throw new UnreadableEvent("with its values spelled out, it has over 32 MiB");
    }
    return part.end;
  }

  private @Nullable Plan impliedPlan(String name, JsonValue field, Untyped row)
      throws UnreadableEvent {
    int column = names.find(name).column();
    return column < 0
        ? null
        : impliedPlan(columns.get(column), columns.get(column).type(), field, row);
  }

  private @Nullable Plan impliedPlan(Column column, SqlType type, JsonValue value, Untyped row)
      throws UnreadableEvent {
    SqlType elementType = type.element();
    if (elementType != null) {
      Plan[] element = {AS_IT_IS};
      value.forEachElement((_, item) ->
          element[0] = requireNonNullElse(impliedPlan(column, elementType, item, row), element[0]));
      return element[0].equals(AS_IT_IS) ? null : new Each(element[0]);
    }
    Schema schema =
        switch (type.kind()) {
          case DATE -> DAYS;
          case INTERVAL -> MICROS;
          case BYTEA -> isBase64(column, value) ? BYTES : null;
          case SMALLINT, INTEGER, BIGINT, REAL, DOUBLE, NUMERIC -> {
            if (value.startsWith('"')
                && DecimalTexts.isAmbiguous(value.text(), row.decimalsAreText)) {
              Ambiguities listener = rules.ambiguities();
              if (listener != null) {
                listener.noteDecimal(column.name());
              }
              throw new UnreadableEvent(
                  Wrappers.quoted(value.text())
                      + " may be a decimal in base64, unless decimal_handling_mode = 'string'");
            }
            yield value.startsWith('{') ? SCALED : null;
          }
          default -> null;
        };
    return schema == null ? null : new Stored(schema, type);
  }

  /** Debezium sends bytes in base64 unless it is told otherwise. Hexadecimal is base64 too. */
  private boolean isBase64(Column column, JsonValue value) {
    // A sink writes PostgreSQL's form, which is never base64.
    if (rules.binaryText() != BinaryText.UNKNOWN
        || (rules.rejectsAmbiguous() && value.text().startsWith("\\x"))) {
      return false;
    }
    Ambiguities listener = rules.ambiguities();
    if (listener != null && rules.doubtsStringsFor(column) && BinaryText.isHex(value.text())) {
      listener.noteBytes(column.name(), BinaryText.BYTES);
    }
    return true;
  }

  /** A value in another form, such as a decimal as a number, is left for its column to read. */
  private void writeStored(JsonValue value, Stored stored) throws UnreadableEvent {
    try {
      ByteBuffer avro =
          switch (stored.schema.getType()) {
            case LONG -> value.startsWith('"') || value.isNull() ? null : encodeCount(value);
            case DOUBLE -> value.isNumber() ? encodeDouble(value) : null;
            case BYTES -> value.startsWith('"') ? encodeBytes(null, value) : null;
            case STRING -> value.startsWith('"') ? sized(null, value.text().getBytes(UTF_8)) : null;
            default -> {
              Envelope parts = value.envelope();
              yield parts == null ? null : encodeBytes(parts.field("scale"), parts.field("value"));
            }
          };
      if (avro == null) {
        out.addAsItIs(value.bytes, value.from, value.end - value.from);
      } else {
        @SuppressWarnings("ByteBufferBackingArray") // It was allocated here.
        byte[] bytes = avro.array();
        out.add(stored.schema, bytes, 0, avro.position(), stored.column);
        ambiguity = ambiguity != null ? ambiguity : out.ambiguity();
      }
    } catch (IllegalArgumentException _) {
      throw new UnreadableEvent(
          "Kafka Connect writes a time as a whole number and bytes in base64, and this is "
              + Wrappers.quoted(value.text()));
    } catch (UnreadableRecord e) {
      throw new UnreadableEvent(String.valueOf(e.getMessage()));
    }
  }

  private static ByteBuffer encodeCount(JsonValue count) {
    ByteBuffer avro = ByteBuffer.allocate(MAX_VARINT_BYTES);
    ByteUtils.writeVarlong(Long.parseLong(count.text()), avro);
    return avro;
  }

  private static ByteBuffer encodeDouble(JsonValue number) {
    return ByteBuffer.allocate(Double.BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putDouble(Double.parseDouble(number.text()));
  }

  private static ByteBuffer encodeBytes(@Nullable JsonValue scale, JsonValue base64) {
    if (!base64.startsWith('"')) {
      throw new IllegalArgumentException();
    }
    return sized(scale, Base64.getDecoder().decode(base64.text()));
  }

  private static ByteBuffer sized(@Nullable JsonValue scale, byte[] bytes) {
    ByteBuffer avro = ByteBuffer.allocate(2 * MAX_VARINT_BYTES + bytes.length);
    if (scale != null) {
      ByteUtils.writeVarint(Integer.parseInt(scale.text()), avro);
    }
    ByteUtils.writeVarint(bytes.length, avro);
    return avro.put(bytes);
  }
}
