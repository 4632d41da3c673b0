package io.tidemark.dataflow.compiler;

import io.tidemark.dataflow.aggregate.AggregateSpec;
import io.tidemark.dataflow.exchange.Distribution;
import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.graph.Finality;
import io.tidemark.dataflow.graph.NodeInput;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.graph.OperatorTag;
import io.tidemark.dataflow.graph.Optimization;
import io.tidemark.dataflow.graph.PhysicalGraph;
import io.tidemark.dataflow.graph.SeveredRows;
import io.tidemark.dataflow.graph.Traits;
import io.tidemark.dataflow.join.BoundFilter;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.dataflow.rewrite.AggregateJoinRewrite;
import io.tidemark.dataflow.rewrite.ConstantJoin;
import io.tidemark.dataflow.rewrite.EagerAggregation;
import io.tidemark.dataflow.rewrite.IdentifyingColumns;
import io.tidemark.dataflow.rewrite.KeptRows;
import io.tidemark.dataflow.rewrite.MovingBound;
import io.tidemark.dataflow.rewrite.ReuseErrorMasking;
import io.tidemark.dataflow.rewrite.TimeFilter;
import io.tidemark.dataflow.rewrite.TimedErrors;
import io.tidemark.dataflow.rewrite.UniqueKeys;
import io.tidemark.dataflow.rewrite.WideCrossJoin;
import io.tidemark.dataflow.time.TimeCondition;
import io.tidemark.expression.function.FilterGuards;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.SortKey;
import io.tidemark.plan.catalog.KeptState;
import io.tidemark.plan.catalog.LateEvents;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SkippedRows;
import io.tidemark.plan.catalog.SystemRelations;
import io.tidemark.plan.catalog.ViewPurpose;
import io.tidemark.storage.TableId;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compiles one view. Filters, projections and unions become edges; all else becomes nodes. The
 * result is stored, so a change here affects only new views. One that shapes their state should be
 * an {@link Optimization}.
 */
public final class ViewCompiler {
  private final int shardCount;
  private final Relation.View view;
  private final ViewGraphs others;
  private final List<OperatorNode> nodes = new ArrayList<>();

  /** The nodes that may work in any shard, and so go where their reader wants their rows. */
  private final Set<Integer> movable = new HashSet<>();

  private final TableNames tables;
  private final Finalities finalities;
  private final List<Optimization> optimizations;

  /** The aggregates, before those above them have laid them out. */
  private final Map<Integer, OperatorNode> asWritten = new HashMap<>();

  /** How the last node's rows become the view's. */
  private record Output(Pipeline pipeline, Traits traits) {}

  public ViewCompiler(
      Relation.View view, ViewGraphs others, int shardCount, List<Optimization> optimizations) {
    this.optimizations = optimizations;
    this.shardCount = shardCount;
    this.view = view;
    this.others = others;
    tables = new TableNames(view);
    finalities = new Finalities(view, others, nodes, new HashSet<>());
  }

  /** Returns when rows are final by some of their columns alone, or null if they never are. */
  @Nullable Finality finalityOf(List<Edge> rows, List<Integer> columns) {
    return finalities.of(rows, columns);
  }

  private List<Edge> emitted(Rel result) {
    return new ClosingCompiler(this, finalities).emitted(edges(result));
  }

  boolean uses(Optimization optimization) {
    return optimizations.contains(optimization);
  }

  public PhysicalGraph compile() {
    if (LateEvents.areSkippedBy(view)
        && view.reads().stream().allMatch(id -> others.watermarkOf(id) == null)) {
      throw SqlException.unsupported(
          "late_events = 'skip' or EMIT ON WINDOW CLOSE in a view that reads no source with a watermark");
    }
    Output output = build();
    Stream<Pipeline> pipelines =
        nodes.stream().flatMap(node -> node.edges().stream()).map(Edge::pipeline);
    if (Stream.concat(pipelines, Stream.of(output.pipeline))
        .flatMap(Pipeline::expressions)
        .anyMatch(TimeCondition::mentionsNow)) {
      throw TimeCondition.misuse();
    }
    return new PhysicalGraph(operators(), output.pipeline, output.traits, optimizations);
  }

