package io.tidemark.types;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.ref.Reference;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class HeapGuardTest {
  private static final long TENTH = Runtime.getRuntime().maxMemory() / 10;

  private final NodeMemory memory = NodeMemory.ofProcess(true);

  @Test
  void whatClientsHaveReservedIsNotHeldAgainstAView() throws Exception {
    assertFitsOnlyAfter(() -> memory.queries().reserve(3 * TENTH));
  }

  @Test
  void norAreTheRowsThatPassThroughAQuery() throws Exception {
    QueryVectors run = new QueryVectors();
    run.setShare(4 * TENTH);
    Vector grown = new LongVector();
    var _ = QueryVectors.countFor(run);
    try {
      assertFitsOnlyAfter(() -> QueryVectors.admit(grown, 0, 3 * TENTH));
    } finally {
      var _ = QueryVectors.countFor(null);
      var _ = run.end();
      Reference.reachabilityFence(grown);
    }
  }

  private void assertFitsOnlyAfter(Runnable clientsTakeTheirPart) throws Exception {
    // These bytes stand for the view's and the queries' together.
    Runnable request = () -> HeapGuard.admitReceived(6 * TENTH, 1);
    try (ExecutorService lane = Executors.newSingleThreadExecutor()) {
      lane.execute(() -> HeapGuard.guardThisThread(memory));
      assertThatThrownBy(lane.submit(request)::get).hasCauseInstanceOf(HeapGuard.Exhausted.class);
      clientsTakeTheirPart.run();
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
