package io.tidemark.connectors.avro;

import static io.tidemark.connectors.avro.AvroBytes.MAX_INT_BYTES;
import static io.tidemark.connectors.avro.AvroBytes.check;
import static io.tidemark.connectors.avro.AvroBytes.forEachItem;
import static io.tidemark.connectors.avro.AvroBytes.pick;
import static io.tidemark.connectors.avro.AvroBytes.readInt;
import static io.tidemark.connectors.avro.AvroBytes.readKey;
import static io.tidemark.connectors.avro.AvroBytes.readLong;
import static io.tidemark.connectors.avro.AvroBytes.skip;
import static io.tidemark.connectors.avro.AvroBytes.take;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidemark.connectors.avro.RecordFields.Field;
import io.tidemark.connectors.avro.RecordFields.Role;
import io.tidemark.connectors.decoding.BinaryText;
import io.tidemark.connectors.decoding.DecodingRules;
import io.tidemark.connectors.decoding.FloatText;
import io.tidemark.connectors.registry.JsonTexts;
import io.tidemark.connectors.registry.UnreadableRecord;
import io.tidemark.types.Column;
import io.tidemark.types.JsonParser;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.SqlType.Kind;
import io.tidemark.types.Utf8;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.DateTimeException;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.WeakHashMap;
import org.apache.avro.Schema;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * Collects Avro values as JSON texts, with each logical type spelled for the column that it feeds:
 * a timestamp is a date and time, but stays a number for a {@code bigint}. It reads the bytes in
 * place, since Avro's own reader allocates whatever length a damaged record claims.
 */
@SuppressWarnings("ByteBufferBackingArray") // Each buffer wraps a whole array.
public final class AvroToJson extends JsonTexts {
  private static final int MEASURED_NAMES_BYTES = 8 << 10;
  private static final int MAX_DECIMAL_BYTES = 1024;
  private static final int MAX_BITS = 1 << 16;

  /** The name of a string's type that says that it holds JSON. */
  public static final String JSON_TYPE = "io.debezium.data.Json";

  /**
   * Is written for such a string that holds JSON's null, since a bare null means SQL's. It has a
   * character that Unicode reserves for internal use, and an escape that no serializer writes.
   */
  public static final String JSON_NULL = "\"\\ufdd0\\u006eull\"";

  private final RecordFields fields;
  private final DecodingRules rules;
  private @Nullable String ambiguity;
  private @Nullable String fieldWithDefault;
  private boolean keepsNulls;
  private final Map<Schema, LogicalType> logicalTypes = new WeakHashMap<>();
  private final Map<Schema, Integer> namesBytes = new WeakHashMap<>();

  public AvroToJson(List<Column> columns) {
    this(columns, DecodingRules.DEFAULT);
  }

  public AvroToJson(List<Column> columns, DecodingRules rules) {
    this.rules = rules;
    fields = new RecordFields(columns, rules);
  }

  /** Returns why the value that was added last may not mean what its text says, or else null. */
  public @Nullable String ambiguity() {
    return ambiguity;
  }

  /** Returns why a default in the value that was added last may stand for a NULL, or else null. */
  public @Nullable String doubtedDefault() {
    return fieldWithDefault == null || keepsNulls
        ? null
        : rules.whyDefaultIsAmbiguous(fieldWithDefault);
  }

  public SchemaDoubts doubtsAbout(Schema value) {
    return fields.doubtsAbout(value);
  }

  /**
   * Adds the value that takes exactly these bytes.
   *
   * @param whole the type of the one column that the value feeds, unless it is a row
   */
  public void add(Schema schema, byte[] bytes, int start, int end, @Nullable SqlType whole)
      throws UnreadableRecord {
    addAs(Role.ROW, schema, bytes, start, end, whole);
  }

  /** Like {@link #add}, for a record's key. */
  public void addKey(Schema schema, byte[] bytes, int start, int end, @Nullable SqlType whole)
      throws UnreadableRecord {
    addAs(Role.KEY, schema, bytes, start, end, whole);
  }

