package io.tidemark.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Defect;
import io.tidemark.plan.catalog.Definition;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.sql.optimize.PlanMeaning;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutdatedPlansTest {
  @Test
  void aPlainViewKeepsItsFunctionAlthoughAReplacementHasPutItAfterACloserOne() {
    OldCluster cluster =
        new OldCluster()
            .under(4)
            .run("CREATE FUNCTION fee(numeric) RETURNS int RETURN 1")
            .run("CREATE VIEW base AS SELECT 1::bigint AS n")
            .run("CREATE VIEW fees AS SELECT fee(n) FROM base")
            .run("CREATE FUNCTION fee(bigint) RETURNS int RETURN 2")
            .run("CREATE OR REPLACE VIEW base AS SELECT 2::bigint AS n");

    assertThat(OutdatedPlans.withOtherCalls(cluster.backup().catalog())).isEmpty();
  }

  @Test
  void aRowNumberIsMarkedOnlyIfItsPlanBreaksTiesInAnotherOrderThanItsTableHas() {
    OldCluster cluster =
        new OldCluster().under(5).run("CREATE TABLE t (k int, price int, shop int, ts int)");
    Map.of("swapped", "shop, price", "straight", "price, shop")
        .forEach((name, columns) ->
            // Release 0.5.0 planned both of these alike.
            cluster.plannedAs(
                name,
                "SELECT %s FROM (SELECT *, row_number() OVER (PARTITION BY k ORDER BY ts) AS n FROM t) r WHERE n = 1"
                    .formatted(columns),
                "SELECT DISTINCT ON (k) %s FROM t ORDER BY k, ts".formatted(columns)));

    assertThat(cluster.doubted()).containsExactly("swapped");
  }

  @Test
  void aKeyForEachCopyOfASubqueryMeansWhatOneKeyDoes() {
    String view =
        """
        CREATE MATERIALIZED VIEW %s AS SELECT count(*) FROM t
        GROUP BY GROUPING SETS ((SELECT max(n) FROM t), ((%s), n))\
        """;
    Catalog catalog =
        new OldCluster()
            .run("CREATE TABLE t (n int)")
            .run(view.formatted("one", "SELECT max(n) FROM t"))
            // Its idle condition keeps this copy apart, as 0.4.0 kept all.
            .run(view.formatted("copies", "SELECT max(n) FROM t WHERE 1 = 1"))
            .run(view.formatted("other", "SELECT min(n) FROM t"))
            .backup()
            .catalog();

    assertThat(meaningOf("one", catalog))
        .isEqualTo(meaningOf("copies", catalog))
        .isNotEqualTo(meaningOf("other", catalog));
  }

  private static PlanMeaning meaningOf(String view, Catalog catalog) {
    return PlanMeaning.of(((Relation.View) catalog.find(view).orElseThrow()).plan(), catalog);
  }

  private static OldCluster widened(String views) {
    OldCluster cluster =
        new OldCluster()
            .under(4)
            .run("CREATE FUNCTION fee(int) RETURNS int RETURN 1")
            .run("CREATE FUNCTION fee(bigint) RETURNS bigint RETURN 2")
            .run("CREATE FUNCTION fee(numeric) RETURNS numeric RETURN 3")
            .run("CREATE TABLE t (n int)")
            .run("CREATE MATERIALIZED VIEW base AS SELECT n FROM t");
    Splitter.on(';').split(views).forEach(cluster::run);
    return cluster.runWithout(
        "fee(bigint)", "CREATE OR REPLACE MATERIALIZED VIEW base AS SELECT n::bigint FROM t");
  }

  @Test
  void plainViewsChooseAnewForArgumentsThatHaveBecomeWider() {
    OldCluster cluster =
        widened(
            """
            CREATE VIEW fees AS SELECT fee(n) AS a, fee(1.5) AS b FROM base;
            CREATE VIEW above AS SELECT fee(a) AS a FROM fees;
            CREATE VIEW copy AS SELECT a FROM above;
            CREATE MATERIALIZED VIEW kept AS SELECT b FROM fees\
            """);
    Catalog old = cluster.backup().catalog();
    Catalog repaired = Definition.replaceAll(OutdatedPlans.withOtherCalls(old), old);

    for (String view : List.of("fees", "above", "copy")) {
      assertThat(typeOfFirstColumn(view, old)).isEqualTo(SqlType.NUMERIC);
      assertThat(typeOfFirstColumn(view, repaired)).isEqualTo(SqlType.BIGINT);
    }
  }

  private static SqlType typeOfFirstColumn(String view, Catalog catalog) {
    return catalog.find(view).orElseThrow().columns().getFirst().type();
  }

  @Test
  void aWiderArgumentIsNoticedAlthoughItsOverloadHasBeenReplacedSince() {
    OldCluster cluster =
        widened("CREATE MATERIALIZED VIEW fees AS SELECT fee(n) AS a, fee(1.5) AS b FROM base")
            .run("CREATE OR REPLACE FUNCTION fee(bigint) RETURNS bigint RETURN 4");

    assertThat(cluster.laterDefectsOf("fees")).contains(Defect.OTHER_MEANING);
  }

  @Test
  void aTextIsMarkedOnlyIfAnAliasHadTakenANameWithASchema() {
    String query =
        "AS SELECT id FROM orders WHERE EXISTS (SELECT FROM done AS %s WHERE id = public.orders.id)";
    OldCluster cluster =
        new OldCluster()
            .under(6)
            .run("CREATE TABLE orders (id int)")
            .run("CREATE TABLE done (id int)")
            .run("CREATE MATERIALIZED VIEW taken " + query.formatted("orders"))
            .run("CREATE VIEW plain " + query.formatted("orders"))
            .run("CREATE MATERIALIZED VIEW above AS SELECT count(*) FROM plain")
            .run("CREATE MATERIALIZED VIEW apart " + query.formatted("d"));

    assertThat(OldCluster.spoiledIn(cluster.judged())).containsExactly("taken", "plain", "above");
  }

  @Test
  void aPlainViewIsMarkedIfTheOverloadThatFitsHasBeenReplacedSince() {
    OldCluster cluster =
        widened(
                """
                CREATE VIEW fees AS SELECT fee(n) AS a FROM base;
                CREATE VIEW fixed AS SELECT fee(1.5) AS b FROM base;
                CREATE MATERIALIZED VIEW total AS SELECT count(a) FROM fees\
                """)
            .run("CREATE OR REPLACE FUNCTION fee(bigint) RETURNS bigint RETURN 4")
            .under(5);
    Catalog marked = cluster.judged();

    assertThat(OldCluster.spoiledIn(marked)).containsExactly("fees");
    for (String query : List.of("TABLE fees", "TABLE total", "INSERT INTO t SELECT a FROM fees")) {
      assertThatThrownBy(() -> OldCluster.checkRead(query, marked))
          .hasMessageContaining("ALTER VIEW public.fees ACCEPT STATE");
    }
    OldCluster.checkRead("TABLE fixed", marked);
    OldCluster.checkRead("TABLE total", OldCluster.after("ALTER VIEW fees ACCEPT STATE", marked));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE FUNCTION tax(x int) RETURNS int RETURN x + 1; VIEW AS SELECT tax(n) FROM t",
        "CREATE OR REPLACE FUNCTION fee(x int) RETURNS int RETURN x + 2; VIEW AS SELECT fee(n) FROM t"
      })
  void aViewThatIsBeingBuiltIsJudgedWithTheRestOfItsTransaction(String script) {
    OldCluster cluster =
        new OldCluster()
            .under(4)
            .run("CREATE TABLE t (n int)")
            .run("CREATE FUNCTION fee(x int) RETURNS int RETURN x")
            .stage(script.replace("VIEW AS", "CREATE MATERIALIZED VIEW v AS"));

    assertThat(cluster.upgraded().builds()).hasSize(1);
    assertThat(cluster.doubted()).isEmpty();
  }
}
