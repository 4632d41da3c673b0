package io.tidemark.connectors.decoding;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells from a row's schema for which arrays Debezium lacks a placeholder. That depends on the
 * origin's type, which need not be the column's.
 */
public final class ArrayFields {
  /** The schema's parameter for the origin's type, which Debezium adds only if it is told to. */
  public static final String ORIGIN_TYPE = "__debezium.source.column.type";

  private static final Set<String> TEXTS = Set.of("_TEXT", "_VARCHAR", "_BPCHAR");

  private final Map<String, Boolean> lacksPlaceholder = new HashMap<>();

  /**
   * Notes an array by the type and the name, or "", that Kafka Connect has for its elements.
   *
   * @param origin its {@link #ORIGIN_TYPE}, or ""
   */
  public void add(String field, String type, String name, String origin) {
    Boolean lacks =
        switch (name.isEmpty() ? type : name) {
          case "int32",
              "int64",
              "io.debezium.time.Date",
              "org.apache.kafka.connect.data.Date",
              "io.debezium.data.Uuid",
              "io.debezium.data.Json" ->
              false;
          case "string" -> (origin.isEmpty() || TEXTS.contains(origin)) ? null : Boolean.TRUE;
          // These stand for several types, or depend on settings, so the column has to tell.
          case "bytes", "io.debezium.time.IsoDate" -> null;
          default -> true;
        };
    if (lacks != null) {
      lacksPlaceholder.put(field, lacks);
    }
  }

  public boolean anyLacksPlaceholder() {
    return lacksPlaceholder.containsValue(true);
  }

  /** Returns null if the schema does not tell. */
  public @Nullable Boolean lacksPlaceholder(String field) {
    return lacksPlaceholder.get(field);
  }
}
