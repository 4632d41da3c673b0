package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidemark.dataflow.schedule.StageSchedule;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.types.RelationId;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The operators of a suspended view that do not depend on the failed one keep their totals. */
class SuspensionTest {
  private static final String FUNNEL =
      """
      MATERIALIZED VIEW v AS SELECT revenue, paths FROM (SELECT sum(n) revenue FROM orders) r,
        (SELECT count(*) paths FROM e a JOIN e b USING (k) JOIN e c USING (k) JOIN e d USING (k) JOIN e f USING (k) %s) p
      """;
  private static final String ABOVE =
      "CREATE MATERIALIZED VIEW above AS SELECT revenue, c FROM v, (SELECT count(*) c FROM orders) o";

  private final Engine engine = start();

  private static Engine start() {
    return new Engine(2, 1)
        .create(Sql.source("orders", "n bigint") + Sql.source("e", "k bigint"))
        .create("CREATE " + FUNNEL.formatted(""))
        .create(ABOVE)
        .insert("orders", "1000")
        .commit();
  }

  private void suspend() {
    suspend(engine, start());
  }

  /** Learns from another engine which operator overflows, since the first cannot roll back. */
  private static void suspend(Engine engine, Engine doomed) {
    doomed.insert("e", Collections.nCopies(20_000, "0").toArray(String[]::new));
    ViewFailure failure = catchThrowableOfType(ViewFailure.class, doomed::commit);
    engine.adopt(engine.catalog().suspending(failure.view(), failure.reason(), failure.operator()));
  }

  private Relation.View view(String name) {
    return (Relation.View) engine.relation(name);
  }

  @Test
  void aReplacementKeepsTheTotalsBesideTheFailureAndThoseOfTheViewsAbove() {
    suspend();
    engine.insert("e", Collections.nCopies(20_000, "0").toArray(String[]::new));
    engine.insert("e", "1").insert("orders", "50").commit();
    engine.replace("CREATE OR REPLACE " + FUNNEL.formatted("WHERE k <> 0")).publish();
    assertThat(view("v").backfills()).containsExactly(engine.relation("e").id());
    assertThat(view("above").backfills()).containsExactly(view("v").id());
    assertThat(engine.insert("orders", "1").commit().read("v")).containsExactly("1051,1");
    assertThat(engine.read("above")).containsExactly("1051,3");
  }

  @Test
  void resumingKeepsThemTooAndCatchesUpWithTheRest() {
    suspend();
    engine.insert("e", "1", "1").insert("orders", "50").commit();
    engine.replace("ALTER MATERIALIZED VIEW v RESUME").publish();
    assertThat(view("v").backfills()).containsExactly(engine.relation("e").id());
    assertThat(engine.commit().read("v")).containsExactly("1050,32");
  }

  @ParameterizedTest
  @CsvSource({"LEFT, joined", "INNER, joined", "LEFT, paths", "INNER, paths"})
  void anAggregateThatIsJoinedOnItsKeyWithAStoppedOneKeepsItsTotals(String kind, String failing) {
    String paths =
        "SELECT k, count(*) c FROM e a JOIN e b USING (k) JOIN e c USING (k) JOIN e d USING (k)"
            + " JOIN e f USING (k) GROUP BY k";
    boolean apart = failing.equals("paths");
    Supplier<Engine> start =
        () -> {
          Engine fresh =
              new Engine(2, 1)
                  .create(Sql.source("orders", "k bigint, n bigint") + "CREATE TABLE e (k bigint)");
          if (apart) {
            fresh.create("CREATE MATERIALIZED VIEW paths AS " + paths);
          }
          return fresh
              .create(
                  """
                  CREATE MATERIALIZED VIEW joined AS SELECT r.k, revenue, c
                  FROM (SELECT k, sum(n) revenue FROM orders GROUP BY k) r %s JOIN (%s) p ON p.k = r.k
                  """
                      .formatted(kind, apart ? "SELECT k, max(c) c FROM paths GROUP BY k" : paths))
              .insert("orders", "1,1000")
              .insert("e", "1")
              .commit();
        };
    Engine shop = start.get();
    suspend(shop, start.get());
    shop.insert("e", "1", "2").insert("orders", "1,50", "2,7").commit();

    shop.replace("ALTER MATERIALIZED VIEW " + failing + " RESUME").publish();

    assertThat(((Relation.View) shop.relation("joined")).backfills())
        .doesNotContain(shop.relation("orders").id());
    assertThat(shop.commit().read("joined")).containsExactly("1,1050,32", "2,7,1");
    assertThat(shop.insert("e", "2").insert("orders", "1,1").commit().read("joined"))
        .containsExactly("1,1051,32", "2,7,32");
  }

