package io.tidemark.coordinator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.state.RelationStatus.HalfApplied;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackupRoundsTest {
  private static HalfApplied half(boolean isMoving) {
    return new HalfApplied(new RelationId(2), new RelationId(1), 0, 1, 86_400_000, null, isMoving);
  }

  private static Duration periodWith(HalfApplied status) {
    return Duration.ofNanos(
        BackupRounds.periodNanos(CommittedEpoch.ORIGIN.withErrors(List.of(status))));
  }

  @Test
  void aPointWaitsAWhileForTheRestOfATransaction() {
    assertThat(periodWith(half(true))).hasSeconds(6);
  }

  @Test
  void aSourceThatStandsDelaysNoPointAndItsErrorNamesTheTimeToRestore() {
    assertThat(periodWith(half(false))).hasSeconds(3);
    assertThat(half(false).in("stock"))
        .hasMessageContaining("last current at 1970-01-02T00:00:00Z");
  }
}
