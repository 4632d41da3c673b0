package io.tidemark.sql.syntax;

import static java.util.Objects.requireNonNull;

import io.tidemark.sql.grammar.SqlParser;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.List;
import java.util.Optional;
import org.antlr.v4.runtime.BailErrorStrategy;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.atn.PredictionMode;
import org.antlr.v4.runtime.misc.ParseCancellationException;

/** Runs the generated parser within the limits, and reports errors as PostgreSQL does. */
public final class ScriptParser {
  private ScriptParser() {}

  public static List<SqlParser.StatementContext> parse(String sql) {
    List<Token> tokens = Tokenizer.tokenize(sql);
    try {
      return parse(tokens, PredictionMode.SLL);
    } catch (ParseCancellationException fastFailure) {
      // The fast mode rejects a few valid statements. Only the full one proves an error.
      try {
        return parse(tokens, PredictionMode.LL);
      } catch (ParseCancellationException failure) {
        RecognitionException cause = (RecognitionException) requireNonNull(failure.getCause());
        throw explain(sql, tokens, cause.getOffendingToken());
      }
    }
  }

  /** Returns the part of the text that a rule matched. */
  public static String sourceOf(ParserRuleContext rule, String sql) {
    return sql.substring(rule.getStart().getStartIndex(), rule.getStop().getStopIndex() + 1);
  }

  private static List<SqlParser.StatementContext> parse(List<Token> tokens, PredictionMode mode) {
    SqlParser parser = new BoundedParser(tokens);
    parser.removeErrorListeners();
    parser.setErrorHandler(new BailErrorStrategy());
    parser.getInterpreter().setPredictionMode(mode);
    SqlParser.ScriptContext script = parser.script();
    checkHeight(script, 0);
    return script.statement();
  }

  /** A chain of operators grows the tree without making the parser recurse. */
  private static void checkHeight(ParserRuleContext rule, int depth) {
    StatementLimits.checkTreeDepth(depth);
    for (int i = 0; i < rule.getChildCount(); i++) {
      if (rule.getChild(i) instanceof ParserRuleContext child) {
        checkHeight(child, depth + 1);
      }
    }
  }

  private static SqlException explain(String sql, List<Token> tokens, Token offending) {
    Optional<String> construct = UnsupportedSyntax.at(tokens, offending.getTokenIndex());
    if (construct.isPresent()) {
      return SqlException.unsupported(construct.get());
    }
    String place =
        offending.getType() == Token.EOF
            ? "at end of input"
            : Secrets.place(sql, offending.getStartIndex(), offending.getStopIndex() + 1);
    return new SqlException(SqlState.SYNTAX_ERROR, "syntax error " + place);
  }
}
