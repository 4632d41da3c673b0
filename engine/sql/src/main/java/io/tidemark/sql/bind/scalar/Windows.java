package io.tidemark.sql.bind.scalar;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.plan.Rel;
import io.tidemark.plan.WindowCall;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.grammar.SqlParser.NamedWindowContext;
import io.tidemark.sql.grammar.SqlParser.WindowDefinitionContext;
import io.tidemark.sql.logical.ColumnIds;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.Extension;
import io.tidemark.sql.logical.InputOrder;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.sql.logical.LogicalNodes;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The window function calls of one SELECT. Each stands for a new column. */
public final class Windows {
  /** The functions that can become a top-N. */
  static final Map<WindowCall.Function, Rel.Ranking> RANKINGS =
      Map.of(
          WindowCall.Function.ROW_NUMBER, Rel.Ranking.ROW_NUMBER,
          WindowCall.Function.RANK, Rel.Ranking.RANK,
          WindowCall.Function.DENSE_RANK, Rel.Ranking.DENSE_RANK);

  private final ColumnIds ids;
  private final List<NamedWindowContext> named;
  private final Map<Window, Map<WindowCall, ColumnRef>> calls = new LinkedHashMap<>();

  /** Partitions and their order. The calls that have them in common share a sort. */
  public record Window(List<Expr> partition, List<SortItem> order) {
    public List<Expr> values() {
      return Exprs.concat(partition, SortItem.values(order));
    }
  }

  /** Takes the definitions of a WINDOW clause. */
  public Windows(ColumnIds ids, List<NamedWindowContext> named) {
    this.ids = ids;
    this.named = named;
    if (named.stream().map(each -> each.name().getText()).distinct().count() < named.size()) {
      throw Errors.of(SqlState.WINDOWING_ERROR, "a window is defined more than once");
    }
  }

  /** Finds a definition. One of the WINDOW clause's own sees only those before it. */
  WindowDefinitionContext named(String name, @Nullable WindowDefinitionContext user) {
    return named.stream()
        .takeWhile(each -> !each.windowDefinition().equals(user))
        .filter(each -> each.name().getText().equals(name))
        .findFirst()
        .orElseThrow(
            () -> Errors.of(SqlState.UNDEFINED_OBJECT, "window \"%s\" does not exist", name))
        .windowDefinition();
  }

  Expr add(Window window, WindowCall call) {
    return calls
        .computeIfAbsent(window, _ -> new LinkedHashMap<>())
        .computeIfAbsent(call, _ -> ids.next(call.type()));
  }

  public List<ColumnRef> columns() {
    return calls.values().stream().flatMap(each -> each.values().stream()).toList();
  }

  /** Returns all that the calls read. */
  public List<Expr> values() {
    List<Expr> values = new ArrayList<>();
    calls.forEach((window, own) -> {
      values.addAll(window.values());
      own.keySet().forEach(call -> call.expressions().forEach(values::add));
    });
    return values;
  }

  /**
   * Adds the calls' columns to some rows.
   *
   * @param groups further columns to partition by
   * @param resolve gives one of the {@link #values} as an expression over those rows
   */
  public LogicalNode over(
      LogicalNode input, List<ColumnRef> groups, UnaryOperator<Expr> resolve, InputOrder given) {
    LogicalNode node = input;
    for (var entry : calls.entrySet()) {
      Extension extension = new Extension(node, ids);
      Function<Expr, ColumnRef> column = value -> extension.columnFor(resolve.apply(value));
      List<ColumnRef> partition =
          Stream.concat(groups.stream(), entry.getKey().partition().stream().map(column))
              .distinct()
              .toList();
      List<LogicalNode.Order> order = SortItem.order(entry.getKey().order(), column);
      Map<ColumnRef, WindowCall> own = new LinkedHashMap<>();
      entry
          .getValue()
          .forEach((call, result) ->
              own.put(
                  result,
                  call.map(value ->
                      Exprs.isConstant(resolve.apply(value))
                          ? resolve.apply(value)
                          : column.apply(value))));
      node = plan(extension.node(), partition, order, own, given);
      LogicalNodes.checkSize(node);
    }
    return node;
  }

  /** A ranking by itself can become a top-N. Beside others, it must see their order of ties. */
  private static LogicalNode plan(
      LogicalNode input,
      List<ColumnRef> partition,
      List<LogicalNode.Order> order,
      Map<ColumnRef, WindowCall> own,
      InputOrder given) {
    if (!own.values().stream().allMatch(call -> RANKINGS.containsKey(call.function()))) {
      return given.keptBy(new LogicalNode.Window(input, partition, order, order.size(), own));
    }
    LogicalNode node = input;
    for (var call : own.entrySet()) {
      Rel.Ranking ranking = requireNonNull(RANKINGS.get(call.getValue().function()));
      node =
          given.keptBy(
              new LogicalNode.Rank(
                  node,
                  partition,
                  order,
                  ranking,
                  0,
                  LogicalNode.Rank.UNBOUNDED,
                  call.getKey(),
                  /* isCall= */ true));
    }
    return node;
  }
}
