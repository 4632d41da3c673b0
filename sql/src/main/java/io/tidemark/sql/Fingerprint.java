package io.tidemark.sql;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.Optional;

/**
 * A plain-text query split into a template, which can key a cache of plans, and the constants that
 * it compares with. Making one costs a single pass of the lexer.
 *
 * <p>Parse the template's text and bind it with the template's types, then read each value, in
 * PostgreSQL's text format, as the type that binding reports for its parameter. If the template
 * does not bind, run the original text instead: it may need a constant where one was lifted, and
 * its errors are the ones that the client should see.
 */
public record Fingerprint(Template template, List<String> values) {
  private static final int MAX_LENGTH = 16 * 1024;

  /** One SELECT with parameters. A lifted string has the type UNKNOWN, as its literal had. */
  public record Template(String sql, List<SqlType> parameterTypes) {}

  /** Returns nothing unless the text is one short SELECT without parameters or OVER. */
  public static Optional<Fingerprint> of(String sql) {
    if (sql.length() > MAX_LENGTH) {
      return Optional.empty();
    }
    try {
      return new LiteralLifter(sql).lift();
    } catch (SqlException e) {
      // The parser reports the same lexical error to the client.
      return Optional.empty();
    }
  }
}
