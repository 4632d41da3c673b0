package io.tidemark.systemtests.cases;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.EncoderFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Has Avro's own writer encode plain JSON. Bytes are hexadecimal, a missing field is null, and a
 * union takes its first branch that suits the value.
 */
final class AvroValues {
  private AvroValues() {}

  static void write(String schemaText, String json, OutputStream out) throws IOException {
    Schema schema = new Schema.Parser().parse(schemaText);
    new GenericDatumWriter<>(schema)
        .write(
            datum(schema, JsonMapper.shared().readTree(json)),
            EncoderFactory.get().directBinaryEncoder(out, null));
  }

  private static @Nullable Object datum(Schema schema, JsonNode value) {
    return switch (schema.getType()) {
      case NULL -> null;
      case BOOLEAN -> value.asBoolean();
      case INT -> value.asInt();
      case LONG -> value.asLong();
      case FLOAT -> Float.valueOf(value.asString());
      case DOUBLE -> Double.valueOf(value.asString());
      case STRING -> value.asString();
      case BYTES -> ByteBuffer.wrap(HexFormat.of().parseHex(value.asString()));
      case FIXED -> new GenericData.Fixed(schema, HexFormat.of().parseHex(value.asString()));
      case ENUM -> new GenericData.EnumSymbol(schema, value.asString());
      case ARRAY -> value.valueStream().map(item -> datum(schema.getElementType(), item)).toList();
      case MAP -> {
        Map<String, @Nullable Object> map = new LinkedHashMap<>();
        value.forEachEntry((name, item) -> map.put(name, datum(schema.getValueType(), item)));
        yield map;
      }
      case RECORD -> {
        GenericData.Record record = new GenericData.Record(schema);
        for (Schema.Field field : schema.getFields()) {
          record.put(field.pos(), datum(field.schema(), value.path(field.name())));
        }
        yield record;
      }
      case UNION ->
          datum(
              schema.getTypes().stream()
                  .filter(type -> suits(type, value))
                  .findFirst()
                  .orElseThrow(),
              value);
    };
  }

  private static boolean suits(Schema branch, JsonNode value) {
    return switch (branch.getType()) {
      case NULL -> value.isNull() || value.isMissingNode();
      case BOOLEAN -> value.isBoolean();
      case INT, LONG -> value.isIntegralNumber();
      case FLOAT, DOUBLE -> value.isNumber();
      case STRING, BYTES, FIXED, ENUM -> value.isString();
      case ARRAY -> value.isArray();
      case MAP, RECORD, UNION -> value.isObject();
    };
  }
}
