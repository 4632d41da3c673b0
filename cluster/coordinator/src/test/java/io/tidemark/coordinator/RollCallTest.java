package io.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.ToCoordinator.RollCallStatus;
import io.tidemark.types.NodeId;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RollCallTest {
  private static final NodeId SELF = new NodeId("self");
  private static final NodeId PEER = new NodeId("peer");
  private static final NodeId GONE = new NodeId("gone");
  private static final NodeId BACK = new NodeId("back");
  private static final List<NodeId> VOTERS = List.of(SELF, PEER, GONE);

  private final RollCall call = new RollCall(SELF);

  @Test
  void nobodysWordHoldsAgainstAWorkerThatIsBack() {
    call.giveUp(Set.of(GONE, BACK));
    call.heard(BACK);
    call.accept(PEER, new RollCallStatus(false, List.of(BACK)));

    assertThat(call.status().lostWorkers()).containsExactly(GONE);
    assertThat(call.isLost(BACK)).isFalse();
  }

  @Test
  void theWordIsPassedOnUntilAMajorityHasItAndCommitsGoOn() {
    call.giveUp(Set.of(GONE));
    call.waive();
    call.accept(PEER, new RollCallStatus(true, List.of()));
    call.reach(7, VOTERS);
    call.accept(PEER, new RollCallStatus(false, List.of()));
    call.reach(8, VOTERS);
    assertThat(call.status().lostWorkers()).containsExactly(GONE);

    call.accept(PEER, new RollCallStatus(true, List.of()));
    call.reach(8, VOTERS);
    assertThat(call.status().lostWorkers()).isEmpty();
  }
}
