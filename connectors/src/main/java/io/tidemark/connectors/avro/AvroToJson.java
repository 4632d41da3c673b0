package io.tidemark.connectors.avro;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.ZoneOffset.UTC;

import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.WeakHashMap;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.io.SerializedString;
import tools.jackson.core.json.JsonFactory;

/**
 * Collects Avro values as JSON texts, with logical types spelled as PostgreSQL reads them. It reads
 * the bytes in place, since Avro's own reader allocates whatever length a damaged record claims.
 */
@SuppressWarnings("ByteBufferBackingArray") // Each buffer wraps a whole array.
public final class AvroToJson {
  private static final JsonFactory JSON = JsonFactory.builder().rootValueSeparator("").build();
  private static final int MAX_DEPTH = 100;
  private static final int MAX_BYTES = 32 << 20;
  private static final int MAX_DECIMAL_BYTES = 1024;
  private static final int MAX_INT_BYTES = 5;
  private static final int MAX_LONG_BYTES = 10;

  private final Map<Schema, SerializedString[]> fieldNames = new WeakHashMap<>();
  private Text text = new Text();
  private JsonGenerator json = JSON.createGenerator(ObjectWriteContext.empty(), text);

  public int size() {
    return text.size();
  }

  /** Returns the texts so far, at the start of an array. */
  public byte[] bytes() {
    return text.array();
  }

  public void clear() {
    if (text.array().length > MAX_BYTES / 8) {
      text = new Text();
      json = JSON.createGenerator(ObjectWriteContext.empty(), text);
    }
    text.reset();
  }

  public void addAsItIs(byte[] bytes, int start, int length) {
    text.write(bytes, start, length);
  }

  /** Adds the value that takes exactly these bytes. */
  public void add(Schema schema, byte[] bytes, int start, int end) throws UnreadableAvro {
    ByteBuffer in = ByteBuffer.wrap(bytes, start, end - start).order(ByteOrder.LITTLE_ENDIAN);
    try {
      write(schema, in, 0);
      check(!in.hasRemaining(), "bytes follow its end");
      json.flush();
    } catch (BufferUnderflowException
        | IllegalArgumentException
        | ArithmeticException
        | DateTimeException
        | JacksonException e) {
      json = JSON.createGenerator(ObjectWriteContext.empty(), text);
      throw new UnreadableAvro(
          "it does not fit its schema %s: %s"
              .formatted(
                  schema.getName(), e.getMessage() == null ? "it ends early" : e.getMessage()));
    }
  }

  private void write(Schema schema, ByteBuffer in, int depth) {
    check(depth < MAX_DEPTH && text.size() < MAX_BYTES, "it is too deep or too large");
    switch (schema.getType()) {
      case NULL -> json.writeNull();
      case BOOLEAN -> {
        byte value = in.get();
        check(value == 0 || value == 1, "a boolean is neither 0 nor 1");
        json.writeBoolean(value == 1);
      }
      case INT -> writeInteger(schema.getLogicalType(), readInt(in));
      case LONG -> writeInteger(schema.getLogicalType(), readLong(in));
      case FLOAT -> json.writeNumber(in.getFloat());
      case DOUBLE -> json.writeNumber(in.getDouble());
      case STRING -> {
        int start = skip(readLong(in), in);
        json.writeUTF8String(in.array(), start, in.position() - start);
      }
      case BYTES -> writeBytes(schema.getLogicalType(), take(readLong(in), in));
      case FIXED -> writeBytes(schema.getLogicalType(), take(schema.getFixedSize(), in));
      case ENUM -> json.writeString(pick(schema.getEnumSymbols(), in));
      case UNION -> write(pick(schema.getTypes(), in), in, depth + 1);
      case RECORD -> {
        json.writeStartObject();
        SerializedString[] names = fieldNames.computeIfAbsent(schema, AvroToJson::encodeNames);
        for (Schema.Field field : schema.getFields()) {
          json.writeName(names[field.pos()]);
          write(field.schema(), in, depth + 1);
        }
        json.writeEndObject();
      }
      case ARRAY -> {
        json.writeStartArray();
        forEachItem(in, () -> write(schema.getElementType(), in, depth + 1));
        json.writeEndArray();
      }
      case MAP -> {
        json.writeStartObject();
        forEachItem(
            in,
            () -> {
              json.writeName(readKey(in));
              write(schema.getValueType(), in, depth + 1);
            });
        json.writeEndObject();
      }
    }
  }

