package io.tidemark.worker.epochs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.query.WriteAdmission;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class WriteRoomTest {
  private static final int MEGABYTE = 1 << 20;
  private static final long STORE_BYTES = 512 * MEGABYTE;

  @Test
  void aFullDiskRefusesOnlyWritesThatGrowTables() {
    WriteRoom room = new WriteRoom(STORE_BYTES, true, () -> 0, () -> 0);
    assertThatThrownBy(() -> room.forNextWrite().admits(demand(10, true)))
        .isInstanceOfSatisfying(
            SqlException.class,
            e -> assertThat(e.state()).isEqualTo(SqlState.INSUFFICIENT_RESOURCES));
    assertThat(room.forNextWrite().admits(demand(MEGABYTE, false))).isTrue();
  }

  @Test
  void aSecondLargeWriteWaitsForTheNextEpochButASmallOneDoesNot() {
    WriteRoom room = new WriteRoom(STORE_BYTES, false, () -> 0, () -> 0);
    assertThat(room.forNextWrite().spend(1, 8 * MEGABYTE)).isFalse();
    assertThat(room.forNextWrite().admits(demand(MEGABYTE, true))).isFalse();
    assertThat(room.forNextWrite().admits(demand(100, true))).isTrue();
  }

  @Test
  void manySmallWritesAreChargedForWhatTheirViewsSend() {
    AtomicLong sent = new AtomicLong(100L * MEGABYTE);
    WriteRoom room = new WriteRoom(STORE_BYTES, false, () -> 0, sent::get);
    assertThat(room.forNextWrite().admits(demand(100, true))).isTrue();
    sent.addAndGet(6 * MEGABYTE);
    assertThat(room.forNextWrite().admits(demand(100, true))).isFalse();
  }

  @Test
  void aStatementCanFindAFewRowsAfterOthersHaveUsedUpTheEpoch() {
    WriteRoom room = new WriteRoom(STORE_BYTES, false, () -> 0, () -> 0);
    assertThat(room.forNextWrite().mayScan(1_000_000, 0)).isFalse();
    assertThat(room.forNextWrite().mayScan(10_000, 0)).isFalse();
    assertThat(room.forNextWrite().mayScan(1000, 0)).isTrue();
  }

  private static WriteAdmission.Demand demand(long bytes, boolean grows) {
    return new WriteAdmission.Demand(1, bytes, 0, grows);
  }
}