  private void addAs(
      Role role, Schema schema, byte[] bytes, int start, int end, @Nullable SqlType whole)
      throws UnreadableRecord {
    ambiguity = null;
    fieldWithDefault = null;
    keepsNulls = false;
    beginValue(end - start);
    ByteBuffer in = ByteBuffer.wrap(bytes, start, end - start).order(ByteOrder.LITTLE_ENDIAN);
    try {
      write(schema, in, 0, whole == null ? Kind.UNKNOWN : DecodingRules.kindOf(whole), role);
      check(!in.hasRemaining(), "bytes follow its end");
      json.flush();
    } catch (BufferUnderflowException
        | IllegalArgumentException
        | ArithmeticException
        | DateTimeException
        | JacksonException e) {
      abandonValue();
      throw new UnreadableRecord(
          "it does not fit its schema %s: %s"
              .formatted(
                  schema.getName(), e.getMessage() == null ? "it ends early" : e.getMessage()));
    }
  }

  /** Adds a value of the schema "bytes", which Confluent's serializer writes without a length. */
  public void addBareBytes(Schema schema, byte[] bytes, int start, int end, @Nullable SqlType whole)
      throws UnreadableRecord {
    ByteBuffer sized = ByteBuffer.allocate(MAX_INT_BYTES + end - start);
    ByteUtils.writeVarint(end - start, sized);
    add(schema, sized.put(bytes, start, end - start).array(), 0, sized.position(), whole);
  }

  /** Returns whether some bytes start with the number of those that follow. */
  public static boolean startsWithLength(byte[] bytes, int start, int end) {
    ByteBuffer in = ByteBuffer.wrap(bytes, start, end - start);
    try {
      return readLong(in) == in.remaining();
    } catch (BufferUnderflowException | IllegalArgumentException _) {
      return false;
    }
  }

  /**
   * Returns about how many bytes {@link #add} would write for a row. A small one is only measured
   * if its schema lets a few bytes stand for much text.
   */
  public int weigh(Schema schema, byte[] bytes, int start, int end) {
    int names = namesBytes.computeIfAbsent(schema, root -> addNames(root, 0, 0));
    return end - start < MEASURED_BYTES && names < MEASURED_NAMES_BYTES
        ? end - start + names
        : measure(schema, bytes, start, end);
  }

  /** Adds the most text that a value has beyond its own bytes, up to where that is too much. */
  private static int addNames(Schema schema, int before, int depth) {
    if (before >= MEASURED_NAMES_BYTES || depth >= MAX_DEPTH) {
      return MEASURED_NAMES_BYTES;
    }
    int bytes = before + 1;
    switch (schema.getType()) {
      case ARRAY, MAP -> bytes = MEASURED_NAMES_BYTES;
      case ENUM ->
          bytes += schema.getEnumSymbols().stream().mapToInt(String::length).max().orElse(0);
      case UNION -> {
        for (Schema branch : schema.getTypes()) {
          bytes = addNames(branch, bytes, depth + 1);
        }
      }
      case RECORD -> {
        for (Schema.Field field : schema.getFields()) {
          bytes =
              addNames(
                  field.schema(), bytes + field.name().length() + "\"\":null,".length(), depth + 1);
        }
      }
      default -> {}
    }
    return bytes
        + switch (LogicalType.of(schema)) {
          case LogicalType.Bits(int length) -> Math.clamp(length, 0, MAX_BITS);
          case LogicalType.Decimal(int scale) ->
              Math.clamp(Math.abs((long) scale), 0, MAX_DECIMAL_BYTES);
          case LogicalType.ScaledBytes _, LogicalType.ScaledRecord _ -> MAX_DECIMAL_BYTES;
          default -> 0;
        };
  }

  /** Returns how many bytes {@link #add} would write for a row, without keeping any. */
  int measure(Schema schema, byte[] bytes, int start, int end) {
    int before = beginCounting();
    try {
      add(schema, bytes, start, end, null);
    } catch (UnreadableRecord _) {
      // What it writes until then takes memory too.
    }
    return takeBack(before);
  }

