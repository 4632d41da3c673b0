package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.catalog.SkippedRows;
import java.util.List;
import org.junit.jupiter.api.Test;

class SkippedRowsTest {
  private final Engine engine =
      new Engine(4, 1)
          .create(Sql.source("e", "k bigint, n bigint"))
          .create("CREATE TABLE t (k bigint, n bigint)");

  private void view(String query) {
    engine.create("CREATE MATERIALIZED VIEW v WITH (on_error = 'skip') AS " + query);
  }

  private List<String> skipped() {
    return Rows.print(engine.rows(SkippedRows.of(engine.relation("v").id())));
  }

  @Test
  void aFailingRowIsSetAsideForAsLongAsItExists() {
    view("SELECT k, count(*), sum(10 / n) FROM t GROUP BY k");
    engine.insert("t", "1,5", "1,0", "1,0", "2,0").commit();
    assertThat(engine.read("v")).containsExactly("1,1,2");
    assertThat(skipped())
        .containsExactly(
            "22012,division by zero,(1, 0)",
            "22012,division by zero,(1, 0)",
            "22012,division by zero,(2, 0)");
    engine.delete("t", "1,5", "1,0", "1,0", "2,0").commit();
    assertThat(engine.storedRows()).isZero();
  }

  @Test
  void rowsWithManyKindsOfErrorAreCountedUntilTheyAreGone() {
    engine.create("CREATE TABLE raw (k int, s text)");
    view(
        """
        SELECT CASE k WHEN 0 THEN s::int::text WHEN 1 THEN s::numeric::text WHEN 2 THEN s::date::text
          WHEN 3 THEN s::boolean::text ELSE s::float8::text END FROM raw
        """);
    engine.commit();
    for (String row : List.of("0,x", "1,x", "2,x", "3,x", "4,x", "4,x")) {
      engine.insert("raw", row).commit();
    }
    engine.delete("raw", "0,x").commit().insert("raw", "4,x").commit();
    assertThat(engine.failedRows()).isEqualTo(6);
    assertThat(engine.delete("raw", "1,x", "2,x", "3,x", "4,x", "4,x", "4,x").commit().failedRows())
        .isZero();
  }

  @Test
  void aGroupWhoseResultFailsIsSetAside() {
    view("SELECT k, 10 / sum(n) AS share FROM e GROUP BY k");
    engine.insert("e", "1,2", "1,-2", "2,10").commit();
    assertThat(engine.readColumn("v", 0)).containsExactly("2");
    assertThat(skipped()).containsExactly("22012,division by zero,(1, 0)");
    assertThat(engine.insert("e", "1,1").commit().readColumn("v", 0)).containsExactly("1", "2");
    assertThat(skipped()).isEmpty();
  }

  @Test
  void aPairWhoseConditionFailsIsSetAside() {
    view("SELECT t.n FROM t JOIN e ON t.k = e.k AND e.n / t.n > 0");
    engine.insert("t", "1,0", "1,2").insert("e", "1,4").commit();
    assertThat(engine.read("v")).containsExactly("2");
    assertThat(skipped()).containsExactly("22012,division by zero,(1, 0, 1, 4)");
    engine.delete("t", "1,0").commit();
    assertThat(skipped()).isEmpty();
  }

  @Test
  void aFailedRowOfAnotherViewIsSetAside() {
    engine.create("CREATE MATERIALIZED VIEW up AS SELECT k, sum(10 / n) FROM e GROUP BY k");
    view("SELECT count(*) FROM up");
    engine.insert("e", "1,0", "2,1").commit();
    assertThat(engine.read("v")).containsExactly("1");
    assertThat(skipped()).containsExactly("22012,division by zero,(1)");
  }
}
