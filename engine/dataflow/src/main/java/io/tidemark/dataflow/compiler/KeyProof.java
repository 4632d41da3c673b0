package io.tidemark.dataflow.compiler;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.tidemark.expression.Evaluator;
import io.tidemark.expression.function.Functions;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.Widenings;
import io.tidemark.types.text.TextFormat;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Proves from a plan that no two of its rows are equal in some columns, where no operator's own key
 * shows that. It splits the rows into parts, such as the branches of a union or the sets of a
 * ROLLUP, and follows their values as formulas. The columns must identify a row within each part,
 * and tell any two parts apart. What it does not know proves nothing.
 */
public final class KeyProof {
  private static final int MAX_PARTS = 256;
  private static final int MAX_OPERATORS = 2000;
  private static final int MAX_TERMS = 200;

  /** Those whose values are equal only if their texts are. */
  private static final Set<SqlType.Kind> PLAIN_KINDS =
      Set.of(
          SqlType.Kind.BOOLEAN,
          SqlType.Kind.SMALLINT,
          SqlType.Kind.INTEGER,
          SqlType.Kind.BIGINT,
          SqlType.Kind.TEXT,
          SqlType.Kind.VARCHAR);

  private static final Set<String> BLIND_TO_FORM =
      Set.of("=", "<>", "<", "<=", ">", ">=", "is null", "is not null", "coalesce");
  private static final Set<String> ARITHMETIC =
      Set.of("+", "-", "*", "abs", "floor", "ceil", "round");

  /** How alike a formula's values are in two rows. */
  private enum Likeness {
    NONE,
    EQUAL,
    IDENTICAL
  }

  /**
   * Some of the rows. In its formulas, a column reference stands for an unknown value.
   *
   * @param key formulas in which no two of these rows are equal, or null
   * @param present formulas that are never NULL
   */
  private record Part(List<Expr> values, @Nullable List<Expr> key, Set<Expr> present) {
    Part with(List<Expr> others) {
      return new Part(others, key, present);
    }

    List<Expr> at(List<Integer> columns) {
      return columns.stream().map(values::get).toList();
    }

    boolean isPresent(Expr value) {
      return value instanceof Expr.Literal constant
          ? constant.text() != null
          : present.contains(value);
    }
  }

  private final ViewGraphs graphs;
  private int unknowns;
  private int operators;

  private KeyProof(ViewGraphs graphs) {
    this.graphs = graphs;
  }

  public static boolean isUnique(Rel plan, List<Integer> columns, ViewGraphs graphs) {
    return isUnique(new KeyProof(graphs).parts(plan), columns);
  }

  private static boolean isUnique(List<Part> parts, List<Integer> columns) {
    return areApart(parts, columns)
        && parts.stream()
            .allMatch(part ->
                part.key != null
                    && part.key.stream().allMatch(each -> follows(each, part.at(columns))));
  }

  /** Returns whether rows that are equal in some formulas are equal in another. */
  private static boolean follows(Expr value, Collection<Expr> known) {
    return likeness(value, known) != Likeness.NONE;
  }

  /** A function may tell equal values apart, as a cast to text does with 1.0 and 1.00. */
  private static Likeness likeness(Expr value, Collection<Expr> known) {
    Likeness least =
        value instanceof Expr.ColumnRef || isVolatile(value)
            ? Likeness.NONE
            : value.children().stream()
                .map(child -> likeness(child, known))
                .min(Comparator.naturalOrder())
                .orElse(Likeness.IDENTICAL);
    if (least == Likeness.IDENTICAL) {
      return least;
    } else if (known.contains(value) || (least == Likeness.EQUAL && keepsEquality(value))) {
      return value.type().hasSeveralForms() ? Likeness.EQUAL : Likeness.IDENTICAL;
    }
    return Likeness.NONE;
  }

  /** Sums with intervals are not among these, since a month is not always thirty days. */
  private static boolean keepsEquality(Expr value) {
    return value instanceof Expr.Case
        || (value instanceof Expr.Call(String function, List<Expr> operands, _)
            && (BLIND_TO_FORM.contains(function)
                || (ARITHMETIC.contains(function)
                    && operands.stream()
                        .allMatch(each -> each.type().kind() == SqlType.Kind.NUMERIC))));
  }

  private static boolean areApart(List<Part> parts, List<Integer> columns) {
    for (int i = 0; i < parts.size(); i++) {
      Part one = parts.get(i);
      for (Part other : parts.subList(0, i)) {
        if (columns.stream()
            .noneMatch(column -> differ(one, other, column) || differ(other, one, column))) {
          return false;
        }
      }
    }
    return true;
  }

  private static boolean differ(Part one, Part other, int column) {
    Expr theirs = other.values.get(column);
    return one.values.get(column) instanceof Expr.Literal own
        && (own.text() == null
            ? other.isPresent(theirs)
            : theirs instanceof Expr.Literal constant
                && isPlain(own.type())
                && isPlain(constant.type())
                && !own.text().equals(constant.text()));
  }

