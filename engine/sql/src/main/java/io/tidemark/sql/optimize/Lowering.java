package io.tidemark.sql.optimize;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.plan.Rel;
import io.tidemark.plan.SortKey;
import io.tidemark.plan.WindowCall;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.sql.logical.LogicalNodes;
import io.tidemark.sql.logical.Sorts;
import io.tidemark.sql.logical.WindowTies;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Turns column ids into positions, picks join keys, and leaves out what nothing reads. */
final class Lowering {
  private Lowering() {}

  static Rel lower(LogicalNode node, List<Expr> outputs) {
    return exactly(node, outputs).rel();
  }

  private static PlanLayout exactly(LogicalNode node, List<Expr> values) {
    return atLeast(node, Exprs.columns(values)).project(values);
  }

  /** Lowers the input of an operator that holds rows, so that it holds each value once. */
  private static PlanLayout narrowed(LogicalNode node, Stream<? extends Expr> values) {
    return exactly(node, values.distinct().map(Expr.class::cast).toList());
  }

  private static PlanLayout atLeast(LogicalNode node, Set<ColumnRef> needed) {
    return switch (node) {
      case LogicalNode.Scan(var relation, var columns, _) ->
          new PlanLayout(new Rel.Scan(relation, Exprs.types(columns)), List.copyOf(columns));
      case LogicalNode.Values(var rows, var columns, _) ->
          new PlanLayout(new Rel.Values(rows, Exprs.types(columns)), List.copyOf(columns));
      case LogicalNode.Filter filter -> filter(filter, needed);
      case LogicalNode.Barrier barrier -> atLeast(barrier.input(), needed);
      case LogicalNode.Ordered note -> atLeast(note.input(), needed);
      case LogicalNode.Extend extend -> extend(extend, needed);
      case LogicalNode.Join join -> join(join, needed);
      case LogicalNode.Aggregate aggregate -> aggregate(aggregate, needed);
      case LogicalNode.Union union -> union(union, needed);
      case LogicalNode.Rank rank -> rank(rank, needed);
      case LogicalNode.Window window -> window(window, needed);
      case LogicalNode.Sort sort -> sort(sort, needed);
      case LogicalNode.Unnest unnest -> unnest(unnest, needed);
      case LogicalNode.Repeat(var from, var times) -> {
        PlanLayout input = narrowed(from, Stream.concat(needed.stream(), Stream.of(times)));
        yield new PlanLayout(new Rel.Repeat(input.rel(), input.positionOf(times)), input.values());
      }
    };
  }

  private static PlanLayout filter(LogicalNode.Filter filter, Set<ColumnRef> needed) {
    PlanLayout input =
        atLeast(filter.input(), Sets.union(needed, Exprs.columns(filter.conditions())));
    Expr condition = input.resolve(Exprs.and(filter.conditions()));
    return new PlanLayout(new Rel.Filter(input.rel(), condition), input.values());
  }

  private static PlanLayout extend(LogicalNode.Extend extend, Set<ColumnRef> needed) {
    List<Expr> columns = List.copyOf(needed);
    List<Expr> values = Expr.map(columns, c -> Exprs.substitute(c, extend.definitions()));
    return new PlanLayout(lower(extend.input(), values), columns);
  }

  private static PlanLayout unnest(LogicalNode.Unnest unnest, Set<ColumnRef> needed) {
    List<Expr> carried =
        List.copyOf(Sets.intersection(needed, LogicalNodes.columns(unnest.input())));
    List<Expr> inputs = Exprs.concat(carried, unnest.elements().values());
    List<Integer> arrays = IntStream.range(carried.size(), inputs.size()).boxed().toList();
    return new PlanLayout(
        new Rel.Unnest(lower(unnest.input(), inputs), arrays, unnest.outer()),
        Exprs.concat(
            Exprs.concat(carried, unnest.elements().keySet()), List.of(unnest.position())));
  }

  private static PlanLayout join(LogicalNode.Join join, Set<ColumnRef> needed) {
    Set<ColumnRef> leftColumns = LogicalNodes.columns(join.left());
    Set<ColumnRef> rightColumns = LogicalNodes.columns(join.right());
    List<KeyPair> keys = new ArrayList<>();
    join.conditions().forEach(c -> KeyPair.of(c, leftColumns, rightColumns).ifPresent(keys::add));
    boolean nullsMatch = !keys.isEmpty() && keys.stream().allMatch(KeyPair::nullsMatch);
    keys.removeIf(key -> key.nullsMatch() != nullsMatch);
    List<Expr> rest = new ArrayList<>(join.conditions());
    keys.forEach(key -> rest.remove(key.condition()));

    Set<ColumnRef> read = Sets.union(needed, Exprs.columns(rest));
    List<Expr> leftKeys = keys.stream().map(KeyPair::left).toList();
    List<Expr> rightKeys = keys.stream().map(KeyPair::right).toList();
    PlanLayout left =
        narrowed(
            join.left(),
            Stream.concat(leftKeys.stream(), leftColumns.stream().filter(read::contains)));
    PlanLayout right =
        narrowed(
            join.right(),
            Stream.concat(rightKeys.stream(), rightColumns.stream().filter(read::contains)));
    PlanLayout both = new PlanLayout(left.rel(), Exprs.concat(left.values(), right.values()));
    Rel rel =
        new Rel.Join(
            join.kind(),
            left.rel(),
            right.rel(),
            left.positionsOf(leftKeys),
            right.positionsOf(rightKeys),
            nullsMatch,
            rest.isEmpty() ? null : both.resolve(Exprs.and(rest)));
    return new PlanLayout(
        rel, LogicalNodes.keepsRight(join.kind()) ? both.values() : left.values());
  }

