package io.tidemark.expression.function.text;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.tidemark.expression.function.kernel.Arguments;
import io.tidemark.expression.function.kernel.FunctionRegistry;
import io.tidemark.expression.function.kernel.LastPattern;
import io.tidemark.expression.function.kernel.Overload;
import io.tidemark.expression.function.kernel.RowLimits;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.WorkLimit;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The operators and functions of regular expressions. RE2 runs them in time linear in the text. */
public final class RegularExpressions {
  private static final int MAX_PATTERN_LENGTH = 4096;

  /** RE2 reads these escapes differently from PostgreSQL. */
  private static final Pattern OTHER_MEANING = Pattern.compile("(^|[^\\\\])(\\\\\\\\)*\\\\[bB0-9]");

  /** RE2 writes out each counted repetition, so nested ones would take all memory. */
  private static final Pattern NESTED_COUNTS = Pattern.compile("(?s)\\}.*\\)\\{|\\}\\{");

  /** A counted repetition, and the end of a group if that is what it repeats. */
  private static final Pattern COUNT = Pattern.compile("(\\)?)\\{(?:\\d{0,4},)?(\\d{1,4}),?\\}");

  private static final int MAX_INSTRUCTIONS = 50_000;

  /**
   * The steps that a row may take are multiplied by this, since most instructions are never
   * reached.
   */
  private static final int INSTRUCTIONS_PER_STEP = 16;

  /** These take a few milliseconds at worst. */
  private static final int INSTRUCTIONS_PER_CHECK = 1 << 20;

  /** With these, or with groups among alternatives, RE2 chooses other parts than PostgreSQL. */
  private static final Pattern NOT_GREEDY = Pattern.compile("[*+?}]\\?");

  /** An instruction, with its places and threads in a matcher, each of which notes all groups. */
  private static final int INSTRUCTION_BYTES = 128;

  private static final int GROUP_BYTES = 16;

  /** A class such as {@code \pL} is a long list of ranges. */
  private static final int UNICODE_CLASS_BYTES = 6 << 10;

  private RegularExpressions() {}

  static Overload substring(boolean revised) {
    return new Overload(
        List.of(SqlType.TEXT, SqlType.TEXT),
        SqlType.TEXT,
        true,
        () -> Arguments.kernel(new Part(revised)));
  }

  /** A row's text, which fails the row once a pattern has read too much of it. */
  private static final class MeteredText implements CharSequence {
    private final String text;
    private final long readsPerCheck;
    private long readsLeft;
    private long uncheckedReads;

    MeteredText(Arguments row, Pattern pattern) {
      text = row.text(0);
      readsPerCheck = INSTRUCTIONS_PER_CHECK / pattern.programSize();
      readsLeft = row.limits().steps(text.length()) * INSTRUCTIONS_PER_STEP / pattern.programSize();
    }

    /**
     * Returns the text itself, which is quicker to search, if reading it so often is within the
     * limit and takes no time.
     */
    CharSequence readAtMost(long times) {
      long reads = times * text.length();
      return reads <= readsLeft && reads <= readsPerCheck ? text : this;
    }

    @Override
    public char charAt(int index) {
      if (--readsLeft < 0) {
        throw RowLimits.tooManySteps();
      }
      if (++uncheckedReads > readsPerCheck) {
        uncheckedReads = 0;
        WorkLimit.current().check();
      }
      return text.charAt(index);
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.subSequence(start, end);
    }

    @Override
    public String toString() {
      return text;
    }
  }

  public static void register(FunctionRegistry registry) {
    registry.add(FunctionRegistry.revision("substring", true), substring(true));
    for (boolean revised : List.of(false, true)) {
      for (String operator : List.of("~", "!~", "~*", "!~*")) {
        registry.add(
            FunctionRegistry.revision(operator, revised),
            new Overload(
                List.of(SqlType.TEXT, SqlType.TEXT),
                SqlType.BOOLEAN,
                true,
                () -> Arguments.kernel(new Match(operator, revised))));
      }
      for (int count = 3; count <= 4; count++) {
        registry.add(
            FunctionRegistry.revision("regexp_replace", revised),
            new Overload(
                Collections.nCopies(count, SqlType.TEXT),
                SqlType.TEXT,
                true,
                () -> Arguments.kernel(new Replacement(revised))));
      }
    }
  }

  /** Returns whether a pattern can have an empty match. It then has one in the empty text. */
  public static boolean mayMatchNothing(String source) {
    try {
      return compile(source, 0).matcher("").find();
    } catch (SqlException _) {
      return false;
    }
  }

  private static final class Match implements Arguments.Formula {
    private final boolean negated;
    private final LastPattern<Pattern> patterns;

    Match(String operator, boolean revised) {
      negated = operator.startsWith("!");
      int flags = Pattern.DOTALL | (operator.endsWith("*") ? Pattern.CASE_INSENSITIVE : 0);
      patterns = kept(source -> compile(source, flags, revised));
    }

    @Override
    public Boolean apply(Arguments arguments) {
      Pattern pattern = patterns.of(arguments.text(1));
      return pattern.matcher(new MeteredText(arguments, pattern).readAtMost(1)).find() != negated;
    }
  }

  /** Gives what the first group matches, or what the whole pattern does if it has none. */
  private static final class Part implements Arguments.Formula {
    private final LastPattern<Pattern> patterns;

    Part(boolean revised) {
      patterns = kept(source -> checked(source, revised));
    }

