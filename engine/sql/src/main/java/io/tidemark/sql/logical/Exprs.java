package io.tidemark.sql.logical;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds, inspects and rewrites expressions whose types already fit. */
public final class Exprs {
  public static final String NOT = "not";
  public static final String AND = "and";
  public static final String OR = "or";
  public static final String IS_NOT_NULL = "is not null";
  public static final String NOT_DISTINCT = "is not distinct from";
  public static final String EQUALS_ANY = "= any";

  public static final Expr TRUE = new Expr.Literal("t", SqlType.BOOLEAN);
  public static final Expr FALSE = new Expr.Literal("f", SqlType.BOOLEAN);

  /** What an operand must be for those after it to be computed. */
  public static final Map<String, String> GOES_ON_IF =
      Map.of(AND, "is not false", OR, "is not true", "coalesce", "is null");

  /** Each comparison, and the one that means the same with its operands swapped. */
  private static final Map<String, String> MIRRORED =
      Map.of("=", "=", "<>", "<>", "<", ">", "<=", ">=", ">", "<", ">=", "<=");

  /** Inlining may grow an expression to this many nodes. Unchecked, it can double at each step. */
  private static final int MAX_INLINED_SIZE = 200;

  private Exprs() {}

  public static Expr bool(boolean value) {
    return value ? TRUE : FALSE;
  }

  public static Expr bigint(long value) {
    return new Expr.Literal(Long.toString(value), SqlType.BIGINT);
  }

  public static Expr nullOf(SqlType type) {
    return new Expr.Literal(null, type);
  }

  /** Returns a call with a boolean result. */
  public static Expr test(String function, Expr... arguments) {
    return new Expr.Call(function, List.of(arguments), SqlType.BOOLEAN);
  }

  public static Expr not(Expr condition) {
    return test(NOT, condition);
  }

  public static Expr isNotNull(Expr value) {
    return test(IS_NOT_NULL, value);
  }

  public static Expr and(List<Expr> terms) {
    return terms.size() == 1 ? terms.getFirst() : test(AND, terms.toArray(Expr[]::new));
  }

  public static Expr or(List<Expr> terms) {
    return terms.size() == 1 ? terms.getFirst() : test(OR, terms.toArray(Expr[]::new));
  }

  /** Returns the value where the condition holds, and otherwise NULL. */
  public static Expr when(Expr condition, Expr value) {
    return condition.equals(TRUE)
        ? value
        : new Expr.Case(List.of(condition), List.of(value), nullOf(value.type()), value.type());
  }

  public static Expr coalesce(Expr first, Expr second) {
    return new Expr.Call("coalesce", List.of(first, second), first.type());
  }

  public static Expr array(List<Expr> elements, SqlType type) {
    return elements.isEmpty()
        ? new Expr.Literal("{}", type)
        : new Expr.Call("array", elements, type);
  }

  /** Pairs up two lists of columns, with NULL equal to NULL. */
  public static List<Expr> notDistinct(List<ColumnRef> left, List<ColumnRef> right) {
    return Streams.zip(left.stream(), right.stream(), (a, b) -> test(NOT_DISTINCT, a, b)).toList();
  }

  /** Returns references to the columns of a row with these types. */
  public static List<ColumnRef> positions(List<SqlType> types) {
    return IntStream.range(0, types.size()).mapToObj(i -> new ColumnRef(i, types.get(i))).toList();
  }

  public static boolean isComparison(Expr.Call call) {
    return MIRRORED.containsKey(call.function());
  }

  /** Returns whether a call is = or IS NOT DISTINCT FROM, between values of one kind. */
  public static boolean isEquality(Expr.Call call) {
    return (call.function().equals("=") || call.function().equals(NOT_DISTINCT))
        && call.arguments().getFirst().type().kind() == call.arguments().getLast().type().kind();
  }