  private static PlanLayout aggregate(LogicalNode.Aggregate aggregate, Set<ColumnRef> needed) {
    Map<ColumnRef, LogicalNode.Aggregation> calls =
        Maps.filterKeys(aggregate.calls(), needed::contains);
    if (calls.isEmpty() && aggregate.keys().isEmpty()) {
      return atLeast(LogicalNodes.ONE_ROW, needed);
    }
    List<Expr> columns = Exprs.concat(aggregate.keys(), calls.keySet());
    Stream<Expr> arguments = calls.values().stream().flatMap(LogicalNode.Aggregation::expressions);
    List<Expr> read = Exprs.concat(aggregate.keys(), arguments.toList());
    if (calls.values().stream().anyMatch(DistinctIntervals::areSummedBy)) {
      // Each such sum computes the rows again, and must see the same.
      LogicalNode rows = Sorts.withoutSortedOrWindowTies(aggregate.input(), Exprs.columns(read));
      return new PlanLayout(
          DistinctIntervals.plan(aggregate.keys(), calls, values -> narrowed(rows, values)),
          columns);
    }
    PlanLayout input = narrowed(aggregate.input(), read.stream());
    List<AggregateCall> lowered = new ArrayList<>();
    calls.forEach((column, call) -> lowered.add(input.lower(call, column.type())));
    return new PlanLayout(
        new Rel.Aggregate(input.rel(), input.positionsOf(aggregate.keys()), List.copyOf(lowered)),
        columns);
  }

  private static PlanLayout union(LogicalNode.Union union, Set<ColumnRef> needed) {
    List<Expr> columns = List.copyOf(needed);
    List<Rel> inputs = new ArrayList<>();
    for (LogicalNode.Branch branch : union.branches()) {
      Map<ColumnRef, Expr> values = Exprs.zip(union.columns(), branch.values());
      Rel input = lower(branch.input(), Expr.map(columns, c -> Exprs.substitute(c, values)));
      inputs.addAll(input instanceof Rel.Union nested ? nested.inputs() : List.of(input));
    }
    return new PlanLayout(new Rel.Union(List.copyOf(inputs)), columns);
  }

  private static PlanLayout rank(LogicalNode.Rank rank, Set<ColumnRef> needed) {
    boolean emitsPlace = needed.contains(rank.place());
    if (!emitsPlace && rank.keepsAll()) {
      return atLeast(rank.input(), needed);
    }
    List<ColumnRef> carried =
        Streams.concat(
                needed.stream().filter(column -> !column.equals(rank.place())),
                rank.partition().stream(),
                rank.order().stream().map(LogicalNode.Order::column))
            .distinct()
            .toList();
    PlanLayout input = narrowed(rank.input(), carried.stream());
    Rel rel =
        new Rel.TopN(
            input.rel(),
            input.positionsOf(rank.partition()),
            sortKeys(input, WindowTies.orderOf(rank, carried)),
            rank.ranking(),
            rank.offset(),
            rank.last() - rank.offset(),
            emitsPlace);
    return new PlanLayout(
        rel, Exprs.concat(input.values(), emitsPlace ? List.of(rank.place()) : List.of()));
  }

  private static PlanLayout window(LogicalNode.Window window, Set<ColumnRef> needed) {
    Map<ColumnRef, WindowCall> calls = Maps.filterKeys(window.calls(), needed::contains);
    if (calls.isEmpty()) {
      return atLeast(window.input(), needed);
    }
    PlanLayout input =
        narrowed(
            window.input(),
            Streams.concat(
                    needed.stream().filter(column -> !calls.containsKey(column)),
                    window.partition().stream(),
                    window.order().stream().map(LogicalNode.Order::column),
                    Exprs.columns(calls.values().stream().flatMap(WindowCall::expressions).toList())
                        .stream())
                // Ties go by the columns as their relations have them, whatever the select list's
                // order.
                .sorted(Comparator.comparingInt(ColumnRef::index)));
    List<Integer> partition = input.positionsOf(window.partition());
    List<SortKey> order = sortKeys(input, window.order());
    if (calls.values().stream().anyMatch(WindowCall::seesTies)
        && (Sorts.readsTable(window) || window.mark().isPresent())) {
      order =
          SortKey.total(partition, order, input.values().size()).stream()
              .skip(partition.size())
              .toList();
    }
    return new PlanLayout(
        new Rel.Window(
            input.rel(),
            partition,
            order,
            window.peerKeys(),
            calls.values().stream().map(call -> call.map(input::resolve)).toList()),
        Exprs.concat(input.values(), calls.keySet()));
  }

  private static PlanLayout sort(LogicalNode.Sort sort, Set<ColumnRef> needed) {
    PlanLayout input =
        narrowed(
            sort.input(),
            Stream.concat(needed.stream(), sort.order().stream().map(LogicalNode.Order::column)));
    return new PlanLayout(
        new Rel.Sort(input.rel(), sortKeys(input, sort.order()), sort.offset(), sort.limit()),
        input.values());
  }

  private static List<SortKey> sortKeys(PlanLayout input, List<LogicalNode.Order> order) {
    return order.stream()
        .map(key -> new SortKey(input.positionOf(key.column()), key.descending(), key.nullsFirst()))
        .toList();
  }
}
