package io.tidemark.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.SimulatedDisk;
import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import io.tidemark.protocol.CoordinatorList;
import io.tidemark.runtime.Loop;
import io.tidemark.types.NodeId;
import io.tidemark.types.Stamp;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class HistoryKeeperTest {
  @Test
  void aPowerCutLosesNoNoteThatWasWritten() {
    for (int last = 1; last < 500; last += 7) {
      SimulatedDisk disk = new SimulatedDisk(last);
      HistoryFiles files = new HistoryFiles(disk.root());
      for (int epoch = 1; epoch <= last; epoch++) {
        files.write(saved(1 + epoch / 300, epoch));
      }
      disk.losePower();
      assertThat(new HistoryFiles(disk.root()).load()).contains(saved(1 + last / 300, last));
    }
  }

  @Test
  void commitsAreAppendedAndCountOnlyInTheirOwnHistory() {
    SimulatedDisk disk = new SimulatedDisk(1);
    HistoryFiles files = new HistoryFiles(disk.root());
    files.write(saved(1, 5));
    byte[] whole = disk.root().readAll("generation");
    files.write(saved(1, 6));
    assertThat(disk.root().readAll("generation")).isEqualTo(whole);

    new HistoryFiles(disk.root()).write(saved(2, 3));
    assertThat(new HistoryFiles(disk.root()).load()).contains(saved(2, 3));
  }

  @Test
  void aTornNoteCostsNoEarlierOrLaterOne() {
    for (int torn = 1; torn <= 20; torn++) {
      SimulatedDisk disk = new SimulatedDisk(torn);
      HistoryFiles files = new HistoryFiles(disk.root());
      for (int epoch = 1; epoch <= 4; epoch++) {
        files.write(saved(1, epoch));
      }
      byte[] notes = disk.root().readAll("commits");
      disk.root().replace("commits", Arrays.copyOf(notes, notes.length - torn));

      HistoryFiles restarted = new HistoryFiles(disk.root());
      assertThat(restarted.load()).contains(saved(1, 3));
      restarted.write(saved(1, 4));
      restarted.write(saved(1, 5));
      disk.losePower();
      assertThat(new HistoryFiles(disk.root()).load()).contains(saved(1, 5));
    }
  }

  private static HistoryKeeper.Saved saved(long generation, long epoch) {
    return new HistoryKeeper.Saved(
        HistoryFiles.FORMAT, generation, 77 * generation, new Stamp(generation, epoch), 0L, 5);
  }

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
