package io.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.SimulatedDisk;
import io.tidemark.runtime.Disk;
import io.tidemark.types.NodeId;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LostWorkersTest {
  private static final NodeId GONE = new NodeId("gone");
  private static final NodeId BACK = new NodeId("back");

  private final Disk disk = new SimulatedDisk(1).root();

  @Test
  void anOptionThatIsLeftInHoldsOnlyForWorkersThatHaveNotBeenBack() {
    new LostWorkers(disk, Set.of(GONE, BACK)).heard(BACK);

    assertThat(new LostWorkers(disk, Set.of(GONE, BACK)).givenUp()).containsExactly(GONE);
    assertThat(new LostWorkers(disk, Set.of(GONE, BACK)).givenUp()).containsExactly(GONE);
    assertThat(new LostWorkers(disk, Set.of()).givenUp()).isEmpty();
    assertThat(new LostWorkers(disk, Set.of(BACK)).givenUp()).containsExactly(BACK);
  }
}
