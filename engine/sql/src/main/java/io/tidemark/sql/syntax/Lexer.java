package io.tidemark.sql.syntax;

import com.google.common.base.Ascii;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over the tokens of SQL text, by PostgreSQL's lexical rules. It feeds both the parser and
 * the fingerprint, and allocates nothing until it is asked for a token's value.
 */
public final class Lexer {
  private static final String OPERATOR_CHARACTERS = "+-*/<>=~!@#%^&|`?";
  private static final String ARITHMETIC_CHARACTERS = "+-*/<>=";
  private static final int MAX_NAME_BYTES = 63;

  /** The classes of tokens. */
  public enum Kind {
    /** A keyword or a name without quotes. */
    WORD,
    QUOTED_NAME,
    STRING,
    NUMBER,
    PARAMETER,
    OPERATOR,
    PUNCTUATION,
    END
  }

  private final String sql;
  private Kind kind = Kind.END;
  private int start;
  private int end;

  public Lexer(String sql) {
    this.sql = sql;
  }

  /** Moves to the next token. */
  public Kind next() {
    start = skipBlanks(end);
    kind = scan();
    return kind;
  }

  public Kind kind() {
    return kind;
  }

  /** Returns the index of the token's first character. */
  public int start() {
    return start;
  }

  /** Returns the index after the token's last character. */
  public int end() {
    return end;
  }

  /** Returns whether the token is this keyword, in any case, or this symbol. */
  public boolean is(String text) {
    return end - start == text.length() && sql.regionMatches(true, start, text, 0, end - start);
  }

  /** Returns a name as the catalog holds it, a string's contents, or any other token's text. */
  public String value() {
    String text = sql.substring(start, end);
    return switch (kind) {
      case WORD -> truncate(Ascii.toLowerCase(text), 0);
      case QUOTED_NAME -> truncate(text.substring(1, text.length() - 1).replace("\"\"", "\""), 0);
      case STRING -> stringValue();
      case NUMBER, PARAMETER, OPERATOR, PUNCTUATION, END -> text;
    };
  }

  private Kind scan() {
    if (start >= sql.length()) {
      end = start;
      return Kind.END;
    }
    char first = at(start);
    char second = at(start + 1);
    if (first == '\'' || (second == '\'' && (first == 'e' || first == 'E'))) {
      end = scanQuotedString(null);
      return Kind.STRING;
    }
    if (startsName(first)) {
      return scanWord(first, second);
    }
    if (isDigit(first) || (first == '.' && isDigit(second))) {
      return scanNumber();
    }
    if (first == '"') {
      return scanQuotedName();
    }
    if (first == '$') {
      return isDigit(second) ? scanParameter() : scanDollarQuoted();
    }
    if (OPERATOR_CHARACTERS.indexOf(first) >= 0) {
      return scanOperator();
    }
    end = start + (first == ':' && (second == ':' || second == '=') ? 2 : 1);
    return Kind.PUNCTUATION;
  }

  private Kind scanWord(char first, char second) {
    if (second == '\'' && "bBxXnN".indexOf(first) >= 0) {
      throw SqlException.unsupported("a string constant with the prefix " + first);
    }
    if (second == '&' && "uU".indexOf(first) >= 0 && "'\"".indexOf(at(start + 2)) >= 0) {
      throw SqlException.unsupported("quoting with U&");
    }
    end = start + 1;
    while (startsName(at(end)) || isDigit(at(end)) || at(end) == '$') {
      end++;
    }
    return Kind.WORD;
  }

  private Kind scanNumber() {
    end = skipDigits(start);
    if (at(end) == '.') {
      end = skipDigits(end + 1);
    }
    if (at(end) == 'e' || at(end) == 'E') {
      int digits = end + (at(end + 1) == '+' || at(end + 1) == '-' ? 2 : 1);
      end = isDigit(at(digits)) ? skipDigits(digits) : end;
    }
    refuseTrailingJunk("numeric literal");
    return Kind.NUMBER;
  }

  private Kind scanParameter() {
    end = skipDigits(start + 1);
    refuseTrailingJunk("parameter");
    return Kind.PARAMETER;
  }

  private void refuseTrailingJunk(String what) {
    if (startsName(at(end))) {
      throw error("trailing junk after " + what);
    }
  }

  private Kind scanQuotedName() {
    end = start;
    do {
      end = sql.indexOf('"', end + 1) + 1;
      if (end == 0) {
        throw error("unterminated quoted identifier");
      }
    } while (at(end) == '"');
    if (end - start == 2) {
      throw error("zero-length delimited identifier");
    }
    return Kind.QUOTED_NAME;
  }

