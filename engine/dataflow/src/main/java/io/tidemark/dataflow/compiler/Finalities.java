package io.tidemark.dataflow.compiler;

import io.tidemark.dataflow.exchange.Distribution;
import io.tidemark.dataflow.graph.Deadlines;
import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.graph.Finality;
import io.tidemark.dataflow.graph.Freeing;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.SortKey;
import io.tidemark.plan.WindowCall;
import io.tidemark.plan.catalog.LateEvents;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Watermark;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds when the rows that pass between a view's nodes are final. Null stands for rows that may
 * change at any time, as those of tables do, and those of every node that is not known here.
 *
 * @param closing the nodes that emit their rows only when the watermark has passed them already
 */
record Finalities(
    Relation.View view, ViewGraphs others, List<OperatorNode> nodes, Set<Integer> closing) {
  /** Returns what some columns of rows tell, numbered by their places in the list. */
  @Nullable Finality of(List<Edge> rows, List<Integer> columns) {
    return select(of(rows), columns);
  }

  @Nullable Finality of(List<Edge> rows) {
    // Copies share their origin, and working that out for each would multiply at every level.
    Map<Edge.Origin, List<Pipeline>> byOrigin = new LinkedHashMap<>();
    rows.forEach(edge ->
        byOrigin.computeIfAbsent(edge.origin(), _ -> new ArrayList<>()).add(edge.pipeline()));
    return LateEvents.areSkippedBy(view)
        ? union(byOrigin.entrySet(), each -> from(each.getKey(), each.getValue()))
        : null;
  }

  /** Returns how the node at a position frees its state, once all nodes are there. */
  @Nullable Freeing freeingOf(int position) {
    OperatorNode node = nodes.get(position);
    Finality keys =
        ofKeys(nodes.stream().filter(reader -> rereads(reader, position)).findAny().orElse(node));
    if (keys == null) {
      return null;
    }
    // A rounding that fails must fail the statement, and not each epoch.
    var _ = new Deadlines(keys);
    return new Freeing(
        keys,
        closing.contains(position)
            ? Freeing.Fate.EMITTED
            : position == nodes.size() - 1 ? Freeing.Fate.KEPT : Freeing.Fate.DELETED);
  }

  /**
   * Such a reader needs an aggregate's groups for as long as its own keys, with which they start.
   */
  private boolean rereads(OperatorNode reader, int position) {
    Edge.Origin origin = new Edge.Upstream(position);
    return nodes.get(position) instanceof OperatorNode.Grouping groups
        && switch (reader) {
          case OperatorNode.Joining join ->
              join.sharedSide() >= 0
                  && join.inputs()
                      .get(join.sharedSide())
                      .edges()
                      .getFirst()
                      .origin()
                      .equals(origin);
          case OperatorNode.Top top ->
              top.edges().getFirst().origin().equals(origin)
                  && (groups.table().ordered()
                      || top.input().placement() instanceof Distribution.Unmoved);
          default -> false;
        };
  }

  private @Nullable Finality ofKeys(OperatorNode node) {
    List<List<Integer>> keys = Freeing.keysOf(node);
    return keys.isEmpty()
        ? null
        : union(
            IntStream.range(0, keys.size()).boxed().toList(),
            input -> of(node.inputs().get(input).edges(), keys.get(input)));
  }

  private @Nullable Finality from(Edge.Origin origin, List<Pipeline> pipelines) {
    return switch (origin) {
      case Edge.Events(RelationId source) -> after(ofEvents(source), pipelines);
      case Edge.Upstream(int node) when closing.contains(node) -> null;
      case Edge.Upstream(int node) when nodes.get(node) instanceof OperatorNode.Expanding wide ->
          after(
              of(wide.edges()),
              copies(wide).flatMap(copy -> pipelines.stream().map(copy::then)).toList());
      case Edge.Upstream(int node) -> after(ofOutput(nodes.get(node)), pipelines);
      case Edge.Stored _, Edge.Once _, Edge.Failures _ -> null;
    };
  }

  private @Nullable Finality ofEvents(RelationId source) {
    Watermark watermark = others.watermarkOf(source);
    return watermark == null
        ? null
        : new Finality(
            List.of(
                new Finality.Cause(
                    source, List.of(new Finality.TimeBound(watermark.column(), 0, List.of())))));
  }

  private static Stream<Pipeline> copies(OperatorNode.Expanding node) {
    Pipeline rows = Pipeline.identity(node.input().types());
    return node.constants().rows().stream()
        .map(constants ->
            rows.project(Stream.concat(rows.outputs().stream(), constants.stream()).toList()));
  }

  private @Nullable Finality ofOutput(OperatorNode node) {
    return switch (node) {
      case OperatorNode.Grouping _, OperatorNode.Bounding _ -> ofKeys(node);
      case OperatorNode.Joining join -> ofPairs(join);
      case OperatorNode.SmallTopN top -> ofRanks(top);
      case OperatorNode.Ranking top -> ofRanks(top);
      case OperatorNode.Windowing window -> ofFrames(window);
      case OperatorNode.Storing _,
          OperatorNode.Appending _,
          OperatorNode.Repeating _,
          OperatorNode.Unnesting _ ->
          of(node.edges());
      default -> null;
    };
  }

  /** A right row changes only what it matches, but a left row may be emitted without a match. */
  private @Nullable Finality ofPairs(OperatorNode.Joining node) {
    Rel.Join join = node.join();
    int width = join.left().types().size();
    Pipeline pairs =
        Pipeline.identity(
            Stream.concat(join.left().types().stream(), join.right().types().stream()).toList());
    List<Expr> columns = pairs.outputs();
    Finality left = of(node.inputs().getFirst().edges());
    Finality right =
        of(
            node.inputs().getLast().edges(),
            IntStream.range(-width, columns.size() - width).boxed().toList());
    if (left == null || right == null || join.kind() == Rel.JoinKind.FULL) {
      return null;
    }
    for (int key = 0; key < join.leftKeys().size(); key++) {
      pairs =
          pairs.filter(
              ExprTrees.predicate(
                  "=",
                  columns.get(join.leftKeys().get(key)),
                  columns.get(width + join.rightKeys().get(key))));
    }
    Pipeline matches = join.condition() == null ? pairs : pairs.filter(join.condition());
    if (join.kind() == Rel.JoinKind.INNER) {
      return union(List.of(left, right), side -> after(side, List.of(matches)));
    }
    Finality matched =
        select(after(right, List.of(matches)), IntStream.range(0, width).boxed().toList());
    return matched == null ? null : union(List.of(left, matched), side -> side);
  }

  private @Nullable Finality ofRanks(OperatorNode.Top node) {
    int time = risingColumn(node.topN().order());
    return withinPartitions(of(node.edges()), node, time, time);
  }

  private @Nullable Finality ofFrames(OperatorNode.Windowing node) {
    Rel.Window window = node.window();
    Finality input = of(node.edges());
    int time = risingColumn(window.order().subList(0, window.peerKeys()));
    return union(
        window.calls(),
        call -> withinPartitions(input, node, time, lastSeen(call, time, node.limitsRise())));
  }

  private static int risingColumn(List<SortKey> order) {
    return order.isEmpty() || order.getFirst().descending() ? -1 : order.getFirst().column();
  }

  /** Returns the column with the last time that a call can see from a row, or -1. */
  private static int lastSeen(WindowCall call, int time, boolean limitsRise) {
    WindowCall.Bound end = call.frame().end();
    return switch (call.function()) {
      case ROW_NUMBER, RANK, DENSE_RANK, PREVIOUS_MARKED -> time;
      case LAG ->
          call.arguments().get(1) instanceof Expr.Literal(String rows, _)
                  && rows != null
                  && !rows.startsWith("-")
              ? time
              : -1;
      case FIRST_VALUE, LAST_VALUE, NTH_VALUE, COUNT, SUM, MIN, MAX ->
          switch (end.side()) {
            case UNBOUNDED_PRECEDING, PRECEDING, CURRENT_ROW -> time;
            // Where limits can fall, a frame may end at an earlier row's limit, beyond its own.
            case FOLLOWING ->
                limitsRise
                        && call.frame().unit() == WindowCall.Unit.RANGE
                        && end.values().getFirst() instanceof Expr.ColumnRef limit
                    ? limit.index()
                    : -1;
            case UNBOUNDED_FOLLOWING -> -1;
          };
      default -> -1;
    };
  }

  /**
   * Returns the finality of rows that depend on those of their partition whose column {@code time}
   * is at most their own column {@code limit}. With -1 for either, they depend on all.
   */
  private static @Nullable Finality withinPartitions(
      @Nullable Finality input, OperatorNode.Unary node, int time, int limit) {
    // Unless each cause has a bound in the time, that may be NULL.
    boolean isOrdered = select(input, List.of(time)) != null;
    List<Integer> partition = node.input().placement().shardColumns();
    return select(
        input,
        IntStream.range(0, node.input().types().size())
            .mapToObj(column ->
                partition.contains(column) ? column : isOrdered && column == limit ? time : -1)
            .toList());
  }

  private static @Nullable Finality select(@Nullable Finality rows, List<Integer> columns) {
    return rows == null ? null : rows.select(columns);
  }

  private static @Nullable Finality after(@Nullable Finality input, List<Pipeline> pipelines) {
    return input == null
        ? null
        : Finality.of(
            pipelines.stream()
                .flatMap(pipeline ->
                    input.causes().stream().map(cause -> TimeBounds.after(pipeline, cause))));
  }

  private static <T> @Nullable Finality union(
      Collection<T> parts, Function<T, @Nullable Finality> finality) {
    List<Finality.Cause> causes = new ArrayList<>();
    for (T part : parts) {
      Finality own = finality.apply(part);
      if (own == null) {
        return null;
      }
      causes.addAll(own.causes());
    }
    return Finality.of(causes.stream());
  }
}
