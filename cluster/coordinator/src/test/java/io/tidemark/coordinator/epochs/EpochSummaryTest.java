package io.tidemark.coordinator.epochs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.types.InvariantViolation;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An epoch commits only if each partition was read by exactly one reader. */
class EpochSummaryTest {
  @Test
  void eachPartitionTakesTheOffsetOfItsReader() {
    assertThat(offsets(Map.of(1, 20L), Map.of(0, 10L, 2, 30L))).containsExactly(10, 20, 30);
  }

  @Test
  void aPartitionThatTwoWorkersHaveReadCannotCommit() {
    assertThatThrownBy(() -> offsets(Map.of(0, 10L, 1, 20L), Map.of(1, 20L, 2, 30L)))
        .isInstanceOf(InvariantViolation.class)
        .hasMessageContaining("two readers have read partition 1");
  }

  @Test
  void aPartitionThatNobodyHasReadCannotCommit() {
    assertThatThrownBy(() -> offsets(Map.of(0, 10L), Map.of(2, 30L)))
        .isInstanceOf(InvariantViolation.class);
    assertThatThrownBy(() -> offsets(Map.of(0, 10L), Map.of(2, 30L, 3, 40L)))
        .isInstanceOf(InvariantViolation.class);
  }

  private static long[] offsets(Map<Integer, Long> first, Map<Integer, Long> second) {
    return EpochSummary.oneForEachPartition(Stream.of(first, second), 3, "a source");
  }
}
