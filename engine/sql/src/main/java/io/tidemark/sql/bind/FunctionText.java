package io.tidemark.sql.bind;

import com.google.common.base.Ascii;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.sql.grammar.SqlParser.CreateFunctionContext;
import io.tidemark.sql.grammar.SqlParser.ExpressionContext;
import io.tidemark.sql.grammar.SqlParser.FunctionDefinitionContext;
import io.tidemark.sql.grammar.SqlParser.FunctionOptionContext;
import io.tidemark.sql.grammar.SqlParser.SelectContext;
import io.tidemark.sql.grammar.SqlParser.StatementContext;
import io.tidemark.sql.syntax.ScriptParser;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.List;
import org.antlr.v4.runtime.tree.ParseTree;
import org.jspecify.annotations.Nullable;

/**
 * The one expression that a function in SQL stands for.
 *
 * @param strict whether any NULL argument makes the result NULL
 * @param quoted the string that it is written in, or null if it follows RETURN
 */
public record FunctionText(ExpressionContext expression, boolean strict, @Nullable String quoted) {
  /** Returns the text that the expression was parsed from. */
  public String source(Relation.SqlFunction function) {
    return quoted == null ? function.definition().sql() : quoted;
  }

  public static FunctionText of(FunctionDefinitionContext definition) {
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
    return new FunctionText(
        bodies.getFirst(),
        options.stream().anyMatch(option -> option.strict != null),
        options.stream()
            .filter(option -> option.body != null)
            .map(option -> option.body.getText())
            .findAny()
            .orElse(null));
  }

  public static FunctionText of(Relation.SqlFunction function) {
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

  public static SqlException notOneExpression() {
    return SqlException.unsupported(
        "a function that is more than one expression without subqueries");
  }
}
