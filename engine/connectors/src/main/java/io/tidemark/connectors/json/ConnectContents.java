package io.tidemark.connectors.json;

import io.tidemark.connectors.decoding.Contents;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The names in a value of one of Kafka Connect's schemas. */
record ConnectContents(JsonNode schema) implements Contents {
  @Override
  public Map<String, Contents> fields() {
    Map<String, Contents> fields = new LinkedHashMap<>();
    for (JsonNode field : schema.path("fields")) {
      fields.put(field.path("field").asString(""), new ConnectContents(field));
    }
    return fields;
  }

  @Override
  public Map<Integer, String> symbols() {
    return Map.of();
  }

  @Override
  public @Nullable Contents element() {
    JsonNode element = schema.has("items") ? schema.get("items") : schema.get("values");
    return element == null ? null : new ConnectContents(element);
  }
}
