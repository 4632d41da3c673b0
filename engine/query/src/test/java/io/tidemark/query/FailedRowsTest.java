package io.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailedRowsTest {
  private final Client client =
      new Client(
          Database.onHeap(4)
              .create(
                  """
                  CREATE TABLE t (id int PRIMARY KEY, shop int, n int);
                  CREATE MATERIALIZED VIEW projected AS SELECT id, shop, 10 / n AS q FROM t;
                  CREATE MATERIALIZED VIEW filtered AS SELECT id, shop, 10 / n AS q FROM t WHERE 10 / n > 0;
                  CREATE MATERIALIZED VIEW grouped AS SELECT id, shop, sum(10 / n) AS q FROM t GROUP BY id, shop;
                  CREATE MATERIALIZED VIEW above AS SELECT id, shop, q * 2 AS q FROM projected;
                  CREATE MATERIALIZED VIEW joined AS SELECT a.id, a.shop, 10 / b.n AS q FROM t a JOIN t b USING (id);
                  CREATE MATERIALIZED VIEW summed AS SELECT id, shop, sum(q) AS q FROM projected GROUP BY shop, id;
                  """));

  @ParameterizedTest
  @ValueSource(strings = {"shop", "total"})
  void anIndexFailsNoReadThatLeavesTheFailingFormulaAlone(String key) {
    client.database.create(
        "CREATE MATERIALIZED VIEW means AS SELECT id, shop, sum(n) AS total, 10 / sum(n) AS q FROM t GROUP BY id, shop");
    client.write("INSERT INTO t VALUES (1, 7, 5), (2, 8, 0), (3, 8, 2)");
    client.database.create("CREATE INDEX ON means (%s)".formatted(key));
    assertThat(client.query("SELECT id, total FROM means WHERE shop = 8 ORDER BY id")).hasSize(2);
    assertThat(client.query("SELECT id FROM means WHERE total = 0")).containsExactly("2");
    assertThatThrownBy(() -> client.query("SELECT q FROM means WHERE shop = 8"))
        .hasMessageStartingWith("division by zero in materialized view \"means\"");
    client.write("UPDATE t SET n = 1 WHERE id = 2");
    assertThat(client.query("SELECT sum(q) FROM means WHERE shop = 8")).containsExactly("15");
  }

  @ParameterizedTest
  @ValueSource(strings = {"projected", "filtered", "grouped", "above", "joined", "summed"})
  void onlyReadsThatDependOnTheRowFailAndOnlyWhileItExists(String view) {
    client.write("INSERT INTO t VALUES (1, 7, 5), (2, 8, 0), (3, 8, 2)");
    for (String indexed : List.of("id", "shop")) {
      assertThat(client.query("SELECT count(q) FROM %s WHERE id = 1".formatted(view)))
          .containsExactly("1");
      assertThat(client.query("SELECT count(q) FROM %s WHERE shop = 8 AND id > 2".formatted(view)))
          .containsExactly("1");
      for (String where : List.of("id = 2", "shop = 8", "q > 0", "true")) {
        assertThatThrownBy(() -> client.query("SELECT q FROM %s WHERE %s".formatted(view, where)))
            .hasMessageStartingWith(
                "division by zero in materialized view \"%s\", row (".formatted(view));
      }
      client.database.create("CREATE INDEX ON %s (%s)".formatted(view, indexed));
    }
    assertThat(client.query("SELECT count(q) FROM %s WHERE shop = 7".formatted(view)))
        .containsExactly("1");
    assertThatThrownBy(() -> client.query("SELECT q FROM %s WHERE shop = 8".formatted(view)))
        .hasMessageStartingWith("division by zero in materialized view \"%s\"".formatted(view));
    client.write("UPDATE t SET n = 1 WHERE id = 2");
    assertThat(client.query("SELECT count(q) FROM %s WHERE shop = 8".formatted(view)))
        .containsExactly("2");
  }
}
