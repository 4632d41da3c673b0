package io.tidemark.types;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class HeapGuardTest {
  private static final long TENTH = Runtime.getRuntime().maxMemory() / 10;

  @Test
  void whatClientsHaveReservedIsNotHeldAgainstAView() throws Exception {
    NodeMemory memory = NodeMemory.ofProcess(true);
    // These bytes stand for the view's and the queries' together.
    Runnable request = () -> HeapGuard.admitReceived(6 * TENTH, 1);
    try (ExecutorService lane = Executors.newSingleThreadExecutor()) {
      lane.execute(() -> HeapGuard.guardThisThread(memory));
      assertThatThrownBy(lane.submit(request)::get).hasCauseInstanceOf(HeapGuard.Exhausted.class);
      memory.queries().reserve(3 * TENTH);
      lane.submit(request).get();
    }
  }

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
