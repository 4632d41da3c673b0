package io.tidemark.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.expression.Evaluator;
import io.tidemark.expression.function.Functions;
import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Rel.JoinKind;
import io.tidemark.plan.SortKey;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.RowOrder;
import io.tidemark.types.text.TextFormat;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs plans row by row on lists of text, as plainly as their definitions allow. */
final class Interpreter {
  private final Map<RelationId, List<List<String>>> tables;
  private final Vector[] parameters;

  Interpreter(Map<RelationId, List<List<String>>> tables, Vector... parameters) {
    this.tables = tables;
    this.parameters = parameters;
  }

  List<List<String>> run(Rel rel) {
    return switch (rel) {
      case Rel.Scan scan -> tables.getOrDefault(scan.relation(), List.of());
      case Rel.Values values ->
          values.rows().stream().map(row -> evaluate(row, List.of())).toList();
      case Rel.Filter filter ->
          run(filter.input()).stream().filter(row -> holds(filter.condition(), row)).toList();
      case Rel.Project project ->
          run(project.input()).stream().map(row -> evaluate(project.expressions(), row)).toList();
      case Rel.Union union -> {
        union.inputs().forEach(input -> assertThat(input.types()).isEqualTo(union.types()));
        yield union.inputs().stream().flatMap(input -> run(input).stream()).toList();
      }
      case Rel.Aggregate aggregate -> aggregate(aggregate);
      case Rel.Join join -> join(join);
      case Rel.Repeat(Rel input, int times) ->
          run(input).stream()
              .flatMap(row -> Collections.nCopies(Integer.parseInt(row.get(times)), row).stream())
              .toList();
      case Rel.Unnest unnest ->
          run(unnest.input()).stream().flatMap(row -> unnest(unnest, row).stream()).toList();
      case Rel.TopN top -> topN(top);
      // Only a view's unbounded rankings are tested with this.
      case Rel.Window(Rel input, var partition, var order, _, var calls) ->
          topN(
              new Rel.TopN(
                  input,
                  partition,
                  order,
                  Rel.Ranking.valueOf(calls.getFirst().function().name()),
                  0,
                  Long.MAX_VALUE,
                  true));
      case Rel.Sort sort ->
          run(sort.input()).stream()
              .sorted(comparator(sort.types(), sort.order()))
              .skip(count(sort.offset(), 0))
              .limit(count(sort.limit(), Long.MAX_VALUE))
              .toList();
    };
  }

  private static List<List<String>> unnest(Rel.Unnest unnest, List<String> row) {
    List<SqlType> types = unnest.input().types();
    List<List<String>> rows = new ArrayList<>();
    for (int position = 0; ; position++) {
      List<String> next = new ArrayList<>(row);
      boolean any = false;
      for (int column : unnest.arrays()) {
        String text = row.get(column) == null ? "{}" : row.get(column);
        Vector array =
            (Vector) ((ObjectVector) TextFormat.parse(types.get(column), text)).values[0];
        boolean has = position < array.size;
        next.set(
            column, has ? TextFormat.format(types.get(column).element(), array, position) : null);
        any |= has;
      }
      next.add(any ? Integer.toString(position + 1) : null);
      if (!any) {
        return rows.isEmpty() && unnest.outer() ? List.of(next) : rows;
      }
      rows.add(next);
    }
  }

  private long count(Expr count, long absent) {
    return count == null ? absent : Long.parseLong(evaluate(count, List.of()));
  }

  private List<List<String>> aggregate(Rel.Aggregate aggregate) {
    List<SqlType> types = aggregate.input().types();
    List<List<String>> rows = run(aggregate.input());
    List<List<String>> result = new ArrayList<>();
    for (List<List<String>> group :
        aggregate.keys().isEmpty() ? List.of(rows) : groups(rows, types, aggregate.keys())) {
      result.add(
          Stream.concat(
                  aggregate.keys().stream().map(key -> group.getFirst().get(key)),
                  aggregate.calls().stream().map(call -> fold(call, group, types)))
              .toList());
    }
    return result;
  }

  private String fold(AggregateCall call, List<List<String>> group, List<SqlType> types) {
    List<List<String>> rows =
        group.stream()
            .filter(row -> call.filter() < 0 || "t".equals(row.get(call.filter())))
            .filter(row -> call.argument() < 0 || row.get(call.argument()) != null)
            .toList();
    List<Integer> argument = List.of(call.argument());
    if (call.distinct()) {
      rows = groups(rows, types, argument).stream().map(List::getFirst).toList();
    }
    Optional<String> result =
        switch (call.function()) {
          case COUNT -> Optional.of(Integer.toString(rows.size()));
          case COLLECT, APPROX_COUNT, HISTOGRAM, PERCENTILE ->
              throw new IllegalArgumentException("only servers are tested with this");
          case MIN ->
              rows.stream().min(ascending(types, argument)).map(r -> r.get(call.argument()));
          case MAX ->
              rows.stream().max(ascending(types, argument)).map(r -> r.get(call.argument()));
          case SUM ->
              rows.stream()
                  .map(r -> r.get(call.argument()))
                  .reduce((a, b) -> add(a, b, call.type()));
        };
    return result.orElse(null);
  }

