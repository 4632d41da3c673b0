package io.tidemark.coordinator.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.coordinator.state.LoggedDdl;
import io.tidemark.plan.state.ViewCost;
import io.tidemark.protocol.EpochPlan;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CostlyReplaysTest {
  private final LoggedDdl log = new LoggedDdl();
  private final CostlyReplays replays = new CostlyReplays();

  @Test
  void aReplayIsLimitedOnlyWhileItsEventsAreDear() {
    log.define(LoggedDdl.source("s"));
    log.start(LoggedDdl.view("v", "s"));

    assertThat(after(new ViewCost(1_000_000, 1000), 2000)).containsExactly(2000, true);
    assertThat(after(new ViewCost(1_000_000_000, 1000), 2000)).containsExactly(250, false);
    assertThat(after(ViewCost.NONE, 0)).containsExactly(0, false);
    assertThat(after(ViewCost.NONE, 2000)).containsExactly(250, false);
  }

  @Test
  void oneOfUnknownCostBeginsSlowly() {
    log.define(LoggedDdl.source("s"));
    log.start(LoggedDdl.view("v", "s"));

    assertThat(after(ViewCost.NONE, 2000)).containsExactly(285, false);
    for (int epoch = 0; epoch < 30; epoch++) {
      var _ = after(ViewCost.NONE, 2000);
    }
    assertThat(after(ViewCost.NONE, 2000)).containsExactly(2000, true);
  }

  private List<Object> after(ViewCost cost, int budget) {
    replays.observe(log.catalog(), Map.of(log.catalog().builds().getFirst().id(), cost));
    EpochPlan.Replay replay =
        replays.limit(
            new EpochPlan.Replay(
                log.catalog().builds().getFirst().id(),
                new long[1],
                budget,
                new long[0],
                EpochPlan.Judging.NONE));
    return List.of(replay.budget(), replay.outpacesLive());
  }
}
