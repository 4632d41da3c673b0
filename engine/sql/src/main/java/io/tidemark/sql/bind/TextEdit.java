package io.tidemark.sql.bind;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;

/** Other words for the characters of a text from {@code start} to just before {@code end}. */
public record TextEdit(int start, int end, String text) {
  /** No SQL has a NUL. */
  private static final Pattern COPY = Pattern.compile("\0(\\d+) (\\d+)\0");

  TextEdit(Token first, Token last, String text) {
    this(first.getStartIndex(), last.getStopIndex() + 1, text);
  }

  public TextEdit(ParserRuleContext old, String text) {
    this(old.getStart(), old.getStop(), text);
  }

  /** Writes a text as a string of SQL. */
  public static String literal(String text) {
    return "'" + text.replace("'", "''") + "'";
  }

  /** Returns what stands, in the text of an edit, for a part of what it replaces, as edited. */
  static String copyOf(ParserRuleContext part) {
    return "\0%d %d\0"
        .formatted(part.getStart().getStartIndex(), part.getStop().getStopIndex() + 1);
  }

  /**
   * Returns a part of {@code source} after some edits. One inside another counts only in copies.
   */
  public static String apply(Collection<TextEdit> edits, ParserRuleContext part, String source) {
    Comparator<TextEdit> order =
        Comparator.comparingInt(TextEdit::start).thenComparingInt(TextEdit::end);
    return apply(
        edits.stream().sorted(order).toList(),
        part.getStart().getStartIndex(),
        part.getStop().getStopIndex() + 1,
        source);
  }

  private static String apply(List<TextEdit> edits, int from, int to, String source) {
    StringBuilder text = new StringBuilder();
    int done = from;
    for (TextEdit edit : edits) {
      if (edit.start >= done && edit.end <= to) {
        text.append(source, done, edit.start).append(edit.withCopies(edits, source));
        done = edit.end;
      }
    }
    return text.append(source, done, to).toString();
  }

  private String withCopies(List<TextEdit> edits, String source) {
    return COPY.matcher(text)
        .replaceAll(copy ->
            Matcher.quoteReplacement(
                apply(
                    edits,
                    Integer.parseInt(copy.group(1)),
                    Integer.parseInt(copy.group(2)),
                    source)));
  }
}
