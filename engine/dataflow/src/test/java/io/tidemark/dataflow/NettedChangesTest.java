package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.catalog.Relation;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes that cancel, or belong together, where an operator cuts, queues or spreads them. */
class NettedChangesTest {
  private static final String WIDE = "a reference that is long enough to make its row a wide one";
  private static final String ORDERS =
      """
      CREATE TABLE customers (customer int PRIMARY KEY, discount int);
      CREATE TABLE orders (id int PRIMARY KEY, customer int, amount int, note text);
      """;

  private static String[] rows(int from, int to, IntFunction<String> rest) {
    return IntStream.range(from, to)
        .mapToObj(id -> id + "," + rest.apply(id))
        .toArray(String[]::new);
  }

  private static void assertRight(Engine engine) {
    assertThat(engine.commit().read("v"))
        .isEqualTo(
            Rows.print(new NaiveRel(engine).rows(((Relation.View) engine.relation("v")).plan())));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, note, count(*) n, sum(discount) d, sum(amount) a %s GROUP BY id, note",
        "SELECT id, note, count(*) n, sum(discount) d, sum(amount) a FROM (SELECT DISTINCT * %s) x GROUP BY id, note"
      })
  void aPairThatComesAndGoesInOneEpochIsNeverUnnested(String query) {
    String nights =
        "FROM orders JOIN customers USING (customer), generate_series(1, 20 + amount) night";
    Engine engine = new Engine(4, 1).limitFanOut(40_000).create(ORDERS);
    engine.create("CREATE MATERIALIZED VIEW v AS " + query.formatted(nights));
    engine.insert("customers", rows(0, 100, _ -> "5"));
    engine.insert("orders", rows(0, 300, id -> id % 100 + ",0," + WIDE)).commit();
    engine.delete("customers", rows(0, 100, _ -> "5")).insert("customers", rows(0, 100, _ -> "6"));
    engine.delete("orders", rows(0, 300, id -> id % 100 + ",0," + WIDE));
    engine.insert("orders", rows(0, 300, id -> id % 100 + ",1," + WIDE));
    assertThat(engine.commit().read("v"))
        .containsExactlyInAnyOrder(rows(0, 300, _ -> WIDE + ",21,126,21"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY note ORDER BY amount DESC) p FROM joined) r WHERE p <= 2",
        "SELECT * FROM (SELECT id, note, row_number() OVER (PARTITION BY note ORDER BY amount DESC) p FROM joined) r WHERE p <= 2",
        "SELECT c.customer FROM customers c JOIN joined j ON c.customer = j.id AND c.discount > j.discount - 1"
      })
  void aRowMayMoveToAnotherKeyWhileItsOldOneIsBehind(String query) {
    Engine engine = new Engine(4, 1).limitFanOut(40_000).create(ORDERS);
    engine.create(
        "CREATE MATERIALIZED VIEW joined AS SELECT id, amount, note, discount FROM orders JOIN customers USING (customer)");
    engine.create("CREATE MATERIALIZED VIEW v AS " + query);
    engine.insert("customers", rows(0, 20, id -> Integer.toString(id)));
    engine.insert("orders", rows(1, 9, id -> "0," + id + ",a"));
    engine.insert("orders", rows(100, 140, id -> "19," + id + ",a"));
    engine.insert("orders", rows(1000, 7000, id -> "0," + id + ",b")).commit();
    engine.delete("customers", "0,0").insert("customers", "0,-1").step();
    engine.delete("orders", rows(1, 9, id -> "0," + id + ",a"));
    engine.insert("orders", rows(1, 9, id -> id + "," + id + ",a")).commit();
    assertRight(engine.delete("orders", rows(100, 140, id -> "19," + id + ",a")));
  }

  @ParameterizedTest
  @ValueSource(ints = {1023, 1024, 1100, 1280})
  void theLastOfALongRankingMayChangeWithoutMoving(int limit) {
    Engine engine = new Engine(2, 1).create(Sql.source("offers", "item int, price int"));
    engine.create(
        "CREATE MATERIALIZED VIEW v AS SELECT item, min(price), count(*) FROM offers GROUP BY item ORDER BY 2, 1 LIMIT "
            + limit);
    engine.insert("offers", rows(1, 1500, id -> Integer.toString(id))).commit();
    assertRight(engine.insert("offers", limit + ",5000"));
    assertRight(engine.insert("offers", "1400,5000"));
    Random random = new Random(limit);
    for (int epoch = 0; epoch < 10; epoch++) {
      engine.insert("offers", rows(limit - 20, limit + 20, _ -> "" + random.nextInt(20_000)));
      assertRight(engine);
    }
  }

  @Test
  void equalRowsThatComeAndGoKeepTheirPlaces() {
    Engine engine = new Engine(2, 1).create(Sql.source("offers", "item int, shop int, price int"));
    engine.create(
        "CREATE MATERIALIZED VIEW v AS SELECT shop, item, min(price), count(*) FROM offers GROUP BY shop, item");
    engine.insert("offers", rows(0, 400, _ -> "1,5")).commit();
    engine.replace(
        """
        CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT shop, price FROM (
          SELECT shop, min(price) price, row_number() OVER (PARTITION BY shop ORDER BY min(price)) p
          FROM offers GROUP BY shop, item) r WHERE p <= 60
        """);
    engine.publish().insert("offers", rows(0, 400, _ -> "1,9"));
    assertThat(engine.commit().read("v")).hasSize(60).containsOnly("1,5");
  }

  @Test
  void aTopThatRunsShortWhileItLoadsReadsOnlyWhatItHasGot() {
    for (int seed = 0; seed < 8; seed++) {
      Engine engine = new Engine(2, seed).create("CREATE TABLE t (id int PRIMARY KEY, score int)");
      engine.create("CREATE MATERIALIZED VIEW base AS SELECT id, sum(score) s FROM t GROUP BY id");
      engine.insert("t", rows(0, 600, id -> Integer.toString(id))).commit();
      engine.create("CREATE MATERIALIZED VIEW v AS SELECT * FROM base ORDER BY s DESC LIMIT 3");
      for (int epoch = 0; epoch < 4; epoch++) {
        engine.step();
      }
      assertRight(engine.delete("t", rows(300, 600, id -> Integer.toString(id))));
    }
  }

  @Test
  void aRankingWithOnePlaceNeverGivesItsReadersTwoRows() {
    Engine engine = new Engine(1, 1).limitFanOut(40_000);
    engine.create("CREATE TABLE t (id int PRIMARY KEY, k int, score int)");
    engine.create(
        """
        CREATE MATERIALIZED VIEW v AS SELECT id FROM t JOIN (
          SELECT k, score bound FROM (SELECT *, row_number() OVER (PARTITION BY k ORDER BY score) p FROM t) r
          WHERE p = 1101) b USING (k) WHERE score > bound
        """);
    engine.insert("t", rows(0, 9000, id -> id % 2 + "," + id)).commit();
    for (List<Integer> range : List.of(List.of(0, 4000), List.of(4001, 4100))) {
      engine.delete("t", rows(range.getFirst(), range.getLast(), id -> id % 2 + "," + id));
      engine.insert("t", rows(range.getFirst(), range.getLast(), id -> id % 2 + "," + (id + 9000)));
      assertRight(engine);
    }
  }
}
