package io.tidemark.connectors.json;

import io.tidemark.connectors.decoding.DecodingRules;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/**
 * The optional fields with a default in a struct of Kafka Connect's. The converter replaces all of
 * their NULLs or none, so one null among them shows that the event's defaults are real.
 */
final class NullWitnesses {
  private final Set<String> fields = new HashSet<>();
  private final Map<String, NullWitnesses> structs = new HashMap<>();

  NullWitnesses(JsonNode struct, boolean isOutermost, DecodingRules rules) {
    for (JsonNode field : struct.path("fields")) {
      String name = field.path("field").asString("");
      if (isOptionalWithDefault(field) && rules.provesNullsAreKept(name, isOutermost)) {
        fields.add(name);
      } else if (field.has("fields")) {
        structs.put(name, new NullWitnesses(field, false, rules));
      }
    }
  }

  static boolean isOptionalWithDefault(JsonNode field) {
    return field.path("optional").booleanValue(false) && field.hasNonNull("default");
  }

  boolean anyIsNullIn(JsonValue struct) {
    boolean[] found = {false};
    struct.forEachField((name, value) -> {
      NullWitnesses inner = structs.get(name);
      found[0] |=
          value.isNull() ? fields.contains(name) : inner != null && inner.anyIsNullIn(value);
    });
    return found[0];
  }
}
