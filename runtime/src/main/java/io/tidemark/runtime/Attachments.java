package io.tidemark.runtime;

import java.util.List;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;

/** The large byte arrays of one message. Its encoding holds their positions in this list. */
record Attachments(List<byte[]> arrays) {
  private static final int LARGE_BYTES = 2048;

  static final class Writer extends ValueSerializer<byte[]> {
    @Override
    public void serialize(byte[] bytes, JsonGenerator out, SerializationContext context) {
      if (bytes.length >= LARGE_BYTES
          && context.getAttribute(Attachments.class) instanceof Attachments(var arrays)) {
        out.writeNumber(arrays.size());
        arrays.add(bytes);
      } else {
        out.writeBinary(bytes);
      }
    }
  }

  static final class Reader extends ValueDeserializer<byte[]> {
    @Override
    public byte[] deserialize(JsonParser in, DeserializationContext context) {
      if (in.hasToken(JsonToken.VALUE_NUMBER_INT)
          && context.getAttribute(Attachments.class) instanceof Attachments(var arrays)) {
        return arrays.get(in.getIntValue());
      }
      return in.getBinaryValue();
    }
  }
}
