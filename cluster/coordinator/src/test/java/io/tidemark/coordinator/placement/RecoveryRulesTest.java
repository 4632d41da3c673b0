package io.tidemark.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Redundancy;
import io.tidemark.protocol.ShardPlacement;
import io.tidemark.types.NodeId;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** One shard on Ann, Bob and Cy, led by Ann. Dee is a fourth worker. */
class RecoveryRulesTest {
  private static final NodeId ANN = new NodeId("ann");
  private static final NodeId BOB = new NodeId("bob");
  private static final NodeId CY = new NodeId("cy");
  private static final NodeId DEE = new NodeId("dee");
  private static final List<NodeId> ASSIGNED = List.of(ANN, BOB, CY);
  private static final List<NodeId> ALL = List.of(ANN, BOB, CY, DEE);
  private static final ShardPlacement SHARD = new ShardPlacement(ANN, ASSIGNED, ASSIGNED);

  private static final Redundancy TWO = new Redundancy(2, 0, new TreeMap<>());

  private final RecoveryRules rules = new RecoveryRules(TWO, _ -> true, _ -> false);

  @Test
  void bobReturnsWithAnOldDiskAndIsNotCountedThoughTheLogSaysThatHeIsInSync() {
    assertThat(rules.survivors(SHARD, Set.of(ANN, CY)::contains, ALL))
        .isEqualTo(SHARD.withInSync(List.of(ANN, CY)));
  }

  @Test
  void noGenerationStartsWhileEveryRunningWorkerLacksTheLastCommit() {
    assertThat(rules.survivors(SHARD, _ -> false, ALL)).isNull();
  }

  @Test
  void aReplicaThatDeeHappensToHoldSavesTheShard() {
    assertThat(rules.survivors(SHARD, DEE::equals, ALL)).isEqualTo(SHARD.withInSync(List.of(DEE)));
  }

  @Test
  void cyIsLeftOutForBeingSlowUnlessCommitsNeedHerReplica() {
    RecoveryRules withoutCy = new RecoveryRules(TWO, node -> !node.equals(CY), _ -> false);

    assertThat(withoutCy.adjust(SHARD, ASSIGNED, _ -> true, true).inSync())
        .containsExactly(ANN, BOB);
    assertThat(withoutCy.adjust(SHARD, ASSIGNED, Set.of(ANN, CY)::contains, true).inSync())
        .containsExactly(ANN, CY);
  }

  @Test
  void cysReplicaMovesToDeeAndIsGivenUpOnlyOnceDeeHasCaughtUp() {
    List<NodeId> assigned = List.of(ANN, BOB, DEE);

    ShardPlacement moving = rules.adjust(SHARD, assigned, ASSIGNED::contains, true);
    assertThat(rules.adjust(moving, assigned, ASSIGNED::contains, true).inSync())
        .isEqualTo(ASSIGNED);
    assertThat(rules.adjust(moving, assigned, _ -> true, true).inSync()).isEqualTo(assigned);
  }

  @Test
  void onceEveryShardHasHadTwoReplicasOneIsNeverEnoughAgain() {
    ShardPlacement alone = SHARD.withInSync(List.of(ANN));

    assertThat(Redundancy.NONE.raisedTo(List.of(SHARD, alone)).replicas()).isOne();
    assertThat(Redundancy.NONE.raisedTo(List.of(SHARD)).replicas()).isEqualTo(2);
    assertThat(TWO.raisedTo(List.of(alone)).replicas()).isEqualTo(2);
  }
}
