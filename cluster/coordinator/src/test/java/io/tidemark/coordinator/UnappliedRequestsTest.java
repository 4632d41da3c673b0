package io.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.CommitLogRecord;
import io.tidemark.plan.Statement;
import io.tidemark.protocol.Command;
import io.tidemark.protocol.RequestId;
import io.tidemark.types.NodeId;
import org.junit.jupiter.api.Test;

class UnappliedRequestsTest {
  private final UnappliedRequests unapplied = new UnappliedRequests();
  private final ClusterState state = ClusterState.empty();

  @Test
  void repeatedDdlIsLoggedOnceAndForgottenWhenItHasBeenApplied() {
    assertThat(unapplied.add(request(2, 1))).isTrue();
    unapplied.forgetApplied(state);
    assertThat(unapplied.add(request(2, 2))).isFalse();
    assertThat(unapplied.add(request(3, 2))).isTrue();

    state.apply(request(2, 1));
    unapplied.forgetApplied(state);

    assertThat(unapplied.add(request(2, 2))).isTrue();
    assertThat(unapplied.add(request(3, 2))).isFalse();
  }

  private static CommitLogRecord.Submitted request(long sequence, long settledBelow) {
    return new CommitLogRecord.Submitted(
        new NodeId("gateway"),
        new RequestId(1, sequence, settledBelow),
        new Command.Define(new Statement.PauseSource("s", true)));
  }
}
