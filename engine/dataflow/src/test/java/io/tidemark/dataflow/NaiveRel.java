package io.tidemark.dataflow;

import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.expression.Evaluator;
import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.SortKey;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.types.SqlType;
import io.tidemark.types.text.TextFormat;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Evaluates a plan from scratch, with lists and nested loops. It throws on any error. */
record NaiveRel(Engine engine) {
  List<List<String>> rows(Rel rel) {
    return switch (rel) {
      case Rel.Scan scan ->
          engine.catalog().get(scan.relation()) instanceof Relation.View view
              ? rows(view.plan())
              : engine.contents(scan.relation());
      case Rel.Values values ->
          values.rows().stream()
              .map(row -> compute(row, List.of(), List.of(List.of())).getFirst())
              .toList();
      case Rel.Filter filter -> passing(filter.condition(), filter.types(), rows(filter.input()));
      case Rel.Project(Rel input, List<Expr> outputs) ->
          compute(outputs, input.types(), rows(input));
      case Rel.Union union ->
          union.inputs().stream().flatMap(input -> rows(input).stream()).toList();
      case Rel.Aggregate aggregate -> aggregate(aggregate);
      case Rel.Join join -> join(join);
      case Rel.Repeat(Rel input, int times) ->
          rows(input).stream()
              .flatMap(row -> Collections.nCopies(Integer.parseInt(row.get(times)), row).stream())
              .toList();
      case Rel.Window _ -> throw new AssertionError("a view has no window");
      case Rel.TopN topN -> top(topN);
      case Rel.Unnest _ -> throw new AssertionError("PostgreSQL is the reference for unnesting");
      case Rel.Sort(var input, var order, var offset, var limit) ->
          top(
              new Rel.TopN(
                  input,
                  List.of(),
                  order,
                  Rel.Ranking.ROW_NUMBER,
                  offset instanceof Expr.Literal rows ? Long.parseLong(rows.text()) : 0,
                  limit instanceof Expr.Literal rows
                      ? Long.parseLong(rows.text())
                      : Integer.MAX_VALUE,
                  false));
    };
  }

  private static List<List<String>> compute(
      List<Expr> outputs, List<SqlType> types, List<List<String>> rows) {
    return Rows.of(
        outputs.stream().map(Expr::type).toList(),
        Evaluator.strict(outputs).evaluate(Rows.toBatch(types, rows, null)));
  }

  private Expr atEpochTime(Expr expr) {
    return expr instanceof Expr.Call call && call.function().equals("now")
        ? new Expr.Literal(engine.now().toString(), SqlType.TIMESTAMPTZ)
        : expr.mapChildren(this::atEpochTime);
  }

  private List<List<String>> passing(Expr condition, List<SqlType> types, List<List<String>> rows) {
    List<List<String>> truth = compute(List.of(atEpochTime(condition)), types, rows);
    return IntStream.range(0, rows.size())
        .filter(i -> "t".equals(truth.get(i).getFirst()))
        .mapToObj(rows::get)
        .toList();
  }

