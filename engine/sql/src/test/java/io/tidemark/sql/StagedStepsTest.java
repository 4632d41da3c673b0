package io.tidemark.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.ddl.CatalogChanges;
import io.tidemark.plan.ddl.CatalogGuard;
import io.tidemark.plan.ddl.Transactions;
import io.tidemark.types.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction that is staged, built and committed leaves what its statements do one by one. */
class StagedStepsTest {
  private static final String SUMS = "AS SELECT n, count(*) FROM t GROUP BY n";
  private static final String OTHER = "CREATE TABLE unrelated (n int)";

  private static final List<String> STATEMENTS =
      List.of(
          "CREATE OR REPLACE MATERIALIZED VIEW v " + SUMS,
          "CREATE OR REPLACE MATERIALIZED VIEW v WITH (priority = 'critical') " + SUMS,
          "CREATE OR REPLACE MATERIALIZED VIEW v WITH (skew = 'allow') " + SUMS,
          "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT n, sum(n) AS count FROM t GROUP BY n",
          "CREATE MATERIALIZED VIEW IF NOT EXISTS v AS TABLE t",
          "CREATE MATERIALIZED VIEW w AS SELECT max(n) FROM t",
          "CREATE OR REPLACE VIEW p AS SELECT n FROM t",
          "CREATE TABLE IF NOT EXISTS u (n int)",
          "CREATE INDEX ON v (count)",
          "ALTER MATERIALIZED VIEW v SET (priority = 'critical')",
          "ALTER MATERIALIZED VIEW v RENAME TO w",
          "DROP MATERIALIZED VIEW v CASCADE");

  private final Catalog start =
      oneByOne(
          Catalog.EMPTY,
          List.of(
              "CREATE TABLE t (n int)",
              "CREATE MATERIALIZED VIEW v " + SUMS,
              "CREATE VIEW p AS SELECT n FROM t"),
          new ArrayList<>());

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachNameGetsWhatWasBuiltForIt(boolean writes) {
    int checked = 0;
    for (String first : STATEMENTS) {
      for (String second : STATEMENTS) {
        for (String third : STATEMENTS) {
          checked += tryToCheck(List.of(first, second, third), writes) ? 1 : 0;
        }
      }
    }
    assertThat(checked).isGreaterThan(1000);
  }

  @Test
  void noChangeMayGiveTwoRelationsOneId() {
    Relation table = start.userRelations().getFirst();
    Relation twin = table.renamed(table.qualifiedName().sibling("twin"));
    Catalog spoilt =
        start.with(
            start.nextId(),
            Stream.concat(start.userRelations().stream(), Stream.of(twin)).toList(),
            List.of());
    assertThatThrownBy(() -> CatalogGuard.check(start, spoilt)).hasMessageContaining("one id");
    CatalogGuard.check(spoilt, withOther(spoilt));
  }

  /** Returns false if the statements cannot follow each other. */
  private boolean tryToCheck(List<String> statements, boolean writes) {
    List<Statement.Step> steps = new ArrayList<>();
    Catalog expected;
    try {
      expected = withOther(oneByOne(start, statements, steps));
    } catch (SqlException _) {
      return false;
    }
    Catalog actual =
        withOther(CatalogChanges.apply(start, new Statement.Steps(1, steps, writes), List.of()));
    for (Build build : actual.builds()) {
      actual = Transactions.commit(actual, build);
    }
    assertThat(actual.userRelations()).extracting(Relation::id).doesNotHaveDuplicates();
    assertThat(describe(actual)).as("%s", statements).isEqualTo(describe(expected));
    return true;
  }

  private static Catalog withOther(Catalog catalog) {
    return oneByOne(catalog, List.of(OTHER), new ArrayList<>());
  }

  private static List<String> describe(Catalog catalog) {
    return catalog.userRelations().stream()
        .map(each ->
            each.name()
                + each.columns()
                + (each instanceof Relation.View view
                    ? view.options() + " " + view.plan().types()
                    : "")
                + (each instanceof Relation.Derived derived ? derived.definition().sql() : ""))
        .sorted()
        .toList();
  }

  private static Catalog oneByOne(
      Catalog before, List<String> statements, List<Statement.Step> steps) {
    Catalog catalog = before;
    for (String sql : statements) {
      Statement.Ddl ddl =
          (Statement.Ddl)
              ParsedStatement.parseAll(sql).getFirst().bind(catalog, List.of()).statement();
      Catalog after = Transactions.applyAtOnce(catalog, ddl, List.of());
      steps.add(Transactions.step(catalog, ddl, after));
      catalog = after;
    }
    return catalog;
  }
}
