package io.tidemark.sql.bind.scalar;

import io.tidemark.expression.function.Functions;
import io.tidemark.expression.function.kernel.CastContext;
import io.tidemark.plan.Expr;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.FunctionText;
import io.tidemark.sql.bind.Namespace;
import io.tidemark.sql.bind.OutputColumn;
import io.tidemark.sql.bind.Scope;
import io.tidemark.sql.grammar.SqlParser.FunctionDefinitionContext;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.types.SqlState;
import io.tidemark.types.TypeNames;
import java.util.ArrayList;
import java.util.List;

/** Binds the body of a function in SQL. */
public record FunctionBody(FunctionText text) {
  public static FunctionBody of(FunctionDefinitionContext definition) {
    return new FunctionBody(FunctionText.of(definition));
  }

  public static FunctionBody of(Relation.SqlFunction function) {
    return new FunctionBody(FunctionText.of(function));
  }

  /** Returns whether it is written as a string, and not after RETURN. */
  public boolean isQuoted() {
    return text.quoted() != null;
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
                  throw FunctionText.notOneExpression();
                })
            .bind(text.expression());
    if (!Functions.canCast(value.type(), function.result(), CastContext.ASSIGNMENT)) {
      throw Errors.of(
          SqlState.INVALID_FUNCTION_DEFINITION,
          "return type mismatch in function declared to return %s",
          TypeNames.of(function.result()));
    }
    Expr result = binding.typing().cast(value, function.result());
    return text.strict() && !arguments.isEmpty()
        ? Exprs.when(Exprs.and(Expr.map(arguments, Exprs::isNotNull)), result)
        : result;
  }

  /** Returns a name for {@code $1} or another number, which no column can have. */
  static String nameOfParameter(String number) {
    return "\0" + number.replace("$", "");
  }
}