  /** Turns {@code 5 > a} into {@code a < 5}. */
  public static Expr columnFirst(Expr condition) {
    if (condition instanceof Expr.Call call
        && isComparison(call)
        && isConstant(call.arguments().getFirst())) {
      String mirrored = requireNonNull(MIRRORED.get(call.function()));
      return test(mirrored, call.arguments().getLast(), call.arguments().getFirst());
    }
    return condition;
  }

  /** Splits conditions at AND, in order, leaving out repeats and TRUE. */
  public static List<Expr> conjuncts(List<Expr> conditions) {
    Set<Expr> found = new LinkedHashSet<>();
    for (Expr condition : conditions) {
      if (condition instanceof Expr.Call call && call.function().equals(AND)) {
        found.addAll(conjuncts(call.arguments()));
      } else if (!condition.equals(TRUE)) {
        found.add(condition);
      }
    }
    return List.copyOf(found);
  }

  public static Expr mapColumns(Expr expr, Function<ColumnRef, Expr> change) {
    return expr instanceof ColumnRef column
        ? change.apply(column)
        : expr.mapChildren(child -> mapColumns(child, change));
  }

  public static Expr substitute(Expr expr, Map<ColumnRef, ? extends Expr> definitions) {
    return mapColumns(
        expr, column -> Objects.<Expr>requireNonNullElse(definitions.get(column), column));
  }

  /** Returns whether {@link #substitute} would leave an expression small, or hardly grow it. */
  public static boolean canInline(Expr expr, Map<ColumnRef, Expr> definitions) {
    long growth = 0;
    for (ColumnRef column : columnUses(expr)) {
      growth += size(definitions.getOrDefault(column, column)) - 1;
    }
    return growth == 0 || expr instanceof ColumnRef || size(expr) + growth <= MAX_INLINED_SIZE;
  }

  public static int size(Expr expr) {
    int size = 1;
    for (Expr child : expr.children()) {
      size += size(child);
    }
    return size;
  }

  public static boolean anyMatch(Expr expr, Predicate<Expr> test) {
    for (Expr child : expr.children()) {
      if (anyMatch(child, test)) {
        return true;
      }
    }
    return test.test(expr);
  }

  /** Returns each mention of a column. */
  public static List<ColumnRef> columnUses(Expr expr) {
    List<ColumnRef> uses = new ArrayList<>();
    addColumns(expr, uses);
    return uses;
  }

  public static Set<ColumnRef> columns(Collection<Expr> exprs) {
    Set<ColumnRef> columns = new LinkedHashSet<>();
    exprs.forEach(expr -> addColumns(expr, columns));
    return columns;
  }

  private static void addColumns(Expr expr, Collection<ColumnRef> into) {
    if (expr instanceof ColumnRef column) {
      into.add(column);
    }
    for (Expr child : expr.children()) {
      addColumns(child, into);
    }
  }

  /** Returns whether an expression reads no column. It may read parameters. */
  public static boolean isConstant(Expr expr) {
    return readsOnly(expr, List.of());
  }

  public static boolean readsOnly(Expr expr, Collection<ColumnRef> columns) {
    return !anyMatch(expr, e -> e instanceof ColumnRef column && !columns.contains(column));
  }

  public static List<SqlType> types(List<? extends Expr> exprs) {
    return exprs.stream().map(Expr::type).toList();
  }

  public static <T extends Expr> List<T> concat(
      Collection<? extends T> first, Collection<? extends T> second) {
    return Stream.<T>concat(first.stream(), second.stream()).toList();
  }

  /** Removes the expressions that pass a test, and returns them in a list that can grow. */
  public static List<Expr> take(List<Expr> from, Predicate<Expr> test) {
    List<Expr> taken = new ArrayList<>();
    from.removeIf(expr -> test.test(expr) && taken.add(expr));
    return taken;
  }

  /** Maps each key to the value at its position, in order. */
  public static <K extends Expr, V> Map<K, V> zip(List<K> keys, List<? extends V> values) {
    Map<K, V> pairs = new LinkedHashMap<>();
    for (int i = 0; i < keys.size(); i++) {
      pairs.put(keys.get(i), values.get(i));
    }
    return pairs;
  }
}
