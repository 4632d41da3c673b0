package io.tidemark.connectors.registry;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;

/** Follows a schema's references, since only some registries can resolve them. Calls block. */
final class SchemaReferences {
  private static final int MAX_REFERENCES = 1000;

  private final Function<String, JsonNode> byPath;

  /**
   * A producer of Protobuf has one version of each file, which has all that any importer needs.
   * Avro's bytes go by the first definition of each name.
   */
  private final boolean takesNewest;

  private final Map<String, Integer> versions = new HashMap<>();
  private final Map<String, String> texts = new LinkedHashMap<>();
  private int followed;

  private SchemaReferences(JsonNode entry, Function<String, JsonNode> byPath) {
    this.byPath = byPath;
    takesNewest = SchemaSearch.formatOf(entry).equalsIgnoreCase("PROTOBUF");
  }

  /** Returns the text of a record's schema, after those of all the schemas that it refers to. */
  static List<String> ofRecord(SchemaRegistry registry, JsonNode entry, String context) {
    return new SchemaReferences(entry, path -> SchemaSearch.entry(registry.get(path).join()))
        .textsOf(entry, context);
  }

  /** Does the same for a version that no record needs, and leaves out those that are gone. */
  static List<String> ofVersion(SchemaRegistry registry, JsonNode entry, String context) {
    return new SchemaReferences(entry, registry::bodyIfItExists).textsOf(entry, context);
  }

  private List<String> textsOf(JsonNode entry, String context) {
    collect(entry, context);
    List<String> all = new ArrayList<>(texts.values());
    all.add(entry.path("schema").asString());
    return all;
  }

  private void collect(JsonNode entry, String context) {
    for (JsonNode reference : entry.path("references")) {
      String subject = reference.path("subject").asString();
      String qualified = SchemaSearch.contextOf(subject).isEmpty() ? context + subject : subject;
      int version = reference.path("version").asInt();
      String path = SchemaSearch.versionsOf(qualified) + version;
      String name = reference.path("name").asString(path);
      Integer known = versions.get(name);
      if (known != null && !(takesNewest && version > known)) {
        continue;
      } else if (++followed > MAX_REFERENCES) {
        throw new IllegalStateException("the schema has over " + MAX_REFERENCES + " references");
      }
      versions.put(name, version);
      // Old records outlive the subjects that they were written under.
      JsonNode referred = byPath.apply(path + "?deleted=true");
      collect(referred, SchemaSearch.contextOf(qualified));
      referred.path("schema").stringValueOpt().ifPresent(text -> texts.put(name, text));
    }
  }
}