    private static Pattern checked(String source, boolean revised) {
      Pattern pattern = compile(source, Pattern.DOTALL | Pattern.LONGEST_MATCH, revised);
      if (NOT_GREEDY.matcher(source).find() || (pattern.groupCount() > 0 && source.contains("|"))) {
        throw SqlException.unsupported("a lazy quantifier, or a group and |, in substring,");
      }
      return pattern;
    }

    @Override
    public @Nullable String apply(Arguments arguments) {
      Pattern pattern = patterns.of(arguments.text(1));
      Matcher match = pattern.matcher(new MeteredText(arguments, pattern).readAtMost(1));
      return match.find() ? match.group(Math.min(1, pattern.groupCount())) : null;
    }
  }

  private static final class Replacement implements Arguments.Formula {
    private final boolean revised;
    private final LastPattern<Pattern> withCase = kept(source -> checked(source, 0));
    private final LastPattern<Pattern> withoutCase =
        kept(source -> checked(source, Pattern.CASE_INSENSITIVE));

    Replacement(boolean revised) {
      this.revised = revised;
    }

    private Pattern checked(String source, int flags) {
      if (NOT_GREEDY.matcher(source).find()) {
        throw SqlException.unsupported("a quantifier that is not greedy, in regexp_replace,");
      }
      return compile(source, flags | Pattern.DOTALL | Pattern.LONGEST_MATCH, revised);
    }

    @Override
    public String apply(Arguments arguments) {
      String source = arguments.text(1);
      String options = arguments.count() > 3 ? arguments.text(3) : "";
      if (!options.replace("g", "").replace("i", "").isEmpty()) {
        throw SqlException.unsupported("a flag of regexp_replace other than g and i");
      }
      Pattern pattern = (options.contains("i") ? withoutCase : withCase).of(source);
      MeteredText metered = new MeteredText(arguments, pattern);
      String text = metered.toString();
      // Each search may read on to the text's end.
      Matcher match =
          pattern.matcher(metered.readAtMost(options.contains("g") ? text.length() : 1));
      String template = arguments.text(2);
      StringBuilder result = new StringBuilder();
      int copied = 0;
      long steps = arguments.limits().steps((long) text.length() + template.length());
      int from = 0;
      for (boolean more = true;
          more && match.find(from);
          more = options.contains("g") && from <= text.length()) {
        steps -= template.length();
        if (steps < 0) {
          throw RowLimits.tooManySteps();
        }
        expand(source, template, match, result.append(text, copied, match.start()), arguments);
        copied = match.end();
        from = match.start() < copied ? copied : after(text, copied);
        arguments.checkLength(result.length());
      }
      return result.append(text, copied, text.length()).toString();
    }

    /** Returns where the search goes on after an empty match. */
    private int after(String text, int at) {
      return revised && at < text.length() ? text.offsetByCodePoints(at, 1) : at + 1;
    }

    private static void expand(
        String source, String template, Matcher match, StringBuilder result, Arguments row) {
      for (int at = 0; at < template.length(); ) {
        char next =
            template.charAt(at) == '\\' && at + 1 < template.length()
                ? template.charAt(at + 1)
                : ' ';
        int group = "&123456789".indexOf(next);
        if (group > 0 && source.contains("|")) {
          throw SqlException.unsupported("a group of a pattern with |, in regexp_replace,");
        }
        if (group < 0) {
          result.append(template.charAt(at));
        } else if (group <= match.groupCount() && match.start(group) >= 0) {
          result.append(match.group(group));
          row.checkLength(result.length());
        }
        at += group >= 0 || next == '\\' ? 2 : 1;
      }
    }
  }

  private static LastPattern<Pattern> kept(Function<String, Pattern> compiler) {
    return new LastPattern<>(compiler, RegularExpressions::bytesOf);
  }

  private static long bytesOf(String source, Pattern pattern) {
    long classes =
        IntStream.range(1, source.length())
            .filter(at -> source.regionMatches(true, at - 1, "\\p", 0, 2))
            .count();
    return (long) pattern.programSize() * (INSTRUCTION_BYTES + GROUP_BYTES * pattern.groupCount())
        + classes * UNICODE_CLASS_BYTES
        + 4L * pattern.pattern().length();
  }

  /** Estimates how many instructions a pattern's counted repetitions become. */
  private static long writtenOut(String source) {
    long instructions = 0;
    for (Matcher count = COUNT.matcher(source); count.find(); ) {
      instructions +=
          Long.parseLong(count.group(2)) * (count.group(1).isEmpty() ? 1 : count.start());
    }
    return instructions;
  }

  private static Pattern compile(String source, int flags, boolean revised) {
    return revised ? compileForAscii(source, flags) : compile(source, flags);
  }

  /** As {@link #compile}, but only ASCII letters have a case. */
  private static Pattern compileForAscii(String source, int flags) {
    Pattern checked = compile(source, flags & ~Pattern.CASE_INSENSITIVE);
    boolean ignored = checked.flags() != flags;
    return ignored || AsciiCase.isAskedFor(source)
        ? Pattern.compile(AsciiCase.spelledOut(source, ignored), checked.flags())
        : checked;
  }

  private static Pattern compile(String source, int flags) {
    if (source.length() > MAX_PATTERN_LENGTH
        || NESTED_COUNTS.matcher(source).find()
        || writtenOut(source) > MAX_INSTRUCTIONS) {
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
