package io.tidemark.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import io.tidemark.protocol.CoordinatorList;
import io.tidemark.runtime.Loop;
import io.tidemark.types.NodeId;
import io.tidemark.types.Stamp;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class HistoryKeeperTest {
  @Test
  void aNoteCountsOnlyOnceItIsOnTheDisk() {
    Simulation simulation = new Simulation(1);
    SimulatedNode node = simulation.addNode(new NodeId("w"), _ -> {});
    node.start();
    Loop control = node.platform().newLoop("worker");
    AtomicInteger kept = new AtomicInteger();
    CoordinatorList roster = new CoordinatorList(1, List.of(new NodeId("c")), Map.of());
    HistoryKeeper keeper =
        new HistoryKeeper(node.platform(), control, () -> roster, kept::incrementAndGet);
    Runnable notice = () -> keeper.committed(new Stamp(1, 7));

    node.disk().setCapacity(0);
    control.execute(notice);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(kept).hasValue(0);

    node.disk().setCapacity(Long.MAX_VALUE);
    control.execute(notice);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(kept).hasValue(1);
  }
}
