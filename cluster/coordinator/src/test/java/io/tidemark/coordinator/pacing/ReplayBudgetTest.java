package io.tidemark.coordinator.pacing;

import static io.tidemark.coordinator.pacing.ModelWorker.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.coordinator.state.LoggedDdl;
import io.tidemark.plan.progress.ReaderOrders;
import io.tidemark.plan.state.ViewCost;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.ReadingEffort;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a build may replay and load, by its price and by how the live events fare. */
class ReplayBudgetTest {
  private final LoggedDdl log = new LoggedDdl();
  private final ModelWorker worker = new ModelWorker();

  @BeforeEach
  void startABuild() {
    log.define(LoggedDdl.source("s"));
    log.start(LoggedDdl.view("v", "s"));
    worker.catalog = log.catalog();
  }

  @Test
  void aReplayIsLimitedOnlyWhileItsEventsAreDear() {
    assertThat(after(1000, new ViewCost(MILLI, 1000))).containsExactly(8000, true);
    assertThat(after(1000, new ViewCost(4000 * MILLI, 1000))).containsExactly(250, false);
    assertThat(after(0, ViewCost.NONE)).containsExactly(250, false);
    assertThat(next(0).budget()).isZero();
  }

  @Test
  void oneOfUnknownCostBeginsSlowly() {
    assertThat(after(0, ViewCost.NONE)).containsExactly(250, false);
    assertThat(after(250, ViewCost.NONE)).containsExactly(2000, true);
  }

  @Test
  void aReplayGetsTheTimeThatEventsLeaveAndDoesNotRaiseTheirPrice() {
    for (int epoch = 0; epoch < 10; epoch++) {
      int replayed = next(Integer.MAX_VALUE).budget();
      seal(
          new ReadingEffort(1, 10_000, replayed, 0), new ViewCost(replayed * 5000L, replayed), 100);
    }
    assertThat(next(Integer.MAX_VALUE).budget()).isBetween(39_900, 40_000);
    assertThat(worker.allocate().laneEvents()).isBetween(39_900, 40_000);
  }

  @Test
  void aFixedCostDoesNotBringAReplayToAHalt() {
    for (int epoch = 0; epoch < 20; epoch++) {
      int replayed = next(Integer.MAX_VALUE).budget();
      var _ = after(replayed, new ViewCost(600 * MILLI + replayed * 5000L, replayed));
    }
    assertThat(next(Integer.MAX_VALUE).budget()).isBetween(39_000, 41_000);
  }

  @Test
  void buildsStandStillWhileLiveEventsCatchUp() {
    assertThat(goesOnAt(0, 1200)).isFalse();
    assertThat(goesOnAt(2, 0)).isTrue();
  }

  @Test
  void buildsDoNotWaitForEverForLiveEventsThatStayBehind() {
    assertThat(goesOnAt(0, 1200)).isFalse();
    assertThat(goesOnAt(11, 1200)).isTrue();
  }

  @Test
  void buildsWaitForAsLongAsLiveEventsGainGround() {
    for (int at = 0; at < 16; at++) {
      assertThat(goesOnAt(at, 17_000 - 1000 * at)).isFalse();
    }
  }

  @Test
  void buildsWaitAgainOnceLiveEventsGainGround() {
    assertThat(goesOnAt(0, 5000)).isFalse();
    assertThat(goesOnAt(15, 20_000)).isTrue();
    assertThat(goesOnAt(20, 18_000)).isFalse();
  }

  @Test
  void buildsDoNotWaitForADeepBacklog() {
    assertThat(goesOnAt(0, 60_000)).isTrue();
  }

  private boolean goesOnAt(int second, long lagMillis) {
    worker.nowNanos = Duration.ofSeconds(second).toNanos();
    worker.trail(lagMillis);
    boolean replays = next(Integer.MAX_VALUE).budget() > 0;
    assertThat(worker.allocate().loadShards() > 0).isEqualTo(replays);
    return replays;
  }

  private List<Object> after(int replayed, ViewCost cost) {
    seal(new ReadingEffort(1, 0, replayed, 0), cost, 0);
    EpochPlan.Replay replay = next(Integer.MAX_VALUE);
    return List.of(replay.budget(), replay.outpacesLive());
  }

  private void seal(ReadingEffort effort, ViewCost cost, long eventsMillis) {
    EpochPlan.Feed feed =
        new EpochPlan.Feed(
            log.id("s"),
            "",
            new int[1],
            new long[1],
            null,
            true,
            0,
            EpochPlan.Pace.FREE,
            false,
            ReaderOrders.NONE,
            false,
            List.of(next(Integer.MAX_VALUE)));
    EpochPlan plan = ModelWorker.PLAIN.withFeeds(List.of(feed));
    var _ = worker.seal(plan, effort, Map.of(view(), cost), cost.nanos() + eventsMillis * MILLI, 0);
  }

  private EpochPlan.Replay next(int budget) {
    return worker.steering.limit(
        new EpochPlan.Replay(view(), new long[1], budget, new long[0], EpochPlan.Judging.NONE),
        log.id("s"),
        worker.catalog,
        worker.allocate(),
        ModelWorker.ROOMY);
  }

  private RelationId view() {
    return log.catalog().builds().getFirst().id();
  }
}
