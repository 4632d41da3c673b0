package io.tidemark.storage;

import static io.tidemark.storage.Rows.STOCK;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.storage.node.StoreLimits;
import io.tidemark.types.Stamp;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LogLengthTest extends StoreStory {
  private static final int SHARDS = 16;
  private static final List<String> KEYS = Rows.keys(20);
  private static final String CHUNK = "x".repeat(500);
  private static final int CHUNK_EPOCHS = 60;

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

  @Test
  void rowsThatSoonExpireAreWrittenOnlyInTheirReplicasTurn() {
    long chunkBytes = 2L * 100 * SHARDS * CHUNK.length();
    run(100, this::rotateChunks);
    long before = node.store.usage().writtenBytes();
    run(100, this::rotateChunks);
    // Each is logged once, and lives for less than one round of checkpoints.
    assertThat(node.store.usage().writtenBytes() - before).isLessThan(2 * chunkBytes);
  }

  @Test
  void expiredRowsLeaveTheDiskOnceTheLoadHasEnded() {
    run(100, this::rotateChunks);
    run(CHUNK_EPOCHS, this::dropOldChunks);
    run(70, _ -> {});
    assertThat(node.store.usage().segmentBytes()).isLessThan((long) SHARDS * CHUNK.length());
  }

  private void rotateChunks(Shard shard) {
    Rows.put(shard, STOCK, "chunk " + epoch, CHUNK);
    dropOldChunks(shard);
  }

  /** Chunks go ten seconds' worth at a time, as in a window's round of cleaning. */
  private void dropOldChunks(Shard shard) {
    if (epoch % 20 == 0) {
      List<String> old =
          LongStream.range(0, 20).mapToObj(i -> "chunk " + (epoch - CHUNK_EPOCHS + i)).toList();
      Rows.putAll(shard, STOCK, old, _ -> null);
    }
  }

  private void churn(int seconds) {
    run(
        seconds,
        shard -> Rows.putAll(shard, STOCK, KEYS, _ -> "%020d".formatted(random.nextLong())));
  }

  private void run(int seconds, Consumer<Shard> change) {
    for (int i = 0; i < 2 * seconds; i++) {
      Stamp stamp = new Stamp(1, ++epoch);
      for (int shard = 0; shard < SHARDS; shard++) {
        change.accept(node.store.shard(shard));
        node.store.shard(shard).seal(stamp);
      }
      node.sync();
      node.store.retain(new Retention(stamp, epoch, new long[0], _ -> false));
      simulation.runFor(Duration.ofMillis(500));
    }
  }
}
