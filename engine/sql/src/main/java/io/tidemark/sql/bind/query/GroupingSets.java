package io.tidemark.sql.bind.query;

import io.tidemark.plan.Expr;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.grammar.SqlParser.ExpressionContext;
import io.tidemark.sql.grammar.SqlParser.GroupByContext;
import io.tidemark.sql.grammar.SqlParser.GroupItemContext;
import io.tidemark.sql.grammar.SqlParser.GroupKeysContext;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.subquery.Subqueries;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The sets of keys that a GROUP BY stands for. A plain one has one set. */
record GroupingSets(List<List<Expr>> sets) {
  /** As in PostgreSQL. */
  private static final int MAX_SETS = 4096;

  private static final List<List<Expr>> ONE_EMPTY_SET = List.of(List.of());

  static boolean occurIn(@Nullable GroupByContext clause) {
    return clause != null && clause.groupItem().stream().anyMatch(item -> item.kind != null);
  }

  static GroupingSets of(
      @Nullable GroupByContext clause,
      Function<ExpressionContext, Expr> bind,
      Subqueries subqueries) {
    List<List<Expr>> sets = ONE_EMPTY_SET;
    if (clause == null) {
      return new GroupingSets(sets);
    }
    Function<ExpressionContext, Expr> keyOf =
        occurIn(clause) ? bind.andThen(firstCopies(subqueries)) : bind;
    for (GroupItemContext item : clause.groupItem()) {
      sets = product(sets, setsOf(item, keyOf));
    }
    Set<Set<Expr>> seen = new HashSet<>();
    return new GroupingSets(
        sets.stream().filter(set -> clause.distinct == null || seen.add(Set.copyOf(set))).toList());
  }

  /** Each mention of a subquery is bound anew, but all are one key. */
  private static UnaryOperator<Expr> firstCopies(Subqueries subqueries) {
    List<Expr> firsts = new ArrayList<>();
    return key -> {
      Optional<Expr> first = subqueries.copyOf(key, firsts);
      if (first.isEmpty() && Subqueries.occurIn(key)) {
        firsts.add(key);
      }
      return first.orElse(key);
    };
  }

  private static List<List<Expr>> setsOf(
      GroupItemContext item, Function<ExpressionContext, Expr> bind) {
    if (item.kind == null) {
      return List.of(keysOf(item.groupKeys(0), bind));
    }
    List<List<Expr>> sets = new ArrayList<>(item.groupItem().isEmpty() ? ONE_EMPTY_SET : List.of());
    for (GroupItemContext inner : item.groupItem()) {
      sets.addAll(setsOf(inner, bind));
      checkCount(sets.size());
    }
    for (GroupKeysContext written : item.groupKeys()) {
      List<Expr> keys = keysOf(written, bind);
      if (item.kind.getText().equals("cube")) {
        sets = product(sets, List.of(keys, List.of()));
      } else {
        sets.addFirst(union(sets.getFirst(), keys));
        checkCount(sets.size());
      }
    }
    return sets;
  }

  private static List<Expr> keysOf(GroupKeysContext keys, Function<ExpressionContext, Expr> bind) {
    return keys.expression().stream().map(bind).toList();
  }

  private static List<List<Expr>> product(List<List<Expr>> left, List<List<Expr>> right) {
    checkCount(left.size() * right.size());
    return left.stream().flatMap(a -> right.stream().map(b -> union(a, b))).toList();
  }

  private static List<Expr> union(List<Expr> first, List<Expr> second) {
    return Exprs.concat(first, second).stream().distinct().toList();
  }

  private static void checkCount(int sets) {
    if (sets > MAX_SETS) {
      throw Errors.of(
          SqlState.STATEMENT_TOO_COMPLEX, "too many grouping sets present (maximum %d)", MAX_SETS);
    }
  }

  /** Returns the keys of any set. */
  List<Expr> keys() {
    return sets.stream().flatMap(List::stream).distinct().toList();
  }

  /** Returns the keys that every set has. */
  List<Expr> commonKeys() {
    return keys().stream().filter(key -> sets.stream().allMatch(set -> set.contains(key))).toList();
  }

  /** Returns the same sets with another expression for each of the {@link #keys}. */
  GroupingSets withKeys(List<Expr> others) {
    List<Expr> keys = keys();
    return new GroupingSets(
        sets.stream().map(set -> Expr.map(set, key -> others.get(keys.indexOf(key)))).toList());
  }

  /** Returns the positions of some sets. */
  List<Integer> positions(Predicate<List<Expr>> test) {
    return IntStream.range(0, sets.size()).filter(i -> test.test(sets.get(i))).boxed().toList();
  }
}