  /**
   * A kept operator keeps its tag, and a new one gets an id that the version before has not used.
   */
  private List<PhysicalGraph.Operator> operators() {
    KeptState state = view.inheritance();
    List<OperatorTag> earlier = state == null ? List.of() : others.tagsOf(state.predecessor());
    int lastId = earlier.stream().mapToInt(OperatorTag::id).max().orElse(0);
    List<PhysicalGraph.Operator> operators = new ArrayList<>();
    for (int i = 0; i < nodes.size(); i++) {
      OperatorNode node = nodes.get(i);
      KeptState.Kept kept = state == null || earlier.isEmpty() ? null : state.of(i).orElse(null);
      operators.add(
          new PhysicalGraph.Operator(
              kept == null
                  ? new OperatorTag(++lastId, node.latestStateVersion(), finalities.freeingOf(i))
                  : earlier.get(kept.earlierOperator()),
              node,
              tables.of(i, i == nodes.size() - 1),
              node.equals(asWritten.get(i)) ? null : asWritten.get(i)));
    }
    return List.copyOf(operators);
  }

  private Output build() {
    // A stored view takes back each row as it got it, and layout 0 does not know if any has failed.
    boolean guards = view.layoutVersion() > 0 && !view.isOfEarlierRelease();
    List<Edge> rows =
        emitted(guards ? FilterGuards.apply(view.plan(), ReuseErrorMasking::canFail) : view.plan());
    return switch (view.purpose()) {
      case ViewPurpose.Materialized _ -> materialized(rows);
      case ViewPurpose.Index(List<SortKey> key) ->
          stored(
              new NodeInput(
                  rows,
                  ShardKeys.ofIndex(
                      view, key.getFirst(), rows.getFirst(), uses(Optimization.BANDS)),
                  key),
              uses(Optimization.SORTED_RUNS));
      case ViewPurpose.Sending _ -> {
        OperatorNode.Sinking node = SinkGraphs.nodeOf(view, rows.getFirst(), others);
        nodes.add(node);
        yield new Output(Pipeline.identity(view.types()), node.input().traits());
      }
    };
  }

  private Output materialized(List<Edge> rows) {
    int last = nodes.size() - 1;
    boolean lastMayHoldRows =
        rows.size() == 1
            && rows.getFirst().origin() instanceof Edge.Upstream
            && !mustStoreApart(last, rows.getFirst().pipeline());
    // The errors of an aggregate that is its own table arise in reads, too late to be skipped.
    if (lastMayHoldRows
        && !SkippedRows.areKept(view)
        && !finalities.closing().contains(last)
        && nodes.getLast() instanceof OperatorNode.Grouping grouping) {
      return storedIn(grouping, rows.getFirst().pipeline());
    }
    if (lastMayHoldRows
        && nodes.getLast() instanceof OperatorNode.SmallTopN listing
        && showsItsLists(listing, rows.getFirst().pipeline())) {
      return storedIn(listing, rows.getFirst());
    }
    return storedApart(rows, view.plan(), (key, input) -> key.forResult(view, input));
  }

  /**
   * Serving nodes lack a kept node's table unless it was a view's. A column that can fail stays
   * with its node even so, since stored apart it would also fail the readers of the other columns.
   */
  private boolean mustStoreApart(int node, Pipeline output) {
    return uses(Optimization.SERVED_ROWS)
        && tables.areKept(node)
        && !tables.heldRows(node)
        && output.expressions().noneMatch(ReuseErrorMasking::canFail);
  }

