package io.tidemark.sql.logical;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.math.LongMath;
import io.tidemark.expression.function.Functions;
import io.tidemark.expression.function.kernel.CastContext;
import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.WindowCall;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Rewrites of ORDER BY and LIMIT. */
public final class Sorts {
  public static final String SORT_KEY = "(sort key)";

  private Sorts() {}

  /**
   * Returns the same rows as a ranking, or just the input if the sort keeps them all. That is for
   * where rows have no order: in views and correlated subqueries.
   */
  public static LogicalNode asRanking(LogicalNode.Sort sort, ColumnIds ids) {
    if (!sort.dropsRows()) {
      return sort.input();
    }
    long offset = rowCount(sort.offset(), 0);
    long last = LongMath.saturatedAdd(offset, rowCount(sort.limit(), LogicalNode.Rank.UNBOUNDED));
    return new LogicalNode.Rank(
        sort.input(),
        List.of(),
        sort.order(),
        Rel.Ranking.ROW_NUMBER,
        offset,
        last,
        ids.next(SqlType.BIGINT),
        /* isCall= */ false);
  }

  /** Does the same for counts that may be known only when it runs. Those have all rows ranked. */
  public static LogicalNode asRankingWithParameters(LogicalNode.Sort sort, ColumnIds ids) {
    if (Stream.of(sort.offset(), sort.limit())
        .allMatch(count -> count == null || count instanceof Expr.Literal)) {
      return asRanking(sort, ids);
    }
    Expr.ColumnRef place = ids.next(SqlType.BIGINT);
    Expr offset =
        checked(sort.offset(), 0, "OFFSET", SqlState.INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE);
    Expr limit =
        checked(sort.limit(), Long.MAX_VALUE, "LIMIT", SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE);
    return new LogicalNode.Filter(
        new LogicalNode.Rank(
            sort.input(),
            List.of(),
            sort.order(),
            Rel.Ranking.ROW_NUMBER,
            0,
            LogicalNode.Rank.UNBOUNDED,
            place,
            /* isCall= */ false),
        List.of(
            Exprs.test(">", place, offset),
            Exprs.test("<=", Functions.call("-", List.of(place, offset)), limit)));
  }

  private static Expr checked(@Nullable Expr count, long absent, String clause, SqlState state) {
    if (count == null) {
      return Exprs.bigint(absent);
    }
    Expr failure =
        Functions.call(
            "(fail)",
            List.of(
                new Expr.Literal(state.name(), SqlType.TEXT),
                new Expr.Literal(clause + " must not be negative", SqlType.TEXT)));
    return new Expr.Case(
        List.of(Exprs.test("<", count, Exprs.bigint(0))),
        List.of(Functions.cast(failure, SqlType.BIGINT, CastContext.EXPLICIT)),
        Exprs.coalesce(count, Exprs.bigint(absent)),
        SqlType.BIGINT);
  }

  /**
   * Returns a plan that gives the same rows each time it is computed: wherever it chooses among
   * rows that tie, their other columns decide. A place that the outputs do not depend on is left
   * out if its ranking keeps all rows, as for OFFSET 0, since a view cannot number all its input.
   * Windows are left to {@link WindowTies#ofCopies}.
   */
  public static LogicalNode withoutAnyTies(LogicalNode plan, Set<Expr.ColumnRef> outputs) {
    return settledExceptBy(plan, idlePlaces(plan, outputs).collect(Collectors.toSet()));
  }

  /**
   * As {@link #withoutAnyTies(LogicalNode, Set)}, for copies that have other ids, so that windows
   * are settled here. Spare columns decide only if they are read.
   */
  public static LogicalNode withoutAnyTies(
      LogicalNode plan, Set<Expr.ColumnRef> outputs, Set<Expr.ColumnRef> spare) {
    Set<Expr.ColumnRef> idle = new HashSet<>(Sets.difference(spare, outputs));
    removeRead(plan, idle);
    idlePlaces(plan, outputs).forEach(idle::add);
    return settledExceptBy(WindowTies.ofAll(plan, outputs), idle);
  }

