package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidemark.plan.catalog.Relation;
import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A replacement that leaves out the key that broke a join does not keep that join, or its input.
 */
class HotKeyTest {
  private static final String VIEW =
      """
      MATERIALIZED VIEW v AS SELECT s, c
      FROM (SELECT k, count(*) c FROM e a JOIN e b USING (k) JOIN e c USING (k) JOIN e d USING (k) JOIN e f USING (k) %s GROUP BY k) p
      LEFT JOIN (SELECT k, sum(n) s FROM orders GROUP BY k) r USING (k)
      """;

  private static Engine start() {
    return new Engine(2, 1)
        .create(Sql.source("orders", "k bigint, n bigint") + Sql.source("e", "k bigint"))
        .create("CREATE " + VIEW.formatted(""))
        .insert("orders", "1,1000")
        .insert("e", "1")
        .commit();
  }

  @Test
  void onlyTheHeldJoinsSourceIsReadAgain() {
    String[] hot = Collections.nCopies(7000, "0").toArray(String[]::new);
    ViewFailure failure = catchThrowableOfType(ViewFailure.class, start().insert("e", hot)::step);
    Engine shop = start();
    shop.adopt(
        shop.catalog().suspending(failure.view(), failure.reason(), failure.operator(), true));
    shop.insert("e", hot).step();
    shop.replace("CREATE OR REPLACE " + VIEW.formatted("WHERE k <> 0"));
    IntStream.range(0, 20).forEach(_ -> shop.step());
    assertThat(((Relation.View) shop.switchToBuilds().relation("v")).backfills())
        .containsExactly(shop.relation("e").id());
    assertThat(shop.commit().read("v")).containsExactly("1000,1");
  }
}
