package io.tidemark.sql.logical;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.plan.Rel;
import io.tidemark.plan.WindowCall;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.sql.logical.LogicalNode.Order;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the operators of one SELECT go by the order in which PostgreSQL would get their rows. A
 * ranking breaks ties by value, and the rows of a view or a correlated subquery come in no order at
 * all, so that order has to become keys of the operator.
 */
public final class InputOrder {
  private static final InputOrder KNOWN = new InputOrder(Catalog.EMPTY, null, Use.QUERY, Set.of());

  private final Catalog catalog;

  /** Null if no column may be added. */
  private final @Nullable ColumnIds ids;

  private final boolean inView;
  private final boolean sparesKeys;
  private final Set<ColumnRef> read;

  /** What a plan is for. */
  public enum Use {
    QUERY,
    VIEW,
    /** A view with window functions or collections, which breaks every tie as its query would. */
    WINDOWED_VIEW
  }

  /** The orders that count. */
  private enum Reach {
    /** Those of an ORDER BY. */
    SORTS,
    /** Also those of arrays, VALUES and LATERAL, and those that windows, unions and joins leave. */
    STATED,
    /** Also that of a row's copies for HOP, by which windows and collections break ties. */
    ALL
  }

  /** Rows with the columns that give their order. */
  private record Rows(LogicalNode node, List<Order> order) {}

  /** {@code read} are the columns that the SELECT reads. */
  public InputOrder(Catalog catalog, @Nullable ColumnIds ids, Use use, Set<ColumnRef> read) {
    this.catalog = catalog;
    this.ids = ids;
    inView = use != Use.QUERY;
    sparesKeys = use == Use.VIEW;
    this.read = read;
  }

  /** Returns as much of the order of a plan's rows as its columns show. */
  public static List<Order> of(LogicalNode node) {
    return KNOWN.given(node, Reach.ALL).order();
  }

  /**
   * Gives columns to the order of UNION ALL and VALUES, below all that goes by it as rows arrive.
   */
  public static LogicalNode numbered(LogicalNode plan, ColumnIds ids) {
    LogicalNode node = LogicalNodes.mapInputs(plan, input -> numbered(input, ids));
    boolean goesByArrival =
        switch (node) {
          case LogicalNode.Sort sort -> sort.dropsRows() && sort.order().isEmpty();
          case LogicalNode.Aggregate group ->
              group.calls().values().stream().anyMatch(Sorts::collects);
          default -> node instanceof LogicalNode.Window window && window.mark().isEmpty();
        };
    if (!goesByArrival || !Sorts.readsTable(node)) {
      return node;
    }
    InputOrder order = new InputOrder(Catalog.EMPTY, ids, Use.QUERY, Set.of());
    return LogicalNodes.mapInputs(
        node,
        input -> {
          Rows rows = order.given(input, Reach.ALL);
          return rows.node().equals(input)
              ? input
              : new LogicalNode.Ordered(rows.node(), rows.order(), false);
        });
  }

  /** Returns a plan without its notes of order, once no further operator needs them. */
  public static LogicalNode withoutNotes(LogicalNode node) {
    return node instanceof LogicalNode.Ordered note
        ? withoutNotes(note.input())
        : LogicalNodes.mapInputs(node, InputOrder::withoutNotes);
  }

