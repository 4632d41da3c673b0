package io.tidemark.sql.bind.scalar;

import io.tidemark.sql.grammar.SqlParser.ColumnContext;
import io.tidemark.sql.grammar.SqlParser.ExpressionContext;
import io.tidemark.sql.grammar.SqlParser.LiteralContext;
import io.tidemark.sql.grammar.SqlParser.ParenthesizedContext;
import io.tidemark.sql.grammar.SqlParser.PrefixContext;
import io.tidemark.sql.grammar.SqlParser.PrimaryContext;
import java.util.Optional;
import org.antlr.v4.runtime.ParserRuleContext;

/** Recognises expressions whose written form has a meaning of its own. */
public final class Shapes {
  private Shapes() {}

  /** Returns the rule inside any parentheses and any levels of the grammar that add nothing. */
  public static ParserRuleContext core(ParserRuleContext rule) {
    if (rule instanceof ParenthesizedContext parenthesized && parenthesized.field == null) {
      return core(parenthesized.expressions());
    }
    boolean wraps = !(rule instanceof PrimaryContext) && rule.getChildCount() == 1;
    return wraps && rule.getChild(0) instanceof ParserRuleContext only ? core(only) : rule;
  }

  /** Returns the name, if the expression is one without a qualifier. */
  public static Optional<String> bareName(ExpressionContext expression) {
    return core(expression) instanceof ColumnContext column
            && column.qualifiedName().label().isEmpty()
        ? Optional.of(column.getText())
        : Optional.empty();
  }

  /** Returns whether the expression is a constant, which in ORDER BY or GROUP BY is a position. */
  public static boolean isConstant(ExpressionContext expression) {
    return signedNumber(expression).isPresent()
        || (core(expression) instanceof LiteralContext literal
            && literal.constant().PARAMETER() == null);
  }

  /** Returns a number's text. A minus is part of it, so that -2147483648 is an integer. */
  public static Optional<String> signedNumber(ParserRuleContext rule) {
    return switch (core(rule)) {
      case LiteralContext literal when literal.constant().NUMBER() != null ->
          Optional.of(literal.getText());
      case PrefixContext prefix when prefix.operator.getText().equals("-") ->
          signedNumber(prefix.value()).map(n -> n.startsWith("-") ? n.substring(1) : "-" + n);
      default -> Optional.empty();
    };
  }
}
