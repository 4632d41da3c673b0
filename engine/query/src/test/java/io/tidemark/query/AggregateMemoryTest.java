package io.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.SimulatedDisk;
import io.tidemark.query.spill.SpillDisk;
import io.tidemark.types.SqlState;
import org.junit.jupiter.api.Test;

/** Aggregates are charged for what they really hold, before they allocate it. */
class AggregateMemoryTest {
  private static final int MEGABYTE = 1 << 20;
  private static final String COUNT_OF_TEXTS =
      "SELECT count(DISTINCT (a * 500 + b / 2)::text) FROM generate_series(1, %d) a, generate_series(0, 999) b";

  private final Client client =
      new Client(
          Database.onHeap(2)
              .create(
                  """
                  CREATE TABLE items (id int PRIMARY KEY);
                  CREATE TABLE copies (id int PRIMARY KEY);
                  CREATE MATERIALIZED VIEW offers AS SELECT items.id FROM items, copies
                  """));

  @Test
  void aCollectionCountsEveryCopyOfARepeatedRow() {
    client.write("INSERT INTO items VALUES (1), (2)");
    client.write("INSERT INTO copies SELECT generate_series(1, 3000)");
    String cubed = " FROM offers a JOIN offers b USING (id) JOIN offers c USING (id)";

    assertRefused("SELECT array_agg(id)" + cubed);
    assertRefused("SELECT string_agg(id::text, ',')" + cubed);
    assertThat(client.query("SELECT array_agg(DISTINCT id)" + cubed)).containsExactly("{1,2}");
    for (boolean atShards : new boolean[] {false, true}) {
      client.access.cache = atShards ? null : client.access.cache;
      assertThat(client.query("SELECT string_agg(id::text, '' ORDER BY id) FROM offers"))
          .containsExactly("1".repeat(3000) + "2".repeat(3000));
    }
  }

  @Test
  void aStringOfAThirdOfTheLimitIsCollectedFromTheShards() {
    client.write("INSERT INTO items SELECT generate_series(1, 20000)");
    client.memory = new QueryMemory(8 * MEGABYTE, 16 * MEGABYTE);

    assertThat(client.query("SELECT length(string_agg(repeat(md5(id::text), 4), '')) FROM items"))
        .containsExactly("2560000");
    assertRefused("SELECT length(string_agg(repeat(md5(id::text), 8), '')) FROM items");
  }

  @Test
  void aPageEndsOnceItsGroupsHaveGrownLarge() {
    client.write("INSERT INTO items SELECT generate_series(1, 20000)");
    String text = "repeat(md5(id::text), 32)";

    for (String query :
        new String[] {
          "SELECT count(DISTINCT %s) FROM items",
          "SELECT cardinality(array_agg(%s)) FROM items",
          "SELECT count(*) FROM (SELECT DISTINCT %s FROM items) x",
          "SELECT count(m) FROM (SELECT max(%s) m FROM items GROUP BY id + 1) x"
        }) {
      client.access.largestAnswerBytes = 0;
      assertThat(client.query(query.formatted(text))).as(query).containsExactly("20000");
      assertThat(client.access.largestAnswerBytes).as(query).isLessThan(5 * MEGABYTE);
    }
  }

  @Test
  void aSumIsChargedForEachScaleOfItsTerms() {
    client.memory = new QueryMemory(8 * MEGABYTE, 16 * MEGABYTE);
    String sums =
        "SELECT count(s) FROM (SELECT sum(round(1.0, 20 + b %% %d)) s FROM generate_series(1, 1500) a, generate_series(1, 100) b GROUP BY a) x";

    assertThat(client.query(sums.formatted(2))).containsExactly("1500");
    assertRefused(sums.formatted(100));
  }

  @Test
  void aSetOfShortValuesTakesLittleForEach() {
    client.memory = new QueryMemory(8 * MEGABYTE, 16 * MEGABYTE);

    assertThat(client.query(COUNT_OF_TEXTS.formatted(240))).containsExactly("120000");
    assertRefused(COUNT_OF_TEXTS.formatted(1000));
  }

  @Test
  void aQuarterOfAMillionShortValuesNeedNoDisk() {
    client.memory = new QueryMemory(8 * MEGABYTE, 16 * MEGABYTE);
    SimulatedDisk full = new SimulatedDisk(1);
    full.setCapacity(0);
    // As on a node, a part is a 32nd of the pool.
    client.spillTo(new SpillDisk(full.root()), MEGABYTE / 2);

    assertThat(client.query(COUNT_OF_TEXTS.formatted(500))).containsExactly("250000");
    assertThat(Client.failureOf(() -> client.query(COUNT_OF_TEXTS.formatted(1000))))
        .isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
  }

  @Test
  void aSetOfValuesIsChargedAndSpillsWhereItCan() {
    client.memory = new QueryMemory(8 * MEGABYTE, 16 * MEGABYTE);

    assertRefused(COUNT_OF_TEXTS.formatted(1000));
    client.spillTo(new SpillDisk(new SimulatedDisk(1).root()), MEGABYTE / 2);
    assertThat(client.query(COUNT_OF_TEXTS.formatted(500))).containsExactly("250000");
    assertThat(client.query(COUNT_OF_TEXTS.formatted(1000))).containsExactly("500000");
  }

  @Test
  void whatEachGroupKeepsIsCounted() {
    client.memory = new QueryMemory(4 * MEGABYTE, 16 * MEGABYTE);
    String groups = "SELECT count(v) FROM (SELECT %s v FROM generate_series(1, %d) g GROUP BY g) x";

    for (String call : new String[] {"sum(1e10000 + g)", "max(1e10000 + g)"}) {
      assertThat(client.query(groups.formatted(call, 100))).containsExactly("100");
      assertRefused(groups.formatted(call, 2000));
    }
    assertRefused(groups.formatted("sum(g::float8)", 30_000));
    assertRefused(groups.formatted("array_agg(g)", 30_000));
    assertRefused(groups.formatted("sum(DISTINCT g)", 30_000));
  }

  @Test
  void longNumbersCountWithTheirDigits() {
    client.memory = new QueryMemory(4 * MEGABYTE, 16 * MEGABYTE);

    assertRefused("SELECT 1e1000 + g FROM generate_series(1, 12000) g ORDER BY 1 OFFSET 11999");
    assertRefused("SELECT count(1e20000 + g) FROM generate_series(1, 1000) g");
    assertRefused(
        """
        SELECT max(s) FROM (
          SELECT sum(CASE WHEN g = 12000 THEN 1e1000 ELSE g END)
            OVER (ORDER BY g ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) s
          FROM generate_series(1, 12000) g) x
        """);
  }

  @Test
  void aScanTakesFewerRowsAtATimeIfItMakesLongStringsOfThem() {
    client.write("INSERT INTO items SELECT generate_series(1, 3000)");
    client.access.cache = null;

    assertThat(client.query("SELECT repeat(md5(id::text), 200) FROM items")).hasSize(3000);
    assertThat(client.query("SELECT count(DISTINCT repeat(md5(id::text), 200)) FROM items"))
        .containsExactly("3000");
    assertThat(client.access.largestAnswerBytes).isLessThan(5 * MEGABYTE);
  }

  private void assertRefused(String query) {
    assertThat(Client.failureOf(() -> client.query(query)))
        .as(query)
        .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
  }
}