  private static boolean isPlain(SqlType type) {
    return PLAIN_KINDS.contains(type.kind()) && !type.isPadded();
  }

  private List<Part> parts(Rel rel) {
    List<Part> parts = ++operators > MAX_OPERATORS ? null : split(rel);
    return parts == null || parts.size() > MAX_PARTS
        ? List.of(unknown(rel, null, List.of()))
        : parts;
  }

  private @Nullable List<Part> split(Rel rel) {
    return switch (rel) {
      case Rel.Scan scan -> scanned(scan);
      case Rel.Values values ->
          values.rows().stream()
              .map(row -> new Part(formulas(row, List.of()), List.of(), Set.of()))
              .toList();
      case Rel.Project(Rel input, List<Expr> outputs) ->
          parts(input).stream().map(part -> part.with(formulas(outputs, part.values))).toList();
      case Rel.Filter(Rel input, Expr condition) ->
          parts(input).stream()
              .flatMap(part -> filtered(part, formula(condition, part.values)))
              .toList();
      case Rel.Union union ->
          union.inputs().stream().flatMap(input -> parts(input).stream()).toList();
      case Rel.Aggregate aggregate -> grouped(aggregate);
      case Rel.Join join -> joined(join);
      case Rel.TopN top when top.ranking() == Rel.Ranking.ROW_NUMBER && top.limit() == 1 ->
          List.of(unknown(top, top.partition(), presentIn(parts(top.input()), top.partition())));
      case Rel.TopN _, Rel.Window _, Rel.Sort _ -> widened(parts(rel.inputs().getFirst()), rel);
      case Rel.Repeat _, Rel.Unnest _ -> null;
    };
  }

  private List<Part> scanned(Rel.Scan scan) {
    Relation relation = graphs.relation(scan.relation());
    List<Integer> key = graphs.scan(scan.relation()).traits().uniqueKey();
    if (relation instanceof Relation.View view && view.plan().types().equals(scan.types())) {
      List<Part> parts = parts(view.plan());
      if (key == null || isUnique(parts, key)) {
        return parts;
      }
    }
    List<Integer> notNull = relation instanceof Relation.Table table ? table.notNull() : List.of();
    // A view's scan lacks the columns that were added after it.
    return List.of(
        unknown(
            scan, key, notNull.stream().filter(column -> column < scan.types().size()).toList()));
  }

  private static Stream<Part> filtered(Part part, Expr condition) {
    if (condition instanceof Expr.Literal) {
      return isTrue(condition) ? Stream.of(part) : Stream.empty();
    }
    Stream<Part> rest = Stream.of(part);
    if (condition instanceof Expr.Call(String function, List<Expr> operands, _)) {
      if (function.equals("is not null")) {
        return Stream.of(
            new Part(part.values, part.key, Sets.union(part.present, Set.copyOf(operands))));
      }
      for (Expr conjunct : function.equals("and") ? operands : List.<Expr>of()) {
        rest = rest.flatMap(each -> filtered(each, conjunct));
      }
    }
    return rest;
  }

  /** Groups stay in several parts only if their keys tell those apart. */
  private List<Part> grouped(Rel.Aggregate aggregate) {
    List<Part> input = parts(aggregate.input());
    Map<List<Expr>, List<Part>> byConstants = new LinkedHashMap<>();
    for (Part part : input) {
      byConstants
          .computeIfAbsent(
              Expr.map(
                  part.at(aggregate.keys()),
                  value ->
                      value instanceof Expr.Literal
                          ? value
                          : new Expr.ColumnRef(0, SqlType.UNKNOWN)),
              _ -> new ArrayList<>())
          .add(part);
    }
    List<Part> groups =
        byConstants.values().stream().map(alike -> groupsOf(alike, aggregate)).toList();
    return !groups.isEmpty()
            && areApart(groups, IntStream.range(0, aggregate.keys().size()).boxed().toList())
        ? groups
        : List.of(groupsOf(input, aggregate));
  }

  /** A key stays a formula if all parts make it of the earlier keys in the same way. */
  private Part groupsOf(List<Part> input, Rel.Aggregate aggregate) {
    List<Integer> keys = aggregate.keys();
    List<Expr> values = new ArrayList<>();
    Set<Expr> present = new HashSet<>();
    for (int column : keys) {
      List<Integer> earlier = keys.subList(0, values.size());
      List<Expr> forms =
          input.stream()
              .map(part -> renamed(part.values.get(column), part.at(earlier), values))
              .distinct()
              .toList();
      Expr value =
          forms.size() == 1 && follows(forms.getFirst(), values)
              ? forms.getFirst()
              : unknown(aggregate.types().get(values.size()));
      values.add(value);
      if (!presentIn(input, List.of(column)).isEmpty()) {
        present.add(value);
      }
    }
    return widened(List.of(new Part(values, List.copyOf(values), present)), aggregate).getFirst();
  }