  private static Comparator<String> valueOrder(SqlType type) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT -> Comparator.comparing(Long::valueOf);
      case NUMERIC -> Comparator.comparing(BigDecimal::new);
      case REAL, DOUBLE -> Comparator.comparingDouble(text -> Double.parseDouble(text) + 0.0);
      default -> Comparator.naturalOrder();
    };
  }

  private static Comparator<List<String>> order(List<SqlType> types, List<SortKey> keys) {
    Comparator<List<String>> order = (_, _) -> 0;
    for (SortKey key : keys) {
      Comparator<String> values = valueOrder(types.get(key.column()));
      values = key.descending() ? values.reversed() : values;
      order =
          order.thenComparing(
              row -> row.get(key.column()),
              key.nullsFirst() ? Comparator.nullsFirst(values) : Comparator.nullsLast(values));
    }
    return order;
  }

  private static List<SortKey> ascending(List<Integer> columns) {
    return columns.stream().map(column -> new SortKey(column, false, false)).toList();
  }

  private Collection<List<List<String>>> groups(Rel input, List<Integer> keys) {
    Map<List<String>, List<List<String>>> groups =
        new TreeMap<>(order(input.types(), ascending(keys)));
    rows(input).forEach(row -> groups.computeIfAbsent(row, _ -> new ArrayList<>()).add(row));
    return groups.values();
  }

  /** Gives each call an argument of its own, which is computed only where its filter holds. */
  private static Rel.Aggregate filteringFirst(Rel.Aggregate aggregate) {
    if (!(aggregate.input() instanceof Rel.Project(Rel input, List<Expr> values))) {
      return aggregate;
    }
    List<Expr> columns = new ArrayList<>(aggregate.keys().stream().map(values::get).toList());
    List<Integer> keys = IntStream.range(0, columns.size()).boxed().toList();
    List<AggregateCall> calls = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      Expr filter =
          call.filter() == AggregateCall.NONE ? ExprTrees.TRUE : values.get(call.filter());
      Expr argument =
          call.argument() == AggregateCall.NONE ? ExprTrees.TRUE : values.get(call.argument());
      calls.add(
          new AggregateCall(
              call.function(), columns.size(), call.distinct(), columns.size() + 1, call.type()));
      columns.addAll(List.of(ExprTrees.when(filter, argument), filter));
    }
    return new Rel.Aggregate(new Rel.Project(input, columns), keys, calls);
  }

  private List<List<String>> aggregate(Rel.Aggregate written) {
    Rel.Aggregate aggregate = filteringFirst(written);
    List<List<String>> result = new ArrayList<>();
    for (List<List<String>> group :
        aggregate.keys().isEmpty()
            ? List.of(rows(aggregate.input()))
            : groups(aggregate.input(), aggregate.keys())) {
      List<String> row = new ArrayList<>();
      aggregate.keys().forEach(key -> row.add(group.getFirst().get(key)));
      aggregate.calls().forEach(call -> row.add(call(call, aggregate.input().types(), group)));
      result.add(row);
    }
    return result;
  }

  private static String call(AggregateCall call, List<SqlType> types, List<List<String>> group) {
    List<List<String>> rows =
        group.stream()
            .filter(
                row -> call.filter() == AggregateCall.NONE || "t".equals(row.get(call.filter())))
            .toList();
    if (call.argument() == AggregateCall.NONE) {
      return Integer.toString(rows.size());
    }
    Comparator<String> order = valueOrder(types.get(call.argument()));
    Collection<String> values = call.distinct() ? new TreeSet<>(order) : new ArrayList<>();
    rows.stream()
        .map(row -> row.get(call.argument()))
        .filter(Objects::nonNull)
        .forEach(values::add);
    return switch (call.function()) {
      case COUNT -> Integer.toString(values.size());
      case COLLECT, APPROX_COUNT, HISTOGRAM, PERCENTILE ->
          throw new IllegalArgumentException("no model of " + call);
      case MIN -> values.stream().min(order).orElse(null);
      case MAX -> values.stream().max(order).orElse(null);
      case SUM -> values.isEmpty() ? null : sum(call.type(), values);
    };
  }

  private static String sum(SqlType type, Collection<String> values) {
    Function<String, BigDecimal> exact =
        type.kind() == SqlType.Kind.DOUBLE
            ? text -> new BigDecimal(Double.parseDouble(text))
            : BigDecimal::new;
    String sum = values.stream().map(exact).reduce(BigDecimal::add).orElseThrow().toPlainString();
    return TextFormat.format(type, TextFormat.parse(type, sum), 0);
  }

  private List<List<String>> join(Rel.Join join) {
    List<List<String>> lefts = rows(join.left());
    List<List<String>> rights = rows(join.right());
    List<SqlType> pairTypes = concat(join.left().types(), join.right().types());
    int width = join.left().types().size();
    List<List<String>> result = new ArrayList<>();
    Set<List<String>> matchedRights = new HashSet<>();
    for (List<String> left : lefts) {
      List<List<String>> pairs =
          rights.stream()
              .filter(right -> keysMatch(join, pairTypes, left, right))
              .map(right -> concat(left, right))
              .toList();
      if (join.condition() != null) {
        pairs = passing(join.condition(), pairTypes, pairs);
      }
      pairs.forEach(pair -> matchedRights.add(pair.subList(width, pair.size())));
      List<List<String>> padded =
          List.of(concat(left, Collections.nCopies(pairTypes.size() - width, null)));
      result.addAll(
          switch (join.kind()) {
            case INNER -> pairs;
            case LEFT, FULL -> pairs.isEmpty() ? padded : pairs;
            case SEMI -> pairs.isEmpty() ? List.of() : List.of(left);
            case ANTI -> pairs.isEmpty() ? List.of(left) : List.of();
          });
    }
    if (join.kind() == Rel.JoinKind.FULL) {
      rights.stream()
          .filter(right -> !matchedRights.contains(right))
          .forEach(right -> result.add(concat(Collections.nCopies(width, null), right)));
    }
    return result;
  }

  private static boolean keysMatch(
      Rel.Join join, List<SqlType> types, List<String> left, List<String> right) {
    for (int i = 0; i < join.leftKeys().size(); i++) {
      String a = left.get(join.leftKeys().get(i));
      String b = right.get(join.rightKeys().get(i));
      boolean equal =
          (a == null || b == null)
              ? join.nullsMatch() && a == null && b == null
              : valueOrder(types.get(join.leftKeys().get(i))).compare(a, b) == 0;
      if (!equal) {
        return false;
      }
    }
    return true;
  }

  private List<List<String>> top(Rel.TopN topN) {
    List<SqlType> types = topN.input().types();
    Comparator<List<String>> order = order(types, topN.order());
    Comparator<List<String>> ties =
        order(types, ascending(IntStream.range(0, types.size()).boxed().toList()));
    List<List<String>> result = new ArrayList<>();
    for (List<List<String>> group : groups(topN.input(), topN.partition())) {
      group.sort(order.thenComparing(ties));
      long place = 0;
      for (int i = 0; i < group.size(); i++) {
        boolean tied = i > 0 && order.compare(group.get(i - 1), group.get(i)) == 0;
        place =
            switch (topN.ranking()) {
              case ROW_NUMBER -> i + 1;
              case RANK -> tied ? place : i + 1;
              case DENSE_RANK -> tied ? place : place + 1;
            };
        if (place > topN.offset() && place - topN.offset() <= topN.limit()) {
          result.add(
              concat(group.get(i), topN.emitsPlace() ? List.of(Long.toString(place)) : List.of()));
        }
      }
    }
    return result;
  }

  private static <T> List<T> concat(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
