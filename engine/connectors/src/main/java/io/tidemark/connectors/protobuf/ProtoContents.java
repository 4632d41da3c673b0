package io.tidemark.connectors.protobuf;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.decoding.Contents;
import io.tidemark.connectors.protobuf.MessageType.Field;
import io.tidemark.connectors.protobuf.MessageType.Label;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The names in a message, in an enum, or in many of either. */
record ProtoContents(
    @Nullable MessageType message, Map<Integer, String> symbols, @Nullable Contents element)
    implements Contents {
  private static Contents of(Field field) {
    Field value = field.label() == Label.MAP ? requireNonNull(field.message()).fields[1] : field;
    Contents one = new ProtoContents(value.message(), value.symbols(), null);
    return field.repeats() ? new ProtoContents(null, Map.of(), one) : one;
  }

  @Override
  public Map<String, Contents> fields() {
    Map<String, Contents> fields = new LinkedHashMap<>();
    if (message != null && message.wellKnown == WellKnown.NONE) {
      for (Field field : message.fields) {
        fields.put(field.name(), of(field));
      }
    }
    return fields;
  }
}