  private static void removeRead(LogicalNode plan, Set<Expr.ColumnRef> columns) {
    if (!columns.isEmpty()) {
      columns.removeAll(inputColumns(plan, Exprs.columns(LogicalNodes.expressions(plan).toList())));
      ownOrder(plan).forEach(key -> columns.remove(key.column()));
      LogicalNodes.inputs(plan).forEach(input -> removeRead(input, columns));
    }
  }

  private static LogicalNode settledExceptBy(LogicalNode plan, Set<Expr.ColumnRef> idle) {
    return computingLast(
        settle(
            LogicalNodes.mapInputs(plan, input -> settledExceptBy(input, idle)),
            input -> Sets.difference(LogicalNodes.columns(input), idle)));
  }

  private static Stream<Expr.ColumnRef> idlePlaces(LogicalNode plan, Set<Expr.ColumnRef> wanted) {
    Set<Expr.ColumnRef> read = inputColumns(plan, wanted);
    Stream<Expr.ColumnRef> below =
        LogicalNodes.inputs(plan).stream().flatMap(input -> idlePlaces(input, read));
    return plan instanceof LogicalNode.Rank rank && rank.keepsAll() && !read.contains(rank.place())
        ? Stream.concat(Stream.of(rank.place()), below)
        : below;
  }

  /**
   * Returns a plan that gives the same values of some columns each time it is computed. Only what
   * those depend on breaks ties, so a view's rankings hold no column that its query does not read.
   */
  public static LogicalNode withoutTies(LogicalNode plan, Set<Expr.ColumnRef> wanted) {
    return settled(plan, wanted, _ -> true);
  }

  /**
   * As {@link #withoutTies(LogicalNode, Set)}, for copies that differ only in the columns that they
   * carry. Their rows arrive alike, so only the operators that sort can choose differently.
   */
  public static LogicalNode withoutSortedTies(LogicalNode plan, Set<Expr.ColumnRef> wanted) {
    return settled(
        plan, wanted, node -> node instanceof LogicalNode.Rank || !ownOrder(node).isEmpty());
  }

  /**
   * As {@link #withoutSortedTies}, for copies that are made too late for {@link
   * WindowTies#ofCopies}.
   */
  public static LogicalNode withoutSortedOrWindowTies(
      LogicalNode plan, Set<Expr.ColumnRef> wanted) {
    return withoutSortedTies(WindowTies.ofAll(plan, wanted), wanted);
  }

  private static LogicalNode settled(
      LogicalNode plan, Set<Expr.ColumnRef> wanted, Predicate<LogicalNode> chooses) {
    Set<Expr.ColumnRef> read = inputColumns(plan, wanted);
    if (!chooses.test(plan)) {
      return LogicalNodes.mapInputs(plan, input -> settled(input, read, chooses));
    }
    LogicalNode top = settle(plan, input -> Sets.intersection(LogicalNodes.columns(input), read));
    Set<Expr.ColumnRef> below = inputColumns(top, wanted);
    return computingLast(LogicalNodes.mapInputs(top, input -> settled(input, below, chooses)));
  }

  /**
   * With further keys a limit reads all rows, where an index gave it only the leading ones. So the
   * columns that can fail are defined again above it, and computed only there.
   */
  private static LogicalNode computingLast(LogicalNode node) {
    if (!(node instanceof LogicalNode.Sort sort && sort.dropsRows())) {
      return node;
    }
    List<Map<Expr.ColumnRef, Expr>> steps = new ArrayList<>();
    for (LogicalNode below = sort.input();
        below instanceof LogicalNode.Extend
            || below instanceof LogicalNode.Filter
            || below instanceof LogicalNode.Barrier;
        below = LogicalNodes.inputs(below).getFirst()) {
      if (below instanceof LogicalNode.Extend extend) {
        steps.addFirst(extend.definitions());
      }
    }
    LogicalNode rows = node;
    if (steps.stream().flatMap(step -> step.values().stream()).anyMatch(Failures::arePossible)) {
      for (Map<Expr.ColumnRef, Expr> step : steps) {
        rows = new LogicalNode.Extend(rows, step);
      }
    }
    return rows;
  }

