package io.tidemark.connectors.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.plan.progress.SlotState;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ChangeStreamTest {
  /** As release 0.6.0 has stored a second snapshot, after which nothing was written. */
  private static final SlotState QUIET =
      SlotState.FIRST
          .with()
          .snapshot(2)
          .lsn(900)
          .tables(new TreeMap<>(Map.of(new RelationId(1001), new SlotState.CopiedTable(500, null))))
          .build();

  @Test
  void aSlotFromBeforeAnOldReleasesSnapshotIsOfAnOlderCopy() {
    assertThat(caughtUpFrom(500).isLevel()).isTrue();
    assertThatThrownBy(() -> caughtUpFrom(400)).hasMessageContaining("older copy");
  }

  private static ChangeStream caughtUpFrom(long confirmedLsn) {
    ChangeStream stream =
        new ChangeStream(QUIET, confirmedLsn, List.of(), null, null, new Handoff(() -> {}));
    stream.reach(1000);
    return stream;
  }
}
