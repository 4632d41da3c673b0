package io.tidemark.connectors.protobuf;

import io.tidemark.connectors.registry.SchemaLanguage;
import io.tidemark.connectors.registry.SchemaRegistry;
import io.tidemark.connectors.registry.SchemaSearch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/**
 * Reads Protobuf's schemas, along with the other versions of their subjects, which tell of renames.
 */
public final class ProtobufLanguage implements SchemaLanguage<ProtoSchema> {
  private static final int MAX_VERSIONS = 1000;

  private final SchemaRegistry registry;
  private final Map<String, FieldNumbers> byPath = new ConcurrentHashMap<>();

  public ProtobufLanguage(SchemaRegistry registry) {
    this.registry = registry;
  }

  @Override
  public String name() {
    return "Protobuf";
  }

  @Override
  public Supplier<ProtoSchema> parserOf(List<String> texts, String subject, boolean ofKey) {
    String prefix = SchemaSearch.versionsOf(subject);
    JsonNode numbers = registry.bodyIfServed(prefix.replaceFirst("/$", "?deleted=true"));
    List<FieldNumbers> versions = new ArrayList<>();
    for (int i = Math.max(0, numbers.size() - MAX_VERSIONS); i < numbers.size(); i++) {
      String path = prefix + numbers.path(i).asInt(0) + "?deleted=true";
      FieldNumbers version = byPath.get(path);
      if (version == null) {
        version = new FieldNumbers(registry.bodyIfServed(path).path("schema").stringValue(""));
        byPath.put(path, version);
      }
      versions.add(version);
    }
    return () -> new ProtoSchema(texts, versions);
  }
}