  /** Writes one value for a kind of column, which is {@code UNKNOWN} if it feeds none directly. */
  private void write(Schema schema, ByteBuffer in, int depth, Kind column, Role role) {
    checkRoom(depth);
    switch (schema.getType()) {
      case NULL -> json.writeNull();
      case BOOLEAN -> {
        byte value = in.get();
        check(value == 0 || value == 1, "a boolean is neither 0 nor 1");
        json.writeBoolean(value == 1);
      }
      case INT -> writeInteger(logicalType(schema), readInt(in), column);
      case LONG -> writeInteger(logicalType(schema), readLong(in), column);
      case FLOAT -> FloatText.write(in.getFloat(), column, json);
      case DOUBLE -> writeDouble(logicalType(schema), in.getDouble(), column);
      case STRING -> {
        int start = skip(readLong(in), in);
        writeString(schema, in.array(), start, in.position() - start, column);
      }
      case BYTES -> writeBytes(logicalType(schema), take(readLong(in), in), column);
      case FIXED -> writeBytes(logicalType(schema), take(schema.getFixedSize(), in), column);
      case ENUM -> json.writeString(pick(schema.getEnumSymbols(), in));
      case UNION -> write(pick(schema.getTypes(), in), in, depth + 1, column, role);
      case RECORD -> writeRecord(schema, in, depth, role);
      case ARRAY -> {
        json.writeStartArray();
        forEachItem(in, () -> write(schema.getElementType(), in, depth + 1, column, Role.NESTED));
        json.writeEndArray();
      }
      case MAP -> {
        json.writeStartObject();
        forEachItem(
            in,
            () -> {
              json.writeName(readKey(in));
              write(schema.getValueType(), in, depth + 1, Kind.UNKNOWN, Role.NESTED);
            });
        json.writeEndObject();
      }
    }
  }

  private void writeRecord(Schema schema, ByteBuffer in, int depth, Role role) {
    if (logicalTypes.computeIfAbsent(schema, LogicalType::of) instanceof LogicalType.ScaledRecord) {
      int scale = readInt(in);
      writeDecimal(take(readLong(in), in), scale);
      return;
    }
    json.writeStartObject();
    int start = in.position();
    for (Field field : fields.of(schema, role)) {
      start = field.repeats() ? start : in.position();
      json.writeName(field.name());
      String earlier = ambiguity;
      String earlierDefault = fieldWithDefault;
      keepsNulls |=
          field.isWitness()
              && pick(field.schema().getTypes(), in.position(start)).getType() == Schema.Type.NULL;
      write(field.schema(), in.position(start), depth + 1, field.column(), field.inner());
      ByteBuffer ambiguous = field.ambiguous();
      if (field.inner() != Role.NESTED && field.name().getValue().equals("before")) {
        // Of the old row, at most the key is used.
        ambiguity = earlier;
        fieldWithDefault = earlierDefault;
      } else if (ambiguous != null
          && ambiguous.remaining() <= in.position() - start
          && ambiguous.equals(in.slice(start, ambiguous.remaining()))) {
        fieldWithDefault = field.name().getValue();
      }
    }
    json.writeEndObject();
  }

  private void writeString(Schema schema, byte[] bytes, int start, int length, Kind column) {
    if ((column == Kind.JSON || column == Kind.JSONB)
        && logicalType(schema) instanceof LogicalType.JsonText) {
      String document = new String(bytes, start, length, UTF_8);
      if (document.isEmpty()) {
        // Debezium fills a deleted row with it. In an envelope, a new row's column refuses it.
        ambiguity = rules.debezium() ? ambiguity : "an empty string is no json document";
      } else if (!document.equals(BinaryText.PLACEHOLDER)) {
        checkJson(bytes, start, length);
        json.writeRawValue(document.strip().equals("null") ? JSON_NULL : document);
        return;
      }
    }
    json.writeUTF8String(bytes, start, length);
  }

