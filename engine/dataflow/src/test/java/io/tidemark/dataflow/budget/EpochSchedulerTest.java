package io.tidemark.dataflow.budget;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.types.RelationId;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class EpochSchedulerTest {
  private static final int PAGE_BYTES = 256 << 10;
  private static final long DEADLINE_NANOS = Duration.ofMillis(400).toNanos();
  private static final Duration TEN_MILLIS = Duration.ofMillis(10);

  private long nanos;
  private final EpochScheduler scheduler =
      new EpochScheduler(1L << 30, new WorkClock(() -> nanos, () -> 0));

  private int pagesInATurn(int view, Duration perPage) {
    return pagesInATurn(view, perPage, Priority.BURST);
  }

  private double shareAfter(long millis, long changedBytes) {
    scheduler.beginEpoch(DEADLINE_NANOS);
    nanos += Duration.ofMillis(millis).toNanos();
    scheduler.endEpoch(changedBytes);
    return scheduler.share();
  }

  private int pagesInATurn(int view, Duration perPage, Priority priority) {
    TurnBudget budget = new TurnBudget(scheduler, new RelationId(view), priority);
    budget.beginTurn();
    int pages = 0;
    while (budget.isLeft()) {
      nanos += perPage.toNanos();
      budget.pay(PAGE_BYTES);
      pages++;
    }
    return pages;
  }

  @Test
  void quickRowsAreBoundedByTheirBytesAndSlowOnesByTheirTime() {
    scheduler.enter();
    assertThat(pagesInATurn(1, Duration.ofMillis(1))).isEqualTo(32);
    assertThat(pagesInATurn(2, Duration.ofMillis(10))).isEqualTo(5);
  }

  @Test
  void backgroundWorkGivesWayHalfwayAndTheRestAtTheDeadlineButNoneStarves() {
    scheduler.beginEpoch(DEADLINE_NANOS);
    scheduler.enter();
    assertThat(pagesInATurn(1, TEN_MILLIS, Priority.BACKGROUND)).isEqualTo(20);
    assertThat(pagesInATurn(2, TEN_MILLIS, Priority.BACKGROUND)).isOne();
    assertThat(pagesInATurn(3, TEN_MILLIS, Priority.BURST)).isEqualTo(5);
    assertThat(pagesInATurn(4, TEN_MILLIS, Priority.INPUT)).isEqualTo(14);
    assertThat(pagesInATurn(5, TEN_MILLIS, Priority.INPUT)).isOne();
    assertThat(pagesInATurn(6, Duration.ZERO, Priority.BURST)).isEqualTo(4);

    scheduler.beginEpoch(DEADLINE_NANOS);
    assertThat(pagesInATurn(2, TEN_MILLIS, Priority.BACKGROUND)).isEqualTo(20);
  }

  @Test
  void allOfAViewsWorkIsChargedToOneAccount() {
    scheduler.enter();
    long before = scheduler.available(new RelationId(1));
    for (Priority priority : Priority.values()) {
      assertThat(pagesInATurn(1, Duration.ZERO, priority)).isEqualTo(32);
    }
    assertThat(before - scheduler.available(new RelationId(1)))
        .isEqualTo(Priority.values().length * 32L * PAGE_BYTES);
  }

  @Test
  void budgetsShrinkWhileLargeEpochsAreSlowAndThenGrowAgain() {
    assertThat(shareAfter(400, 30 << 20)).isEqualTo(1);
    assertThat(shareAfter(2400, 30 << 20)).isEqualTo(0.25);
    assertThat(shareAfter(60_000, 30 << 20)).isEqualTo(1.0 / 16);
    for (int epoch = 0; epoch < 6; epoch++) {
      assertThat(shareAfter(10, 0)).isLessThan(1);
    }
    assertThat(shareAfter(10, 0)).isEqualTo(1);
  }

  @Test
  void aSmallEpochThatIsSlowChangesNothing() {
    assertThat(shareAfter(5000, 1000)).isEqualTo(1);
  }

  @Test
  void aViewsShardsShareItsTimeUntilTheNextStageButAlwaysGetAMegabyte() {
    scheduler.enter();
    assertThat(pagesInATurn(1, Duration.ofSeconds(1))).isEqualTo(4);
    assertThat(pagesInATurn(1, Duration.ZERO)).isZero();
    scheduler.leave();
    scheduler.enter();
    assertThat(pagesInATurn(1, Duration.ZERO)).isEqualTo(32);
  }
}
