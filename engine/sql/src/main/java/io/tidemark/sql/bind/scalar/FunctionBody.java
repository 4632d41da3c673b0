package io.tidemark.sql.bind.scalar;

import com.google.common.base.Ascii;
import io.tidemark.expression.function.Functions;
import io.tidemark.expression.function.kernel.CastContext;
import io.tidemark.plan.Expr;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.Namespace;
import io.tidemark.sql.bind.OutputColumn;
import io.tidemark.sql.bind.Scope;
import io.tidemark.sql.grammar.SqlParser.CreateFunctionContext;
import io.tidemark.sql.grammar.SqlParser.ExpressionContext;
import io.tidemark.sql.grammar.SqlParser.FunctionDefinitionContext;
import io.tidemark.sql.grammar.SqlParser.FunctionOptionContext;
import io.tidemark.sql.grammar.SqlParser.SelectContext;
import io.tidemark.sql.grammar.SqlParser.StatementContext;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.syntax.ScriptParser;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.TypeNames;
import java.util.ArrayList;
import java.util.List;
import org.antlr.v4.runtime.tree.ParseTree;

/**
 * The one expression that a function in SQL stands for.
 *
 * @param strict whether any NULL argument makes the result NULL
 * @param isQuoted whether it is written as a string, and not after RETURN
 */
public record FunctionBody(ExpressionContext expression, boolean strict, boolean isQuoted) {
  public static FunctionBody of(FunctionDefinitionContext definition) {
    List<FunctionOptionContext> options = definition.functionOption();
    for (FunctionOptionContext option : options) {
      if (option.language != null && !Ascii.equalsIgnoreCase(option.language.getText(), "sql")) {
        throw SqlException.unsupported("a function in " + option.language.getText());
      }
    }
    List<ExpressionContext> bodies = new ArrayList<>();
    if (definition.expression() != null) {
      bodies.add(definition.expression());
    }
    options.stream()
        .filter(option -> option.body != null)
        .forEach(option -> bodies.add(selected(option.body.getText())));
    if (bodies.size() != 1) {
      throw Errors.of(SqlState.INVALID_FUNCTION_DEFINITION, "a function needs exactly one body");
    }
    return new FunctionBody(
        bodies.getFirst(),
        options.stream().anyMatch(option -> option.strict != null),
        definition.expression() == null);
  }

  public static FunctionBody of(Relation.SqlFunction function) {
    return of(
        ((CreateFunctionContext)
                ScriptParser.parse(function.definition().sql()).getFirst().definition())
            .functionDefinition());
  }

  private static ExpressionContext selected(String text) {
    List<StatementContext> statements = ScriptParser.parse(text);
    ParseTree part = statements.size() == 1 ? statements.getFirst() : null;
    while (part != null && part.getChildCount() == 1) {
      part = part.getChild(0);
    }
    if (part instanceof SelectContext select
        && select.getChildCount() == 2
        && select.target().size() == 1
        && select.target(0).expression() != null) {
      return select.target(0).expression();
    }
    throw notOneExpression();
  }

  private static SqlException notOneExpression() {
    return SqlException.unsupported(
        "a function that is more than one expression without subqueries");
  }

  /** Returns the result for some arguments, which have the parameters' types. */
  public Expr bind(Relation.SqlFunction function, List<Expr> arguments, Binding binding) {
    List<OutputColumn> names = new ArrayList<>();
    for (int i = 0; i < arguments.size(); i++) {
      names.add(new OutputColumn(function.columns().get(i).name(), arguments.get(i)));
      names.add(new OutputColumn(nameOfParameter(Integer.toString(i + 1)), arguments.get(i)));
    }
    Scope scope = Scope.ROOT.nest(Namespace.of(function.bareName(), names, List.of()));
    Expr value =
        new ExpressionBinder(
                binding,
                scope,
                Clause.FUNCTION,
                (_, _) -> {
                  throw notOneExpression();
                })
            .bind(expression);
    if (!Functions.canCast(value.type(), function.result(), CastContext.ASSIGNMENT)) {
      throw Errors.of(
          SqlState.INVALID_FUNCTION_DEFINITION,
          "return type mismatch in function declared to return %s",
          TypeNames.of(function.result()));
    }
    Expr result = binding.typing().cast(value, function.result());
    return strict && !arguments.isEmpty()
        ? Exprs.when(Exprs.and(Expr.map(arguments, Exprs::isNotNull)), result)
        : result;
  }

  /** Returns a name for {@code $1} or another number, which no column can have. */
  static String nameOfParameter(String number) {
    return "\0" + number.replace("$", "");
  }
}
