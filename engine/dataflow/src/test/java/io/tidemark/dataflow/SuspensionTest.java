package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidemark.plan.Relation;
import java.util.Collections;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