  /** Returns an operator that keeps the order of its input wherever its own leaves room for it. */
  public LogicalNode keptBy(LogicalNode node) {
    return switch (node) {
      case LogicalNode.Rank rank when rank.ranking() == Rel.Ranking.ROW_NUMBER -> {
        Rows rows = continued(rank.input(), rank.partition(), rank.order());
        yield rank.sorting(rows.node(), rows.order());
      }
      case LogicalNode.Sort sort
          when sort.dropsRows()
              ? !sort.order().isEmpty() || !arrivesInOrder(sort.input())
              : !sort.order().isEmpty() && !inView -> {
        Rows rows = continued(sort.input(), List.of(), sort.order());
        yield new LogicalNode.Sort(rows.node(), rows.order(), sort.offset(), sort.limit());
      }
      case LogicalNode.Window(var input, var partition, var order, int peerKeys, var calls)
          when calls.values().stream().anyMatch(WindowCall::seesTies)
              && (Sorts.readsTable(input) || !arrivesInOrder(input)) -> {
        // Views and queries break ties alike: by all of the given order, and then by value.
        Rows rows = given(input, Reach.ALL);
        List<Order> ties =
            deciding(
                rows.order(),
                Stream.concat(partition.stream(), order.stream().map(Order::column)).toList());
        yield new LogicalNode.Window(rows.node(), partition, joined(order, ties), peerKeys, calls);
      }
      case LogicalNode.Window(var input, var partition, var order, int peerKeys, var calls)
          when !inView && !arrivesInOrder(input) -> {
        Rows rows = continued(input, partition, order);
        yield new LogicalNode.Window(rows.node(), partition, rows.order(), peerKeys, calls);
      }
      case LogicalNode.Aggregate groups when !arrivesInOrder(groups.input()) -> spelledOut(groups);
      default -> node;
    };
  }

  /** Returns an aggregate whose collections have its input's order, however the rows arrive. */
  public LogicalNode.Aggregate spelledOut(LogicalNode.Aggregate groups) {
    if (groups.calls().values().stream().noneMatch(InputOrder::goesByOrder)) {
      return groups;
    }
    Rows rows =
        continued(groups.input(), groups.keys(), List.of(), sparesKeys ? Reach.STATED : Reach.ALL);
    Map<ColumnRef, LogicalNode.Aggregation> sorted = new LinkedHashMap<>(groups.calls());
    sorted.replaceAll((_, call) -> goesByOrder(call) ? sortedBy(call, rows.order()) : call);
    return new LogicalNode.Aggregate(rows.node(), groups.keys(), sorted);
  }

  /** A view finds a collection's first element as the least of its items. */
  private static boolean goesByOrder(LogicalNode.Aggregation call) {
    return Sorts.collects(call)
        || (call.function() == AggregateCall.Function.MIN
            && call.argument() instanceof Expr.Call item
            && item.arguments().stream().anyMatch(Sorts::isSortKey));
  }

  /** The keys go before the element, which is the last part of a collection's argument. */
  private static LogicalNode.Aggregation sortedBy(LogicalNode.Aggregation call, List<Order> order) {
    Expr.Call item = (Expr.Call) requireNonNull(call.argument());
    List<Expr> parts = new ArrayList<>(item.arguments());
    parts.addAll(
        parts.size() - 1,
        order.stream().map(Sorts::sortKey).filter(key -> !parts.contains(key)).toList());
    return new LogicalNode.Aggregation(
        call.function(),
        new Expr.Call(item.function(), List.copyOf(parts), item.type()),
        false,
        call.filter());
  }

  private boolean arrivesInOrder(LogicalNode input) {
    return !inView && !losesOrder(input, Set.of()) && LogicalNodes.correlations(input).isEmpty();
  }

  /** Takes the columns that conditions above a plan read. */
  private static boolean losesOrder(LogicalNode node, Set<ColumnRef> tested) {
    Set<ColumnRef> below =
        node instanceof LogicalNode.Filter filter
            ? Sets.union(tested, Exprs.columns(filter.conditions())).immutableCopy()
            : tested;
    return node instanceof LogicalNode.Ordered
        || (node instanceof LogicalNode.Join join
            && maySwapSides(join, tested)
            && !KNOWN.given(join, Reach.SORTS).order().isEmpty())
        || LogicalNodes.inputs(node).stream().anyMatch(input -> losesOrder(input, below));
  }

