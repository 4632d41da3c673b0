package io.tidemark.sql;

import io.tidemark.types.SqlType;
import java.util.List;
import java.util.Optional;

/**
 * A plain-text query split into a template, which can key a cache of plans, and the constants that
 * were lifted out of it.
 *
 * <p>Parse the template's text and bind it with the template's types, then read each value, in
 * PostgreSQL's text format, as the type that binding reports for its parameter. If the template
 * does not bind, run the original text instead: it may need a constant where one was lifted, and
 * its errors are the ones that the client should see.
 */
public record Fingerprint(Template template, List<String> values) {
  /** One SELECT with parameters. A lifted string has the type UNKNOWN, as its literal had. */
  public record Template(String sql, List<SqlType> parameterTypes) {}

  /** Lifts the constants that a query compares with, if it has {@link Literals} and no OVER. */
  public static Optional<Fingerprint> of(String sql) {
    return Literals.of(sql)
        .filter(literals -> !literals.isWindowed())
        .map(literals -> literals.lift(literals.compared()));
  }
}
