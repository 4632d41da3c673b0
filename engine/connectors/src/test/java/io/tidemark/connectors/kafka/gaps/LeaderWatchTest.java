package io.tidemark.connectors.kafka.gaps;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.SourceMonitor.Found;
import io.tidemark.connectors.SourceMonitor.Places;
import io.tidemark.connectors.kafka.batch.Marks;
import io.tidemark.connectors.kafka.client.TopicLink.Layout;
import io.tidemark.plan.source.LeaderProof;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

/** A source has read up to offset 7 under leader 0. The log now begins there, under leader 1. */
class LeaderWatchTest {
  private static final long[] OFFSETS = {7};
  private static final Places READ = new Places(OFFSETS, new int[] {Marks.exact(0)});

  private static LeaderWatch afterFirstLook() {
    LeaderWatch watch = new LeaderWatch((_, _, _, _) -> LeaderWatch.Word.GOES_ON);
    watch.see(
        new Layout(Uuid.ZERO_UUID, 1, Map.of(), Map.of(0, 1), Set.of()),
        new Found("log", OFFSETS, OFFSETS, 0));
    return watch;
  }

  @Test
  void aLeaderThatNobodySawComeHasNoProof() {
    assertThat(afterFirstLook().proofs(READ, new TreeMap<>()))
        .containsExactly(Map.entry(0, new LeaderProof(7, 0, false, true)));
  }

  @Test
  void oneThatCameUnderWatchIsJudgedOnlyByItsAnswer() {
    LeaderWatch.Word[] word = {LeaderWatch.Word.AWAITED};
    LeaderWatch watch = new LeaderWatch((_, _, _, _) -> word[0]);
    watch.see(
        new Layout(Uuid.ZERO_UUID, 1, Map.of(), Map.of(0, 0), Set.of()),
        new Found("log", new long[1], OFFSETS, 0));
    watch.see(
        new Layout(Uuid.ZERO_UUID, 1, Map.of(), Map.of(0, 1), Set.of()),
        new Found("log", OFFSETS, OFFSETS, 0));
    assertThat(watch.proofs(READ, new TreeMap<>())).isEmpty();

    word[0] = LeaderWatch.Word.UNKNOWN;
    assertThat(watch.proofs(READ, new TreeMap<>()))
        .containsExactly(Map.entry(0, new LeaderProof(7, 0, false, true)));
  }

  /**
   * Release 0.5.0 stored no proofs. So the quiet topic expired and got its leader while that ran,
   * or it lost its tail, grew back and expired during the stop for the upgrade.
   */
  @Test
  void butCountsIfAnEarlierReleaseMayHaveSeenThat() {
    assertThat(afterFirstLook().proofs(READ, null))
        .containsExactly(Map.entry(0, new LeaderProof(7, 1, true, false)));
  }
}
