package io.tidemark.dataflow.compiler;

import io.tidemark.dataflow.exchange.Distribution;
import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.graph.GraphCodec;
import io.tidemark.dataflow.graph.NodeInput;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.graph.OperatorTag;
import io.tidemark.dataflow.graph.Optimization;
import io.tidemark.dataflow.graph.PhysicalGraph;
import io.tidemark.dataflow.graph.Traits;
import io.tidemark.dataflow.graph.ViewGraph;
import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.plan.Expr;
import io.tidemark.plan.StoredGraph;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.KeptState;
import io.tidemark.plan.catalog.LateEvents;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SkippedRows;
import io.tidemark.plan.catalog.SystemRelations;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.plan.catalog.Watermark;
import io.tidemark.plan.upstream.TableChanges;
import io.tidemark.storage.TableId;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the graphs of one catalog's relations. It reads the stored ones, and compiles only the
 * views of a statement that has yet to be submitted.
 */
public final class ViewGraphs {
  private final Catalog catalog;
  private final int shardCount;
  private final Map<RelationId, ViewGraph> running = new HashMap<>();
  private final Map<RelationId, PhysicalGraph> physical = new HashMap<>();
  private final Set<RelationId> reused = new HashSet<>();

  /** Compiles for any number of shards, which is enough to learn what views store. */
  public ViewGraphs(Catalog catalog) {
    this(catalog, 1);
  }

  public ViewGraphs(Catalog catalog, int shardCount) {
    this.shardCount = shardCount;
    this.catalog = catalog;
  }

  /** Takes over the graphs of the users' views that an earlier catalog has in just the same way. */
  public void reuse(ViewGraphs earlier) {
    Set<RelationId> unchanged = new HashSet<>();
    for (Relation relation : catalog.userRelations()) {
      PhysicalGraph loaded = earlier.physical.get(relation.id());
      if (loaded != null
          && relation instanceof Relation.View view
          && loadsAlike(view, earlier.catalog)) {
        physical.put(view.id(), loaded);
      }
      if (!relation.building()
          && earlier.catalog.find(relation.id()).filter(relation::equals).isPresent()
          && (!(relation instanceof Relation.View view) || unchanged.containsAll(view.reads()))) {
        unchanged.add(relation.id());
        ViewGraph graph = earlier.running.get(relation.id());
        if (graph != null) {
          running.put(relation.id(), graph);
          reused.add(relation.id());
        }
      }
    }
  }

  /** That also holds while a view is being built, and when it is published. */
  private boolean loadsAlike(Relation.View view, Catalog earlier) {
    return view.graph() != null
        && earlier.find(view.id()).orElse(null) instanceof Relation.View old
        && view.graph().equals(old.graph())
        && Stream.concat(Stream.of(view.id()), view.reads().stream())
            .allMatch(id ->
                earlier
                    .find(id)
                    .map(Relation::types)
                    .equals(catalog.find(id).map(Relation::types)));
  }

  public boolean isReused(RelationId view) {
    return reused.contains(view);
  }

  /**
   * Returns a view's graph as it runs.
   *
   * @throws SqlException if the plan cannot be kept up to date
   */
  public ViewGraph of(Relation.View view) {
    ViewGraph graph = running.get(view.id());
    if (graph == null) {
      graph =
          view.id().equals(SystemRelations.REJECTED_EVENTS.id())
              ? rejectedEvents()
              : SinkGraphs.withReplacedInput(physical(view).running(view), catalog, this);
      running.put(view.id(), graph);
    }
    return graph;
  }

  /** Returns a view's graph as it is stored, or would be. */
  public PhysicalGraph physical(Relation.View view) {
    PhysicalGraph graph = physical.get(view.id());
    if (graph == null) {
      StoredGraph stored = view.graph();
      graph =
          stored == null ? compile(view, Optimization.ALL) : GraphCodec.load(view, stored, catalog);
      physical.put(view.id(), graph);
    }
    return graph;
  }

