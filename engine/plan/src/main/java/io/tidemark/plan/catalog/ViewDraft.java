package io.tidemark.plan.catalog;

import io.tidemark.plan.Rel;
import io.tidemark.plan.SortKey;
import io.tidemark.plan.StoredGraph;
import io.tidemark.types.Column;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The components of a {@link Relation.View}, for making a copy that differs in a few. */
final class ViewDraft {
  RelationId id;
  String name;
  List<Column> columns;
  Definition definition;
  Rel plan;
  Map<String, String> options;
  List<SortKey> indexKey;
  boolean building;
  Map<RelationId, List<Long>> starts;
  int layoutVersion;
  @Nullable KeptState inheritance;
  List<ColumnDefault> defaults;
  @Nullable StoredGraph graph;
  List<Defect> defects;
  List<Integer> oldOperators;

  ViewDraft(Relation.View view) {
    id = view.id();
    name = view.name();
    columns = view.columns();
    definition = view.definition();
    plan = view.plan();
    options = view.options();
    indexKey = view.indexKey();
    building = view.building();
    starts = view.starts();
    layoutVersion = view.layoutVersion();
    inheritance = view.inheritance();
    defaults = view.defaults();
    graph = view.graph();
    defects = view.defects();
    oldOperators = view.oldOperators();
  }

  Relation.View view() {
    return new Relation.View(
        id,
        name,
        columns,
        definition,
        plan,
        options,
        indexKey,
        building,
        starts,
        layoutVersion,
        inheritance,
        defaults,
        graph,
        defects,
        oldOperators);
  }
}
