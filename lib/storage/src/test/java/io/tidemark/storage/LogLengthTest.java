package io.tidemark.storage;

import static io.tidemark.storage.Rows.STOCK;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.storage.node.StoreLimits;
import io.tidemark.types.Stamp;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LogLengthTest extends StoreStory {
  private static final int SHARDS = 16;
  private static final List<String> KEYS = Rows.keys(20);

  private final Random random = new Random(1);
  private long epoch;

  LogLengthTest() {
    super(new StoreLimits(1 << 30, 16 << 10, 1 << 30, Duration.ofSeconds(60)));
    IntStream.range(1, SHARDS).forEach(node.store::create);
  }

  @Test
  void aSteadyLoadKeepsAboutAMinuteOfLog() {
    churn(2);
    long bytesPerSecond = node.store.usage().writtenBytes() / 2;
    churn(200);
    assertThat(node.store.usage().logBytes()).isBetween(45 * bytesPerSecond, 75 * bytesPerSecond);
  }

  @Test
  void aRestartDoesNotRewriteAllReplicasAtOnce() {
    churn(100);
    long logBytes = node.store.usage().logBytes();
    node.machine.restart();
    churn(3);
    assertThat(node.store.usage().logBytes()).isGreaterThan(logBytes * 3 / 4);
  }

  private void churn(int seconds) {
    for (int i = 0; i < 2 * seconds; i++) {
      Stamp stamp = new Stamp(1, ++epoch);
      for (int shard = 0; shard < SHARDS; shard++) {
        Rows.putAll(
            node.store.shard(shard), STOCK, KEYS, _ -> "%020d".formatted(random.nextLong()));
        node.store.shard(shard).seal(stamp);
      }
      node.sync();
      node.store.retain(new Retention(stamp, epoch, new long[0], _ -> false));
      simulation.runFor(Duration.ofMillis(500));
    }
  }
}
