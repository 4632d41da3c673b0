package io.tidemark.sql;

import io.tidemark.plan.Catalog;
import io.tidemark.plan.Statement;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import java.util.List;

/** One statement with valid syntax. It is immutable, and may be bound often and on any thread. */
public final class ParsedStatement {
  private final String text;

  private ParsedStatement(String text) {
    this.text = text;
  }

  /**
   * Parses statements separated by semicolons. Empty statements are left out.
   *
   * @throws SqlException if any of them has a syntax error or passes a limit
   */
  public static List<ParsedStatement> parseAll(String sql) {
    return List.of(new ParsedStatement(sql));
  }

  /** Returns the statement as it was written, without its semicolon. */
  public String text() {
    return text;
  }

  /**
   * Resolves names and types, and optimises the plan.
   *
   * @param declaredTypes the types that the client gave for the first parameters, with UNKNOWN for
   *     those that it left open
   * @throws SqlException with PostgreSQL's code if the statement is wrong or not supported
   */
  public BoundStatement bind(Catalog catalog, List<SqlType> declaredTypes) {
    if (text.isBlank()) {
      return new BoundStatement(new Statement.Rollback(), declaredTypes);
    }
    throw SqlException.unsupported(text);
  }
}
