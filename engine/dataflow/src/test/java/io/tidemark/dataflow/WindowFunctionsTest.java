package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.dataflow.compiler.ViewGraphs;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.Collections;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What window functions cost, how they yield, and what they refuse. */
class WindowFunctionsTest {
  private final Engine engine =
      new Engine(2, 1)
          .create(Sql.source("e", "id int, x int"))
          .create(Sql.upsertSource("u", "id int PRIMARY KEY, x int"))
          .create("CREATE TABLE t (id int, x int); CREATE TABLE f (id int, x float8)");

  private void view(String query) {
    engine.create("CREATE MATERIALIZED VIEW v AS " + query).commit();
  }

  /** Returns rows with the ids 2, 4 and so on. */
  private static String[] rows(int count, IntUnaryOperator x) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(i -> 2 * i + "," + x.applyAsInt(i))
        .toArray(String[]::new);
  }

  private long keysReadBy(Runnable change) {
    long before = engine.shard(0).readKeys();
    change.run();
    engine.step();
    assertThat(engine.isBehind()).isFalse();
    return engine.shard(0).readKeys() - before;
  }

  /** The 20,000 rows take 1,250 nodes. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          count(*) OVER (ORDER BY id RANGE 30000 PRECEDING) | 40001,5
          sum(x) OVER (ORDER BY id) | 40001,5
          max(x) OVER (ORDER BY id ROWS 15000 PRECEDING) | 40001,5000
          row_number() OVER (ORDER BY id) | 40001,5
          lag(x) OVER (ORDER BY id) | 20001,5
          max(x) OVER () | 20001,5
          max(x) OVER (ORDER BY id RANGE 30000 PRECEDING) | 20001,999
          min(x) OVER (ORDER BY id ROWS BETWEEN 5000 PRECEDING AND 5000 FOLLOWING) | 20001,5
          max(id) OVER (ORDER BY id ROWS 5000 PRECEDING) | 20001,5
          count(*) OVER (ORDER BY id ROWS 5000 PRECEDING) | 20001,5
          count(x) OVER (ORDER BY id) | 1,NULL
          sum(x) OVER (ORDER BY id) | 1,0
          first_value(x) OVER (ORDER BY id) | 3,5
          last_value(x) OVER (ORDER BY id RANGE BETWEEN 9 PRECEDING AND 30000 FOLLOWING) | 35001,5
          dense_rank() OVER (ORDER BY x) | 1,5
          ntile(3) OVER (ORDER BY id) | 1,5
          """)
  void aRowCostsWhatItChangesAndNotItsFrame(String call, String row) {
    view("SELECT id, %s FROM t".formatted(call));
    engine.insert("t", rows(20_000, i -> i * 7919 % 1000)).catchUp();
    assertThat(keysReadBy(() -> engine.insert("t", row))).isLessThan(60);
    assertThat(keysReadBy(() -> engine.delete("t", row))).isLessThan(60);
  }

  @ParameterizedTest
  @ValueSource(strings = {"e", "u", "t"})
  void anEarlyRowRewritesARunningTotalInStepsWhileOthersCome(String input) {
    engine.limitFanOut(64 << 10);
    view(
        "SELECT count(*), sum(s), max(s) FROM (SELECT sum(x) OVER (ORDER BY id) s FROM %s) r"
            .formatted(input));
    engine.insert(input, rows(10_000, _ -> 1)).catchUp();
    assertThat(engine.read("v")).containsExactly("10000,50005000,10000");
    engine.insert(input, "1,1").step();
    assertThatThrownBy(() -> engine.read("v")).hasMessageContaining("a burst of");
    engine.restart().insert(input, "3,1", "15001,1").step();
    assertThat(engine.isBehind()).isTrue();
    assertThat(engine.catchUp().read("v")).containsExactly("10003,50035006,10003");
  }

  @Test
  void aFloodIntoOnePartitionIsTakenInSteps() {
    engine.limitFanOut(64 << 10);
    view("SELECT count(*), sum(s) FROM (SELECT sum(x) OVER (ORDER BY id) s FROM t) r");
    engine.insert("t", rows(40_000, _ -> 1)).step();
    assertThat(engine.isBehind()).isTrue();
    engine.insert("t", "90000,1").delete("t", "2,1", "80000,1").restart();
    assertThat(engine.catchUp().read("v")).containsExactly("39999,799980000");

    String[] early = IntStream.range(-6000, 0).mapToObj(id -> id + ",1").toArray(String[]::new);
    long before = engine.shard(0).readKeys();
    assertThat(engine.insert("t", early).catchUp().read("v")).containsExactly("45999,1057977000");
    assertThat(engine.shard(0).readKeys() - before)
        .as("one rewrite for all of them")
        .isLessThan(20_000);
  }

  @Test
  void rowsThatGoDuringARewriteLeaveNothingBehind() {
    engine.limitFanOut(16 << 10);
    view("SELECT id, sum(id) OVER (PARTITION BY x ORDER BY id) FROM t");
    int empty = engine.storedRows();
    String[] rows = rows(3000, i -> i % 3);
    engine.insert("t", rows).catchUp().insert("t", "1,0", "1,1", "1,2").step();
    assertThat(engine.isBehind()).isTrue();
    assertThat(engine.delete("t", rows).catchUp().read("v")).containsExactly("1,1", "1,1", "1,1");
    assertThat(engine.delete("t", "1,0", "1,1", "1,2").catchUp().storedRows()).isEqualTo(empty);
  }

  @Test
  void manyCopiesOfARowComeAndGoInSteps() {
    engine.limitFanOut(64 << 10);
    view("SELECT count(*), sum(n) FROM (SELECT row_number() OVER () n FROM t a, t b) r");
    String[] copies = Collections.nCopies(100, "1,1").toArray(String[]::new);
    engine.insert("t", copies).insert("t", copies).step();
    assertThat(engine.isBehind()).isTrue();
    assertThat(engine.insert("t", copies).catchUp().read("v")).containsExactly("90000,4050045000");
    engine.delete("t", copies).step();
    assertThat(engine.isBehind()).isTrue();
    assertThat(engine.delete("t", copies).catchUp().read("v")).containsExactly("10000,50005000");
  }

  @Test
  void narrowRowsThatGetWideResultsAreNotReadTogether() {
    view(
        "SELECT sum(length(w)) FROM (SELECT first_value(repeat('w', x)) OVER (ORDER BY id) w FROM t) r");
    engine.insert("t", rows(100, _ -> 0)).commit().insert("t", "1,4000").catchUp();
    assertThat(engine.insert("t", "51,0").catchUp().read("v")).containsExactly("408000");
    assertThat(engine.shard(0).largestGetBytes()).isLessThan(20_000);
  }

  @Test
  void aNewFormulaAboveAnAggregateKeepsTheWindowBelowIt() {
    String query = "SELECT sum(gap) %s FROM (SELECT x - lag(x) OVER (ORDER BY id) gap FROM e) r";
    view(query.formatted("AS s"));
    engine.insert("e", "1,10", "3,30").commit();
    engine.replace("CREATE OR REPLACE MATERIALIZED VIEW v AS " + query.formatted("* 2 AS s"));
    assertThat(engine.catalog().views().filter(Relation::building))
        .singleElement()
        .satisfies(next -> assertThat(next.inheritance().of(0)).isPresent());
    assertThat(engine.publish().insert("e", "4,35").commit().read("v")).containsExactly("50");
  }

  @Test
  void anUpsertMovesItsRow() {
    view("SELECT id, lag(id) OVER (ORDER BY x) FROM u");
    engine.insert("u", "1,10", "2,20", "3,30").commit().insert("u", "1,25").commit();
    assertThat(engine.read("v")).containsExactly("1,2", "2,NULL", "3,1");
  }

  @Test
  void aSumOutOfRangeFailsReadsForAsLongAsItLasts() {
    view("SELECT id, sum(x) OVER (ORDER BY id) FROM f");
    engine.insert("f", "1,1e308", "2,1e308", "3,-1e308").commit();
    assertThatThrownBy(() -> engine.read("v")).hasMessageContaining("out of range");
    assertThat(engine.delete("f", "1,1e308").commit().read("v")).containsExactly("2,1e+308", "3,0");
  }

  @ParameterizedTest
  @CsvSource({"1 minute, true", "30 days, true", "1 month, false"})
  void onlyLimitsThatCanFallAreSummarized(String offset, boolean rise) {
    engine.create("CREATE TABLE timed (ts timestamptz)");
    view(
        "SELECT count(*) OVER (ORDER BY ts RANGE INTERVAL '%s' PRECEDING) FROM timed"
            .formatted(offset));
    assertThat(
            new ViewGraphs(engine.catalog(), 2)
                .of((Relation.View) engine.relation("v"))
                .nodes()
                .getFirst())
        .isInstanceOfSatisfying(
            OperatorNode.Windowing.class, node -> assertThat(node.limitsRise()).isEqualTo(rise));
  }

  @ParameterizedTest
  @CsvSource({"RANGE -1, negative", "RANGE NULL, null", "ROWS -1, negative"})
  void aBadOffsetFailsTheStatementAndNotEachRow(String offset, String what) {
    assertThatThrownBy(
            () -> view("SELECT sum(x) OVER (ORDER BY id %s PRECEDING) FROM e".formatted(offset)))
        .hasMessageContaining("offset must not be " + what);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "array_agg(x) OVER ()",
        "string_agg(x::text, ',') OVER ()",
        "lag(id, x) OVER (ORDER BY id)",
        "sum(x) OVER (ORDER BY id GROUPS 1 PRECEDING)",
        "first_value(x) OVER (ORDER BY id ROWS 3 PRECEDING EXCLUDE TIES)",
        "max(now()) OVER ()",
        "sum(x) OVER (ORDER BY id::float8 RANGE 'Infinity' PRECEDING)",
        "sum(x) OVER (ORDER BY id ROWS extract(day FROM now())::int PRECEDING)"
      })
  void refuses(String call) {
    assertThatThrownBy(() -> view("SELECT %s FROM t".formatted(call)))
        .isInstanceOfSatisfying(
            SqlException.class,
            e -> assertThat(e.state()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED));
  }
}