  /**
   * Makes an aggregate's table the view's. Groups that share their first key columns lie together,
   * so that one short scan finds them.
   */
  private Output storedIn(OperatorNode.Grouping grouping, Pipeline output) {
    int last = nodes.size() - 1;
    OperatorNode.Grouping stored = tables.areKept(last) ? grouping : asTable(grouping, last);
    nodes.set(last, stored);
    return new Output(output, traitsOf(stored).after(output));
  }

  private OperatorNode.Grouping asTable(OperatorNode.Grouping grouping, int position) {
    List<Integer> keys = grouping.spec().keys();
    List<Edge> rows = grouping.input().edges();
    Distribution placement = ShardKeys.ofGroups(view, rows, keys, uses(Optimization.BANDS));
    if (uses(Optimization.NARROW_SLICES)) {
      placement = others.slices().bandOf(view, grouping, position).orElse(placement);
    }
    return new OperatorNode.Grouping(
        placement instanceof Distribution.ByColumns(List<Integer> columns)
            ? gathered(rows, columns)
            : new NodeInput(rows, placement),
        grouping.spec(),
        tables.rowsOf(position, keys.size() > 1),
        grouping.firstSidePart());
  }

  private static boolean showsItsLists(OperatorNode.SmallTopN listing, Pipeline output) {
    List<Integer> partition = listing.topN().partition();
    return output.onlyCopies() && output.copiesOf(partition).size() == partition.size();
  }

  /** Makes the lists of a top-N the view's table. */
  private Output storedIn(OperatorNode.SmallTopN listing, Edge output) {
    int last = nodes.size() - 1;
    nodes.set(last, tables.areKept(last) ? listing : asTable(listing, last));
    return new Output(output.pipeline(), output.traits());
  }

  OperatorNode.SmallTopN asTable(OperatorNode.SmallTopN listing, int position) {
    return new OperatorNode.SmallTopN(
        listing.input(),
        listing.topN(),
        tables.rowsOf(position, false),
        listing.reserve(),
        listing.forgetsLosers());
  }

  /** Stores rows in a table of their own, by an earlier version's key if that suits them. */
  private Output storedApart(
      List<Edge> rows, Rel plan, BiFunction<InheritedKey, NodeInput, Optional<NodeInput>> inherit) {
    NodeInput inPlace = leftInPlace(rows);
    NodeInput input =
        others
            .inheritedKeyOf(view)
            .flatMap(key -> inherit.apply(key, inPlace))
            .orElseGet(() -> identified(inPlace, plan));
    if (input.traits().retractable() || uniqueKeyInSingleton(input) != null) {
      return stored(input, false);
    }
    nodes.add(
        new OperatorNode.Appending(
            input, tables.rowsOf(nodes.size(), !input.key().isEmpty()), newTable(false)));
    return new Output(Pipeline.identity(input.types()), input.traits());
  }

  private static @Nullable List<Integer> uniqueKeyInSingleton(NodeInput input) {
    return input.placement().equals(Distribution.singleton()) ? input.traits().uniqueKey() : null;
  }

  /** Leaves rows where they are if their columns tell the shard, and otherwise finds them a key. */
  private NodeInput identified(NodeInput input, Rel plan) {
    List<Integer> uniqueKey = uniqueKeyInSingleton(input);
    if (uniqueKey != null) {
      // No column picks the shard, so a look-up by the key would otherwise be a scan.
      return new NodeInput(input.edges(), input.placement(), SortKey.ascending(uniqueKey));
    }
    if (!input.key().isEmpty() || !input.traits().retractable()) {
      return input;
    }
    List<Integer> key =
        uses(Optimization.IDENTIFYING_COLUMNS)
            ? new IdentifyingColumns(id -> others.scan(id).traits()).of(plan)
            : List.of();
    if (key.isEmpty()) {
      return input;
    }
    return input.placement().equals(Distribution.singleton())
        ? new NodeInput(input.edges(), input.placement(), SortKey.ascending(key))
        : new NodeInput(input.edges(), new Distribution.ByColumns(key));
  }

