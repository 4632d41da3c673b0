package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.SimulatedDisk;
import io.tidemark.protocol.RestorePoint;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients keep pins as bare numbers, so a new history uses none that an old one has reached. */
class EpochNumbersTest {
  private final Payments nodes = new Payments(SimulatedCluster.Shape.small(3));

  @ParameterizedTest
  @ValueSource(ints = {0, 30})
  void oldDisksGoOnAfterTheEpochsThatTheyLack(int daysThatTheClocksWereOnceAhead) {
    jumpClocks(daysThatTheClocksWereOnceAhead);
    nodes.startOn(nodes.copyDisks());
    jumpClocks(-daysThatTheClocksWereOnceAhead);
    var _ = epochAfterPayments(1);
    List<SimulatedDisk.Image> old = nodes.copyDisks();

    for (int time = 0; time < 2; time++) {
      long lost = epochAfterPayments(50);
      nodes.startOn(old);
      assertThat(epochAfterPayments(1)).isGreaterThan(lost);
    }
  }

  @Test
  void aRestoredClusterGoesOnAfterTheEpochsThatItsBackupLacks() {
    RestorePoint backup =
        RestoreTest.originOf(nodes.outcome(nodes.session(0).latest()).orElseThrow());
    long lost = epochAfterPayments(50);

    RestoreTest.restore(nodes.simulation, backup, 0, 1, 2);

    assertThat(epochAfterPayments(1)).isGreaterThan(lost);
  }

  private void jumpClocks(int days) {
    nodes.simulation.nodes().forEach(node -> node.jumpWallClock(Duration.ofDays(days)));
  }

  private long epochAfterPayments(int count) {
    assertThat(nodes.pay(0, count)).isTrue();
    return nodes.outcome(nodes.session(0).latest()).orElseThrow().epoch();
  }
}
