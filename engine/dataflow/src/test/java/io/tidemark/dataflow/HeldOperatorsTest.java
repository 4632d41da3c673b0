package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.schedule.Route;
import io.tidemark.dataflow.schedule.StageSchedule;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Any operator can be held, and goes on without history and without rows that have gone. */
class HeldOperatorsTest {
  private static final int SHARDS = 2;

  private static String[] rows(int count, IntFunction<String> row) {
    return IntStream.range(0, count).mapToObj(row).toArray(String[]::new);
  }

  private static List<StageSchedule.Task> tasksOf(Engine engine) {
    return new StageSchedule(engine.catalog(), SHARDS)
        .tasks().stream().filter(task -> task.view().equals(engine.relation("v").id())).toList();
  }

  private static void suspend(Engine engine, ViewFailure failure) {
    engine.adopt(
        engine
            .catalog()
            .suspending(failure.view(), failure.reason(), failure.operator(), failure.canHold()));
  }

  private static void blame(Engine engine, StageSchedule.Task task) {
    suspend(engine, ViewFailure.because(task.culprit(), "it has failed"));
  }

  private static void resumeWithoutHistory(Engine engine) {
    Catalog catalog = engine.replace("ALTER MATERIALIZED VIEW v RESUME").catalog();
    Relation.View next = (Relation.View) catalog.get(catalog.builds().getFirst().id());
    assertThat(next.backfills())
        .as("%s", catalog.heldOperators())
        .doesNotContain(engine.relation("e").id());
    IntStream.range(0, 100).forEach(_ -> engine.step());
    engine.switchToBuilds().catchUp();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k, n FROM t ORDER BY n DESC LIMIT 3",
        "SELECT k, n FROM e ORDER BY n DESC LIMIT 3",
        "SELECT k, sum(n) n FROM t GROUP BY k ORDER BY 2 DESC LIMIT 3",
        "SELECT k, n FROM (SELECT *, row_number() OVER (PARTITION BY k ORDER BY n DESC) r FROM GROUPS) x WHERE r <= 2",
        "SELECT k, n FROM (SELECT *, rank() OVER (PARTITION BY k ORDER BY n DESC) r FROM GROUPS) x WHERE r <= 2"
      })
  void aJoinOfEventsWithATopNKeepsItsTotals(String top) {
    String query =
        "SELECT e.k, e.n + top.n FROM e JOIN (%s) top USING (k)"
            .formatted(
                top.replace("GROUPS", "(SELECT k, n % 23 m, sum(n) n FROM t GROUP BY 1, 2) g"));
    for (int operator = 0; ; operator++) {
      Engine engine =
          new Engine(SHARDS, operator)
              .create(Sql.source("e", "k bigint, n bigint") + "CREATE TABLE t (k bigint, n bigint)")
              .create("CREATE MATERIALIZED VIEW v AS " + query)
              .create("CREATE MATERIALIZED VIEW twin AS " + query)
              .insert("e", rows(7, i -> i + "," + i))
              .insert("t", rows(300, i -> i % 7 + "," + i))
              .commit();
      if (operator == tasksOf(engine).size()) {
        return;
      }
      blame(engine, tasksOf(engine).get(operator));
      engine.insert("e", "1,50").insert("t", "3,1000").step();
      engine.delete("t", rows(200, i -> (100 + i) % 7 + "," + (100 + i))).step();
      resumeWithoutHistory(engine.insert("t", "2,900", "3,800"));
      engine.insert("e", "2,60").delete("t", "3,1000").catchUp();
      assertThat(engine.read("v")).isNotEmpty().isEqualTo(engine.read("twin"));
    }
  }

  @Test
  void whatFailsOnItsWayIntoAHeldOperatorHoldsTheOneBefore() {
    Engine engine =
        new Engine(SHARDS, 1)
            .create(Sql.source("e", "k int, n int"))
            .create(
                "CREATE MATERIALIZED VIEW v AS SELECT s, count(*) FROM (SELECT k, sum(n) s FROM e GROUP BY k) g GROUP BY s");
    blame(engine, tasksOf(engine).getLast());
    StageSchedule schedule = new StageSchedule(engine.catalog(), SHARDS);
    StageSchedule.Task sums = schedule.tasks().get(tasksOf(engine).getFirst().number());
    Route toCounts = schedule.routesFrom(sums).getFirst();
    assertThat(schedule.answeringFor(toCounts).culprit()).isEqualTo(sums.culprit());
    assertThat(schedule.culpritFor(toCounts.task())).isEqualTo(sums.culprit());
  }

  @Test
  void rowsThatAJoinHasBegunToPairAreCancelledByTheirDeletion() {
    String[] hot = rows(4000, i -> "2," + i % 5);
    Supplier<Engine> start =
        () ->
            new Engine(SHARDS, 1)
                .limitFanOut(40_000)
                .create(Sql.source("e", "k int, n int") + "CREATE TABLE t (k int, x int)")
                .create(
                    """
                    CREATE MATERIALIZED VIEW j AS
                      SELECT k, a.x FROM t a JOIN t b USING (k) JOIN t c USING (k) JOIN t d USING (k);
                    CREATE MATERIALIZED VIEW v AS SELECT sum(n + x) FROM e JOIN j USING (k)
                    """)
                .insert("e", rows(12_000, i -> "2," + i))
                .insert("e", "1,10")
                .insert("t", "1,1")
                .commit()
                .insert("t", hot);
    Engine doomed = start.get();
    Engine engine = start.get();
    ViewFailure failure;
    while ((failure = catchThrowableOfType(ViewFailure.class, doomed::step)) == null) {
      engine.step();
    }
    assertThat(engine.isBehind()).isTrue();
    suspend(engine, failure);
    engine.delete("t", hot);
    IntStream.range(0, 10).forEach(_ -> engine.step());
    resumeWithoutHistory(engine);
    assertThat(engine.read("v")).containsExactly("11");
  }

  @Test
  void soAreThoseThatWaitForTheListsOfATopN() {
    String[] wide = rows(40, i -> 10 + i + ",1," + "z".repeat(20_000));
    Engine engine =
        new Engine(SHARDS, 1)
            .create(Sql.source("e", "id int, n int"))
            .create("CREATE TABLE t (id int PRIMARY KEY, k int, note text)")
            .create(
                """
                CREATE MATERIALIZED VIEW v AS SELECT n, note FROM e JOIN
                  (SELECT *, row_number() OVER (PARTITION BY k ORDER BY id) r FROM t) top USING (id) WHERE r <= 50
                """)
            .insert("e", "1,7", "2,8")
            .insert("t", "1,1,a")
            .commit();
    engine.slow("v").insert("t", wide).step();
    blame(engine.slow(), tasksOf(engine).getFirst());
    engine.insert("t", "2,1,b").step();
    engine.delete("t", wide).step();
    long before = engine.parcelBytes();
    resumeWithoutHistory(engine);
    // Only the rows of the slowed step have to be taken back.
    assertThat(engine.parcelBytes() - before).isLessThan(20 * 20_000);
    assertThat(engine.read("v")).containsExactly("7,a", "8,b");
  }

  @Test
  void aTopNWhosePartsAreAllHeldLosesItsDeletedRowsInStepsAndInTurn() {
    String[] early = rows(80, i -> 10 + i + "," + "y".repeat(100_000));
    String[] late = rows(80, i -> 100 + i + "," + "z".repeat(100_000));
    Engine engine =
        new Engine(SHARDS, 1)
            .create(Sql.source("e", "id int") + "CREATE TABLE t (id int, note text)")
            .create(
                """
                CREATE MATERIALIZED VIEW v AS SELECT count(*), max(m) FROM e JOIN
                  (SELECT id, max(note) m FROM t GROUP BY id ORDER BY id DESC LIMIT 1000) top USING (id)
                """)
            .insert("e", "1")
            .insert("t", "1,a")
            .commit();
    blame(engine, first(engine, OperatorNode.Ranking.class));
    engine.insert("t", early).insert("t", late).step();
    blame(engine, first(engine, OperatorNode.PartialTopN.class));
    engine.delete("t", early).delete("t", late).step();
    engine.replace("ALTER MATERIALIZED VIEW v RESUME");
    long before = engine.parcelBytes();
    engine.step();
    assertThat(engine.parcelBytes() - before).isLessThan(6 << 20);
    IntStream.range(0, 30).forEach(_ -> engine.step());
    // Each row is taken back from the threshold and from the ranking, and none has gone further.
    assertThat(engine.parcelBytes() - before).isLessThan(2 * 161 * 100_000);
    assertThat(engine.switchToBuilds().catchUp().read("v")).containsExactly("1,a");
  }

  @ParameterizedTest
  @ValueSource(strings = {"row_number", "rank"})
  void aRankingOfGroupsLosesItsDeletedRowsInStepsAndWithoutRenumberingThem(String ranking) {
    String[] wide = rows(30, i -> 100 + i + ",1," + "z".repeat(300_000));
    Engine engine =
        new Engine(SHARDS, 1)
            .create(Sql.source("e", "id int") + "CREATE TABLE t (id int, k int, note text)")
            .create(
                """
                CREATE MATERIALIZED VIEW v AS SELECT id, r, length(m || e.id) FROM e JOIN
                  (SELECT *, %s() OVER (PARTITION BY k ORDER BY id DESC) r
                   FROM (SELECT id, k, max(note) m FROM t GROUP BY 1, 2) g) top USING (id)
                WHERE r <= 300
                """
                    .formatted(ranking))
            .insert("e", "1", "2", "3")
            .insert("t", "1,1,a", "2,1,b")
            .insert("t", wide)
            .catchUp();
    blame(engine, first(engine, OperatorNode.Ranking.class));
    engine.delete("t", wide).step();
    engine.replace("ALTER MATERIALIZED VIEW v RESUME");
    long before = engine.parcelBytes();
    engine.step();
    assertThat(engine.parcelBytes() - before).isLessThan(3 << 20);
    engine.insert("t", "3,1,ccc").delete("t", "1,1,a");
    IntStream.range(0, 30).forEach(_ -> engine.step());
    assertThat(engine.parcelBytes() - before).isLessThan(2 * 30 * 300_000);
    assertThat(engine.switchToBuilds().catchUp().read("v")).containsExactly("2,2,2", "3,1,4");
  }

  @Test
  void aTopNThatRunsShortTakesInNoRowsThatAreAboutToGo() {
    String[] leaders = rows(1500, i -> i + ",a");
    String[] wide = rows(100, i -> 2000 + i + "," + "z".repeat(100_000));
    Engine engine =
        new Engine(SHARDS, 1)
            .create(Sql.source("e", "id int") + "CREATE TABLE t (id int, note text)")
            .create(
                """
                CREATE MATERIALIZED VIEW v AS SELECT count(*), max(m) FROM e JOIN
                  (SELECT id, max(note) m FROM t GROUP BY id ORDER BY id LIMIT 1000) top USING (id)
                """)
            .insert("e", "5000")
            .insert("t", leaders)
            .insert("t", wide)
            .insert("t", "5000,b")
            .catchUp();
    blame(engine, first(engine, OperatorNode.Ranking.class));
    engine.delete("t", leaders).delete("t", wide).step();
    long before = engine.parcelBytes();
    resumeWithoutHistory(engine);
    assertThat(engine.parcelBytes() - before).isLessThan(1 << 20);
    assertThat(engine.read("v")).containsExactly("1,b");
  }

  @Test
  void anEventThatIsTooLargeToHoldFailsAsARowAndTheTotalsStay() {
    String query =
        IntStream.range(0, 20)
            .mapToObj("length(max(CASE WHEN n > 1 THEN note || %d END))"::formatted)
            .collect(Collectors.joining(" + ", "SELECT count(*), sum(6 / n), ", " l FROM e"));
    Engine engine =
        new Engine(SHARDS, 1)
            .create(Sql.source("e", "n int, note text"))
            .create("CREATE MATERIALIZED VIEW v AS " + query)
            .insert("e", "2,a")
            .commit();
    blame(engine, first(engine, OperatorNode.Grouping.class));
    // The first of these could become as large as the second, but does not.
    String note = "x".repeat(500_000);
    engine.insert("e", "1," + note, "6," + note, "3,b").step();
    resumeWithoutHistory(engine);
    assertThatThrownBy(() -> engine.read("v")).hasMessageContaining("take more than 8 MB");
    engine.replace("CREATE OR REPLACE MATERIALIZED VIEW v WITH (on_error = 'skip') AS " + query);
    Catalog catalog = engine.catalog();
    assertThat(((Relation.View) catalog.get(catalog.builds().getFirst().id())).backfills())
        .isEmpty();
    assertThat(engine.catchUp().switchToBuilds().catchUp().read("v")).containsExactly("3,11,50");
  }

  private static StageSchedule.Task first(Engine engine, Class<? extends OperatorNode> kind) {
    return tasksOf(engine).stream()
        .filter(task -> kind.isInstance(task.node()))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void soAreThoseOfASideThatAJoinSharesWithAnAggregate() {
    String wide = "1," + "z".repeat(2000);
    Engine engine =
        new Engine(SHARDS, 1)
            .limitFanOut(40_000)
            .create(Sql.source("e", "k int, n int") + "CREATE TABLE t (k int, note text)")
            .create(
                """
                CREATE MATERIALIZED VIEW v AS SELECT count(DISTINCT m || n), max(m)
                FROM e JOIN (SELECT k, max(note) m FROM t GROUP BY k) g USING (k)
                """)
            .insert("e", rows(10_000, i -> "1," + i))
            .insert("t", "1,a")
            .catchUp();
    engine.insert("t", wide).step();
    blame(
        engine,
        tasksOf(engine).stream()
            .filter(
                task -> task.node() instanceof OperatorNode.Joining join && join.sharedSide() >= 0)
            .findFirst()
            .orElseThrow());
    engine.delete("t", wide).step();
    long before = engine.parcelBytes();
    resumeWithoutHistory(engine);
    assertThat(engine.parcelBytes() - before).isLessThan(5 << 20);
    assertThat(engine.read("v")).containsExactly("10000,a");
  }
}