  /** A condition on a left join's right side can make it an inner one. */
  private static boolean maySwapSides(LogicalNode.Join join, Set<ColumnRef> tested) {
    return switch (join.kind()) {
      case SEMI, FULL -> true;
      case INNER -> !LogicalNodes.isOneRow(join.right());
      case LEFT -> !Collections.disjoint(tested, LogicalNodes.columns(join.right()));
      case ANTI -> false;
    };
  }

  /** As in PostgreSQL, rows keep their order if an operator's own is the start of it. */
  private Rows continued(LogicalNode input, List<ColumnRef> partition, List<Order> order) {
    return continued(input, partition, order, Reach.STATED);
  }

  private Rows continued(
      LogicalNode input, List<ColumnRef> partition, List<Order> order, Reach reach) {
    Rows unchanged = new Rows(input, order);
    if (Collections.disjoint(read, LogicalNodes.columns(input))) {
      return unchanged;
    }
    List<Order> own =
        deciding(order, partition).stream()
            .filter(key -> !isConstant(key.column(), input))
            .toList();
    Rows rows = given(input, reach);
    List<Order> given = deciding(rows.order(), partition);
    return given.size() > own.size() && given.subList(0, own.size()).equals(own)
        ? new Rows(rows.node(), joined(order, given.subList(own.size(), given.size())))
        : unchanged;
  }

  private static boolean isConstant(ColumnRef column, LogicalNode rows) {
    return rows instanceof LogicalNode.Extend(var input, var definitions)
        && (Exprs.isConstant(definitions.getOrDefault(column, column))
            || isConstant(column, input));
  }

  private static List<Order> deciding(List<Order> order, List<ColumnRef> partition) {
    Set<ColumnRef> settled = new HashSet<>(partition);
    return order.stream().filter(key -> settled.add(key.column())).toList();
  }

  private Rows given(LogicalNode node, Reach reach) {
    return switch (node) {
      case LogicalNode.Scan _, LogicalNode.Aggregate _ -> new Rows(node, List.of());
      case LogicalNode.Values values -> numbered(values, reach);
      case LogicalNode.Union union -> numbered(union, reach);
      case LogicalNode.Join join -> paired(join, reach);
      case LogicalNode.Unnest unnest when reach != Reach.SORTS -> {
        Rows input = given(unnest.input(), reach);
        yield new Rows(
            LogicalNodes.mapInputs(node, _ -> input.node()),
            joined(rowByRow(input), Sorts.ascending(List.of(unnest.position()))));
      }
      default -> {
        LogicalNode below = LogicalNodes.inputs(node).getFirst();
        boolean isWindow = node instanceof LogicalNode.Rank || node instanceof LogicalNode.Window;
        List<Order> own = isWindow && reach == Reach.SORTS ? List.of() : Sorts.ownOrder(node);
        if (sparesKeys && !own.isEmpty()) {
          yield new Rows(node, untilUnique(own, below));
        }
        Rows input = given(below, reach);
        yield new Rows(LogicalNodes.mapInputs(node, _ -> input.node()), joined(own, input.order()));
      }
    };
  }

  /** After DISTINCT ON, the keys that follow its own decide nothing. */
  private static List<Order> untilUnique(List<Order> order, LogicalNode rows) {
    if (rows instanceof LogicalNode.Extend extend) {
      return untilUnique(order, extend.input());
    }
    if (rows instanceof LogicalNode.Rank rank
        && rank.ranking() == Rel.Ranking.ROW_NUMBER
        && rank.last() == 1) {
      List<Order> start = order.stream().limit(rank.partition().size()).toList();
      if (start.stream().map(Order::column).toList().containsAll(rank.partition())) {
        return start;
      }
    }
    return order;
  }

