package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SkippedRows;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A view fails for a row only where, and for as long as, its query does. */
class UnreachedErrorsTest {
  private static final String COLUMNS = "k int, a int, b int, n numeric, s text, ts timestamptz";

  private final Engine engine =
      new Engine(3, 1)
          .create(Sql.source("e", COLUMNS))
          .create("CREATE TABLE t (%s)".formatted(COLUMNS))
          .create("CREATE TABLE d (k int PRIMARY KEY, price numeric)");

  private void view(String query) {
    engine.create("CREATE MATERIALIZED VIEW v AS " + query);
  }

  private void assertFails(String message) {
    assertThatThrownBy(() -> engine.commit().read("v")).hasMessageContaining(message);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k FROM e WHERE ts > now() AND a / b > 1",
        "SELECT k FROM t WHERE ts > now() AND a / b > 1",
        "SELECT k FROM e WHERE ts > now() AND to_timestamp(10 * a / b) > now()",
        "SELECT k FROM e WHERE NOT (ts <= now() OR a / b <= 1)",
        "SELECT k FROM e WHERE CASE WHEN ts > now() THEN a / b > 1 END",
        "SELECT e.k FROM e JOIN t ON e.k = t.k AND greatest(e.ts, t.ts) > now() AND e.a / t.b > 1"
      })
  void aConditionAfterOneOnTheTimeFailsOnlyWhileThatHolds(String query) {
    view(query);
    String[] rows = {
      "1,9,0,0,x,1970-01-01 00:00:10", "2,9,1,0,x,1970-01-01 00:01", "3,9,9,0,x,1970-01-01 00:01"
    };
    engine.insert("e", rows).insert("t", rows);
    assertFails("division by zero");
    assertThat(engine.at(Instant.ofEpochSecond(20)).commit().read("v")).containsExactly("2");
    engine.insert("e", rows[0]).delete("t", rows[0]);
    assertThat(engine.commit().read("v")).containsExactly("2");
    assertThat(engine.at(Instant.ofEpochSecond(90)).commit().read("v")).isEmpty();
  }

  @Test
  void aRowThatTheTimeLetsThroughFailsOnlyAfterwards() {
    view("SELECT k FROM e WHERE ts > now() OR a / b > 1");
    engine.insert("e", "1,9,0,0,x,1970-01-01 00:00:10");
    assertThat(engine.commit().read("v")).containsExactly("1");
    engine.at(Instant.ofEpochSecond(20));
    assertFails("division by zero");
  }

  @Test
  void aComparisonWithAnAggregateFailsOnlyForPairs() {
    engine.create("CREATE MATERIALIZED VIEW g AS SELECT k, sum(a) a, sum(b) b FROM t GROUP BY k");
    view("SELECT e.a FROM e JOIN g USING (k) WHERE e.a / e.b > g.a / g.b");
    engine.insert("t", "1,10,2,0,x,NULL", "2,10,0,0,x,NULL");
    engine.insert("e", "1,6,1,0,x,NULL", "1,4,1,0,x,NULL", "3,4,0,0,x,NULL");
    assertThat(engine.commit().read("v")).containsExactly("6");
    engine.insert("e", "2,70,1,0,x,NULL");
    assertFails("division by zero");
    assertThat(engine.insert("t", "2,0,1,0,x,NULL").commit().read("v")).containsExactly("6", "70");
    engine.insert("t", "3,1,1,0,x,NULL");
    assertFails("division by zero");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT date_trunc(s, ts), count(*) FROM t JOIN d USING (k) GROUP BY 1",
        "SELECT d.k, max(date_trunc(s, ts)) FROM t JOIN d USING (k) GROUP BY 1",
        "SELECT d.k, sum(n * n) FROM t JOIN d USING (k) GROUP BY 1"
      })
  void addingUpBeforeAJoinFailsOnlyRowsWithAPartner(String query) {
    view(query);
    engine
        .insert("d", "1,1")
        .insert("t", "1,0,0,2,day,2020-01-01", "2,0,0,1e3000,never,2020-01-01");
    assertThat(engine.commit().read("v")).hasSize(1);
    engine.insert("d", "2,1");
    assertFails(query.contains("n * n") ? "digits" : "never");
    assertThat(engine.delete("d", "2,1").commit().read("v")).hasSize(1);
  }

  @Test
  void addingUpBeforeAJoinMindsInfiniteFactors() {
    view("SELECT d.k, sum(n * price) FROM t JOIN d USING (k) GROUP BY 1");
    engine.insert("d", "1,Infinity", "2,Infinity", "3,-Infinity", "4,1.50");
    for (String row : "1:2 1:-1 2:2 2:0 3:2 3:1 4:2 4:-1".split(" ", -1)) {
      engine.insert("t", row.replace(":", ",0,0,") + ",x,NULL");
    }
    assertThat(engine.commit().read("v"))
        .containsExactly("1,NaN", "2,NaN", "3,-Infinity", "4,1.50");
  }

  @Test
  void aSkippedRightRowOfJoinedAggregatesLeavesItsLeftRow() {
    engine.create(
        """
        CREATE MATERIALIZED VIEW v WITH (on_error = 'skip') AS SELECT k, total, mean
        FROM (SELECT k, sum(a) total FROM e GROUP BY k) l
        LEFT JOIN (SELECT k, sum(a) / sum(b) mean FROM t GROUP BY k) r USING (k)
        """);
    engine.insert("e", "1,5,0,0,x,NULL", "2,6,0,0,x,NULL");
    engine.insert("t", "1,8,2,0,x,NULL", "2,8,0,0,x,NULL");
    Relation skipped = SkippedRows.of(engine.relation("v").id());
    assertThat(engine.commit().read("v")).containsExactly("1,5,4", "2,6,NULL");
    assertThat(engine.rows(skipped)).hasSize(1);
    engine.insert("t", "2,0,1,0,x,NULL");
    assertThat(engine.commit().read("v")).containsExactly("1,5,4", "2,6,8");
    assertThat(engine.rows(skipped)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(total) FROM g",
        "SELECT total + 0 FROM g WHERE total > 0",
        "SELECT total FROM g ORDER BY total DESC LIMIT 1",
        "SELECT total FROM d JOIN g USING (k)"
      })
  void aFormulaFailsOnlyTheViewsThatReadIt(String query) {
    engine.create(
        "CREATE MATERIALIZED VIEW g AS SELECT k, sum(a) total, sum(a) / sum(b) mean FROM t GROUP BY k");
    view(query);
    assertThat(engine.insert("t", "1,50,0,0,x,NULL").commit().insert("d", "1,1").commit().read("v"))
        .containsExactly("50");
    assertThat(engine.insert("t", "1,7,1,0,x,NULL").commit().read("v")).containsExactly("57");
    assertThat(engine.delete("t", "1,7,1,0,x,NULL").commit().read("v")).containsExactly("50");
  }

  @Test
  void aStoredViewTakesAFailedGroupBackAsItGotItAndCanBeReplaced() {
    engine.create(
        "CREATE MATERIALIZED VIEW g AS SELECT k, sum(a) total, sum(a) / sum(b) mean FROM t GROUP BY k");
    view("SELECT sum(total) FROM g");
    Relation.View view = (Relation.View) engine.relation("v");
    engine.adopt(engine.catalog().updating(view.inheriting(view.plan(), 1, null)));
    engine.insert("t", "1,50,0,0,x,NULL", "2,5,0,0,x,NULL");
    assertFails("division by zero");
    engine.insert("t", "1,7,1,0,x,NULL").commit();
    engine.replace("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT sum(total) AS s FROM g");
    assertThat(engine.publish().commit().read("v")).containsExactly("62");
    assertThat(engine.insert("t", "2,1,1,0,x,NULL").commit().read("v")).containsExactly("63");
  }
}
