package io.tidemark.sql.bind.query;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.Terms;
import io.tidemark.sql.bind.scalar.Aggregates;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.Extension;
import io.tidemark.sql.logical.InputOrder;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.sql.logical.LogicalNode.Aggregation;
import io.tidemark.sql.logical.LogicalNode.Branch;
import io.tidemark.sql.logical.LogicalNodes;
import io.tidemark.sql.subquery.SubqueryJoins;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows that one aggregate reads, with the copies of them that its sets and filters need. */
final class AggregatedRows {
  private final Binding binding;
  private final Aggregates aggregates;
  private final Map<ColumnRef, Aggregation> calls = new LinkedHashMap<>();

  /** What each value of {@link Aggregates#beforeGrouping} has become. */
  private final Map<Expr, Expr> sorted;

  private LogicalNode node;
  private List<ColumnRef> keys = List.of();

  AggregatedRows(Binding binding, LogicalNode input, List<Expr> groupBy, Aggregates aggregates) {
    this.binding = binding;
    this.aggregates = aggregates;
    SubqueryJoins joins = binding.subqueries().over(input);
    List<Expr> resolved = Expr.map(groupBy, joins::resolve);
    aggregates.results().forEach((call, column) -> calls.put(column, call.map(joins::resolve)));
    List<Expr> values = aggregates.beforeGrouping().values();
    sorted = Exprs.zip(values, Expr.map(values, joins::resolve));
    node = joins.node();
    groupBy(resolved);
  }

  /** Returns whether a set is among some, given the column of its position. */
  static Expr isAmong(Expr set, List<Integer> positions) {
    String array =
        positions.stream().map(String::valueOf).collect(Collectors.joining(",", "{", "}"));
    return Exprs.test(Exprs.EQUALS_ANY, set, new Expr.Literal(array, SqlType.arrayOf(set.type())));
  }

  /** Returns a column for each key. After {@link #copyForSets}, the set's position follows. */
  List<ColumnRef> keys() {
    return keys;
  }

  private void groupBy(List<Expr> values) {
    Extension extension = new Extension(node, binding.ids());
    keys = extension.columnsFor(values);
    node = extension.node();
  }

  /**
   * A view takes rows back as time passes only in a WHERE, so each such FILTER gets its own rows.
   */
  void copyForTimeFilters() {
    List<Expr> filters = timeFilters();
    if (filters.isEmpty()) {
      return;
    }
    List<ColumnRef> read = columnsRead();
    ColumnRef part =
        addParts(
            read,
            filters.stream()
                .map(
                    each -> new Branch(LogicalNodes.filter(node, List.of(each)), List.copyOf(read)))
                .toList());
    List<Expr> renamed = timeFilters();
    calls.replaceAll((_, call) ->
        mentionsNow(call.filter())
            ? onlyOf(part, 1 + renamed.indexOf(call.filter()), call.filtered(null))
            : onlyOf(part, 0, call));
  }

  private List<Expr> timeFilters() {
    return calls.values().stream()
        .flatMap(call -> Stream.ofNullable(call.filter()))
        .filter(AggregatedRows::mentionsNow)
        .distinct()
        .toList();
  }

  private static boolean mentionsNow(@Nullable Expr value) {
    return value != null
        && Exprs.anyMatch(value, e -> e instanceof Expr.Call call && call.function().equals("now"));
  }

  /** Has each row once for each set, with NULL for the keys that the set lacks. */
  void copyForSets(GroupingSets sets) {
    ColumnRef set = binding.ids().next(SqlType.INTEGER);
    node = LogicalNodes.cross(node, rowsOf(sets.positions(_ -> true), set));
    List<Expr> written = sets.keys();
    binding.countNodes((long) written.size() * sets.sets().size());
    List<Expr> values = new ArrayList<>(keys);
    for (int i = 0; i < written.size(); i++) {
      Expr key = written.get(i);
      List<Integer> having = sets.positions(each -> each.contains(key));
      if (having.size() < sets.sets().size()) {
        values.set(i, Exprs.when(isAmong(set, having), values.get(i)));
      }
    }
    values.add(set);
    groupBy(values);
    List<Integer> totals = sets.positions(List::isEmpty);
    if (!totals.isEmpty()) {
      // A grand total has a row even without input, so it gets one that no aggregate counts.
      List<ColumnRef> read = columnsRead();
      ColumnRef total = binding.ids().next(SqlType.INTEGER);
      List<Expr> blanks =
          read.stream().map(each -> each.equals(set) ? total : Exprs.nullOf(each.type())).toList();
      ColumnRef part = addParts(read, List.of(new Branch(rowsOf(totals, total), blanks)));
      calls.replaceAll((_, call) -> onlyOf(part, 0, call));
    }
  }

  private static LogicalNode rowsOf(List<Integer> values, ColumnRef column) {
    return new LogicalNode.Values(
        values.stream().map(value -> List.of(Terms.integer(value))).toList(), List.of(column));
  }

  private List<Expr> expressions() {
    return Exprs.concat(keys, calls.values().stream().flatMap(Aggregation::expressions).toList());
  }

  private List<ColumnRef> columnsRead() {
    return Exprs.columns(Exprs.concat(expressions(), sorted.values())).stream()
        .filter(LogicalNodes.columns(node)::contains)
        .toList();
  }

  /** Adds rows with values for some columns. Returns a column that is 0 for the earlier rows. */
  private ColumnRef addParts(List<ColumnRef> read, List<Branch> others) {
    List<Branch> branches = new ArrayList<>(others);
    branches.addFirst(new Branch(node, List.copyOf(read)));
    for (int i = 0; i < branches.size(); i++) {
      Branch branch = branches.get(i);
      branches.set(
          i, new Branch(branch.input(), Exprs.concat(branch.values(), List.of(Terms.integer(i)))));
    }
    List<ColumnRef> columns = read.stream().map(each -> binding.ids().next(each.type())).toList();
    ColumnRef part = binding.ids().next(SqlType.INTEGER);
    node = new LogicalNode.Union(branches, Exprs.concat(columns, List.of(part)));
    LogicalNodes.checkSize(node);
    Map<ColumnRef, ColumnRef> renamed = Exprs.zip(read, columns);
    keys = keys.stream().map(key -> requireNonNull(renamed.get(key))).toList();
    calls.replaceAll((_, call) -> call.map(value -> Exprs.substitute(value, renamed)));
    sorted.replaceAll((_, value) ->
        Exprs.isConstant(value)
            ? value
            : Exprs.when(isPart(part, 0), Exprs.substitute(value, renamed)));
    return part;
  }

  private static Expr isPart(ColumnRef part, int number) {
    return Exprs.test("=", part, Terms.integer(number));
  }

  private static Aggregation onlyOf(ColumnRef part, int number, Aggregation call) {
    Expr own = isPart(part, number);
    return call.filtered(call.filter() == null ? own : Exprs.and(List.of(own, call.filter())));
  }

  LogicalNode aggregated() {
    List<ColumnRef> groups = keys.stream().distinct().toList();
    InputOrder given = binding.inputOrder(expressions());
    var grouped = new LogicalNode.Aggregate(node, groups, calls);
    if (aggregates.beforeGrouping().columns().isEmpty()) {
      return given.keptBy(grouped);
    }
    // The windows sort the rows by their own values.
    LogicalNode.Aggregate ordered = given.spelledOut(grouped);
    LogicalNode rows =
        aggregates
            .beforeGrouping()
            .over(ordered.input(), groups, value -> requireNonNull(sorted.get(value)), given);
    return new LogicalNode.Aggregate(rows, groups, ordered.calls());
  }
}
