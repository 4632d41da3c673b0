package io.tidemark.fuzz;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.connectors.avro.AvroToJson;
import io.tidemark.connectors.registry.UnreadableRecord;
import io.tidemark.types.Utf8;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericFixed;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads bytes as a record with every kind of field. What is accepted must be what Avro reads. */
final class AvroTarget {
  private static final Schema SCHEMA =
      new Schema.Parser()
          .parse(
              """
              {"type": "record", "name": "r", "fields": [{"name": "v", "type": [
                "null", "boolean", "int", "long", "float", "double", "string", "bytes",
                {"type": "enum", "name": "e", "symbols": ["x", "y"]},
                {"type": "fixed", "name": "d", "size": 3, "logicalType": "decimal", "precision": 6, "scale": 2},
                {"type": "record", "name": "times", "fields": [
                  {"name": "day", "type": {"type": "int", "logicalType": "date"}},
                  {"name": "at", "type": {"type": "long", "logicalType": "timestamp-micros"}}]},
                {"type": "array", "items": "r"}, {"type": "map", "values": "r"}, "r"]}]}
              """);
  private static final JsonMapper JSON =
      JsonMapper.builder().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS).build();

  private AvroTarget() {}

  static void check(byte[] input) {
    AvroToJson json = new AvroToJson(List.of());
    try {
      json.add(SCHEMA, input, 0, input.length, null);
    } catch (UnreadableRecord refusal) {
      return;
    }
    // The JSON decoder rejects such an event.
    if (!Utf8.isValid(json.bytes(), 0, json.size())) {
      return;
    }
    try {
      Object theirs =
          new GenericDatumReader<>(SCHEMA)
              .read(null, DecoderFactory.get().binaryDecoder(input, null));
      compare(theirs, JSON.readTree(json.bytes(), 0, json.size()));
    } catch (IOException e) {
      throw new AssertionError("Avro refuses what was accepted", e);
    }
  }

  private static void compare(@Nullable Object theirs, JsonNode ours) {
    switch (theirs) {
      case null -> Target.expectEqual("null", true, ours.isNull());
      case GenericRecord record when record.hasField("v") ->
          compare(record.get("v"), ours.get("v"));
      case GenericRecord times -> {
        Target.expectEqual(
            "date",
            LocalDate.ofEpochDay((Integer) times.get("day")),
            LocalDate.parse(ours.get("day").asString()));
        Target.expectEqual(
            "timestamp",
            Instant.EPOCH.plus((Long) times.get("at"), ChronoUnit.MICROS),
            OffsetDateTime.parse(ours.get("at").asString()).toInstant());
      }
      case List<?> items -> {
        Target.expectEqual("items", items.size(), ours.size());
        IntStream.range(0, items.size()).forEach(i -> compare(items.get(i), ours.get(i)));
      }
      case Map<?, ?> entries -> {
        Target.expectEqual("entries", entries.size(), ours.size());
        entries.forEach((key, value) -> compare(value, ours.get(String.valueOf(key))));
      }
      case ByteBuffer bytes ->
          Target.expectEqual(
              "bytes", "\\x" + ByteBufUtil.hexDump(Unpooled.wrappedBuffer(bytes)), ours.asString());
      case GenericFixed decimal ->
          Target.expectEqual(
              "decimal",
              0,
              new BigDecimal(new BigInteger(decimal.bytes()), 2).compareTo(ours.decimalValue()));
      // Adding zero drops the sign of a zero, which a BigDecimal cannot keep.
      case Float real -> Target.expectEqual("float", real + 0, Float.valueOf(ours.asString()));
      case Double real -> Target.expectEqual("double", real + 0, Double.valueOf(ours.asString()));
      default -> Target.expectEqual("value", theirs.toString(), ours.asString());
    }
  }
}
