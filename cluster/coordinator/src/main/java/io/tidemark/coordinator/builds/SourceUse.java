package io.tidemark.coordinator.builds;

import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.ColumnUses;
import io.tidemark.plan.catalog.LateEvents;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.ViewOptions;
import io.tidemark.plan.catalog.Watermark;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.types.RelationId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What a view takes from one source, itself or through other views.
 *
 * @param from the earliest offsets that it counts
 */
record SourceUse(
    Catalog catalog,
    Relation.View view,
    Relation.Source source,
    SourceProgress progress,
    long[] from) {
  boolean skipsLateEvents() {
    return readers().stream().anyMatch(LateEvents::areSkippedBy);
  }

  boolean closesRows() {
    return readers().stream().anyMatch(reader -> ViewOptions.emitOnClose(reader.options()));
  }

  /** Returns the names of the source's columns on which the view's rows may depend. */
  Set<String> columns() {
    List<RelationId> readers = readers().stream().map(Relation::id).toList();
    Set<String> names = new HashSet<>();
    for (ColumnUses.Use use : ColumnUses.of(new Rel.Scan(view.id(), view.types()), catalog, true)) {
      if (use.holder().equals(source.id()) || readers.contains(use.holder())) {
        names.add(use.column());
      }
    }
    names.addAll(keyColumns());
    Watermark watermark = Watermark.of(source);
    if (watermark != null && skipsLateEvents()) {
      names.add(source.columns().get(watermark.column()).name());
    }
    return names;
  }

  Set<String> keyColumns() {
    return Set.copyOf(
        source.primaryKey().stream().map(key -> source.columns().get(key).name()).toList());
  }

  private List<Relation.View> readers() {
    return catalog
        .views()
        .filter(each -> catalog.inputs().needs(view.id(), each.id()))
        .filter(each -> each.reads().contains(source.id()))
        .toList();
  }
}