  private static Expr renamed(Expr value, List<Expr> from, List<Expr> to) {
    return from.contains(value)
        ? to.get(from.indexOf(value))
        : value.mapChildren(child -> renamed(child, from, to));
  }

  private @Nullable List<Part> joined(Rel.Join join) {
    List<Part> left = parts(join.left());
    if (join.kind() == Rel.JoinKind.SEMI || join.kind() == Rel.JoinKind.ANTI) {
      return left;
    }
    List<Part> right = parts(join.right());
    if (join.kind() == Rel.JoinKind.FULL) {
      return merged(join, left, right);
    }
    if (isUnique(right, join.rightKeys())) {
      return widened(left, join);
    }
    if (join.kind() != Rel.JoinKind.INNER || left.size() * right.size() > MAX_PARTS) {
      return null;
    }
    return left.stream().flatMap(one -> right.stream().map(other -> paired(one, other))).toList();
  }

  private static Part paired(Part one, Part other) {
    return new Part(
        concat(one.values, other.values),
        one.key == null || other.key == null ? null : concat(one.key, other.key),
        Sets.union(one.present, other.present));
  }

  /** A NULL key matches nothing, so one on each side would give two rows with the same key. */
  private @Nullable List<Part> merged(Rel.Join join, List<Part> left, List<Part> right) {
    if (join.condition() != null
        || !isUnique(left, join.leftKeys())
        || !isUnique(right, join.rightKeys())) {
      return null;
    }
    List<Expr> values = join.types().stream().map(this::unknown).toList();
    List<Expr> key = new ArrayList<>();
    for (int i = 0; i < join.leftKeys().size(); i++) {
      if (!join.nullsMatch()
          && presentIn(left, join.leftKeys().subList(i, i + 1)).isEmpty()
          && presentIn(right, join.rightKeys().subList(i, i + 1)).isEmpty()) {
        return null;
      }
      Expr own = values.get(join.leftKeys().get(i));
      Expr other = values.get(join.left().types().size() + join.rightKeys().get(i));
      key.add(new Expr.Call("coalesce", List.of(own, other), own.type()));
    }
    return List.of(new Part(values, key, Set.of()));
  }

  private static List<Integer> presentIn(List<Part> parts, List<Integer> columns) {
    return columns.stream()
        .filter(column -> parts.stream().allMatch(part -> part.isPresent(part.values.get(column))))
        .toList();
  }

  /** Adds unknown values for an operator's further columns. */
  private List<Part> widened(List<Part> parts, Rel rel) {
    List<SqlType> types = rel.types();
    return parts.stream()
        .map(part ->
            part.with(
                concat(
                    part.values,
                    types.stream().skip(part.values.size()).map(this::unknown).toList())))
        .toList();
  }

  private Part unknown(Rel rel, @Nullable List<Integer> key, List<Integer> present) {
    Part all = new Part(rel.types().stream().map(this::unknown).toList(), null, Set.of());
    return new Part(all.values, key == null ? null : all.at(key), Set.copyOf(all.at(present)));
  }

  private Expr unknown(SqlType type) {
    return new Expr.ColumnRef(++unknowns, type);
  }

  private List<Expr> formulas(List<Expr> outputs, List<Expr> input) {
    return Expr.map(
        outputs,
        output -> {
          Expr value = formula(output, input);
          return size(value) > MAX_TERMS ? unknown(value.type()) : value;
        });
  }

  /** Puts the input's formulas in, and works out what is constant. Casts that lose nothing go. */
  private Expr formula(Expr written, List<Expr> input) {
    if (written instanceof Expr.ColumnRef column) {
      return input.get(column.index());
    }
    Expr value = written.mapChildren(child -> formula(child, input));
    if (value instanceof Expr.Case(var conditions, var results, Expr otherwise, _)
        && conditions.stream().allMatch(Expr.Literal.class::isInstance)) {
      int chosen = Iterables.indexOf(conditions, KeyProof::isTrue);
      return chosen < 0 ? otherwise : results.get(chosen);
    }
    if (!isVolatile(value) && value.children().stream().allMatch(Expr.Literal.class::isInstance)) {
      try {
        return new Expr.Literal(
            TextFormat.format(value.type(), Evaluator.valueOf(value), 0), value.type());
      } catch (SqlException _) {
        return unknown(value.type());
      }
    }
    return value instanceof Expr.Cast(Expr operand, SqlType type)
            && Widenings.holds(type, operand.type())
        ? operand
        : value;
  }

  private static boolean isTrue(Expr value) {
    return value instanceof Expr.Literal constant && Objects.equals(constant.text(), "t");
  }

  private static boolean isVolatile(Expr value) {
    return value instanceof Expr.Parameter
        || (value instanceof Expr.Call call && Functions.isVolatile(call.function()));
  }

  private static int size(Expr value) {
    return 1 + value.children().stream().mapToInt(KeyProof::size).sum();
  }

  private static List<Expr> concat(List<Expr> first, List<Expr> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
