package io.tidemark.gateway.subscribe;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.sql.bind.Outlook;
import io.tidemark.types.text.Zone;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SubscriptionPlansTest {
  @Test
  void onlyThePlansOfShortTextsAreKept() {
    try (Subscriptions all = new Subscriptions(null, null, 0, Thread::new, () -> 0)) {
      SubscriptionRequest small = request("SELECT 'a'");
      SubscriptionRequest large = request("SELECT '" + "a".repeat(10_000) + "'");

      assertThat(all.plan(small, Catalog.EMPTY)).isSameAs(all.plan(small, Catalog.EMPTY));
      assertThat(all.plan(large, Catalog.EMPTY)).isNotSameAs(all.plan(large, Catalog.EMPTY));
    }
  }

  private static SubscriptionRequest request(String sql) {
    return new SubscriptionRequest(
        sql, List.of(), List.of(), List.of(), Outlook.of(Zone.UTC), Map.of(), false);
  }
}
