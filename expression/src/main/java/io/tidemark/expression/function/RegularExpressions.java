package io.tidemark.expression.function;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import java.util.Collections;
import java.util.List;

/** The operators and functions of regular expressions. RE2 runs them in time linear in the text. */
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
    for (int count = 3; count <= 4; count++) {
      registry.add(
          "regexp_replace",
          new Overload(
              Collections.nCopies(count, SqlType.TEXT),
              SqlType.TEXT,
              true,
              () -> Arguments.kernel(new Replacement())));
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
        last = compile(source, flags);
      }
      return last.matcher(arguments.text(0)).find() != negated;
    }
  }

  private static final class Replacement implements Arguments.Formula {
    /** With these, or with groups among alternatives, RE2 chooses other parts than PostgreSQL. */
    private static final Pattern NOT_GREEDY = Pattern.compile("[*+?}]\\?");

    private Pattern last = Pattern.compile("");

    @Override
    public String apply(Arguments arguments) {
      String source = arguments.text(1);
      String options = arguments.count() > 3 ? arguments.text(3) : "";
      int flags =
          Pattern.DOTALL
              | Pattern.LONGEST_MATCH
              | (options.contains("i") ? Pattern.CASE_INSENSITIVE : 0);
      if (!options.replace("g", "").replace("i", "").isEmpty()) {
        throw SqlException.unsupported("a flag of regexp_replace other than g and i");
      }
      if (!source.equals(last.pattern()) || flags != last.flags()) {
        if (NOT_GREEDY.matcher(source).find()) {
          throw SqlException.unsupported("a quantifier that is not greedy, in regexp_replace,");
        }
        last = compile(source, flags);
      }
      String text = arguments.text(0);
      Matcher match = last.matcher(text);
      StringBuilder result = new StringBuilder();
      int copied = 0;
      for (boolean more = true; more && match.find(); more = options.contains("g")) {
        expand(arguments.text(2), match, result.append(text, copied, match.start()));
        copied = match.end();
        TextFunctions.checkLength(result.length());
      }
      return result.append(text, copied, text.length()).toString();
    }

    private void expand(String template, Matcher match, StringBuilder result) {
      for (int at = 0; at < template.length(); ) {
        char next =
            template.charAt(at) == '\\' && at + 1 < template.length()
                ? template.charAt(at + 1)
                : ' ';
        int group = "&123456789".indexOf(next);
        if (group > 0 && last.pattern().contains("|")) {
          throw SqlException.unsupported("a group of a pattern with |, in regexp_replace,");
        }
        if (group < 0) {
          result.append(template.charAt(at));
        } else if (group <= match.groupCount() && match.start(group) >= 0) {
          result.append(match.group(group));
        }
        at += group >= 0 || next == '\\' ? 2 : 1;
      }
    }
  }

  private static Pattern compile(String source, int flags) {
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
          SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + e.getDescription());
    }
  }
}
