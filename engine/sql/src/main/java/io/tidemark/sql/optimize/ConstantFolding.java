package io.tidemark.sql.optimize;

import io.tidemark.expression.Evaluator;
import io.tidemark.expression.function.Functions;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.SessionFunctions;
import io.tidemark.types.SqlException;
import io.tidemark.types.text.TextFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Computes what depends on literals alone. What would fail is left to fail if it is reached. */
public final class ConstantFolding {
  /** Plans are cached and sent to other nodes, so a long value stays a short call. */
  private static final int MAX_GROWTH_CHARACTERS = 1024;

  private ConstantFolding() {}

  public static Expr fold(Expr expr) {
    Expr folded = expr.mapChildren(ConstantFolding::fold);
    return switch (folded) {
      case ColumnRef _, Expr.Literal _, Expr.Parameter _ -> folded;
      case Expr.Case choice -> choose(choice);
      case Expr.Call call when call.function().equals(Exprs.AND) -> connect(call, Exprs.FALSE);
      case Expr.Call call when call.function().equals(Exprs.OR) -> connect(call, Exprs.TRUE);
      case Expr.Call call when !SessionFunctions.isImmutable(call.function()) -> call;
      case Expr.Call call when Functions.isAlwaysNull(call) -> Exprs.nullOf(call.type());
      case Expr.Call _, Expr.Cast _ -> evaluate(folded);
    };
  }

  static Expr inline(Expr expr, Map<ColumnRef, Expr> definitions) {
    return fold(Exprs.substitute(expr, definitions));
  }

  private static Expr evaluate(Expr expr) {
    long allowedLength = MAX_GROWTH_CHARACTERS;
    for (Expr child : expr.children()) {
      if (!(child instanceof Expr.Literal literal)) {
        return expr;
      }
      allowedLength += 2L * (literal.text() == null ? "NULL" : literal.text()).length() + 3L;
    }
    try {
      String text = TextFormat.format(expr.type(), Evaluator.valueOf(expr), 0);
      return text != null && text.length() > allowedLength
          ? expr
          : new Expr.Literal(text, expr.type());
    } catch (SqlException failure) {
      return expr;
    }
  }

  private static Expr connect(Expr.Call call, Expr deciding) {
    if (call.arguments().contains(deciding)) {
      return deciding;
    }
    Expr neutral = Exprs.bool(!deciding.equals(Exprs.TRUE));
    List<Expr> terms = call.arguments().stream().filter(term -> !term.equals(neutral)).toList();
    return switch (terms.size()) {
      case 0 -> neutral;
      case 1 -> terms.getFirst();
      default -> new Expr.Call(call.function(), terms, call.type());
    };
  }

  private static Expr choose(Expr.Case choice) {
    List<Expr> conditions = new ArrayList<>();
    List<Expr> results = new ArrayList<>();
    Expr otherwise = choice.otherwise();
    for (int i = 0; i < choice.conditions().size(); i++) {
      Expr condition = choice.conditions().get(i);
      if (condition.equals(Exprs.TRUE)) {
        otherwise = choice.results().get(i);
        break;
      }
      if (!(condition instanceof Expr.Literal)) {
        conditions.add(condition);
        results.add(choice.results().get(i));
      }
    }
    return conditions.isEmpty()
        ? otherwise
        : new Expr.Case(List.copyOf(conditions), List.copyOf(results), otherwise, choice.type());
  }
}
