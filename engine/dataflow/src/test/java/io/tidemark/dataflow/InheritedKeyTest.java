package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.dataflow.compiler.StoredLayouts;
import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.plan.catalog.Relation;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What was a look-up in a view is still one after a replacement. */
class InheritedKeyTest {
  private static final int SHARDS = 8;

  private final Engine engine =
      new Engine(SHARDS, 1)
          .create(Sql.source("e", "id int, k int"))
          .create(
              """
              CREATE TABLE t (id int PRIMARY KEY, k int);
              CREATE MATERIALIZED VIEW orders AS SELECT id, max(k) AS k FROM e GROUP BY id;
              CREATE MATERIALIZED VIEW items AS SELECT k, count(*) AS n FROM e GROUP BY k;
              """)
          .publish();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT id, k FROM orders | SELECT id, k, n FROM orders JOIN items USING (k) | id
          SELECT id, k FROM t | SELECT id, k FROM t WHERE k IN (SELECT k FROM items) | id
          SELECT id, n FROM orders JOIN items USING (k) | SELECT id, n, k FROM orders JOIN items USING (k) | id
          SELECT id, k FROM orders JOIN items USING (k) | SELECT id, k, n FROM orders JOIN items USING (k) | k
          SELECT id, k FROM orders JOIN items USING (k) | SELECT k, id FROM orders | k
          SELECT id, k FROM orders JOIN items USING (k) | SELECT id, k FROM t | k
          SELECT id, k FROM orders JOIN items USING (k) | SELECT id, k FROM e | k
          SELECT id, k FROM orders JOIN items USING (k) | SELECT id, n FROM orders JOIN items USING (k) | id
          SELECT id, k FROM e GROUP BY id, k | SELECT id, k, n FROM orders JOIN items USING (k) | id,k
          """)
  void aReplacementKeepsTheKeyThatItStillShows(String before, String after, String key) {
    engine.create("CREATE MATERIALIZED VIEW v AS " + before).publish();
    engine.create("CREATE MATERIALIZED VIEW fresh AS " + after).publish();
    change(0);
    replace(after);
    change(1);

    assertThat(key()).isEqualTo(key);
    assertThat(engine.read("v")).isNotEmpty().isEqualTo(engine.read("fresh"));
  }

  @Test
  void rowsUnderAnInheritedKeyServeTheNextVersions() {
    String join = "SELECT id, k, n FROM e JOIN items USING (k)";
    engine.create("CREATE MATERIALIZED VIEW v AS SELECT id, k FROM orders").publish();
    replace(join);
    for (int round = 0; round < 3; round++) {
      change(round);
      replace("SELECT *, n + %d AS more FROM (%s) q".formatted(round, join));

      assertThat(((Relation.View) engine.relation("v")).backfills()).isEmpty();
      assertThat(key()).isEqualTo("id");
      assertThat(engine.read("v")).hasSize(20 * (round + 1));
    }
  }

  private void replace(String query) {
    engine.replace("CREATE OR REPLACE MATERIALIZED VIEW v AS " + query).publish();
  }

  private void change(int round) {
    for (int id = 0; id < 20; id++) {
      engine.insert("e", id + "," + (id % 5 + round)).insert("t", (20 * round + id) + "," + id % 7);
    }
    engine.catchUp();
  }

  private String key() {
    Relation view = engine.relation("v");
    StoredLayout layout = StoredLayouts.of(engine.catalog(), view.id());
    assertThat(layout.spreadOf(1, SHARDS)).isOne();
    return layout.keyColumns().stream()
        .map(column -> view.columns().get(column).name())
        .collect(Collectors.joining(","));
  }
}
