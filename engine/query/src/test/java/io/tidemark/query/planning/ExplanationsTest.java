package io.tidemark.query.planning;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.query.Client;
import io.tidemark.query.Database;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExplanationsTest {
  private final Database database =
      Database.onHeap(4)
          .create(
              Database.example("sources.sql")
                  + Database.example("views.sql")
                  + "CREATE INDEX ON seller_revenue (revenue DESC); CREATE INDEX ON fraud_score (score, orders); CREATE TABLE t (a int PRIMARY KEY, b bigint)");

  @Test
  void aQueryShowsItsAccessPaths() {
    assertThat(
            explain(
                "SELECT * FROM seller_hourly WHERE seller_id = 1 AND hour_start > now() ORDER BY hour_start LIMIT 3"))
        .containsExactly(
            "Limit",
            "  Look up seller_hourly by seller_id; range of hour_start; in key order; filter");
    assertThat(explain("SELECT * FROM seller_revenue ORDER BY revenue DESC LIMIT 3"))
        .containsExactly(
            "Limit", "  Scan index seller_revenue_revenue_idx in one band; in key order");
    assertThat(explain("SELECT count(*) FROM fraud_score WHERE score > 90"))
        .containsExactly(
            "Aggregate, first in each shard",
            "  Scan index fraud_score_score_orders_idx in one band; range of score; filter");
  }

  @Test
  void aJoinOnTheKeyBeatsAConstantInAnIndex() {
    assertThat(
            explain(
                "SELECT * FROM t LEFT JOIN fraud_score ON buyer_id = b AND score = 0 WHERE a BETWEEN 1 AND 9"))
        .containsExactly(
            "Look-up join (left)",
            "  Scan t in one shard; range of a; filter",
            "  Look up fraud_score by buyer_id; filter");
  }

  @Test
  void aViewShowsItsStagesAndExchanges() {
    assertThat(explain("MATERIALIZED VIEW seller_hourly"))
        .containsExactly(
            "Stage 1: Grouping #1",
            "  from events of orders, combined and exchanged by key",
            "Stored in the shard of seller_id, ordered by seller_id, hour_start");
    assertThat(explain("CREATE MATERIALIZED VIEW total AS SELECT sum(revenue) FROM seller_revenue"))
        .containsExactly(
            "Stage 2: Grouping #1",
            "  from changes of seller_revenue, combined and sent to one shard",
            "Stored in one shard");
  }

  private List<String> explain(String subject) {
    return new Client(database).query("EXPLAIN " + subject);
  }
}