  private String add(String a, String b, SqlType type) {
    return evaluate(
        Functions.call("+", List.of(new Expr.Literal(a, type), new Expr.Literal(b, type))),
        List.of());
  }

  private List<List<String>> join(Rel.Join join) {
    List<List<String>> rights = run(join.right());
    BitSet matchedRights = new BitSet();
    List<List<String>> result = new ArrayList<>();
    JoinKind kind = join.kind();
    for (List<String> left : run(join.left())) {
      List<List<String>> pairs = new ArrayList<>();
      for (int i = 0; i < rights.size(); i++) {
        if (matches(join, left, rights.get(i))) {
          pairs.add(concat(left, rights.get(i)));
          matchedRights.set(i);
        }
      }
      result.addAll(
          switch (kind) {
            case INNER -> pairs;
            case LEFT, FULL -> pairs.isEmpty() ? List.of(concat(left, nulls(join.right()))) : pairs;
            case SEMI -> pairs.isEmpty() ? List.of() : List.of(left);
            case ANTI -> pairs.isEmpty() ? List.of(left) : List.of();
          });
    }
    IntStream.range(0, rights.size())
        .filter(i -> kind == JoinKind.FULL && !matchedRights.get(i))
        .forEach(i -> result.add(concat(nulls(join.left()), rights.get(i))));
    return result;
  }

  private boolean matches(Rel.Join join, List<String> left, List<String> right) {
    for (int i = 0; i < join.leftKeys().size(); i++) {
      SqlType type = join.left().types().get(join.leftKeys().get(i));
      assertThat(join.right().types().get(join.rightKeys().get(i)).kind()).isEqualTo(type.kind());
      String key = left.get(join.leftKeys().get(i));
      if ((key == null && !join.nullsMatch())
          || compare(type, key, right.get(join.rightKeys().get(i))) != 0) {
        return false;
      }
    }
    return join.condition() == null || holds(join.condition(), concat(left, right));
  }

  private List<List<String>> topN(Rel.TopN top) {
    List<SqlType> types = top.input().types();
    Comparator<List<String>> order = comparator(types, top.order());
    List<List<String>> result = new ArrayList<>();
    for (List<List<String>> rows : groups(run(top.input()), types, top.partition())) {
      rows.sort(order);
      long place = 0;
      for (int i = 0; i < rows.size(); i++) {
        boolean ties = i > 0 && order.compare(rows.get(i - 1), rows.get(i)) == 0;
        place =
            switch (top.ranking()) {
              case ROW_NUMBER -> i + 1;
              case RANK -> ties ? place : i + 1;
              case DENSE_RANK -> ties ? place : place + 1;
            };
        if (place > top.offset() && place - top.offset() <= top.limit()) {
          result.add(
              concat(rows.get(i), top.emitsPlace() ? List.of(Long.toString(place)) : List.of()));
        }
      }
    }
    return result;
  }

  private static Collection<List<List<String>>> groups(
      List<List<String>> rows, List<SqlType> types, List<Integer> keys) {
    Map<List<String>, List<List<String>>> groups = new TreeMap<>(ascending(types, keys));
    rows.forEach(row -> groups.computeIfAbsent(row, _ -> new ArrayList<>()).add(row));
    return groups.values();
  }

  private static Comparator<List<String>> ascending(List<SqlType> types, List<Integer> keys) {
    return comparator(types, keys.stream().map(key -> new SortKey(key, false, false)).toList());
  }

  private static Comparator<List<String>> comparator(List<SqlType> types, List<SortKey> keys) {
    Comparator<List<String>> rows = (_, _) -> 0;
    for (SortKey key : keys) {
      Comparator<String> rising = (a, b) -> compare(types.get(key.column()), a, b);
      Comparator<String> values = key.descending() ? rising.reversed() : rising;
      rows =
          rows.thenComparing(
              row -> row.get(key.column()),
              key.nullsFirst() ? Comparator.nullsFirst(values) : Comparator.nullsLast(values));
    }
    return rows;
  }

  private static int compare(SqlType type, String a, String b) {
    SqlType plain = type.element() == null ? SqlType.of(type.kind()) : type;
    return RowOrder.compareNullsLast(TextFormat.parse(plain, a), 0, TextFormat.parse(plain, b), 0);
  }

  boolean holds(Expr condition, List<String> row) {
    return "t".equals(evaluate(condition, row));
  }

  List<String> evaluate(List<Expr> exprs, List<String> row) {
    return exprs.stream().map(expr -> evaluate(expr, row)).toList();
  }

  private String evaluate(Expr expr, List<String> row) {
    Expr constant = Exprs.mapColumns(expr, c -> new Expr.Literal(row.get(c.index()), c.type()));
    return TextFormat.format(expr.type(), Evaluator.valueOf(constant, parameters), 0);
  }

  private static List<String> nulls(Rel rel) {
    return Collections.nCopies(rel.types().size(), null);
  }

  private static List<String> concat(List<String> left, List<String> right) {
    return Stream.concat(left.stream(), right.stream()).toList();
  }
}
