package io.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.SimulatedDisk;
import io.tidemark.query.spill.SpillDisk;
import io.tidemark.types.SqlState;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Joins run in the shards where their keys allow, and otherwise as their inputs' sizes suggest. */
class LargeJoinsTest {
  private static final Database DATABASE =
      Database.onHeap(6)
          .create(
              """
              CREATE TABLE t (id int PRIMARY KEY);
              CREATE MATERIALIZED VIEW buyers AS SELECT id, max(id % 10) AS n FROM t GROUP BY id;
              CREATE MATERIALIZED VIEW shoppers AS SELECT 2::bigint * id AS id, count(*) AS adds FROM t GROUP BY 1;
              CREATE MATERIALIZED VIEW few AS SELECT id % 20 AS id, count(*) FROM t GROUP BY 1;
              CREATE MATERIALIZED VIEW decimals AS SELECT id::numeric AS id, count(*) FROM t GROUP BY 1;
              CREATE MATERIALIZED VIEW shown AS SELECT id::numeric, count(*) FROM t GROUP BY t.id;
              CREATE MATERIALIZED VIEW banded AS SELECT id, id % 2 AS j, count(*) FROM t GROUP BY 1, 2;
              CREATE MATERIALIZED VIEW failing AS SELECT id, 1 / (max(id) - 777) AS q FROM t GROUP BY id;
              """);

  private final Client client = new Client(DATABASE);

  LargeJoinsTest() {
    client.spillTo(new SpillDisk(new SimulatedDisk(1).root()), 1 << 20);
    client.access.copies = _ -> FakeAccess.Copy.NONE;
  }

  @BeforeAll
  static void fill() {
    new Client(DATABASE).write("INSERT INTO t SELECT generate_series(1, 60000)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          SELECT count(*), sum(n), sum(adds) FROM buyers JOIN shoppers USING (id); 30000|120000|30000
          SELECT count(*), count(adds) FROM buyers b LEFT JOIN shoppers s ON b.id = s.id AND n > adds; 60000|24000
          SELECT count(*) FROM shoppers s WHERE NOT EXISTS (SELECT FROM buyers b WHERE b.id = s.id AND n > 0); 36000
          SELECT count(*) FROM buyers JOIN shoppers USING (id) LEFT JOIN few USING (id) WHERE count IS NULL; 29991
          SELECT id FROM buyers JOIN shoppers USING (id) ORDER BY n + adds DESC, id LIMIT 1; 8
          SELECT id FROM buyers JOIN shoppers USING (id) WHERE id + n + adds = 5; 2
          """)
  void rowsThatLieTogetherAreJoinedThere(String sql, String row) {
    assertThat(client.query("EXPLAIN " + sql)).anyMatch(line -> line.endsWith("), in each shard"));
    client.access.cache = null;
    assertThat(client.query(sql)).containsExactly(row);
    assertThat(client.access.answerBytes).isLessThan(1000);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "buyers JOIN decimals USING (id)",
        "shown JOIN decimals USING (id)",
        "banded JOIN buyers USING (id)",
        "buyers a JOIN buyers b ON b.id = 60001 - a.id"
      })
  void equalKeysThatLieApartStillMeet(String join) {
    assertThat(client.query("SELECT count(*) FROM " + join)).containsExactly("60000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"buyers JOIN few", "few JOIN buyers"})
  void theRelationWithFewerRowsLeads(String join) {
    assertThat(client.query("SELECT count(*) FROM %s USING (id)".formatted(join)))
        .containsExactly("19");
    assertThat(client.access.bulkRequests).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT f.id % 2, count(*), sum(b.id), min(b.id) FROM buyers b JOIN few f ON f.id = n GROUP BY 1",
        "SELECT sum(b.id * 1.5 * f.count), count(*) FILTER (WHERE b.id > 7) FROM few f JOIN buyers b ON f.id = n",
        "SELECT f.id, avg(b.id) FROM buyers b LEFT JOIN few f ON f.id = n + 15 GROUP BY 1",
        "SELECT count(*), sum(b.id) FROM buyers b JOIN few f ON f.id = n + 20"
      })
  void aLargeInputIsAddedUpInItsShardsBeforeItMeetsASmallOne(String sql) {
    client.access.cache = null;
    assertThat(client.query(sql))
        .containsExactlyInAnyOrderElementsOf(new Client(DATABASE).query(sql));
    assertThat(client.access.answerBytes).isLessThan(5000);
  }

  @Test
  void manyLookUpsGiveWayToAScan() {
    String sql =
        "SELECT count(*), sum(n) FROM (SELECT id + g * 60000 AS g FROM t, generate_series(0, 3) g) x LEFT JOIN buyers ON id = g";
    assertThat(client.query(sql)).containsExactly("240000|270000");
    assertThat(client.access.bulkRequests).isPositive();
    assertThat(client.access.pointRequests).isLessThan(200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"failing", "(SELECT id, 1 / (id - 777) AS q FROM buyers)"})
  void aJoinThatHasSentRowsGoesOnPastAFailedRowThatItDoesNotNeed(String right) {
    String sql = "SELECT t.id, q FROM t LEFT JOIN %s f ON f.id = %s";
    String spared = sql.formatted(right, "t.id + 1000");
    assertThat(client.query(spared)).hasSize(60_000).isEqualTo(new Client(DATABASE).query(spared));
    assertThat(Client.failureOf(() -> client.query(sql.formatted(right, "60001 - t.id"))))
        .isEqualTo(SqlState.DIVISION_BY_ZERO);
    client.access.deliverAll();
    assertThat(client.memory.usedBytes()).isZero();
  }

  @Test
  void aFailedRowOfTheSmallerSideFailsOnlyAJoinThatAsksForIt() {
    Client own =
        new Client(
            Database.onHeap(6)
                .create(
                    """
                    CREATE TABLE t (id int PRIMARY KEY);
                    CREATE MATERIALIZED VIEW ratios AS SELECT id, 1 / (id - 20000) AS q FROM t;
                    CREATE TABLE wanted (id int PRIMARY KEY, n int);
                    """));
    own.write("INSERT INTO t SELECT generate_series(1, 20000)");
    own.write("INSERT INTO wanted SELECT g, g FROM generate_series(1, 90000) g WHERE g <> 20000");
    own.spillTo(new SpillDisk(new SimulatedDisk(1).root()), 1 << 20);
    String join = " FROM wanted JOIN ratios USING (id) WHERE n + q = 1";

    assertThat(own.query("SELECT id, q" + join)).containsExactly("1|0");
    assertThat(own.query("SELECT DISTINCT id, q" + join)).containsExactly("1|0");
    assertThat(own.query("SELECT id, q" + join + " ORDER BY id")).containsExactly("1|0");
    assertThat(own.query("SELECT 7 UNION ALL SELECT count(*)" + join)).containsExactly("7", "1");
    own.write("INSERT INTO wanted VALUES (20000, 0)");
    assertThat(Client.failureOf(() -> own.query("SELECT id, q" + join)))
        .isEqualTo(SqlState.DIVISION_BY_ZERO);
  }

  @Test
  void aFailedRowThatNoKeyAsksForFailsNoPlan() {
    String sql = "SELECT count(q) FROM t JOIN failing f ON f.id = t.id + %d";
    assertThat(client.query(sql.formatted(1000))).containsExactly("59000");
    assertThat(Client.failureOf(() -> client.query(sql.formatted(1))))
        .isEqualTo(SqlState.DIVISION_BY_ZERO);
    client.access.deliverAll();
    assertThat(client.memory.usedBytes()).isZero();
  }
}