  /** Compiles a view over this catalog's relations. It need not be one of them. */
  public PhysicalGraph compile(Relation.View view, List<Optimization> optimizations) {
    return new ViewCompiler(view, this, shardCount, optimizations).compile();
  }

  /** Returns the key of the view that a new version replaces, if there is one. */
  Optional<InheritedKey> inheritedKeyOf(Relation.View view) {
    if (view.isOfEarlierRelease()
        || !(catalog.find(view.qualifiedName()).orElse(null) instanceof Relation.View old)
        || old.graph() == null) {
      return Optional.empty();
    }
    try {
      return Optional.of(new InheritedKey(of(old)));
    } catch (IllegalStateException _) {
      // A replacement is the way to mend a view whose graph no longer loads.
      return Optional.empty();
    }
  }

  /** Returns the node of the replaced view whose state a new version's node keeps, if any. */
  @Nullable OperatorNode keptBy(Relation.View view, int node) {
    KeptState state = view.inheritance();
    return state != null
            && catalog.find(state.predecessor()).orElse(null) instanceof Relation.View old
        ? state.of(node).map(kept -> physical(old).nodes().get(kept.earlierOperator())).orElse(null)
        : null;
  }

  Relation relation(RelationId id) {
    return catalog.get(id);
  }

  Slices slices() {
    return new Slices(catalog, this, shardCount);
  }

  /** Returns the tags of a view's operators, or none if it is gone. */
  List<OperatorTag> tagsOf(RelationId id) {
    return catalog.find(id).orElse(null) instanceof Relation.View view
        ? of(view).tags()
        : List.of();
  }

  private static ViewGraph rejectedEvents() {
    Relation.View view = SystemRelations.REJECTED_EVENTS;
    NodeInput input =
        new NodeInput(
            List.of(events(SystemRelations.REJECTIONS, view.types())),
            new Distribution.Scattered());
    return new ViewGraph(
        view,
        new OperatorNode.Appending(
            input,
            new TableId(view.id(), ViewGraph.STORED_PART, false),
            new TableId(view.id(), ViewGraph.FIRST_OPERATOR_PART, false)),
        input.traits());
  }

  /** Returns the graphs that keep a relation's rows, if the dataflow keeps them. */
  public Stream<ViewGraph> maintaining(Relation relation) {
    return switch (relation) {
      case Relation.View view when SkippedRows.areKept(view) ->
          Stream.of(of(view), skippedRowsOf(view.id()));
      case Relation.View view -> Stream.of(of(view));
      case Relation.SourceTable table -> Stream.of(of(table));
      case Relation.Source source when Upserts.feed(source) -> Stream.of(of(source));
      case Relation.Source source when Watermark.isIn(source) ->
          Stream.of(lateEventsOf(source.id()));
      default -> Stream.empty();
    };
  }

  /** Returns the graph of an upsert source. */
  public static ViewGraph of(Relation.Source source) {
    Distribution byKey = new Distribution.ByColumns(source.primaryKey());
    int width = source.columns().size();
    Edge all = events(source, Upserts.eventTypes(source));
    Expr endsSnapshot =
        ExprTrees.predicate(
            "=",
            new Expr.ColumnRef(width + Upserts.ENDS_SNAPSHOT, SqlType.BIGINT),
            new Expr.Literal("1", SqlType.BIGINT));
    Edge snapshotEnds =
        all.with(rows ->
            rows.filter(endsSnapshot)
                .select(List.of(width + Upserts.TIME_MILLIS, width + Upserts.NOTE)));
    OperatorNode node =
        new OperatorNode.Upserting(
            new NodeInput(List.of(all), byKey),
            new NodeInput(List.of(snapshotEnds), new Distribution.Everywhere()),
            new TableId(source.id(), ViewGraph.STORED_PART, false),
            new TableId(source.id(), ViewGraph.FIRST_OPERATOR_PART, false));
    return new ViewGraph(source, node, new Traits(byKey, source.primaryKey(), true));
  }