  private Output stored(NodeInput input, boolean inRuns) {
    TableId table = tables.rowsOf(nodes.size(), !input.key().isEmpty());
    nodes.add(new OperatorNode.Storing(input, inRuns ? table.asRuns() : table));
    return new Output(Pipeline.identity(input.types()), input.traits());
  }

  static NodeInput leftInPlace(List<Edge> rows) {
    NodeInput inPlace = new NodeInput(rows, rows.getFirst().traits().placement());
    return inPlace.isInPlace() ? inPlace : new NodeInput(rows, new Distribution.Scattered());
  }

  /** Returns an input whose rows meet by some columns, and has movable nodes work right there. */
  NodeInput gathered(List<Edge> rows, List<Integer> columns) {
    return new NodeInput(
        rows.stream().map(edge -> moved(edge, columns)).toList(),
        new Distribution.ByColumns(columns));
  }

  private Edge moved(Edge edge, List<Integer> columns) {
    if (!(edge.origin() instanceof Edge.Upstream(int index)) || !movable.contains(index)) {
      return edge;
    }
    List<Integer> origins = columns.stream().map(edge.pipeline()::originOf).toList();
    OperatorNode.Expiring node = (OperatorNode.Expiring) nodes.get(index);
    if (!origins.isEmpty() && !origins.contains(-1)) {
      node =
          new OperatorNode.Expiring(
              new NodeInput(node.input().edges(), new Distribution.ByColumns(origins)),
              node.rule(),
              node.table());
      nodes.set(index, node);
    }
    return new Edge(edge.origin(), node.traits(), edge.pipeline());
  }

  /** Leaves out the columns that were added after the view was planned. */
  private Edge asPlanned(Rel.Scan scan) {
    Edge edge = scanned(scan.relation());
    int width = scan.types().size();
    if (width > edge.pipeline().types().size()) {
      throw SqlException.unsupported(
          "a new view or index over a relation that gains columns in the same transaction");
    }
    return edge.with(rows -> rows.select(IntStream.range(0, width).boxed().toList()));
  }

  /** Rejected events are stored as if they only grew, yet some are deleted. */
  private Edge scanned(RelationId relation) {
    Edge edge = others.scan(relation);
    if (!relation.equals(SystemRelations.REJECTED_EVENTS.id()) || view.layoutVersion() == 0) {
      return edge;
    }
    Traits traits = edge.atOrigin();
    return new Edge(
        edge.origin(), new Traits(traits.placement(), traits.uniqueKey(), true), edge.pipeline());
  }

