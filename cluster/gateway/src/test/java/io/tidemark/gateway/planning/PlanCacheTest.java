package io.tidemark.gateway.planning;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class PlanCacheTest {
  private final PlanCache cache = new PlanCache(Runnable::run);

  @Test
  void theLimitOfARankingStaysWhileItsKeyVaries() {
    String ranked =
        "SELECT * FROM (SELECT rank() OVER (ORDER BY a) FROM t WHERE b = %d) r WHERE rank <= %d";
    cache.parse(ranked.formatted(1700, 3), List.of());
    cache.parse(ranked.formatted(1700, 5), List.of());

    assertThat(cache.parse(ranked.formatted(1800, 5), List.of()).constants())
        .containsExactly("1800");
  }

  @Test
  void aConstantBecomesAParameterOnceItVaries() {
    List<SqlText> texts =
        List.of(17, 18, 19, 17).stream()
            .map(store ->
                cache.parse("SELECT round(a, 4) FROM t WHERE b = 'store-' || " + store, List.of()))
            .toList();

    assertThat(texts)
        .extracting(SqlText::constants)
        .containsExactly(
            List.of("store-"),
            List.of("store-", "18"),
            List.of("store-", "19"),
            List.of("store-", "17"));
    assertThat(texts.get(3).statements()).isSameAs(texts.get(1).statements());
  }
}
