package io.tidemark.sql.bind;

import com.google.errorprone.annotations.FormatMethod;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import org.antlr.v4.runtime.ParserRuleContext;

/** Makes the errors of binding. */
public final class Errors {
  private Errors() {}

  @FormatMethod
  public static SqlException of(SqlState state, String format, Object... arguments) {
    return new SqlException(state, String.format(format, arguments));
  }

  public static SqlException syntax(String message) {
    return new SqlException(SqlState.SYNTAX_ERROR, message);
  }

  /** For the default branch of a switch over a rule's alternatives, which ANTLR does not seal. */
  public static InvariantViolation unknownRule(ParserRuleContext rule) {
    return new InvariantViolation("no binder for " + rule.getClass().getSimpleName());
  }
}
