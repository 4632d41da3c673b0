package io.tidemark.dataflow.graph;

import static java.util.stream.Collectors.toSet;

import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Catalog;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Relation;
import io.tidemark.plan.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the uses of a WITH query that release 0.1.0 planned so that they can keep different rows of
 * a tie. A ranking settles ties by its other columns, and each use had only those that it needed.
 */
public final class UnsettledTies {
  private static final Pattern WITH_QUERY = Pattern.compile("(?i)\\bwith\\s+[^\\s(]");

  private UnsettledTies() {}

  /** A row_number, with each column named by where it comes from, which is alike in all uses. */
  private record Use(Set<Object> partition, List<Object> order, List<Object> others) {
    static Use of(Rel.TopN top) {
      List<Object> columns = originsOf(top.input());
      Set<Object> partition = top.partition().stream().map(columns::get).collect(toSet());
      List<Object> others = new ArrayList<>(columns);
      others.removeAll(partition);
      others.removeAll(top.order().stream().map(key -> columns.get(key.column())).toList());
      List<Object> order =
          top.order().stream()
              .<Object>map(
                  key -> List.of(columns.get(key.column()), key.descending(), key.nullsFirst()))
              .toList();
      return new Use(partition, order, others);
    }

    boolean canDifferFrom(Use other) {
      return partition.equals(other.partition)
          && order.equals(other.order)
          && !others.isEmpty()
          && !other.others.isEmpty()
          && !others.equals(other.others);
    }
  }

  /** Returns whether a task is such a use. */
  public static boolean occurIn(StageSchedule.Task task, Catalog catalog) {
    if (!(task.node() instanceof OperatorNode.Top node
        && task.graph().relation() instanceof Relation.View view
        && view.layoutVersion() == 0
        && view.isOfEarlierRelease()
        && node.topN().ranking() == Rel.Ranking.ROW_NUMBER
        && hasWithQuery(view, catalog))) {
      return false;
    }
    Use own = Use.of(node.topN());
    List<OperatorNode.Top> rivals =
        task.graph().nodes().stream()
            .filter(OperatorNode.Top.class::isInstance)
            .map(OperatorNode.Top.class::cast)
            .filter(other ->
                other.topN().ranking() == Rel.Ranking.ROW_NUMBER
                    && own.canDifferFrom(Use.of(other.topN())))
            .toList();
    return !rivals.isEmpty() && canTie(node) && rivals.stream().anyMatch(UnsettledTies::canTie);
  }

  private static boolean hasWithQuery(Relation relation, Catalog catalog) {
    return relation instanceof Relation.Derived view
        && (WITH_QUERY.matcher(view.definition().sql()).find()
            || view.dependencies().stream()
                .flatMap(id -> catalog.find(id).stream())
                .anyMatch(
                    input -> input instanceof Relation.PlainView && hasWithQuery(input, catalog)));
  }

  private static boolean canTie(OperatorNode.Top node) {
    List<Integer> key = node.input().traits().uniqueKey();
    return key == null
        || !Stream.concat(
                node.topN().partition().stream(), node.topN().order().stream().map(SortKey::column))
            .toList()
            .containsAll(key);
  }

  private static List<Object> originsOf(Rel rel) {
    List<List<Object>> inputs = rel.inputs().stream().map(UnsettledTies::originsOf).toList();
    List<Object> columns = inputs.stream().flatMap(List::stream).toList();
    IntStream own = IntStream.range(0, rel.types().size());
    return switch (rel) {
      case Rel.Scan scan ->
          own.<Object>mapToObj(column -> List.of(scan.relation(), column)).toList();
      case Rel.Project project ->
          project.expressions().stream().map(expr -> originOf(expr, columns)).toList();
      case Rel.Union _ ->
          own.<Object>mapToObj(column -> inputs.stream().map(input -> input.get(column)).toList())
              .toList();
      case Rel.Aggregate aggregate ->
          Stream.concat(
                  aggregate.keys().stream().map(columns::get),
                  aggregate.calls().stream()
                      .map(call ->
                          IntStream.of(call.argument(), call.filter())
                              .mapToObj(column ->
                                  column == AggregateCall.NONE
                                      ? ""
                                      : List.of(call.function(), columns.get(column)))
                              .toList()))
              .toList();
      // The others pass their inputs' columns on, and may add some.
      default ->
          own.mapToObj(
                  column -> column < columns.size() ? columns.get(column) : column - columns.size())
              .toList();
    };
  }

  private static Object originOf(Expr expr, List<Object> columns) {
    return expr instanceof Expr.ColumnRef column
        ? columns.get(column.index())
        : List.of(
            expr.mapChildren(child -> ExprTrees.nullOf(child.type())),
            expr.children().stream().map(child -> originOf(child, columns)).toList());
  }
}
