package io.tidemark.query.planning;

import io.tidemark.dataflow.compiler.StoredLayouts;
import io.tidemark.dataflow.exchange.Distribution;
import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.graph.ViewGraph;
import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.dataflow.schedule.Route;
import io.tidemark.dataflow.schedule.StageSchedule;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.List;

/** Describes how a view is kept up to date, and how its rows can be found. */
public final class ViewExplanation {
  private ViewExplanation() {}

  /** Returns the lines for a view, which need not be in the catalog. */
  public static List<String> of(Relation.View view, Catalog catalog) {
    boolean exists = view.graph() != null;
    Catalog with = exists ? catalog : catalog.adding(view);
    RelationId id = exists ? view.id() : with.userRelations().getLast().id();
    StageSchedule schedule = new StageSchedule(with, 1);
    List<String> lines = new ArrayList<>();
    for (StageSchedule.Task task : schedule.tasks()) {
      if (task.view().equals(id)) {
        lines.add("Stage %d: %s".formatted(task.stage(), nameOf(task.graph(), task.index())));
        schedule.routes().stream()
            .filter(route -> route.task().number() == task.number())
            .forEach(route ->
                lines.add("  from %s, %s".formatted(originOf(route, with), travelOf(route))));
      }
    }
    lines.add(storageOf(StoredLayouts.of(with, id)));
    return lines;
  }

  private static String nameOf(ViewGraph graph, int node) {
    return "%s #%d".formatted(graph.nodes().get(node).displayName(), graph.tags().get(node).id());
  }

  private static String originOf(Route route, Catalog catalog) {
    return switch (route.edge().origin()) {
      case Edge.Events(RelationId source) -> "events of " + catalog.get(source).name();
      case Edge.Stored(RelationId relation) -> "changes of " + catalog.get(relation).name();
      case Edge.Once _ -> "constant rows";
      case Edge.Failures _ -> "rows that fail";
      case Edge.Upstream(int node) -> nameOf(route.task().graph(), node);
    };
  }

  private static String travelOf(Route route) {
    if (route.direct()) {
      return "in place";
    }
    String how =
        switch (route.input().placement()) {
          case Distribution.ByColumns(List<Integer> columns) ->
              columns.isEmpty() ? "sent to one shard" : "exchanged by key";
          case Distribution.Scattered _, Distribution.Unmoved _ -> "spread over all shards";
          case Distribution.Everywhere _ -> "sent to all shards";
          case Distribution.Banded _ -> "exchanged by key";
          case Distribution.Funnelled _ -> "spread over a few shards";
        };
    return route.task().node() instanceof OperatorNode.Grouping ? "combined and " + how : how;
  }

  private static String shardsOf(StoredLayout layout, List<String> key) {
    int length = layout.bandKeyLength();
    if (length > key.size()) {
      return "in all shards";
    }
    String place = layout.bands() == null ? "shard" : "band";
    return length == 0
        ? "in one " + place
        : "in the %s of %s".formatted(place, String.join(", ", key.subList(0, length)));
  }

  private static String storageOf(StoredLayout layout) {
    List<String> key =
        layout.keyColumns().stream()
            .map(column -> layout.relation().columns().get(column).name())
            .toList();
    return "Stored "
        + shardsOf(layout, key)
        + (key.isEmpty()
            ? ""
            : (layout.table().ordered() ? ", ordered by " : ", keyed by ")
                + String.join(", ", key));
  }
}
