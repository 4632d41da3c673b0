package io.tidemark.query.planning;

import io.tidemark.dataflow.compiler.StoredLayouts;
import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.types.RelationId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The stored layouts of one catalog, each worked out once. It belongs to one thread. */
final class Layouts {
  private final Catalog catalog;
  private final Map<RelationId, StoredLayout> known = new HashMap<>();

  Layouts(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Returns a relation's layout, unless its rows are not stored. */
  Optional<StoredLayout> of(RelationId relation) {
    return switch (catalog.get(relation)) {
      case Relation.Virtual _, Relation.PlainView _, Relation.SqlFunction _ -> Optional.empty();
      case Relation.Source source when !Upserts.feed(source) -> Optional.empty();
      case Relation.Source _, Relation.SourceTable _, Relation.Table _, Relation.View _ ->
          Optional.of(known.computeIfAbsent(relation, id -> StoredLayouts.of(catalog, id)));
    };
  }

  List<StoredLayout> ofIndexes(RelationId relation) {
    return catalog.indexesOf(relation).stream().flatMap(index -> of(index.id()).stream()).toList();
  }
}