  /** Returns some columns of an operator together with those of its inputs that decide them. */
  static Set<Expr.ColumnRef> inputColumns(LogicalNode node, Set<Expr.ColumnRef> wanted) {
    Stream<? extends Expr> read =
        switch (node) {
          case LogicalNode.Extend extend -> valuesOf(extend.definitions(), wanted);
          case LogicalNode.Aggregate(var _, var keys, var calls) ->
              Stream.concat(
                  keys.stream(),
                  valuesOf(calls, wanted).flatMap(LogicalNode.Aggregation::expressions));
          case LogicalNode.Union(var branches, var columns) ->
              branches.stream()
                  .flatMap(branch -> valuesOf(Exprs.zip(columns, branch.values()), wanted));
          case LogicalNode.Repeat repeat -> Stream.of(repeat.times());
          case LogicalNode.Ordered _ -> Stream.empty();
          case LogicalNode.Window window ->
              Collections.disjoint(window.calls().keySet(), wanted)
                  ? Stream.<Expr>empty()
                  : Stream.concat(
                      valuesOf(window.calls(), wanted).flatMap(WindowCall::expressions),
                      ownOrder(node).stream().map(LogicalNode.Order::column));
          default ->
              Stream.concat(
                  LogicalNodes.expressions(node),
                  ownOrder(node).stream().map(LogicalNode.Order::column));
        };
    return Sets.union(wanted, Exprs.columns(read.map(Expr.class::cast).toList())).immutableCopy();
  }

  private static <T> Stream<T> valuesOf(Map<Expr.ColumnRef, T> all, Set<Expr.ColumnRef> wanted) {
    return Maps.filterKeys(all, wanted::contains).values().stream();
  }

  /** Makes one operator break its ties by some columns of its input. */
  private static LogicalNode settle(
      LogicalNode node, Function<LogicalNode, Set<Expr.ColumnRef>> deciding) {
    return switch (node) {
      case LogicalNode.Sort(var input, var order, var offset, var limit)
          when (offset != null || limit != null) && !(order.isEmpty() && isConstant(input)) ->
          new LogicalNode.Sort(
              input,
              complete(order, InputOrder.of(input), infallible(input, deciding.apply(input))),
              offset,
              limit);
      case LogicalNode.Rank rank
          when rank.ranking() == Rel.Ranking.ROW_NUMBER && !WindowTies.goByValue(rank) ->
          rank.sorting(
              rank.input(), complete(rank.order(), List.of(), deciding.apply(rank.input())));
      case LogicalNode.Window window when window.mark().isPresent() -> window;
      case LogicalNode.Window(var input, var partition, var order, int peerKeys, var calls) ->
          new LogicalNode.Window(
              input,
              partition,
              complete(
                  order,
                  InputOrder.of(input),
                  WindowTies.goByValue(node) ? Set.of() : deciding.apply(input)),
              peerKeys,
              calls);
      case LogicalNode.Aggregate aggregate when readsTable(aggregate) ->
          withOrderedCollections(aggregate);
      default -> node;
    };
  }

  /**
   * Elements that tie keep any order that their rows are given, and then go by all that is
   * collected of those rows. So the collections of a group have its rows in the same order.
   */
  private static LogicalNode withOrderedCollections(LogicalNode.Aggregate aggregate) {
    LogicalNode input = aggregate.input();
    Set<Expr.ColumnRef> collected =
        Exprs.columns(
            aggregate.calls().values().stream()
                .filter(Sorts::collects)
                .flatMap(LogicalNode.Aggregation::expressions)
                .toList());
    List<Expr> keys =
        complete(List.of(), InputOrder.of(input), infallible(input, collected)).stream()
            .map(Sorts::sortKey)
            .toList();
    Map<Expr.ColumnRef, LogicalNode.Aggregation> calls = new LinkedHashMap<>(aggregate.calls());
    calls.replaceAll((_, call) ->
        collects(call)
            ? new LogicalNode.Aggregation(
                call.function(),
                withKeys(requireNonNull(call.argument()), keys),
                false,
                call.filter())
            : call);
    return new LogicalNode.Aggregate(input, aggregate.keys(), calls);
  }

  static boolean collects(LogicalNode.Aggregation call) {
    return call.function() == AggregateCall.Function.COLLECT && !call.distinct();
  }

