package io.tidemark.sql.bind;

import java.util.Collection;
import java.util.Comparator;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;

/** Other words for the characters of a text from {@code start} to just before {@code end}. */
public record TextEdit(int start, int end, String text) {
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

  /** Returns a part of {@code source} after some edits within it, which do not overlap. */
  public static String apply(Collection<TextEdit> edits, ParserRuleContext part, String source) {
    StringBuilder text = new StringBuilder();
    int done = part.getStart().getStartIndex();
    Comparator<TextEdit> order =
        Comparator.comparingInt(TextEdit::start).thenComparingInt(TextEdit::end);
    for (TextEdit edit : edits.stream().sorted(order).toList()) {
      text.append(source, done, edit.start).append(edit.text);
      done = edit.end;
    }
    return text.append(source, done, part.getStop().getStopIndex() + 1).toString();
  }
}
