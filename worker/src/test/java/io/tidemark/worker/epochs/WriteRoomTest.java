package io.tidemark.worker.epochs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.query.WriteAdmission;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import org.junit.jupiter.api.Test;

class WriteRoomTest {
  private static final int MEGABYTE = 1 << 20;

  @Test
  void aFullDiskRefusesOnlyWritesThatGrowTables() {
    WriteRoom room = new WriteRoom(true, () -> 0, (_, _) -> 0);
    assertThatThrownBy(() -> room.forNextWrite().admit(demand(10, true)))
        .isInstanceOfSatisfying(
            SqlException.class,
            e -> assertThat(e.state()).isEqualTo(SqlState.INSUFFICIENT_RESOURCES));
    room.forNextWrite().admit(demand(MEGABYTE, false));
  }

  @Test
  void aSecondLargeWriteWaitsForTheNextEpochButASmallOneDoesNot() {
    WriteRoom room = new WriteRoom(false, () -> 0, (_, _) -> 0);
    room.forNextWrite().admit(demand(16 * MEGABYTE, true));
    assertThatThrownBy(() -> room.forNextWrite().admit(demand(MEGABYTE, true)))
        .isInstanceOf(WriteRoom.Postponed.class);
    room.forNextWrite().admit(demand(100, true));
  }

  @Test
  void aStatementCanFindAFewRowsAfterOthersHaveUsedUpTheEpoch() {
    WriteRoom room = new WriteRoom(false, () -> 0, (_, _) -> 0);
    assertThat(room.forNextWrite().mayScan(1_000_000, 0)).isFalse();
    assertThat(room.forNextWrite().mayScan(10_000, 0)).isFalse();
    assertThat(room.forNextWrite().mayScan(1000, 0)).isTrue();
  }

  private static WriteAdmission.Demand demand(long bytes, boolean grows) {
    return new WriteAdmission.Demand(1, bytes, grows, _ -> {});
  }
}
