package io.tidemark.upgrade;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The defaults that releases up to 0.6.0 had for sources' options, where today's are others. The
 * upgrade writes them out, so that an existing source goes on as it did and shows why.
 */
final class OldDefaults {
  private static final Map<String, Map<String, String>> BY_CONNECTOR =
      Map.of(
          "kafka",
          Map.of("on_error", "reject", "missing_fields", "*"),
          "files",
          Map.of("on_error", "reject"),
          "postgres",
          Map.of("ssl_mode", "prefer"));

  private OldDefaults() {}

  static SortedMap<RelationId, Map<String, String>> in(List<Catalog> catalogs) {
    SortedMap<RelationId, Map<String, String>> defaults = new TreeMap<>();
    for (Catalog catalog : catalogs) {
      for (Relation relation : catalog.userRelations()) {
        if (relation instanceof Relation.Source source) {
          Map<String, String> old =
              BY_CONNECTOR.get(source.options().getOrDefault("connector", ""));
          if (old != null) {
            defaults.put(source.id(), new TreeMap<>(old));
          }
        }
      }
    }
    return defaults;
  }
}
