package io.tidemark.connectors.marketplace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tidemark.connectors.marketplace.Marketplace.Population;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MarketplaceTest {
  private static final int SAMPLES = 1_000_000;

  private final Schedule schedule = new Schedule(1_800_000_000_000L, 100_000, 4);
  private final Marketplace marketplace = new Marketplace(1, schedule, Population.FULL);

  @Test
  void aHotPartitionTakesEverySecondEventAndNoneIsDealtTwice() {
    Schedule hot = new Schedule(0, 1000, 4, true);
    for (int events = 0; events < 20; events++) {
      int count = events;
      assertThat(hot.offsetAfter(0, count)).isEqualTo((count + 1) / 2);
      assertThat(
              IntStream.range(0, 4)
                  .boxed()
                  .flatMapToLong(p ->
                      LongStream.range(0, hot.offsetAfter(p, count)).map(at -> hot.sequence(p, at)))
                  .sorted()
                  .toArray())
          .isEqualTo(LongStream.range(0, count).toArray());
    }
  }

  @Test
  void ranksFollowTheZipfLaw() {
    int ranks = 20_000_000;
    Zipf zipf = new Zipf(ranks, 0.99);
    double[] expected = new double[Integer.SIZE];
    for (int rank = 1; rank <= ranks; rank++) {
      expected[Integer.numberOfLeadingZeros(rank)] += Math.pow(rank, -0.99);
    }
    double[] drawn = new double[Integer.SIZE];
    new SplittableRandom(1)
        .longs(SAMPLES)
        .forEach(bits -> drawn[Integer.numberOfLeadingZeros(zipf.rank(bits) + 1)]++);
    double total = Arrays.stream(expected).sum();
    for (int octave = 0; octave < Integer.SIZE; octave++) {
      assertThat(drawn[octave]).isCloseTo(SAMPLES * expected[octave] / total, withinPercentage(3));
    }
  }

  @Test
  void everyIdIsDrawnAndNoOther() {
    for (int count : new int[] {1, 2, 1000, 1024}) {
      SkewedIds ids = new SkewedIds(count, 0.6, 5);
      assertThat(new SplittableRandom(1).longs(100_000).mapToInt(ids::draw).distinct().sorted())
          .isEqualTo(IntStream.rangeClosed(1, count).boxed().toList());
    }
    assertThat(new SkewedIds(Population.MAX_KEYS, 0.6, 5).draw(-1)).isPositive();
  }

  @Test
  void theEndOffsetIsThatOfTheFirstEventNotYetDue() {
    for (long rate : new long[] {1, 7, 2_500_000}) {
      Schedule paced = new Schedule(1000, rate, 3);
      for (long millis = 990; millis < 30_000; millis += 7) {
        long end = paced.endOffset(EventStream.ORDERS, 2, millis);
        assertThat(paced.dueMillis(EventStream.ORDERS, 2, end)).isGreaterThan(millis);
        assertThat(end == 0 || paced.dueMillis(EventStream.ORDERS, 2, end - 1) <= millis).isTrue();
      }
    }
  }

  @Test
  void ordersHaveTheirSharesOfRefundsAndLateEventsAndOneItemSellsInAFlash() {
    long saleStart = schedule.endOffset(EventStream.ORDERS, 0, schedule.startMillis() + 20_000);
    int count = 70_000;
    double refunds = 0;
    double late = 0;
    Map<Long, Double> byItem = new HashMap<>();
    Event event = new Event();
    for (long offset = saleStart; offset < saleStart + count; offset++) {
      marketplace.generate(EventStream.ORDERS, 0, offset, event);
      refunds += event.get(EventField.KIND) == 1 ? 1 : 0;
      late += event.get(EventField.TS) < schedule.dueMillis(EventStream.ORDERS, 0, offset) ? 1 : 0;
      byItem.merge(event.get(EventField.ITEM_ID), 1.0, Double::sum);
    }
    assertThat(refunds / count).isCloseTo(0.04, withinPercentage(10));
    assertThat(late / count).isCloseTo(0.01, withinPercentage(15));
    assertThat(Collections.max(byItem.values()) / count).isCloseTo(0.2, withinPercentage(5));
  }
}
