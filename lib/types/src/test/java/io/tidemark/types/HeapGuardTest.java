package io.tidemark.types;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class HeapGuardTest {
  private static final long TENTH = Runtime.getRuntime().maxMemory() / 10;

  @Test
  void aStoredValueMayGrowToATenthOfTheHeap() {
    assertThatCode(() -> HeapGuard.admitStored(0, TENTH)).doesNotThrowAnyException();
    assertThatThrownBy(() -> HeapGuard.admitStored(TENTH, TENTH + 1))
        .isInstanceOf(HeapGuard.Exhausted.class);
  }

  @Test
  void oneThatIsAlreadyLargerMayStayOrShrinkButNotGrow() {
    long large = 2 * TENTH;
    assertThatCode(() -> HeapGuard.admitStored(large, large)).doesNotThrowAnyException();
    assertThatCode(() -> HeapGuard.admitStored(large, large - 1)).doesNotThrowAnyException();
    assertThatThrownBy(() -> HeapGuard.admitStored(large, large + 1))
        .isInstanceOf(HeapGuard.Exhausted.class);
  }
}
