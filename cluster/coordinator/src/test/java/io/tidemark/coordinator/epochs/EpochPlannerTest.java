package io.tidemark.coordinator.epochs;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.SourceReader;
import io.tidemark.plan.progress.TopicState;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.types.Stamp;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class EpochPlannerTest {
  @Test
  void aBeginningInTheFutureExcusesNoGap() {
    assertThat(EpochPlanner.beganMillis(500, 700, 600, 1000)).isEqualTo(700);
    assertThat(EpochPlanner.beganMillis(500, 9000, 600, 1000)).isEqualTo(500);
    assertThat(EpochPlanner.beganMillis(9000, 0, 600, 1000)).isLessThanOrEqualTo(600);
    assertThat(EpochPlanner.beganMillis(9000, 0, SourceReader.UNKNOWN, 1000)).isEqualTo(1000);
  }

  @Test
  void theLeadOfAnEarlierLeadersClockDoesNotShortenAnOutage() {
    long leadMillis = 3_600_000;
    long[] offsets = {0};
    SourceProgress read =
        new SourceProgress(
            "log", offsets, offsets, 1000 + leadMillis, 0, 0, new TopicState(new int[1], 0));
    CommittedEpoch last =
        new CommittedEpoch(
            new Stamp(1, 5),
            1_000_000,
            1000 + leadMillis,
            0,
            0,
            new TreeMap<>(),
            new TreeMap<>(),
            List.of());

    assertThat(EpochPlanner.completeMillis(read, last, new Stamp(2, 6), 2 * leadMillis))
        .isEqualTo(1000);
  }
}
