package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.NodeVerb;
import io.tidemark.protocol.WorkerGroups;
import io.tidemark.simulation.SimulatedCluster.Shape;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Three coordinators, and three machines whose workers share a disk. */
class MachinesTest {
  private static final Duration REBUILD = Duration.ofSeconds(40);

  @Test
  void aCommitOutlivesAMachineAlthoughAnotherAndAHalfWereDown() {
    for (int halfDown = 5; halfDown <= 8; halfDown++) {
      Payments payments = new Payments(new Shape(9, 12, WorkerGroups.GROUPED_FROM, 2));
      int[] lost = halfDown < 7 ? new int[] {7, 8} : new int[] {5, 6};
      payments.kill(3, 4);
      payments.simulation.runFor(REBUILD);
      payments.kill(halfDown);
      assertThat(payments.pay(0, 1)).isTrue();

      payments.kill(lost);
      payments.disk(lost[0]).wipe();
      payments.disk(lost[1]).wipe();
      payments.start(lost);
      payments.start(3, 4, halfDown);

      assertThat(payments.count(0)).contains(1);
      assertThat(payments.pay(0, 1)).isTrue();
    }
  }

  @Test
  void commitsWaitWhileOnlyOneMachineRuns() {
    Payments payments = new Payments(new Shape(12, 12, WorkerGroups.GROUPED_FROM, 3));
    payments.kill(3, 4, 5);
    payments.simulation.runFor(REBUILD);
    payments.kill(6, 7, 8);
    payments.simulation.runFor(REBUILD);

    assertThat(payments.pay(0, 1)).isFalse();

    payments.start(3);
    assertThat(payments.pay(0, 1)).isTrue();
  }

  @Test
  void aDrainMustLeaveTwoMachines() {
    Payments payments = new Payments(new Shape(9, 12, WorkerGroups.GROUPED_FROM, 3));

    assertThatThrownBy(payments.administer(NodeVerb.DRAIN_NODES, 3, 4, 5)::join)
        .hasMessageContaining("commits need two machines");
  }

  @Test
  void aDrainedWorkerGetsReplicasAgainOnlyIfCommitsNeedIt() {
    Payments payments =
        new Payments(new Shape(7, 6, WorkerGroups.GROUPED_FROM, 1).withCoordinators(1));
    assertThat(payments.administer(NodeVerb.DRAIN_NODES, 3, 4, 5, 6)).isCompleted();
    payments.kill(2);
    payments.simulation.runFor(REBUILD);

    assertThat(payments.nodesWhere("copies_in_sync > 0")).containsExactly(0, 1);

    payments.kill(1);
    assertThat(payments.pay(0, 1)).isTrue();
  }
}