  private static void checkJson(byte[] bytes, int start, int length) {
    check(Utf8.isValid(bytes, start, start + length), "a string is not valid UTF-8");
    try {
      JsonParser.check(bytes, start, start + length);
    } catch (SqlException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  private LogicalType logicalType(Schema schema) {
    return schema.hasProps()
        ? logicalTypes.computeIfAbsent(schema, LogicalType::of)
        : LogicalType.PLAIN;
  }

  private void writeInteger(LogicalType type, long value, Kind column) {
    if (type instanceof LogicalType.Temporal temporal && !isNumber(column)) {
      String text = temporal.text(value);
      boolean moment =
          column == Kind.DATE || column == Kind.TIMESTAMP || column == Kind.TIMESTAMPTZ;
      json.writeString(moment ? withEra(text) : text);
    } else if (!wroteUnknownUnit(type, value, column)) {
      json.writeNumber(value);
    }
  }

  /** Debezium before 0.10 wrote durations as doubles. */
  private void writeDouble(LogicalType type, double value, Kind column) {
    if (type instanceof LogicalType.Elapsed && !isNumber(column) && Math.abs(value) < 0x1p63) {
      writeInteger(type, Math.round(value), column);
    } else if (!wroteUnknownUnit(type, value, column)) {
      json.writeNumber(value);
    }
  }

  /** Writes a text that an interval refuses, since it would read the bare number as seconds. */
  private boolean wroteUnknownUnit(LogicalType type, Number value, Kind column) {
    if (column == Kind.INTERVAL && type instanceof LogicalType.Unknown(String name)) {
      json.writeString(value + " (in the unit of " + name + ", which is not known)");
      return true;
    }
    return false;
  }

  /** Rewrites a year that ISO 8601 gives a sign, or calls 0, as PostgreSQL reads it. */
  public static String withEra(String iso) {
    if (iso.charAt(0) == '+') {
      return iso.substring(1);
    }
    int dash = iso.startsWith("0000") || iso.charAt(0) == '-' ? iso.indexOf('-', 1) : -1;
    return dash < 0
        ? iso
        : String.format(
            Locale.ROOT, "%04d%s BC", 1 - Long.parseLong(iso, 0, dash, 10), iso.substring(dash));
  }

  private static boolean isNumber(Kind column) {
    return switch (column) {
      case SMALLINT, INTEGER, BIGINT, REAL, DOUBLE, NUMERIC -> true;
      default -> false;
    };
  }

  private void writeBytes(LogicalType type, byte[] bytes, Kind column) {
    switch (column == Kind.BYTEA ? LogicalType.PLAIN : type) {
      case LogicalType.Decimal(int scale) -> writeDecimal(bytes, scale);
      case LogicalType.ScaledBytes _ -> {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        writeDecimal(take(readLong(in), in), readInt(in));
      }
      case LogicalType.Uuid _ -> {
        ByteBuffer halves = ByteBuffer.wrap(bytes);
        json.writeString(new UUID(halves.getLong(), halves.getLong()).toString());
      }
      case LogicalType.CalendarDuration _ -> {
        ByteBuffer in = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        json.writeString(
            Integer.toUnsignedString(in.getInt())
                + " mons "
                + Integer.toUnsignedString(in.getInt())
                + " days "
                + new LogicalType.Elapsed(MILLISECONDS).text(Integer.toUnsignedLong(in.getInt())));
      }
      case LogicalType.Bits(int length) -> writeBits(BitSet.valueOf(bytes), length, column);
      default -> json.writeString("\\x" + HexFormat.of().formatHex(bytes));
    }
  }

  private void writeBits(BitSet bits, int declaredLength, Kind column) {
    // A varying string with no limit declares the largest int.
    int length =
        declaredLength < MAX_BITS ? Math.max(declaredLength, bits.length()) : bits.length();
    check(length < MAX_BITS, "a string of bits is too long");
    StringBuilder digits = new StringBuilder();
    for (int bit = Math.max(length, 1) - 1; bit >= 0; bit--) {
      digits.append(bits.get(bit) ? '1' : '0');
    }
    String text = digits.toString();
    json.writeString(isNumber(column) ? new BigInteger(text, 2).toString() : text);
  }

  private void writeDecimal(byte[] digits, int scale) {
    check(
        digits.length <= MAX_DECIMAL_BYTES && Math.abs((long) scale) <= MAX_DECIMAL_BYTES,
        "a decimal is too long");
    json.writeNumber(new BigDecimal(new BigInteger(digits), scale).toPlainString());
  }
}
