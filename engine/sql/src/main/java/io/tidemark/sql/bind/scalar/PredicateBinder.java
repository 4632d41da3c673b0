package io.tidemark.sql.bind.scalar;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.Expr;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.BoundQuery;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.PaddedText;
import io.tidemark.sql.bind.Typing;
import io.tidemark.sql.grammar.SqlParser.BetweenContext;
import io.tidemark.sql.grammar.SqlParser.ComparisonContext;
import io.tidemark.sql.grammar.SqlParser.ConjunctionContext;
import io.tidemark.sql.grammar.SqlParser.ExpressionContext;
import io.tidemark.sql.grammar.SqlParser.InContext;
import io.tidemark.sql.grammar.SqlParser.IsContext;
import io.tidemark.sql.grammar.SqlParser.IsDistinctContext;
import io.tidemark.sql.grammar.SqlParser.LikeContext;
import io.tidemark.sql.grammar.SqlParser.NotContext;
import io.tidemark.sql.grammar.SqlParser.PlainContext;
import io.tidemark.sql.grammar.SqlParser.PredicateContext;
import io.tidemark.sql.grammar.SqlParser.QuantifiedContext;
import io.tidemark.sql.grammar.SqlParser.QueryContext;
import io.tidemark.sql.grammar.SqlParser.SelectContext;
import io.tidemark.sql.logical.Exprs;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Binds comparisons and tests. */
final class PredicateBinder {
  private static final Map<String, String> NEGATIONS =
      Map.of("=", "<>", "<>", "=", "<", ">=", "<=", ">", ">", "<=", ">=", "<");

  private final ExpressionBinder expressions;
  private final Binding binding;
  private final Typing typing;

  PredicateBinder(ExpressionBinder expressions) {
    this.expressions = expressions;
    this.binding = expressions.binding();
    this.typing = binding.typing();
  }

  Expr bind(PredicateContext predicate) {
    Expr bound =
        switch (predicate) {
          case PlainContext plain -> expressions.bind(plain.value());
          case NotContext not -> Exprs.not(typing.condition(bind(not.predicate()), "NOT"));
          case ComparisonContext comparison -> comparison(comparison);
          case QuantifiedContext quantified -> quantified(quantified);
          case BetweenContext between -> negatedIf(between.not, between(between));
          case InContext in -> negatedIf(in.not, in(in));
          case LikeContext like -> negatedIf(like.not, like(like));
          case IsContext is ->
              typing.call(testName(is), PaddedText.withAnyPadding(bind(is.predicate())));
          case IsDistinctContext is when RowComparisons.isRow(is.predicate(0)) ->
              negatedIf(
                  is.not,
                  rows().compare(RowComparisons.DISTINCT, is.predicate(0), is.predicate(1)));
          case IsDistinctContext is ->
              typing.call(
                  is.not == null ? "is distinct from" : Exprs.NOT_DISTINCT,
                  bind(is.predicate(0)),
                  bind(is.predicate(1)));
          default -> throw Errors.unknownRule(predicate);
        };
    return expressions.written(bound);
  }

  private static Expr negatedIf(@Nullable Token not, Expr test) {
    return not == null ? test : Exprs.not(test);
  }

  private Expr comparison(ComparisonContext comparison) {
    String operator = comparison.comparator().getText();
    if (comparison.predicate(0) instanceof ComparisonContext) {
      throw Errors.syntax("syntax error at or near \"" + operator + "\"");
    }
    if (RowComparisons.isRow(comparison.predicate(0))) {
      return rows().compare(operator, comparison.predicate(0), comparison.predicate(1));
    }
    return typing.call(operator, bind(comparison.predicate(0)), bind(comparison.predicate(1)));
  }

  private Expr between(BetweenContext between) {
    Expr operand = bind(between.predicate());
    Expr low = expressions.bind(between.value(0));
    Expr high = expressions.bind(between.value(1));
    Expr within = within(operand, low, high, between.value());
    if (between.not == null) {
      // PostgreSQL writes BETWEEN out before it looks for the keys of GROUP BY.
      within.children().forEach(expressions::written);
    }
    if (between.symmetric == null) {
      binding.countCopies(operand, 1);
      return within;
    }
    binding.countCopies(within, 2);
    return Exprs.or(List.of(within, within(operand, high, low, between.value().reversed())));
  }

  private Expr within(Expr operand, Expr low, Expr high, List<? extends ParserRuleContext> bounds) {
    // As in PostgreSQL, a parameter keeps the type that its first comparison has given it.
    Expr above = typing.call(">=", typing.current(operand), typing.current(low));
    typing.noteComparison(operand, bounds.subList(0, 1));
    Expr below = typing.call("<=", typing.current(operand), typing.current(high));
    typing.noteComparison(operand, bounds.subList(1, 2));
    return Exprs.and(List.of(above, below));
  }

  private RowComparisons rows() {
    return new RowComparisons(expressions);
  }

  private Expr in(InContext in) {
    if (in.query() == null && RowComparisons.isRow(in.predicate())) {
      return rows().among(in.predicate(), in.expressions().expression());
    }
    if (RowComparisons.isRow(in.predicate())) {
      return rows().among(in.predicate(), in.query(), in.not == null && isFilter(in));
    }
    Expr operand = bind(in.predicate());
    if (in.query() != null) {
      return anyRow(operand, "=", in.query());
    }
    return new InLists(expressions).bind(operand, in.expressions().expression());
  }

  /** Returns whether only AND and OR lie between a test and WHERE, so that NULL counts as false. */
  private static boolean isFilter(ParserRuleContext test) {
    ParserRuleContext parent = test.getParent();
    return parent instanceof SelectContext select
        ? test.equals(select.where)
        : (parent instanceof ConjunctionContext || parent instanceof ExpressionContext)
            && isFilter(parent);
  }

  private Expr quantified(QuantifiedContext quantified) {
    Expr operand = bind(quantified.predicate());
    boolean all = quantified.quantifier.getText().equals("all");
    String written = quantified.comparator().getText();
    if (quantified.query() == null) {
      return typing.call(
          written + (all ? " all" : " any"), operand, expressions.bind(quantified.expression()));
    }
    // A comparison holds for all values unless its negation holds for any.
    return all
        ? Exprs.not(anyRow(operand, requireNonNull(NEGATIONS.get(written)), quantified.query()))
        : anyRow(operand, written, quantified.query());
  }

  private Expr anyRow(Expr operand, String operator, QueryContext query) {
    BoundQuery rows = expressions.singleColumn(query);
    binding.countCopies(operand, 1);
    Expr.Call comparison = typing.call(operator, operand, rows.columns().getFirst());
    return binding.subqueries().written(query, binding.subqueries().any(rows.node(), comparison));
  }

  private Expr like(LikeContext like) {
    List<Expr> arguments = new ArrayList<>();
    arguments.add(bind(like.predicate()));
    like.value().forEach(value -> arguments.add(expressions.bind(value)));
    return typing.call(like.operator.getText(), arguments);
  }

  private static String testName(IsContext is) {
    return switch (is.test.getText()) {
      case "isnull" -> "is null";
      case "notnull" -> Exprs.IS_NOT_NULL;
      default -> (is.not == null ? "is " : "is not ") + is.test.getText();
    };
  }
}
