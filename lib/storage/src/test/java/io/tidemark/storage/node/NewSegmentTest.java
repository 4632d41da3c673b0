package io.tidemark.storage.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import io.tidemark.runtime.Disk;
import io.tidemark.storage.NoRoom;
import io.tidemark.storage.Retention;
import io.tidemark.storage.Rows;
import io.tidemark.storage.Shard;
import io.tidemark.types.NodeId;
import io.tidemark.types.Stamp;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A segment that turns out not to fit. */
class NewSegmentTest {
  private static final int DISK_BYTES = 8 << 20;
  private static final int RESERVE_BYTES = 256 << 10;
  private static final int EPOCH_BYTES = 300_000;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedNode machine = simulation.addNode(new NodeId("a"), _ -> {});
  private final NodeStore store;
  private final Shard shard;

  NewSegmentTest() {
    machine.disk().setCapacity(DISK_BYTES);
    machine.keepDiskReserve(RESERVE_BYTES);
    machine.start();
    store = (NodeStore) new StoreOpener(machine.platform(), StoreLimits.of(1 << 30)).get();
    shard = store.create(0);
  }

  @Test
  void itLeavesRoomForTheEpochsThatAreLoggedMeanwhile() {
    try (NewSegment segment = store.files.newSegment(DISK_BYTES)) {
      logEpoch();
      overrun(segment);

      logEpoch();
      logEpoch();
    }
    assertThat(store.files.failure()).isNull();
  }

  @Test
  void itMayTakeAllThatIsFreeWhileNothingIsLogged() {
    logEpoch();
    try (NewSegment segment = store.files.newSegment(DISK_BYTES)) {
      overrun(segment);
    }
    assertThat(machine.disk().usedBytes()).isGreaterThan(DISK_BYTES - RESERVE_BYTES / 4);
  }

  @Test
  void aRewriteThatWasGivenUpIsTriedAgainThoughNoOtherCheckpointFits() {
    for (int epoch = 0; epoch < 10; epoch++) {
      logEpoch();
    }
    StoredReplica replica = ((NodeShard) shard).replica;
    while (store.checkpointer.fitsWhole(replica)) {
      replica.state.noteOverrun(true);
    }
    replica.needsRewrite = true;

    for (int second = 0; second < 20; second++) {
      store.retain(new Retention(shard.head(), shard.head().epoch(), new long[0], _ -> false));
      simulation.runFor(Duration.ofSeconds(1));
    }

    assertThat(store.usage().segmentBytes()).isGreaterThan(10L * EPOCH_BYTES);
  }

  private void logEpoch() {
    long epoch = shard.head().epoch() + 1;
    Rows.put(shard, Rows.STOCK, "key " + epoch, "x".repeat(EPOCH_BYTES));
    shard.seal(new Stamp(1, epoch));
    store.files.attempt(store.files.log::sync);
  }

  private static void overrun(NewSegment segment) {
    Disk.File file = segment.nextFile();
    assertThatThrownBy(
            () -> {
              for (int written = 0; written <= DISK_BYTES; written += 8192) {
                file.append(ByteBuffer.allocate(8192));
              }
            })
        .isInstanceOf(NoRoom.class);
  }
}
