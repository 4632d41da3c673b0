package io.tidemark.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OptimizerTest {
  private final FakeDatabase database = new FakeDatabase(Resources.text("tables.sql"));

  @Test
  void joinsAreOrderedToAvoidACrossProduct() {
    assertThat(database.plan("select 1 from t, v, u where t.a = u.a and u.a = v.a"))
        .containsSubsequence("scan t", "scan u", "scan v")
        .doesNotContain("join [] = []");
  }

  @Test
  void aListOfKeysReachesTheRightOfALeftJoin() {
    assertThat(database.plan("select v.b from t left join v using (a) where a in (1, 2)"))
        .containsSubsequence(
            "filter = any(#0, {1,2})", "scan t", "filter = any(#0, {1,2})", "scan v");
  }

  @Test
  void aKeyReachesACorrelatedAggregateWithoutASecondScan() {
    assertThat(database.plan("select (select sum(b) from v where v.a = t.a) from t where a = $1"))
        .containsOnlyOnce("scan t")
        .containsSubsequence("LEFT join", "scan t", "aggregate [0]", "=(#0, $1)", "scan v");
  }

  @Test
  void aFilterOnTheRightMakesALeftJoinInner() {
    assertThat(database.plan("select 1 from t left join v on t.a = v.a where v.b > 0"))
        .contains("INNER join [0] = [0]");
  }

  @Test
  void projectionsMergeAndUnusedAggregatesGo() {
    assertThat(
            database.plan(
                "select n + 1 from (select a, sum(b) * 2 as n, max(c) from t group by a) s where a = 1 + 1"))
        .isEqualTo(
            """
            project +(*(#1, 2), 1)
              aggregate [0] [SUM(#1)]
                project #0, #1
                  filter =(#0, 2)
                    scan t
            """);
  }

  @Test
  void foldingLeavesAnErrorForTheRowsThatReachIt() {
    assertThat(database.plan("select case when a > 9 then 1 / 0 else 2 * 3 end from t"))
        .startsWith("project case(>(#0, 9); /(1, 0); 6)");
  }

  @Test
  void sessionFunctionsAreNotFolded() {
    assertThat(
            database.plan("select now(), user, pg_catalog.version(), wait_for_offset('s', 0, 7)"))
        .isEqualTo("values [now(), current_user(), version(), wait_for_offset(s, 0, 7)]\n");
  }

  @Test
  void aViewDropsAnOrderWithoutALimit() {
    assertThat(database.plan("create materialized view x as select * from t order by a + b"))
        .isEqualTo("scan t\n");
  }
}
