package io.tidemark.dataflow.lane;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplayBudgetTest {
  private long nanos;

  @ParameterizedTest
  @ValueSource(ints = {1, 20, 500})
  void anyNumberOfEndlessReplaysEndsBeforeTheEpochIsRolledBack(int suspicions) {
    for (int each = 0; each < suspicions; each++) {
      ReplayBudget budget = new ReplayBudget(suspicions, () -> nanos);
      for (budget.resume(); !budget.isSpent(); budget.spend(100)) {
        nanos += 1_000_000;
      }
    }
    assertThat(Duration.ofNanos(nanos)).isLessThan(Duration.ofSeconds(4));
  }

  @Test
  void fewRowsAreReadHoweverBusyTheMachineIs() {
    ReplayBudget budget = new ReplayBudget(20, () -> nanos);
    nanos += Duration.ofMinutes(1).toNanos();
    budget.spend(3000);
    assertThat(budget.isSpent()).isFalse();
  }
}