  private Kind scanDollarQuoted() {
    int tagEnd = start + 1;
    while (startsName(at(tagEnd)) || isDigit(at(tagEnd))) {
      tagEnd++;
    }
    if (at(tagEnd) != '$') {
      throw error("syntax error");
    }
    String tag = sql.substring(start, tagEnd + 1);
    int closing = sql.indexOf(tag, tagEnd + 1);
    if (closing < 0) {
      throw error("unterminated dollar-quoted string");
    }
    end = closing + tag.length();
    return Kind.STRING;
  }

  /** Returns the end of the string, and appends its parts, with their escapes, to {@code body}. */
  private int scanQuotedString(@Nullable StringBuilder body) {
    boolean escapes = at(start) != '\'';
    int from = start + (escapes ? 2 : 1);
    int i = from;
    while (i < sql.length()) {
      if (at(i) != '\'') {
        i += escapes && at(i) == '\\' ? 2 : 1;
        continue;
      }
      boolean doubled = at(i + 1) == '\'';
      if (body != null) {
        body.append(sql, from, doubled ? i + 1 : i);
      }
      from = doubled ? i + 2 : continuation(i + 1);
      if (from < 0) {
        return i + 1;
      }
      i = from;
    }
    throw error("unterminated quoted string");
  }

  /** Strings with only a line break between them are one. Returns where the next goes on, or -1. */
  private int continuation(int from) {
    boolean lineBreak = false;
    int i = from;
    while (isSpace(at(i)) || sql.startsWith("--", i)) {
      lineBreak |= at(i) == '\n' || at(i) == '\r';
      i = at(i) == '-' ? lineEnd(i) : i + 1;
    }
    return lineBreak && at(i) == '\'' ? i + 1 : -1;
  }

  private String stringValue() {
    if (at(start) == '$') {
      int tagLength = sql.indexOf('$', start + 1) + 1 - start;
      return sql.substring(start + tagLength, end - tagLength);
    }
    StringBuilder body = new StringBuilder();
    scanQuotedString(body);
    return at(start) == '\'' ? body.toString() : BackslashEscapes.decode(body.toString());
  }

  private Kind scanOperator() {
    boolean arithmetic = true;
    end = start;
    while (OPERATOR_CHARACTERS.indexOf(at(end)) >= 0 && !startsComment(end)) {
      arithmetic &= ARITHMETIC_CHARACTERS.indexOf(at(end++)) >= 0;
      if (end - start > MAX_NAME_BYTES) {
        throw error("operator too long");
      }
    }
    // So that a=-1 compares with a negative number.
    while (arithmetic && end - start > 1 && (at(end - 1) == '+' || at(end - 1) == '-')) {
      end--;
    }
    return Kind.OPERATOR;
  }

  private int skipBlanks(int from) {
    int i = from;
    while (true) {
      if (isSpace(at(i))) {
        i++;
      } else if (startsComment(i)) {
        i = at(i) == '-' ? lineEnd(i) : blockCommentEnd(i);
      } else {
        return i;
      }
    }
  }

  private boolean startsComment(int i) {
    return (at(i) == '-' && at(i + 1) == '-') || (at(i) == '/' && at(i + 1) == '*');
  }

  private int lineEnd(int from) {
    int i = from;
    while (i < sql.length() && at(i) != '\n' && at(i) != '\r') {
      i++;
    }
    return i;
  }

  private int blockCommentEnd(int from) {
    int depth = 0;
    int i = from;
    while (i < sql.length()) {
      int change = sql.startsWith("/*", i) ? 1 : sql.startsWith("*/", i) ? -1 : 0;
      depth += change;
      i += change == 0 ? 1 : 2;
      if (depth == 0) {
        return i;
      }
    }
    start = from;
    throw error("unterminated /* comment");
  }

  private int skipDigits(int from) {
    int i = from;
    while (isDigit(at(i))) {
      i++;
    }
    return i;
  }

  private char at(int index) {
    return index < sql.length() ? sql.charAt(index) : '\0';
  }

  private SqlException error(String problem) {
    String place = Secrets.place(sql, start, Math.min(sql.length(), start + 40));
    return new SqlException(SqlState.SYNTAX_ERROR, problem + " " + place);
  }

  /** Cuts a name to the length that names may have, less some bytes. */
  public static String truncate(String name, int spareBytes) {
    int bytes = spareBytes;
    for (int i = 0; i < name.length(); i = name.offsetByCodePoints(i, 1)) {
      int point = name.codePointAt(i);
      bytes += point < 0x80 ? 1 : point < 0x800 ? 2 : point < 0x10000 ? 3 : 4;
      if (bytes > MAX_NAME_BYTES) {
        return name.substring(0, i);
      }
    }
    return name;
  }

  private static boolean startsName(char c) {
    return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || c == '_' || c >= 0x80;
  }

  private static boolean isDigit(char c) {
    return c >= '0' && c <= '9';
  }

  private static boolean isSpace(char c) {
    return c == ' ' || c == '\n' || c == '\t' || c == '\r' || c == '\f';
  }
}
