package io.tidemark.coordinator.sources;

import static io.tidemark.protocol.EpochPlan.Feed.NOBODY;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Placement.Member;
import io.tidemark.runtime.system.SystemClock;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PartitionAssignerTest {
  private static final RelationId SOURCE = new RelationId(1003);
  private static final int PARTITIONS = 64;

  private final PartitionAssigner readers = new PartitionAssigner(new SystemClock());
  private long epoch;

  @Test
  void membersReadInProportionToTheirWeights() {
    follow(100, 100, 12);

    assertThat(counts(next())).containsExactlyInAnyOrder(30, 31, 3).endsWith(3);
  }

  @Test
  void aPartitionRestsUntilTheLastEpochOfItsFormerReaderHasCommitted() {
    follow(100, 100, 100);
    int[] before = readers.assign(SOURCE, PARTITIONS, 1, 0);

    follow(100, 100);

    int[] resting = Arrays.stream(before).map(reader -> reader == 2 ? NOBODY : reader).toArray();
    assertThat(readers.assign(SOURCE, PARTITIONS, 2, 0)).isEqualTo(resting);
    assertThat(readers.assign(SOURCE, PARTITIONS, 3, 0)).isEqualTo(resting);
    assertThat(counts(readers.assign(SOURCE, PARTITIONS, 4, 1))).containsExactly(32, 32, 0);
  }

  @Test
  void aRecoveryMovesOnlyThePartitionsOfTheMemberThatFailedAndAtOnce() {
    follow(100, 100, 100);
    int[] before = readers.assign(SOURCE, PARTITIONS, 1, 0);

    readers.generationStarted();
    follow(100, 100);

    int[] after = readers.assign(SOURCE, PARTITIONS, 1, 0);
    assertThat(after).doesNotContain(NOBODY);
    assertThat(IntStream.range(0, PARTITIONS).filter(p -> after[p] != before[p]))
        .allMatch(partition -> before[partition] == 2);
  }

  @Test
  void aNewcomerGetsAFewPartitionsAtATime() {
    follow(100, 100);
    next();
    follow(100, 100, 100);

    readers.level(false);
    assertThat(counts(next())).containsExactly(30, 30, 4);
    IntStream.range(0, 10).forEach(_ -> readers.level(false));
    assertThat(counts(next())[2]).isBetween(19, 22);
  }

  @Test
  void manyMembersSaveTheirMovesUpWhileEachWouldStopAllReading() {
    int[] weights = new int[60];
    Arrays.fill(weights, 100);
    follow(weights);
    int[] before = next();
    int moves = 0;
    for (int review = 0; review < 30; review++) {
      Arrays.fill(weights, 100);
      weights[before[0]] = 10;
      follow(weights);
      readers.level(true);
      int[] after = next();
      moves += Arrays.equals(before, after) ? 0 : 1;
      before = after;
    }
    assertThat(moves).isEqualTo(3);
  }

  @Test
  void aHotPartitionStaysAndItsReaderGivesUpTheRest() {
    follow(100, 100, 100);
    int reader = next()[0];

    long[] ends = new long[PARTITIONS];
    for (int second = 0; second < 10; second++) {
      Arrays.setAll(ends, partition -> ends[partition] + (partition == 0 ? 630_000 : 10_000));
      readers.weigh(SOURCE, ends, List.of(ends));
      readers.level(false);
      assertThat(next()[0]).isEqualTo(reader);
    }

    assertThat(counts(next())[reader]).isOne();
  }

  @Test
  void twoHotPartitionsDoNotStayTogether() {
    follow(100, 100, 100, 100);
    int[] dealt = next();
    assertThat(dealt[4]).isEqualTo(dealt[0]);
    long[] ends = new long[PARTITIONS];
    for (int second = 0; second < 10; second++) {
      Arrays.setAll(ends, p -> ends[p] + (p == 0 || p == 4 ? 630_000 : 10_000));
      readers.weigh(SOURCE, ends, List.of(ends));
      readers.level(false);
      dealt = next();
    }
    assertThat(dealt[4]).isNotEqualTo(dealt[0]);
  }

  @Test
  void aNewLeaderKnowsTheHotPartitionAndSoDoesARecoveryThatLosesItsReader() {
    long[] offsets = new long[PARTITIONS];
    Arrays.setAll(offsets, partition -> partition == 0 ? 630_000 : 10_000);
    readers.inherit(SOURCE, new long[PARTITIONS], offsets, Duration.ofSeconds(1));
    readers.generationStarted();
    follow(100, 100, 100);
    int[] dealt = next();
    assertThat(counts(dealt)[dealt[0]]).isOne();

    readers.generationStarted();
    readers.follow(
        IntStream.range(0, 3)
            .filter(i -> i != dealt[0])
            .mapToObj(i -> new Member(node(i), 0, 100))
            .toList(),
        List.of(SOURCE));
    int[] after = readers.assign(SOURCE, PARTITIONS, 1, 0);
    assertThat(after).doesNotContain(NOBODY);
    assertThat(counts(after)[after[0]]).isLessThan(10);
  }

  @Test
  void aMemberThatCannotReachTheSourceHandsOnItsPartitionsUnlessNoneCan() {
    follow(100, 100, 100);
    next();

    readers.avoid(SOURCE, node(1));
    assertThat(counts(next())).containsExactly(32, 0, 32);

    readers.avoid(SOURCE, node(0));
    readers.avoid(SOURCE, node(2));
    assertThat(next()).doesNotContain(NOBODY);
  }

  private void follow(int... weights) {
    readers.follow(
        IntStream.range(0, weights.length)
            .mapToObj(i -> new Member(node(i), 0, weights[i]))
            .toList(),
        List.of(SOURCE));
  }

  /** Plans an epoch after all earlier ones have committed. */
  private int[] next() {
    epoch++;
    return readers.assign(SOURCE, PARTITIONS, epoch, epoch - 1);
  }

  private static NodeId node(int number) {
    return new NodeId("w" + number);
  }

  private static int[] counts(int[] assigned) {
    int[] counts = new int[3];
    Arrays.stream(assigned).forEach(reader -> counts[reader]++);
    return counts;
  }
}
