package io.tidemark.sql.syntax;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;

/** How large a statement may be. Every later step recurses, so these also bound its stack. */
public final class StatementLimits {
  public static final int CHARACTERS = 16 << 20;
  static final int TOKENS = 500_000;
  static final int BRACKET_DEPTH = 64;

  /** Levels of the parse tree. A bracket takes five or more, and an operator in a chain one. */
  private static final int TREE_DEPTH = 400;

  /** Expression nodes once shorthands, common tables and subqueries are written out. */
  public static final int EXPRESSION_NODES = 1_000_000;

  /** Tables, subqueries and selects once common tables are written out. */
  public static final int TABLES = 1000;

  public static final int PLAN_OPERATORS = 2000;
  public static final int PLAN_DEPTH = 100;
  public static final int COLUMNS = 1600;
  public static final int PARAMETERS = 65_535;

  private StatementLimits() {}

  public static void checkTreeDepth(int depth) {
    if (depth > TREE_DEPTH) {
      throw tooComplex("it nests more than " + TREE_DEPTH + " levels deep");
    }
  }

  public static SqlException tooComplex(String what) {
    return new SqlException(SqlState.STATEMENT_TOO_COMPLEX, "statement is too complex: " + what);
  }

  public static SqlException tooLarge(int limit, String units) {
    return new SqlException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "statement is too large: it may have at most %d %s".formatted(limit, units));
  }
}
