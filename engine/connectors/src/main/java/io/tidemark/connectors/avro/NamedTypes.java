package io.tidemark.connectors.avro;

import java.util.Set;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Rewrites a schema's references of the form {@code {"type": "Name"}} as {@code "Name"}. Registries
 * hold such schemas, which only earlier versions of Avro's parser take.
 */
final class NamedTypes {
  static final JsonMapper JSON =
      JsonMapper.builder().enable(JsonReadFeature.ALLOW_JAVA_COMMENTS).build();
  private static final Set<String> WITHOUT_PARTS =
      Set.of(
          "null", "boolean", "int", "long", "float", "double", "bytes", "string", "enum", "fixed");

  private NamedTypes() {}

  static String withPlainReferences(String schema) {
    return rewritten(JSON.readTree(schema)).toString();
  }

  private static JsonNode rewritten(JsonNode schema) {
    if (schema instanceof ArrayNode union) {
      for (int branch = 0; branch < union.size(); branch++) {
        union.set(branch, rewritten(union.get(branch)));
      }
    } else if (schema.path("type").isString()) {
      String type = schema.path("type").asString();
      switch (type) {
        case "record", "error" -> schema.path("fields").forEach(field -> rewrite(field, "type"));
        case "array" -> rewrite(schema, "items");
        case "map" -> rewrite(schema, "values");
        default -> {
          return WITHOUT_PARTS.contains(type) ? schema : schema.path("type");
        }
      }
    }
    return schema;
  }

  private static void rewrite(JsonNode holder, String name) {
    if (holder instanceof ObjectNode object && object.has(name)) {
      object.set(name, rewritten(object.get(name)));
    }
  }
}
