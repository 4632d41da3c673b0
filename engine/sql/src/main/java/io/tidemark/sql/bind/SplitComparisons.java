package io.tidemark.sql.bind;

import io.tidemark.sql.grammar.SqlParser.BetweenContext;
import io.tidemark.sql.grammar.SqlParser.InContext;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.ParserRuleContext;

/**
 * Writes BETWEEN and IN as single comparisons, so that each can have its own form of the operand.
 */
record SplitComparisons(Function<ParserRuleContext, String> operandBeside) {
  TextEdit of(BetweenContext between) {
    String test = within(between.value(0), between.value(1));
    if (between.symmetric != null) {
      test += " OR " + within(between.value(1), between.value(0));
    }
    return replacing(between, between.not != null, test);
  }

  TextEdit of(InContext in) {
    return replacing(
        in,
        in.not != null,
        in.expressions().expression().stream()
            .map(item -> compared("=", item))
            .collect(Collectors.joining(" OR ")));
  }

  private String within(ParserRuleContext low, ParserRuleContext high) {
    return compared(">=", low) + " AND " + compared("<=", high);
  }

  private String compared(String operator, ParserRuleContext other) {
    return "%s %s (%s)".formatted(operandBeside.apply(other), operator, TextEdit.copyOf(other));
  }

  private static TextEdit replacing(ParserRuleContext old, boolean isNegated, String test) {
    return new TextEdit(old, isNegated ? "(NOT (" + test + "))" : "(" + test + ")");
  }
}
