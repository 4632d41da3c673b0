package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.dataflow.schedule.StageSchedule;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.state.CatchUp;
import io.tidemark.types.SqlException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares views with a naive evaluation at every epoch, while their inputs change at random. */
@Tag("slow")
class RandomViewsTest {
  private static final int EPOCHS = 14;

  /** More than a table needs, which also keeps the naive joins quick. */
  private static final int MAX_VIEW_ROWS = 150;

  private final List<String> relations =
      new ArrayList<>(List.of("events", "keyed", "bag", "upserts"));
  private Random random;
  private RandomQueries queries;
  private Engine engine;
  private int nextKey;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("tidemark.seeds", 100));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void viewsCreatedAtAnyTimeEqualTheirDefinitions(long seed) {
    start(seed);
    engine.create(
        "CREATE MATERIALIZED VIEW doomed WITH (on_error = 'skip') AS " + queries.query(2));
    for (int epoch = 0; epoch < EPOCHS; epoch++) {
      if (epoch < 8 && random.nextBoolean()) {
        engine.create("CREATE MATERIALIZED VIEW v%d AS %s".formatted(epoch, queries.query(2)));
        relations.add("v" + epoch);
      }
      if (epoch == 9) {
        engine.drop("doomed");
      }
      changeInputs(4, 6);
      engine.at(engine.now().plusMillis(500L * random.nextInt(5))).step();
      for (Relation.View view : engine.catalog().views().toList()) {
        if (engine.isBuilt(view.id()) && compareByValue(view) > MAX_VIEW_ROWS) {
          return;
        }
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void viewsThatAreSlowedAtAnyTimeCatchUp(long seed) {
    start(seed);
    for (int epoch = 0; epoch < 3 * EPOCHS; epoch++) {
      if (epoch < 8 && random.nextBoolean()) {
        engine.create("CREATE MATERIALIZED VIEW v%d AS %s".formatted(epoch, queries.query(2)));
        relations.add("v" + epoch);
      }
      engine.slow(relations.stream().filter(_ -> random.nextInt(4) > 0).toArray(String[]::new));
      changeInputs(4, 9);
      engine.at(engine.now().plusMillis(500L * random.nextInt(5))).step();
      if (epoch % 4 == 3) {
        for (Relation.View view : engine.catchUp().catalog().views().toList()) {
          if (compareByValue(view) > MAX_VIEW_ROWS) {
            return;
          }
        }
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void viewsThatFallBehindAtAnyTimeCatchUp(long seed) {
    start(seed);
    for (int epoch = 0; epoch < 3 * EPOCHS; epoch++) {
      if (epoch < 8 && random.nextBoolean()) {
        engine.create("CREATE MATERIALIZED VIEW v%d AS %s".formatted(epoch, queries.query(2)));
        relations.add("v" + epoch);
      }
      paceSomeViews(() -> random.nextInt(4));
      changeInputs(4, 9);
      engine.at(engine.now().plusMillis(500L * random.nextInt(5))).step();
      if (epoch % 6 == 5) {
        paceSomeViews(() -> random.nextInt(1, 30));
        for (Relation.View view : engine.catchUp().catalog().views().toList()) {
          if (compareByValue(view) > MAX_VIEW_ROWS) {
            return;
          }
        }
      }
    }
  }

  private void paceSomeViews(IntSupplier rows) {
    engine.pace(
        engine
            .catalog()
            .views()
            .map(Relation::id)
            .filter(view -> view.value() >= Catalog.FIRST_USER_ID)
            .filter(view -> engine.hasStoredInput(view) || random.nextInt(3) > 0)
            .map(view -> new CatchUp(view, random.nextInt(5) > 0, rows.getAsInt(), List.of()))
            .toList());
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void operatorsThatAreHeldAtAnyTimeCatchUp(long seed) {
    start(seed);
    engine.limitFanOut(400);
    for (int view = 0; view < 3; view++) {
      engine.create("CREATE MATERIALIZED VIEW v%d AS %s".formatted(view, queries.query(2)));
    }
    engine.commit();
    for (int round = 0; round < 5; round++) {
      holdSomeOperators(4, 9);
      for (Relation.View view : engine.catchUp().catalog().views().toList()) {
        if (compareByValue(view) > MAX_VIEW_ROWS) {
          return;
        }
      }
    }
  }

  /** Changes the inputs while operators are held and released again, with or without a backlog. */
  private void holdSomeOperators(int maxInserts, int maxDeletes) {
    Catalog healthy = engine.catalog();
    List<StageSchedule.Task> tasks = new StageSchedule(healthy, engine.shardCount()).tasks();
    for (int epoch = 0; epoch < 5; epoch++) {
      Catalog catalog = healthy;
      for (StageSchedule.Task task : epoch % 2 == 0 ? List.<StageSchedule.Task>of() : tasks) {
        if (task.view().value() >= Catalog.FIRST_USER_ID && random.nextBoolean()) {
          ViewFailure.Culprit culprit = task.culprit();
          catalog = catalog.suspending(culprit.view(), "", culprit.operator(), culprit.canHold());
        }
      }
      engine.adopt(catalog.asVersion(engine.catalog().version() + 1));
      for (int step = random.nextInt(2); step < 2; step++) {
        changeInputs(maxInserts, maxDeletes);
        engine.at(engine.now().plusMillis(500L * random.nextInt(3))).step();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k, count(DISTINCT v) c, sum(DISTINCT v) s, min(v), max(t), count(DISTINCT t) d FROM %s GROUP BY k",
        "SELECT count(DISTINCT n), sum(DISTINCT n), min(n), max(n) FROM %s",
        "SELECT v % 40 AS m, sum(n), avg(v), sum(v * 1e15::float8 / 7) f FROM %s GROUP BY 1",
        "SELECT v % 9 AS m, sum(n * 10) FILTER (WHERE t = 'a'), max(v::float8) FROM %s GROUP BY 1",
        "SELECT k, sum(100 / (v - 7)) FROM %s GROUP BY k",
        "SELECT k, sum(100 / (v - 7)) FILTER (WHERE v <> 7) FROM %s GROUP BY k",
        "SELECT 100 / (v - 7) AS q, count(*) FROM %s GROUP BY 1",
        "SELECT k, 100 / (count(*) % 4) FROM %s GROUP BY k",
        "SELECT max(q) FROM (SELECT k, 100 / (count(*) % 4) AS q FROM %s GROUP BY k) x",
        "SELECT t FROM %s WHERE 100 / (v - 7) > 0",
        "SELECT a.k, count(*), sum(b.n) FROM %s a LEFT JOIN (SELECT * FROM bag WHERE v < 2) b ON a.v % 50 = b.k GROUP BY 1",
        "SELECT k, t FROM %s a WHERE NOT EXISTS (SELECT 1 FROM events e WHERE e.v = a.k + 990)",
        "SELECT t FROM %s a WHERE v IN (SELECT v + 1 FROM events)",
        "SELECT DISTINCT ON (k) k, v FROM %s ORDER BY k, v DESC",
        "SELECT k, t FROM %s EXCEPT ALL SELECT k, t FROM bag WHERE v < 500",
        "SELECT k, count(*) FROM (SELECT k, v % 3 FROM %s INTERSECT ALL SELECT k, v % 2 FROM bag) x GROUP BY k",
        "SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY k ORDER BY m) p FROM (SELECT k, v % 20 m, max(v), count(*) FROM %s GROUP BY 1, 2) g) r WHERE p <= 2",
        "SELECT * FROM (SELECT *, rank() OVER (PARTITION BY k ORDER BY c DESC) p FROM (SELECT k, v % 20 m, count(*) c, sum(v) FROM %s GROUP BY 1, 2) g) r WHERE p <= 2",
        "SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY k ORDER BY c DESC NULLS LAST, m) p FROM (SELECT k, v % 20 m, max(v) c, sum(v) FROM %s GROUP BY 1, 2) g) r WHERE p <= 3",
        "SELECT * FROM (SELECT *, dense_rank() OVER (PARTITION BY k ORDER BY c) p FROM (SELECT k, v % 20 m, min(v % 90) c FROM %s GROUP BY 1, 2) g) r WHERE p <= 3",
        "SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY k ORDER BY t DESC, v) p FROM %s) r WHERE p <= 5",
        "SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY k ORDER BY c DESC, v) p FROM (SELECT k, v, count(*) c FROM %s GROUP BY k, v) g) r WHERE p BETWEEN 2 AND 4",
        "SELECT v, sum(n) AS total FROM %s GROUP BY v ORDER BY total DESC, v LIMIT 3"
      })
  void largeGroupsGiveTheSameTextAndTheSameErrors(String query) {
    for (String input : List.of("events", "bag")) {
      start(query.hashCode());
      engine.create("CREATE MATERIALIZED VIEW v AS " + query.replace("%s", input));
      engine.create("CREATE MATERIALIZED VIEW downstream AS SELECT DISTINCT * FROM v").commit();
      for (int epoch = 0; epoch < 2 * EPOCHS; epoch++) {
        changeInputs(epoch < EPOCHS ? 120 : 0, epoch < EPOCHS ? 30 : 120);
        engine.commit();
        compareByText("v");
        compareByText("downstream");
      }
      engine.slow("v", "downstream");
      for (int epoch = 0; epoch < 6; epoch++) {
        changeInputs(60, 40);
        engine.step();
      }
      engine.catchUp();
      compareByText("v");
      compareByText("downstream");
      engine.slow().limitFanOut(400);
      holdSomeOperators(40, 80);
      engine.catchUp();
      compareByText("v");
      compareByText("downstream");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"bag", "keyed", "upserts", "grouped", "copied", "appended", "listed"})
  void aViewLoadsATableInPartsWhileItChanges(String input) {
    for (int seed = 0; seed < 10; seed++) {
      start(seed);
      engine.create(
          "CREATE MATERIALIZED VIEW grouped AS SELECT v, count(*) AS k FROM bag GROUP BY v HAVING count(*) < 3");
      engine.create("CREATE MATERIALIZED VIEW appended AS SELECT k, v FROM events");
      engine.create(
          "CREATE MATERIALIZED VIEW listed AS SELECT DISTINCT ON (v) v, k FROM events ORDER BY v, k");
      engine.create("CREATE MATERIALIZED VIEW copied AS SELECT k, v FROM bag").commit();
      for (int epoch = 0; epoch < 120; epoch++) {
        changeInputs(8, 6);
        if (epoch == 60) {
          engine.create(
              "CREATE MATERIALIZED VIEW v AS SELECT k, v FROM %1$s UNION ALL SELECT v, k FROM %1$s"
                  .formatted(input));
        }
        engine.step();
      }
      engine.commit();
      compareByText("v");
    }
  }

  private void start(long seed) {
    random = new Random(seed * 7919);
    queries = new RandomQueries(random, relations);
    engine =
        new Engine(1 + random.nextInt(5), seed)
            .create(Sql.source("events", RandomQueries.COLUMNS))
            .create(Sql.upsertSource("upserts", RandomQueries.COLUMNS + ", PRIMARY KEY (k)"))
            .create("CREATE TABLE keyed (%s, PRIMARY KEY (k))".formatted(RandomQueries.COLUMNS))
            .create("CREATE TABLE bag (%s)".formatted(RandomQueries.COLUMNS));
  }

  private void changeInputs(int maxInserts, int maxDeletes) {
    for (String name : List.of("events", "bag")) {
      List<List<String>> rows =
          Stream.generate(() -> queries.row(queries.orNull(Integer.toString(random.nextInt(4)))))
              .limit(random.nextInt(maxInserts + 1))
              .toList();
      engine.change(engine.relation(name), rows, 1);
    }
    deleteSome("bag", random.nextInt(maxDeletes) / 2);
    for (String name : List.of("keyed", "upserts")) {
      List<List<String>> updated = new ArrayList<>(List.of(queries.row(Integer.toString(nextKey))));
      deleteSome(name, 3).stream()
          .skip(random.nextInt(2))
          .forEach(row -> updated.add(queries.row(row.getFirst())));
      engine.change(engine.relation(name), updated, 1);
    }
    nextKey++;
  }

  private List<List<String>> deleteSome(String name, int count) {
    List<List<String>> rows = new ArrayList<>(engine.contents(engine.relation(name).id()));
    Collections.shuffle(rows, random);
    List<List<String>> deleted = rows.subList(0, Math.min(count, rows.size()));
    engine.change(engine.relation(name), deleted, -1);
    return deleted;
  }

  /** Which of 1.0 and 1.00 stands for both is left open by SQL, so scales are ignored here. */
  private int compareByValue(Relation.View view) {
    List<List<String>> expected;
    try {
      expected = new NaiveRel(engine).rows(view.plan());
    } catch (SqlException _) {
      // The view may have got by without the failing value.
      return 0;
    }
    assertThat(withoutScales(engine.rows(view)))
        .as(view.definition().sql())
        .isEqualTo(withoutScales(expected));
    return expected.size();
  }

  private static List<String> withoutScales(List<List<String>> rows) {
    return Rows.print(rows).stream()
        .map(row -> row.replaceAll("(\\.\\d*[1-9])0+,|\\.0+,", "$1,"))
        .sorted()
        .toList();
  }

  private void compareByText(String name) {
    List<String> expected;
    try {
      expected =
          Rows.print(new NaiveRel(engine).rows(((Relation.View) engine.relation(name)).plan()));
    } catch (SqlException error) {
      assertThatThrownBy(() -> engine.read(name))
          .isInstanceOf(SqlException.class)
          .hasMessageContaining(error.getMessage());
      return;
    }
    assertThat(engine.read(name)).isEqualTo(expected);
  }
}
