package io.tidemark.coordinator.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.progress.TopicOrders;
import io.tidemark.plan.source.NeededRecords;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A heavy source has a partition on each of two members, and a light one has one on the second. */
class StrideTest {
  private static final List<EpochPlan.Feed> FEEDS = List.of(feed(0, 1), feed(1));
  private static final Stride START = new Stride(at(0, 0, 0), at(0, 0, 0), false);
  private static final double[] SHARES = {100, 100};

  @Test
  void theBusiestMemberDecidesWhichCutIsTheFurthestThatFits() {
    Stride stride =
        START.next(FEEDS, Stream.of(at(9, 50, 1), at(9, 98, 2), at(9, 98, 3)).iterator(), SHARES);

    assertThat(stride.ends()).containsExactlyElementsOf(at(9, 98, 2));
    assertThat(stride.isFull()).isTrue();
  }

  @Test
  void itIsNotFullOnceTheLastCutFits() {
    Stride stride = START.next(FEEDS, Stream.of(at(9, 9, 1), at(100, 9, 2)).iterator(), SHARES);

    assertThat(stride.ends()).containsExactlyElementsOf(at(100, 9, 2));
    assertThat(stride.isFull()).isFalse();
  }

  @Test
  void aCutThatDoesNotFitIsReachedExactlyAndNoPartitionRunsAhead() {
    Stride stride = START;
    for (int step = 1; step <= 50; step++) {
      long before = stride.ends().getFirst()[0];
      stride = stride.next(FEEDS, Stream.of(at(4950, 500, 5)).iterator(), SHARES);
      long heavy = stride.ends().getFirst()[0];
      assertThat(heavy - before).isLessThan(105);
      assertThat(stride.ends().getLast()[0]).isBetween(heavy / 990, heavy / 990 + 1);
    }

    assertThat(stride.ends()).containsExactlyElementsOf(at(4950, 500, 5));
  }

  @Test
  void aSourceThatIsAheadStandsStillAndAnAddedPartitionToo() {
    Stride ahead = new Stride(at(0, 0, 7), at(0, 0, 7), false);
    List<long[]> older = List.of(new long[] {20}, new long[] {3});

    assertThat(ahead.next(FEEDS, Stream.of(older).iterator(), SHARES).ends())
        .containsExactlyElementsOf(at(20, 0, 7));
  }

  private static List<long[]> at(long first, long second, long light) {
    return List.of(new long[] {first, second}, new long[] {light});
  }

  private static EpochPlan.Feed feed(int... readers) {
    return new EpochPlan.Feed(
        new RelationId(readers.length),
        "log",
        readers,
        new long[readers.length],
        null,
        true,
        0,
        EpochPlan.Pace.FREE,
        false,
        new TopicOrders(new int[readers.length], NeededRecords.NONE, null),
        false,
        List.of());
  }
}