  public List<Edge> edges(Rel rel) {
    if (SeveredRows.are(rel)) {
      return List.of(SeveredRows.edge(rel));
    }
    Optional<Rel> kept = KeptRows.under(rel);
    if (kept.isPresent()) {
      Traits traits =
          storedApart(
                  emitted(kept.get()),
                  kept.get(),
                  (key, input) -> key.forKeptRows(nodes.size(), input))
              .traits();
      return List.of(
          new Edge(new Edge.Upstream(nodes.size() - 1), traits, Pipeline.identity(rel.types())));
    }
    Optional<Rel> deferred =
        Optional.of(rel).filter(_ -> view.defersErrors()).flatMap(TimedErrors::apply);
    if (deferred.isPresent()) {
      return edges(deferred.get());
    }
    Optional<TimeFilter> timed = TimeFilter.of(rel);
    if (timed.isPresent()) {
      return List.of(expiring(timed.get()));
    }
    Optional<Edge> bounded =
        Optional.of(rel)
            .filter(_ -> uses(Optimization.MOVING_BOUNDS))
            .flatMap(plan ->
                MovingBound.of(
                    plan, new UniqueKeys(others::uniqueKeyOfView, false), view.defersErrors()))
            .map(this::bounding)
            .or(() ->
                Optional.of(rel)
                    .filter(_ -> uses(Optimization.WIDE_CROSS_JOINS))
                    .flatMap(WideCrossJoin::of)
                    .map(this::expanding));
    if (bounded.isPresent()) {
      return List.of(bounded.get());
    }
    return switch (rel) {
      case Rel.Scan scan -> List.of(asPlanned(scan));
      case Rel.Values values -> new ValuesCompiler(this).edges(values);
      case Rel.Filter(Rel input, Expr condition) -> extend(input, rows -> rows.filter(condition));
      case Rel.Project(Rel input, List<Expr> outputs) ->
          extend(input, rows -> rows.project(outputs));
      case Rel.Union(List<Rel> inputs) ->
          inputs.stream().flatMap(input -> edges(input).stream()).toList();
      case Rel.Aggregate aggregate ->
          Optional.of(aggregate)
              // A view that skips must know each row that fails.
              .filter(_ -> uses(Optimization.EAGER_AGGREGATION) && !SkippedRows.areKept(view))
              .flatMap(_ ->
                  EagerAggregation.apply(
                      aggregate,
                      new UniqueKeys(
                          id -> others.scan(id).traits().uniqueKey(),
                          uses(Optimization.WIDENED_UNIQUE_KEYS)),
                      view.defersErrors()))
              .map(this::edges)
              .orElseGet(() -> List.of(grouping(aggregate)));
      case Rel.Join join ->
          TimeFilter.lifted(join, view.defersErrors())
              .or(() ->
                  AggregateJoinRewrite.apply(
                      join, view.defersErrors() && SkippedRows.areKept(view)))
              .map(this::edges)
              .or(() -> ConstantJoin.of(join).map(this::copies))
              .orElseGet(() -> List.of(joins().joining(join)));
      case Rel.Repeat repeat -> List.of(repeating(repeat));
      case Rel.Unnest unnest -> List.of(unnesting(unnest));
      case Rel.TopN topN ->
          List.of(new RankingCompiler(this, view, nodes, tables, shardCount).compile(topN));
      case Rel.Window window -> List.of(new WindowCompiler(this, window).compile());
      case Rel.Sort _ ->
          throw SqlException.unsupported("OFFSET or LIMIT of this form in a materialized view");
    };
  }

  private List<Edge> extend(Rel input, UnaryOperator<Pipeline> change) {
    return edges(input).stream().map(edge -> edge.with(change)).toList();
  }

  private List<Edge> copies(ConstantJoin join) {
    return edges(join.input()).stream()
        .flatMap(edge -> join.copies().stream().map(edge::with))
        .toList();
  }

  private Edge expiring(TimeFilter filter) {
    OperatorNode.Expiring node =
        new OperatorNode.Expiring(
            leftInPlace(edges(filter.before())), filter.rule(), newTable(true));
    if (node.input().placement() instanceof Distribution.Scattered) {
      movable.add(nodes.size());
    }
    return add(node, node.outputTypes(), node.traits()).with(rows -> rows.project(filter.after()));
  }

  private Edge grouping(Rel.Aggregate aggregate) {
    List<Edge> rows = edges(aggregate.input());
    NodeInput inPlace =
        new NodeInput(
            rows, new Distribution.ByColumns(aggregate.keys().stream().limit(1).toList()));
    NodeInput input = inPlace.isInPlace() ? inPlace : gathered(rows, aggregate.keys());
    AggregateSpec spec =
        AggregateSpec.of(aggregate, input.traits().retractable())
            .hashingExtremes(uses(Optimization.HASHED_EXTREMES));
    if (uses(Optimization.LASTING_EXTREMES)) {
      // Kept groups stay in their form, although the inputs that decided it may be severed now.
      spec =
          spec.withLastingExtremes(
              others.keptBy(view, nodes.size()) instanceof OperatorNode.Grouping kept
                  ? kept.spec().lastingExtremes()
                  : new Trends(nodes).lastingExtremes(spec, rows));
    }
    TableId table = newTable(false);
    tables.setAside(nodes.size(), spec.sideTableCount());
    OperatorNode.Grouping node = new OperatorNode.Grouping(input, spec, table, table.part() + 1);
    asWritten.put(nodes.size(), node);
    List<Integer> partition = tables.of(nodes.size(), false).partition();
    if (!partition.isEmpty()) {
      RankedGroups kept = RankedGroups.by(node, partition);
      return add(kept.node(), kept.node().spec().outputTypes(), traitsOf(kept.node()))
          .with(groups -> groups.then(kept.reordered()));
    }
    node = tables.heldRows(nodes.size()) ? asTable(node, nodes.size()) : node;
    return add(node, aggregate.types(), traitsOf(node));
  }

