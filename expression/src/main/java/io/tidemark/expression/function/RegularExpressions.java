package io.tidemark.expression.function;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import java.util.List;

/** The operators that match regular expressions. RE2 runs them in time linear in the text. */
final class RegularExpressions {
  private static final int MAX_PATTERN_LENGTH = 4096;

  /** RE2 reads these escapes differently from PostgreSQL. */
  private static final Pattern OTHER_MEANING = Pattern.compile("(^|[^\\\\])(\\\\\\\\)*\\\\[bB0-9]");

  /** RE2 writes out each counted repetition, so nested ones would take all memory. */
  private static final Pattern NESTED_COUNTS = Pattern.compile("(?s)\\}.*\\)\\{|\\}\\{");

  private RegularExpressions() {}

  static void register(Registry registry) {
    for (String operator : List.of("~", "!~", "~*", "!~*")) {
      registry.add(
          operator,
          new Overload(
              List.of(SqlType.TEXT, SqlType.TEXT),
              SqlType.BOOLEAN,
              true,
              () -> Arguments.kernel(new Match(operator))));
    }
  }

  private static final class Match implements Arguments.Formula {
    private final boolean negated;
    private final int flags;
    private Pattern last = Pattern.compile("");

    Match(String operator) {
      negated = operator.startsWith("!");
      flags = Pattern.DOTALL | (operator.endsWith("*") ? Pattern.CASE_INSENSITIVE : 0);
    }

    @Override
    public Boolean apply(Arguments arguments) {
      String source = arguments.text(1);
      if (!source.equals(last.pattern())) {
        last = compile(source);
      }
      return last.matcher(arguments.text(0)).find() != negated;
    }

    private Pattern compile(String source) {
      if (source.length() > MAX_PATTERN_LENGTH || NESTED_COUNTS.matcher(source).find()) {
        throw new SqlException(
            SqlState.INVALID_REGULAR_EXPRESSION, "regular expression is too complex");
      }
      if (OTHER_MEANING.matcher(source).find()) {
        throw SqlException.unsupported("\\b, \\B or a back reference in a regular expression");
      }
      try {
        return Pattern.compile(source, flags);
      } catch (PatternSyntaxException e) {
        throw new SqlException(
            SqlState.INVALID_REGULAR_EXPRESSION,
            "invalid regular expression: " + e.getDescription());
      }
    }
  }
}