  /** Holds each operator in turn, in the middle of its input, and resumes without any history. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k, sum(n) FROM orders GROUP BY k",
        "SELECT k, n FROM orders",
        "SELECT k, n FROM orders ORDER BY n DESC LIMIT 2000",
        "SELECT DISTINCT ON (k) k, n FROM orders ORDER BY k, n DESC",
        "SELECT k, count(DISTINCT n) FROM orders WHERE to_timestamp(n) > now() GROUP BY k",
        "SELECT k, n FROM orders WHERE n > (SELECT avg(n) FROM orders)",
        "SELECT o.k, sum(o.n * t.n) FROM orders o JOIN t ON t.k = o.k WHERE o.n <> t.n GROUP BY 1",
        "SELECT k, n + c FROM orders JOIN (SELECT k, count(*) c FROM t GROUP BY k) g USING (k)",
        "SELECT k, s + c FROM (SELECT k, count(*) c FROM orders JOIN t USING (k) WHERE t.n <> orders.n GROUP BY k) l"
            + " FULL JOIN (SELECT k, sum(n) s FROM orders GROUP BY k) r USING (k)"
      })
  void aHeldOperatorGoesOnFromWhereItStopped(String query) {
    for (int operator = 0; ; operator++) {
      Engine shop =
          new Engine(2, operator)
              .create(
                  Sql.source("orders", "k bigint, n bigint")
                      + "CREATE TABLE t (k bigint, n bigint)")
              .create("CREATE MATERIALIZED VIEW v (k, n) AS " + query)
              .create(
                  "CREATE MATERIALIZED VIEW above AS SELECT v.n, count(*) FROM v JOIN orders USING (k) GROUP BY 1")
              .create("CREATE MATERIALIZED VIEW twin (k, n) AS " + query)
              .create(
                  "CREATE MATERIALIZED VIEW beside AS SELECT v.n, count(*) FROM twin v JOIN orders USING (k) GROUP BY 1")
              .insert("orders", "1,1000", "2,20")
              .insert("t", "1,2", "2,3")
              .commit();
      RelationId id = shop.relation("v").id();
      List<StageSchedule.Task> tasks =
          new StageSchedule(shop.catalog(), 2)
              .tasks().stream().filter(task -> task.view().equals(id)).toList();
      if (operator == tasks.size()) {
        return;
      }
      if (!tasks.get(operator).culprit().canHold()) {
        continue;
      }
      shop.adopt(shop.catalog().suspending(id, "it has failed", operator + 1, true));
      shop.insert("orders", "1,50", "3,2000").insert("t", "3,5", "1,9").step();
      shop.insert("orders", "2,7").delete("t", "1,2", "3,5").at(Instant.ofEpochSecond(30)).step();
      shop.replace("ALTER MATERIALIZED VIEW v RESUME")
          .insert("orders", "2,900")
          .catchUp()
          .publish();
      for (String name : List.of("v", "above")) {
        assertThat(((Relation.View) shop.relation(name)).backfills())
            .doesNotContain(shop.relation("orders").id());
      }
      shop.insert("orders", "1,60").insert("t", "2,4").catchUp();
      assertThat(shop.read("v")).isNotEmpty().isEqualTo(shop.read("twin"));
      assertThat(shop.read("above")).isEqualTo(shop.read("beside"));
    }
  }

  private static final String PATHS =
      "(SELECT k, count(*) c FROM t a JOIN t b USING (k) JOIN t c USING (k) JOIN t d USING (k) JOIN t f USING (k) GROUP BY k) p";

  /** Has some rows overflow each join of the views, and deletes them again. */
  private static Engine overflowing(String views, boolean holds) {
    Supplier<Engine> start =
        () ->
            new Engine(2, 1)
                .create(Sql.source("orders", "k bigint, n bigint") + "CREATE TABLE t (k bigint)")
                .create(views.replace("PATHS", PATHS))
                .insert("orders", "1,1000")
                .insert("t", "1")
                .commit();
    String[] hot = Collections.nCopies(7000, "0").toArray(String[]::new);
    Catalog catalog = start.get().catalog();
    while (true) {
      Engine shop = start.get().adopt(catalog).insert("t", hot);
      ViewFailure failure = catchThrowableOfType(ViewFailure.class, shop::step);
      if (failure == null) {
        shop.delete("t", hot).insert("orders", "1,200").step();
        return shop;
      }
      catalog =
          catalog.suspending(
              failure.view(), failure.reason(), failure.operator(), holds && failure.canHold());
    }
  }

