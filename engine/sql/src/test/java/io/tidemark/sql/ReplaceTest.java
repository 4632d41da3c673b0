package io.tidemark.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidemark.plan.SortKey;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.catalog.ViewPurpose;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplaceTest {
  private final FakeDatabase database =
      new FakeDatabase(
          """
          create table t (a int, b int);
          insert into t values (1, 10), (2, 20);
          create materialized view v as select a, b from t;
          """);

  @Test
  void dependentsKeepTheirColumnsWhenTheViewGainsAndReordersSome() {
    run("create view star as select * from v");
    run("create materialized view pair (x, y) as select * from star");
    run(
        "create materialized view joined as select * from v natural join (select 1 as a, 5 as c) o");
    run("create or replace materialized view v as select 7 as c, b * 1.5 as b, a from t");

    assertThat(rows("select * from v")).containsExactly("7 15.0 1", "7 30.0 2");
    assertThat(rows("select * from star")).containsExactly("1 15.0", "2 30.0");
    assertThat(rows("select y, x from pair")).containsExactly("15.0 1", "30.0 2");
    assertThat(rows("select * from joined")).containsExactly("1 15.0 5");
  }

  @Test
  void aColumnThatNoDependentNeedsMayGo() {
    run("create view second as select x.q from v as x (p, q)");
    run("create or replace materialized view v as select b from t");
    run("create or replace materialized view v as select b + 1 as b from t");

    assertThat(rows("select * from second where q > 11")).containsExactly("21");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "create materialized view d as select b from v",
        "create materialized view d as select * from v",
        "create view d as select count(*) from v group by b",
        "create view d as select count(*) from (select distinct b from v) x",
        "create view d as select a from v order by b limit 1",
        "create view d as select t.a from t join v using (b)",
        "create view d as select a from t where exists (select from v where b = 10)",
        "create view d as select a + 1 from v",
        "create index d on v (b)"
      })
  void theErrorNamesTheDependentThatWouldNotFit(String dependent) {
    run(dependent);
    String type = dependent.contains("a + 1") ? "text" : "int";

    SqlException error =
        error("create or replace materialized view v as select a::%s from t".formatted(type));
    assertThat(error.state()).isEqualTo(SqlState.DEPENDENT_OBJECTS_STILL_EXIST);
    assertThat(error).hasMessageContaining("\"d\" would no longer fit");
  }

  @Test
  void indexesKeepTheirNamesAndFollowTheirColumns() {
    run("create index v_b_idx on t (a)");
    run("create index on v (b desc)");
    run("create or replace materialized view v as select b from t");

    Relation.View index = (Relation.View) database.relation("v_b_idx1");
    assertThat(index.purpose())
        .isEqualTo(new ViewPurpose.Index(List.of(new SortKey(0, true, true))));
    assertThat(index.reads()).containsExactly(database.relation("v").id());
    assertThat(error("table v_b_idx1").state()).isEqualTo(SqlState.WRONG_OBJECT_TYPE);
  }

  @Test
  void aViewCannotComeToReadItself() {
    run("create view w as table v");

    assertThat(error("create or replace materialized view v as table w").state())
        .isEqualTo(SqlState.INVALID_OBJECT_DEFINITION);
    assertThat(error("create or replace view w as table w").state())
        .isEqualTo(SqlState.INVALID_OBJECT_DEFINITION);
  }

  @Test
  void aPlainViewMayOnlyGainColumnsAndRebuildsWhatReadsIt() {
    run("create view w as select a from t");
    run("create materialized view total as select sum(a) from w");
    assertThat(error("create or replace view w as select b from t").state())
        .isEqualTo(SqlState.INVALID_TABLE_DEFINITION);
    assertThat(error("create or replace view v as table t").state())
        .isEqualTo(SqlState.WRONG_OBJECT_TYPE);

    run("create or replace view w as select b as a, a as b from t");
    assertThat(rows("table total")).containsExactly("30");
  }

  @Test
  void aPlainViewSeesNeitherTheCommonTablesNorTheColumnsOfItsReader() {
    run("create view w as select a from t order by a desc");

    assertThat(rows("with t as (select 5 as a) select * from w")).containsExactly("2", "1");
  }

  @Test
  void aPlainViewHasNoRowsToCopyOrIndex() {
    run("create view w as table t");

    assertThat(error("copy w to stdout").state()).isEqualTo(SqlState.WRONG_OBJECT_TYPE);
    assertThat(error("create index on w (a)").state()).isEqualTo(SqlState.WRONG_OBJECT_TYPE);
  }

  @Test
  void aPlainViewOverASourceServesOnlyMaterializedViews() {
    run("create source s (a int) with (connector = 'kafka')");
    run("create view positive as select a from s where a > 0");
    run("create materialized view m as select count(*) from positive");

    assertThat(error("table positive")).hasMessageContaining("create a materialized view");
  }

  private void run(String sql) {
    database.apply(database.statement(sql));
  }

  private List<String> rows(String sql) {
    return database.rows((Statement.Query) database.statement(sql)).stream()
        .map(row -> String.join(" ", row))
        .toList();
  }

  private SqlException error(String sql) {
    return catchThrowableOfType(SqlException.class, () -> database.statement(sql));
  }
}
