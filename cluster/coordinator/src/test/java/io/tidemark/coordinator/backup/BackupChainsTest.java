package io.tidemark.coordinator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.BackupManifest.Chain;
import io.tidemark.protocol.ToWorker;
import io.tidemark.types.Stamp;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackupChainsTest {
  private static Chain chain(long since, long baseBytes) {
    return new Chain(1, Stamp.ORIGIN, since, baseBytes, 0);
  }

  private static List<Integer> needingBases(Chain... chains) {
    return new BackupChains(List.of(chains))
        .needingBases(1, 10).stream().map(ToWorker.ShardHead::shard).toList();
  }

  @Test
  void aSmallShardGetsABaseOnceItAloneKeepsOldObjects() {
    assertThat(needingBases(chain(8, 1000), chain(9, 900), chain(2, 10))).containsExactly(2);
    assertThat(needingBases(chain(8, 1000), chain(2, 900), chain(2, 10))).isEmpty();
    assertThat(needingBases(chain(8, 1000), chain(9, 900), chain(8, 10))).isEmpty();
  }
}
