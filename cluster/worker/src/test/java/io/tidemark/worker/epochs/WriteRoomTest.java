package io.tidemark.worker.epochs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.dataflow.budget.EpochScheduler;
import io.tidemark.dataflow.budget.WorkClock;
import io.tidemark.query.WriteAdmission;
import io.tidemark.runtime.Clock;
import io.tidemark.storage.Usage;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.WorkLimit;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

class WriteRoomTest {
  private static final int MEGABYTE = 1 << 20;
  private static final long STORE_BYTES = 512L * MEGABYTE;

  private long nanos;

  private final Clock clock =
      new Clock() {
        @Override
        public long nanos() {
          return nanos;
        }

        @Override
        public long wallMillis() {
          return 0;
        }

        @Override
        public long threadCpuNanos() {
          return nanos / 10;
        }
      };

  @Test
  void aWritesTimerCountsOnlyItsWork() {
    WorkLimit timer = room(false, 1, () -> 0).forNextWrite().timer(Duration.ofSeconds(1));
    assertThat(timer.isReached()).isFalse();
    nanos += Duration.ofSeconds(9).toNanos();
    assertThat(timer.isReached()).isFalse();
    nanos += Duration.ofSeconds(2).toNanos();
    assertThat(timer.isReached()).isTrue();
  }

  @Test
  void aFullDiskRefusesOnlyWritesThatGrowTables() {
    WriteRoom room = room(true, 0, () -> 0);
    assertThatThrownBy(() -> room.forNextWrite().admits(demand(10, true)))
        .isInstanceOfSatisfying(
            SqlException.class,
            e -> assertThat(e.state()).isEqualTo(SqlState.INSUFFICIENT_RESOURCES));
    assertThat(room.forNextWrite().admits(demand(MEGABYTE, false))).isTrue();
  }

  @Test
  void aSecondLargeWriteWaitsForTheNextEpochButASmallOneDoesNot() {
    WriteRoom room = room(false, 1, () -> 0);
    assertThat(room.forNextWrite().spend(1, 8L * MEGABYTE)).isFalse();
    assertThat(room.forNextWrite().admits(demand(MEGABYTE, true))).isFalse();
    assertThat(room.forNextWrite().admits(demand(100, true))).isTrue();
  }

  @Test
  void manySmallWritesAreChargedForWhatTheirViewsSend() {
    AtomicLong sent = new AtomicLong(100L * MEGABYTE);
    WriteRoom room = room(false, 1, sent::get);
    assertThat(room.forNextWrite().admits(demand(100, true))).isTrue();
    sent.addAndGet(6L * MEGABYTE);
    assertThat(room.forNextWrite().admits(demand(100, true))).isFalse();
  }

  @Test
  void aStatementCanFindAFewRowsAfterOthersHaveUsedUpTheEpoch() {
    WriteRoom room = room(false, 1, () -> 0);
    assertThat(room.forNextWrite().mayScan(1_000_000, 0)).isFalse();
    assertThat(room.forNextWrite().mayScan(10_000, 0)).isFalse();
    assertThat(room.forNextWrite().mayScan(1000, 0)).isTrue();
  }

  @Test
  void aDiskThatIsNearlyFullRefusesOnlyLargeWrites() {
    WriteRoom room = room(false, 0.05, () -> 0);
    assertThatThrownBy(() -> room.forNextWrite().admits(demand(MEGABYTE, true)))
        .hasMessageContaining("disk is full");
    assertThat(room.forNextWrite().admits(demand(100, true))).isTrue();
  }

  @Test
  void slowViewsEndATurnHoweverLittleTheySend() {
    WriteAdmission rest = room(false, 1, () -> 0).forTheRest();
    assertThat(rest.spend(1, 1)).isTrue();
    nanos += Duration.ofMillis(300).toNanos();
    assertThat(rest.spend(1, 1)).isFalse();
  }

  @Test
  void theEpochsOwnWritesCountAgainstTheFreeDisk() {
    Usage usage = new Usage(0, 0, 0, 0, 0, 0, 0, 0.1);
    WriteAdmission write =
        new WriteRoom(
                new EpochScheduler(0),
                clock,
                STORE_BYTES,
                new FullestDisk(1, 8 << 20, false),
                () -> usage,
                () -> 0)
            .forNextWrite();
    var _ = write.spend(0, 2 << 20);

    assertThat(write.freeDiskBytes()).isEqualTo(4 << 20);
    assertThat(write.freeDiskShare()).isEqualTo(0.05);
  }

  private WriteRoom room(boolean diskFull, double freeDiskShare, LongSupplier sentBytes) {
    Usage usage = new Usage(0, 0, 0, 0, 0, 0, 0, freeDiskShare);
    EpochScheduler scheduler = new EpochScheduler(0, new WorkClock(() -> nanos, () -> 0));
    scheduler.beginEpoch(Duration.ofMillis(400).toNanos());
    return new WriteRoom(
        scheduler,
        clock,
        STORE_BYTES,
        new FullestDisk(diskFull ? 0 : 1, Long.MAX_VALUE, false),
        () -> usage,
        sentBytes);
  }

  private static WriteAdmission.Demand demand(long bytes, boolean grows) {
    return new WriteAdmission.Demand(1, bytes, 0, grows);
  }
}
