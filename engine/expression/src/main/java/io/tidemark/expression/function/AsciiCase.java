package io.tidemark.expression.function;

import com.google.re2j.Pattern;
import java.util.regex.Matcher;

/**
 * Spells out both cases of the ASCII letters in a regular expression. Only those have a case in the
 * collation C, whereas RE2's own flag folds all of Unicode.
 */
final class AsciiCase {
  private static final String FLAG = "(?i)";
  private static final String LETTERS = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";

  /** The parts of a valid pattern. Those in no group stay as they are. */
  private static final java.util.regex.Pattern PART =
      java.util.regex.Pattern.compile(
          """
          (?sx) \\[ (?<negation>\\^?+) (?<members> \\]?+ (?: \\[:\\^?[a-z]+:\\] | \\\\. | [^\\]] )*+ ) \\]
          | (?<single> [a-zA-Z] | \\\\x (?: \\{[^}]*+\\} | .. ) )
          | \\\\Q (?<quoted> .*? ) (?: \\\\E | \\z )
          | \\\\[pP] (?: \\{[^}]*+\\} | . ) | \\\\. | \\(\\? [^:)>]*+\
          """);

  private AsciiCase() {}

  /** Returns whether a pattern itself says to ignore case. */
  static boolean isAskedFor(String source) {
    return source.startsWith(FLAG);
  }

  /** Takes a pattern that RE2 accepts. */
  static String ignoredIn(String source) {
    return PART.matcher(isAskedFor(source) ? source.substring(FLAG.length()) : source)
        .replaceAll(part -> Matcher.quoteReplacement(inBothCases(part)));
  }

  private static String inBothCases(java.util.regex.MatchResult part) {
    if (part.group("quoted") != null) {
      return ignoredIn(Pattern.quote(part.group("quoted")));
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
