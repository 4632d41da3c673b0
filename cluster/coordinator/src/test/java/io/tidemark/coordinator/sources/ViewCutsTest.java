package io.tidemark.coordinator.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.progress.TopicState;
import io.tidemark.plan.source.RejectedOffsets;
import io.tidemark.plan.source.RejectedOffsets.Cut;
import io.tidemark.plan.source.RejectedOffsets.Tally;
import io.tidemark.protocol.SourceProgress;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A view starts at offset 3, and its source has rejected 1, 4, 9 and so on. */
class ViewCutsTest {
  private static final long[] START = {3};
  private static final Cut MEASURED = cutWithout(1);

  private static RejectedOffsets squares(int first, int last, long[]... starts) {
    RejectedOffsets.Collector all = new RejectedOffsets.Collector(List.of(starts));
    LongStream.rangeClosed(first, last).forEach(i -> all.add(0, i * i));
    return all.result();
  }

  private static Cut cutWithout(int rejections) {
    return new Cut(Cut.keyOf(START), squares(1, rejections).tally());
  }

  private static boolean canCheck(RejectedOffsets list) {
    return ViewCuts.canCheck(
        new SourceProgress(
            "log",
            new long[1],
            new long[] {10_001},
            0,
            0,
            0,
            0,
            list,
            null,
            null,
            new TopicState(new int[1], 0),
            0,
            null),
        START);
  }

  @Test
  void aReplayFromWithinASpanCanBeCheckedOnlyAgainstAnEarlierOne() {
    assertThat(canCheck(squares(1, 10))).isTrue();
    assertThat(canCheck(squares(1, 100))).isFalse();
    RejectedOffsets list = ViewCuts.noting(squares(1, 100), MEASURED);
    assertThat(canCheck(list)).isTrue();
    assertThat(ViewCuts.owed(list, MEASURED)).isEqualTo(Tally.ZERO);
    assertThat(ViewCuts.owed(list, cutWithout(2))).isEqualTo(list.tallyOf(0, 4));
    assertThat(ViewCuts.owed(list, cutWithout(0))).isEqualTo(list.tallyOf(0, 1).negated());
  }

  @Test
  void twoViewsThatDisagreeLeaveNothingToCheckAgainst() {
    RejectedOffsets list = ViewCuts.noting(squares(1, 100), MEASURED);
    assertThat(ViewCuts.noting(list, MEASURED)).isEqualTo(list);
    RejectedOffsets contested = ViewCuts.noting(list, cutWithout(2));
    assertThat(canCheck(contested)).isFalse();
    assertThat(canCheck(ViewCuts.noting(contested, MEASURED))).isFalse();
  }

  @Test
  void theShardsOfAnEarlierReleaseGiveTheCutsOfItsViews() {
    RejectedOffsets list = squares(2, 100, START).plus(squares(1, 1, START));
    assertThat(list.cuts()).containsExactly(MEASURED);
    assertThat(list.plus(squares(101, 102)).cuts()).containsExactly(MEASURED);
  }

  @Test
  void anAddedPartitionDoesNotMoveAStart() {
    assertThat(Cut.keyOf(new long[] {3, 0})).isEqualTo(Cut.keyOf(START));
    assertThat(Cut.keyOf(new long[] {0, 3})).isNotEqualTo(Cut.keyOf(START));
  }
}