  static Traits traitsOf(OperatorNode.Grouping node) {
    List<Integer> keys = IntStream.range(0, node.spec().keys().size()).boxed().toList();
    if (node.input().placement() instanceof Distribution.Banded) {
      return new Traits(new Distribution.Scattered(), keys, true);
    }
    int shardKeyLength = node.input().placement().shardColumns().size();
    return new Traits(new Distribution.ByColumns(keys.subList(0, shardKeyLength)), keys, true);
  }

  private JoinCompiler joins() {
    return new JoinCompiler(this, others, nodes, tables);
  }

  private Edge bounding(MovingBound filter) {
    List<Integer> keys = IntStream.range(0, filter.order().size() - 1).boxed().toList();
    List<MovingBound.Side> sides = List.of(filter.rows(), filter.bounds());
    List<List<Edge>> sent = new ArrayList<>();
    List<NodeInput> inputs =
        sides.stream()
            .map(side -> {
              List<Edge> all = edges(side.rel());
              sent.add(all.stream().map(edge -> edge.with(side::errors)).toList());
              return gathered(all.stream().map(edge -> edge.with(side::compared)).toList(), keys);
            })
            .map(side -> new NodeInput(side.edges(), side.placement(), filter.order()))
            .toList();
    filter.failingPairs().ifPresent(join -> joins().joining(join, sent.getFirst(), sent.getLast()));
    NodeInput rows = inputs.getFirst();
    BoundFilter.Tables tables =
        new BoundFilter.Tables(newTable(true), newTable(false), newTable(false));
    return add(
            new OperatorNode.Bounding(inputs, filter.inclusive(), tables),
            rows.types(),
            new Traits(rows.placement(), rows.traits().uniqueKey(), true))
        .with(passed -> passed.project(filter.outputs()));
  }

  private Edge expanding(WideCrossJoin join) {
    return expanding(edges(join.input()), join.constants()).with(join.after());
  }

  /** Pairs each row with each of some constant rows. */
  Edge expanding(List<Edge> rows, Rel.Values constants) {
    NodeInput input = new NodeInput(rows, new Distribution.Scattered());
    return add(
        new OperatorNode.Expanding(input, constants, newTable(false)),
        Stream.concat(input.types().stream(), constants.types().stream()).toList(),
        new Traits(input.placement(), null, input.traits().retractable()));
  }

  private Edge unnesting(Rel.Unnest unnest) {
    NodeInput input = new NodeInput(edges(unnest.input()), new Distribution.Scattered());
    return add(
        new OperatorNode.Unnesting(input, unnest, newTable(false)),
        unnest.types(),
        new Traits(input.placement(), null, input.traits().retractable()));
  }

  private Edge repeating(Rel.Repeat repeat) {
    NodeInput input = leftInPlace(edges(repeat.input()));
    return add(
        new OperatorNode.Repeating(input, repeat.times(), newTable(false)),
        input.types(),
        new Traits(input.placement(), null, input.traits().retractable()));
  }

  Edge add(OperatorNode node, List<SqlType> types, Traits traits) {
    nodes.add(node);
    return new Edge(new Edge.Upstream(nodes.size() - 1), traits, Pipeline.identity(types));
  }

  TableId newTable(boolean ordered) {
    return tables.next(nodes.size(), ordered);
  }
}
