package io.tidemark.coordinator.builds;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.source.RejectedOffsets;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FurtherRejectionsTest {
  @Test
  void onlyTheEventsThatTheOldSourceHasCountedMatter() {
    RejectedOffsets old = list(LongStream.of(20, 30));

    assertThat(between(list(LongStream.of(5, 20, 100)), old, 10, 100)).isEmpty();
    assertThat(between(list(LongStream.of(21)), old, 10, 100)).containsExactly(0);
  }

  @Test
  void theSameRejectionsInOtherSpansAreNoLoss() {
    for (int end = 1; end < 3000; end += 97) {
      long read = end;
      RejectedOffsets old = list(junk().filter(offset -> offset < read));

      assertThat(between(list(junk()), old, end / 3, end)).isEmpty();
    }
  }

  @Test
  void oneMoreAmongManyIsFound() {
    RejectedOffsets more = list(LongStream.concat(junk(), LongStream.of(1001)));

    assertThat(between(more, list(junk()), 0, 3000)).containsExactly(0);
  }

  @Test
  void anotherEventAmongAsManyIsNotRuledOut() {
    RejectedOffsets old = list(LongStream.concat(junk(), LongStream.of(1001)));

    assertThat(possible(list(LongStream.concat(junk(), LongStream.of(1002))), old, 0))
        .containsExactly(0);
    assertThat(possible(list(LongStream.concat(LongStream.of(1001), junk())), old, 0)).isEmpty();
  }

  @Test
  void fewerRejectionsPassWhereTheOldOnesAreNamedOrTheSame() {
    RejectedOffsets old = list(LongStream.concat(junk(), LongStream.range(4000, 4100)));

    assertThat(possible(list(LongStream.concat(junk(), LongStream.of(4007, 4009))), old, 0))
        .isEmpty();
    assertThat(possible(RejectedOffsets.NONE, old, 0)).isEmpty();
    assertThat(possible(list(LongStream.of(1082)), old, 0)).containsExactly(0);
  }

  @Test
  void aViewsCutSetsAsideWhatLiesBeforeItsStart() {
    RejectedOffsets old =
        list(LongStream.concat(junk().filter(offset -> offset >= 1082), LongStream.of(1083)));
    RejectedOffsets.Collector all = new RejectedOffsets.Collector(List.of(new long[] {1082}));
    LongStream.concat(junk(), LongStream.of(1081, 1083)).forEach(offset -> all.add(0, offset));

    assertThat(possible(all.result(), old, 1082)).isEmpty();
    assertThat(possible(all.result().withCuts(List.of()), old, 1082)).containsExactly(0);
  }

  @Test
  void aMereNumberOfRejectionsRulesNothingOut() {
    RejectedOffsets counted = RejectedOffsets.unlisted(new long[] {100}, 5);

    assertThat(possible(counted, counted, 0)).containsExactly(0);
    assertThat(possible(list(LongStream.of(7)), counted, 0)).containsExactly(0);
    assertThat(possible(counted, counted, 100)).isEmpty();
  }

  private static List<Integer> possible(RejectedOffsets fresh, RejectedOffsets old, long from) {
    return FurtherRejections.possible(fresh, old, new long[] {from}, new long[] {5000});
  }

  private static LongStream junk() {
    return LongStream.range(0, 3000).filter(offset -> offset % 10 == 0 || offset % 27 == 0);
  }

  private static List<Integer> between(
      RejectedOffsets fresh, RejectedOffsets old, long from, long to) {
    return FurtherRejections.of(fresh, old, new long[] {from}, new long[] {to});
  }

  private static RejectedOffsets list(LongStream offsets) {
    RejectedOffsets.Collector all = new RejectedOffsets.Collector();
    offsets.forEach(offset -> all.add(0, offset));
    return all.result();
  }
}
