package io.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PatienceTest {
  private static final long SECOND = Duration.ofSeconds(1).toNanos();

  private final Patience patience = new Patience();

  @Test
  void workGetsLongerInTheFirstEpochsButLostMessagesDoNot() {
    commit(20, SECOND / 5);
    assertThat(patience.forWorkNanos()).isEqualTo(2 * SECOND);

    patience.generationStarted();

    assertThat(patience.forWorkNanos()).isEqualTo(6 * SECOND);
    assertThat(patience.forMessagesNanos()).isEqualTo(2 * SECOND);
  }

  @Test
  void theLimitFollowsTheUsualEpochUpAndDown() {
    commit(20, 3 * SECOND / 2);
    assertThat(patience.forWorkNanos()).isBetween(5 * SECOND, 6 * SECOND);

    commit(10, SECOND / 5);
    assertThat(patience.forWorkNanos()).isEqualTo(2 * SECOND);
  }

  @Test
  void oneLongWaitChangesNothing() {
    commit(1, 600 * SECOND);

    assertThat(patience.forMessagesNanos()).isEqualTo(2 * SECOND);
  }

  private void commit(int epochs, long tookNanos) {
    for (int epoch = 0; epoch < epochs; epoch++) {
      patience.committed(tookNanos);
    }
  }
}
