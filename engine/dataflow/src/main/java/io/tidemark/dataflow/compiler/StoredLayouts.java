package io.tidemark.dataflow.compiler;

import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.LateEvents;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SkippedRows;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.RelationId;
import java.util.Optional;

/** Finds a relation's layout, through its graph if it has one. */
public final class StoredLayouts {
  private StoredLayouts() {}

  public static StoredLayout of(Catalog catalog, RelationId relation) {
    return switch (catalog.get(relation)) {
      case Relation.View view -> StoredLayout.of(new ViewGraphs(catalog).of(view));
      case Relation.Table table -> of(table);
      case Relation.SourceTable table -> StoredLayout.of(ViewGraphs.of(table));
      case Relation.Source source when Upserts.feed(source) ->
          StoredLayout.of(ViewGraphs.of(source));
      case Relation.Source _, Relation.Virtual _, Relation.PlainView _, Relation.SqlFunction _ ->
          throw new InvariantViolation("relation %s is not stored".formatted(relation));
    };
  }

  public static StoredLayout of(Relation.Table table) {
    Optional<RelationId> skippingView = SkippedRows.viewOf(table.id());
    if (skippingView.isPresent()) {
      RelationId owner = skippingView.get();
      return StoredLayout.of(
          table.equals(LateEvents.of(owner))
              ? ViewGraphs.lateEventsOf(owner)
              : ViewGraphs.skippedRowsOf(owner));
    }
    return StoredLayout.ofWritten(table);
  }
}
