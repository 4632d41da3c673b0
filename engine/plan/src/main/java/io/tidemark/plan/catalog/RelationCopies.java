package io.tidemark.plan.catalog;

import io.tidemark.plan.Rels;
import io.tidemark.plan.StoredGraph;
import io.tidemark.plan.catalog.Relation.PlainView;
import io.tidemark.plan.catalog.Relation.Source;
import io.tidemark.plan.catalog.Relation.SourceTable;
import io.tidemark.plan.catalog.Relation.SqlFunction;
import io.tidemark.plan.catalog.Relation.Table;
import io.tidemark.plan.catalog.Relation.View;
import io.tidemark.plan.catalog.Relation.Virtual;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The changes that apply to a {@link Relation} of any kind, and what each kind makes of them. */
final class RelationCopies {
  private RelationCopies() {}

  static Relation under(Relation relation, RelationHeader header) {
    return switch (relation) {
      case Source source -> source.withHeader(header);
      case Table table -> table.withHeader(header);
      case SourceTable table -> table.withHeader(header);
      case View view -> view.withHeader(header);
      case PlainView view -> view.withHeader(header);
      case SqlFunction function -> function.withHeader(header);
      case Virtual table -> table.withHeader(header);
    };
  }

  static Relation renamed(Relation relation, QualifiedName name) {
    RelationHeader header = relation.header().withName(name);
    return switch (relation) {
      case Source source ->
          source
              .withHeader(header)
              .withFormerNames(
                  Stream.concat(source.formerNames().stream(), Stream.of(source.name()))
                      .distinct()
                      .toList());
      case SqlFunction function when !name.name().equals(function.qualifiedName().name()) ->
          throw SqlException.unsupported("renaming a function");
      case Table _, SourceTable _, View _, PlainView _, SqlFunction _, Virtual _ ->
          under(relation, header);
    };
  }

  static Relation renumbered(Relation relation, UnaryOperator<RelationId> ids) {
    RelationId id = ids.apply(relation.id());
    return switch (relation) {
      case Source source -> source.withId(id);
      case Table table -> table.withId(id);
      case SourceTable table -> table.withId(id).withSource(ids.apply(table.source()));
      case View view -> {
        KeptState kept = view.inheritance();
        StoredGraph graph = view.graph();
        yield view.with()
            .id(id)
            .definition(view.definition().renumbered(ids))
            .plan(Rels.rescanned(view.plan(), ids))
            .inheritance(kept == null ? null : kept.renumbered(ids))
            .graph(graph == null ? null : graph.renumbered(ids))
            .build();
      }
      case PlainView view -> view.withId(id).withDefinition(view.definition().renumbered(ids));
      case SqlFunction function ->
          function.withId(id).withDefinition(function.definition().renumbered(ids));
      case Virtual table -> table.withId(id);
    };
  }

  static Relation hidden(Relation relation, boolean building) {
    return switch (relation) {
      case Source source -> source.withBuilding(building);
      case Table table -> table.withBuilding(building);
      case SourceTable table -> table.withBuilding(building);
      case View view -> view.withBuilding(building);
      case PlainView view -> view.withBuilding(building);
      case SqlFunction function -> function.withBuilding(building);
      case Virtual _ -> relation;
    };
  }

  static Relation marked(Relation relation, List<Defect> defects) {
    return switch (relation) {
      case Source source -> source.withDefects(defects);
      case View view -> view.withDefects(defects);
      case PlainView view -> view.withDefects(defects);
      case SqlFunction function -> function.withDefects(defects);
      case Table _, SourceTable _, Virtual _ -> relation;
    };
  }
}