  private static void resumeWithoutHistory(Engine shop, String view, String above) {
    shop.replace("ALTER MATERIALIZED VIEW %s RESUME".formatted(view));
    IntStream.range(0, 20).forEach(_ -> shop.step());
    shop.switchToBuilds();
    assertThat(((Relation.View) shop.relation(above)).backfills())
        .doesNotContain(shop.relation("orders").id());
  }

  @ParameterizedTest
  @ValueSource(strings = {"SUMS LEFT JOIN PATHS", "PATHS LEFT JOIN SUMS", "SUMS FULL JOIN PATHS"})
  void rowsThatHaveComeAndGoneNeverReachAHeldJoin(String join) {
    Engine shop =
        overflowing(
            "CREATE MATERIALIZED VIEW v AS SELECT x::bigint, c FROM %s USING (k)"
                .formatted(join.replace("SUMS", "(SELECT k, avg(n) x FROM orders GROUP BY k) r")),
            true);
    resumeWithoutHistory(shop, "v", "v");
    assertThat(shop.insert("t", "1").commit().read("v")).containsExactly("600,32");
  }

  @ParameterizedTest
  @ValueSource(strings = {"LEFT", "INNER"})
  void aReplacementThatMendsTheLeftAggregateKeepsTheRightOne(String kind) {
    String view =
        "MATERIALIZED VIEW v AS SELECT k, x::bigint, c FROM PATHS %s JOIN (SELECT k, avg(n) x FROM orders GROUP BY k) r USING (k)"
            .formatted(kind);
    Engine shop = overflowing("CREATE " + view, true);
    shop.insert("orders", "NULL,5", "2,7", "3,9").insert("t", "2");
    for (String rows : List.of("f.k <> 0", "f.k > 0")) {
      shop.replace(
          "CREATE OR REPLACE "
              + view.replace("PATHS", PATHS.replace("GROUP", "WHERE " + rows + " GROUP")));
      IntStream.range(0, 20).forEach(_ -> shop.step());
      assertThat(((Relation.View) shop.switchToBuilds().relation("v")).backfills())
          .doesNotContain(shop.relation("orders").id());
      assertThat(shop.commit().read("v")).containsExactly("1,600,1", "2,7,1");
    }
    shop.delete("t", "1").insert("t", "3", "3").insert("orders", "2,9");
    assertThat(shop.commit().read("v")).containsExactly("2,8,1", "3,9,32");
  }

  @Test
  void aNewFormulaKeepsAHeldJoinButTheSameTextBuildsItAgain() {
    String view =
        "MATERIALIZED VIEW v AS SELECT k, c %s FROM (SELECT k, sum(n * c) c FROM orders JOIN PATHS USING (k) GROUP BY k) s";
    Engine shop = overflowing("CREATE " + view.formatted(""), true);
    shop.replace("CREATE OR REPLACE " + view.formatted("+ 1 AS c").replace("PATHS", PATHS));
    IntStream.range(0, 20).forEach(_ -> shop.step());
    assertThat(((Relation.View) shop.switchToBuilds().relation("v")).backfills()).isEmpty();
    assertThat(shop.commit().read("v")).containsExactly("1,1201");

    Engine other = overflowing("CREATE " + view.formatted(""), true);
    other
        .replace("CREATE OR REPLACE " + view.formatted("").replace("PATHS", PATHS))
        .switchToBuilds();
    assertThat(((Relation.View) other.relation("v")).backfills())
        .contains(other.relation("t").id());
  }

