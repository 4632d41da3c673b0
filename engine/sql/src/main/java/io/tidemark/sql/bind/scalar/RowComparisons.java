package io.tidemark.sql.bind.scalar;

import io.tidemark.plan.Expr;
import io.tidemark.sql.bind.BoundQuery;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.OutputColumn;
import io.tidemark.sql.bind.References;
import io.tidemark.sql.bind.Typing;
import io.tidemark.sql.grammar.SqlParser.CallContext;
import io.tidemark.sql.grammar.SqlParser.ExpressionsContext;
import io.tidemark.sql.grammar.SqlParser.QueryContext;
import io.tidemark.sql.grammar.SqlParser.WholeRowContext;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.sql.logical.LogicalNodes;
import io.tidemark.sql.logical.Sorts;
import io.tidemark.sql.subquery.Subqueries;
import io.tidemark.sql.syntax.StatementLimits;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.ParserRuleContext;

/** Binds comparisons of rows, such as {@code (a, b) > (1, 2)}, field by field. */
record RowComparisons(ExpressionBinder expressions) {
  static final String DISTINCT = "is distinct from";

  /** Each field nests the condition deeper. */
  private static final int MAX_ORDERED_FIELDS = 32;

  static boolean isRow(ParserRuleContext operand) {
    return switch (Shapes.core(operand)) {
      case ExpressionsContext _, WholeRowContext _ -> true;
      case CallContext call -> call.functionName().getText().equals("row");
      default -> false;
    };
  }

  List<Expr> fields(ParserRuleContext row) {
    return switch (Shapes.core(row)) {
      case ExpressionsContext list -> expressions.bind(list);
      case CallContext call when isRow(call) -> expressions.bind(call.expressions());
      case WholeRowContext whole ->
          Expr.map(
              OutputColumn.values(
                  new References(expressions.binding(), expressions.scope())
                      .columns(whole.qualifiedName())),
              expressions.binding()::noteColumn);
      default -> throw SqlException.unsupported("comparing a row constructor with another value");
    };
  }

  Expr compare(String operator, ParserRuleContext left, ParserRuleContext right) {
    return compare(operator, operands(operator, left), operands(operator, right));
  }

  /**
   * Binds IN. The left row is bound once, so that one item cannot type a parameter for the next.
   */
  Expr among(ParserRuleContext left, List<? extends ParserRuleContext> items) {
    List<Expr> fields = operands("=", left);
    fields.forEach(field -> expressions.binding().countCopies(field, items.size() - 1));
    return Exprs.or(items.stream().map(item -> compare("=", fields, operands("=", item))).toList());
  }

  /**
   * Binds IN with a subquery. Matches are found by a join on all fields. Only the rows with a NULL,
   * on either side, are compared with all others, since only they can make the result NULL.
   */
  Expr among(ParserRuleContext left, QueryContext query, boolean nullIsFalse) {
    List<Expr> fields = operands("=", left);
    if (fields.stream().anyMatch(Subqueries::occurIn)) {
      throw SqlException.unsupported("a subquery in a row that is looked up in another subquery");
    }
    BoundQuery found = expressions.subquery(query);
    List<Expr> values = List.copyOf(found.columns());
    Expr equal = compare("=", fields, values);
    LogicalNode rows = Sorts.withoutSortedTies(found.node(), Exprs.columns(values));
    Expr matches = exists(rows, equal);
    if (nullIsFalse) {
      return matches;
    }
    expressions.binding().countCopies(equal, 3);
    Expr unknown = Exprs.not(Exprs.isNotNull(equal));
    List<Expr> typed =
        Expr.map(
            fields,
            field ->
                expressions
                    .binding()
                    .typing()
                    .settle(expressions.binding().typing().current(field)));
    return new Expr.Case(
        List.of(
            matches, exists(rows, hasNull(values), unknown), exists(rows, hasNull(typed), unknown)),
        List.of(Exprs.TRUE, Exprs.nullOf(SqlType.BOOLEAN), Exprs.nullOf(SqlType.BOOLEAN)),
        Exprs.FALSE,
        SqlType.BOOLEAN);
  }

  private Expr exists(LogicalNode rows, Expr... conditions) {
    return expressions
        .binding()
        .subqueries()
        .exists(LogicalNodes.filter(rows, Exprs.conjuncts(List.of(conditions))));
  }

  private static Expr hasNull(List<Expr> values) {
    return Exprs.not(Exprs.and(Expr.map(values, Exprs::isNotNull)));
  }

  /** Whole rows count NULLs as equal in PostgreSQL, so only IS DISTINCT FROM takes them here. */
  private List<Expr> operands(String operator, ParserRuleContext row) {
    if (!operator.equals(DISTINCT) && Shapes.core(row) instanceof WholeRowContext) {
      throw SqlException.unsupported("a whole-row reference");
    }
    return fields(row);
  }

  private Expr compare(String operator, List<Expr> left, List<Expr> right) {
    if (left.size() != right.size() || left.isEmpty()) {
      throw Errors.syntax("unequal number of entries in row expressions");
    }
    Typing typing = expressions.binding().typing();
    if (List.of("=", "<>", DISTINCT).contains(operator)) {
      List<Expr> tests =
          IntStream.range(0, left.size())
              .<Expr>mapToObj(i -> typing.call(operator, left.get(i), right.get(i)))
              .toList();
      return operator.equals("=") ? Exprs.and(tests) : Exprs.or(tests);
    }
    if (left.size() > MAX_ORDERED_FIELDS) {
      throw StatementLimits.tooComplex(
          "it orders rows of more than " + MAX_ORDERED_FIELDS + " fields");
    }
    Expr rest = typing.call(operator, left.getLast(), right.getLast());
    for (int i = left.size() - 2; i >= 0; i--) {
      Expr equal = typing.call("=", left.get(i), right.get(i));
      expressions.binding().countCopies(equal, 1);
      rest =
          Exprs.or(
              List.of(
                  typing.call(operator.substring(0, 1), left.get(i), right.get(i)),
                  Exprs.and(List.of(equal, rest))));
    }
    return rest;
  }
}
