package io.tidemark.sql;

import io.tidemark.sql.syntax.Lexer;
import io.tidemark.sql.syntax.NumberLiterals;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Replaces the constants on the right of a comparison, BETWEEN, LIKE, IN or ANY with parameters.
 * There a parameter means just what the constant did. Other constants may be positions, row counts
 * or parts of a type, so they stay.
 */
final class LiteralLifter {
  private final String sql;
  private final Lexer lexer;
  private final StringBuilder template;
  private final List<SqlType> types = new ArrayList<>();
  private final List<String> values = new ArrayList<>();
  private int copied;
  private boolean betweenIsOpen;

  LiteralLifter(String sql) {
    this.sql = sql;
    this.lexer = new Lexer(sql);
    this.template = new StringBuilder(sql.length());
  }

  Optional<Fingerprint> lift() {
    lexer.next();
    if (!lexer.is("select") && !lexer.is("with") && !lexer.is("subscribe")) {
      return Optional.empty();
    }
    while (lexer.kind() != Lexer.Kind.END && !lexer.is(";")) {
      // A constant that is compared with a row's place becomes the ranking's limit.
      if (lexer.kind() == Lexer.Kind.PARAMETER || lexer.is("over")) {
        return Optional.empty();
      }
      step();
    }
    int end = lexer.start();
    if (lexer.next() != Lexer.Kind.END) {
      return Optional.empty();
    }
    String text = template.append(sql, copied, end).toString();
    return Optional.of(new Fingerprint(new Fingerprint.Template(text, types), values));
  }

  private void step() {
    boolean opensList = lexer.is("in") || lexer.is("any") || lexer.is("array");
    boolean compares = compares();
    lexer.next();
    if (compares) {
      liftOperand();
    } else if (opensList && (lexer.is("(") || lexer.is("["))) {
      do {
        lexer.next();
      } while (liftOperand() && lexer.is(","));
    }
  }

  /** Like {@link #liftConstant}, and also for a constant in a cast to a type of one word. */
  private boolean liftOperand() {
    if (lexer.is("cast")) {
      lexer.next();
      return skip("(") && liftConstant() && skip("as") && skipWord() && skip(")");
    }
    return liftConstant() && (!skip("::") || skipWord());
  }

  private boolean skip(String token) {
    boolean found = lexer.is(token);
    if (found) {
      lexer.next();
    }
    return found;
  }

  private boolean skipWord() {
    boolean found = lexer.kind() == Lexer.Kind.WORD;
    if (found) {
      lexer.next();
    }
    return found;
  }

  private boolean compares() {
    if (lexer.kind() == Lexer.Kind.OPERATOR) {
      return lexer.is("=")
          || lexer.is("<")
          || lexer.is(">")
          || lexer.is("<=")
          || lexer.is(">=")
          || lexer.is("<>")
          || lexer.is("!=");
    }
    if (lexer.is("between") || (betweenIsOpen && lexer.is("and"))) {
      betweenIsOpen = lexer.is("between");
      return true;
    }
    return lexer.is("like") || lexer.is("ilike");
  }

  /** Lifts the constant at the cursor, if there is one, and moves past it. */
  private boolean liftConstant() {
    int start = lexer.start();
    boolean negative = lexer.is("-");
    if (negative) {
      lexer.next();
    }
    boolean number = lexer.kind() == Lexer.Kind.NUMBER;
    if (!number && (negative || lexer.kind() != Lexer.Kind.STRING)) {
      return false;
    }
    String value = negative ? "-" + lexer.value() : lexer.value();
    int end = lexer.end();
    lexer.next();
    if (negative && lexer.is("::")) {
      // The cast applies before the sign does.
      return false;
    }
    values.add(value);
    types.add(number ? NumberLiterals.typeOf(value) : SqlType.UNKNOWN);
    template.append(sql, copied, start).append(" $").append(values.size()).append(' ');
    copied = end;
    return true;
  }
}