  private static SerializedString[] encodeNames(Schema record) {
    return record.getFields().stream()
        .map(field -> new SerializedString(field.name()))
        .toArray(SerializedString[]::new);
  }

  private void writeInteger(@Nullable LogicalType type, long value) {
    Object moment =
        switch (type == null ? "" : type.getName()) {
          case "date" -> LocalDate.ofEpochDay(value);
          case "time-millis" -> LocalTime.MIDNIGHT.plus(value, ChronoUnit.MILLIS);
          case "time-micros" -> LocalTime.MIDNIGHT.plus(value, ChronoUnit.MICROS);
          case "timestamp-millis", "local-timestamp-millis" -> Instant.ofEpochMilli(value);
          case "timestamp-micros", "local-timestamp-micros" ->
              Instant.EPOCH.plus(value, ChronoUnit.MICROS);
          case "timestamp-nanos", "local-timestamp-nanos" -> Instant.EPOCH.plusNanos(value);
          default -> null;
        };
    if (moment == null) {
      json.writeNumber(value);
    } else if (moment instanceof Instant instant) {
      // An instant's own text takes several times as long to make.
      json.writeString(LocalDateTime.ofInstant(instant, UTC) + "Z");
    } else {
      json.writeString(moment.toString());
    }
  }

  private void writeBytes(@Nullable LogicalType type, byte[] bytes) {
    if (type instanceof LogicalTypes.Decimal decimal) {
      check(
          bytes.length <= MAX_DECIMAL_BYTES && decimal.getScale() <= MAX_DECIMAL_BYTES,
          "a decimal is too long");
      json.writeNumber(new BigDecimal(new BigInteger(bytes), decimal.getScale()).toPlainString());
    } else if (type instanceof LogicalTypes.Uuid) {
      ByteBuffer halves = ByteBuffer.wrap(bytes);
      json.writeString(new UUID(halves.getLong(), halves.getLong()).toString());
    } else {
      json.writeString("\\x" + HexFormat.of().formatHex(bytes));
    }
  }

  private static void forEachItem(ByteBuffer in, Runnable item) {
    for (long count = readLong(in); count != 0; count = readLong(in)) {
      if (count < 0) {
        check(readLong(in) >= 0, "a block has a negative size");
      }
      for (long left = Math.absExact(count); left > 0; left--) {
        item.run();
      }
    }
  }

  private static String readKey(ByteBuffer in) {
    byte[] key = take(readLong(in), in);
    String name = new String(key, UTF_8);
    check(Arrays.equals(key, name.getBytes(UTF_8)), "a map's key is not valid UTF-8");
    return name;
  }

  private static <T> T pick(List<T> choices, ByteBuffer in) {
    int index = readInt(in);
    check(index >= 0 && index < choices.size(), "a union or an enum has no such choice");
    return choices.get(index);
  }

  private static int readInt(ByteBuffer in) {
    int start = in.position();
    long value = readLong(in);
    check(
        value == (int) value && in.position() - start <= MAX_INT_BYTES, "an int has over 32 bits");
    return (int) value;
  }

  private static long readLong(ByteBuffer in) {
    int start = in.position();
    long value = ByteUtils.readVarlong(in);
    check(
        in.position() - start < MAX_LONG_BYTES || in.get(in.position() - 1) <= 1,
        "a long has over 64 bits");
    return value;
  }

  private static byte[] take(long length, ByteBuffer in) {
    int start = skip(length, in);
    return Arrays.copyOfRange(in.array(), start, in.position());
  }

  /** Moves past some bytes, and returns where they start. */
  private static int skip(long length, ByteBuffer in) {
    check(length >= 0 && length <= in.remaining(), "it ends early");
    int start = in.position();
    in.position(start + (int) length);
    return start;
  }

  private static void check(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }

  private static final class Text extends ByteArrayOutputStream {
    byte[] array() {
      return buf;
    }
  }
}
