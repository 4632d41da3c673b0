package io.tidemark.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Footprint;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.ddl.Transactions;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which DDL has to give way to a transaction whose writes are committing. */
class FootprintTest {
  private static final String TEAMS =
      """
      CREATE ROLE hr; CREATE ROLE sales; CREATE USER ann IN ROLE hr; CREATE USER bob;
      CREATE SCHEMA AUTHORIZATION ann; CREATE SCHEMA attic; CREATE TABLE t (n int)\
      """;

  @ParameterizedTest
  @CsvSource({
    "GRANT SELECT ON t TO ann, REVOKE hr FROM ann, false",
    "ALTER ROLE ann SET search_path = ann, ALTER ROLE ann NOLOGIN, false",
    "GRANT SELECT ON t TO bob, DROP ROLE bob, true",
    "GRANT hr TO sales, GRANT sales TO hr, true",
    "ALTER SCHEMA attic RENAME TO loft, CREATE TABLE u (n int), false",
    "ALTER SCHEMA attic RENAME TO loft, CREATE TABLE attic.u (n int), true",
    "ALTER SCHEMA attic RENAME TO loft, ALTER TABLE t SET SCHEMA attic, true",
    "ALTER SCHEMA attic RENAME TO loft, CREATE SCHEMA loft, true",
    "ALTER SCHEMA attic OWNER TO bob, DROP SCHEMA attic, true",
    "ALTER SCHEMA attic OWNER TO bob, DROP ROLE bob, true"
  })
  void onlyWhatCouldUndoItConflicts(String committing, String other, boolean conflicts) {
    Catalog before = after(Catalog.EMPTY, TEAMS);
    Catalog after = after(before, committing);
    Statement.Step step =
        Transactions.step(
            before, bind(before, ParsedStatement.parseAll(committing).getFirst()), after);
    assertThat(
            Footprint.of(step, before, after)
                .overlaps(Footprint.between(before, after(before, other))))
        .isEqualTo(conflicts);
  }

  private static Catalog after(Catalog before, String script) {
    Catalog catalog = before;
    for (ParsedStatement statement : ParsedStatement.parseAll(script)) {
      catalog = Transactions.applyAtOnce(catalog, bind(catalog, statement), List.of());
    }
    return catalog;
  }

  private static Statement.Ddl bind(Catalog catalog, ParsedStatement statement) {
    return (Statement.Ddl) statement.bind(catalog, List.of()).statement();
  }
}
