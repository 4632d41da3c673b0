package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FunnelTest {
  @Test
  void aTopNOverManyShardsStaysRightWhileItsLeadersKeepFalling() {
    Engine engine =
        new Engine(600, 1)
            .create(
                """
                CREATE TABLE sales (seller BIGINT, amount BIGINT);
                CREATE MATERIALIZED VIEW best AS SELECT seller, sum(amount) AS total FROM sales
                GROUP BY seller ORDER BY total DESC, seller LIMIT 5\
                """)
            .commit();
    Random random = new Random(1);
    Map<Long, Long> totals = new HashMap<>();
    for (int epoch = 0; epoch < 40; epoch++) {
      Map<Long, Long> sales = new HashMap<>();
      random
          .longs(epoch == 0 ? 5000 : 20, 0, 5000)
          .forEach(s -> sales.put(s, random.nextLong(999)));
      first(totals, 60).forEach(seller -> sales.put(seller, -2000L));
      sales.forEach((seller, amount) -> totals.merge(seller, amount, Long::sum));
      engine.insert(
          "sales", sales.keySet().stream().map(s -> s + "," + sales.get(s)).toArray(String[]::new));

      assertThat(engine.commit().readColumn("best", 0))
          .containsExactlyInAnyOrderElementsOf(
              first(totals, 5).stream().map(String::valueOf).toList());
    }
    assertThat(engine.lastStage()).isEqualTo(4);
  }

  private static List<Long> first(Map<Long, Long> totals, int count) {
    return totals.keySet().stream()
        .sorted(Comparator.<Long>comparingLong(s -> -totals.get(s)).thenComparing(s -> s))
        .limit(count)
        .toList();
  }
}
