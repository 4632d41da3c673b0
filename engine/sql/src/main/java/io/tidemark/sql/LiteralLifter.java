package io.tidemark.sql;

import io.tidemark.sql.Literals.Literal;
import io.tidemark.sql.bind.scalar.RowFunctions;
import io.tidemark.sql.syntax.Lexer;
import io.tidemark.sql.syntax.NumberLiterals;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Finds the constants of a query that a parameter can stand for. In each such place the parameter
 * means just what the constant did, or the query no longer binds.
 */
final class LiteralLifter {
  private static final List<String> TYPE_NAMES =
      List.of("date", "timestamp", "timestamptz", "interval", "uuid", "numeric");
  private static final List<String> ZONE_WORDS = List.of("with", "without", "time", "zone");
  private static final List<String> INTERVAL_UNITS =
      List.of("year", "month", "day", "hour", "minute", "second");

  /** Clauses whose constants may be positions or row counts, or must match the select list's. */
  private static final List<String> FIXED_CLAUSES = List.of("by", "limit", "offset", "fetch");

  private static final List<String> GROUPING_SETS = List.of("rollup", "cube", "sets");

  private static final List<String> OTHER_CLAUSES = List.of("from", "having", "select");

  /** With a minus these have a narrower type than without. */
  private static final List<String> LEAST_INTEGERS = List.of("2147483648", "9223372036854775808");

  private static final int USUAL_PLACES = 100;
  private static final int NONE = -1;

  private final String sql;
  private final Lexer lexer;
  private final List<Literal> found = new ArrayList<>();
  private boolean betweenIsOpen;

  /**
   * Whether a fixed clause has a function that returns rows. The select list's call would still
   * bind if it no longer equalled that one, and would repeat the rows once more.
   */
  private boolean matchesRowFunction;

  /** Whether the token before the cursor is a dot, after which no word is a keyword. */
  private boolean isQualified;

  /** Where the string before the cursor ends, if only parentheses or NOT lie between them. */
  private int stringEnd = NONE;

  private int depth;

  /** The depth of parentheses at which one of the fixed clauses is open. */
  private int fixedDepth = NONE;

  LiteralLifter(String sql) {
    this.sql = sql;
    this.lexer = new Lexer(sql);
  }

  Optional<Literals> lift() {
    lexer.next();
    if (!reachQuery()) {
      return Optional.empty();
    }
    boolean windowed = false;
    while (lexer.kind() != Lexer.Kind.END && !lexer.is(";")) {
      // With grouping sets, a + 1 may be a key where a + $1 is a formula over another key.
      if (lexer.kind() == Lexer.Kind.PARAMETER || isWordAmong(GROUPING_SETS)) {
        return Optional.empty();
      }
      windowed |= lexer.is("over");
      step();
    }
    if (windowed) {
      // A constant that is compared with a row's place becomes the ranking's limit.
      found.removeIf(literal ->
          literal.type().equals(SqlType.INTEGER)
              && Integer.parseInt(literal.value()) <= USUAL_PLACES);
    }
    int end = lexer.start();
    return lexer.next() == Lexer.Kind.END && !matchesRowFunction
        ? Optional.of(new Literals(sql.substring(0, end), found, windowed))
        : Optional.empty();
  }

  /** Moves past the COPY around a subscription, and returns whether a query begins there. */
  private boolean reachQuery() {
    return skip("copy")
        ? skip("(") && lexer.is("subscribe")
        : lexer.is("select") || lexer.is("with") || lexer.is("subscribe");
  }

  private void step() {
    if (isQualified) {
      advance();
    } else if (isConstant()) {
      String value = lexer.value();
      if (fixedDepth == NONE && !LEAST_INTEGERS.contains(value)) {
        found.add(new Literal(lexer.start(), lexer.end(), value, typeOf(value), null, false));
      }
      advance();
    } else if (isWordAmong(TYPE_NAMES)) {
      liftTyped();
    } else if (skip("distinct")) {
      fixedDepth = fixedDepth == NONE && lexer.is("on") ? depth : fixedDepth;
      if (lexer.is("from")) {
        // That of IS DISTINCT FROM opens no clause.
        lexer.next();
      }
    } else if (compares()) {
      advance();
      liftOperand();
    } else if (skip("in") || skip("any") || skip("array")) {
      if (lexer.is("(") || lexer.is("[")) {
        do {
          advance();
        } while (liftOperand() && lexer.is(","));
      }
    } else {
      advance();
    }
  }