  public static ViewGraph of(Relation.SourceTable table) {
    Distribution byKey = new Distribution.ByColumns(table.primaryKey());
    int width = table.columns().size();
    Edge all = events(table, TableChanges.typesOf(table));
    Expr truncates = new Expr.ColumnRef(width + TableChanges.TRUNCATES, SqlType.BOOLEAN);
    Edge changes = all.with(rows -> rows.filter(ExprTrees.predicate("not", truncates)));
    Edge truncations =
        all.with(rows -> rows.filter(truncates).select(List.of(width + TableChanges.ORDER)));
    OperatorNode node =
        new OperatorNode.Following(
            new NodeInput(List.of(changes), byKey),
            new NodeInput(List.of(truncations), new Distribution.Everywhere()),
            new TableId(table.id(), ViewGraph.STORED_PART, false),
            new TableId(table.id(), ViewGraph.FIRST_OPERATOR_PART, false));
    return new ViewGraph(table, node, new Traits(byKey, table.primaryKey(), true));
  }

  /** Returns the graph that stores the rows that a view sets aside. */
  public static ViewGraph skippedRowsOf(RelationId view) {
    Relation table = SkippedRows.of(view);
    Traits traits = new Traits(new Distribution.Scattered(), null, true);
    Pipeline rows = Pipeline.identity(table.types());
    NodeInput input =
        new NodeInput(List.of(new Edge(new Edge.Failures(view), traits, rows)), traits.placement());
    return new ViewGraph(
        table,
        new OperatorNode.Storing(input, new TableId(view, ViewGraph.SKIPPED_ROWS_PART, false)),
        traits);
  }

  /** Returns the graph that lists a source's late events. */
  public static ViewGraph lateEventsOf(RelationId source) {
    Relation table = LateEvents.of(source);
    return new ViewGraph(
        table,
        new OperatorNode.LateListing(
            new NodeInput(List.of(events(table, LateEvents.TYPES)), Distribution.singleton()),
            new TableId(source, ViewGraph.SKIPPED_ROWS_PART, false),
            new TableId(source, ViewGraph.FIRST_OPERATOR_PART, false)),
        new Traits(Distribution.singleton(), null, true));
  }

  private static Edge events(Relation source, List<SqlType> types) {
    return new Edge(
        new Edge.Events(source.id()),
        new Traits(new Distribution.Scattered(), null, false),
        Pipeline.identity(types));
  }

  /**
   * Returns the columns in which a view's rows differ, or null if none are known or it is no view.
   */
  @Nullable List<Integer> uniqueKeyOfView(RelationId id) {
    return catalog.get(id) instanceof Relation.View view ? of(view).traits().uniqueKey() : null;
  }

  /** Returns the node whose table is a view's, or null if the relation is no view. */
  @Nullable OperatorNode lastNodeOfView(RelationId id) {
    return catalog.get(id) instanceof Relation.View view ? of(view).nodes().getLast() : null;
  }

  /** Returns the watermark of a relation, if it is a source with one. */
  public @Nullable Watermark watermarkOf(RelationId id) {
    return catalog.get(id) instanceof Relation.Source source ? Watermark.of(source) : null;
  }

  /** Returns the edge that starts at a relation. */
  public Edge scan(RelationId id) {
    Relation relation = catalog.get(id);
    Pipeline rows = Pipeline.identity(relation.types());
    return switch (relation) {
      case Relation.Source source ->
          Upserts.feed(source)
              ? new Edge(new Edge.Stored(id), of(source).traits(), rows)
              : events(source, source.types());
      case Relation.Table table -> {
        List<Integer> key = table.primaryKey().isEmpty() ? null : table.primaryKey();
        yield new Edge(new Edge.Stored(id), new Traits(Distribution.singleton(), key, true), rows);
      }
      case Relation.View view -> new Edge(new Edge.Stored(id), of(view).traits(), rows);
      case Relation.SourceTable table -> new Edge(new Edge.Stored(id), of(table).traits(), rows);
      case Relation.Virtual _, Relation.PlainView _, Relation.SqlFunction _ ->
          throw SqlException.unsupported("a materialized view over " + relation.name());
    };
  }
}
