package io.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An epoch gives a query the same rows wherever its shards are, also if SQL leaves them open. */
class RepeatableRowsTest {
  private static final Database DATABASE =
      Database.onHeap(16)
          .create(
              """
              CREATE TABLE t (id int PRIMARY KEY, v int);
              CREATE MATERIALIZED VIEW scores AS SELECT id, sum(v) AS score FROM t GROUP BY id;
              """);

  @BeforeAll
  static void fill() {
    new Client(DATABASE).write("INSERT INTO t SELECT i, i % 10 FROM generate_series(1, 12000) i");
  }

  @Test
  void freeMemoryDoesNotChooseThem() {
    String sql = "SELECT id, repeat('x', 2000 + id % 2) FROM scores LIMIT 3 OFFSET 6000";
    Client client = new Client(DATABASE);
    assertThat(client.spilling(16 << 20).query(sql)).isEqualTo(client.query(sql));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM scores ORDER BY score DESC LIMIT 3 OFFSET 500",
        "SELECT id FROM scores LIMIT 3 OFFSET 5000",
        "SELECT sum(exp(id % 37) * (id % 2 - 0.5)::float8) FROM scores",
        "SELECT id FROM scores WHERE id IN (10, 20, 30, 40, 50, 60, 70) ORDER BY score LIMIT 2",
        "SELECT id FROM scores WHERE id IN (10, 20, 30, 40, 50, 60, 70) LIMIT 3"
      })
  void thePlacementDoesNotChooseThem(String sql) {
    Set<List<String>> answers = new HashSet<>();
    for (int workers = 1; workers <= 5; workers++) {
      Client client = new Client(DATABASE);
      int count = workers;
      client.access.workers = count;
      client.access.copies =
          shard -> shard % count == count - 1 ? FakeAccess.Copy.LOCAL : FakeAccess.Copy.NONE;
      answers.add(client.query(sql));
    }
    assertThat(answers).hasSize(1);
  }
}
