package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.state.ReviewNeed;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A top-N over groups stays right while shards take a shared threshold, and lose it again. */
class SharedThresholdTest {
  private static final int SELLERS = 3000;
  private static final String TOTALS =
      """
      CREATE TABLE sales (seller BIGINT, amount BIGINT);
      CREATE MATERIALIZED VIEW totals AS SELECT seller, sum(amount) AS total FROM sales GROUP BY 1
      """;
  private static final String TOPS =
      """
      CREATE MATERIALIZED VIEW best AS SELECT seller, total FROM totals ORDER BY total DESC, seller LIMIT 10;
      CREATE MATERIALIZED VIEW tied AS SELECT sum(amount) / 500 AS grade FROM sales GROUP BY seller
      ORDER BY 1 DESC LIMIT 10 OFFSET 3
      """;

  private final Map<Long, Long> totals = new HashMap<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void leadersRiseAndFall(int seed) {
    Random random = new Random(seed);
    Engine engine = new Engine(seed % 2 == 0 ? 64 : 9, seed).create(TOTALS).commit();
    sell(engine, LongStream.range(0, SELLERS).boxed().toList(), random, 999);
    engine.create(TOPS).commit();
    for (int epoch = 0; epoch < 60; epoch++) {
      switch (random.nextInt(10)) {
        case 0 -> sell(engine, first(random.nextInt(1, 12 << (epoch / 10))), random, -5000);
        case 1 -> sell(engine, first(random.nextInt(1, 8)), random, -3000);
        case 2, 3 -> sell(engine, first(400), random, 300);
        default ->
            sell(
                engine,
                random.longs(random.nextInt(1, 2000), 0, SELLERS).boxed().toList(),
                random,
                random.nextInt(4) == 0 ? -99 : 999);
      }
      assertThat(engine.readColumn("best", 0))
          .containsExactlyInAnyOrderElementsOf(first(10).stream().map(String::valueOf).toList());
    }
    assertThat(engine.read("tied"))
        .isEqualTo(
            engine
                .create(
                    "CREATE MATERIALIZED VIEW again AS SELECT total / 500 FROM totals ORDER BY 1 DESC LIMIT 10 OFFSET 3")
                .commit()
                .read("again"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void reviewsThatComeOnlyWhenAskedForKeepUpWithASlowFall(int seed) {
    Random random = new Random(seed);
    Engine engine = ranked(random);
    int reviews = 0;
    ReviewNeed need = ReviewNeed.NONE;
    for (int epoch = 0; epoch < 80; epoch++) {
      ThresholdReview review = new ThresholdReview(need == ReviewNeed.SOON);
      reviews += review.isHeld() ? 1 : 0;
      sell(
          engine.review(review),
          first(epoch % 20 < 2 ? 1000 : 3),
          random,
          epoch % 20 < 2 ? 9 : -5000);
      need = review.need();
      assertThat(need).isNotEqualTo(ReviewNeed.MISSED);
      assertThat(engine.readColumn("best", 0))
          .containsExactlyInAnyOrderElementsOf(first(10).stream().map(String::valueOf).toList());
    }
    assertThat(reviews).isBetween(2, 10);
  }

  @Test
  void aSuddenFallWithoutAReviewKeepsItsEpochFromCommitting() {
    Random random = new Random(1);
    Engine engine = ranked(random);
    sell(engine, first(SELLERS), random, 9);

    ThresholdReview none = new ThresholdReview(false);
    sell(engine.review(none), first(100), random, -1_000_000);

    assertThat(none.need()).isEqualTo(ReviewNeed.MISSED);
  }

  private Engine ranked(Random random) {
    Engine engine = new Engine(64, random.nextLong()).create(TOTALS).commit();
    sell(engine, LongStream.range(0, SELLERS).boxed().toList(), random, 999);
    return engine.create(TOPS.substring(0, TOPS.indexOf(';'))).commit();
  }

  @Test
  void onlyChangesNearTheTopLeaveTheirShards() {
    long[] bytes = new long[2];
    for (int withTop = 0; withTop < 2; withTop++) {
      Random random = new Random(1);
      Engine engine = new Engine(64, 1).create(TOTALS).commit();
      List<Long> all = LongStream.range(0, SELLERS).boxed().toList();
      sell(engine, all, random, 1_000_000);
      if (withTop == 1) {
        engine.create(TOPS.substring(0, TOPS.indexOf(';'))).commit();
      }
      sell(engine, all, random, 9);
      long before = engine.parcelBytes();
      sell(engine, all, random, 9);
      bytes[withTop] = engine.parcelBytes() - before;
    }
    assertThat(bytes[1] - bytes[0]).isLessThan(bytes[0] / 10);
  }

  /** Gives each seller an amount from 1 up to a bound, which may be negative, and commits. */
  private void sell(Engine engine, List<Long> sellers, Random random, int bound) {
    String[] rows = new String[sellers.size()];
    for (int i = 0; i < rows.length; i++) {
      long amount = Integer.signum(bound) * random.nextLong(1, Math.abs(bound));
      totals.merge(sellers.get(i), amount, Long::sum);
      rows[i] = sellers.get(i) + "," + amount;
    }
    engine.insert("sales", rows).commit();
  }

  private List<Long> first(int count) {
    return totals.entrySet().stream()
        .sorted(
            Map.Entry.<Long, Long>comparingByValue(Comparator.reverseOrder())
                .thenComparing(Map.Entry.comparingByKey()))
        .limit(count)
        .map(Map.Entry::getKey)
        .toList();
  }
}
