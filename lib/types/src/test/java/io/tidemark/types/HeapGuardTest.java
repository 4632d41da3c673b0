package io.tidemark.types;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class HeapGuardTest {
  private static final long SIXTH = Runtime.getRuntime().maxMemory() / 6;

  @Test
  void aStoredValueMayGrowToASixthOfTheHeap() {
    assertThatCode(() -> HeapGuard.admitStored(0, SIXTH)).doesNotThrowAnyException();
    assertThatThrownBy(() -> HeapGuard.admitStored(SIXTH, SIXTH + 1))
        .isInstanceOf(HeapGuard.Exhausted.class)
        .matches(refusal -> HeapGuard.Exhausted.caused(String.valueOf(refusal.getMessage())));
  }

  @Test
  void oneThatIsAlreadyLargerMayStayOrShrinkButNotGrow() {
    long large = 2 * SIXTH;
    assertThatCode(() -> HeapGuard.admitStored(large, large)).doesNotThrowAnyException();
    assertThatCode(() -> HeapGuard.admitStored(large, large - 1)).doesNotThrowAnyException();
    assertThatThrownBy(() -> HeapGuard.admitStored(large, large + 1))
        .isInstanceOf(HeapGuard.Exhausted.class);
  }
}
