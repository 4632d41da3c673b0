package io.tidemark.dataflow.time;

import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.plan.Expr;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * When a row passes a filter that mentions {@code now()}. The filter is cut into terms, each of
 * which needs one value of the row.
 *
 * @param values what each term needs of a row
 * @param conditions the terms that compare the time with their values, which come first. The other
 *     terms' values are booleans that do not change.
 * @param formula the filter, with a boolean column for each term; null if all must hold
 */
public record TimeRule(List<Expr> values, List<TimeCondition> conditions, @Nullable Expr formula) {
  /** Functions of booleans that cannot fail. */
  private static final Set<String> CONNECTIVES =
      Set.of(
          "and",
          "or",
          "not",
          "coalesce",
          "=",
          "<>",
          "is true",
          "is not true",
          "is false",
          "is not false",
          "is null",
          "is not null",
          "is unknown",
          "is not unknown");

  /**
   * Reads the conjunction of conditions that each mention {@code now()}.
   *
   * @throws io.tidemark.types.SqlException if the times at which it holds are not known
   */
  public static TimeRule of(List<Expr> conjuncts) {
    if (conjuncts.stream().noneMatch(term -> isConnective(spelledOut(term)))) {
      List<TimeCondition> conditions = conjuncts.stream().map(TimeCondition::of).toList();
      return new TimeRule(conditions.stream().map(TimeCondition::value).toList(), conditions, null);
    }
    Cutter cutter = new Cutter();
    Expr formula = cutter.cut(ExprTrees.and(conjuncts).orElseThrow(), ExprTrees.TRUE);
    List<Expr> values = new ArrayList<>();
    cutter.conditions.forEach(condition -> values.add(condition.value()));
    values.addAll(cutter.facts);
    return new TimeRule(
        List.copyOf(values),
        List.copyOf(cutter.conditions),
        numbered(formula, cutter.conditions.size()));
  }

  private static boolean isConnective(Expr expr) {
    return expr.type().equals(SqlType.BOOLEAN)
        && (expr instanceof Expr.Case
            || (expr instanceof Expr.Call call && CONNECTIVES.contains(call.function())))
        && expr.children().stream().allMatch(child -> child.type().equals(SqlType.BOOLEAN));
  }

  /** Writes {@code <>} and {@code IN} with {@code =}. */
  private static Expr spelledOut(Expr expr) {
    if (isConnective(expr) || !(expr instanceof Expr.Call(String function, var values, _))) {
      return expr;
    }
    return switch (function) {
      case "<>" -> ExprTrees.predicate("not", new Expr.Call("=", values, SqlType.BOOLEAN));
      case "in" -> equalsAny(values.getFirst(), values.subList(1, values.size()));
      case "= any" ->
          values.getLast() instanceof Expr.Call list && list.function().equals("array")
              ? equalsAny(values.getFirst(), list.arguments())
              : expr;
      default -> expr;
    };
  }

  private static Expr equalsAny(Expr value, List<Expr> items) {
    return new Expr.Call(
        "or", Expr.map(items, item -> ExprTrees.predicate("=", value, item)), SqlType.BOOLEAN);
  }

  /** Puts the facts, which stand as parameters until they are counted, after the conditions. */
  private static Expr numbered(Expr formula, int conditions) {
    return formula instanceof Expr.Parameter(int fact, SqlType type)
        ? new Expr.ColumnRef(conditions + fact, type)
        : formula.mapChildren(child -> numbered(child, conditions));
  }

  /** Collects a filter's terms. */
  private static final class Cutter {
    final List<TimeCondition> conditions = new ArrayList<>();
    final List<Expr> facts = new ArrayList<>();

    /**
     * Returns a part of the filter over its terms.
     *
     * @param reached fails for the rows whose other terms decide, which must not fail in this part
     */
    Expr cut(Expr part, Expr reached) {
      if (part instanceof Expr.Literal) {
        return part;
      }
      if (!TimeCondition.mentionsNow(part)) {
        facts.add(onlyIf(reached, part));
        return new Expr.Parameter(facts.size() - 1, SqlType.BOOLEAN);
      }
      return switch (spelledOut(part)) {
        case Expr other when !isConnective(other) -> compare(TimeCondition.of(other), reached);
        case Expr.Case choice -> choose(choice, reached);
        case Expr.Call call when call.function().equals("or") ->
            connect(call, "is not true", reached);
        case Expr.Call call when call.function().equals("and") ->
            connect(call, "is not false", reached);
        case Expr other -> other.mapChildren(child -> cut(child, reached));
      };
    }

    private Expr compare(TimeCondition condition, Expr reached) {
      conditions.add(
          new TimeCondition(
              condition.clock(), condition.comparison(), onlyIf(reached, condition.value())));
      return new Expr.ColumnRef(conditions.size() - 1, SqlType.BOOLEAN);
    }

    /** The operands that do not mention the time become one term, and come first. */
    private Expr connect(Expr.Call call, String undecided, Expr reached) {
      List<Expr> all = call.operands(call.function()).toList();
      List<Expr> timeless = all.stream().filter(term -> !TimeCondition.mentionsNow(term)).toList();
      List<Expr> operands = new ArrayList<>();
      Expr open = reached;
      if (!timeless.isEmpty()) {
        Expr fact =
            timeless.size() == 1
                ? timeless.getFirst()
                : new Expr.Call(call.function(), timeless, SqlType.BOOLEAN);
        operands.add(cut(fact, reached));
        open = both(reached, ExprTrees.predicate(undecided, fact));
      }
      for (Expr term : all) {
        if (TimeCondition.mentionsNow(term)) {
          operands.add(cut(term, open));
        }
      }
      return operands.size() == 1
          ? operands.getFirst()
          : new Expr.Call(call.function(), List.copyOf(operands), SqlType.BOOLEAN);
    }

    private Expr choose(Expr.Case choice, Expr reached) {
      List<Expr> tests = new ArrayList<>();
      List<Expr> results = new ArrayList<>();
      Expr open = reached;
      for (Expr test : choice.conditions()) {
        boolean known = !TimeCondition.mentionsNow(test);
        tests.add(cut(test, open));
        results.add(cut(choice.results().get(results.size()), known ? both(open, test) : open));
        open = known ? both(open, ExprTrees.predicate("is not true", test)) : open;
      }
      return new Expr.Case(
          List.copyOf(tests), List.copyOf(results), cut(choice.otherwise(), open), SqlType.BOOLEAN);
    }

    private static Expr both(Expr first, Expr second) {
      return first.equals(ExprTrees.TRUE) ? second : ExprTrees.predicate("and", first, second);
    }

    private static Expr onlyIf(Expr condition, Expr value) {
      return condition.equals(ExprTrees.TRUE)
          ? value
          : new Expr.Case(
              List.of(condition), List.of(value), ExprTrees.nullOf(value.type()), value.type());
    }
  }
}
