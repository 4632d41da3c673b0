package io.tidemark.router;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import org.jspecify.annotations.Nullable;

/**
 * The source that had a name when a wait began. Its namesake's position would end the wait early.
 */
final class AwaitedSource {
  private final String name;
  private @Nullable RelationId id;

  AwaitedSource(String name) {
    this.name = name;
  }

  Relation.Source in(EpochSnapshot epoch) {
    if (id == null) {
      id = epoch.source(name).id();
    }
    if (epoch.catalog().find(id).orElse(null) instanceof Relation.Source source) {
      return source;
    }
    throw new SqlException(
        SqlState.UNDEFINED_TABLE, "source \"%s\" was dropped during the wait".formatted(name));
  }
}
