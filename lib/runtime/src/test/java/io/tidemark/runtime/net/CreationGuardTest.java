package io.tidemark.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.embedded.EmbeddedChannel;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.net.CreationGuard.Verdict;
import io.tidemark.types.NodeId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CreationGuardTest {
  private static final NodeId A = new NodeId("a");
  private static final NodeId B = new NodeId("b");
  private static final NodeId C = new NodeId("c");
  private static final Creation OLD = founder(A, 1).with(founder(B, 2)).with(founder(C, 3));

  private final List<Creation> stored = new ArrayList<>();

  @Test
  void aNewCoordinatorMeetsItsFellowsAndRefusesTheOldCluster() {
    CreationGuard guard = guard(founder(A, 11));

    assertRefused(guard, OLD);
    assertThat(admit(guard, founder(B, 12), Channel.RAFT)).isEqualTo(Verdict.ACCEPTED_WITH_NEWS);
    assertThat(admit(guard, founder(B, 12), Channel.RAFT)).isEqualTo(Verdict.ACCEPTED);
    assertThat(stored).containsExactly(founder(A, 11).with(founder(B, 12)));
    assertThat(Creation.parse(guard.creation().toString())).isEqualTo(guard.creation());
  }

  @Test
  void clustersWithOtherCoordinatorsOrFromAnEarlierReleaseAreOtherCreations() {
    NodeId x = new NodeId("x");

    assertRefused(guard(OLD), Creation.UNKNOWN.foundedBy(x, List.of(A, B, x), 3));
    assertRefused(guard(OLD), Creation.UNRECORDED);
    assertThat(admit(guard(Creation.UNRECORDED), Creation.UNRECORDED, Channel.DATA))
        .isEqualTo(Verdict.ACCEPTED);
  }

  @Test
  void aRestoredWorkerJoinsOnlyAClusterFromItsBackup() {
    CreationGuard guard = guard(Creation.restoredFrom(7));

    assertRefused(guard, OLD);
    assertRefused(guard, Creation.UNRECORDED);
    assertThat(
            admit(guard, Creation.restoredFrom(7).foundedBy(A, List.of(A), 5), Channel.MEMBERSHIP))
        .isEqualTo(Verdict.ACCEPTED_WITH_NEWS);
  }

  @Test
  void anEmptyNodeFollowsNeitherAWorkerNorACoordinatorThatIsStopping() {
    CreationGuard guard = guard(Creation.UNKNOWN);

    assertThat(admit(guard, OLD, Channel.DATA)).isEqualTo(Verdict.TOO_EARLY);
    assertThat(guard.admit(hello(OLD, true, Channel.MEMBERSHIP), new EmbeddedChannel()))
        .isEqualTo(Verdict.TOO_EARLY);
    assertThat(admit(guard, founder(A, 11), Channel.MEMBERSHIP))
        .isEqualTo(Verdict.ACCEPTED_WITH_NEWS);
    assertRefused(guard, OLD);
  }

  @Test
  void aConnectionEndsOnceItTurnsOutToBeOfAnotherCreation() {
    CreationGuard guard = guard(Creation.UNKNOWN);
    var restored = new EmbeddedChannel();
    var _ = guard.admit(hello(Creation.restoredFrom(7), false, Channel.COORDINATOR), restored);

    var _ = admit(guard, OLD, Channel.RAFT);

    assertThat(restored.isOpen()).isFalse();
  }

  private static Creation founder(NodeId self, long random) {
    return Creation.UNKNOWN.foundedBy(self, List.of(A, B, C), random);
  }

  private CreationGuard guard(Creation known) {
    return new CreationGuard(known, stored::add);
  }

  private static Verdict admit(CreationGuard guard, Creation theirs, Channel channel) {
    return guard.admit(hello(theirs, false, channel), new EmbeddedChannel());
  }

  private static void assertRefused(CreationGuard guard, Creation theirs) {
    assertThatThrownBy(() -> admit(guard, theirs, Channel.RAFT))
        .hasMessageContaining("both created with the id shop");
  }

  private static Hello hello(Creation creation, boolean stopping, Channel channel) {
    return new Hello("1", "shop", creation, stopping, B, 1, new Address("b", 1), A, channel);
  }
}
