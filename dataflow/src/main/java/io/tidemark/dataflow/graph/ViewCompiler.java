package io.tidemark.dataflow.graph;

import io.tidemark.dataflow.aggregate.AggregateSpec;
import io.tidemark.dataflow.pipeline.Exprs;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Relation;
import io.tidemark.storage.TableId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Compiles one view. Filters, projections and unions become edges; all else becomes nodes. Every
 * choice made here shapes the view's tables, and so is part of the stored format.
 */
final class ViewCompiler {
  /** How many parts are set aside for a join or a top-N. */
  private static final int OPERATOR_PARTS = 4;

  private final Relation.View view;
  private final ViewGraphs others;
  private final List<Node> nodes = new ArrayList<>();
  private int nextPart = ViewGraph.STORED_PART + 1;

  ViewCompiler(Relation.View view, ViewGraphs others) {
    this.view = view;
    this.others = others;
  }

  ViewGraph compile() {
    List<Edge> rows = edges(view.plan());
    if (rows.size() == 1
        && rows.getFirst().origin() instanceof Edge.Upstream
        && nodes.getLast() instanceof Node.Grouping grouping) {
      return storedIn(grouping, rows.getFirst().pipeline());
    }
    return storedApart(rows);
  }

  /**
   * Makes an aggregate's table the view's. Groups that share their first key column lie together,
   * so that one short scan finds them.
   */
  private ViewGraph storedIn(Node.Grouping grouping, Pipeline output) {
    List<Integer> keys = grouping.spec().keys();
    int shardKeyLength = Math.min(1, keys.size());
    Input input =
        new Input(
            grouping.input().edges(), new Placement.ByColumns(keys.subList(0, shardKeyLength)));
    TableId table = new TableId(view.id(), ViewGraph.STORED_PART, keys.size() > 1);
    nodes.set(
        nodes.size() - 1,
        new Node.Grouping(input, grouping.spec(), table, grouping.firstSidePart()));
    return new ViewGraph(
        view, List.copyOf(nodes), output, byFirstColumns(shardKeyLength).after(output), true);
  }

  /** Stores the rows in the shards where they already are, if their columns tell which. */
  private ViewGraph storedApart(List<Edge> rows) {
    Placement first = rows.getFirst().placement().after(rows.getFirst().pipeline());
    Input input = new Input(rows, allSatisfy(rows, first) ? first : new Placement.Scattered());
    TableId table =
        new TableId(view.id(), ViewGraph.STORED_PART, !input.placement().shardColumns().isEmpty());
    nodes.add(new Node.Storing(input, table));
    return new ViewGraph(
        view,
        List.copyOf(nodes),
        Pipeline.identity(input.types()),
        input.placement(),
        input.retractable());
  }

  private List<Edge> edges(Rel rel) {
    return switch (rel) {
      case Rel.Scan scan -> List.of(others.scan(scan.relation()));
      case Rel.Values values -> constants(values);
      case Rel.Filter(Rel input, Expr condition) -> extend(input, rows -> rows.filter(condition));
      case Rel.Project(Rel input, List<Expr> outputs) ->
          extend(input, rows -> rows.project(outputs));
      case Rel.Union(List<Rel> inputs) ->
          inputs.stream().flatMap(input -> edges(input).stream()).toList();
      case Rel.Aggregate aggregate -> List.of(grouping(aggregate));
      case Rel.Join join ->
          AggregateJoinRewrite.apply(join).map(this::edges).orElseGet(() -> List.of(joining(join)));
      case Rel.TopN topN -> List.of(ranking(topN));
      case Rel.Sort _ ->
          throw SqlException.unsupported("OFFSET or LIMIT of this form in a materialized view");
    };
  }

  private List<Edge> extend(Rel input, UnaryOperator<Pipeline> change) {
    return edges(input).stream().map(edge -> edge.with(change)).toList();
  }

  private static List<Edge> constants(Rel.Values values) {
    Edge once =
        new Edge(new Edge.Once(), Placement.singleton(), false, Pipeline.identity(List.of()));
    if (values.rows().isEmpty()) {
      List<Expr> nulls = values.types().stream().map(Exprs::nullOf).toList();
      return List.of(once.with(row -> row.filter(Exprs.nullOf(SqlType.BOOLEAN)).project(nulls)));
    }
    return values.rows().stream().map(row -> once.with(empty -> empty.project(row))).toList();
  }

  private Edge grouping(Rel.Aggregate aggregate) {
    List<Edge> rows = edges(aggregate.input());
    List<Integer> keys = aggregate.keys();
    boolean together =
        !keys.isEmpty() && allSatisfy(rows, new Placement.ByColumns(keys.subList(0, 1)));
    int shardKeyLength = together ? 1 : keys.size();
    Input input = new Input(rows, new Placement.ByColumns(keys.subList(0, shardKeyLength)));
    AggregateSpec spec = AggregateSpec.of(aggregate, input.retractable());
    TableId table = new TableId(view.id(), takeParts(1), false);
    Node node = new Node.Grouping(input, spec, table, takeParts(spec.sideTableCount()));
    return add(node, aggregate, byFirstColumns(shardKeyLength), true);
  }

  private Edge joining(Rel.Join join) {
    Input left = new Input(edges(join.left()), new Placement.ByColumns(join.leftKeys()));
    Input right = new Input(edges(join.right()), new Placement.ByColumns(join.rightKeys()));
    // A full join's unmatched right rows have NULLs where the left keys would be.
    boolean losesKeys = join.kind() == Rel.JoinKind.FULL && !join.leftKeys().isEmpty();
    return add(
        new Node.Joining(List.of(left, right), join, takeParts(OPERATOR_PARTS)),
        join,
        losesKeys ? new Placement.Scattered() : left.placement(),
        join.kind() != Rel.JoinKind.INNER || left.retractable() || right.retractable());
  }

  private Edge ranking(Rel.TopN topN) {
    Input input = new Input(edges(topN.input()), new Placement.ByColumns(topN.partition()));
    return add(
        new Node.Ranking(input, topN, takeParts(OPERATOR_PARTS)), topN, input.placement(), true);
  }

  private Edge add(Node node, Rel rel, Placement placement, boolean retractable) {
    nodes.add(node);
    return new Edge(
        new Edge.Upstream(nodes.size() - 1),
        placement,
        retractable,
        Pipeline.identity(rel.types()));
  }

  private int takeParts(int count) {
    nextPart += count;
    return nextPart - count;
  }

  private static boolean allSatisfy(List<Edge> edges, Placement wanted) {
    return edges.stream().allMatch(edge -> edge.satisfies(wanted));
  }

  private static Placement byFirstColumns(int count) {
    return new Placement.ByColumns(IntStream.range(0, count).boxed().toList());
  }
}