  private Rows paired(LogicalNode.Join join, Reach reach) {
    Rows left = given(join.left(), reach);
    boolean lateral = join.right() instanceof LogicalNode.Ordered note && note.lateral();
    boolean counts = reach != Reach.SORTS;
    if (join.kind() == Rel.JoinKind.FULL && ids != null && !left.order().isEmpty()) {
      // The rows that have no left side come last.
      ColumnRef matched = ids.next(SqlType.BOOLEAN);
      left =
          new Rows(
              LogicalNodes.extend(left.node(), Map.of(matched, Exprs.TRUE)),
              joined(Sorts.ascending(List.of(matched)), left.order()));
    }
    Rows right =
        (counts || LogicalNodes.isOneRow(join.left())) && LogicalNodes.keepsRight(join.kind())
            ? given(join.right(), lateral ? Reach.ALL : reach)
            : new Rows(join.right(), List.of());
    return new Rows(
        new LogicalNode.Join(join.kind(), left.node(), right.node(), join.conditions()),
        joined(lateral && !right.order().isEmpty() ? rowByRow(left) : left.order(), right.order()));
  }

  /** Completes an order so that what is made of one row stays together. */
  private List<Order> rowByRow(Rows rows) {
    Set<ColumnRef> columns = LogicalNodes.columns(rows.node());
    return joined(
        rows.order(), Sorts.ascending(identity(rows.node()).filter(columns::contains).toList()));
  }

  /** Returns the primary keys of a plan's tables, and what is read of its other relations. */
  private Stream<ColumnRef> identity(LogicalNode node) {
    return switch (node) {
      case LogicalNode.Scan scan
          when catalog.find(scan.relation()).orElse(null) instanceof Relation.Table table
              && !table.primaryKey().isEmpty() ->
          table.primaryKey().stream().map(scan.columns()::get);
      case LogicalNode.Scan _, LogicalNode.Union _, LogicalNode.Aggregate _ ->
          LogicalNodes.columns(node).stream().filter(read::contains);
      default -> LogicalNodes.inputs(node).stream().flatMap(this::identity);
    };
  }

  private Rows numbered(LogicalNode.Values values, Reach reach) {
    boolean counts = values.isOrdered() ? reach != Reach.SORTS : reach == Reach.ALL;
    if (ids == null || !counts || values.rows().size() < 2) {
      return new Rows(values, List.of());
    }
    List<ColumnRef> position = List.of(ids.next(SqlType.BIGINT));
    List<List<Expr>> rows = new ArrayList<>();
    values.rows().forEach(row -> rows.add(Exprs.concat(row, List.of(Exprs.bigint(rows.size())))));
    return new Rows(
        new LogicalNode.Values(rows, Exprs.concat(values.columns(), position)),
        Sorts.ascending(position));
  }

  /** Adds the number of each row's branch, and the keys of all branches, NULL in the others. */
  private Rows numbered(LogicalNode.Union union, Reach reach) {
    if (ids == null || reach == Reach.SORTS) {
      return new Rows(union, List.of());
    }
    List<Rows> inputs = union.branches().stream().map(b -> given(b.input(), reach)).toList();
    List<Order> order = new ArrayList<>(Sorts.ascending(List.of(ids.next(SqlType.BIGINT))));
    for (Rows input : inputs) {
      for (Order key : input.order()) {
        order.add(new Order(ids.next(key.column().type()), key.descending(), key.nullsFirst()));
      }
    }
    List<LogicalNode.Branch> branches = new ArrayList<>();
    for (int i = 0; i < inputs.size(); i++) {
      List<Expr> values = new ArrayList<>(union.branches().get(i).values());
      values.add(Exprs.bigint(i));
      for (int other = 0; other < inputs.size(); other++) {
        for (Order key : inputs.get(other).order()) {
          values.add(other == i ? key.column() : Exprs.nullOf(key.column().type()));
        }
      }
      branches.add(new LogicalNode.Branch(inputs.get(i).node(), List.copyOf(values)));
    }
    List<ColumnRef> added = order.stream().map(Order::column).toList();
    return new Rows(new LogicalNode.Union(branches, Exprs.concat(union.columns(), added)), order);
  }

  private static List<Order> joined(List<Order> first, List<Order> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
