package io.tidemark.expression.function.text;

import com.google.re2j.Pattern;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.regex.Matcher;

/**
 * Spells out both cases of the ASCII letters in a regular expression. Only those have a case in the
 * collation C, whereas RE2's own flag folds all of Unicode.
 */
public final class AsciiCase {
  private static final java.util.regex.Pattern FLAG =
      java.util.regex.Pattern.compile("\\(\\?[msU]*i");
  private static final java.util.regex.Pattern FOLDS_FURTHER =
      java.util.regex.Pattern.compile("[kKsS\\[\\P{ASCII}]|\\\\[a-ce-zA-Z]");
  private static final String LETTERS = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";

  /** The parts of a valid pattern. Those in no group stay as they are. */
  private static final java.util.regex.Pattern PART =
      java.util.regex.Pattern.compile(
          """
          (?sx) \\[ (?<negation>\\^?+) (?<members> \\]?+ (?: \\[:\\^?[a-z]+:\\] | \\\\. | [^\\]] )*+ ) \\]
          | (?<single> [a-zA-Z] | \\\\x (?: \\{[^}]*+\\} | .. ) )
          | \\\\Q (?<quoted> .*? ) (?: \\\\E | \\z )
          | \\\\[pP] (?: \\{[^}]*+\\} | . ) | \\\\.
          | \\(\\? (?<flags> [imsU-]*+ ) (?<scope> [:)] )
          | (?<open> \\( (?: \\? [^:)>]*+ )? ) | (?<close> \\) )\
          """);

  /** Whether case is ignored in each group that is open, the innermost first. */
  private final Deque<Boolean> ignores = new ArrayDeque<>();

  private AsciiCase(boolean ignored) {
    ignores.push(ignored);
  }

  /** Returns whether a pattern itself may say to ignore case, anywhere in it. */
  public static boolean isAskedFor(String source) {
    return FLAG.matcher(source).find();
  }

  /** Returns whether RE2's flag may match other characters. Unicode has a third K and a third S. */
  public static boolean mayFoldFurther(String source) {
    return FOLDS_FURTHER.matcher(source).find();
  }

  /**
   * Takes a pattern that RE2 accepts, and returns one without the flag.
   *
   * @param ignored whether case is ignored where the pattern does not say
   */
  static String spelledOut(String source, boolean ignored) {
    AsciiCase state = new AsciiCase(ignored);
    return PART.matcher(source).replaceAll(part -> Matcher.quoteReplacement(state.next(part)));
  }

  private String next(java.util.regex.MatchResult part) {
    if (part.group("flags") != null) {
      return withoutFlag(part.group("flags"), part.group("scope"));
    }
    if (part.group("open") != null) {
      ignores.push(ignores.getFirst());
    } else if (part.group("close") != null) {
      ignores.pop();
    }
    return ignores.getFirst() ? inBothCases(part) : part.group();
  }

  /** Flags hold to the end of their group, which is a new one if a colon follows them. */
  private String withoutFlag(String flags, String scope) {
    boolean before = scope.equals(":") ? ignores.getFirst() : ignores.pop();
    int at = flags.lastIndexOf('i');
    ignores.push(at < 0 ? before : flags.lastIndexOf('-', at) < 0);
    return "(?" + flags.replace("i", "").replaceFirst("-$", "") + scope;
  }

  private static String inBothCases(java.util.regex.MatchResult part) {
    if (part.group("quoted") != null) {
      return spelledOut(Pattern.quote(part.group("quoted")), true);
    }
    if (part.group("single") != null) {
      return "[" + inBothCases(part.group()) + "]";
    }
    return part.group("members") == null
        ? part.group()
        : "[" + part.group("negation") + inBothCases(part.group("members")) + "]";
  }

  private static String inBothCases(String written) {
    // These mean themselves only at the start.
    String members = "]-^".indexOf(written.charAt(0)) >= 0 ? "\\" + written : written;
    StringBuilder others = new StringBuilder();
    var found = Pattern.compile("[" + members + "]").matcher(LETTERS);
    while (found.find()) {
      char letter = LETTERS.charAt(found.start());
      others.append(
          Character.isLowerCase(letter)
              ? Character.toUpperCase(letter)
              : Character.toLowerCase(letter));
    }
    return others + members;
  }
}