  /** The element's text comes last, for values that are equal but written differently. */
  private static Expr withKeys(Expr argument, List<Expr> keys) {
    if (!(argument instanceof Expr.Call item && item.function().equals("concat"))) {
      return argument;
    }
    Expr element = item.arguments().getLast();
    List<Expr> last = List.of(sortKey(element, false, false), element);
    Set<Expr> parts = new LinkedHashSet<>(item.arguments());
    parts.removeAll(last);
    parts.addAll(keys);
    parts.addAll(last);
    return new Expr.Call("concat", List.copyOf(parts), item.type());
  }

  /** Returns whether a plan's rows are all written in the query, and so come in one order. */
  private static boolean isConstant(LogicalNode node) {
    return !readsTable(node) && LogicalNodes.correlations(node).isEmpty();
  }

  public static boolean readsTable(LogicalNode node) {
    return node instanceof LogicalNode.Scan
        || LogicalNodes.inputs(node).stream().anyMatch(Sorts::readsTable);
  }

  /** Returns the order into which one operator puts its input. */
  static List<LogicalNode.Order> ownOrder(LogicalNode node) {
    return switch (node) {
      case LogicalNode.Sort sort -> sort.order();
      case LogicalNode.Ordered note -> note.order();
      case LogicalNode.Rank rank -> partitioned(rank.partition(), rank.order());
      case LogicalNode.Window window -> partitioned(window.partition(), window.order());
      default -> List.of();
    };
  }

  private static List<LogicalNode.Order> partitioned(
      List<Expr.ColumnRef> partition, List<LogicalNode.Order> order) {
    return Stream.concat(ascending(partition).stream(), order.stream()).toList();
  }

  static List<LogicalNode.Order> ascending(Collection<Expr.ColumnRef> columns) {
    return columns.stream().map(column -> new LogicalNode.Order(column, false, false)).toList();
  }

  static boolean isSortKey(Expr value) {
    return value instanceof Expr.Call call && call.function().equals(SORT_KEY);
  }

  static Expr sortKey(LogicalNode.Order key) {
    return sortKey(key.column(), key.descending(), key.nullsFirst());
  }

  private static Expr sortKey(Expr value, boolean descending, boolean nullsFirst) {
    return new Expr.Call(
        SORT_KEY, List.of(value, Exprs.bool(descending), Exprs.bool(nullsFirst)), SqlType.TEXT);
  }

  /** A computed column settles no tie that its arguments leave, and must not fail for trying. */
  private static Set<Expr.ColumnRef> infallible(LogicalNode rows, Set<Expr.ColumnRef> columns) {
    Set<Expr.ColumnRef> safe = new HashSet<>(columns);
    replaceFallible(rows, safe);
    return Sets.intersection(LogicalNodes.columns(rows), safe);
  }

  private static void replaceFallible(LogicalNode node, Set<Expr.ColumnRef> columns) {
    if (node instanceof LogicalNode.Extend extend) {
      extend
          .definitions()
          .forEach((column, value) -> {
            if (Failures.arePossible(value) && columns.remove(column)) {
              columns.addAll(Exprs.columns(List.of(value)));
            }
          });
    }
    if (!(node instanceof LogicalNode.Aggregate)) {
      LogicalNodes.inputs(node).forEach(input -> replaceFallible(input, columns));
    }
  }

  /** Returns an order whose ties go by the order that the rows have, and then by some columns. */
  static List<LogicalNode.Order> complete(
      List<LogicalNode.Order> order, List<LogicalNode.Order> given, Set<Expr.ColumnRef> others) {
    List<LogicalNode.Order> all = new ArrayList<>(order);
    Set<Expr.ColumnRef> used = new HashSet<>();
    order.forEach(key -> used.add(key.column()));
    for (LogicalNode.Order key : Iterables.concat(given, ascending(others))) {
      if (used.add(key.column())) {
        all.add(key);
      }
    }
    return List.copyOf(all);
  }

  private static long rowCount(@Nullable Expr count, long absent) {
    if (count == null) {
      return absent;
    }
    if (count instanceof Expr.Literal literal && literal.text() != null) {
      return Long.parseLong(literal.text());
    }
    throw SqlException.unsupported("a LIMIT or OFFSET that is not a constant, in a view,");
  }
}
