package io.tidemark.connectors;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.types.Column;
import io.tidemark.types.RelationId;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Builds definitions of sources. */
public final class Sources {
  private Sources() {}

  /** Takes options as {@code name=value}, with spaces between. */
  public static Relation.Source source(List<Column> columns, String options) {
    Map<String, String> parsed = new HashMap<>();
    for (String option : options.split(" ", -1)) {
      String[] parts = option.split("=", 2);
      parsed.put(parts[0], parts[1]);
    }
    return new Relation.Source(
        new RelationId(100), RelationHeader.inPublic("s"), columns, List.of(), parsed, false);
  }

  public static BitSet allColumns(Relation.Source source) {
    BitSet columns = new BitSet();
    columns.set(0, source.columns().size());
    return columns;
  }
}