  @ParameterizedTest
  @ValueSource(strings = {"avg(n)", "sum(n) / 2", "max(n) - 400"})
  void aReplacementKeepsTheAggregatesThatAreJoinedWithStoppedOnes(String formula) {
    String joined =
        "SELECT x::bigint, c FROM (SELECT k, %s x FROM orders GROUP BY k) r LEFT JOIN PATHS USING (k)";
    String view =
        "MATERIALIZED VIEW v AS "
            + joined.formatted(formula)
            + " UNION ALL "
            + joined.formatted("min(n)");
    Engine shop = overflowing("CREATE " + view, false);
    for (String rows : List.of("f.k <> 0", "f.k > 0")) {
      shop.replace(
              "CREATE OR REPLACE "
                  + view.replace("PATHS", PATHS.replace("GROUP", "WHERE " + rows + " GROUP")))
          .publish();
      assertThat(((Relation.View) shop.relation("v")).backfills())
          .doesNotContain(shop.relation("orders").id());
      assertThat(shop.commit().read("v")).containsExactly("200,1", "600,1");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void twoViewsWithOneAboveAreResumedInTurn(boolean holds) {
    Engine shop =
        overflowing(
            """
            CREATE MATERIALIZED VIEW a AS SELECT c FROM PATHS;
            CREATE MATERIALIZED VIEW b AS SELECT c FROM PATHS;
            CREATE MATERIALIZED VIEW report AS SELECT s, a.c + b.c c FROM (SELECT sum(n) s FROM orders) r, a, b
            """,
            holds);
    resumeWithoutHistory(shop, "a", "report");
    assertThat(shop.catalog().suspended())
        .containsOnlyKeys(shop.relation("b").id(), shop.relation("report").id());
    resumeWithoutHistory(shop.insert("t", "1"), "b", "report");
    assertThat(shop.catalog().suspended()).isEmpty();
    assertThat(shop.commit().read("report")).containsExactly("1200,64");
  }

  @Test
  void aViewThatIsBuiltAgainRemembersThatItHasDiscarded() {
    String script =
        "MATERIALIZED VIEW v WITH (history = 'discard') AS SELECT s, c FROM (SELECT sum(n) s FROM orders) r, PATHS";
    Engine shop = overflowing("CREATE " + script, false);
    String again = "CREATE OR REPLACE " + script.replace("PATHS", PATHS);
    shop.replace(again.replace("WITH (history = 'discard')", "")).publish();
    assertThat(shop.replace(again).catalog().builds()).isEmpty();
  }

  private static Engine crossJoinInUse(String input) {
    Engine shop =
        new Engine(1, 1)
            .create(input)
            .create("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t a, t b WHERE a.k <> b.k")
            .commit();
    return shop.adopt(shop.catalog().updating(shop.relation("v").hidden(false)));
  }

  private static Engine insertTooMany(Engine shop) {
    return shop.insert(
        "t", IntStream.range(0, 17_000).mapToObj(Integer::toString).toArray(String[]::new));
  }

  @Test
  void aJoinWithTooManyPairsIsHeldOnceItsViewIsInUse() {
    Engine shop = insertTooMany(crossJoinInUse("CREATE TABLE t (k bigint)"));
    ViewFailure failure = catchThrowableOfType(ViewFailure.class, shop::step);
    assertThat(failure).hasMessageContaining("250 million pairs").matches(ViewFailure::canHold);
  }

  @Test
  void aResumedJoinPutsOffAnyNumberOfPairs() {
    String source = Sql.source("t", "k bigint");
    ViewFailure failure =
        catchThrowableOfType(ViewFailure.class, insertTooMany(crossJoinInUse(source))::step);
    Engine shop = crossJoinInUse(source);
    shop.adopt(
        shop.catalog().suspending(failure.view(), failure.reason(), failure.operator(), true));
    insertTooMany(shop).step();
    // With new input, the join takes all that has waited at once.
    insertTooMany(shop.replace("ALTER MATERIALIZED VIEW v RESUME"));
    assertThatCode(() -> IntStream.range(0, 5).forEach(_ -> shop.step()))
        .doesNotThrowAnyException();
  }

  @Test
  void aViewThatLooksUpTheGroupsOfASuspendedOneStopsNoOther() {
    engine
        .create("CREATE MATERIALIZED VIEW counts AS SELECT k, count(*) AS c FROM e GROUP BY k")
        .create("CREATE MATERIALIZED VIEW joined AS SELECT n, c FROM orders JOIN counts ON k = n")
        .commit();
    engine.adopt(engine.catalog().suspending(view("counts").id(), "it is broken"));
    assertThat(engine.insert("orders", "50").commit().read("above")).containsExactly("1050,2");
  }

  @Test
  void aViewThatIsStoppedAsAWholeKeepsNothing() {
    suspend();
    engine.adopt(engine.catalog().suspending(view("v").id(), "it is broken"));
    engine.insert("orders", "50").commit();
    engine.replace("ALTER MATERIALIZED VIEW v RESUME").publish();
    assertThat(view("v").inheritance()).isNull();
    assertThat(engine.commit().read("above")).containsExactly("1050,2");
  }

  @Test
  void aBuildFailsIfWhatItWasToKeepHasStoppedMeanwhile() {
    suspend();
    engine.replace("ALTER MATERIALIZED VIEW v RESUME");
    engine.adopt(engine.catalog().suspending(view("v").id(), "so is its sum", 1));
    assertThatThrownBy(engine::step).hasMessageContaining("has been suspended");
  }
}
