package io.tidemark.coordinator.epochs;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.EpochResult;
import io.tidemark.protocol.Timings;
import io.tidemark.types.Stamp;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class EpochSizerTest {
  private final EpochSizer sizer = new EpochSizer();

  @Test
  void aBacklogMakesEpochsLongOnlyWhileTheyHaveRoomForMore() {
    Duration usual = Timings.DIRECT.epoch();

    assertThat(lengthAfterEpochs(/* full= */ false)).isEqualTo(usual.multipliedBy(5));
    assertThat(lengthAfterEpochs(/* full= */ true)).isEqualTo(usual);
    assertThat(lengthAfterEpochs(/* full= */ false)).isEqualTo(usual.multipliedBy(5));
  }

  private Duration lengthAfterEpochs(boolean full) {
    EpochPlan plan = new EpochPlan(new Stamp(1, 1), null, 1000, List.of(), List.of());
    for (int epoch = 0; epoch < 30; epoch++) {
      EpochResult result =
          new EpochResult(
              epoch,
              List.of(),
              List.of(),
              100,
              full,
              1,
              new TreeMap<>(),
              List.of(),
              new TreeMap<>());
      sizer.observe(0, 0, List.of(result), plan, Duration.ZERO);
      sizer.trailing(60_000, Timings.DIRECT, 0);
    }
    return sizer.leastLength(Timings.DIRECT);
  }
}