  private void advance() {
    if (stringEnd != NONE
        && (lexer.is("between") || lexer.is("in"))
        && !found.isEmpty()
        && found.getLast().end() == stringEnd
        && found.getLast().typeName() == null) {
      // Each bound or item types a literal anew, whereas a parameter has one type for all.
      found.removeLast();
    }
    if (stringEnd == NONE || !(lexer.is(")") || lexer.is("not"))) {
      stringEnd = lexer.kind() == Lexer.Kind.STRING ? lexer.end() : NONE;
    }
    matchesRowFunction |=
        fixedDepth != NONE
            && (lexer.kind() == Lexer.Kind.WORD || lexer.kind() == Lexer.Kind.QUOTED_NAME)
            && RowFunctions.returnsRows(lexer.value());
    if (lexer.kind() == Lexer.Kind.PUNCTUATION) {
      depth += lexer.is("(") ? 1 : lexer.is(")") ? -1 : 0;
    }
    if (fixedDepth == NONE) {
      fixedDepth = isWordAmong(FIXED_CLAUSES) ? depth : NONE;
    } else if (depth < fixedDepth || (depth == fixedDepth && isWordAmong(OTHER_CLAUSES))) {
      fixedDepth = NONE;
    }
    isQualified = lexer.is(".");
    lexer.next();
  }

  /** Lifts a constant such as {@code date '2026-01-01'}, whose type is at the cursor. */
  private void liftTyped() {
    int start = lexer.start();
    do {
      advance();
    } while (isWordAmong(ZONE_WORDS));
    if (lexer.kind() == Lexer.Kind.STRING) {
      String type = sql.substring(start, lexer.start());
      Literal literal =
          new Literal(start, lexer.end(), lexer.value(), SqlType.UNKNOWN, type, false);
      advance();
      if (fixedDepth == NONE && !isWordAmong(INTERVAL_UNITS)) {
        found.add(literal);
      }
    }
  }

  /** Like {@link #liftCompared}, and also for a constant in a cast to a type of one word. */
  private boolean liftOperand() {
    if (skip("cast")) {
      return skip("(") && liftCompared() && skip("as") && skipWord() && skip(")");
    }
    return liftCompared() && (!skip("::") || skipWord());
  }

  private boolean skip(String token) {
    boolean isThere = lexer.is(token);
    if (isThere) {
      advance();
    }
    return isThere;
  }

  private boolean skipWord() {
    boolean isThere = lexer.kind() == Lexer.Kind.WORD;
    if (isThere) {
      advance();
    }
    return isThere;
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

  /** Lifts the constant at the cursor with its sign, if there is one, and moves past it. */
  private boolean liftCompared() {
    int start = lexer.start();
    boolean negative = skip("-");
    if (negative ? lexer.kind() != Lexer.Kind.NUMBER : !isConstant()) {
      return false;
    }
    String value = negative ? "-" + lexer.value() : lexer.value();
    Literal literal = new Literal(start, lexer.end(), value, typeOf(value), null, true);
    advance();
    if (negative && lexer.is("::")) {
      // The cast applies before the sign does.
      return false;
    }
    found.add(literal);
    return true;
  }

  private boolean isConstant() {
    return lexer.kind() == Lexer.Kind.NUMBER || lexer.kind() == Lexer.Kind.STRING;
  }

  private SqlType typeOf(String value) {
    return lexer.kind() == Lexer.Kind.NUMBER ? NumberLiterals.typeOf(value) : SqlType.UNKNOWN;
  }

  private boolean isWordAmong(List<String> words) {
    for (int i = 0; lexer.kind() == Lexer.Kind.WORD && !isQualified && i < words.size(); i++) {
      if (lexer.is(words.get(i))) {
        return true;
      }
    }
    return false;
  }
}
