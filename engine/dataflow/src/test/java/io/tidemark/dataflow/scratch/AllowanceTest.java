package io.tidemark.dataflow.scratch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.types.RelationId;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class AllowanceTest {
  private static final int PAGE_BYTES = 256 << 10;

  private long nanos;
  private final FanOutBudget budget = new FanOutBudget(1L << 30, () -> nanos);

  private int pagesInATurn(int view, Duration perPage) {
    Allowance allowance = new Allowance(budget, new RelationId(view));
    allowance.beginTurn();
    int pages = 0;
    while (allowance.isLeft()) {
      nanos += perPage.toNanos();
      allowance.pay(PAGE_BYTES);
      pages++;
    }
    return pages;
  }

  @Test
  void quickRowsAreBoundedByTheirBytesAndSlowOnesByTheirTime() {
    budget.enter();
    assertThat(pagesInATurn(1, Duration.ofMillis(1))).isEqualTo(32);
    assertThat(pagesInATurn(2, Duration.ofMillis(10))).isEqualTo(5);
  }

  @Test
  void aViewsShardsShareItsTimeUntilTheNextStageButAlwaysGetAMegabyte() {
    budget.enter();
    assertThat(pagesInATurn(1, Duration.ofSeconds(1))).isEqualTo(4);
    assertThat(pagesInATurn(1, Duration.ZERO)).isZero();
    budget.leave();
    budget.enter();
    assertThat(pagesInATurn(1, Duration.ZERO)).isEqualTo(32);
  }
}
